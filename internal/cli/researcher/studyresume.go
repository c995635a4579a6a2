package researcher

import (
	"context"

	"github.com/spf13/cobra"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

func (app *application) newStudyResumeCommand() *cobra.Command {
	const allowFlag, deniedFlag = "allow-noisy-rounds", "max-denied-fraction"
	command := &cobra.Command{
		Use:   "resume NAME",
		Short: "Continue a paused study",
		Long: `Continue a paused study from its latest version.

After a round of nearly pure noise, that version has the last good weights. Remove the cause first, or the
next round is charged and pauses the study again. --allow-noisy-rounds turns the check off.
--allow-noisy-rounds=false turns it on, and accepts a cohort that is far smaller than in earlier rounds.

If too much of the cohort lacks allowance, the study pauses again unless --max-denied-fraction accepts that.`,
		Example: `  pomona study resume heart
  pomona study resume heart --max-denied-fraction 0.3`,
		Args: common.RequireArguments("NAME"),
	}
	allowNoisyRounds := command.Flags().Bool(allowFlag, false, "apply every round, however noisy its sum is")
	maxDeniedFraction := command.Flags().Float64(deniedFlag, 0,
		"accept that this `FRACTION` of the cohort is denied for lack of allowance: a multiple of 0.05")
	command.RunE = app.RunWithSession(func(ctx context.Context, session *common.Session, arguments []string) error {
		request := &pomonav1.SetStudyStateRequest{Study: arguments[0], State: pomonav1.StudyState_STUDY_STATE_RUNNING}
		if percent, _ := studyspec.ConvertDeniedFraction(*maxDeniedFraction); percent == 0 && command.Flags().Changed(deniedFlag) {
			return common.NewUsageError("--%s is %v, expected a multiple of 0.05 from 0.05 to 1", deniedFlag, *maxDeniedFraction)
		}
		request.MaxDeniedFraction = *maxDeniedFraction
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
