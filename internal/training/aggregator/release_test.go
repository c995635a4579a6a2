package aggregator

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

// releaseInterceptor passes each release to interceptRelease.
type releaseInterceptor struct {
	pomonav1connect.LedgerServiceClient
	interceptRelease func(context.Context, pomonav1connect.LedgerServiceClient, *pomonav1.ReleaseModelRequest) error
}

func (ledger releaseInterceptor) ReleaseModel(ctx context.Context, request *pomonav1.ReleaseModelRequest) (*pomonav1.ReleaseModelResponse, error) {
	if err := ledger.interceptRelease(ctx, ledger.LedgerServiceClient, request); err != nil {
		return nil, err
	}
	return ledger.LedgerServiceClient.ReleaseModel(ctx, request)
}

func TestAggregatorServesTheReleaseThatCameFirst(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.startAggregator(t, "only", func(started *aggregator) {
		started.ledger = releaseInterceptor{started.ledger, func(
			ctx context.Context, ledger pomonav1connect.LedgerServiceClient, request *pomonav1.ReleaseModelRequest,
		) error {
			other := proto.CloneOf(request)
			other.Weights[len(other.Weights)-4]++
			_, err := ledger.ReleaseModel(ctx, other)
			return err
		}}
	})
	study := cluster.createStudy(t, "second", threeHospitals, smallParameterCount, func(spec *pomonav1.StudySpec) { spec.RoundCount = 2 })
	first, _ := study.runAttempt(nil)
	second := study.waitForAttempt(first.GetAttempt())
	released := requireValue(cluster.admin.GetModel(t.Context(), &pomonav1.GetModelRequest{Study: "second"}))(t)
	if !bytes.Equal(second.GetModelFile(), released.GetWeights()) || second.GetAttempt().GetAttempt() != 1 {
		t.Errorf("%v has weights %x, expected attempt 1 with the ledger's %x", second.GetAttempt(), second.GetModelFile(), released.GetWeights())
	}
}

// An aggregator of cluster version 2 keeps its own result unless the call fails.
func TestLedgerRefusesADifferentSecondRelease(t *testing.T) {
	t.Parallel()
	cluster, results := startCluster(t), make(chan error, 4)
	cluster.startAggregator(t, "only", func(started *aggregator) {
		started.ledger = releaseInterceptor{started.ledger, func(
			ctx context.Context, ledger pomonav1connect.LedgerServiceClient, request *pomonav1.ReleaseModelRequest,
		) error {
			otherWeights, otherReason := proto.CloneOf(request), proto.CloneOf(request)
			otherWeights.Weights[len(request.Weights)-4]++
			otherReason.RejectionReason = "noise"
			for _, sent := range []*pomonav1.ReleaseModelRequest{request, request, otherWeights, otherReason} {
				_, err := ledger.ReleaseModel(ctx, sent)
				results <- err
			}
			return nil
		}}
	})
	cluster.createStudy(t, "twice", threeHospitals, smallParameterCount, func(spec *pomonav1.StudySpec) { spec.RoundCount = 2 }).runAttempt(nil)
	if firstErr, retryErr := <-results, <-results; firstErr != nil || retryErr != nil {
		t.Errorf("a release and its retry have errors %v and %v, expected none", firstErr, retryErr)
	}
	checkError(t, <-results, apierror.Conflict, "already released")
	checkError(t, <-results, apierror.Conflict, "already released")
}

// divergentModelLedger alters the weights that the aggregator reads, and fails each release.
type divergentModelLedger struct {
	pomonav1connect.LedgerServiceClient
	alteredHash  [sha256.Size]byte
	hasCommitted atomic.Bool
}

func (ledger *divergentModelLedger) GetModel(ctx context.Context, request *pomonav1.GetModelRequest) (*pomonav1.GetModelResponse, error) {
	response, err := ledger.LedgerServiceClient.GetModel(ctx, request)
	if weights := response.GetWeights(); len(weights) > 0 {
		weights[len(weights)-4]++
		ledger.alteredHash = sha256.Sum256(weights)
	}
	return response, err
}

func (ledger *divergentModelLedger) OpenAttempt(
	ctx context.Context, request *pomonav1.OpenAttemptRequest,
) (*pomonav1.OpenAttemptResponse, error) {
	response, err := ledger.LedgerServiceClient.OpenAttempt(ctx, request)
	if err == nil {
		response.Model.Sha256 = ledger.alteredHash[:]
	}
	return response, err
}

func (ledger *divergentModelLedger) ReleaseModel(context.Context, *pomonav1.ReleaseModelRequest) (*pomonav1.ReleaseModelResponse, error) {
	ledger.hasCommitted.Store(true)
	return nil, apierror.New(apierror.Unavailable, "the ledger is unreachable")
}

