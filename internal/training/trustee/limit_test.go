package trustee

import (
	"testing"

	"golang.org/x/sync/semaphore"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

func TestConcurrentPrepareLimit(t *testing.T) {
	busy := &service{prepares: semaphore.NewWeighted(maxConcurrentPrepares)}
	busy.prepares.TryAcquire(maxConcurrentPrepares - 1)
	// The last slot is released after each call, which fails only for its empty record.
	for _, expectedReason := range []pomonav1.ErrorReason{apierror.InvalidArgument, apierror.Overloaded} {
		if _, err := busy.PrepareRound(t.Context(), &pomonav1.PrepareRoundRequest{}); apierror.GetReason(err) != expectedReason {
			t.Errorf("error is %v, expected reason %v", err, expectedReason)
		}
		busy.prepares.TryAcquire(1)
	}
}
