package trustee

import (
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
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

func TestFinishedCallsReleaseTheirSlots(t *testing.T) {
	idle := &service{}
	_, prepareErr := idle.PrepareRound(t.Context(), &pomonav1.PrepareRoundRequest{})
	_, additionErr := idle.AddClientKeys(t.Context(), &pomonav1.AddClientKeysRequest{SignedKeys: make([][]byte, secagg.MaxClientCount+1)})
	if apierror.GetReason(prepareErr) != apierror.InvalidArgument || apierror.GetReason(additionErr) != apierror.InvalidArgument {
		t.Fatalf("errors are %v and %v, expected reason %v", prepareErr, additionErr, apierror.InvalidArgument)
	}
	for name, limit := range map[string]*callLimit{"prepares": &idle.prepares, "keyAdditions": &idle.keyAdditions} {
		if limit.totalCount != 0 || limit.countsByCaller[""] != 0 {
			t.Errorf("%s has totalCount %d and countsByCaller %v, expected zeros", name, limit.totalCount, limit.countsByCaller)
		}
	}
}
