package ledger_test

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/identity/rotation"
	"github.com/pomona-consortium/pomona/internal/ledger"
	"github.com/pomona-consortium/pomona/internal/ledger/cachefile"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgeridentity"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgertest"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/health"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// initializeSeparateLedgers makes nodes 1 and 2 two new ledgers, under a manifest that names none. Each has its own manifest file.
func initializeSeparateLedgers(t *testing.T) *ledgertest.Cluster {
	cluster := ledgertest.InitializeUnnamed(t, localcluster.Topology{LedgerNodeCount: 1, StandbyNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1})
	for index, configuration := range cluster.Configs {
		configuration.Ledger.Nodes = configuration.Ledger.Nodes[index : index+1]
		configuration.Ledger.Nodes[0].IsStandby, configuration.Ledger.Placement = false, nil
		deleteNodeFiles(t, configuration)
		resetManifest(t, cluster, configuration.Ledger.NodeID)
		testutil.RequireNoError(t, ledger.Init(configuration))
	}
	cluster.Configs[1].Ledger.Archive.Locations = []string{"second-archive"}
	return cluster
}

// newAPICaller returns a caller that sends each call once, with no ledger ID. A server has version 3, and any other role states none.
func newAPICaller(t *testing.T, cluster *ledgertest.Cluster, principal string, nodeID uint64) pomonav1connect.LedgerServiceClient {
	dialer := transport.NewDialer(identitytest.IssueIdentity(t, cluster.Deployment, principal), nil).WithVersion(clusterversion.First)
	if strings.HasPrefix(principal, "aggregator/") || strings.HasPrefix(principal, "trustee/") {
		dialer = dialer.WithVersion(clusterversion.Third)
	}
	httpClient := dialer.NewControlClient(transport.Peer{Role: identity.RoleLedger})
	t.Cleanup(httpClient.CloseIdleConnections)
	return pomonav1connect.NewLedgerServiceClient(httpClient, transport.FormatURL(cluster.Addresses[nodeID-1]), transport.NewClientOptions())
}

func getLedgerStatus(t *testing.T, cluster *ledgertest.Cluster, nodeID uint64) *pomonav1.GetStatusResponse {
	return testutil.Must(cluster.NewClient("operator/admin", nodeID).GetStatus(t.Context(), &pomonav1.GetStatusRequest{}))
}

// signLedgerID returns a successor that names the ledger of nodeID.
func signLedgerID(t *testing.T, cluster *ledgertest.Cluster, nodeID uint64) *identity.Manifest {
	response := testutil.Must(cluster.NewClient("operator/admin", nodeID).GetManifest(t.Context(), &pomonav1.GetManifestRequest{}))
	return identitytest.SignSuccessor(t, cluster.Deployment, func(draft *identity.Draft) { draft.NameLedger(identity.LedgerID(response.LedgerId)) })
}

// checkServesNobody requires that the node refuses each role's calls with expectedText, and confirms no manifest.
func checkServesNobody(t *testing.T, cluster *ledgertest.Cluster, nodeID uint64, expectedText string) {
	t.Helper()
	ctx, hospital := t.Context(), newAPICaller(t, cluster, "hospital/hospital-0/admin", nodeID)
	testutil.WaitUntil(t, "the node states its refusal", func() bool {
		_, err := newAPICaller(t, cluster, "operator/admin", nodeID).CreatePolicy(ctx, newPolicyRequest("second", costUnits))
		if err == nil {
			t.Fatalf("node %d created a policy", nodeID)
		}
		return strings.Contains(err.Error(), expectedText)
	})
	for _, err := range []error{
		getError(hospital.EnrollPatients(ctx, &pomonav1.EnrollPatientsRequest{})),
		getError(hospital.WithdrawPatients(ctx, &pomonav1.WithdrawPatientsRequest{})),
		getError(hospital.ReserveBudget(ctx, newReserveRequest("key", selectTokens(makeTokens(0, 1)[0])))),
		getError(newAPICaller(t, cluster, "client/hospital-0/agent", nodeID).ResolvePatients(ctx, &pomonav1.ResolvePatientsRequest{})),
		getError(newAPICaller(t, cluster, "aggregator/first", nodeID).RenewLease(ctx, &pomonav1.RenewLeaseRequest{})),
		getError(newAPICaller(t, cluster, "trustee/hospital-0/trustee-0", nodeID).GetCommittedRound(ctx, &pomonav1.GetCommittedRoundRequest{})),
	} {
		checkError(t, err, apierror.Unavailable, expectedText)
	}
	follower := rotation.Follower{Manifests: identity.NewManifestStore(cluster.Deployment.GetManifest())}
	fetchCtx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if err := follower.FetchManifest(fetchCtx, cluster.NewClient("trustee/hospital-0/trustee-0", nodeID)); follower.Manifests.IsConfirmedSince(time.Time{}) {
		t.Errorf("node %d confirmed a trustee's manifest, with error %v", nodeID, err)
	}
}

