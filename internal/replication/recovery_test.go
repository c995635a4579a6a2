package replication_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pomona-consortium/pomona/internal/replication"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestPowerLossOnEveryNodeKeepsAcknowledgedCommands(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, smallLimits)
	cluster.writeKeys(0, 50)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var writers sync.WaitGroup
	var acknowledgedKeys sync.Map
	var acknowledgedCount atomic.Int64
	for writer := range 8 {
		writers.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				key := fmt.Sprintf("writer%d/%d", writer, index)
				if _, leader := cluster.findLeader(testGroup); leader == nil {
					time.Sleep(time.Millisecond)
				} else if _, err := leader.Propose(ctx, testGroup, []byte(key+"=1")); err == nil {
					acknowledgedKeys.Store(key, nil)
					acknowledgedCount.Add(1)
				}
			}
		})
	}
	cluster.waitUntil("the writers have made progress", func() bool { return acknowledgedCount.Load() > 500 })
	cluster.crash(1, 2, 3)
	cancel()
	writers.Wait()
	for nodeID := uint64(1); nodeID <= 3; nodeID++ {
		cluster.start(nodeID)
	}
	cluster.checkKeys(50)
	cluster.callLeader(func(ctx context.Context, leader *replication.Host) error {
		return leader.Read(ctx, testGroup, func(machine statestore.StateMachine) {
			for key := range acknowledgedKeys.Range {
				if machine.Query([]byte(key.(string))) == nil {
					t.Errorf("acknowledged key %s is lost", key)
				}
			}
		})
	})
	cluster.waitForConvergence(1, 2, 3)
}

func TestFollowerWithLostLogRecoversWhileLeaderIsUp(t *testing.T) {
	for _, diskState := range []string{"empty", "old"} {
		t.Run(diskState, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, 3, smallLimits)
			followerID := cluster.listFollowers(cluster.waitForLeader())[0]
			disk := map[string]*vfs.MemFS{"empty": vfs.NewCrashableMem(), "old": cluster.copyDisk(followerID)}[diskState]
			cluster.writeKeys(0, 100)
			cluster.waitForConvergence(1, 2, 3)
			cluster.crash(followerID)
			cluster.nodes[followerID].fileSystem = disk
			cluster.start(followerID)
			cluster.writeKeys(100, 120)
			cluster.waitForConvergence(1, 2, 3)
			if counters := cluster.getStatus(followerID).Counters; counters.SnapshotInstalls == 0 {
				t.Errorf("counters are %+v, expected a snapshot", counters)
			}
		})
	}
}

// Only the leader and the follower that loses its disk have the last commands.
// Without recovery, the two followers would elect a leader and overwrite them.
func TestFollowerWithLostLogWaitsWhileLeaderIsDown(t *testing.T) {
	for _, diskState := range []string{"empty", "old"} {
		t.Run(diskState, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, 3, replication.Limits{})
			leaderID := cluster.waitForLeader()
			followerIDs := cluster.listFollowers(leaderID)
			damagedID, laggingID := followerIDs[0], followerIDs[1]
			disk := map[string]*vfs.MemFS{"empty": vfs.NewCrashableMem(), "old": cluster.copyDisk(damagedID)}[diskState]
			cluster.nodes[laggingID].isIsolated.Store(true)
			cluster.writeKeys(0, 20)
			cluster.crash(leaderID, damagedID)
			cluster.nodes[laggingID].isIsolated.Store(false)
			cluster.nodes[damagedID].fileSystem = disk
			cluster.start(damagedID)
			cluster.waitUntil("only the leader has not replied", func() bool {
				return slices.Equal(cluster.getStatus(damagedID).AwaitedPeers, []uint64{leaderID})
			})
			time.Sleep(2 * time.Second)
			if newLeaderID, _ := cluster.findLeader(testGroup); newLeaderID != 0 {
				t.Fatalf("node %d leads without the committed entries", newLeaderID)
			}
			if err := cluster.getHost(damagedID).ReadLocal(
				testGroup, func(statestore.StateMachine) {},
			); !errors.Is(err, replication.ErrRecovering) {
				t.Errorf("ReadLocal returned %v, expected ErrRecovering", err)
			}
			cluster.start(leaderID)
			cluster.checkKeys(20)
			cluster.waitForConvergence(1, 2, 3)
		})
	}
}