func TestRoundThatTrainedFromUnreleasedWeightsFails(t *testing.T) {
	t.Parallel()
	cluster, ledger := startCluster(t), &divergentModelLedger{}
	stopFirst := cluster.startAggregator(t, "first", func(started *aggregator) {
		ledger.LedgerServiceClient, started.ledger = started.ledger, ledger
	})
	study := cluster.createStudy(t, "divergent", threeHospitals, smallParameterCount, nil)
	announced, _ := study.runAttempt(nil)
	if stopFirst(); !ledger.hasCommitted.Load() {
		t.Fatal("the first aggregator stopped before its commit")
	}
	cluster.startAggregator(t, "second", nil)
	outcome := study.waitForOutcome(announced.GetAttempt(), pomonav1.OutcomeState_OUTCOME_STATE_FAILED)
	if outcome.GetReason() != reasonUnreleasedWeights {
		t.Errorf("reason is %q, expected %q", outcome.GetReason(), reasonUnreleasedWeights)
	}
}

func TestReleaseOutlastsTheDefaultCallTimeout(t *testing.T) {
	t.Parallel()
	cluster, timeouts := startCluster(t), make(chan time.Duration, 1)
	cluster.startAggregator(t, "only", func(started *aggregator) {
		started.ledger = releaseInterceptor{started.ledger, func(
			ctx context.Context, _ pomonav1connect.LedgerServiceClient, _ *pomonav1.ReleaseModelRequest,
		) error {
			deadline, _ := ctx.Deadline()
			timeouts <- time.Until(deadline)
			return nil
		}}
	})
	cluster.createStudy(t, "slow", threeHospitals, smallParameterCount, nil).runAttempt(nil)
	if timeout := <-timeouts; timeout < 4*ledgerclient.DefaultTimeout {
		t.Errorf("the release may take %s, expected at least four times a commit's %s", timeout, ledgerclient.DefaultTimeout)
	}
}

func TestRunnerEndsWhenItsStudyWasLostAndReturned(t *testing.T) {
	lease := newLease(nil, nil, 0)
	var canceled []string
	for _, name := range []string{"kept", "returned"} {
		lease.runnersByStudy[name] = &studyRunner{assignmentNumber: 1, cancel: func() { canceled = append(canceled, name) }}
	}
	lease.retainRunners([]*pomonav1.Study{{Name: "kept", AssignmentNumber: 1}, {Name: "returned", AssignmentNumber: 3}})
	if !slices.Equal(canceled, []string{"returned"}) || len(lease.runnersByStudy) != 1 {
		t.Errorf("canceled runners are %v, and %d remain; expected only the returned one to end", canceled, len(lease.runnersByStudy))
	}
}

// No signer reveals its shares, which is a failure only while the round is pending.
func TestReleaseOfARoundThatEndedElsewhereDoesNotFail(t *testing.T) {
	t.Parallel()
	var only *aggregator
	_, _, announced, _ := startUnrevealedRound(t, func(started *aggregator) { only = started })
	request := &pomonav1.GetCommittedRoundRequest{Study: announced.GetAttempt().GetStudy(), Round: 1}
	committed := requireValue(only.ledger.GetCommittedRound(t.Context(), request))(t)
	record := requireValue(secagg.ParseRecord(committed.GetSealedSum().GetUnmaskingRecord()))(t)
	for name, testCase := range map[string]struct {
		study                               *pomonav1.Study
		expectsError, expectsTrusteeFailure bool
	}{
		"not pending": {study: &pomonav1.Study{CurrentRound: 1}},
		"later round": {study: &pomonav1.Study{CurrentRound: 2, ReleasePending: true}},
		"pending":     {study: &pomonav1.Study{CurrentRound: 1, ReleasePending: true}, expectsError: true, expectsTrusteeFailure: true},
		"unreadable":  {expectsError: true},
	} {
		releasing := &aggregator{ledger: fixedStudyLedger{study: testCase.study}, trustees: only.trustees}
		runner := newStudyRunner(releasing, request.Study, nil)
		runner.latestModel = &modelVersion{hash: record.Context.WeightsHash}
		stall := runner.trackStall()
		err := runner.releaseRound(t.Context(), committed)
		if hasFailure := stall.trusteeFailures.hasFailure(); (err != nil) != testCase.expectsError || hasFailure != testCase.expectsTrusteeFailure {
			t.Errorf("%s: error is %v and trustee failure is %t, expected %+v", name, err, hasFailure, testCase)
		}
	}
}