func TestSecondLedgerRefusesANewCaller(t *testing.T) {
	t.Parallel()
	cluster, token := initializeSeparateLedgers(t), makeTokens(0, 1)[0]
	cluster.StartNodes(1, 2)
	cluster.WaitForLeaders()
	checkServesNobody(t, cluster, 1, "is new, and manifest 1 does not name it")
	if report := health.NewReport(getLedgerStatus(t, cluster, 1)); report.IsReady || !strings.Contains(report.Problems[0], "--name-ledger") {
		t.Errorf("problems are %q, expected the command that names the ledger first", report.Problems)
	}
	revocation := identitytest.SignSuccessor(t, cluster.Deployment, identitytest.RevokePrincipal("researcher/ada"))
	checkError(t, publishManifest(t, cluster, revocation, 1), apierror.InvalidArgument, "manifest 2 does not name it")

	named := signLedgerID(t, cluster, 1)
	checkError(t, publishManifest(t, cluster, named, 2), apierror.InvalidArgument, "manifest 2 names ledger "+named.GetLedgerID().String())
	testutil.RequireNoError(t, publishManifest(t, cluster, named, 1))
	checkServesNobody(t, cluster, 2, "is new, and manifest 1 does not name it")

	// A caller that has the addresses of both ledgers is served by the named one.
	f := &fixture{Cluster: cluster, t: t, ctx: t.Context(), hospital: cluster.NewClient("hospital/hospital-0/admin")}
	testutil.Must(cluster.NewClient("operator/admin").CreatePolicy(f.ctx, newPolicyRequest("standard", costUnits)))
	f.enrollWithPriorSpend("standard", token, 0)
	checkEqual(t, "first charge", f.chargeTokens("first", 1, token), 1)
	for _, key := range []string{"second", "third", "fourth", "fifth"} {
		f.hospital = cluster.NewClient("hospital/hospital-0/admin")
		checkEqual(t, "later charge", f.chargeTokens(key, 1, token), 0)
	}

	testutil.RequireNoError(t, cluster.Configs[1].AdoptManifest(named))
	checkServesNobody(t, cluster, 2, "manifest 2 names ledger "+named.GetLedgerID().String())
}

func TestInitOnEmptiedDisksServesNobodyUntilTheTrusteesReplaceTheLedger(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, smallTopology)
	cluster.StopNodes(1, 2, 3)
	deleteNodeFiles(t, cluster.Configs...)
	for _, configuration := range cluster.Configs {
		// The first location belongs to the lost ledger.
		configuration.Ledger.Archive.Locations = []string{"second-archive"}
		testutil.RequireNoError(t, ledger.Init(configuration))
	}
	cluster.StartNodes(1, 2, 3)
	for _, nodeID := range cluster.ListNodeIDs() {
		checkServesNobody(t, cluster, nodeID, "manifest 1 names ledger "+cluster.Deployment.GetManifest().GetLedgerID().String())
	}
	testutil.RequireNoError(t, publishManifest(t, cluster, signLedgerID(t, cluster, 1)))
	follower := rotation.Follower{Manifests: cluster.Deployment.ManifestStore}
	operator := cluster.NewClient("operator/admin")
	testutil.WaitUntil(t, "the caller has fetched manifest 2", func() bool {
		_ = follower.FetchManifest(t.Context(), operator)
		return follower.Manifests.GetManifest().Sequence == 2
	})
	testutil.Must(operator.CreatePolicy(t.Context(), newPolicyRequest("standard", costUnits)))
}

func TestEmptiedNodeOfAnUnnamedLedgerServesNobody(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.InitializeUnnamed(t, smallTopology)
	cluster.StartNodes(1, 2, 3)
	cluster.WaitForLeaders()
	cluster.StopNodes(1)
	deleteNodeFiles(t, cluster.Configs[0])
	cluster.StartNodes(1)
	checkServesNobody(t, cluster, 1, "is new, and manifest 1 does not name it")
}

