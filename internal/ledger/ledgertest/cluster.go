// Package ledgertest runs a cluster of ledger nodes inside a test's process, with
// real TLS sockets and disks. Package clustertest runs processes instead, which
// a test needs in order to kill or pause a node.
package ledgertest

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/ledger"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// Cluster is a set of ledger nodes, whose IDs start at 1. Only the test's own
// goroutine may start and stop them.
type Cluster struct {
	// Deployment issues identities, for the hospitals "hospital-0" and on.
	Deployment *identity.Deployment
	// Addresses and Configs have the node with ID i at index i-1.
	Addresses []string
	Configs   []*config.Config
	// Clock drives the timeouts of leases and transactions on all nodes.
	Clock Clock

	t                testing.TB
	stopFuncs        map[uint64]func()
	extraStopTimeout atomic.Int64
}

// Start initializes and runs a cluster until the test ends, and waits until every
// group has a leader. It runs no aggregator or trustee.
func Start(t testing.TB, topology localcluster.Topology) *Cluster {
	t.Helper()
	cluster := Initialize(t, topology)
	cluster.StartNodes(cluster.ListNodeIDs()...)
	cluster.WaitForLeaders()
	return cluster
}

// Initialize is like [Start], but starts no node.
func Initialize(t testing.TB, topology localcluster.Topology) *Cluster {
	t.Helper()
	return initializeNodes(t, localcluster.Options{Topology: topology})
}

// InitializeUnnamed is like [Initialize], but the manifest names no ledger, as in a real consortium.
func InitializeUnnamed(t testing.TB, topology localcluster.Topology) *Cluster {
	t.Helper()
	return initializeNodes(t, localcluster.Options{Topology: topology, OmitsLedgerID: true})
}

func initializeNodes(t testing.TB, options localcluster.Options) *Cluster {
	t.Helper()
	options.Directory, options.Topology.AggregatorCount = t.TempDir(), localcluster.NoAggregators
	files, err := localcluster.Open(options)
	if err != nil {
		t.Fatalf("create the cluster's files: %v", err)
	}
	cluster := &Cluster{Deployment: files.Deployment, Addresses: files.ListLedgerAddresses(), t: t, stopFuncs: map[uint64]func(){}}
	t.Cleanup(func() {
		cluster.StopNodes(cluster.ListNodeIDs()...)
		if err := files.Close(); err != nil {
			t.Errorf("release the cluster's files: %v", err)
		}
	})
	for _, node := range files.LedgerNodes {
		loaded, err := config.Load(node.ConfigPath)
		if err == nil && !node.IsStandby {
			err = ledger.Init(loaded)
		}
		if err != nil {
			t.Fatalf("initialize %s: %v", node.Name, err)
		}
		cluster.Configs = append(cluster.Configs, loaded)
	}
	return cluster
}

// ListNodeIDs returns every node, running or not.
func (cluster *Cluster) ListNodeIDs() []uint64 {
	var nodeIDs []uint64
	for _, loaded := range cluster.Configs {
		nodeIDs = append(nodeIDs, loaded.Ledger.NodeID)
	}
	return nodeIDs
}

// StartNodes runs nodes that are stopped, and does not wait for them.
func (cluster *Cluster) StartNodes(nodeIDs ...uint64) {
	for _, nodeID := range nodeIDs {
		ctx, cancel := context.WithCancel(context.Background())
		stopped := make(chan struct{})
		logger := slog.New(slog.NewTextHandler(cluster.t.Output(), &slog.HandlerOptions{Level: slog.LevelError})).With("node", nodeID)
		go func() {
			defer close(stopped)
			timing := ledger.Timing{
				ReadClock:           cluster.Clock.ReadTime,
				GetExtraStopTimeout: func() time.Duration { return time.Duration(cluster.extraStopTimeout.Load()) },
			}
			if err := ledger.RunWithTiming(ctx, cluster.Configs[nodeID-1], logger, timing); err != nil {
				cluster.t.Errorf("run ledger node %d: %v", nodeID, err)
			}
		}()
		cluster.stopFuncs[nodeID] = func() {
			cancel()
			<-stopped
		}
	}
}

// StopNodes stops those of the nodes that run, in parallel, and waits for them.
func (cluster *Cluster) StopNodes(nodeIDs ...uint64) {
	var stopping sync.WaitGroup
	for _, nodeID := range nodeIDs {
		if stop, isRunning := cluster.stopFuncs[nodeID]; isRunning {
			stopping.Go(stop)
			delete(cluster.stopFuncs, nodeID)
		}
	}
	stopping.Wait()
}

// StopWithWitnesses stops a node, which waits for the witnesses of its clean stop however slow the machine is. They must be running.
func (cluster *Cluster) StopWithWitnesses(nodeID uint64) {
	cluster.extraStopTimeout.Store(int64(30 * time.Second))
	defer cluster.extraStopTimeout.Store(0)
	cluster.StopNodes(nodeID)
}

// NewClient returns a client for a principal such as "operator/admin" or
// "hospital/hospital-0/admin". It calls the given nodes, or all if none is given.
func (cluster *Cluster) NewClient(principal string, nodeIDs ...uint64) *ledgerclient.Client {
	cluster.t.Helper()
	var addresses []string
	for index, address := range cluster.Addresses {
		if len(nodeIDs) == 0 || slices.Contains(nodeIDs, uint64(index+1)) {
			addresses = append(addresses, address)
		}
	}
	client := ledgerclient.NewPinned(transport.NewDialer(identitytest.IssueIdentity(cluster.t, cluster.Deployment, principal), nil),
		addresses)
	cluster.t.Cleanup(client.Close)
	return client
}

// WaitForLeaders waits until every running node reaches the leader of every
// group, and no running replica is recovering.
func (cluster *Cluster) WaitForLeaders() {
	cluster.t.Helper()
	for nodeID := range cluster.stopFuncs {
		client := cluster.NewClient("operator/ledgertest", nodeID)
		testutil.WaitUntil(cluster.t, "every group has a leader", func() bool {
			status, err := client.GetStatus(cluster.t.Context(), &pomonav1.GetStatusRequest{})
			return err == nil && !slices.ContainsFunc(status.Groups, func(group *pomonav1.GroupStatus) bool {
				return group.LeaderNodeId == 0 || slices.ContainsFunc(group.Replicas, (*pomonav1.ReplicaStatus).GetRecovering)
			})
		})
		client.Close()
	}
}
