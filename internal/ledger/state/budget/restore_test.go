package budget

import (
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestRestatedPriorSpendDoesNotReturnTheGapCharge(t *testing.T) {
	shard, policy := newTestShard(t, 0), &pomonav1.Policy{Name: "first", Order: 4, CapacityUnits: 100}
	shard.mustApply(makeEnroll("north", policy, []int{0, 1}, nil))
	shard.ReplayDeclarations([]Declaration{
		{Digest: patient.Digest(makeDigests([]int{0})), Hospital: "north", Units: 5},
		{Digest: patient.Digest(makeDigests([]int{1})), Hospital: "north", Units: 80, Order: 4},
		{Digest: patient.Digest(makeDigests([]int{2})), Hospital: "north", Units: 7, Order: 4},
	})
	testutil.RequireNoError(t, shard.CoverGap(Gap{
		FirstPolicy: policy, UnitsByPolicy: []uint64{30}, Withdrawn: patient.NewSet(),
		Record: &statev1.GapRecord{UnitsByPolicy: []uint64{40}}, UnrecordedSlotCount: 1,
	}))
	shard.restart()
	shard.expectRemaining(0, 0, 0)

	restatement := makeEnroll("north", policy, []int{0, 1, 2}, []uint64{5, 80, 7})
	restatement.GetEnroll().MergesPriorSpend = true
	shard.mustApply(restatement)
	shard.expectRemaining(100-30-5, 0, 0, 100-40-7)
}
