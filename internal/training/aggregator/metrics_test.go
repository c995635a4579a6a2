package aggregator

import (
	"context"
	"sync/atomic"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// recoveringTrustee reveals no shares until isRecovered is set.
type recoveringTrustee struct {
	unrevealingTrustee
	isRecovered *atomic.Bool
}

func (trustee recoveringTrustee) RevealShares(ctx context.Context, request *pomonav1.RevealSharesRequest) (*pomonav1.RevealSharesResponse, error) {
	if trustee.isRecovered.Load() {
		return trustee.TrusteeServiceClient.RevealShares(ctx, request)
	}
	return trustee.unrevealingTrustee.RevealShares(ctx, request)
}

func TestDelayedReleaseIsCountedUntilItSucceeds(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	var holder *aggregator
	var isRecovered atomic.Bool
	cluster.startAggregator(t, "holder", func(started *aggregator) {
		holder = started
		for _, processes := range requireValue(started.trustees.getCurrentClients())(t).processes {
			processes[0].TrusteeServiceClient = recoveringTrustee{unrevealingTrustee{processes[0].TrusteeServiceClient}, &isRecovered}
		}
	})
	study := cluster.createStudy(t, "delayed", threeHospitals, smallParameterCount, nil)
	_, survivors := study.runAttempt(nil)
	testutil.WaitUntil(t, "the release is counted", func() bool { return holder.countDelayedReleases() == 1 })
	isRecovered.Store(true)
	study.waitForRelease(survivors)
	testutil.WaitUntil(t, "no release is counted", func() bool { return holder.countDelayedReleases() == 0 })
}
