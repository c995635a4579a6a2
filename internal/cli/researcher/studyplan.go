package researcher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/study/studyfile"
	"github.com/pomona-consortium/pomona/internal/study/studyplan"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

type planOptions struct {
	targetEpsilon, delta      float64
	targetShare               float64
	policy                    string
	hospitalCount, cohortSize int
	isOffline                 bool
	flags                     *pflag.FlagSet
}

type planResult struct {
	Name            string                `json:"name"`
	RoundCount      uint64                `json:"round_count"`
	NoiseMultiplier float64               `json:"noise_multiplier"`
	Epsilon         float64               `json:"epsilon"`
	Delta           float64               `json:"delta"`
	Order           int                   `json:"order"`
	HospitalCount   int                   `json:"hospital_count"`
	CohortSize      int                   `json:"cohort_size"`
	Noise           studyplan.Noise       `json:"noise"`
	Evaluation      *evaluationPlanResult `json:"evaluation,omitempty"`
	Statistics      []plannedInterval     `json:"statistics,omitempty"`
	// Policies is nil without a cluster.
	Policies []*policyPlanResult `json:"policies"`
	// Project is absent without a cluster of version 4, and for a caller who cannot create studies and names no project.
	Project *projectPlan `json:"project,omitempty"`
	// ForecastError says why the operator or an auditor has no forecast.
	ForecastError string `json:"forecast_error,omitempty"`
	spec          *studyspec.Spec
	// settings are those of spec before its defaults.
	settings *pomonav1.StudySpec
}

type evaluationPlanResult struct {
	RoundCount      uint64                `json:"round_count"`
	NoiseMultiplier float64               `json:"noise_multiplier"`
	HalfWidths      evaluation.HalfWidths `json:"half_widths_in_patients"`
}

type policyPlanResult struct {
	Policy               string            `json:"policy"`
	RoundCost            common.RenyiValue `json:"round_cost"`
	EvaluationRoundCost  common.RenyiValue `json:"evaluation_round_cost,omitempty"`
	EpsilonAtPolicyOrder float64           `json:"epsilon"`
	AllowanceShare       float64           `json:"allowance_share,omitempty"`
	MaxAllowanceShare    float64           `json:"max_allowance_share"`
	AllowedRoundCount    uint64            `json:"allowed_round_count"`
	CanFinish            bool              `json:"can_finish"`
	// AllowanceShare and MinNoiseMultiplier are absent for a policy without capacity.
	MinNoiseMultiplier float64             `json:"min_noise_multiplier,omitempty"`
	Forecast           *studyplan.Forecast `json:"forecast,omitempty"`
	plan               studyplan.PolicyPlan
	policyID           uint8
}

func (app *application) newStudyPlanCommand() *cobra.Command {
	var options planOptions
	command := &cobra.Command{
		Use:   "plan FILE",
		Short: "Print what a study file would cost, and how much noise it would have",
		Long: `Print the study epsilon, or the noise multiplier for --target-epsilon, the expected noise relative
to the clip norm, and the width of each interval of an evaluation or of statistics. This needs no cluster, and creates nothing.

With a configuration, it also shows for each policy whether the study can finish within its limit: the
lower of its own max_allowance_share and the policy's. It says whether your project can pay for the study, and
--target-share chooses the noise multiplier for a share of the allowance.
The operator and auditors also get a forecast of how many enrolled patients would be denied.`,
		Example: `  pomona study plan heart.toml
  pomona study plan heart.toml --target-epsilon 1 --delta 1e-4 --cohort-size 900
  pomona study plan heart.toml --target-share 0.01`,
		Args: common.RequireArguments("FILE"),
		RunE: func(command *cobra.Command, arguments []string) error {
			return app.planStudy(command.Context(), arguments[0], options)
		},
	}
	options.flags = command.Flags()
	options.flags.Float64Var(&options.targetEpsilon, "target-epsilon", 0,
		"plan with the smallest noise multiplier whose study epsilon is at most `E`")
	options.flags.Float64Var(&options.targetShare, "target-share", 0,
		"plan with the smallest noise multiplier at which the study costs at most this `SHARE` of an allowance")
	options.flags.StringVar(&options.policy, "policy", "", "the `POLICY` whose allowance --target-share means (default: every policy)")
	options.flags.Float64Var(&options.delta, "delta", common.DefaultStudyDelta, "delta `D` at which the study epsilon is stated")
	options.flags.IntVar(&options.hospitalCount, "hospitals", 0,
		"`COUNT` of hospitals that share the clients (default: the manifest's, at most client_count)")
	options.flags.IntVar(&options.cohortSize, "cohort-size", 0, "expected `COUNT` of patients in a round (default: max_cohort_size)")
	options.flags.BoolVar(&options.isOffline, "offline", false, "do not contact the cluster")
	command.MarkFlagsMutuallyExclusive("target-share", "target-epsilon")
	command.MarkFlagsMutuallyExclusive("target-share", "offline")
	return command
}