func TestBarrierLetsRecoveryFinishWithoutDeadPeer(t *testing.T) {
	t.Parallel()
	runOnFakeClock(t, 5, smallLimits, func(t *testing.T, cluster *testCluster) {
		cluster.writeKeys(0, 40)
		cluster.crash(4, 5)
		cluster.nodes[4].fileSystem = vfs.NewCrashableMem()
		cluster.start(4)
		cluster.waitForConvergence(1, 2, 3, 4)
		if counters := cluster.getStatus(4).Counters; counters.BarrierRecoveries != 1 {
			t.Errorf("counters are %+v, expected a barrier recovery", counters)
		}
		cluster.crash(1)
		cluster.writeKeys(40, 45)
		cluster.checkKeys(45)
	})
}

func TestExcusedPeerLetsGroupRestartWithoutIt(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, smallLimits)
	cluster.writeKeys(0, 20)
	cluster.crash(1, 2, 3)
	cluster.start(1)
	cluster.start(2)
	for nodeID := uint64(1); nodeID <= 2; nodeID++ {
		cluster.waitUntil("only node 3 has not replied",
			func() bool { return slices.Equal(cluster.getStatus(nodeID).AwaitedPeers, []uint64{3}) })
		testutil.RequireNoError(t, cluster.getHost(nodeID).ExcusePeer(3))
	}
	cluster.checkKeys(20)
	if counters := cluster.getStatus(1).Counters; counters.ExcusedRecoveries != 1 {
		t.Errorf("counters are %+v, expected an excused recovery", counters)
	}
}

func TestEmptyDisksCreateNoGroup(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 3, smallLimits)
	for _, nodeID := range cluster.listNodeIDs() {
		cluster.start(nodeID)
	}
	time.Sleep(2 * time.Second)
	for _, nodeID := range cluster.listNodeIDs() {
		groupIDs, err := cluster.getHost(nodeID).ListStoredGroups()
		if role := cluster.getStatus(nodeID).Role; err != nil || len(groupIDs) != 0 || role != replication.RoleRecovering {
			t.Errorf("node %d is %s and stores groups %v (error %v), expected it to keep recovering", nodeID, role, groupIDs, err)
		}
	}
}

func TestCrashDuringApplyDoesNotDiverge(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, smallLimits)
	cluster.checkCrashesDuringApply(cluster.writeKeys)
}

// checkCrashesDuringApply restarts a follower three times from the disk that it had in the middle of
// applying, and compares state hashes. proposeCommands must propose at least end-start commands.
func (cluster *testCluster) checkCrashesDuringApply(proposeCommands func(start, end int)) {
	for iteration := range 3 {
		followerID := cluster.listFollowers(cluster.waitForLeader())[0]
		follower := cluster.nodes[followerID]
		disks := make(chan *vfs.MemFS, 1)
		applyCount := 0
		follower.beforeApply.Store(new(func() {
			if applyCount++; applyCount == 20+iteration {
				disks <- cluster.copyDisk(followerID)
			}
		}))
		proposeCommands(30*iteration, 30*iteration+30)
		disk := <-disks
		cluster.stop(followerID)
		follower.beforeApply.Store(nil)
		follower.fileSystem = disk
		cluster.start(followerID)
		cluster.waitForConvergence(1, 2, 3)
	}
}

// The group elects a leader and keeps it while no replica can apply its log.
func TestLongUnappliedLogDoesNotStarveHeartbeats(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, replication.Limits{})
	cluster.writeKeys(0, 200)
	cluster.crash(1, 2, 3)
	release := make(chan struct{})
	resume := sync.OnceFunc(func() { close(release) })
	defer resume()
	for nodeID := uint64(1); nodeID <= 3; nodeID++ {
		cluster.nodes[nodeID].beforeApply.Store(new(func() { <-release }))
		cluster.start(nodeID)
	}
	cluster.waitUntil("an entry of the new term is committed", func() bool {
		status := cluster.getStatus(1)
		return status.LeaderID != 0 && status.CommitIndex == status.LastIndex &&
			cluster.getStatus(status.LeaderID).CommitIndex == status.LastIndex
	})
	before := cluster.getStatus(1)
	time.Sleep(3 * time.Second)
	if after := cluster.getStatus(1); after.Leadership != before.Leadership || after.AppliedIndex >= 200 {
		t.Errorf("status changed from %+v to %+v while applying was blocked", before, after)
	}
	resume()
	cluster.checkKeys(200)
}

