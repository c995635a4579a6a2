package flight

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
)

func TestFlightRunsWhileAnyCallerWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shared Flight[int]
		startedCount, canceledCount := 0, 0
		var cancels []context.CancelFunc
		for range 2 {
			ctx, cancel := context.WithCancel(t.Context())
			cancels = append(cancels, cancel)
			go func() {
				_, _ = shared.JoinCall(ctx, func(ctx context.Context) (int, error) {
					startedCount++
					<-ctx.Done()
					canceledCount++
					return 0, ctx.Err()
				})
			}()
			synctest.Wait()
		}
		for expectedCanceledCount, cancel := range cancels {
			cancel()
			synctest.Wait()
			if startedCount != 1 || canceledCount != expectedCanceledCount {
				t.Errorf("%d calls started and %d canceled, expected 1 and %d", startedCount, canceledCount, expectedCanceledCount)
			}
		}
	})
}

func TestFlightCachesOnlySuccess(t *testing.T) {
	shared := Flight[int]{IsCached: true}
	callCount := 0
	for _, expected := range []int{0, 2, 2} {
		result, _ := shared.JoinCall(t.Context(), func(context.Context) (int, error) {
			if callCount++; callCount == 1 {
				return 0, errors.New("failed")
			}
			return callCount, nil
		})
		if result != expected {
			t.Errorf("result is %d, expected %d", result, expected)
		}
	}
}
