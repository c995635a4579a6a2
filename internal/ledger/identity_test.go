package ledger_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger"
	"github.com/pomona-consortium/pomona/internal/ledger/cachefile"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgeridentity"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgertest"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// startExitingNode runs a node that must stop by itself. The returned function waits for its error.
func startExitingNode(t *testing.T, configuration *config.Config) (waitForExit func() error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	errs := make(chan error, 1)
	go func() { errs <- ledger.RunWithLogger(ctx, configuration, slog.New(slog.DiscardHandler)) }()
	return func() error { return <-errs }
}

// deleteNodeFiles deletes the data directories and the markers.
func deleteNodeFiles(t *testing.T, configurations ...*config.Config) {
	for _, configuration := range configurations {
		testutil.RequireNoError(t, os.RemoveAll(configuration.Server.DataDirectory))
		testutil.RequireNoError(t, os.RemoveAll(configuration.Path+ledgeridentity.MarkerSuffix))
	}
}

func getPlacementPath(configuration *config.Config) string {
	return filepath.Join(configuration.Server.DataDirectory, "placement.cache")
}

func readPlacementRecord(t *testing.T, configuration *config.Config) *statev1.PlacementCacheRecord {
	record := &statev1.PlacementCacheRecord{}
	testutil.RequireNoError(t, cachefile.Read(getPlacementPath(configuration), 1, record))
	return record
}

// checkCopiesAreRefused waits until a node refuses the calls that it could answer from its own copies.
func (f *fixture) checkCopiesAreRefused(nodeID uint64) {
	hospital := f.NewClient("hospital/hospital-0/admin", nodeID)
	isRefused := func(call func(ctx context.Context) error) bool {
		ctx, cancel := context.WithTimeout(f.ctx, 10*time.Second)
		defer cancel()
		err := call(ctx)
		return err != nil && strings.Contains(err.Error(), "no group has a leader")
	}
	testutil.WaitUntil(f.t, "the node refuses both calls", func() bool {
		policiesRefused := make(chan bool, 1)
		go func() {
			policiesRefused <- isRefused(func(ctx context.Context) error {
				_, err := hospital.ListPolicies(ctx, &pomonav1.ListPoliciesRequest{})
				return err
			})
		}()
		return isRefused(func(ctx context.Context) error {
			_, err := hospital.ResolvePatients(ctx, &pomonav1.ResolvePatientsRequest{Tokens: patient.JoinTokens(f.tokens)})
			return err
		}) && <-policiesRefused
	})
}

func TestInitRefusesEmptiedNode(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, smallTopology)
	cluster.StopNodes(1)
	lost := cluster.Configs[0]
	deleteNodeFiles(t, lost)
	testutil.RequireErrorText(t, ledger.Init(lost), "node 2 belongs to a ledger that has already started")

	// The second start of the recovered node leaves the marker again, as the first start after an upgrade does.
	for range 2 {
		cluster.StartNodes(1)
		cluster.WaitForLeaders()
		cluster.StopNodes(1)
	}
	cluster.StopNodes(2, 3)
	for _, lost := range cluster.Configs {
		testutil.RequireNoError(t, os.RemoveAll(lost.Server.DataDirectory))
		testutil.RequireErrorText(t, ledger.Init(lost), "was initialized before")
	}
}

func TestInitOnAMajorityOfLostDisksGrantsNoAllowance(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	// Node 3 is part of every later quorum, so its logs have the charge and all that precedes it.
	f.StopNodes(1)
	f.WaitForLeaders()
	f.chargeTokens("key", 1, f.tokens[0])
	f.StopNodes(2, 3)
	var exits []func() error
	deleteNodeFiles(t, f.Configs[:2]...)
	for _, lost := range f.Configs[:2] {
		testutil.RequireNoError(t, ledger.Init(lost))
		exits = append(exits, startExitingNode(t, lost))
	}
	ctx, cancel := context.WithTimeout(f.ctx, 2*time.Second)
	defer cancel()
	if _, err := f.operator.CreatePolicy(ctx, newPolicyRequest("second", capacityUnits)); err == nil {
		t.Error("the two initialized nodes accepted a command without node 3")
	}
	f.StartNodes(3)
	for _, waitForExit := range exits {
		testutil.RequireErrorText(t, waitForExit(), "node 3 belongs to a ledger that has already started")
	}
	deleteNodeFiles(t, f.Configs[:2]...)
	f.StartNodes(1, 2)
	f.WaitForLeaders()
	f.checkBudget(0, costUnits, 0)
}

