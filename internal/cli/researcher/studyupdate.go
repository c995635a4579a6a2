package researcher

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/study/studyfile"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// tuningResult is a JSON object with the keys of a study file's [tuning].
type tuningResult []studyfile.Setting

func (result tuningResult) MarshalJSON() ([]byte, error) {
	values := map[string]any{}
	for _, setting := range result {
		values[setting.Key] = setting.Value
	}
	return json.Marshal(values)
}

func (result tuningResult) printText(writer io.Writer) {
	if len(result) > 0 {
		formatSetting := func(setting studyfile.Setting) string { return fmt.Sprintf("%s %v", setting.Key, setting.Value) }
		fmt.Fprintf(writer, "Tuning:\t%s\n", strings.Join(common.ConvertAll(result, formatSetting), ", "))
	}
}

func (app *application) newStudyUpdateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "update NAME",
		Short: "Change a study's learning rate, schedule, weight decay or averaging, without a new approval",
		Long: `Change the settings of a study's [tuning]. They only post-process a round's noised sum, so they cost no allowance,
and the hospitals' approvals stay valid. The change applies from the first round that is not yet charged, and the
audit log records it. A setting without a flag keeps its value.`,
		Example: `  pomona study update heart --learning-rate 0.05
  pomona study update heart --schedule cosine --averaged-version-count 10`,
		Args: common.RequireArguments("NAME"),
	}
	flags := command.Flags()
	learningRate := flags.Float64("learning-rate", 0, "the highest learning `RATE` of the schedule")
	scheduleName := flags.String("schedule", "", "how the learning rate falls after the warmup: `NAME` is constant, linear or cosine")
	warmupCount := flags.Uint64("warmup-round-count", 0, "`COUNT` of first training rounds over which the learning rate rises")
	weightDecay := flags.Float64("weight-decay", 0, "each round multiplies the weights by 1 - `DECAY` times its learning rate")
	averagedCount := flags.Uint64("averaged-version-count", 0, "the last training round releases the mean of this `COUNT` of versions")
	command.MarkFlagsOneRequired("learning-rate", "schedule", "warmup-round-count", "weight-decay", "averaged-version-count")

	// applyFlags refuses a stated 0 that would select the default.
	applyFlags := func(tuning *pomonav1.Tuning) error {
		schedule, isValid := studyspec.ParseSchedule(*scheduleName)
		switch {
		case flags.Changed("schedule") && !isValid:
			return common.NewUsageError("--schedule is %q, expected constant, linear or cosine", *scheduleName)
		case flags.Changed("learning-rate") && *learningRate == 0:
			return common.NewUsageError("--learning-rate is 0, expected more than 0")
		case flags.Changed("averaged-version-count") && *averagedCount == 0:
			return common.NewUsageError("--averaged-version-count is 0, expected at least 1, which averages nothing")
		}
		tuning.LearningRate, tuning.AveragedVersionCount = cmp.Or(*learningRate, tuning.LearningRate), cmp.Or(*averagedCount, tuning.AveragedVersionCount)
		if isValid {
			tuning.Schedule = schedule
		}
		if flags.Changed("warmup-round-count") {
			tuning.WarmupRoundCount = *warmupCount
		}
		if flags.Changed("weight-decay") {
			tuning.WeightDecay = *weightDecay
		}
		return nil
	}
	command.RunE = app.RunWithSession(func(ctx context.Context, session *common.Session, arguments []string) error {
		current, err := session.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: arguments[0]})
		if err != nil {
			return err
		}
		request := &pomonav1.UpdateStudyRequest{Study: arguments[0], Tuning: cmp.Or(current.GetStudy().GetTuning(), &pomonav1.Tuning{})}
		if err := applyFlags(request.Tuning); err != nil {
			return err
		}
		response, err := session.UpdateStudy(ctx, request)
		if err != nil {
			return err
		}
		return app.printStudy(response.GetStudy())
	})
	return command
}
