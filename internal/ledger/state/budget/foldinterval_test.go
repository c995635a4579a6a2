package budget

import (
	"testing"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

func TestSmallShardFoldsEveryBlockWithinShortInterval(t *testing.T) {
	shard := newWideShard(t, 3*blockSlotCount)
	for sequence := range uint64(shortFoldInterval) {
		shard.mustApply(makeRoundReserve("a", sequence, 7, nil, 0, blockSlotCount, 2*blockSlotCount))
		shard.mustApply(makeSettle(sequence, 0, makeCharge(sequence, 7, nil)))
	}
	study := proto.CloneOf(shard.studies.Get("a"))
	for block := range uint32(3) {
		if _, found := shard.store.Get(makeStudyKey(totalsPrefix, study, block*blockSlotCount/segmentSlotCount)); !found {
			t.Errorf("block %d has no totals after %d rounds", block, shortFoldInterval)
		}
	}
	// The current interval does not show which rounds were folded under another.
	study.HasShortFoldInterval = false
	if result := shard.queryStudySpends(0, []*statev1.ChargingStudyRecord{study}); result.Error.GetReason() != apierror.Unavailable {
		t.Errorf("a statement that continues across a change of the interval returned %v, expected unavailable", result)
	}
}
