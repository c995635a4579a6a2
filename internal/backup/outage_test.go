package backup_test

import (
	"slices"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup"
	"github.com/pomona-consortium/pomona/internal/ledger/keyspaceexport"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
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

func TestBackupFindsTheNewAddressOfANode(t *testing.T) {
	t.Parallel()
	topology := singleNodeTopology
	topology.LedgerNodeCount = 3
	cluster := startFixture(t, topology)
	exporter := keyspaceexport.Client{Dialer: clustertest.LoadConfig(t, cluster.Cluster, "ledger-1").NewDialer()}
	address := cluster.LedgerNodes[0].Address
	testutil.WaitUntil(t, "node 2 has its current address", func() bool {
		nodes := exporter.DiscoverNodes(t.Context(), []*pomonav1.LedgerNode{{Id: 1, Address: address}, {Id: 2, Address: address}})
		return slices.ContainsFunc(nodes, func(node *pomonav1.LedgerNode) bool { return node.Address == cluster.LedgerNodes[1].Address })
	})
}
