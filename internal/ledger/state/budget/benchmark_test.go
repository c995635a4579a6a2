package budget

import (
	"math/rand/v2"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// BenchmarkBalancePasses applies a round of 3M of 14M patients, of whom 6% have no room, to
// four shards: the reservation, the refund of the excess, and the release of 5%.
func BenchmarkBalancePasses(b *testing.B) {
	const shardCount, slotCount = 4, 3_500_000
	random := rand.New(rand.NewPCG(1, 0))
	var shards [shardCount]Shard
	named, admitted, uncharged := patient.NewSet(), patient.NewSet(), patient.NewSet()
	for index := range shards {
		shards[index].policyIDs, shards[index].remainingUnits = make([]uint8, slotCount), make([]uint64, slotCount)
		shards[index].withExcess = patient.NewSet()
	}
	for slot := range uint32(slotCount) {
		hasRoom, isNamed := random.IntN(100) >= 6, random.IntN(14) < 3
		for index := range shards {
			if shards[index].policyIDs[slot] = 1; hasRoom {
				shards[index].remainingUnits[slot] = 1 << 60
			}
		}
		if isNamed {
			if named.Add(slot); hasRoom {
				if admitted.Add(slot); random.IntN(20) == 0 {
					uncharged.Add(slot)
				}
			}
		}
	}
	packedNamed, packedUncharged := patient.PackSet(named), patient.PackSet(uncharged)
	held := newHold(&statev1.Reserve{CostUnits: []uint64{0, 10}}, patient.PackSet(admitted))
	for name, run := range map[string]func(*Shard){
		"debit":  func(shard *Shard) { shard.debit(packedNamed, held.record.CostUnits) },
		"refund": func(shard *Shard) { shard.refundHold(held, []uint64{0, 9}, packedUncharged) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				for index := range shards {
					run(&shards[index])
				}
			}
		})
	}
}
