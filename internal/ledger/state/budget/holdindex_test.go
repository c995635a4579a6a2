package budget

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
)

// reserveRandomly takes holdCount holds of up to maxCohortSize patients, and returns the slots of each.
func (shard *testShard) reserveRandomly(holdCount, maxCohortSize int) (slotsBySequence [][]uint32) {
	random := rand.New(rand.NewPCG(1, 0))
	for sequence := range holdCount {
		slots := make([]uint32, 1+random.IntN(maxCohortSize))
		for index := range slots {
			slots[index] = uint32(random.IntN(len(shard.remainingUnits)))
		}
		admitted := shard.mustApply(makeReserve(uint64(sequence), 1, makeSet(slots...))).AdmittedPatientSet
		if !slices.Equal(admitted, makeSet(slots...)) {
			shard.t.Fatalf("hold %d denied a patient", sequence)
		}
		slotsBySequence = append(slotsBySequence, slots)
	}
	return slotsBySequence
}

func TestBalanceListsExactlyThePatientsHoldsInOrder(t *testing.T) {
	const patientCount = 1000
	shard := newTestShard(t, patientCount)
	slotsBySequence := shard.reserveRandomly(60, 2*maxFilteredCount)
	for position, sequence := range []uint64{59, 0, 30, 58, 1} {
		shard.mustApply(makeSettle(uint64(position), 0, &statev1.ShardDecision{Sequence: sequence}))
		if slotsBySequence[sequence] = nil; position == 2 {
			shard.restart()
		}
		for slot := range uint32(patientCount) {
			var actual, expected []uint64
			for _, held := range shard.queryBalance("", int(slot)).Balance.Holds {
				actual = append(actual, held.Id.Sequence)
			}
			for sequence, slots := range slotsBySequence {
				if slices.Contains(slots, slot) {
					expected = append(expected, uint64(sequence))
				}
			}
			if !slices.Equal(actual, expected) {
				t.Fatalf("slot %d has holds %v after %d settlements, expected %v", slot, actual, position+1, expected)
			}
		}
	}
}

func BenchmarkGetBalance(b *testing.B) {
	const patientCount = 20_000
	for _, maxCohortSize := range []int{2, 50} {
		b.Run(fmt.Sprint("holds=1000/max_cohort_size=", maxCohortSize), func(b *testing.B) {
			shard := newTestShard(b, patientCount)
			shard.reserveRandomly(1000, maxCohortSize)
			for iteration := 0; b.Loop(); iteration++ {
				shard.queryBalance("", iteration%patientCount)
			}
		})
	}
}
