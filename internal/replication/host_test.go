package replication_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pomona-consortium/pomona/internal/replication"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestDataDirectoryBelongsToOneNodeAndProcess(t *testing.T) {
	t.Parallel()
	config := newCluster(t, 1, smallLimits).getConfig(1)
	config.DataDirectory, config.FileSystem = t.TempDir(), nil
	groups := map[uint32][]uint64{testGroup: {1, 2}}
	testutil.RequireNoError(t, replication.InitGroups(config.StorageConfig, groups, nil))
	if err := replication.InitGroups(config.StorageConfig, groups, nil); !errors.Is(err, replication.ErrAlreadyInitialized) {
		t.Errorf("second Init returned %v, expected ErrAlreadyInitialized", err)
	}
	otherNode, otherDeployment := config, config
	otherNode.NodeID, otherDeployment.DeploymentID = 2, "other"
	for _, foreign := range []replication.Config{otherNode, otherDeployment} {
		if _, err := replication.Open(foreign); err == nil || !strings.Contains(err.Error(), `belongs to node 1 of deployment "test"`) {
			t.Errorf("Open as node %d of %q returned %v, expected the owner's name", foreign.NodeID, foreign.DeploymentID, err)
		}
	}
	host, err := replication.Open(config)
	testutil.RequireNoError(t, err)
	if _, err := replication.Open(config); err == nil || !strings.Contains(err.Error(), "lock") {
		t.Errorf("second Open returned %v, expected a lock error", err)
	}
	if groupIDs, err := host.ListStoredGroups(); err != nil || !slices.Equal(groupIDs, []uint32{testGroup}) {
		t.Errorf("stored groups are %v (error %v), expected [%d]", groupIDs, err, testGroup)
	}
	testutil.RequireNoError(t, host.Close())
	testutil.RequireNoError(t, host.Close())
}

