package replication

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/replication/network"
	"github.com/pomona-consortium/pomona/internal/replication/replica"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
	"github.com/pomona-consortium/pomona/internal/replication/valuestore"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// spareInterval is the time between two checks that the log has a spare segment.
const spareInterval = 200 * time.Millisecond

var errClosed = errors.New("host is closed")

// Host runs a node's replicas. Its methods are safe for concurrent use.
type Host struct {
	config                         Config
	directory                      *directory
	network                        *network.Network
	loop                           *loop
	leaderWorkers, followerWorkers workerPool
	syncCount                      *atomic.Uint64
	syncs                          syncMeter
	writes                         writeMeter
	retentionTotal                 replica.RetentionTotal
	closed                         chan struct{}
	goroutines                     sync.WaitGroup
	transferBudget                 *transferBudget
	// bootPathPrefix is empty unless the host has a SameBootDirectory.
	bootPathPrefix string
	// excusedPeers is a set of node IDs.
	excusedPeers   sync.Map
	handleDatagram atomic.Pointer[func(senderID uint64, payload []byte)]

	steal stealMeter
	// refusedBytes is not zero while the node is impaired.
	refusedBytes atomic.Int64
	isSubstitute atomic.Bool

	// lifecycleMutex is held while a replica starts, stops or is deleted, and
	// while the host closes. Only its holder changes runners, under runnersMutex.
	lifecycleMutex sync.Mutex
	runnersMutex   sync.RWMutex
	runners        map[uint32]*runner
	// hasAnnouncedStop is set under lifecycleMutex. A replica that started afterwards would void its stop notice.
	hasAnnouncedStop atomic.Bool
}

// Open opens the data directory, which may be empty or absent. It starts no
// replica.
func Open(config Config) (*Host, error) {
	if config.GetOpenFunc == nil || config.ResolveAddress == nil || config.Dial == nil || config.AuthenticatePeer == nil {
		return nil, errors.New("GetOpenFunc, ResolveAddress, Dial and AuthenticatePeer must not be nil")
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.Limits = config.Limits.ApplyDefaults()
	if config.GetClusterVersion == nil {
		config.GetClusterVersion = func() uint32 { return clusterversion.Current }
	}
	bootPathPrefix, err := prepareBootDirectory(config)
	if err != nil {
		return nil, err
	}
	syncCount, storageConfig := new(atomic.Uint64), config.StorageConfig
	storageConfig.FileSystem = syncCountingFS{cmp.Or(storageConfig.FileSystem, vfs.Default), syncCount}
	directory, err := openDirectory(storageConfig, config.Logger)
	if err != nil {
		return nil, err
	}
	host := &Host{
		config:    config,
		directory: directory,
		syncCount: syncCount,
		closed:    make(chan struct{}),
		runners:   map[uint32]*runner{},

		transferBudget: newTransferBudget(config.Limits.GetMaxChunkBytes()),
		bootPathPrefix: bootPathPrefix,
	}
	host.network = network.New(network.Config{
		NodeID:            config.NodeID,
		DeploymentID:      config.DeploymentID,
		ResolveAddress:    config.ResolveAddress,
		Dial:              config.Dial,
		AuthenticatePeer:  config.AuthenticatePeer,
		AddHeaders:        config.AddHeaders,
		GetClusterVersion: config.GetClusterVersion,
		Deliver:           host.deliverMessages,
		Logger:            config.Logger,
	})
	host.loop = newLoop(host)
	host.startGoroutine(host.loop.run)
	host.startGoroutine(host.loop.writeLog)
	host.repeatUntilClosed(stealInterval, host.steal.measureSteal)
	host.repeatUntilClosed(spareInterval, directory.engine.PrepareSpare)
	host.repeatUntilClosed(valuestore.ShrinkInterval, directory.engine.ShrinkValues)
	return host, nil
}

// startGoroutine runs function, and makes a storage failure in it fatal.
func (host *Host) startGoroutine(function func()) {
	host.goroutines.Go(func() { _ = host.directory.runCatchingFailure(function) })
}

func (host *Host) repeatUntilClosed(interval time.Duration, function func()) {
	host.startGoroutine(func() {
		ticker := time.NewTicker(interval)
		defer ticker.Stop()
		for function(); ; function() {
			select {
			case <-ticker.C:
			case <-host.loop.stopped:
				return
			}
		}
	})
}

// deliverMessages keeps what a peer sent in one pass together, so that it takes one pass and one sync here.
func (host *Host) deliverMessages(messages []*wire.Message) {
	host.RunInOnePass(func() {
		messages = slices.DeleteFunc(messages, func(message *wire.Message) bool {
			payload, isDatagram := message.Body.(wire.Datagram)
			if isDatagram {
				host.deliverDatagram(message.From, payload)
			}
			return isDatagram
		})
	})
	if len(messages) == 0 {
		return
	}
	select {
	case host.loop.mailbox <- event{messages: messages}:
	case <-host.loop.stopped:
	}
}

func (host *Host) getRunner(groupID uint32) (*runner, error) {
	host.runnersMutex.RLock()
	defer host.runnersMutex.RUnlock()
	if runner := host.runners[groupID]; runner != nil {
		return runner, nil
	}
	return nil, newNoReplicaError(groupID)
}

func newNoReplicaError(groupID uint32) error {
	return fmt.Errorf("group %d: %w", groupID, ErrNoReplica)
}

func (host *Host) listRunningGroups() []uint32 {
	host.runnersMutex.RLock()
	defer host.runnersMutex.RUnlock()
	return slices.Sorted(maps.Keys(host.runners))
}

// runLifecycle calls function under lifecycleMutex, unless the host is closed
// or its disk has failed.
func (host *Host) runLifecycle(function func()) error {
	host.lifecycleMutex.Lock()
	defer host.lifecycleMutex.Unlock()
	select {
	case <-host.closed:
		return errClosed
	case <-host.directory.failed:
		return host.directory.err
	default:
		return host.directory.runUntilFailure(function)
	}
}

// Close stops every replica and releases the data directory. After a fatal
// error it returns that error, and the directory keeps its files and its lock
// until the process exits.
func (host *Host) Close() error {
	host.transferBudget.close()
	err := host.runLifecycle(func() {
		for _, groupID := range host.listRunningGroups() {
			host.stopRunner(groupID)
		}
		close(host.closed)
		host.goroutines.Wait()
	})
	host.network.Close()
	if errors.Is(err, errClosed) {
		return nil
	}
	return host.directory.close()
}

// CloseAfter calls waitForCallers and then [Host.Close]. A storage failure can
// block a caller for good, so it ends the wait and is returned.
func (host *Host) CloseAfter(waitForCallers func()) error {
	return cmp.Or(host.directory.runUntilFailure(waitForCallers), host.Close())
}

// ServeHTTP upgrades a peer's connection.
func (host *Host) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	host.network.ServeHTTP(writer, request)
}

