package researcher

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/ops/health"
	"github.com/pomona-consortium/pomona/internal/study/studyfile"
	"github.com/pomona-consortium/pomona/internal/study/studyplan"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

func (app *application) newStudyCommand() *cobra.Command {
	return common.NewGroupCommand("study", "Plan, create, follow and control studies",
		app.newStudyCreateCommand(), app.newStudyHashCommand(), app.newStudyPlanCommand(),
		app.newStudyListCommand(), app.newStudyShowCommand(), app.newStudyWatchCommand(), app.newStudyResultsCommand(), app.newStudyReportCommand(),
		app.newStudyStateCommand("pause", "Start no more rounds until the study is resumed", pomonav1.StudyState_STUDY_STATE_PAUSED),
		app.newStudyResumeCommand(), app.newStudyUpdateCommand(), app.newStudySimulateCommand(),
		app.newStudyStateCommand("stop", "End a study for good; its models stay readable", pomonav1.StudyState_STUDY_STATE_STOPPED))
}

const (
	awaitedApprovalsText  = "hospitals to approve it (pomona agent approve) and start training"
	awaitedAggregatorText = "the operator to start or upgrade an aggregator, because none is up whose version can run it"
)

type studyResult struct {
	Name              string `json:"name"`
	Hash              string `json:"hash"`
	Owner             string `json:"owner"`
	State             string `json:"state"`
	StateReason       string `json:"state_reason,omitempty"`
	ChargedRoundCount uint64 `json:"charged_round_count"`
	RoundCount        uint64 `json:"round_count"`
	LatestVersion     uint64 `json:"latest_version"`
	Aggregator        string `json:"aggregator,omitempty"`
	AllowNoisyRounds  bool   `json:"allow_noisy_rounds"`
	// Tuning is absent unless it has been set.
	Tuning tuningResult `json:"tuning,omitempty"`
	// WaitsForAggregator means that the study is due, and that no aggregator has its lease.
	WaitsForAggregator bool `json:"waits_for_aggregator,omitempty"`
	// WaitsForHospitals means that the study is due and has an aggregator, and that no hospital has asked for its first round.
	WaitsForHospitals bool `json:"waits_for_hospitals,omitempty"`
	studyAllowance
	// studyEpsilons and Costs are set by describeStudyWithCosts.
	*studyEpsilons
	Costs []common.PolicyCost `json:"costs,omitempty"`
	spec  *studyspec.Spec
}

// studyEpsilons has the study epsilon of all planned rounds, and that of the charged ones.
type studyEpsilons struct {
	Epsilon      float64 `json:"epsilon"`
	SpentEpsilon float64 `json:"spent_epsilon"`
	Delta        float64 `json:"delta"`
}

func computeStudyEpsilons(study *pomonav1.Study, spec *studyspec.Spec) (epsilons *studyEpsilons, err error) {
	epsilons = &studyEpsilons{Delta: common.DefaultStudyDelta}
	if epsilons.Epsilon, _, err = studyplan.ListRounds(spec).ComputeEpsilon(common.DefaultStudyDelta); err != nil {
		return nil, err
	}
	epsilons.SpentEpsilon, _, err = studyplan.ListChargedRounds(spec, study).ComputeEpsilon(common.DefaultStudyDelta)
	return epsilons, err
}

func (epsilons *studyEpsilons) formatValues() string {
	return fmt.Sprintf("at most %s spent, of %s planned, at delta %v",
		common.FormatUpperBound(epsilons.SpentEpsilon), common.FormatUpperBound(epsilons.Epsilon), epsilons.Delta)
}

