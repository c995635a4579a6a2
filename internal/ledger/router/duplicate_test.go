package router

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
)

func TestRetryJoinsTheProposalThatItsFirstAttemptLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var set proposalSet
		var proposalCount atomic.Int32
		checkProposal := func(command string, timeout time.Duration, expectedPayload string, expectedCount int32) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			result := set.joinProposal(ctx, []byte(command), func() *peerv1.CallResult {
				proposalCount.Add(1)
				time.Sleep(5 * time.Second)
				return &peerv1.CallResult{Payload: []byte(command)}
			})
			if synctest.Wait(); string(result.Payload) != expectedPayload || proposalCount.Load() != expectedCount {
				t.Errorf("result is %v after %d proposals, expected payload %q after %d",
					result, proposalCount.Load(), expectedPayload, expectedCount)
			}
		}
		checkProposal("expired", 0, "", 0)
		checkProposal("first", time.Second, "", 1)
		checkProposal("other", time.Second, "", 2)
		checkProposal("first", time.Minute, "first", 2)
		checkProposal("first", time.Minute, "first", 3)
	})
}
