package backup_test

import (
	"testing"

	"github.com/pomona-consortium/pomona/internal/backup"
	"github.com/pomona-consortium/pomona/internal/ops/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestBackupFindsLeadersThatItsConfigurationLacks(t *testing.T) {
	t.Parallel()
	topology := singleNodeTopology
	topology.LedgerNodeCount = 3
	cluster := startFixture(t, topology)
	// At most one of these nodes leads every group.
	for index := range 2 {
		configuration := clustertest.LoadConfig(t, cluster.Cluster, "ledger-1")
		configuration.Server.DataDirectory = t.TempDir()
		configuration.Ledger.Nodes, configuration.Ledger.Placement = configuration.Ledger.Nodes[index:index+1], nil
		_, err := backup.Create(t.Context(), cluster.openRepository(), configuration, 0)
		testutil.RequireNoError(t, err)
	}
}
