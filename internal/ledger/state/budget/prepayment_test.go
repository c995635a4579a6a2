package budget

import (
	"math"
	"math/rand/v2"
	"testing"
)

// Costs are mostly far below the balances, so that prepayments last until their change limit.
func TestPrepaymentsChangeNoResult(t *testing.T) {
	model := &shardModel{shard: newTestShard(t, 0), random: rand.New(rand.NewPCG(5, 0)), caseCounts: map[string]uint64{}}
	model.enrollPatients()
	for step := range 400 {
		model.drawCostUnits = func() uint64 { return 2 }
		if step > 250 {
			model.drawCostUnits = func() uint64 { return []uint64{0, 1, 1, 1, 2, 2, 3, 40, math.MaxUint64/32 + 1}[model.random.IntN(9)] }
		}
		if len(model.holds) > model.random.IntN(12) {
			model.settleHold()
		} else {
			model.reserveBudget()
		}
		if prepaid := model.shard.prepayments[0]; prepaid != nil && len(prepaid.changes) == getChangeLimit(0) {
			model.caseCounts["change limit"]++
		}
		if step%8 == 0 {
			model.compareBalances(step)
		}
	}
	model.shard.restart()
	model.compareBalances(400)
	if model.caseCounts["change limit"] == 0 {
		t.Error("no prepayment reached its change limit")
	}
}

func TestPrepaidPatientsSpendExactlyTheirAllowance(t *testing.T) {
	var slots []uint32
	for slot := range uint32(DefaultMinDeferredCount) {
		slots = append(slots, slot)
	}
	for name, named := range map[string][]uint32{"small debit": slots[:3], "large debit": slots} {
		for costUnits, expectedUnits := range map[uint64]uint64{31: 68, 32: 67, 99: 0, 100: 99, 0: 99} {
			shard := newTestShard(t, len(slots))
			shard.mustApply(makeReserve(0, 1, makeSet(slots...)))
			if shard.prepayments[0] == nil {
				t.Fatal("the first debit started no prepayment")
			}
			isAdmitted := len(shard.mustApply(makeReserve(1, costUnits, makeSet(named...))).AdmittedPatientSet) > 0
			for _, slot := range named {
				units := shard.queryBalance("", int(slot)).Balance.RemainingUnits
				if units != expectedUnits || isAdmitted != (expectedUnits < 99) {
					t.Fatalf("%s of %d: admitted is %t, and slot %d has %d units, expected %d",
						name, costUnits, isAdmitted, slot, units, expectedUnits)
				}
			}
		}
	}
}