func TestInvalidArgumentsAreNamed(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, smallLimits)
	host, spare := cluster.getHost(1), cluster.getStorageConfig(2)
	_, oversizedErr := host.Propose(t.Context(), testGroup, make([]byte, replication.MaxCommandBytes+1))
	for expected, err := range map[string]error{
		"voters[1] is 0":               replication.InitGroups(spare, map[uint32][]uint64{1: {2, 0}}, nil),
		"voters are [2 2]":             replication.InitGroups(spare, map[uint32][]uint64{1: {2, 2}}, nil),
		"voters are [1 3]":             replication.InitGroups(spare, map[uint32][]uint64{1: {1, 3}}, nil),
		"seedPeers[0] is 0":            host.StartReplica(1, []uint64{0}),
		"nodeID is 1":                  host.ExcusePeer(1),
		"has 16777217 bytes":           oversizedErr,
		"node 9 is not among":          host.TransferLeadership(t.Context(), testGroup, 9),
		"it is not a learner":          host.PromoteLearner(t.Context(), testGroup, 9),
		"a node ID must be":            host.AddLearner(t.Context(), testGroup, 0),
		"no other voter has caught up": host.RemoveMember(t.Context(), testGroup, 1),
	} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func TestPendingCommandsAreBounded(t *testing.T) {
	t.Parallel()
	const commandBytes, acceptedCount, proposalCount = 100 << 10, 9, 30
	cluster := startCluster(t, 1, replication.Limits{PendingBytes: commandBytes * (acceptedCount + 1)})
	release := make(chan struct{})
	cluster.nodes[1].beforeApply.Store(new(func() { <-release }))
	errs := make(chan error, proposalCount)
	for range proposalCount {
		go func() {
			_, err := cluster.getHost(1).Propose(t.Context(), testGroup, make([]byte, commandBytes))
			errs <- err
		}()
	}
	for range proposalCount - acceptedCount {
		if err := <-errs; !errors.Is(err, replication.ErrOverloaded) {
			t.Errorf("Propose returned %v, expected ErrOverloaded", err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	if _, err := cluster.getHost(1).Propose(ctx, testGroup, nil); !errors.Is(err, replication.ErrOutcomeUnknown) ||
		!errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("Propose returned %v after its deadline, expected ErrOutcomeUnknown and DeadlineExceeded", err)
	}
	close(release)
	for range acceptedCount {
		testutil.RequireNoError(t, <-errs)
	}
	count, err := cluster.getHost(1).Query(t.Context(), testGroup, nil)
	if expected := strconv.Itoa(acceptedCount + 1); err != nil || string(count) != expected {
		t.Errorf("command count is %s (error %v), expected %s", count, err, expected)
	}
}

func TestConcurrentCommandsShareEntries(t *testing.T) {
	t.Parallel()
	const commandCount = 500
	runOnFakeClock(t, 3, replication.Limits{}, func(t *testing.T, cluster *testCluster) {
		leaderID := cluster.waitForLeader()
		for _, node := range cluster.nodes {
			node.sendDelay.Store(int64(50 * time.Millisecond))
		}
		// A burst has unordered callers, for the race detector, and many commands in one pass of the loop. Afterwards each
		// command arrives in its own pass, which is the worst case for sharing.
		for phase, isBurst := range []bool{true, false} {
			firstIndex := cluster.getStatus(leaderID).LastIndex
			var writers sync.WaitGroup
			for index := phase * commandCount; index < (phase+1)*commandCount; index++ {
				writers.Go(func() {
					if _, err := cluster.getHost(leaderID).Propose(
						t.Context(), testGroup, fmt.Appendf(nil, "%d=%s", index, formatValue(index)),
					); err != nil {
						t.Error(err)
					}
				})
				if !isBurst {
					synctest.Wait()
				}
			}
			writers.Wait()
			if entryCount := cluster.getStatus(leaderID).LastIndex - firstIndex; entryCount > commandCount/5 {
				t.Errorf("%d commands took %d entries, with isBurst %t", commandCount, entryCount, isBurst)
			}
		}
		cluster.checkKeys(2 * commandCount)
	})
}

// A fake clock counts no CPU time, so the timeouts of a call and of a wait also bound that of the test's own process.
func TestLargeValuesReachEmptyReplica(t *testing.T) {
	t.Parallel()
	runOnFakeClock(t, 3, replication.Limits{CheckpointBytes: 1 << 20}, func(t *testing.T, cluster *testCluster) {
		var commandCPUTimes []time.Duration
		for index := range 3 {
			startCPUTime := readProcessCPUTime(t)
			cluster.propose(strconv.Itoa(index) + "=" + strings.Repeat(strconv.Itoa(index), 2<<20))
			commandCPUTimes = append(commandCPUTimes, readProcessCPUTime(t)-startCPUTime)
		}
		startCPUTime := readProcessCPUTime(t)
		cluster.crash(3)
		cluster.nodes[3].fileSystem = vfs.NewCrashableMem()
		cluster.start(3)
		cluster.waitForConvergence(1, 2, 3)
		if catchUpCPUTime := readProcessCPUTime(t) - startCPUTime; slices.Min(commandCPUTimes) > callTimeout || catchUpCPUTime > testTimeout {
			t.Errorf("the CPU times are %v for the commands and %v for the catch-up, expected one command within %v and the catch-up within %v",
				commandCPUTimes, catchUpCPUTime, callTimeout, testTimeout)
		}
	})
}

func readProcessCPUTime(t *testing.T) time.Duration {
	var usage syscall.Rusage
	testutil.RequireNoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func TestBlockedGroupDoesNotDelayOthersAndLeadersSpread(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 3, smallLimits)
	voters, groups := cluster.listNodeIDs(), map[uint32][]uint64{}
	for groupID := range uint32(12) {
		groups[groupID] = voters
	}
	getPreferredLeader := func(groupID uint32) uint64 { return uint64(groupID%3 + 1) }
	for _, nodeID := range voters {
		testutil.RequireNoError(t, replication.InitGroups(cluster.getStorageConfig(nodeID), groups, nil))
		cluster.start(nodeID)
		for groupID := range groups {
			testutil.RequireNoError(t, cluster.getHost(nodeID).StartReplica(groupID, nil))
			testutil.RequireNoError(t, cluster.getHost(nodeID).SetLeaderRankings(groupID, []uint64{getPreferredLeader(groupID)}))
		}
	}
	for groupID := range groups {
		cluster.waitUntil("the preferred leader leads", func() bool {
			leaderID, _ := cluster.findLeader(groupID)
			return leaderID == getPreferredLeader(groupID)
		})
	}
	release, isBlocked := make(chan struct{}), atomic.Bool{}
	defer close(release)
	cluster.nodes[1].beforeApply.Store(new(func() {
		if isBlocked.CompareAndSwap(false, true) {
			<-release
		}
	}))
	cluster.waitUntil("group 0 is blocked", func() bool {
		cluster.getHost(1).StartProposal(0, []byte("blocked"), time.Time{}, func([]byte, error) {})
		return isBlocked.Load()
	})
	for groupID := uint32(1); groupID < 12; groupID++ {
		// A starved process loses its leaderships for a time, so each group is called once its preferred node leads.
		maxCommandCount := 1
		cluster.waitUntil("the preferred leader applies a command", func() bool {
			result, err := cluster.getHost(getPreferredLeader(groupID)).Propose(t.Context(), groupID, []byte("key=value"))
			if errors.Is(err, replication.ErrOutcomeUnknown) {
				maxCommandCount++
			}
			if commandCount, _ := strconv.Atoi(string(result)); err == nil && (commandCount < 1 || commandCount > maxCommandCount) {
				t.Errorf("group %d returned %q, expected a command count of 1 to %d", groupID, result, maxCommandCount)
			}
			return err == nil
		})
	}
}

func (cluster *testCluster) checkFatalError(host *replication.Host, expected string) {
	cluster.t.Helper()
	select {
	case err := <-host.GetFatalErrors():
		if !strings.Contains(err.Error(), expected) || !strings.Contains(err.Error(), "data directory") {
			cluster.t.Errorf("fatal error is %q, expected it to name the directory and %q", err, expected)
		}
	case <-time.After(testTimeout):
		cluster.t.Fatal("no fatal error")
	}
	if err := host.Close(); err == nil {
		cluster.t.Error("Close succeeded after a fatal error")
	}
	if _, err := host.Query(context.Background(), testGroup, nil); err == nil {
		cluster.t.Error("Query succeeded after a fatal error")
	}
}

func TestFailedDiskStopsNodeAndLosesNothing(t *testing.T) {
	for _, diskErr := range []error{syscall.ENOSPC, syscall.EIO} {
		t.Run(diskErr.Error(), func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, 3, smallLimits)
			cluster.writeKeys(0, 20)
			failedID := cluster.waitForLeader()
			node := cluster.nodes[failedID]
			node.beforeSync.Store(new(func() error { return diskErr }))
			cluster.writeKeys(20, 30)
			cluster.checkFatalError(node.host.Swap(nil), diskErr.Error())
			cluster.checkKeys(30)
			node.fileSystem = cluster.copyDisk(failedID)
			node.beforeSync.Store(nil)
			cluster.start(failedID)
			cluster.waitForConvergence(1, 2, 3)
		})
	}
}