func newStudyResult(study *pomonav1.Study) (studyResult, error) {
	spec, err := studyspec.Parse(study.GetSpec())
	if err != nil {
		return studyResult{}, fmt.Errorf("study %q: %w", study.GetName(), err)
	}
	isDue := study.GetState() == pomonav1.StudyState_STUDY_STATE_RUNNING && time.Since(spec.GetStartTime().AsTime()) >= 0
	result := studyResult{
		Name:              study.GetName(),
		Hash:              hex.EncodeToString(spec.Hash[:]),
		Owner:             study.GetOwner(),
		State:             health.FormatEnum(study.GetState(), "STUDY_STATE_"),
		StateReason:       study.GetStateReason(),
		ChargedRoundCount: health.CountChargedRounds(study),
		RoundCount:        spec.GetRoundCount(),
		LatestVersion:     study.GetLatestVersion(),
		Aggregator:        study.GetAggregatorName(),
		AllowNoisyRounds:  study.GetAllowNoisyRounds(),
		Tuning:            studyfile.ListTuning(study.GetTuning()),
		spec:              spec,
		studyAllowance:    newStudyAllowance(study),
	}
	result.WaitsForAggregator = isDue && health.FindDelayCause(study) == health.DelayUnassigned
	result.WaitsForHospitals = isDue && health.FindDelayCause(study) == health.DelayFirstAttempt
	if isWaitingInQueue(study) {
		result.State, result.StateReason = "queued", ""
	}
	return result, nil
}

// isWaitingInQueue is false for a queued study that its owner has also paused.
func isWaitingInQueue(study *pomonav1.Study) bool {
	return study.GetStateReason() == decision.QueuedReason
}

func describeStudyWithCosts(ctx context.Context, session *common.Session, study *pomonav1.Study) (studyResult, error) {
	result, err := newStudyResult(study)
	if err != nil {
		return result, err
	}
	if result.studyEpsilons, err = computeStudyEpsilons(study, result.spec); err != nil {
		return result, err
	}
	result.addQueueEntry(ctx, session)
	policies, err := session.FetchPolicies(ctx)
	if err != nil {
		return result, err
	}
	result.Costs, err = common.ComputeStudyCosts(policies, study, result.spec, result.RoundCount)
	for id := 0; id < len(policies) && err == nil; id++ {
		result.Costs[id].Spent, err = common.ComputeSpentAmount(policies[id], study, result.spec)
	}
	return result, err
}

func (result studyResult) formatState() string {
	switch {
	case result.StateReason == "":
		return result.State
	case result.State == "paused":
		return result.State + ", because " + result.StateReason
	default:
		return result.State + "; " + result.StateReason
	}
}

// formatWait returns what the study waits for, or "".
func (result studyResult) formatWait() string {
	switch {
	case result.WaitsForAggregator:
		return awaitedAggregatorText
	case result.WaitsForHospitals:
		return awaitedApprovalsText
	}
	return ""
}

func (result studyResult) printText(writer io.Writer) {
	fmt.Fprintf(writer, "Study:\t%s\nHash:\t%s\nOwner:\t%s\nState:\t%s\n", result.Name, result.Hash, result.Owner, result.formatState())
	if wait := result.formatWait(); wait != "" {
		fmt.Fprintln(writer, "Waits for:\t"+wait)
	}
	fmt.Fprintf(writer, "Rounds:\t%d of %d\nLatest version:\t%d\n", result.ChargedRoundCount, result.RoundCount, result.LatestVersion)
	if result.studyEpsilons != nil {
		fmt.Fprintf(writer, "Study epsilon:\t%s\n", result.formatValues())
	}
	if result.AllowNoisyRounds {
		fmt.Fprintln(writer, "Noisy rounds:\tallowed")
	}
	result.Tuning.printText(writer)
	result.studyAllowance.printText(writer)
}

func (app *application) printStudy(study *pomonav1.Study) error {
	result, err := newStudyResult(study)
	if err != nil {
		return err
	}
	return app.PrintResult(result, result.printText)
}

func (app *application) readStudyFile(ctx context.Context, path string) (*studyfile.File, *studyspec.Spec, error) {
	file, err := studyfile.Read(path)
	if err == nil {
		err = app.resolveAllowanceShare(ctx, file)
	}
	if err != nil {
		return nil, nil, err
	}
	spec, err := file.BuildSpec()
	return file, spec, err
}

