package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// RetryPolicy is exponential backoff with jitter. The zero value is a usable default.
type RetryPolicy struct {
	// InitialDelay doubles after each failure, up to MaxDelay. Each wait is uniform between half the
	// delay and the delay. The defaults are 20 ms, and the larger of 500 ms and InitialDelay.
	InitialDelay, MaxDelay time.Duration
	// AttemptTimeout bounds each attempt. Zero means no bound.
	AttemptTimeout time.Duration
	// MaxAttemptCount bounds the number of attempts. Zero means no bound.
	MaxAttemptCount int
	// IsRetryable selects the errors to retry. The default is apierror.IsRetryable.
	IsRetryable func(error) bool
}

// Retry calls attempt until it succeeds, fails with an error that is not retryable, reaches
// MaxAttemptCount, or ctx ends. In the last case the error wraps both ctx's error and the last
// attempt's. The retry delay of a refusal is added to the backoff.
func Retry(ctx context.Context, policy RetryPolicy, attempt func(context.Context) error) error {
	isRetryable := policy.IsRetryable
	if isRetryable == nil {
		isRetryable = apierror.IsRetryable
	}
	delay := cmp.Or(policy.InitialDelay, 20*time.Millisecond)
	maxDelay := cmp.Or(policy.MaxDelay, max(500*time.Millisecond, delay))
	for attemptCount := 1; ; attemptCount++ {
		err := runAttempt(ctx, policy.AttemptTimeout, attempt)
		if err == nil || !isRetryable(err) || attemptCount == policy.MaxAttemptCount {
			return err
		}
		delay = min(delay, maxDelay)
		if Sleep(ctx, apierror.GetRetryDelay(err)+delay-rand.N(delay/2+1)) != nil {
			if errors.Is(err, ctx.Err()) {
				return err
			}
			return fmt.Errorf("%w (%w after %d attempts)", err, ctx.Err(), attemptCount)
		}
		delay *= 2
	}
}

// RetryValue is Retry for a call that has a result.
func RetryValue[Result any](ctx context.Context, policy RetryPolicy, attempt func(context.Context) (Result, error)) (Result, error) {
	var result Result
	err := Retry(ctx, policy, func(ctx context.Context) (err error) {
		result, err = attempt(ctx)
		return err
	})
	return result, err
}

func runAttempt(ctx context.Context, timeout time.Duration, attempt func(context.Context) error) error {
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	return attempt(ctx)
}

// Sleep waits for duration or until ctx ends, and returns ctx's error.
func Sleep(ctx context.Context, duration time.Duration) error {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err()
}