func (app *application) planStudy(ctx context.Context, path string, options planOptions) error {
	if options.flags.Changed("policy") && !options.flags.Changed("target-share") {
		return common.NewUsageError("--policy requires --target-share")
	}
	file, err := app.readPlannedFile(ctx, path, options)
	if err != nil {
		return err
	}
	spec, err := file.BuildSpec()
	if err != nil {
		return err
	}
	result := &planResult{
		Name: spec.GetName(), RoundCount: spec.GetRoundCount(), NoiseMultiplier: spec.GetNoiseMultiplier(), Delta: options.delta,
		HospitalCount: int(spec.GetClientCount()), CohortSize: cmp.Or(options.cohortSize, int(spec.GetMaxCohortSize())),
		spec: spec, settings: file.Settings,
	}
	if options.flags.Changed("hospitals") &&
		(options.hospitalCount < studyspec.MinClientCount || options.hospitalCount > result.HospitalCount) {
		return common.NewUsageError("--hospitals is %d, expected %d to client_count %d",
			options.hospitalCount, studyspec.MinClientCount, result.HospitalCount)
	}
	if options.flags.Changed("cohort-size") && (options.cohortSize < 1 || uint64(options.cohortSize) > spec.GetMaxCohortSize()) {
		return common.NewUsageError("--cohort-size is %d, expected 1 to max_cohort_size %d", options.cohortSize, spec.GetMaxCohortSize())
	}
	if result.Epsilon, result.Order, err = studyplan.ListRounds(spec).ComputeEpsilon(options.delta); err != nil {
		return common.NewFlagError(err)
	}
	if !options.isOffline {
		if err := app.planPolicies(ctx, file.Project, result); err != nil && !errors.Is(err, config.ErrNoPath) {
			return err
		}
	}
	result.HospitalCount = cmp.Or(options.hospitalCount, result.HospitalCount)
	if result.Noise, err = studyplan.EstimateNoise(spec, result.HospitalCount, result.CohortSize); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if spec.IsStatistics() {
		result.Statistics = common.ConvertAll(spec.StatisticsLayout.PredictResults(result.Noise.Deviation, result.CohortSize), newPlannedInterval)
	}
	if evaluation.HasOwnSum(spec.StudySpec) {
		result.Evaluation = &evaluationPlanResult{
			RoundCount: evaluation.CountRounds(spec.StudySpec, result.RoundCount), NoiseMultiplier: spec.Evaluation.NoiseMultiplier,
		}
		if result.Evaluation.HalfWidths, err = studyplan.EstimateEvaluationNoise(spec, result.HospitalCount); err != nil {
			return fmt.Errorf("%s: evaluation: %w", path, err)
		}
	}
	return app.PrintResult(result, result.printText)
}

// readPlannedFile reads a study file, and replaces its noise multiplier under --target-epsilon or --target-share.
func (app *application) readPlannedFile(ctx context.Context, path string, options planOptions) (*studyfile.File, error) {
	file, err := studyfile.Read(path)
	hasTargetShare := options.flags.Changed("target-share")
	switch {
	case err != nil:
		return nil, err
	case !hasTargetShare && !options.flags.Changed("target-epsilon"):
		if options.isOffline {
			return file, nil
		}
		return file, app.resolveAllowanceShare(ctx, file)
	case hasTargetShare && accounting.ValidateAllowanceShare(options.targetShare) != nil:
		return nil, common.NewUsageError("--target-share is %v, expected more than 0 and at most 1", options.targetShare)
	case !hasTargetShare && !(options.targetEpsilon > 0 && options.targetEpsilon <= math.MaxFloat64):
		return nil, common.NewUsageError("--target-epsilon is %v, expected a finite value above 0", options.targetEpsilon)
	}
	if err := file.CheckSettings(); err != nil {
		return nil, err
	}
	if hasTargetShare {
		file.Settings.NoiseMultiplier, err = app.findShareNoiseMultiplier(ctx, file.Settings, options)
		return file, err
	}
	if file.Settings.NoiseMultiplier, err = studyplan.FindNoiseMultiplier(file.Settings, options.targetEpsilon, options.delta); err != nil {
		return nil, common.NewFlagError(err)
	}
	return file, nil
}

