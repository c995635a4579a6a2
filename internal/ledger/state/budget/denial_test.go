package budget

import (
	"math/rand/v2"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// newDenyingShard has holdCount holds of one unit, each on a fifth of the patients who are not exhausted. Nobody has anything
// left, so a round that costs one unit denies all of named.
func newDenyingShard(patientCount, holdCount int, exhaustedFraction float64) (shard *Shard, named []patient.Index, exhaustedCount uint64) {
	shard = testutil.Must(Open(0, statestore.MemoryStore{}))
	shard.remainingUnits, shard.policyIDs = make([]uint64, patientCount), make([]uint8, patientCount)
	shard.priorSpendUnits, shard.policies[0] = make([]uint64, patientCount), &pomonav1.Policy{CapacityUnits: 1000}
	random, held := rand.New(rand.NewPCG(1, 2)), make([][]patient.Index, holdCount)
	for index := range patient.Index(patientCount) {
		if named = append(named, index); random.Float64() < exhaustedFraction {
			// Half of them have spent their last unit on a round.
			shard.priorSpendUnits[index] = 1000 - uint64(index%2)
			exhaustedCount++
			continue
		}
		shard.priorSpendUnits[index] = 1000 - uint64(holdCount+4-int(index%5))/5
		for number := int(index % 5); number < holdCount; number += 5 {
			held[number] = append(held[number], index)
		}
	}
	for number, members := range held {
		record := &statev1.Reserve{Id: &statev1.HoldID{Sequence: uint64(number)}, CostUnits: []uint64{1}}
		shard.holdIndex.addHold(newHold(record, patient.OpenPackedSet(patient.EncodeSet(patient.NewSet(members...)))), &shard.batchBuffer)
	}
	return shard, named, exhaustedCount
}

func TestCountExhaustedIgnoresHolds(t *testing.T) {
	for _, testCase := range []struct {
		patientCount, holdCount int
		exhaustedFraction       float64
		maxError                uint64
	}{{256, 5, 0.3, 0}, {20_000, 150, 0, 0}, {20_000, 150, 1, 0}, {20_000, 150, 0.3, 1500}} {
		shard, denied, expected := newDenyingShard(testCase.patientCount, testCase.holdCount, testCase.exhaustedFraction)
		if count := shard.countExhausted(denied, uint64(len(denied)), []uint64{1}); max(count, expected)-min(count, expected) > testCase.maxError {
			t.Errorf("%+v: count is %d, expected %d", testCase, count, expected)
		}
	}
}

// BenchmarkCountExhausted has one of 16 shards of 14 million patients, in a round of 3 million that denies 5%.
func BenchmarkCountExhausted(b *testing.B) {
	shard, named, _ := newDenyingShard(875_000, 100, 0.05)
	var denied []patient.Index
	for _, index := range named {
		if index%5 == 0 && len(shard.holdIndex.listHolds(index)) == 0 {
			denied = append(denied, index)
		}
	}
	for b.Loop() {
		shard.countExhausted(denied, uint64(len(named)/5), []uint64{1})
	}
}
