package aggregator

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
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
