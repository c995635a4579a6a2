package replication_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pomona-consortium/pomona/internal/replication"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// With frequentHashes, one hash covers two of the values that writeKeys writes.
var frequentHashes = replication.Limits{HashInterval: 200 * time.Millisecond, HashTableBytes: 1000}

// corruptState changes a value of one replica behind its state machine.
func (cluster *testCluster) corruptState(nodeID uint64, key, value string) {
	node, corrupted := cluster.nodes[nodeID], make(chan struct{})
	node.beforeApply.Store(new(func() {
		node.beforeApply.Store(nil)
		(*node.store.Load()).Set([]byte("value/"+key), []byte(value))
		close(corrupted)
	}))
	cluster.propose("trigger=1")
	<-corrupted
}

func TestDivergedReplicaStopsUntilItsDiskIsReplaced(t *testing.T) {
	t.Parallel()
	const keyCount = 10
	cluster := startCluster(t, 3, frequentHashes)
	cluster.writeKeys(0, keyCount)
	divergedID := cluster.waitForLeader()
	soundIDs := cluster.listFollowers(divergedID)
	// This is the last key of its table, which only the fifth hash reaches.
	cluster.corruptState(divergedID, "9", "wrong")
	cluster.waitUntil("the replica stops", func() bool { return cluster.getStatus(divergedID).Role == replication.RoleDiverged })
	cluster.checkKeys(keyCount)
	for _, nodeID := range soundIDs {
		cluster.waitUntil("a peer reports the mismatch", func() bool {
			return cluster.getStatus(nodeID).Counters.StateMismatches > 0
		})
	}

	// The stopped replica still answers recovery requests, so the others restart unattended.
	for nodeID := uint64(1); nodeID <= 3; nodeID++ {
		cluster.stop(nodeID)
	}
	for nodeID := uint64(1); nodeID <= 3; nodeID++ {
		cluster.start(nodeID)
	}
	cluster.checkKeys(keyCount)
	err := cluster.getHost(divergedID).ReadLocal(testGroup, func(statestore.StateMachine) {})
	if role := cluster.getStatus(divergedID).Role; role != replication.RoleDiverged || !errors.Is(err, replication.ErrRecovering) {
		t.Fatalf("after a restart the role is %s and a local read returns %v, expected a stopped replica", role, err)
	}

	cluster.stop(divergedID)
	cluster.nodes[divergedID].fileSystem = vfs.NewCrashableMem()
	cluster.start(divergedID)
	cluster.waitForConvergence(1, 2, 3)
}

func TestReplicasWithoutMajorityHashReportAndContinue(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, frequentHashes)
	cluster.corruptState(1, "key", "wrong")
	for nodeID := uint64(1); nodeID <= 2; nodeID++ {
		cluster.waitUntil("three comparisons fail", func() bool { return cluster.getStatus(nodeID).Counters.StateMismatches >= 3 })
		if role := cluster.getStatus(nodeID).Role; role == replication.RoleDiverged {
			t.Errorf("node %d has stopped, although no majority has another hash", nodeID)
		}
	}
}
