package cli

import (
	"context"

	"github.com/spf13/cobra"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

func (app *application) newStudyResumeCommand() *cobra.Command {
	const allowFlag = "allow-noisy-rounds"
	command := &cobra.Command{
		Use:   "resume NAME",
		Short: "Continue a paused study",
		Long: `Continue a paused study from its latest version.

After a round of nearly pure noise, that version has the last good weights. Remove the cause first, or the
next round is charged and pauses the study again. --allow-noisy-rounds turns the check off.
--allow-noisy-rounds=false turns it on, and accepts a cohort that is far smaller than in earlier rounds.`,
		Example: "  pomona study resume heart",
		Args:    requireArguments("NAME"),
	}
	allowNoisyRounds := command.Flags().Bool(allowFlag, false, "apply every round, however noisy its sum is")
	command.RunE = app.runWithSession(func(ctx context.Context, session *session, arguments []string) error {
		request := &pomonav1.SetStudyStateRequest{Study: arguments[0], State: pomonav1.StudyState_STUDY_STATE_RUNNING}
		if command.Flags().Changed(allowFlag) {
			request.AllowNoisyRounds = allowNoisyRounds
		}
		response, err := session.SetStudyState(ctx, request)
		if err != nil {
			return err
		}
		return app.printStudy(response.GetStudy())
	})
	return command
}
