package replication_test

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pomona-consortium/pomona/internal/replication"
	"github.com/pomona-consortium/pomona/internal/replication/raftlog"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func (cluster *testCluster) commitMark(host *replication.Host) (archivedIndex uint64) {
	archivedIndex = host.GetAppliedIndex(testGroup)
	cluster.waitUntil("the mark is applied", func() bool {
		mark, _, _ := host.GetArchiveState(testGroup)
		if mark.Index < archivedIndex {
			host.StartArchiveMark(testGroup, archivedIndex)
		}
		return mark.Index == archivedIndex
	})
	return archivedIndex
}

func TestMarksAreReadFromTheLogAndTheCheckpointOfADisk(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, smallLimits)
	cluster.writeKeys(0, 5)
	checkpointIndex := cluster.commitMark(cluster.getHost(1))
	// These are 8 times the checkpoint limit.
	cluster.writeKeys(5, 105)
	cluster.callLeader(func(ctx context.Context, leader *replication.Host) error {
		_, err := leader.Query(ctx, testGroup, nil)
		return err
	})
	lastIndex := cluster.commitMark(cluster.getHost(1))
	isLogSegment := func(name string) bool { return strings.HasSuffix(name, raftlog.FileSuffix) }
	readIndex := func(disk *vfs.MemFS, isLost func(name string) bool) (uint64, error) {
		for _, name := range testutil.Must(disk.List("data")) {
			if isLost(name) {
				testutil.RequireNoError(t, disk.Remove(disk.PathJoin("data", name)))
			}
		}
		listing := disk.String()
		indexes, err := replication.ReadArchivedIndexes(disk, "data")
		if disk.String() != listing {
			t.Errorf("the files are\n%s\nexpected them unchanged:\n%s", disk, listing)
		}
		return indexes[testGroup], err
	}
	if index, err := readIndex(cluster.copyDisk(1), func(string) bool { return false }); index != lastIndex || err != nil {
		t.Errorf("index is %d with error %v, expected %d", index, err, lastIndex)
	}
	// A checkpoint that is still due may take the last mark out of the log.
	markIndexes := []uint64{checkpointIndex, lastIndex}
	cluster.waitUntil("the log has the last mark", func() bool {
		index, err := readIndex(cluster.copyDisk(1), func(name string) bool { return strings.HasPrefix(name, "MANIFEST") })
		if index != lastIndex && index != 0 || err == nil {
			t.Fatalf("without the checkpoints, index is %d with error %v, expected %d or 0, and an error", index, err, lastIndex)
		}
		if index == 0 {
			cluster.writeKeys(0, 1)
			lastIndex = cluster.commitMark(cluster.getHost(1))
			markIndexes = append(markIndexes, lastIndex)
		}
		return index > 0
	})
	cluster.waitUntil("a checkpoint has a mark", func() bool {
		index, err := readIndex(cluster.copyDisk(1), isLogSegment)
		return err != nil && slices.Contains(markIndexes, index)
	})
}