func TestCorruptDiskStopsNode(t *testing.T) {
	t.Run("log", func(t *testing.T) { checkCorruptionStopsNode(t, "*.raftlog", replication.Limits{}) })
	t.Run("values", func(t *testing.T) { checkCorruptionStopsNode(t, "values.dat", replication.Limits{}) })
	// No command reads this checkpoint, so the comparison of replicas has to find the corruption.
	t.Run("checkpoint", func(t *testing.T) {
		checkCorruptionStopsNode(t, "*.sst", replication.Limits{CheckpointEntryCount: 5, HashInterval: time.Second})
	})
}

func checkCorruptionStopsNode(t *testing.T, filePattern string, limits replication.Limits) {
	t.Parallel()
	// The marker repeats no substring, so it appears verbatim in a compressed table.
	const marker, corruptMarker = "QZ7XK2WJ9VB4YH6N", "QZ7XK2WJ8VB4YH6N"
	cluster := newCluster(t, 1, limits)
	config := cluster.getConfig(1)
	config.DataDirectory, config.FileSystem = t.TempDir(), nil
	testutil.RequireNoError(t, replication.InitGroups(config.StorageConfig, map[uint32][]uint64{testGroup: {1}}, nil))
	// The second start moves the checkpoint from Pebble's write-ahead log into tables.
	for _, keyCount := range []int{50, 1} {
		host, err := replication.Open(config)
		testutil.RequireNoError(t, err)
		cluster.nodes[1].host.Store(host)
		testutil.RequireNoError(t, host.StartReplica(testGroup, nil))
		cluster.propose("marker=" + marker)
		cluster.writeKeys(0, keyCount)
		cluster.propose("large=" + marker + strings.Repeat(formatValue(25), 200))
		cluster.stop(1)
	}
	paths, err := filepath.Glob(filepath.Join(config.DataDirectory, filePattern))
	testutil.RequireNoError(t, err)
	corruptedCount := 0
	for _, path := range paths {
		data, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		corruptedCount += bytes.Count(data, []byte(marker))
		testutil.RequireNoError(t, os.WriteFile(path, bytes.ReplaceAll(data, []byte(marker), []byte(corruptMarker)), 0o600))
	}
	if corruptedCount == 0 {
		t.Fatalf("no file that matches %s contains the marker", filePattern)
	}
	host, err := replication.Open(config)
	if err == nil {
		// An error here is also the fatal one.
		_ = host.StartReplica(testGroup, nil)
		cluster.checkFatalError(host, "corrupt")
	} else if !strings.Contains(err.Error(), "corrupt") {
		t.Errorf("starting returned %v, expected a corruption error", err)
	}
}

