package budget

import (
	"slices"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
)

func TestPendingMergeIsListedAsAHold(t *testing.T) {
	shard := newTestShard(t, 2)
	shard.mustApply(makeReserve(0, 30, makeSet(0, 1)))
	shard.mustApply(makeSettle(0, 1, makeCharge(0, 30, nil)))
	shard.mustApply(makeMergeUpdate(0, &statev1.MergeState{TokenCount: 2}))
	shard.mustApply(makeMergeUpdate(1, &statev1.MergeState{TokenCount: 2, Finished: true, SpendUnits: 200}))
	page := shard.listHospitalBudgets(&statev1.ListHospitalBudgets{Hospital: "north"}).HospitalBudgets
	if !slices.Equal(page.HeldUnits, []uint64{70, 0}) || !slices.Equal(page.RemainingUnits, []uint64{0, 0}) {
		t.Errorf("page is %v, expected no remainder, and 70 held units for only the first patient", page)
	}
}
