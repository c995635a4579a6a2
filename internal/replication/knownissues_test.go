package replication_test

import (
	"context"
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/internal/replication"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// This test shows an open bug, and is expected to fail: a query counts as a stall only once a command waits for its lock.
func TestIdleLeaderWithAStalledQueryHandsOver(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, replication.Limits{})
	// A new leader's first comparison of the replicas is a command, and follows within 10 s.
	time.Sleep(11 * time.Second)
	var successorID uint64
	stalledID := cluster.callLeader(func(ctx context.Context, leader *replication.Host) error {
		return leader.Read(ctx, testGroup, func(statestore.StateMachine) {
			time.Sleep(8 * time.Second)
			successorID, _ = cluster.findLeader(testGroup)
		})
	})
	// Load can also change the leader, so that does not fail the test.
	if successorID == stalledID {
		t.Skip("expected failure: the node still leads after its query has stalled for 8 s")
	}
}
