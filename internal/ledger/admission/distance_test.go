package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pomona-consortium/pomona/internal/replication"
)

// The CPU stays above its target, so the limit is at its minimum. Each call takes three round trips.
func TestMinimumLimitAllowsTheSameRateAtAnyDistance(t *testing.T) {
	for _, roundTrip := range []time.Duration{localRoundTrip, 40 * time.Millisecond, maxRoundTrip} {
		synctest.Test(t, func(t *testing.T) {
			controller := newControllerForCores(32)
			for range 50 {
				controller.UpdateLimit(Backlog{SchedulingDelay: 2 * targetSchedulingDelay, MinRoundTrip: roundTrip})
			}
			const duration = 3 * maxRoundTrip * 2
			var finishedCount atomic.Int64
			var callers sync.WaitGroup
			endTime := time.Now().Add(duration)
			for range maxFlowLength {
				callers.Go(func() {
					for time.Now().Before(endTime) {
						finishCall, err := controller.AdmitCall(t.Context(), Request{Tenant: "north", Priority: PriorityFinishing, Cost: 1})
						if err != nil {
							t.Error(err)
							return
						}
						if time.Sleep(3 * roundTrip); !time.Now().After(endTime) {
							finishedCount.Add(1)
						}
						finishCall()
					}
				})
			}
			callers.Wait()
			if expected := int64(minCostLimit * duration / (3 * localRoundTrip)); finishedCount.Load() != expected {
				t.Errorf("%d calls finished at a round trip of %v, expected %d", finishedCount.Load(), roundTrip, expected)
			}
		})
	}
}

func TestBacklogAndLostQuorumDoNotCountAsDistance(t *testing.T) {
	var meter roundTripMeter
	measure := func(leaderID uint64, roundTrip time.Duration) time.Duration {
		return meter.measureMinimum([]replication.Status{{Leadership: replication.Leadership{LeaderID: leaderID}, QuorumRoundTrip: roundTrip}})
	}
	measure(1, time.Millisecond)
	for range len(meter.samples) - 1 {
		if minimum := max(measure(1, time.Second), measure(0, time.Minute)); minimum != time.Millisecond {
			t.Fatalf("the minimum is %v within the window, expected 1ms", minimum)
		}
	}
	if minimum := measure(1, time.Second); minimum != time.Second {
		t.Errorf("the minimum is %v after the window, expected 1s", minimum)
	}
}