// GetFatalErrors returns a channel that receives the first storage failure.
// The host has then stopped serving, and the process must exit. A read of a state
// machine that was in progress may never return.
func (host *Host) GetFatalErrors() <-chan error { return host.directory.fatalErrors }

// ListStoredGroups returns the groups that have a replica on disk.
func (host *Host) ListStoredGroups() ([]uint32, error) {
	var groupIDs []uint32
	if err := host.runLifecycle(func() { groupIDs = host.directory.engine.ListGroups() }); err != nil {
		return nil, err
	}
	return groupIDs, nil
}

// StartReplica starts a replica, which recovers in the background. seedPeers
// are the nodes to ask for the membership, besides the members on disk; they
// may include this node. Starting a running replica replaces its seed peers.
func (host *Host) StartReplica(groupID uint32, seedPeers []uint64) error {
	if err := checkNodeIDs("seedPeers", seedPeers); err != nil {
		return fmt.Errorf("start replica of group %d: %w", groupID, err)
	}
	seedPeers = slices.Clone(seedPeers)
	err := host.runLifecycle(func() {
		if host.hasAnnouncedStop.Load() {
			return
		}
		if runner, err := host.getRunner(groupID); err == nil {
			runner.post(nil, func() { runner.core.SetSeedPeers(seedPeers) })
			return
		}
		runner := startRunner(host, groupID, seedPeers)
		host.runnersMutex.Lock()
		defer host.runnersMutex.Unlock()
		host.runners[groupID] = runner
	})
	if err == nil && host.hasAnnouncedStop.Load() {
		return errClosed
	}
	return err
}

// DeleteReplica stops a replica and deletes its data.
func (host *Host) DeleteReplica(groupID uint32) error {
	return host.runLifecycle(func() {
		host.stopRunner(groupID)
		host.directory.engine.DeleteGroup(storage.Group(groupID))
	})
}

func (host *Host) stopRunner(groupID uint32) {
	host.runnersMutex.Lock()
	runner := host.runners[groupID]
	delete(host.runners, groupID)
	host.runnersMutex.Unlock()
	if runner != nil {
		runner.stop()
	}
}

// ExcusePeer lets this host's recovering replicas finish without a reply from
// nodeID, and makes all of its replicas ignore that node, until the host
// closes. The operator must have fenced the node: it must never run again.
func (host *Host) ExcusePeer(nodeID uint64) error {
	if err := checkNodeID("nodeID", nodeID); err != nil {
		return err
	}
	if nodeID == host.config.NodeID {
		return fmt.Errorf("nodeID is %d, which is this node", nodeID)
	}
	host.excusedPeers.Store(nodeID, struct{}{})
	host.config.Logger.Warn("peer excused", "peer", nodeID)
	return nil
}

// IsExcused reports whether [Host.ExcusePeer] has accepted nodeID.
func (host *Host) IsExcused(nodeID uint64) bool {
	_, isExcused := host.excusedPeers.Load(nodeID)
	return isExcused
}

// GetSyncLatency returns how long a sync of the node's disk currently takes.
func (host *Host) GetSyncLatency() time.Duration { return host.syncs.getLatency(time.Now()) }
