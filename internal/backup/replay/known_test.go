package replay_test

import (
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/backup/replay"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// This test shows an open bug, and is expected to fail: no log says when a duplicate was suspended. It should bear the bound
// exactly if that was after shard 1's end, because a merge finds an overlap only in spend that both tokens have.
func TestDuplicateBearsTheBoundOnlyIfSuspendedAfterAShardsEnd(t *testing.T) {
	for name, isSuspendedAfterEnd := range map[string]bool{"a later merge omits the overlap": true, "a third token overcharges": false} {
		t.Run(name, func(t *testing.T) {
			lost := newLedger(t)
			shardEnd := lost.getCut()
			person := lost.applyToCatalog(&statev1.RecordMerge{KeptDigest: makeDigest(0, 1), DuplicateDigest: makeDigest(0, 2)}).Person
			for _, suspension := range budget.ListMergeSuspensions(person) {
				lost.applyToShard(0, suspension)
			}
			if !isSuspendedAfterEnd {
				shardEnd = lost.getCut()
				lost.applyToCatalog(&statev1.RecordMerge{KeptDigest: makeDigest(0, 1), DuplicateDigest: makeDigest(1, 1)})
			}
			restored, _ := lost.restoreWithBound(lost.getCut().replaceEnd(shardIDs[1], shardEnd), replay.Bound{AllowanceShare: 0.25})
			units := capacityUnits - restored.getBalance(0, 2).ChargedPriorSpendUnits
			testutil.ExpectFailure(t, (units > 0) != isSuspendedAfterEnd, "the duplicate is charged %d units", units)
		})
	}
}
