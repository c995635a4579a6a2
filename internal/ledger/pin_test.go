package ledger_test

import (
	"context"
	"os"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/ledger"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgertest"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// startSeparateLedgers starts nodes 1 and 2 with configurations that each list only that node. Node 2 has secondRestoreID.
func startSeparateLedgers(t *testing.T, secondRestoreID string) *ledgertest.Cluster {
	cluster := ledgertest.Initialize(t, localcluster.Topology{LedgerNodeCount: 1, StandbyNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1})
	cluster.Configs[1].Ledger.RestoreID = secondRestoreID
	for index, configuration := range cluster.Configs {
		configuration.Ledger.Nodes = configuration.Ledger.Nodes[index : index+1]
		configuration.Ledger.Nodes[0].IsStandby, configuration.Ledger.Placement = false, nil
		deleteNodeFiles(t, configuration)
		testutil.RequireNoError(t, ledger.ImportReplicas(configuration, nil))
	}
	cluster.StartNodes(1, 2)
	return cluster
}

// newUnpinnedClient returns a client of one node, in a process that has used no ledger.
func newUnpinnedClient(t *testing.T, cluster *ledgertest.Cluster, principal string, nodeID uint64) *ledgerclient.Client {
	credential := identitytest.IssueIdentity(t, cluster.Deployment, principal).GetCredential()
	local := identity.NewIdentity(identity.NewManifestStore(cluster.Deployment.GetManifest()), credential)
	client := ledgerclient.NewPinned(transport.NewDialer(local, nil), cluster.Addresses[nodeID-1:nodeID])
	t.Cleanup(client.Close)
	return client
}

// checkPinRefusal repeats call, which is retried until its deadline, until the error is the node's refusal.
func checkPinRefusal(t *testing.T, call func(context.Context) error) {
	t.Helper()
	var err error
	testutil.WaitUntil(t, "the node answers", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err = call(ctx)
		return err == nil || apierror.GetDetail(err) != nil
	})
	testutil.RequireErrorText(t, err, "the caller has used ledger")
}

func TestSecondLedgerRefusesCallersOfTheFirst(t *testing.T) {
	t.Parallel()
	cluster, token := startSeparateLedgers(t, ""), makeTokens(0, 1)[0]
	prepareLedger := func(operator, hospital *ledgerclient.Client) *fixture {
		f := &fixture{Cluster: cluster, t: t, ctx: t.Context(), operator: operator, hospital: hospital, tokens: makeTokens(0, 1)}
		testutil.Must(operator.CreatePolicy(f.ctx, newPolicyRequest("standard", costUnits)))
		f.enrollWithPriorSpend("standard", token, 0)
		return f
	}
	first := prepareLedger(cluster.NewClient("operator/admin", 1), cluster.NewClient("hospital/hospital-0/admin", 1))
	checkEqual(t, "charges in the first ledger", first.chargeTokens("first", 1, token)+first.chargeTokens("second", 1, token), 1)

	second := prepareLedger(newUnpinnedClient(t, cluster, "operator/admin", 2), newUnpinnedClient(t, cluster, "hospital/hospital-0/admin", 2))
	hospital := cluster.NewClient("hospital/hospital-0/admin", 2)
	checkPinRefusal(t, func(ctx context.Context) error {
		_, err := hospital.ReserveBudget(ctx, newReserveRequest("third", selectTokens(token)))
		return err
	})
	checkEqual(t, "reserved_units in the second ledger", second.getBudget(0).ReservedUnits, 0)

	// A caller that has the addresses of both ledgers is served by its own.
	for _, key := range []string{"fourth", "fifth", "sixth", "seventh"} {
		first.hospital = cluster.NewClient("hospital/hospital-0/admin", 1, 2)
		checkEqual(t, "charges with both addresses", first.chargeTokens(key, 1, token), 0)
	}
}

func TestCallerFollowsARestoreAndLeavesTheReplacedLedger(t *testing.T) {
	t.Parallel()
	cluster := startSeparateLedgers(t, "20270101-000000000-abcdef")
	replaced := cluster.NewClient("operator/admin", 1)
	for _, operator := range []*ledgerclient.Client{replaced, cluster.NewClient("operator/admin", 2)} {
		testutil.Must(operator.CreatePolicy(t.Context(), newPolicyRequest("standard", costUnits)))
		testutil.Must(operator.ListPolicies(t.Context(), &pomonav1.ListPoliciesRequest{}))
	}
	checkPinRefusal(t, func(ctx context.Context) error {
		_, err := replaced.CreatePolicy(ctx, newPolicyRequest("other", costUnits))
		return err
	})
}

func TestLedgerWithoutAPolicyIsNotPinned(t *testing.T) {
	t.Parallel()
	cluster := startSeparateLedgers(t, "")
	for _, nodeID := range cluster.ListNodeIDs() {
		testutil.Must(cluster.NewClient("operator/admin", nodeID).ListPolicies(t.Context(), &pomonav1.ListPoliciesRequest{}))
	}
}

func TestLedgerPinOutlivesTheProcess(t *testing.T) {
	t.Parallel()
	configuration := ledgertest.Initialize(t, singleNodeTopology).Configs[0]
	loadPin := func() *identity.LedgerPin { return &testutil.Must(config.Load(configuration.Path)).Identity.LedgerPin }
	first, second := identity.LedgerIdentity{LedgerID: 1}, identity.LedgerIdentity{LedgerID: 2}
	restored := identity.LedgerIdentity{RestoreID: "20270101-000000000-abcdef", LedgerID: 3}

	concurrent := loadPin()
	loadPin().AdoptLedger(first)
	concurrent.AdoptLedger(second)
	checkEqual(t, "pin of a process that shares the file", concurrent.GetLedger(), first)
	for _, step := range [][2]identity.LedgerIdentity{{second, first}, {{}, first}, {restored, restored}, {first, restored}} {
		loadPin().AdoptLedger(step[0])
		checkEqual(t, "pin after an answer from "+step[0].String(), loadPin().GetLedger(), step[1])
	}
	for _, content := range []string{"", "\x00", "format_version = 1\ndeployment_id = \"other\"\nledger = \"0000000000000001\"\n"} {
		testutil.RequireNoError(t, os.WriteFile(configuration.ManifestPath+identity.LedgerPinSuffix, []byte(content), 0o600))
		loadPin().AdoptLedger(second)
		checkEqual(t, "pin after an invalid file", loadPin().GetLedger(), second)
	}
}
