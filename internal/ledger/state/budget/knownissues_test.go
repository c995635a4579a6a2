package budget

import (
	"math"
	"math/rand/v2"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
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

// This test shows an open bug, and is expected to fail: version 2 stored too little to correct these totals.
func TestUpgradeCorrectsTotalsOfSecondVersion(t *testing.T) {
	for name, testCase := range map[string]struct {
		unattributedUnits, storedUnits, expectedUnits uint64
		values                                        []testValue
	}{
		"raised":    {30, 65, 35, []testValue{{"north", 35, 8, false}}},
		"unbounded": {0, 20, math.MaxUint64, []testValue{{"north", 1, 8, false}, {"north", 20, 4, false}, {"north", 1, 8, false}}},
	} {
		shard := newUpgradedShard(t, testCase.unattributedUnits, []string{"north"}, testCase.values...)
		if units := shard.applyShuffled(rand.New(rand.NewPCG(1, 0)), nil); units != testCase.storedUnits {
			t.Fatalf("%s: prior spend is %d: if it is %d, the bug is fixed, so delete the known issue", name, units, testCase.expectedUnits)
		}
	}
	t.Skip("expected failure: the upgrade keeps the totals of version 2")
}

// newSecondVersionRestore has no patient, and lostUnits as the total that a restore of version 2 kept for patient 0.
func newSecondVersionRestore(t *testing.T, lostUnits uint64) *testShard {
	shard := newTestShard(t, 0)
	shard.store.Set([]byte(gapHistoryKey), statestore.Marshal(&statev1.GapHistoryRecord{Gaps: []*statev1.GapRecord{{}}}))
	shard.store.Set(makeLostPatientKey(patient.Digest(makeDigests([]int{0}))), statestore.Marshal(&statev1.LostPatientRecord{PriorSpendUnits: lostUnits}))
	return shard
}

// This test shows an open bug, and is expected to fail: version 2 charged the lost total like a transaction.
func TestUpgradeCorrectsAValueDoubledAfterARestore(t *testing.T) {
	shard, values := newSecondVersionRestore(t, 30), []testValue{{"west", 0, 8, false}, {"north", 30, 8, false}}
	for _, value := range values {
		shard.mustApply(value.makeCommand())
	}
	versioned.WriteVersion(shard.store, clusterversion.Third)
	if units := shard.applyShuffled(rand.New(rand.NewPCG(1, 0)), values); units != 60 {
		t.Fatalf("spend is %d: if it is 30, the bug is fixed, so make this the expected result and delete the known issue", units)
	}
	t.Skip("expected failure: north's 30 units count twice")
}

// This test shows an open bug, and is expected to fail: a restore of version 2 kept no hospital of a lost total.
func TestNewValueIsAddedToALostTotalOfSecondVersion(t *testing.T) {
	// North stated the 30, and has not repeated its import.
	shard := newSecondVersionRestore(t, 30)
	versioned.WriteVersion(shard.store, clusterversion.Third)
	if units := shard.applyShuffled(rand.New(rand.NewPCG(1, 0)), []testValue{{"south", 35, 8, false}}); units != 35 {
		t.Fatalf("prior spend is %d: if it is 65, the bug is fixed, so make this the expected result and delete the known issue", units)
	}
	t.Skip("expected failure: south's 35 units hide north's 30")
}

// This test shows an open bug, and is expected to fail: the direction of a merge is final.
func TestRepetitionFreesAPersonWhomSecondVersionMergedAtTheWrongOrder(t *testing.T) {
	makePolicy := func(epsilon float64, order uint32) *pomonav1.Policy {
		capacityUnits := testutil.Must(accounting.ComputeCapacityUnits(epsilon, 1e-7, int(order)))
		return &pomonav1.Policy{Epsilon: epsilon, Delta: 1e-7, Order: order, CapacityUnits: capacityUnits}
	}
	shard, kept, strict := newTestShard(t, 0), makePolicy(8, 5), makePolicy(2, 16)
	shard.mustApply(makeEnroll("north", kept, []int{0}, nil))
	shard.mustApply(makeMergeUpdate(0, &statev1.MergeState{TokenCount: 2, Finished: true, WithheldUnits: kept.CapacityUnits}))
	versioned.WriteVersion(shard.store, clusterversion.Third)
	duplicate := &statev1.Balance{Policy: strict, Statement: &pomonav1.Statement{}, PriorSpend: &statev1.TokenPriorSpend{}}
	shard.mustApply(makeMergeUpdate(0, DescribeDuplicates(kept, []*statev1.Balance{duplicate})))
	if shard.queryBalance("", 0).Balance.RemainingUnits > 0 {
		t.Fatal("the person has allowance: if the bug is fixed, make this the expected result and delete the known issue")
	}
	t.Skip("expected failure: a person without spend stays exhausted")
}
