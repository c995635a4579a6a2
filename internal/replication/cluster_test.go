package replication_test

import (
	"context"
	"crypto/tls"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pomona-consortium/pomona/internal/replication"
	"github.com/pomona-consortium/pomona/internal/replication/raftlog"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/testmachine"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const (
	testGroup   = 7
	testTimeout = 60 * time.Second
	callTimeout = 10 * time.Second
)

// TestMain runs more tests at once than a small machine has cores, since they
// mostly wait for timeouts.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", "6"); err != nil {
		panic(err)
	}
	m.Run()
}

// smallLimits makes a few hundred commands cause checkpoints and snapshots.
var smallLimits = replication.Limits{CheckpointBytes: 8 << 10, MessageBytes: 2 << 10}

// testCluster runs hosts on loopback TLS connections and on Pebble, over file
// systems that can lose their unsynced writes.
type testCluster struct {
	openMachine statestore.OpenFunc
	t           testing.TB
	limits      replication.Limits
	nodes       map[uint64]*testNode
	// getClusterVersion is nil for the current version.
	getClusterVersion func() uint32
	// nodeIDsByAddress maps the local address of each connection to its dialer.
	nodeIDsByAddress sync.Map
}

type testNode struct {
	id         uint64
	endpoint   testEndpoint
	host       atomic.Pointer[replication.Host]
	fileSystem *vfs.MemFS
	// isSpare is true until a node that is not an initial voter first starts.
	isSpare atomic.Bool
	// store belongs to the state machine that was opened last.
	store atomic.Pointer[statestore.Store]

	// The fields below are faults.
	isIsolated           atomic.Bool
	sendDelay, syncDelay atomic.Int64
	// beforeSync can block or fail a sync, and beforeApply can block a command.
	beforeSync  atomic.Pointer[func() error]
	beforeApply atomic.Pointer[func()]
	// logSyncMutex blocks the syncs of the log, and no others, while a test holds it.
	logSyncMutex sync.Mutex
}

// newCluster creates nodes 1 to nodeCount, with empty disks and no host.
func newCluster(t testing.TB, nodeCount int, limits replication.Limits) *testCluster {
	cluster := &testCluster{openMachine: testmachine.Open, t: t, limits: limits, nodes: map[uint64]*testNode{}}
	for nodeID := uint64(1); nodeID <= uint64(nodeCount); nodeID++ {
		cluster.addNode(nodeID, serveLoopback)
	}
	return cluster
}

// testEndpoint is where a node accepts its peers' connections.
type testEndpoint struct {
	address     string
	dialNode    func(context.Context) (net.Conn, error)
	closeServer func()
}

func serveLoopback(config *http.Server) testEndpoint {
	server := httptest.NewUnstartedServer(nil)
	server.Config = config
	server.StartTLS()
	address, dialer := server.Listener.Addr().String(), tls.Dialer{Config: server.Client().Transport.(*http.Transport).TLSClientConfig}
	return testEndpoint{address, func(ctx context.Context) (net.Conn, error) { return dialer.DialContext(ctx, "tcp", address) }, server.Close}
}

func (cluster *testCluster) addNode(nodeID uint64, startServer func(*http.Server) testEndpoint) {
	node := &testNode{id: nodeID, fileSystem: vfs.NewCrashableMem()}
	node.endpoint = startServer(&http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if host := node.host.Load(); host != nil {
				host.ServeHTTP(writer, request)
			} else {
				http.Error(writer, "node is down", http.StatusServiceUnavailable)
			}
		}),
		ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelError),
	})
	cluster.nodes[nodeID] = node
	cluster.t.Cleanup(func() {
		cluster.stop(nodeID)
		node.endpoint.closeServer()
	})
}

// startCluster runs testGroup on nodes 1 to voterCount, with one spare node.
func startCluster(t testing.TB, voterCount int, limits replication.Limits) *testCluster {
	return startMachineCluster(t, voterCount, limits, testmachine.Open)
}

