package catalog

import (
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestPoolIgnoresAClockThatJumpsAhead(t *testing.T) {
	catalog := newPacedCatalog(t)
	versioned.WriteVersion(catalog.store, clusterversion.Current)
	catalog.applyAt(msPerYear, &statev1.ProjectCommand{})
	catalog.applyAt(1000, &statev1.ProjectCommand{})
	units := catalog.describePools(1000)[0].AvailableUnits
	testutil.ExpectFailure(t, units >= msPerYear, "the pool has %d units after a second, expected far less than a year's", units)
}