// Nodes 4 to 6 take all six for first nodes, and nodes 1 to 3 are new too.
func TestSecondLedgerOnAddedNodesNeverServes(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Initialize(t, localcluster.Topology{StandbyNodeCount: 3, ShardCount: 2, DecisionGroupCount: 1})
	var exits []func() error
	for _, added := range cluster.Configs[3:] {
		for index := range added.Ledger.Nodes {
			added.Ledger.Nodes[index].IsStandby = false
		}
		testutil.RequireNoError(t, ledger.Init(added))
		exits = append(exits, startExitingNode(t, added))
	}
	cluster.StartNodes(1, 2, 3)
	cluster.WaitForLeaders()
	for _, waitForExit := range exits {
		testutil.RequireErrorText(t, waitForExit(), "belongs to a ledger that has already started")
	}
}

// Nothing shows the first nodes that their ledger is a second one, but node 4 survives from the first.
func TestNodesOfTwoLedgersRefuseEachOther(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Topology{StandbyNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1})
	testutil.Must(f.operator.UpdateNodes(f.ctx,
		&pomonav1.UpdateNodesRequest{AddedNodes: []*pomonav1.LedgerNode{{Id: 4, Address: f.Addresses[3]}}}))
	testutil.WaitUntil(t, "node 4 has the changed placement", func() bool {
		return readPlacementRecord(t, f.Configs[3]).Placement.NodesVersion > 0
	})
	f.StopNodes(f.ListNodeIDs()...)
	deleteNodeFiles(t, f.Configs[:3]...)
	for _, lost := range f.Configs[:3] {
		testutil.RequireNoError(t, ledger.Init(lost))
	}
	f.StartNodes(1, 2, 3)
	checkServesNobody(t, f.Cluster, 1, "manifest 1 names ledger")
	f.StartNodes(4)
	f.checkCopiesAreRefused(4)
	checkEqual(t, "placement version", readPlacementRecord(t, f.Configs[0]).Placement.Version, 1)
}

func TestLedgerOfEarlierReleaseAcquiresID(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.InitializeUnnamed(t, smallTopology)
	setCachedClusterVersion(t, cluster, clusterversion.Third-1)
	cluster.StartNodes(1, 2, 3)
	testutil.WaitUntil(t, "all nodes have one ID", func() bool {
		getID := func(index int) uint64 { return readPlacementRecord(t, cluster.Configs[index]).Placement.LedgerId }
		return getID(0) != 0 && getID(1) == getID(0) && getID(2) == getID(0)
	})
}

func TestSurvivorOfLostLedgerAnswersNobody(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	f.StopNodes(1, 2)
	f.checkCopiesAreRefused(3)
	f.StopNodes(3)

	restored := f.Configs[0].Ledger
	restored.RestoreID, restored.Nodes, restored.ReplicaCount, restored.Placement = "20270101-000000000-abcdef", restored.Nodes[:1], 1, nil
	testutil.RequireNoError(t, os.RemoveAll(f.Configs[0].Server.DataDirectory))
	testutil.RequireNoError(t, ledger.ImportReplicas(f.Configs[0], nil))
	f.StartNodes(1)
	testutil.RequireErrorText(t, startExitingNode(t, f.Configs[2])(), "has replaced")
	f.StopNodes(1)
	testutil.RequireErrorText(t, startExitingNode(t, f.Configs[2])(), "has replaced")
}

func TestInterruptedImportCanBeRepeated(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Initialize(t, localcluster.Topology{LedgerNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1})
	configuration := cluster.Configs[0]
	markerPath := configuration.Path + ledgeridentity.MarkerSuffix
	for stage, importGroup := range map[string]func() error{
		"before the commit": func() error { return errors.New("interrupted") },
		// A directory in its place makes the marker's write fail.
		"after the commit": func() error { return os.MkdirAll(markerPath, 0o700) },
	} {
		deleteNodeFiles(t, configuration)
		testutil.RequireNoError(t, ledgeridentity.PermitFirstInit(configuration.Path))
		restored := &ledger.RestoredState{ImportGroup: func(sharding.GroupID, func([]replication.Pair) error) error { return importGroup() }}
		if ledger.ImportReplicas(configuration, restored) == nil {
			t.Fatalf("the import was not interrupted %s", stage)
		}
		testutil.RequireNoError(t, os.RemoveAll(markerPath))
		testutil.RequireErrorText(t, startExitingNode(t, configuration)(), "repeat it")
		testutil.RequireNoError(t, ledger.ImportReplicas(configuration, nil))
		cluster.StartNodes(1)
		cluster.WaitForLeaders()
		cluster.StopNodes(1)
	}
}