// findShareNoiseMultiplier returns the smallest value that meets --target-share under --policy, or under every policy that
// has any capacity.
func (app *application) findShareNoiseMultiplier(ctx context.Context, settings *pomonav1.StudySpec, options planOptions) (float64, error) {
	session, err := app.OpenSession(ctx)
	if err != nil {
		return 0, fmt.Errorf("--target-share needs the cluster's policies: %w", err)
	}
	defer session.Close()
	policies, err := session.FetchPolicies(ctx)
	if err == nil && options.flags.Changed("policy") {
		policies = make([]*pomonav1.Policy, 1)
		policies[0], err = session.FindPolicy(ctx, options.policy)
	}
	if err != nil {
		return 0, err
	}
	noiseMultiplier, err := studyplan.FindShareNoiseMultiplier(settings, policies, options.targetShare)
	if err != nil {
		return 0, fmt.Errorf("--target-share %w", err)
	}
	return noiseMultiplier, nil
}

// resolveAllowanceShare contacts the cluster only if file states allowance_share.
func (app *application) resolveAllowanceShare(ctx context.Context, file *studyfile.File) error {
	if file.AllowanceShare == 0 {
		return nil
	}
	session, err := app.OpenSession(ctx)
	if err != nil {
		return fmt.Errorf("allowance_share needs the cluster's policies: %w", err)
	}
	defer session.Close()
	policies, err := session.FetchPolicies(ctx)
	if err != nil {
		return err
	}
	return resolveShareOfStudy(ctx, session, file, policies)
}

// resolveShareOfStudy ignores the policies that are newer than the file's study, so that the file keeps that study's hash.
// policies are in order of creation.
func resolveShareOfStudy(ctx context.Context, session *common.Session, file *studyfile.File, policies []*pomonav1.Policy) error {
	if len(policies) < 2 {
		return file.ResolveAllowanceShare(policies)
	}
	if err := file.CheckSettings(); err != nil {
		return err
	}
	response, err := session.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: file.Settings.GetName()})
	if reason := apierror.GetReason(err); reason == apierror.NotFound || reason == apierror.PermissionDenied {
		return file.ResolveAllowanceShare(policies)
	} else if err != nil {
		return err
	}
	stored, err := studyspec.Parse(response.GetStudy().GetSpec())
	if err != nil {
		return err
	}
	// A policy that needs more noise than the study has cannot have existed when the study was created from this file.
	newerIndex := slices.IndexFunc(policies, func(policy *pomonav1.Policy) bool {
		required, err := studyplan.FindShareNoiseMultiplier(file.Settings, []*pomonav1.Policy{policy}, file.AllowanceShare)
		return policy.GetCapacityUnits() > 0 && (err != nil || required > stored.GetNoiseMultiplier())
	})
	if newerIndex > 0 && file.ResolveAllowanceShare(policies[:newerIndex]) == nil {
		if spec, err := file.BuildSpec(); err == nil && stored.MatchesHash(spec.Hash) {
			return nil
		}
	}
	return file.ResolveAllowanceShare(policies)
}

// planProject returns nil if the cluster has no projects yet, or if no project would pay.
func planProject(ctx context.Context, session *common.Session, name string, spec *studyspec.Spec, policies []*pomonav1.Policy) (*projectPlan, error) {
	canCreate := session.Principal.Role == identity.RoleOperator || session.Principal.Role == identity.RoleResearcher
	if hasProjects, err := hasProjects(session, ctx); !hasProjects || !canCreate && name == "" {
		return nil, err
	}
	response, err := session.GetProject(ctx, &pomonav1.GetProjectRequest{Name: name})
	if err != nil {
		return nil, err
	}
	if session.Principal.Role == identity.RoleResearcher && name == session.Principal.String() {
		// A researcher can always read their personal project, but it pays only while it is their default one.
		defaultResponse, err := session.GetProject(ctx, &pomonav1.GetProjectRequest{})
		if err != nil && apierror.GetReason(err) != apierror.InvalidArgument {
			return nil, err
		}
		if defaultResponse.GetProject().GetName() != name {
			return nil, fmt.Errorf("project is %q, whose owner has another project and must use that: see 'pomona project list'", name)
		}
	}
	return newProjectPlan(response, spec, policies), nil
}

