package service

import (
	"context"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/study/noisedsum"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// This file has what the ledger does differently for an evaluation or a statistics round: its cost, and its results.

// roundCosts are what one round reserves, by policy ID. evaluationUnits is nil if every round costs trainingUnits.
type roundCosts struct{ trainingUnits, evaluationUnits []uint64 }

func (service *Service) computeRoundCosts(ctx context.Context, spec *studyspec.Spec) (roundCosts, []*pomonav1.Policy, error) {
	trainingUnits, policies, err := service.computeCosts(ctx, spec.GetTrainingMechanism().BuildMessage())
	costs := roundCosts{trainingUnits: trainingUnits}
	if err != nil || !evaluation.HasOwnSum(spec.StudySpec) {
		return costs, policies, err
	}
	// A second call of computeCosts could see a newer list of policies.
	mechanism := spec.GetEvaluationMechanism()
	costs.evaluationUnits = make([]uint64, len(policies))
	for id, policy := range policies {
		if costs.evaluationUnits[id], err = mechanism.ComputeCostUnits(int(policy.Order)); err != nil {
			return costs, nil, asInvalidArgument(err)
		}
	}
	return costs, policies, nil
}

// checkCeilings refuses a study that has a kind of round which no policy's ceiling admits. It modifies costs.
func (costs roundCosts) checkCeilings(spec *studyspec.Spec, policies []*pomonav1.Policy) error {
	if costs.evaluationUnits == nil || spec.GetEvaluation().GetInterval() > 1 {
		if err := applyCeilings(costs.trainingUnits, policies); err != nil || costs.evaluationUnits == nil {
			return err
		}
	}
	if err := applyCeilings(costs.evaluationUnits, policies); err != nil {
		return apierror.New(apierror.InvalidArgument, "evaluation.noise_multiplier is %v: %s",
			spec.GetEvaluation().GetNoiseMultiplier(), apierror.GetDetail(err).GetMessage())
	}
	return nil
}

// boundEvaluationReportBytes allows 4 bytes for each coordinate of the sum and 8 for each bin's edge, and 1 KiB for each
// group's names and figures.
func (definition *studyDefinition) boundEvaluationReportBytes() int {
	if !evaluation.HasOwnSum(definition.StudySpec) && !definition.IsStatistics() {
		return 0
	}
	return 8*definition.GetEvaluationMechanism().ParameterCount + (1+noisedsum.MaxGroupCount)<<10
}

// encodeEvaluationReport checks that a release has the results of its kind of round. It returns nil if that has no report.
func (definition *studyDefinition) encodeEvaluationReport(request *pomonav1.ReleaseModelRequest) ([]byte, error) {
	round := request.Attempt.GetRound()
	isEvaluation := evaluation.IsEvaluationRound(definition.StudySpec, round)
	if isEvaluation != (request.Evaluation != nil) {
		return nil, apierror.New(
			apierror.InvalidArgument, "evaluation must be set exactly for an evaluation round; round is %d and evaluation.interval is %d",
			round, definition.GetEvaluation().GetInterval(),
		)
	}
	hasFigures := isEvaluation && evaluation.HasOwnSum(definition.StudySpec)
	hasReport := hasFigures || definition.IsStatistics()
	if definition.IsStatistics() {
		if err := definition.StatisticsLayout.CheckSum(request.EvaluationReport.GetStatisticsSum()); err != nil {
			return nil, asInvalidArgument(err)
		}
	}
	if hasFigures != (request.Evaluation.GetFigures() != nil) || hasReport != (request.EvaluationReport != nil) {
		return nil, apierror.New(apierror.InvalidArgument,
			"evaluation.figures and evaluation_report must be set exactly for an evaluation round of format_version %d",
			evaluation.FormatVersion)
	}
	if !hasReport {
		return nil, nil
	}
	if err := checkLength("evaluation_report", proto.Size(request.EvaluationReport), 1, definition.boundEvaluationReportBytes()); err != nil {
		return nil, err
	}
	return proto.MarshalOptions{Deterministic: true}.Marshal(request.EvaluationReport)
}

// redactEvaluation modifies metrics, which may be nil, unless the caller may see rosters. Figures with intervals need no
// change, because they are computed from the dithered sum alone.
func (definition *studyDefinition) redactEvaluation(ctx context.Context, metrics *pomonav1.Evaluation) {
	if metrics != nil && metrics.Figures == nil && !hasRole(ctx, operator, auditor) {
		evaluation.HideFirstFormatRoster(definition.StudySpec, metrics)
	}
}
