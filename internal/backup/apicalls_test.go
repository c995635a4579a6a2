package backup_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// openAPICaller returns a caller that announces no version, and keeps no receipts.
func (cluster *fixture) openAPICaller(name string) pomonav1connect.LedgerServiceClient {
	configuration := clustertest.LoadConfig(cluster.t, cluster.Cluster, name)
	caller := ledgerclient.New(configuration.NewDialer().WithVersion(clusterversion.First), configuration.LedgerAddresses)
	cluster.t.Cleanup(caller.Close)
	return caller
}

// openNodeCaller is like openAPICaller, but sends each call once, to address.
func (cluster *fixture) openNodeCaller(name, address string) pomonav1connect.LedgerServiceClient {
	dialer := clustertest.LoadConfig(cluster.t, cluster.Cluster, name).NewDialer().WithVersion(clusterversion.First)
	return pomonav1connect.NewLedgerServiceClient(
		dialer.NewControlClient(transport.Peer{Role: identity.RoleLedger}), transport.FormatURL(address), transport.NewClientOptions())
}

func TestRestoreReportsANodesRecreatedReceiptDirectory(t *testing.T) {
	t.Parallel()
	cluster := startFixture(t, singleNodeTopology)
	cluster.createBackup()
	cluster.killProcesses(cluster.LedgerNodes...)
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(cluster.Directory, "receipts", "_ledger-1")))
	cluster.startProcesses(cluster.LedgerNodes...)
	cluster.waitForRecovery()
	cluster.destroyLedger()
	if nodeIDs := testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).NodesWithoutReceipts; !slices.Equal(nodeIDs, []uint64{1}) {
		t.Errorf("nodes_without_receipts is %v, expected node 1", nodeIDs)
	}
}

// This test shows an open bug, and is expected to fail: no record of the calls outlives the node.
func TestRestoreKeepsAPICallsWhoseReceiptsAreLost(t *testing.T) {
	t.Parallel()
	ctx, cluster, tokens := t.Context(), startFixture(t, singleNodeTopology), makeTokens("patient", 1)
	cluster.createPolicy("strict")
	cluster.createBackup()
	caller := cluster.openAPICaller("hospital-0")
	testutil.Must(caller.EnrollPatients(ctx, &pomonav1.EnrollPatientsRequest{Policy: "strict", Tokens: tokens[0][:]}))
	cluster.chargeLargeCost("survey", tokens)
	testutil.Must(caller.WithdrawConsent(ctx, &pomonav1.WithdrawConsentRequest{Token: tokens[0][:]}))
	cluster.destroyLedger()
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(cluster.Directory, "receipts")))
	cluster.restoreNodes(testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID, cluster.LedgerNodes...)
	cluster.enrollTokens("standard", tokens)
	_, err := cluster.reserveLargeCost("survey", tokens)
	if budget := cluster.getBudget(tokens[0]); budget.ConsentWithdrawn || budget.Policy.Name == "strict" || err != nil {
		t.Fatalf("budget is %v, and the retry returned %v: if the bug is fixed, make this the expected result and delete the known issue", budget, err)
	}
	t.Skip("expected failure: the withdrawal is undone, the key reserves again, and the patient has the policy of the later import")
}

// failingUpdateClient reports a failure after the ledger has applied UpdatePolicy.
type failingUpdateClient struct {
	pomonav1connect.LedgerServiceClient
}

func (caller failingUpdateClient) UpdatePolicy(
	ctx context.Context, request *pomonav1.UpdatePolicyRequest,
) (*pomonav1.UpdatePolicyResponse, error) {
	testutil.Must(caller.LedgerServiceClient.UpdatePolicy(ctx, request))
	return nil, context.DeadlineExceeded
}
