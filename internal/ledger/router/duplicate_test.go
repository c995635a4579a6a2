package router

import (
	"bytes"
	"context"
	"slices"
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

func TestLargeCommandsEnterTheLogOneWindowAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var set proposalSet
		startTime, proposalTimes := time.Now(), slices.Repeat([]time.Duration{-1}, 4)
		startCall := func(commandIndex byte, timeout, commitDuration time.Duration) {
			go func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				set.joinProposal(ctx, bytes.Repeat([]byte{commandIndex}, windowBytes+1), func() *peerv1.CallResult {
					proposalTimes[commandIndex] = time.Since(startTime)
					time.Sleep(commitDuration)
					return &peerv1.CallResult{}
				})
			}()
			synctest.Wait()
		}
		const fastDuration = maxWindowTime / 4
		startCall(0, time.Millisecond, fastDuration)
		startCall(1, time.Millisecond, fastDuration) // It expires in the queue.
		startCall(2, time.Millisecond, fastDuration) // So does this one, whose retry then queues again.
		startCall(2, time.Minute, fastDuration)
		startCall(3, time.Minute, time.Second)
		time.Sleep(time.Minute)
		synctest.Wait()
		if expected := []time.Duration{0, -1, fastDuration + maxWindowTime, fastDuration}; !slices.Equal(proposalTimes, expected) {
			t.Errorf("the commands were proposed after %v, expected %v", proposalTimes, expected)
		}
	})
}