func TestLaggingFollowerReceivesSnapshotAfterTruncation(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, smallLimits)
	leaderID := cluster.waitForLeader()
	followerID := cluster.listFollowers(leaderID)[0]
	cluster.writeKeys(0, 10)
	cluster.waitForConvergence(1, 2, 3)
	cluster.nodes[followerID].isIsolated.Store(true)
	cluster.propose("3") // The snapshot must remove this key from the follower.
	// The leader keeps eight times CheckpointBytes for a missing voter.
	cluster.writeKeys(10, 200)
	cluster.waitUntil("the leader has truncated what the follower needs", func() bool {
		return cluster.getStatus(cluster.waitForLeader()).FirstIndex > cluster.getStatus(followerID).LastIndex+1
	})
	cluster.nodes[followerID].isIsolated.Store(false)
	cluster.waitForConvergence(1, 2, 3)
	if counters := cluster.getStatus(followerID).Counters; counters.SnapshotInstalls != 1 {
		t.Errorf("counters are %+v, expected one snapshot", counters)
	}
}

func TestDeadVoterIsReplacedLearnerFirst(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, smallLimits)
	cluster.writeKeys(0, 60)
	cluster.crash(3)
	leaderID := cluster.callLeader(
		func(ctx context.Context, leader *replication.Host) error { return leader.AddLearner(ctx, testGroup, 4) })
	leader := cluster.getHost(leaderID)
	if err := leader.PromoteLearner(t.Context(), testGroup, 4); !errors.Is(err, replication.ErrMembershipChange) {
		t.Errorf("promoting a learner that has not started returned %v, expected ErrMembershipChange", err)
	}
	cluster.waitUntil("node 3 is inactive", func() bool { return !cluster.getStatus(leaderID).Followers[1].IsActive })
	if err := leader.RemoveMember(t.Context(), testGroup, 3-leaderID); !errors.Is(err, replication.ErrMembershipChange) {
		t.Errorf("removing the only live follower returned %v, expected ErrMembershipChange", err)
	}
	cluster.start(4)
	cluster.callLeader(func(ctx context.Context, leader *replication.Host) error {
		return leader.PromoteLearner(ctx, testGroup, 4)
	})
	cluster.callLeader(func(ctx context.Context, leader *replication.Host) error {
		return leader.RemoveMember(ctx, testGroup, 3)
	})
	cluster.waitForConvergence(1, 2, 4)

	// A full restart no longer waits for the dead node.
	cluster.crash(1, 2, 4)
	for _, nodeID := range []uint64{1, 2, 4} {
		cluster.start(nodeID)
	}
	cluster.checkKeys(60)
	if voters := cluster.getStatus(cluster.waitForLeader()).Voters; !slices.Equal(voters, []uint64{1, 2, 4}) {
		t.Errorf("voters are %v, expected [1 2 4]", voters)
	}
}

func TestLeaderIsRemovedAndItsReplicaDeleted(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, smallLimits)
	cluster.writeKeys(0, 30)
	removedID := cluster.waitForLeader()
	remainingIDs := cluster.listFollowers(removedID)
	cluster.callLeader(func(ctx context.Context, leader *replication.Host) error {
		return leader.RemoveMember(ctx, testGroup, removedID)
	})
	removed := cluster.getHost(removedID)
	applied, err := removed.WatchApplied(testGroup)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, removed.DeleteReplica(testGroup))
	<-applied
	if groupIDs, err := removed.ListStoredGroups(); err != nil || len(groupIDs) != 0 {
		t.Errorf("stored groups are %v (error %v), expected none", groupIDs, err)
	}
	if _, err := removed.Propose(t.Context(), testGroup, nil); !errors.Is(err, replication.ErrNoReplica) {
		t.Errorf("Propose returned %v, expected ErrNoReplica", err)
	}
	cluster.writeKeys(30, 35)
	cluster.waitForConvergence(remainingIDs...)
}

func TestSoleVoterRestartsOnRealDisk(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 1, smallLimits)
	config := cluster.getConfig(1)
	config.DataDirectory, config.FileSystem = t.TempDir()+"/nested/data", nil
	testutil.RequireNoError(t, replication.InitGroups(config.StorageConfig, map[uint32][]uint64{testGroup: {1}}, nil))
	for iteration := range 3 {
		host, err := replication.Open(config)
		testutil.RequireNoError(t, err)
		cluster.nodes[1].host.Store(host)
		testutil.RequireNoError(t, host.StartReplica(testGroup, nil))
		var count []byte
		cluster.waitUntil("a query succeeds", func() bool {
			count, err = host.Query(t.Context(), testGroup, nil)
			return err == nil
		})
		if expected := strconv.Itoa(20 * iteration); string(count) != expected {
			t.Errorf("command count is %s, expected %s", count, expected)
		}
		cluster.writeKeys(20*iteration, 20*iteration+20)
		cluster.stop(1)
	}
}
