package admission

import (
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/replication"
)

func TestShardWithSlowFollowersIsNotTheNodesBacklog(t *testing.T) {
	shard, decisionGroup := sharding.MakeShardID(3), sharding.MakeDecisionGroupID(1)
	for name, testCase := range map[string]struct {
		slowGroup   sharding.GroupID
		otherVoters []uint64
		// In each second, the other group appends and commits these numbers of entries.
		appendedCount, committedCount uint64
		expectedDelay                 time.Duration
	}{
		"other followers are prompt": {shard, []uint64{1, 2, 3}, 1, 1, 0},
		"same followers":             {shard, []uint64{1, 4, 5}, 1, 1, 4 * time.Second},
		"other group is idle":        {shard, []uint64{1, 2, 3}, 0, 0, 4 * time.Second},
		"other group is delayed":     {shard, []uint64{1, 2, 3}, 2, 1, 4 * time.Second},
		"slow decision group":        {decisionGroup, []uint64{1, 2, 3}, 1, 1, 0},
	} {
		var meter logMeter
		var delay time.Duration
		for second := range uint64(5) {
			statuses := make([]replication.Status, 2)
			slow, other := &statuses[0], &statuses[1]
			slow.GroupID, slow.IsLeader, slow.Voters = uint32(testCase.slowGroup), true, []uint64{1, 4, 5}
			slow.LastIndex, slow.CommitIndex = 2, 1
			other.GroupID, other.IsLeader, other.Voters = uint32(sharding.MakeDecisionGroupID(0)), true, testCase.otherVoters
			other.LastIndex, other.CommitIndex = 1+second*testCase.appendedCount, 1+second*testCase.committedCount
			delay, _ = meter.measureDelays(statuses, time.Unix(int64(second), 0))
		}
		if delay != testCase.expectedDelay {
			t.Errorf("%s: the commit delay is %s, expected %s", name, delay, testCase.expectedDelay)
		}
	}
}

func TestSlowWritesWithFastSyncsAreADiskBottleneck(t *testing.T) {
	for writeDelay, expected := range map[time.Duration]pomonav1.Resource{
		10 * time.Millisecond: pomonav1.Resource_RESOURCE_NETWORK,
		time.Second:           pomonav1.Resource_RESOURCE_DISK,
	} {
		backlog := Backlog{CommitDelay: 2 * time.Second, SyncDelay: time.Millisecond, WriteDelay: writeDelay}
		if resource, _ := backlog.findBottleneck(); resource != expected {
			t.Errorf("WriteDelay %s: the bottleneck is %s, expected %s", writeDelay, resource, expected)
		}
	}
}
