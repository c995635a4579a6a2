package backup_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/ops/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestNodeKeepsReceiptsOfAPICalls(t *testing.T) {
	ctx, cluster, tokens := t.Context(), startFixture(t, singleNodeTopology), makeTokens("patient", 1)
	cluster.createBackup()
	// A caller of the API announces no version.
	configuration := clustertest.LoadConfig(t, cluster.Cluster, "hospital-0")
	caller := ledgerclient.New(configuration.NewDialer().WithVersion(clusterversion.First), configuration.LedgerAddresses)
	defer caller.Close()
	testutil.Must(caller.EnrollPatients(ctx, &pomonav1.EnrollPatientsRequest{Policy: "standard", Tokens: tokens[0][:], PriorSpendUnits: []uint64{7}}))
	testutil.Must(caller.WithdrawConsent(ctx, &pomonav1.WithdrawConsentRequest{Token: tokens[0][:]}))
	cluster.destroyLedger()
	report := testutil.Must(cluster.prepareRestore("--unrecorded-share=0"))
	cluster.restoreNodes(report.RestoreID, cluster.LedgerNodes...)
	if budget := cluster.getBudget(tokens[0]); !budget.ConsentWithdrawn || budget.CommittedUnits != 7 || report.NodesWithoutReceipts != nil {
		t.Errorf("budget is %v and report %+v, expected the withdrawal and the prior spend", budget, report)
	}

	cluster.destroyLedger()
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(cluster.Directory, "receipts")))
	if nodeIDs := testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).NodesWithoutReceipts; !slices.Equal(nodeIDs, []uint64{1}) {
		t.Errorf("nodes_without_receipts is %v, expected node 1", nodeIDs)
	}
}
