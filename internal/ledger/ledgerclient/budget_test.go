package ledgerclient

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

func TestOutageLoadDoesNotGrowWithPendingCalls(t *testing.T) {
	const callCount, outage = 2000, 2 * time.Second
	maxRetryCount := 3 * int(outagePolicy.minPermitCount) * int(outage/failurePause+1)
	for name, testCase := range map[string]struct {
		err          error
		maxSendCount int
	}{
		"own group":     {MarkGroupDown(apierror.New(apierror.Unavailable, "no leader")), maxRefusalCount + maxRetryCount},
		"another group": {apierror.New(apierror.Unavailable, "no shard"), callCount*maxRefusalCount + maxRetryCount},
	} {
		synctest.Test(t, func(t *testing.T) {
			endTime := time.Now().Add(outage)
			failUntilEnd := func(context.Context) error {
				if time.Now().Before(endTime) {
					return testCase.err
				}
				return nil
			}
			nodes := &fakeNodes{leader: "a"}
			client := nodes.newClient()
			nodes.checkRenewal(t, client, 0, "a", 0)
			nodes.calledNodes, nodes.behaviors = nil, map[string]behavior{"a": failUntilEnd, "b": failUntilEnd, "c": failUntilEnd}
			var calls sync.WaitGroup
			for range callCount {
				calls.Go(func() {
					if _, err := client.GetTransaction(t.Context(), &pomonav1.GetTransactionRequest{Key: "key"}); err != nil {
						t.Errorf("%s: error is %v, expected success after the outage", name, err)
					}
				})
				synctest.Wait()
			}
			time.Sleep(outage - time.Nanosecond)
			synctest.Wait()
			nodes.mutex.Lock()
			if sendCount := len(nodes.calledNodes); sendCount > testCase.maxSendCount {
				t.Errorf("%s: %d requests were sent, expected at most %d", name, sendCount, testCase.maxSendCount)
			}
			nodes.mutex.Unlock()
			calls.Wait()
			if delay := time.Since(endTime); delay > time.Second {
				t.Errorf("%s: the last call ended %v after the outage, expected at most 1s", name, delay)
			}
		})
	}
}

// A reservation that is interrupted by its deadline holds its allowance until the ledger expires it.
func TestBacklogDrainsAfterAnOutageWithoutInterruptedCalls(t *testing.T) {
	const arrivalInterval, callDuration, timeout, outage = 2 * time.Millisecond, 100 * time.Millisecond, 10 * time.Second, 20 * time.Second
	const minSuccessCount = int64(timeout/arrivalInterval) * 8 / 10
	synctest.Test(t, func(t *testing.T) {
		var budget retryBudget
		var running sync.WaitGroup
		var successCount, interruptedCount atomic.Int64
		for recoveryTime := time.Now().Add(outage); time.Now().Before(recoveryTime); time.Sleep(arrivalInterval) {
			running.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				call := func() (any, error) {
					if time.Now().Before(recoveryTime) {
						return nil, apierror.New(apierror.Unavailable, "the group has no leader")
					}
					if err := transport.Sleep(ctx, callDuration); err != nil {
						interruptedCount.Add(1)
						return nil, err
					}
					return successCount.Add(1), nil
				}
				_, _ = budget.runWithPermit(ctx, false, call)
			})
		}
		if running.Wait(); interruptedCount.Load() > 0 || successCount.Load() < minSuccessCount {
			t.Errorf("%d calls were interrupted and %d succeeded, expected 0 and at least %d",
				interruptedCount.Load(), successCount.Load(), minSuccessCount)
		}
	})
}

func TestRefusalsStayAFractionOfTheGoodput(t *testing.T) {
	const slotCount, callDuration, loadFactor, callCount = 20, 100 * time.Millisecond, 5, 20_000
	synctest.Test(t, func(t *testing.T) {
		var budget retryBudget
		var running sync.WaitGroup
		var successCount, refusalCount atomic.Int64
		slots := make(chan struct{}, slotCount)
		for range callCount {
			running.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				_, err := budget.runWithPermit(ctx, true, func() (any, error) {
					select {
					case slots <- struct{}{}:
						defer func() { <-slots }()
						return successCount.Add(1), transport.Sleep(ctx, callDuration)
					default:
						return refusalCount.Add(1), apierror.New(apierror.Overloaded, "all slots are in use")
					}
				})
				if isDeadlineExceeded(err) {
					t.Errorf("error is %v, expected a call to start in time or not at all", err)
				}
			})
			time.Sleep(callDuration / slotCount / loadFactor)
		}
		running.Wait()
		successes, refusals := successCount.Load(), refusalCount.Load()
		if successes < callCount/loadFactor*9/10 || refusals > successes/5 {
			t.Errorf("%d calls succeeded and %d were refused, expected about %d and an eighth as many",
				successes, refusals, callCount/loadFactor)
		}
	})
}