// planPolicies adds to result the parts that need the cluster.
func (app *application) planPolicies(ctx context.Context, project string, result *planResult) error {
	session, err := app.OpenSession(ctx)
	if err != nil {
		return err
	}
	defer session.Close()
	policies, err := session.FetchPolicies(ctx)
	if err != nil {
		return err
	}
	if result.Project, err = planProject(ctx, session, project, result.spec, policies); err != nil {
		return err
	}
	result.HospitalCount = min(result.HospitalCount, len(session.Manifest.Hospitals))
	result.Policies = []*policyPlanResult{}
	for _, policy := range policies {
		plan, err := studyplan.PlanPolicy(result.spec, policy, result.spec.ComputeAllowedShare(policy, nil))
		if err != nil {
			return fmt.Errorf("policy %q: %w", policy.GetName(), err)
		}
		entry := &policyPlanResult{
			Policy:               policy.GetName(),
			RoundCost:            common.RenyiValue(plan.TrainingRoundUnits),
			EvaluationRoundCost:  common.RenyiValue(plan.EvaluationRoundUnits),
			EpsilonAtPolicyOrder: plan.EpsilonAtPolicyOrder,
			AllowanceShare:       plan.AllowanceShare,
			AllowedRoundCount:    plan.AllowedRoundCount,
			CanFinish:            plan.AllowedRoundCount == result.RoundCount,
			MinNoiseMultiplier:   studyplan.FindFittingNoiseMultiplier(result.settings, policy, plan.AllowedShare),
			MaxAllowanceShare:    plan.AllowedShare,
			plan:                 plan,
			policyID:             uint8(policy.GetId()),
		}
		result.Policies = append(result.Policies, entry)
	}
	if session.Principal.Role != identity.RoleOperator && session.Principal.Role != identity.RoleAuditor {
		return nil
	}
	return result.addForecasts(ctx, session)
}

// addForecasts sets ForecastError instead if a shard is unavailable, because the other shards' counts would be too low.
func (result *planResult) addForecasts(ctx context.Context, session *common.Session) error {
	var plansByPolicyID [math.MaxUint8 + 1]*policyPlanResult
	var forecastsByPolicyID [math.MaxUint8 + 1]studyplan.Forecast
	for _, entry := range result.Policies {
		plansByPolicyID[entry.policyID] = entry
	}
	err := visitBudgets(ctx, session, func(policyID uint8, remainingUnits uint64) {
		// A policy that is newer than the list has no plan.
		if entry := plansByPolicyID[policyID]; entry != nil {
			forecastsByPolicyID[policyID].AddPatient(entry.plan, remainingUnits)
		}
	})
	if apierror.IsRetryable(err) && ctx.Err() == nil {
		result.ForecastError = err.Error()
		return nil
	} else if err != nil {
		return err
	}
	for _, entry := range result.Policies {
		entry.Forecast = &forecastsByPolicyID[entry.policyID]
	}
	return nil
}

// visitBudgets calls visit for every enrolled patient. A withdrawn patient has no remainingUnits.
func visitBudgets(ctx context.Context, session *common.Session, visit func(policyID uint8, remainingUnits uint64)) error {
	layout, err := session.GetLayout(ctx, &pomonav1.GetLayoutRequest{})
	if err != nil {
		return err
	}
	for shard := range layout.GetShardCount() {
		for firstSlot, patientCount := uint32(0), uint32(1); firstSlot < patientCount; {
			page, err := session.ListBudgets(ctx, &pomonav1.ListBudgetsRequest{Shard: shard, FirstSlot: firstSlot})
			if err != nil {
				return fmt.Errorf("read the budgets of shard %d: %w", shard, err)
			}
			withdrawn, err := patient.DecodeSet(page.GetWithdrawnPatientSet())
			if err != nil {
				return fmt.Errorf("withdrawn_patient_set of shard %d: %w", shard, err)
			}
			retired := patient.NewSet()
			if encoded := page.GetRetiredPatientSet(); len(encoded) > 0 {
				if retired, err = patient.DecodeSet(encoded); err != nil {
					return fmt.Errorf("retired_patient_set of shard %d: %w", shard, err)
				}
			}
			for position, policyID := range page.GetPolicyIds() {
				index := patient.MakeIndex(shard, firstSlot+uint32(position))
				remainingUnits := page.GetRemainingUnits()[position]
				if withdrawn.Contains(index) {
					remainingUnits = 0
				}
				if !retired.Contains(index) {
					visit(policyID, remainingUnits)
				}
			}
			firstSlot, patientCount = firstSlot+uint32(len(page.GetPolicyIds())), page.GetPatientCount()
		}
	}
	return nil
}