func TestUpgradedLedgerServesAndAsksForTheSignature(t *testing.T) {
	t.Parallel()
	cluster := initializeSeparateLedgers(t)
	for _, configuration := range cluster.Configs {
		record := readPlacementRecord(t, configuration)
		record.Placement.RequiresNaming = false
		testutil.RequireNoError(t, cachefile.Write(getPlacementPath(configuration), record))
	}
	cluster.StartNodes(1, 2)
	cluster.WaitForLeaders()
	listWarnings := func() string { return strings.Join(health.NewReport(getLedgerStatus(t, cluster, 1)).Warnings, "\n") }
	testutil.Must(newAPICaller(t, cluster, "operator/admin", 1).CreatePolicy(t.Context(), newPolicyRequest("standard", costUnits)))
	checkEqual(t, "request for the signature", strings.Contains(listWarnings(), "--name-ledger"), true)

	first, wrong, named := cluster.Deployment.GetManifest(), signLedgerID(t, cluster, 2), signLedgerID(t, cluster, 1)
	checkError(t, publishManifest(t, cluster, wrong, 1), apierror.InvalidArgument, "names ledger "+wrong.GetLedgerID().String())
	testutil.RequireErrorText(t, ledger.CheckPinnedManifest(cluster.Configs[0], first, wrong), "names ledger")
	testutil.RequireNoError(t, ledger.CheckPinnedManifest(cluster.Configs[0], first, named))
	testutil.RequireNoError(t, publishManifest(t, cluster, named, 1))
	checkEqual(t, "request for the signature after its publication", strings.Contains(listWarnings(), "--name-ledger"), false)

	// Ledger 2 stands for a second one that version 3 created. It lacks manifest 2, which the caller has.
	testutil.RequireNoError(t, cluster.Deployment.AdoptManifest(named))
	testutil.WaitUntil(t, "ledger 2 refuses the caller", func() bool {
		err := listPoliciesBriefly(t, cluster, "operator/admin", 2)
		if err == nil {
			t.Fatal("ledger 2 served a caller whose manifest names ledger 1")
		}
		return strings.Contains(err.Error(), "the caller belongs to ledger "+named.GetLedgerID().String())
	})
}

func TestRehearsalServesOnlyTheReadsOfOperatorsAndAuditors(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Initialize(t, singleNodeTopology)
	configuration := cluster.Configs[0]
	configuration.Ledger.RestoreID = "20270101-000000000-abcdef" + ledgeridentity.RehearsalSuffix
	testutil.RequireNoError(t, os.RemoveAll(configuration.Server.DataDirectory))
	testutil.RequireNoError(t, ledger.ImportReplicas(configuration, nil))
	cluster.StartNodes(1)
	cluster.WaitForLeaders()

	checkServesNobody(t, cluster, 1, "the rehearsal of a restore")
	operator := newAPICaller(t, cluster, "operator/admin", 1)
	for _, err := range []error{
		getError(operator.WithdrawPatients(t.Context(), &pomonav1.WithdrawPatientsRequest{})),
		getError(operator.PublishManifest(t.Context(), &pomonav1.PublishManifestRequest{})),
	} {
		checkError(t, err, apierror.Unavailable, "the rehearsal of a restore")
	}
	checkEqual(t, "ledger_id for a manifest", testutil.Must(operator.GetManifest(t.Context(), &pomonav1.GetManifestRequest{})).LedgerId, 0)

	auditor := cluster.NewClient("auditor/first")
	testutil.Must(auditor.ListPolicies(t.Context(), &pomonav1.ListPoliciesRequest{}))
	testutil.Must(auditor.ListBudgets(t.Context(), &pomonav1.ListBudgetsRequest{}))
	testutil.Must(auditor.ListAuditRecords(t.Context(), &pomonav1.ListAuditRecordsRequest{}))
	if report := health.NewReportWithoutTrustees(getLedgerStatus(t, cluster, 1)); !report.IsReady || !strings.Contains(strings.Join(report.Warnings, " "), "rehearsal") {
		t.Errorf("problems are %q and warnings %q, expected a ready rehearsal", report.Problems, report.Warnings)
	}
}
