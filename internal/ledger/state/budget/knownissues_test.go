package budget

import (
	"math/rand/v2"
	"testing"

	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
)

// This test shows an open bug, and is expected to fail: version 1 stored no owner of a prior spend.
func TestRaiseReplacesFirstVersionValueOfAPatientAtTwoHospitals(t *testing.T) {
	random, south := rand.New(rand.NewPCG(1, 0)), testValue{"south", 0, 8, false}
	// North stated 30 at version 1. South enrolled the patient at version 2, and states nothing.
	shard := newUpgradedShard(t, 30, []string{"north"}, south)
	if units := shard.applyShuffled(random, nil); units != 30 {
		t.Fatalf("prior spend is %d after the upgrade, expected 30", units)
	}
	if units := shard.applyShuffled(random, []testValue{{"north", 35, 8, false}, south}); units != 65 {
		t.Fatalf("prior spend is %d: if it is 35, the bug is fixed, so make this the expected result and delete the known issue", units)
	}
	t.Skip("expected failure: prior spend is 65 after its owner raised it from 30 to 35")
}

// This test shows an open bug, and is expected to fail: version 1 stored no record of the operator's enrollments.
func TestHospitalsValueIsAddedToOperatorsFirstVersionValue(t *testing.T) {
	random, shard := rand.New(rand.NewPCG(1, 0)), newTestShard(t, 0)
	shard.mustApply(makeEnroll("", policiesByOrder[8], []int{0}, []uint64{30}))
	shard.mustApply(makeEnroll("north", policiesByOrder[8], []int{0}, nil))
	versioned.WriteVersion(shard.store, clusterversion.Third)
	if units := shard.applyShuffled(random, nil); units != 30 {
		t.Fatalf("prior spend is %d after the upgrade, expected 30", units)
	}
	if units := shard.applyShuffled(random, []testValue{{"north", 35, 8, false}}); units != 35 {
		t.Fatalf("prior spend is %d: if it is 65, the bug is fixed, so make this the expected result and delete the known issue", units)
	}
	t.Skip("expected failure: the hospital's 35 units replaced the operator's 30")
}