func (result *planResult) printText(writer io.Writer) {
	spec := result.spec
	fmt.Fprintf(writer, "Study:\t%s, %s at sampling_rate %v\n",
		result.Name, common.FormatCount(result.RoundCount, "round"), spec.GetSamplingRate())
	fmt.Fprintf(writer, "Noise multiplier:\t%v\n", result.NoiseMultiplier)
	fmt.Fprintf(writer, "Study epsilon:\tat most %s at delta %v\n", common.FormatUpperBound(result.Epsilon), result.Delta)
	if spec.IsStatistics() {
		printPlannedIntervals(writer, result.Statistics, result.CohortSize)
	} else {
		result.printTrainingNoise(writer)
	}
	if len(result.Policies) == 0 {
		fmt.Fprintln(writer, "\nmax_allowance_share is not checked, because that needs a cluster with a policy.")
		return
	}

	fmt.Fprintln(writer, "\nPOLICY\tEPSILON AT POLICY ORDER\tALLOWANCE SHARE\tLIMIT\tUNDER THE LIMIT")
	for _, policy := range result.Policies {
		verdict := fmt.Sprintf("%d of %d rounds fit", policy.AllowedRoundCount, result.RoundCount)
		if policy.CanFinish {
			verdict = "finishes"
		} else if policy.MinNoiseMultiplier > 0 {
			verdict += fmt.Sprintf("; all fit at noise_multiplier %v", policy.MinNoiseMultiplier)
		}
		fmt.Fprintf(writer, "%s\t%s\t%s\t%v\t%s\n", policy.Policy, common.FormatUpperBound(policy.EpsilonAtPolicyOrder),
			common.FormatAllowanceShare(policy.AllowanceShare), policy.MaxAllowanceShare, verdict)
	}
	if result.Project != nil {
		result.Project.printText(writer)
	}
	if result.ForecastError != "" {
		fmt.Fprintf(writer, "\nNo forecast of denied patients: %s\n", result.ForecastError)
	} else if result.Policies[0].Forecast != nil {
		fmt.Fprintln(writer, "\nPOLICY\tPATIENTS\tDENIED IN THE FIRST ROUND\tDENIED IN THE LAST ROUND")
		for _, policy := range result.Policies {
			fmt.Fprintf(writer, "%s\t%d\t%d\t%d\n",
				policy.Policy, policy.Forecast.PatientCount, policy.Forecast.DeniedFirstRoundCount, policy.Forecast.DeniedLastRoundCount)
		}
	}
}

func (result *planResult) printTrainingNoise(writer io.Writer) {
	spec := result.spec
	fmt.Fprintf(writer, "Noise in the sum:\t%.3g x clip_norm per coordinate, with %d clients at %d hospitals; at most %s with any roster\n",
		result.Noise.Deviation, spec.GetClientCount(), result.HospitalCount, common.FormatUpperBound(result.Noise.MaxDeviation))
	fmt.Fprintf(writer, "Noise in the mean:\t%.3g x clip_norm over all %s, with %s in a round\n",
		result.Noise.MeanNorm, common.FormatCount(spec.ParameterCount, "parameter"), common.FormatCount(result.CohortSize, "patient"))
	if result.Evaluation != nil {
		result.Evaluation.printText(writer)
	}
}

func (result *evaluationPlanResult) printText(writer io.Writer) {
	widths := result.HalfWidths
	fmt.Fprintf(writer, "Evaluation:\t%s at noise_multiplier %v, with 95%% intervals of about\n",
		common.FormatCount(result.RoundCount, "round"), result.NoiseMultiplier)
	for _, line := range []struct {
		name, divisor string
		halfWidth     float64
	}{
		{"loss", "patients", widths.Loss},
		{"accuracy", "patients", widths.Accuracy},
		{"AUROC", "patients of label 1", widths.AUROC},
		{"calibration", "patients of label 1", widths.Calibration},
	} {
		if line.halfWidth > 0 {
			fmt.Fprintf(writer, "  %s\t± %.4g divided by the evaluated %s\n", line.name, line.halfWidth, line.divisor)
		}
	}
}
