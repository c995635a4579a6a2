package backup_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/backup/receipt"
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

func TestNodeKeepsReceiptOfARetriedEnrollment(t *testing.T) {
	t.Parallel()
	cluster, tokens := startFixture(t, singleNodeTopology), makeTokens("patient", 1)
	cluster.createPolicy("strict")
	cluster.createBackup()
	request := &pomonav1.EnrollPatientsRequest{Policy: "strict", Tokens: tokens[0][:]}
	// This call leaves no receipt, like one whose node crashed.
	testutil.Must(cluster.hospital.LedgerServiceClient.EnrollPatients(t.Context(), request))
	lostIndexes := testutil.Must(cluster.openAPICaller("hospital-0").EnrollPatients(t.Context(), request)).PatientIndexes
	cluster.destroyLedger()
	cluster.restoreNodes(testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID, cluster.LedgerNodes...)
	indexes := cluster.enrollTokens("standard", tokens)
	if policy := cluster.getBudget(tokens[0]).Policy.Name; policy != "strict" || !slices.Equal(indexes, lostIndexes) {
		t.Errorf("the patient has policy %s and index %v, expected strict and %v", policy, indexes, lostIndexes)
	}
}

func TestNodeKeepsReceiptsOfAPICalls(t *testing.T) {
	t.Parallel()
	ctx, cluster, tokens := t.Context(), startFixture(t, singleNodeTopology), makeTokens("patient", 1)
	cluster.createBackup()
	caller := cluster.openAPICaller("hospital-0")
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

func TestStandbyRefusesAnAPIWithdrawal(t *testing.T) {
	t.Parallel()
	topology := singleNodeTopology
	topology.StandbyNodeCount = 1
	cluster, tokens := startFixture(t, topology), makeTokens("patient", 1)
	cluster.enrollTokens("standard", tokens)
	standby := cluster.openNodeCaller("hospital-0", cluster.LedgerNodes[1].Address)
	_, err := standby.WithdrawConsent(t.Context(), &pomonav1.WithdrawConsentRequest{Token: tokens[0][:]})
	testutil.RequireErrorText(t, err, "node 2 is not a member")
}

func TestStandbyRefusesItsOwnAddition(t *testing.T) {
	t.Parallel()
	topology := singleNodeTopology
	topology.StandbyNodeCount = 1
	cluster := startFixture(t, topology)
	address := cluster.LedgerNodes[1].Address
	_, err := cluster.openNodeCaller("admin", address).UpdateNodes(t.Context(),
		&pomonav1.UpdateNodesRequest{AddedNodes: []*pomonav1.LedgerNode{{Id: 2, Address: address}}})
	testutil.RequireErrorText(t, err, "node 2 is not a member")
}

func TestAPIWithdrawalFailsIfItsReceiptIsNotStored(t *testing.T) {
	t.Parallel()
	cluster, tokens := startFixture(t, singleNodeTopology), makeTokens("patient", 1)
	cluster.enrollTokens("standard", tokens)
	// A node writes no receipt to a directory that other users can read.
	testutil.RequireNoError(t, os.Chmod(filepath.Join(cluster.Directory, "receipts", "_ledger-1"), 0o777))
	_, err := cluster.openAPICaller("hospital-0").WithdrawConsent(t.Context(), &pomonav1.WithdrawConsentRequest{Token: tokens[0][:]})
	testutil.RequireErrorText(t, err, "did not store its receipt")
	if !cluster.getBudget(tokens[0]).ConsentWithdrawn {
		t.Error("the patient is not withdrawn")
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

func TestAPIWithdrawalFailsWhileTheReceiptStorageIsDetached(t *testing.T) {
	t.Parallel()
	cluster, tokens := startFixture(t, singleNodeTopology), makeTokens("patient", 1)
	cluster.enrollTokens("standard", tokens)
	withdrawConsent := func() error {
		_, err := cluster.openNodeCaller("hospital-0", cluster.LedgerNodes[0].Address).WithdrawConsent(
			t.Context(), &pomonav1.WithdrawConsentRequest{Token: tokens[0][:]})
		return err
	}
	// The parent stays writable, like an empty mount point.
	directory := filepath.Join(cluster.Directory, "receipts", "_ledger-1")
	testutil.RequireNoError(t, os.Rename(directory, directory+".detached"))
	testutil.RequireErrorText(t, withdrawConsent(), "did not store its receipt")
	cluster.killProcesses(cluster.LedgerNodes...)
	cluster.startProcesses(cluster.LedgerNodes...)
	cluster.waitForRecovery()
	testutil.RequireErrorText(t, withdrawConsent(), "did not store its receipt")
	testutil.RequireNoError(t, os.RemoveAll(directory))
	testutil.RequireNoError(t, os.Rename(directory+".detached", directory))
	testutil.RequireNoError(t, withdrawConsent())
}

func TestSecondRestoreReportsANodesRecreatedReceiptDirectory(t *testing.T) {
	t.Parallel()
	cluster := startFixture(t, singleNodeTopology)
	directory := filepath.Join(cluster.Directory, "receipts")
	cluster.createBackup()
	cluster.destroyLedger()
	// The restored node is on a new machine.
	testutil.RequireNoError(t, os.RemoveAll(directory))
	cluster.restoreNodes(testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID, cluster.LedgerNodes...)
	cluster.destroyLedger()
	if nodeIDs := testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).NodesWithoutReceipts; nodeIDs != nil {
		t.Errorf("nodes_without_receipts is %v for the directory of the node's first start, expected none", nodeIDs)
	}
	testutil.RequireNoError(t, os.RemoveAll(directory))
	testutil.RequireNoError(t, receipt.CreateNodeDirectory(directory, "_ledger-1", time.Now()))
	if nodeIDs := testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).NodesWithoutReceipts; !slices.Equal(nodeIDs, []uint64{1}) {
		t.Errorf("nodes_without_receipts is %v for a recreated directory, expected node 1", nodeIDs)
	}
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

func TestRestoreKeepsTheCeilingOfAnUnansweredUpdate(t *testing.T) {
	t.Parallel()
	cluster, tokens := startFixture(t, singleNodeTopology), makeTokens("patient", 1)
	cluster.enrollTokens("standard", tokens)
	cluster.createBackup()
	caller := cluster.openLedger("admin")
	caller.LedgerServiceClient = failingUpdateClient{caller.LedgerServiceClient}
	_, err := caller.UpdatePolicy(t.Context(), &pomonav1.UpdatePolicyRequest{Name: "standard", MaxAllowanceShare: 0.01})
	testutil.RequireErrorText(t, err, "deadline exceeded")
	cluster.destroyLedger()
	cluster.restoreNodes(testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID, cluster.LedgerNodes...)
	if share := cluster.getBudget(tokens[0]).Policy.MaxAllowanceShare; share != 0.01 {
		t.Errorf("max_allowance_share is %v, expected 0.01", share)
	}
}
