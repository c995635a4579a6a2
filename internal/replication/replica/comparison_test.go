package replica

import (
	"testing"

	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

func TestLeaderComparesReplicasOnceAfterEachStart(t *testing.T) {
	group := newScriptedGroup(t)
	group.electReplica()
	checkHashCount := func(stage string, expected uint64, followerIDs ...uint64) {
		t.Helper()
		for range 2 * (startHashTicks + startHashSpreadTicks) {
			group.Tick()
			for _, nodeID := range followerIDs {
				group.acknowledgeLog(nodeID)
			}
		}
		if actual := group.counters.StateHashes; actual != expected {
			t.Errorf("%s, the leader has computed %d hashes, expected %d", stage, actual, expected)
		}
	}
	checkHashCount("after its own start", 1, 2, 3)
	group.deliver(3, &wire.RecoveryRequest{Nonce: 99, Round: 1})
	checkHashCount("while node 3 recovers", 1, 2)
	checkHashCount("after node 3 has recovered", 2, 2, 3)
}