// createStudy also succeeds if the study exists with another serialization of spec.
func createStudy(ctx context.Context, session *common.Session, file *studyfile.File, spec *studyspec.Spec) (*pomonav1.CreateStudyResponse, error) {
	request := &pomonav1.CreateStudyRequest{
		Spec: spec.StudySpec, InitialWeights: file.InitialModel.EncodeSafetensors(), AllowNoisyRounds: file.AllowNoisyRounds,
		Project: file.Project, MaxDeniedFraction: file.MaxDeniedFraction, Tuning: file.Tuning, Bundle: file.GetEncodedBundle(),
	}
	if hasProjects, err := hasProjects(session, ctx); err != nil {
		return nil, err
	} else if hasProjects {
		// A node of version 4 has no default.
		request.MaxDeniedFraction = cmp.Or(request.MaxDeniedFraction, studyspec.DefaultMaxDeniedPercent/100.0)
	} else if file.Tuning != nil {
		// A node of version 3 would ignore the field.
		return nil, errors.New("[tuning] needs cluster version 5: the operator must upgrade every ledger node")
	}
	response, err := session.CreateStudy(ctx, request)
	if apierror.GetReason(err) != apierror.Conflict {
		return response, err
	}
	existing, readErr := session.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: spec.GetName()})
	stored, parseErr := studyspec.Parse(existing.GetStudy().GetSpec())
	if readErr != nil || parseErr != nil || stored.Hash == spec.Hash || !stored.MatchesHash(spec.Hash) {
		return nil, err
	}
	request.Spec = stored.StudySpec
	return session.CreateStudy(ctx, request)
}

func (app *application) newStudyCreateCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "create FILE",
		Short: "Create the study of a study file",
		Long: `Create a study, and print the hash that its hospitals approve. Rounds start when their agents join.
The study takes its whole planned cost from your project, and is refused if that has too little left.
Only its tuning can be changed, with 'study update'. Repeating the command with the same file succeeds. The smallest file is:

  name = "heart"
  initial_weights = "initial.safetensors"   # relative to this file
  round_count = 20
  client_count = 4
  noise_multiplier = 30
  clip_norm = 4                             # the L2 bound on one patient's gradient`,
		Example: "  pomona study create heart.toml",
		Args:    common.RequireArguments("FILE"),
		RunE: app.RunWithSession(func(ctx context.Context, session *common.Session, arguments []string) error {
			file, spec, err := app.readStudyFile(ctx, arguments[0])
			if err != nil {
				return err
			}
			response, err := createStudy(ctx, session, file, spec)
			if err != nil {
				return err
			}
			study, err := describeStudyWithCosts(ctx, session, response.GetStudy())
			if err != nil {
				return err
			}
			return app.PrintResult(study, func(writer io.Writer) {
				study.printText(writer)
				common.PrintCosts(writer, study.Costs)
			})
		}),
	}
}

func (app *application) newStudyHashCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "hash FILE",
		Short: "Print the hash by which a hospital approves a study file",
		Long: `Print the hash by which a hospital approves a study. It needs no cluster.

The hash covers the initial weights' values and every setting, defaults included, except allow_noisy_rounds,
max_denied_fraction, project and [tuning]. It does not depend on the file's comments, layout or location.`,
		Example: "  pomona study hash heart.toml",
		Args:    common.RequireArguments("FILE"),
		RunE: func(command *cobra.Command, arguments []string) error {
			_, spec, err := app.readStudyFile(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			hash := hex.EncodeToString(spec.Hash[:])
			return app.PrintResult(map[string]string{"name": spec.GetName(), "hash": hash},
				func(writer io.Writer) { fmt.Fprintln(writer, hash) })
		},
	}
}

