package agent

import (
	"context"
	"errors"
	"time"

	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// ErrAttemptEnded means that a later attempt was announced, or that the lease has moved, before the client uploaded.
var ErrAttemptEnded = errors.New("the attempt has ended")

// followStudy has the feed follow the study until stop is called, the attempt ends or its uploads close. So a client that
// trains learns of a retry as early as one that waits. stop may be called repeatedly.
func (attempt *Attempt) followStudy() (stop func()) {
	ctx, cancel := context.WithDeadline(attempt.announcement.lifetime, attempt.GetUploadDeadline().Add(lateCallTimeout))
	attempt.feed.addPendingCalls(1)
	context.AfterFunc(ctx, func() { attempt.feed.addPendingCalls(-1) })
	return cancel
}

// bindLifetime returns a context that ends with the attempt, with the cause [ErrAttemptEnded]. The service causes both events
// that end an attempt, so the time reveals no record.
func (attempt *Attempt) bindLifetime(ctx context.Context) (_ context.Context, release func()) {
	return attempt.bindExtendedLifetime(ctx, 0)
}

// bindExtendedLifetime is bindLifetime for a context that outlasts the attempt by gracePeriod.
func (attempt *Attempt) bindExtendedLifetime(ctx context.Context, gracePeriod time.Duration) (_ context.Context, release func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(attempt.announcement.lifetime, func() {
		_ = transport.Sleep(ctx, gracePeriod)
		cancel(ErrAttemptEnded)
	})
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// sleepUntil returns [ErrAttemptEnded] if the attempt ends before wakeTime.
func (attempt *Attempt) sleepUntil(ctx context.Context, wakeTime time.Time) error {
	delay := time.Until(wakeTime)
	if delay <= 0 {
		return nil
	}
	ctx, release := attempt.bindLifetime(ctx)
	defer release()
	if transport.Sleep(ctx, delay) != nil {
		return attempt.wrapError("wait for the send time", context.Cause(ctx))
	}
	return nil
}
