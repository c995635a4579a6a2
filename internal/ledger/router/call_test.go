package router

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// The group is down, so a repeated call is unavailable.
func TestMarkedCallIsRepeatedAfterOverloadUntilItsDeadline(t *testing.T) {
	for _, testCase := range []struct {
		isMarked       bool
		timeout        time.Duration
		expectedReason pomonav1.ErrorReason
	}{
		{true, time.Second, apierror.Unavailable},
		{true, fullQueueRetryDelay, apierror.Overloaded},
		{false, time.Second, apierror.Overloaded},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), testCase.timeout)
			defer cancel()
			if testCase.isMarked {
				ctx = WithOverloadRetry(ctx)
			}
			set := newCallSet(1)
			pending := &pendingCall{ctx: ctx, router: &Router{}, group: &group{}, done: set.endCall}
			pending.group.view.Store(&view{isDown: true})
			pending.finishAttempt(&peerv1.CallResult{Error: apierror.NewDetail(apierror.Overloaded, "the queue is full")})
			if detail := pending.waitForAnswer(set).Error; detail.GetReason() != testCase.expectedReason || ctx.Err() != nil {
				t.Errorf("%+v: error is %v, and that of the context %v", testCase, detail, ctx.Err())
			}
		})
	}
}
