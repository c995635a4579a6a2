package aggregator

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
)

// evidenceLedger stores conclusive evidence that the sums after version 1 are empty, turns the check on
// from round 3, and loses the response to that round's commit.
type evidenceLedger struct {
	pomonav1connect.LedgerServiceClient
}

func (ledger evidenceLedger) ReleaseModel(
	ctx context.Context, request *pomonav1.ReleaseModelRequest,
) (*pomonav1.ReleaseModelResponse, error) {
	if request.GetAttempt().GetRound() == 2 {
		request.NoiseCheck = &pomonav1.NoiseCheck{EmptySumEvidence: 1e9, LastGoodVersion: 1}
	}
	return ledger.LedgerServiceClient.ReleaseModel(ctx, request)
}

func (ledger evidenceLedger) GetStudy(
	ctx context.Context, request *pomonav1.GetStudyRequest,
) (*pomonav1.GetStudyResponse, error) {
	response, err := ledger.LedgerServiceClient.GetStudy(ctx, request)
	if err == nil {
		response.Study.AllowNoisyRounds = response.Study.CurrentRound < 3
	}
	return response, err
}

func (ledger evidenceLedger) CommitAttempt(
	ctx context.Context, request *pomonav1.CommitAttemptRequest,
) (*pomonav1.CommitAttemptResponse, error) {
	response, err := ledger.LedgerServiceClient.CommitAttempt(ctx, request)
	if request.GetAttempt().GetRound() == 3 {
		return nil, errors.New("the response was lost")
	}
	return response, err
}

func TestRejectedRoundReturnsToVersionPastRetention(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.startAggregator(t, "first", func(started *aggregator) { started.ledger = evidenceLedger{started.ledger} })
	study := cluster.createStudy(t, "empty", threeHospitals, smallParameterCount, func(spec *pomonav1.StudySpec) {
		spec.RoundCount, spec.RetainedVersionCount = 4, 1
	})
	first, survivors := study.runAttempt(nil)
	second, _ := study.runAttempt(first.GetAttempt())
	third, _ := study.runAttempt(second.GetAttempt())

	outcome := study.waitForOutcome(third.GetAttempt(), pomonav1.OutcomeState_OUTCOME_STATE_MODEL_RELEASED)
	if !strings.HasSuffix(outcome.GetReason(), "version 3 repeats the weights of version 1") ||
		!strings.Contains(outcome.GetDetail(), "expected patient count is 4.0") {
		t.Errorf("outcome is %v, expected a return to version 1 and 4 expected patients", outcome)
	}
	study.checkWeights(survivors)
	models := requireValue(cluster.admin.ListModels(t.Context(), &pomonav1.ListModelsRequest{Study: "empty"}))(t)
	if len(models.GetModels()) != 1 {
		t.Errorf("models are %v, expected only the latest", models)
	}
}

// lateAllowanceLedger is an evidenceLedger whose study allows noisy rounds again from the commit of round 3.
type lateAllowanceLedger struct {
	evidenceLedger

	isAllowed atomic.Bool
}

func (ledger *lateAllowanceLedger) GetStudy(
	ctx context.Context, request *pomonav1.GetStudyRequest,
) (*pomonav1.GetStudyResponse, error) {
	response, err := ledger.evidenceLedger.GetStudy(ctx, request)
	if err == nil && ledger.isAllowed.Load() {
		response.Study.AllowNoisyRounds = true
	}
	return response, err
}

func (ledger *lateAllowanceLedger) CommitAttempt(
	ctx context.Context, request *pomonav1.CommitAttemptRequest,
) (*pomonav1.CommitAttemptResponse, error) {
	ledger.isAllowed.Store(request.GetAttempt().GetRound() == 3)
	return ledger.LedgerServiceClient.CommitAttempt(ctx, request)
}

func TestAllowingNoisyRoundsAppliesToTheRoundInProgress(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.startAggregator(t, "first", func(started *aggregator) {
		started.ledger = &lateAllowanceLedger{evidenceLedger: evidenceLedger{started.ledger}}
	})
	study := cluster.createStudy(t, "empty", threeHospitals, smallParameterCount, func(spec *pomonav1.StudySpec) {
		spec.RoundCount = 4
	})
	first, _ := study.runAttempt(nil)
	second, _ := study.runAttempt(first.GetAttempt())
	third, _ := study.runAttempt(second.GetAttempt())
	outcome := study.waitForOutcome(third.GetAttempt(), pomonav1.OutcomeState_OUTCOME_STATE_MODEL_RELEASED)
	if outcome.GetReason() != "" {
		t.Errorf("reason is %q, expected an applied round", outcome.GetReason())
	}
}
