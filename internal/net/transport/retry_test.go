package transport

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
)

var errUnavailable = connect.NewError(connect.CodeUnavailable, errors.New("no leader"))

func TestRetryStopsAtTheRightAttempt(t *testing.T) {
	errInvalid := connect.NewError(connect.CodeInvalidArgument, errors.New("bad cost"))
	for name, testCase := range map[string]struct {
		policy  RetryPolicy
		results []error
	}{
		"success":          {RetryPolicy{}, []error{errUnavailable, context.DeadlineExceeded, nil}},
		"permanent error":  {RetryPolicy{}, []error{errUnavailable, errInvalid}},
		"attempt limit":    {RetryPolicy{MaxAttemptCount: 2}, []error{errUnavailable, errUnavailable}},
		"custom predicate": {RetryPolicy{IsRetryable: func(err error) bool { return errors.Is(err, errInvalid) }}, []error{errInvalid, errUnavailable}},
	} {
		synctest.Test(t, func(t *testing.T) {
			attemptCount := 0
			result, err := RetryValue(t.Context(), testCase.policy, func(context.Context) (int, error) {
				attemptCount++
				return attemptCount, testCase.results[attemptCount-1]
			})
			if result != len(testCase.results) || !errors.Is(err, testCase.results[len(testCase.results)-1]) {
				t.Errorf("%s: stopped at attempt %d with %v, expected the last of %v", name, result, err, testCase.results)
			}
		})
	}
}

func TestRetryBacksOffUntilTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var previousEnd time.Time
		expectedDelay := time.Second
		err := Retry(
			ctx,
			RetryPolicy{InitialDelay: time.Second, MaxDelay: 5 * time.Second, AttemptTimeout: time.Second},
			func(ctx context.Context) error {
				if !previousEnd.IsZero() {
					if delay := time.Since(previousEnd); delay < expectedDelay/2 || delay > expectedDelay {
						t.Errorf("delay is %s, expected %s to %s", delay, expectedDelay/2, expectedDelay)
					}
					expectedDelay = min(2*expectedDelay, 5*time.Second)
				}
				<-ctx.Done()
				previousEnd = time.Now()
				return errUnavailable
			},
		)
		if !errors.Is(err, context.DeadlineExceeded) || !errors.Is(err, errUnavailable) || expectedDelay != 5*time.Second {
			t.Errorf("error is %v at delay %s, expected both the deadline and the last error at 5s", err, expectedDelay)
		}
	})
}
