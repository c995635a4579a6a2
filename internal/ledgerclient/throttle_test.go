package ledgerclient

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/apierror"
	"github.com/pomona-consortium/pomona/internal/transport"
)

func TestOutageLoadDoesNotGrowWithPendingCalls(t *testing.T) {
	const callCount, outage = 2000, 2 * time.Second
	maxRetryCount := 3 * maxThrottledCount * int(outage/failurePause+1)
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

func TestBacklogDrainsBeforeItsDeadlinesOnceCallsSucceed(t *testing.T) {
	const callCount, callDuration, timeout = 5000, 50 * time.Millisecond, 2 * time.Second
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		var limiter throttle
		var running sync.WaitGroup
		for range callCount {
			running.Go(func() {
				_, _ = limiter.runInTurn(ctx, 1, "request", func() (any, error) { return nil, transport.Sleep(ctx, callDuration) })
			})
		}
		if running.Wait(); ctx.Err() != nil {
			t.Errorf("%d calls of %v each did not finish within %v", callCount, callDuration, timeout)
		}
	})
}
