package trustee

import (
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

func TestConcurrentPrepareLimit(t *testing.T) {
	busy := &service{}
	for range maxConcurrentPrepares*4/5 - 1 {
		busy.prepares.tryStartCall("")
	}
	// The last slot is released after each call, which fails only for its empty record.
	for _, expectedReason := range []pomonav1.ErrorReason{apierror.InvalidArgument, apierror.Overloaded} {
		if _, err := busy.PrepareRound(t.Context(), &pomonav1.PrepareRoundRequest{}); apierror.GetReason(err) != expectedReason {
			t.Errorf("error is %v, expected reason %v", err, expectedReason)
		}
		busy.prepares.tryStartCall("")
	}
	if !busy.prepares.tryStartCall("other") {
		t.Error("another aggregator is refused, expected a share")
	}
}