func (app *application) newStudyListCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the studies",
		Example: "  pomona study list --json",
		Args:    common.RequireArguments(),
		RunE: app.RunWithSession(func(ctx context.Context, session *common.Session, _ []string) error {
			response, err := session.ListStudies(ctx, &pomonav1.ListStudiesRequest{})
			if err != nil {
				return err
			}
			studies := make([]studyResult, len(response.GetStudies()))
			for index, study := range response.GetStudies() {
				if studies[index], err = newStudyResult(study); err != nil {
					return err
				}
			}
			err = app.PrintResult(map[string]any{"studies": studies}, func(writer io.Writer) {
				fmt.Fprintln(writer, "STUDY\tSTATE\tROUNDS\tOWNER")
				for _, study := range studies {
					fmt.Fprintf(writer, "%s\t%s\t%d/%d\t%s\n",
						study.Name, study.State, study.ChargedRoundCount, study.RoundCount, study.Owner)
				}
			})
			if unavailable := response.GetUnavailableDecisionGroups(); err == nil && len(unavailable) > 0 {
				return fmt.Errorf("the list is incomplete: decision groups %v are unavailable", unavailable)
			}
			return err
		}),
	}
}

type tensorResult struct {
	Name  string   `json:"name"`
	Shape []uint64 `json:"shape"`
}

func (app *application) newStudyShowCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "show NAME",
		Short:   "Print a study's progress, what it has spent and planned, its hash and every setting",
		Example: "  pomona study show heart",
		Args:    common.RequireArguments("NAME"),
		RunE: app.RunWithSession(func(ctx context.Context, session *common.Session, arguments []string) error {
			response, err := session.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: arguments[0]})
			if err != nil {
				return err
			}
			study, err := describeStudyWithCosts(ctx, session, response.GetStudy())
			if err != nil {
				return err
			}
			return app.printStudyDetails(study)
		}),
	}
}

func (app *application) printStudyDetails(study studyResult) error {
	result := struct {
		studyResult
		Settings             map[string]any `json:"settings"`
		ParameterCount       int            `json:"parameter_count"`
		InitialWeightsSHA256 string         `json:"initial_weights_sha256"`
		Tensors              []tensorResult `json:"tensors"`
	}{
		study, map[string]any{}, study.spec.ParameterCount, hex.EncodeToString(study.spec.GetInitialWeightsSha256()),
		common.ConvertAll(study.spec.GetTensors(), func(tensor *pomonav1.TensorSpec) tensorResult {
			return tensorResult{tensor.GetName(), append([]uint64{}, tensor.GetShape()...)}
		}),
	}
	settings := studyfile.ListSettings(study.spec.StudySpec)
	for _, setting := range settings {
		result.Settings[setting.Key] = setting.Value
	}
	return app.PrintResult(result, func(writer io.Writer) {
		study.printText(writer)
		if !study.spec.IsStatistics() {
			fmt.Fprintf(writer, "Parameters:\t%d\nInitial weights:\t%s\n", result.ParameterCount, result.InitialWeightsSHA256)
		}
		common.PrintCosts(writer, study.Costs)
		common.PrintSpentCosts(writer, study.Costs)
		fmt.Fprintln(writer, "\nSETTING\tVALUE")
		for _, setting := range settings {
			// A line end in a researcher's text must not look like another setting.
			fmt.Fprintf(writer, "%s\t%s\n", setting.Key, strings.NewReplacer("\n", `\n`, "\t", `\t`).Replace(fmt.Sprint(setting.Value)))
		}
		if study.spec.IsStatistics() {
			return
		}
		fmt.Fprintln(writer, "\nTENSOR\tSHAPE")
		for _, tensor := range result.Tensors {
			// A researcher chooses the name, so control characters are escaped.
			fmt.Fprintf(writer, "%s\t%v\n", strings.Trim(fmt.Sprintf("%q", tensor.Name), `"`), tensor.Shape)
		}
	})
}

func (app *application) newStudyStateCommand(name, summary string, state pomonav1.StudyState) *cobra.Command {
	return &cobra.Command{
		Use:     name + " NAME",
		Short:   summary,
		Example: "  pomona study " + name + " heart",
		Args:    common.RequireArguments("NAME"),
		RunE: app.RunWithSession(func(ctx context.Context, session *common.Session, arguments []string) error {
			response, err := session.SetStudyState(ctx, &pomonav1.SetStudyStateRequest{Study: arguments[0], State: state})
			if err != nil {
				return err
			}
			return app.printStudy(response.GetStudy())
		}),
	}
}
