package replication_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/internal/replication"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var (
	snapshotMebibytes = flag.Int("snapshot-mib", 256, "size of the key space in BenchmarkSnapshotTransfer")
	snapshotRoundTrip = flag.Duration("snapshot-round-trip", 0, "added round trip in BenchmarkSnapshotTransfer")
)

// BenchmarkSnapshotTransfer copies a key space to an empty node, on real disks.
func BenchmarkSnapshotTransfer(b *testing.B) {
	cluster := newCluster(b, 2, replication.Limits{})
	startHost := func(nodeID uint64) *replication.Host {
		config := cluster.getConfig(nodeID)
		config.DataDirectory, config.FileSystem = b.TempDir(), nil
		if nodeID == 1 {
			testutil.RequireNoError(b, replication.InitGroups(config.StorageConfig, map[uint32][]uint64{testGroup: {1}}, nil))
		}
		host, err := replication.Open(config)
		testutil.RequireNoError(b, err)
		cluster.nodes[nodeID].host.Store(host)
		cluster.nodes[nodeID].sendDelay.Store(int64(*snapshotRoundTrip / 2))
		return host
	}
	testutil.RequireNoError(b, startHost(1).StartReplica(testGroup, nil))
	for index := range *snapshotMebibytes {
		cluster.propose(fmt.Sprintf("%d=%s", index, bytes.Repeat([]byte{byte(index)}, 1<<20)))
	}
	cluster.callLeader(func(ctx context.Context, leader *replication.Host) error { return leader.AddLearner(ctx, testGroup, 2) })
	receiver := startHost(2)
	b.SetBytes(int64(*snapshotMebibytes) << 20)
	for b.Loop() {
		testutil.RequireNoError(b, receiver.DeleteReplica(testGroup))
		testutil.RequireNoError(b, receiver.StartReplica(testGroup, []uint64{1}))
		for cluster.getStatus(2).Counters.SnapshotInstalls == 0 {
			time.Sleep(10 * time.Millisecond)
		}
	}
	cluster.waitForConvergence(1, 2)
}
