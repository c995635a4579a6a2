package budget

import (
	"math/rand/v2"
	"testing"

	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// This test shows an open bug, and is expected to fail: versions 1 and 2 did not store whose value a total has.
func TestUpgradeGivesTheTruePriorSpendWithoutACorrection(t *testing.T) {
	raise := testValue{"north", 35, 8, false}
	expectExcess := func(t *testing.T, shard *testShard, trueUnits uint64, values ...testValue) {
		shard.migrate()
		units := shard.applyShuffled(rand.New(rand.NewPCG(1, 0)), values)
		testutil.ExpectFailure(t, units > trueUnits, "spend is %d, expected %d", units, trueUnits)
	}
	t.Run("raise of a value of version 1", func(t *testing.T) {
		expectExcess(t, newUpgradedShard(t, 30, []string{"north"}), 35, raise)
	})
	t.Run("raise at version 2", func(t *testing.T) {
		expectExcess(t, newUpgradedShard(t, 30, []string{"north"}, raise), 35, raise)
	})
	t.Run("import after a restore of version 2", func(t *testing.T) {
		shard := newSecondVersionRestore(t, 30)
		shard.mustApply(testValue{"west", 0, 8, false}.makeCommand())
		shard.mustApply(testValue{"north", 30, 8, false}.makeCommand())
		expectExcess(t, shard, 30)
	})
}

// This test shows an open bug, and is expected to fail: version 1 left no record of a value that it dropped.
func TestPatientWithADroppedValueCannotOverspend(t *testing.T) {
	const droppedUnits = 70
	expectOverspend := func(t *testing.T, shard *testShard) {
		result := shard.mustApply(makeReserve(0, testPolicy.CapacityUnits-droppedUnits+1, makeSet(0)))
		isAdmitted := patient.OpenPackedSet(result.AdmittedPatientSet).Contains(patient.MakeIndex(testShardID, 0))
		testutil.ExpectFailure(t, isAdmitted, "isAdmitted is %t for 1 unit more than the true remainder, expected false", isAdmitted)
	}
	// In each case, north enrolls patient 0 at version 1 without a value, and restates that after the upgrade.
	t.Run("value of the operator", func(t *testing.T) {
		shard := newTestShard(t, 1)
		shard.mustApply(makeEnroll("", testPolicy, []int{0}, []uint64{droppedUnits}))
		shard.raiseVersion(clusterversion.Fifth)
		shard.importPatients("north", []int{0}, []uint64{0}, "")
		expectOverspend(t, shard)
	})
	t.Run("later import without the value", func(t *testing.T) {
		shard := newTestShard(t, 1)
		shard.mustApply(makeEnroll("south", testPolicy, []int{0}, []uint64{droppedUnits}))
		shard.raiseVersion(clusterversion.Fourth)
		shard.importPatients("south", []int{0}, nil, "")
		shard.raiseVersion(clusterversion.Fifth)
		shard.importPatients("north", []int{0}, []uint64{0}, "")
		expectOverspend(t, shard)
	})
}