func startMachineCluster(t testing.TB, voterCount int, limits replication.Limits, openMachine statestore.OpenFunc) *testCluster {
	cluster := newCluster(t, voterCount+1, limits)
	cluster.openMachine = openMachine
	cluster.startVoters(voterCount)
	return cluster
}

// startVoters runs testGroup on nodes 1 to voterCount. The next node is the spare.
func (cluster *testCluster) startVoters(voterCount int) {
	cluster.nodes[uint64(voterCount+1)].isSpare.Store(true)
	voters := cluster.listNodeIDs()[:voterCount]
	for _, nodeID := range voters {
		testutil.RequireNoError(cluster.t, replication.InitGroups(cluster.getStorageConfig(nodeID), map[uint32][]uint64{testGroup: voters}, nil))
		cluster.start(nodeID)
	}
	cluster.waitForConvergence(voters...)
}

func (cluster *testCluster) listNodeIDs() []uint64 {
	var nodeIDs []uint64
	for index := range len(cluster.nodes) {
		nodeIDs = append(nodeIDs, uint64(index+1))
	}
	return nodeIDs
}

func (cluster *testCluster) getHost(nodeID uint64) *replication.Host {
	return cluster.nodes[nodeID].host.Load()
}

func (cluster *testCluster) getStorageConfig(nodeID uint64) replication.StorageConfig {
	node := cluster.nodes[nodeID]
	injector := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileSync && operation.Kind != errorfs.OpFileSyncData {
			return nil
		}
		time.Sleep(time.Duration(node.syncDelay.Load()))
		if strings.HasSuffix(operation.Path, raftlog.FileSuffix) {
			node.logSyncMutex.Lock()
			defer node.logSyncMutex.Unlock()
		}
		if beforeSync := node.beforeSync.Load(); beforeSync != nil {
			return (*beforeSync)()
		}
		return nil
	})
	return replication.StorageConfig{
		DataDirectory: "data", DeploymentID: "test", NodeID: nodeID, FileSystem: errorfs.Wrap(node.fileSystem, injector),
	}
}

type hookedMachine struct {
	statestore.StateMachine
	node *testNode
}

func (machine hookedMachine) Apply(command []byte) []byte {
	if beforeApply := machine.node.beforeApply.Load(); beforeApply != nil {
		(*beforeApply)()
	}
	return machine.StateMachine.Apply(command)
}

func (cluster *testCluster) getConfig(nodeID uint64) replication.Config {
	node := cluster.nodes[nodeID]
	return replication.Config{
		StorageConfig:     cluster.getStorageConfig(nodeID),
		Limits:            cluster.limits,
		GetClusterVersion: cluster.getClusterVersion,
		Logger:            slog.New(slog.NewTextHandler(cluster.t.Output(), nil)).With("node", nodeID),
		GetOpenFunc: func(uint32) statestore.OpenFunc {
			return func(store statestore.Store) (statestore.StateMachine, error) {
				node.store.Store(&store)
				machine, err := cluster.openMachine(store)
				return hookedMachine{StateMachine: machine, node: node}, err
			}
		},
		ResolveAddress: func(peerID uint64) (string, bool) {
			if peer := cluster.nodes[peerID]; peer != nil {
				return peer.endpoint.address, true
			}
			return "", false
		},
		Dial: func(ctx context.Context, peerID uint64, address string) (net.Conn, error) {
			peer := cluster.nodes[peerID]
			if node.isIsolated.Load() || peer.isIsolated.Load() {
				return nil, errors.New("network is partitioned")
			}
			connection, err := peer.endpoint.dialNode(ctx)
			if err != nil {
				return nil, err
			}
			cluster.nodeIDsByAddress.Store(connection.LocalAddr().String()+address, nodeID)
			return newFaultyConnection(connection, node, peer), nil
		},
		AuthenticatePeer: func(request *http.Request) (uint64, error) {
			if peerID, found := cluster.nodeIDsByAddress.Load(request.RemoteAddr + request.Host); found {
				return peerID.(uint64), nil
			}
			return 0, errors.New("unknown peer")
		},
	}
}

