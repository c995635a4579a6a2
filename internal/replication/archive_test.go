package replication_test

import (
	"context"
	"testing"

	"github.com/pomona-consortium/pomona/internal/replication"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// countLoggedCommands reads the leader's log after its mark.
func (cluster *testCluster) countLoggedCommands() (commandCount int, isDropped bool) {
	cluster.callLeader(func(ctx context.Context, leader *replication.Host) (err error) {
		if _, err := leader.Query(ctx, testGroup, nil); err != nil {
			return err
		}
		mark, _, _ := leader.GetArchiveState(testGroup)
		commandCount = 0
		_, isDropped, err = leader.StartLogRead(ctx, testGroup, mark.Index).VisitEntries(ctx, func(commands [][]byte) bool {
			commandCount += len(commands)
			return true
		})
		return err
	})
	return commandCount, isDropped
}

func TestEveryReplicaKeepsTheEntriesAfterTheArchiveMarkWithinABound(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, smallLimits)
	cluster.writeKeys(0, 20)
	var proposedIndex uint64
	cluster.waitUntil("a mark covers the log", func() bool {
		_, leader := cluster.findLeader(testGroup)
		if leader == nil {
			return false
		}
		mark, _, _ := leader.GetArchiveState(testGroup)
		appliedIndex := leader.GetAppliedIndex(testGroup)
		isCovered := mark.Index > 0 && mark.CoveredIndex >= appliedIndex
		// A second mark in flight would follow the first, which would then not be the last entry.
		if !isCovered && appliedIndex > proposedIndex {
			proposedIndex = appliedIndex
			leader.StartArchiveMark(testGroup, appliedIndex)
		}
		return isCovered
	})

	// These are 8 times the checkpoint limit. Without a mark, the log keeps 2 times.
	cluster.writeKeys(20, 120)
	cluster.waitForConvergence(1, 2, 3)
	cluster.crash(1, 2, 3)
	for _, nodeID := range cluster.listNodeIDs() {
		cluster.start(nodeID)
	}
	if commandCount, isDropped := cluster.countLoggedCommands(); isDropped || commandCount < 100 {
		t.Errorf("the log has %d commands after the mark, and isDropped is %v; expected at least 100", commandCount, isDropped)
	}
	cluster.callLeader(func(ctx context.Context, leader *replication.Host) error {
		return leader.ExportKeySpace(ctx, testGroup, func(page []replication.Pair) error {
			if page[0].Key[0] == '#' {
				t.Errorf("the export has the key %q", page[0].Key)
			}
			return nil
		})
	})

	cluster.writeKeys(120, 500)
	testutil.WaitUntil(t, "the log drops the entries past its bound", func() bool {
		_, isDropped := cluster.countLoggedCommands()
		return isDropped
	})
}
