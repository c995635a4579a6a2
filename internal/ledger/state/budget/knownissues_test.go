package budget

import (
	"math/rand/v2"
	"testing"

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
