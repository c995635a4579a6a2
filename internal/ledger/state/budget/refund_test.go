package budget

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// Dense and sparse holds alternate, and each reserves so much that it fits only after the earlier refunds.
func TestEachRefundIsAvailableToTheNextHold(t *testing.T) {
	const patientCount = blockSlotCount + 10_000
	shard, random := newTestShard(t, patientCount), rand.New(rand.NewPCG(1, 2))
	expected := slices.Repeat([]uint64{100}, patientCount)
	for sequence := range uint64(120) {
		reservedUnits, actualUnits := 60+random.Uint64N(30), 1+random.Uint64N(2)
		fractions := []float64{0, 0.002, 0.7}
		blockFractions := [2]float64{fractions[random.IntN(3)], fractions[random.IntN(3)]}
		var named, admitted, uncharged []uint32
		for slot := range uint32(patientCount) {
			if random.Float64() >= blockFractions[slot/blockSlotCount] {
				continue
			}
			if named = append(named, slot); expected[slot] < reservedUnits {
				continue
			}
			if admitted = append(admitted, slot); random.IntN(3) == 0 {
				uncharged = append(uncharged, slot)
			} else {
				expected[slot] -= actualUnits
			}
		}
		result := shard.mustApply(makeReserve(sequence, reservedUnits, makeSet(named...)))
		if !bytes.Equal(result.AdmittedPatientSet, makeSet(admitted...)) {
			t.Fatalf("hold %d admits other patients than the %d with enough budget", sequence, len(admitted))
		}
		shard.mustApply(makeSettle(sequence, 0, makeCharge(sequence, actualUnits, makeSet(uncharged...))))
		if sequence%16 == 0 {
			shard.restart()
		}

		firstSlot := random.IntN(patientCount - 20_000)
		budgets := shard.listBudgets(&pomonav1.ListBudgetsRequest{FirstSlot: uint32(firstSlot), SlotCount: 20_000}).Budgets
		if !slices.Equal(budgets.RemainingUnits, expected[firstSlot:][:20_000]) {
			t.Fatalf("after hold %d, the listed balances differ from the expected ones", sequence)
		}
		for slot := firstSlot; slot < patientCount; slot += 1000 {
			if units := shard.queryBalance("", slot).Balance.RemainingUnits; units != expected[slot] {
				t.Fatalf("after hold %d, slot %d has %d units, expected %d", sequence, slot, units, expected[slot])
			}
		}
		var expectedCounts [HistogramBinCount]uint64
		for _, units := range expected {
			expectedCounts[min(units, HistogramBinCount-1)]++
		}
		histograms := shard.getAllowanceHistogram(&pomonav1.GetAllowanceHistogramRequest{}).AllowanceHistograms
		if counts := histograms.Histograms[0].PatientCounts; !slices.Equal(counts, expectedCounts[:]) {
			t.Fatalf("after hold %d, patient_counts is %v, expected %v", sequence, counts, expectedCounts)
		}
	}
}

func TestPriorSpendIsChargedFromPrepaidUnits(t *testing.T) {
	shard := newTestShard(t, 1)
	shard.MinDeferredCount = 1
	shard.mustApply(makeReserve(0, 3, makeSet(0)))
	enroll := makeEnroll("north", testPolicy, []int{0}, []uint64{90})
	enroll.GetEnroll().MergesPriorSpend = true
	shard.mustApply(enroll)
	shard.mustApply(makeReserve(1, 8, makeSet(0)))
	if balance := shard.queryBalance("", 0).Balance; balance.RemainingUnits != 7 || balance.ExcessPriorSpendUnits != 0 {
		t.Errorf("the balance is %v, expected 7 units and no excess", balance)
	}
}

func TestPriorSpendIsChargedFromADenseRefund(t *testing.T) {
	const patientCount = 5000
	shard := newTestShard(t, patientCount)
	declarePriorSpend := func(number int) {
		enroll := makeEnroll("north", testPolicy, []int{number}, []uint64{50})
		enroll.GetEnroll().MergesPriorSpend = true
		shard.mustApply(enroll)
	}
	var slots []uint32
	for slot := range uint32(patientCount) {
		slots = append(slots, slot)
	}
	shard.mustApply(makeReserve(0, 80, makeSet(slots...)))
	declarePriorSpend(0)
	shard.mustApply(makeSettle(0, 0, makeCharge(0, 10, nil)))
	shard.mustApply(makeReserve(1, 80, makeSet(slots...)))
	shard.mustApply(makeSettle(1, 0, makeCharge(1, 10, nil)))
	declarePriorSpend(1)
	for number, expectedUnits := range []uint64{40, 30, 80} {
		balance := shard.queryBalance("", number).Balance
		if balance.RemainingUnits != expectedUnits || balance.ExcessPriorSpendUnits != 0 {
			t.Errorf("patient %d has the balance %v, expected %d units and no excess", number, balance, expectedUnits)
		}
	}
}
