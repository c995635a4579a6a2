package replication_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/internal/replication"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const slowDelay = 400 * time.Millisecond

// waitForOtherLeader logs how long it took, and returns the new leader.
func (cluster *testCluster) waitForOtherLeader(oldLeaderID uint64) (leaderID uint64) {
	cluster.t.Helper()
	startTime := time.Now()
	cluster.waitUntil("another node leads", func() bool {
		leaderID, _ = cluster.findLeader(testGroup)
		return leaderID != 0 && leaderID != oldLeaderID
	})
	cluster.t.Logf("leadership moved after %v", time.Since(startTime))
	return leaderID
}

func (cluster *testCluster) preferLeader(preferredID uint64) {
	cluster.t.Helper()
	for _, nodeID := range cluster.getStatus(preferredID).Voters {
		testutil.RequireNoError(cluster.t, cluster.getHost(nodeID).SetLeaderRankings(testGroup, []uint64{preferredID}))
	}
}

func TestFollowerRefusesRequestsAndNamesLeader(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, smallLimits)
	leaderID := cluster.waitForLeader()
	follower := cluster.getHost(cluster.listFollowers(leaderID)[0])
	_, proposeErr := follower.Propose(t.Context(), testGroup, []byte("key=value"))
	_, queryErr := follower.Query(t.Context(), testGroup, nil)
	for _, err := range []error{proposeErr, queryErr, follower.AddLearner(t.Context(), testGroup, 4)} {
		if notLeader, isNotLeader := errors.AsType[*replication.NotLeaderError](err); !isNotLeader || notLeader.LeaderID != leaderID {
			t.Errorf("error is %v, expected a NotLeaderError that names node %d", err, leaderID)
		}
	}
}

func TestLeaderCrashElectsSuccessor(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, smallLimits)
	cluster.writeKeys(0, 20)
	leaderID := cluster.waitForLeader()
	_, changed, err := cluster.getHost(cluster.listFollowers(leaderID)[0]).WatchLeadership(testGroup)
	testutil.RequireNoError(t, err)
	cluster.crash(leaderID)
	cluster.waitForOtherLeader(leaderID)
	<-changed
	cluster.checkKeys(20)
}

// The old leader's clock is stopped, so it believes that it leads after the
// others have moved on. A read that trusted that belief would be stale.
func TestPausedLeaderServesNoStaleRead(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, smallLimits)
	cluster.propose("key=old")
	pausedID := cluster.waitForLeader()
	paused := cluster.getHost(pausedID)
	resume := sync.OnceFunc(paused.PauseReplica(testGroup))
	defer resume()
	cluster.nodes[pausedID].isIsolated.Store(true)
	cluster.propose("key=new")
	if leadership, _, err := paused.WatchLeadership(testGroup); err != nil || !leadership.IsLeader {
		t.Fatalf("paused node has leadership %+v (error %v), expected it to believe that it leads", leadership, err)
	}
	resume()
	var requests sync.WaitGroup
	requests.Go(func() {
		if _, err := paused.Propose(t.Context(), testGroup, []byte("key=lost")); !errors.Is(err, replication.ErrOutcomeUnknown) {
			t.Errorf("Propose returned %v, expected ErrOutcomeUnknown", err)
		}
	})
	value, err := paused.Query(t.Context(), testGroup, []byte("key"))
	if _, isNotLeader := errors.AsType[*replication.NotLeaderError](err); !isNotLeader {
		t.Errorf("Query returned %q and error %v, expected a NotLeaderError", value, err)
	}
	requests.Wait()
}

func TestSlowLeaderHandsOverAndReturnsOnlyWhenHealthy(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, smallLimits)
	slowID := cluster.waitForLeader()
	cluster.preferLeader(slowID)
	cluster.nodes[slowID].setDelay(slowDelay)
	cluster.waitForOtherLeader(slowID)
	for deadline := time.Now().Add(4 * time.Second); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		cluster.propose("key=value")
		if cluster.waitForLeader() == slowID {
			t.Fatalf("node %d took leadership back while slow", slowID)
		}
	}
	cluster.nodes[slowID].setDelay(0)
	cluster.waitUntil("the preferred leader leads", func() bool { return cluster.waitForLeader() == slowID })
}

