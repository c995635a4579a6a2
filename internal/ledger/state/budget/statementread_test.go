package budget

import (
	"bytes"
	"fmt"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// A read whose cost grows with the rounds lowers the ledger's capacity while studies run.
func TestStatementDoesNotAllocateForEachRound(t *testing.T) {
	shard := newWideShard(t, 2*blockSlotCount)
	const roundCount = pageFoldInterval/2 - 1
	for sequence := range uint64(roundCount) {
		shard.mustApply(makeRoundReserve("a", sequence, 7, nil, 0, blockSlotCount))
		shard.mustApply(makeSettle(sequence, 0, makeCharge(sequence, 7, nil)))
	}
	allocationCount := testing.AllocsPerRun(10, func() {
		if spend := shard.queryStatement(blockSlotCount).Studies[0]; spend.CommittedUnits != 7*roundCount {
			t.Errorf("the spend is %v, expected 7 units in each of %d rounds", spend, roundCount)
		}
	})
	if allocationCount >= roundCount {
		t.Errorf("a statement takes %v allocations, expected fewer than its %d rounds", allocationCount, roundCount)
	}
}

func TestStatementOfAnUnchargedPatientReadsNoStudy(t *testing.T) {
	shard := newWideShard(t, 2)
	for sequence := range uint64(maxStatementReadBytes/minStudyReadBytes + 1) {
		shard.mustApply(makeRoundReserve(fmt.Sprint(sequence), sequence, 1, nil, 0))
		shard.mustApply(makeSettle(sequence, 0, makeCharge(sequence, 1, nil)))
	}
	for slot, expectedUnreadCount := range []int{1, 0} {
		balance := shard.getBalance(&statev1.GetBalance{TokenDigest: makeDigests([]int{slot}), IncludeStatement: true}).Balance
		if len(balance.UnreadStudies) != expectedUnreadCount || balance.Statement == nil {
			t.Errorf("slot %d has the balance %v, expected a statement and %d unread studies", slot, balance, expectedUnreadCount)
		}
	}
}

func FuzzViewRoundCharge(f *testing.F) {
	f.Add([]byte{0x0a, 1, 0x80}, []byte{}, uint64(1)<<40)
	f.Fuzz(func(t *testing.T, admitted, uncharged []byte, costUnits uint64) {
		if view, err := viewRoundCharge(admitted); err == nil {
			_, _ = view.findCostUnits(3) // Arbitrary bytes must not cause a panic.
		}
		record := &statev1.DeltaChargeRecord{CostUnits: []uint64{^costUnits, costUnits}, AdmittedDelta: admitted, UnchargedDelta: uncharged}
		view, err := viewRoundCharge(statestore.Marshal(record))
		actualUnits, costErr := view.findCostUnits(1)
		if err != nil || costErr != nil || actualUnits != costUnits ||
			!bytes.Equal(view.admittedDelta, admitted) || !bytes.Equal(view.unchargedDelta, uncharged) {
			t.Errorf("the view of %v is %v, with errors %v and %v", record, view, err, costErr)
		}
	})
}