// BenchmarkPropose runs three nodes on the real file system, with fsync and TLS.
func BenchmarkPropose(b *testing.B) {
	for _, load := range []struct{ commandBytes, writerCount int }{{64, 1}, {64, 2000}, {1 << 20, 8}} {
		b.Run(fmt.Sprintf("bytes=%d/writers=%d", load.commandBytes, load.writerCount), func(b *testing.B) {
			cluster := newCluster(b, 3, replication.Limits{})
			for _, nodeID := range cluster.listNodeIDs() {
				config := cluster.getConfig(nodeID)
				config.DataDirectory, config.FileSystem, config.Logger = b.TempDir(), nil, slog.New(slog.DiscardHandler)
				testutil.RequireNoError(b,
					replication.InitGroups(config.StorageConfig, map[uint32][]uint64{testGroup: cluster.listNodeIDs()}, nil))
				host, err := replication.Open(config)
				testutil.RequireNoError(b, err)
				cluster.nodes[nodeID].host.Store(host)
				defer cluster.stop(nodeID)
				testutil.RequireNoError(b, host.StartReplica(testGroup, nil))
			}
			leader := cluster.getHost(cluster.waitForLeader())
			command := append([]byte("key="), make([]byte, load.commandBytes-4)...)
			var writers sync.WaitGroup
			var startedCount atomic.Int64
			b.SetBytes(int64(load.commandBytes))
			b.ResetTimer()
			for range load.writerCount {
				writers.Go(func() {
					for startedCount.Add(1) <= int64(b.N) {
						if _, err := leader.Propose(b.Context(), testGroup, command); err != nil {
							b.Error(err)
							return
						}
					}
				})
			}
			writers.Wait()
			b.StopTimer()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "commands/s")
		})
	}
}

func TestCloseAfterDoesNotWaitForCallerAfterStorageFailure(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, smallLimits)
	node := cluster.nodes[1]
	err := node.host.Swap(nil).CloseAfter(func() {
		node.beforeSync.Store(new(func() error { return syscall.ENOSPC }))
		<-t.Context().Done()
	})
	if err == nil || !strings.Contains(err.Error(), syscall.ENOSPC.Error()) {
		t.Errorf("error is %v, expected %v", err, syscall.ENOSPC)
	}
}

// A record that followed the deletion of its group would not continue the log, and so would stop the node.
func TestDeleteReplicaWaitsForQueuedLogWrite(t *testing.T) {
	t.Parallel()
	const deletedGroup, stepDelay = testGroup + 1, 300 * time.Millisecond
	cluster := newCluster(t, 1, replication.Limits{})
	votersByGroup := map[uint32][]uint64{testGroup: {1}, deletedGroup: {1}}
	testutil.RequireNoError(t, replication.InitGroups(cluster.getStorageConfig(1), votersByGroup, nil))
	cluster.start(1)
	host := cluster.getHost(1)
	testutil.RequireNoError(t, host.StartReplica(deletedGroup, nil))
	cluster.writeKeys(0, 1)
	cluster.waitUntil("deletedGroup has an entry", func() bool {
		_, err := host.Propose(t.Context(), deletedGroup, []byte("key=1"))
		return err == nil
	})

	// The record of testGroup is being written, and that of deletedGroup is in the next batch.
	cluster.nodes[1].logSyncMutex.Lock()
	for _, groupID := range []uint32{testGroup, deletedGroup} {
		host.StartProposal(groupID, []byte("key=2"), time.Time{}, func([]byte, error) {})
		time.Sleep(stepDelay)
	}
	time.AfterFunc(stepDelay, cluster.nodes[1].logSyncMutex.Unlock)
	testutil.RequireNoError(t, host.DeleteReplica(deletedGroup))
	cluster.writeKeys(1, 2)

	cluster.stop(1)
	cluster.start(1)
	cluster.checkKeys(2)
	if groupIDs, err := cluster.getHost(1).ListStoredGroups(); err != nil || len(groupIDs) != 1 {
		t.Errorf("ListStoredGroups returned %v and %v, expected only group %d", groupIDs, err, testGroup)
	}
}

func TestNoReplicaStartsAfterTheStopIsAnnounced(t *testing.T) {
	host, err := replication.Open(newCluster(t, 1, replication.Limits{}).getConfig(1))
	testutil.RequireNoError(t, err)
	defer host.Close()
	host.AnnounceStop(time.Second)
	startErr := host.StartReplica(testGroup, []uint64{1})
	if _, err := host.GetStatus(testGroup); startErr == nil || !errors.Is(err, replication.ErrNoReplica) {
		t.Errorf("StartReplica returned %v and GetStatus %v, expected a refusal and no replica", startErr, err)
	}
}