func TestFrequentLeaderChangesDelayThePreferredLeader(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, smallLimits)
	for _, nodeID := range []uint64{1, 2, 3, 1, 2, 3} {
		cluster.callLeader(func(ctx context.Context, leader *replication.Host) error {
			return leader.TransferLeadership(ctx, testGroup, nodeID)
		})
	}
	startTime := time.Now()
	cluster.preferLeader(1)
	cluster.waitUntil("the preferred leader leads", func() bool { return cluster.waitForLeader() == 1 })
	if elapsed, minElapsed := time.Since(startTime), 5*time.Second; elapsed < minElapsed {
		t.Errorf("the preferred leader took over after %v, expected at least %v", elapsed, minElapsed)
	}
}

func TestLeaderWithStalledDiskHandsOver(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, smallLimits)
	stalledID := cluster.waitForLeader()
	release := make(chan struct{})
	cluster.nodes[stalledID].beforeSync.Store(new(func() error {
		<-release
		return nil
	}))
	resume := sync.OnceFunc(func() { close(release) })
	defer resume()
	cluster.waitForOtherLeader(stalledID)
	cluster.writeKeys(0, 10)
	resume()
	cluster.waitForConvergence(1, 2, 3)
}

func TestGroupOfSlowReplicasElectsAndKeepsLeader(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, replication.Limits{})
	for _, node := range cluster.nodes {
		node.setDelay(slowDelay)
		defer node.setDelay(0)
	}
	cluster.writeKeys(0, 1)
	firstLeaderID := cluster.waitForLeader()
	cluster.nodes[firstLeaderID].isIsolated.Store(true)
	cluster.waitForOtherLeader(firstLeaderID)
	leaderID := cluster.waitForLeader()
	before := cluster.getStatus(leaderID).Leadership
	cluster.writeKeys(1, 2)
	if after := cluster.getStatus(leaderID).Leadership; after != before {
		t.Errorf("leadership changed from %+v to %+v", before, after)
	}
}

func TestLeadershipTransferUnderLoadKeepsResultsDistinct(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, replication.Limits{})
	var writers sync.WaitGroup
	var results sync.Map
	ctx, cancel := context.WithCancel(t.Context())
	for range 8 {
		writers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				if _, leader := cluster.findLeader(testGroup); leader != nil {
					if result, err := leader.Propose(t.Context(), testGroup, []byte("key=value")); err == nil {
						if _, isRepeated := results.LoadOrStore(string(result), nil); isRepeated {
							t.Errorf("two proposals have the result %s", result)
						}
					}
				}
			}
		})
	}
	for _, nodeID := range []uint64{1, 2, 3, 1, 2, 3} {
		cluster.callLeader(func(ctx context.Context, leader *replication.Host) error {
			return leader.TransferLeadership(ctx, testGroup, nodeID)
		})
		cluster.writeKeys(0, 5)
	}
	cancel()
	writers.Wait()
	cluster.waitForConvergence(1, 2, 3)
}

func TestIdleLeaderWithAStalledQueryHandsOver(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, replication.Limits{})
	release, stalledIDs := make(chan struct{}), make(chan uint64)
	var query sync.WaitGroup
	defer query.Wait()
	defer close(release)
	query.Go(func() {
		cluster.callLeader(func(ctx context.Context, leader *replication.Host) error {
			return leader.Read(ctx, testGroup, func(statestore.StateMachine) {
				stalledIDs <- testutil.Must(leader.GetStatus(testGroup)).LeaderID
				<-release
			})
		})
	})
	cluster.waitForOtherLeader(<-stalledIDs)
}

func TestSaturatedLeaderMovesToTheNextRanking(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, replication.Limits{})
	for nodeID := uint64(1); nodeID <= 3; nodeID++ {
		testutil.RequireNoError(t, cluster.getHost(nodeID).SetLeaderRankings(testGroup, []uint64{1, 2, 3}, []uint64{3, 2, 1}))
	}
	// These commands are too short for a handover of a slow leader, whose successor would be node 2.
	cluster.nodes[1].beforeApply.Store(new(func() { time.Sleep(800 * time.Millisecond) }))
	cluster.waitUntil("the first node of the first ranking leads", func() bool { return cluster.waitForLeader() == 1 })
	cluster.waitUntil("the first node of the second ranking leads", func() bool {
		cluster.propose("key=value")
		return cluster.waitForLeader() == 3
	})
}