// faultyConnection delays writes without limiting their rate, and silently
// drops all of them once either end has been isolated.
type faultyConnection struct {
	net.Conn
	from, to *testNode
	writes   chan delayedWrite
	ctx      context.Context
	cancel   context.CancelFunc
	isBroken bool
}

type delayedWrite struct {
	data    []byte
	dueTime time.Time
}

func newFaultyConnection(inner net.Conn, from, to *testNode) net.Conn {
	connection := &faultyConnection{Conn: inner, from: from, to: to, writes: make(chan delayedWrite, 4096)}
	connection.ctx, connection.cancel = context.WithCancel(context.Background())
	go func() {
		defer inner.Close()
		for {
			select {
			case <-connection.ctx.Done():
				return
			case write := <-connection.writes:
				time.Sleep(time.Until(write.dueTime))
				if _, err := inner.Write(write.data); err != nil {
					connection.cancel()
				}
			}
		}
	}()
	return connection
}

func (connection *faultyConnection) Write(data []byte) (int, error) {
	connection.isBroken = connection.isBroken || connection.from.isIsolated.Load() || connection.to.isIsolated.Load()
	if connection.isBroken {
		return len(data), nil
	}
	select {
	case connection.writes <- delayedWrite{slices.Clone(data), time.Now().Add(time.Duration(connection.from.sendDelay.Load()))}:
		return len(data), nil
	case <-connection.ctx.Done():
		return 0, net.ErrClosed
	}
}

func (connection *faultyConnection) Close() error {
	connection.cancel()
	return nil
}

func (node *testNode) setDelay(delay time.Duration) {
	node.sendDelay.Store(int64(delay))
	node.syncDelay.Store(int64(delay))
}

// start opens a host and starts its replica of testGroup.
func (cluster *testCluster) start(nodeID uint64) {
	cluster.t.Helper()
	host, err := replication.Open(cluster.getConfig(nodeID))
	testutil.RequireNoError(cluster.t, err)
	cluster.nodes[nodeID].host.Store(host)
	cluster.nodes[nodeID].isSpare.Store(false)
	storedGroupIDs, err := host.ListStoredGroups()
	testutil.RequireNoError(cluster.t, err)
	// The spare never replies. A stored replica must recover although it is a seed; an empty one awaits every seed.
	seedPeers := slices.DeleteFunc(cluster.listNodeIDs(), func(peerID uint64) bool {
		return cluster.nodes[peerID].isSpare.Load() && !slices.Contains(storedGroupIDs, testGroup)
	})
	testutil.RequireNoError(cluster.t, host.StartReplica(testGroup, seedPeers))
}

func (cluster *testCluster) stop(nodeID uint64) {
	if host := cluster.nodes[nodeID].host.Swap(nil); host != nil {
		if err := host.Close(); err != nil {
			cluster.t.Errorf("close node %d: %v", nodeID, err)
		}
	}
}

// copyDisk returns what a power loss would leave of a node's disk.
func (cluster *testCluster) copyDisk(nodeID uint64) *vfs.MemFS {
	return cluster.nodes[nodeID].fileSystem.CrashClone(vfs.CrashCloneCfg{})
}

// crash stops the nodes, which lose their unsynced writes. They are isolated
// first, so that nothing written after the copy is acknowledged.
func (cluster *testCluster) crash(nodeIDs ...uint64) {
	disks := map[uint64]*vfs.MemFS{}
	for _, nodeID := range nodeIDs {
		cluster.nodes[nodeID].isIsolated.Store(true)
	}
	for _, nodeID := range nodeIDs {
		disks[nodeID] = cluster.copyDisk(nodeID)
	}
	for _, nodeID := range nodeIDs {
		cluster.stop(nodeID)
		cluster.nodes[nodeID].fileSystem = disks[nodeID]
		cluster.nodes[nodeID].isIsolated.Store(false)
	}
}

