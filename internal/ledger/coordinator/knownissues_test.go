package coordinator

import (
	"testing"

	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// This test shows an open bug, and is expected to fail: a value does not say which spend it states.
func TestValueThatIsRestatedForTheKeptTokenCountsOnce(t *testing.T) {
	ledger := newEnrolledLedger(t, clusterversion.Third-1, 2)
	ledger.mustImport("north", 1, 4)
	ledger.mergeAtSecondVersion(0, 1, 4, 0)
	ledger.mustImport("north", 0, 4)
	ledger.migrateShards()
	units := ledger.readBudget(0).CommittedUnits
	testutil.ExpectFailure(t, units > 4, "committed_units is %d, expected 4", units)
}
