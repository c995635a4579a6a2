package aggregator

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

// committedRoundCounter counts the reads of a charged round, of which each retry of its release makes one.
type committedRoundCounter struct {
	pomonav1connect.LedgerServiceClient
	readCount atomic.Int64
}

func (ledger *committedRoundCounter) GetCommittedRound(
	ctx context.Context, request *pomonav1.GetCommittedRoundRequest,
) (*pomonav1.GetCommittedRoundResponse, error) {
	ledger.readCount.Add(1)
	return ledger.LedgerServiceClient.GetCommittedRound(ctx, request)
}

// unreachableTrustee counts the reveals that fail while isReachable is false.
type unreachableTrustee struct {
	pomonav1connect.TrusteeServiceClient
	isReachable  *atomic.Bool
	failureCount atomic.Int64
}

func (trustee *unreachableTrustee) RevealShares(
	ctx context.Context, request *pomonav1.RevealSharesRequest,
) (*pomonav1.RevealSharesResponse, error) {
	if trustee.isReachable.Load() {
		return trustee.TrusteeServiceClient.RevealShares(ctx, request)
	}
	trustee.failureCount.Add(1)
	return nil, apierror.New(apierror.Unavailable, "the trustee is unreachable")
}

func TestStoppingAStudyEndsTheRetriesOfItsRelease(t *testing.T) {
	t.Parallel()
	cluster, ledger := startCluster(t), &committedRoundCounter{}
	var isReachable atomic.Bool
	var trustees []*unreachableTrustee
	cluster.startAggregator(t, "only", func(started *aggregator) {
		ledger.LedgerServiceClient, started.ledger = started.ledger, ledger
		for _, processes := range started.trustees.current.processes {
			trustee := &unreachableTrustee{TrusteeServiceClient: processes[0].TrusteeServiceClient, isReachable: &isReachable}
			processes[0].TrusteeServiceClient, trustees = trustee, append(trustees, trustee)
		}
	})
	// Three of the four trustees sign, so one of any two does.
	waitForFailures := func(addedCount int64) {
		getCount := func() int64 { return max(trustees[0].failureCount.Load(), trustees[1].failureCount.Load()) }
		expectedCount := getCount() + addedCount
		pollUntil(t, func(context.Context) error {
			if count := getCount(); count < expectedCount {
				return fmt.Errorf("a signer had %d calls, expected %d", count, expectedCount)
			}
			return nil
		})
	}
	study := cluster.createStudy(t, "stopped", threeHospitals, smallParameterCount, nil)
	_, survivors := study.runAttempt(nil)
	waitForFailures(1)
	requireValue(cluster.admin.SetStudyState(t.Context(),
		&pomonav1.SetStudyStateRequest{Study: "stopped", State: pomonav1.StudyState_STUDY_STATE_STOPPED}))(t)
	waitForFailures(int64(trusteeRetryPolicy.MaxAttemptCount) + 1)
	if readCount := ledger.readCount.Load(); readCount != 0 {
		t.Errorf("the sum was read %d times while no signer answered, expected 0", readCount)
	}
	isReachable.Store(true)
	study.waitForRelease(survivors)
	study.checkWeights(survivors)
}

// fixedStudyLedger answers GetStudy with study, or fails if that is nil.
type fixedStudyLedger struct {
	pomonav1connect.LedgerServiceClient
	study *pomonav1.Study
}

func (ledger fixedStudyLedger) GetStudy(context.Context, *pomonav1.GetStudyRequest) (*pomonav1.GetStudyResponse, error) {
	if ledger.study == nil {
		return nil, apierror.New(apierror.Unavailable, "the decision group has no leader")
	}
	return &pomonav1.GetStudyResponse{Study: ledger.study}, nil
}

func TestSignersAreProbedOnlyWhileTheirRoundIsPending(t *testing.T) {
	t.Parallel()
	var directory *trusteeDirectory
	stopAggregator := startCluster(t).startAggregator(t, "only", func(started *aggregator) { directory = started.trustees })
	stopAggregator()
	committee := directory.current.committee
	missing := &missingSignersError{trusteeIndexes: []int{0}, roundContext: secagg.Context{
		Round: 1, CommitteeHash: committee.GetHash(), TrusteeNonces: make([]secagg.Nonce, committee.GetSize()),
	}}
	const running, stopped = pomonav1.StudyState_STUDY_STATE_RUNNING, pomonav1.StudyState_STUDY_STATE_STOPPED
	for name, testCase := range map[string]struct {
		study *pomonav1.Study
		// expectedCount is the number of probes in the first minute.
		expectedCount int64
	}{
		"not pending": {&pomonav1.Study{State: running, CurrentRound: 1}, 1},
		"later round": {&pomonav1.Study{State: running, CurrentRound: 2, ReleasePending: true}, 1},
		"running":     {&pomonav1.Study{State: running, CurrentRound: 1, ReleasePending: true}, 33},
		"unreadable":  {nil, 33},
		"stopped":     {&pomonav1.Study{State: stopped, CurrentRound: 1, ReleasePending: true}, 11},
	} {
		synctest.Test(t, func(t *testing.T) {
			trustee := &unreachableTrustee{isReachable: &atomic.Bool{}}
			trustees := &trusteeDirectory{manifests: directory.manifests, manifest: directory.manifest, current: &trusteeClients{
				committee: committee, processes: [][]*trusteeProcess{{{TrusteeServiceClient: trustee}}},
			}}
			waiting := &aggregator{ledger: fixedStudyLedger{study: testCase.study}, trustees: trustees, modelMemory: semaphore.NewWeighted(0)}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			runner := newStudyRunner(waiting, "study", nil)
			stall := runner.trackStall()
			if runner.waitForSigners(ctx, missing); !stall.trusteeFailures.hasFailure() {
				t.Errorf("%s: trusteeFailures is empty after a failed probe", name)
			}
			if count := trustee.failureCount.Load(); count != testCase.expectedCount {
				t.Errorf("%s: %d probes, expected %d", name, count, testCase.expectedCount)
			}
		})
	}
}