func (cluster *testCluster) waitUntil(description string, condition func() bool) {
	cluster.t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			for nodeID, node := range cluster.nodes {
				if host := node.host.Load(); host != nil {
					cluster.t.Logf("node %d: %+v", nodeID, host.ListStatuses())
				}
			}
			cluster.t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func (cluster *testCluster) getStatus(nodeID uint64) replication.Status {
	cluster.t.Helper()
	status, err := cluster.getHost(nodeID).GetStatus(testGroup)
	testutil.RequireNoError(cluster.t, err)
	return status
}

// findLeader returns the reachable leader of the highest term, or a nil host.
func (cluster *testCluster) findLeader(groupID uint32) (leaderID uint64, leader *replication.Host) {
	var term uint64
	for nodeID, node := range cluster.nodes {
		if host := node.host.Load(); host != nil && !node.isIsolated.Load() {
			if leadership, _, err := host.WatchLeadership(groupID); err == nil && leadership.IsLeader && leadership.Term > term {
				leaderID, leader, term = nodeID, host, leadership.Term
			}
		}
	}
	return leaderID, leader
}

// callLeader retries call on the leader until it succeeds, and returns that node.
func (cluster *testCluster) callLeader(call func(ctx context.Context, leader *replication.Host) error) (leaderID uint64) {
	cluster.t.Helper()
	cluster.waitUntil("a leader serves the request", func() bool {
		ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
		defer cancel()
		var leader *replication.Host
		leaderID, leader = cluster.findLeader(testGroup)
		return leader != nil && call(ctx, leader) == nil
	})
	return leaderID
}

func (cluster *testCluster) waitForLeader() uint64 {
	cluster.t.Helper()
	return cluster.callLeader(func(context.Context, *replication.Host) error { return nil })
}

func (cluster *testCluster) listFollowers(leaderID uint64) []uint64 {
	return slices.DeleteFunc(cluster.getStatus(leaderID).Voters, func(nodeID uint64) bool { return nodeID == leaderID })
}

func (cluster *testCluster) propose(command string) {
	cluster.t.Helper()
	cluster.callLeader(func(ctx context.Context, leader *replication.Host) error {
		_, err := leader.Propose(ctx, testGroup, []byte(command))
		return err
	})
}

func formatValue(index int) string { return fmt.Sprintf("%0500d", index) }

// writeKeys sets the keys in [start, end) to values of 500 bytes.
func (cluster *testCluster) writeKeys(start, end int) {
	cluster.t.Helper()
	for index := start; index < end; index++ {
		cluster.propose(strconv.Itoa(index) + "=" + formatValue(index))
	}
}

// checkKeys checks what writeKeys wrote, with a linearizable read.
func (cluster *testCluster) checkKeys(end int) {
	cluster.t.Helper()
	cluster.callLeader(func(ctx context.Context, leader *replication.Host) error {
		return leader.Read(ctx, testGroup, func(machine statestore.StateMachine) {
			for index := range end {
				if value := machine.Query([]byte(strconv.Itoa(index))); string(value) != formatValue(index) {
					cluster.t.Errorf("key %d has value %q", index, value)
					return
				}
			}
		})
	})
}

// waitForConvergence checks that the nodes have the same state at one index.
func (cluster *testCluster) waitForConvergence(nodeIDs ...uint64) {
	cluster.t.Helper()
	cluster.callLeader(func(ctx context.Context, leader *replication.Host) error {
		index, err := leader.ProposeStateHash(ctx, testGroup)
		if err != nil {
			return err
		}
		hashes := make([][32]byte, len(nodeIDs))
		for position, nodeID := range nodeIDs {
			if hashes[position], err = cluster.getHost(nodeID).GetStateHash(ctx, testGroup, index); err != nil {
				return err
			}
			if hashes[position] != hashes[0] {
				cluster.t.Fatalf("nodes %d and %d differ at index %d", nodeIDs[0], nodeID, index)
			}
		}
		return nil
	})
}
