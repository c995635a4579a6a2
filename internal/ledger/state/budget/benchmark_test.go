package budget

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ops/memory"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// BenchmarkRound reserves and settles one shard's part of a study's rounds of 3M patients, of whom a tenth change
// in each round, 6% have no budget left and 2.5% are uncharged. Run it for a multiple of pageFoldInterval rounds.
func BenchmarkRound(b *testing.B) {
	for _, size := range []struct{ patientCount, shardCount int }{{14e6, 16}, {140e6, 78}} {
		for _, storesDelta := range []bool{false, true} {
			b.Run(fmt.Sprintf("patients=%d/stores_delta=%v", size.patientCount, storesDelta), func(b *testing.B) {
				benchmarkRounds(b, size.patientCount/size.shardCount, 3e6/size.shardCount, storesDelta)
			})
		}
	}
}

// countingStore counts the bytes of the values that are set.
type countingStore struct {
	statestore.Store
	writtenBytes int
}

func (store *countingStore) Set(key, value []byte) {
	store.writtenBytes += len(value)
	store.Store.Set(key, value)
}

func benchmarkRounds(b *testing.B, slotCount, cohortSize int, storesDelta bool) {
	const capacityUnits = 1 << 60
	shard, random := &testShard{t: b, store: statestore.MemoryStore{}}, rand.New(rand.NewPCG(1, 2))
	shard.open()
	store := &countingStore{Store: shard.store}
	shard.Shard.store = store
	shard.AdviseColumns = func(balances []uint64, policyIDs []uint8) {
		memory.MoveToHugePages(balances)
		memory.MoveToHugePages(policyIDs)
	}
	priorSpendUnits, order := make([]uint64, slotCount), random.Perm(slotCount)
	for _, slot := range random.Perm(slotCount)[:slotCount*6/100] {
		priorSpendUnits[slot] = capacityUnits
	}
	policy := &pomonav1.Policy{Id: 1, CapacityUnits: capacityUnits}
	shard.mustApply(makeEnroll("", policy, makeRange(slotCount), priorSpendUnits))
	previous, commandBytes := &statev1.ShardResult{}, 0
	var settleTimes []time.Duration
	for sequence := uint64(0); b.Loop(); sequence++ {
		b.StopTimer()
		var named, uncharged []uint32
		for offset := range cohortSize {
			slot := order[(int(sequence)*cohortSize/10+offset)%slotCount]
			if named = append(named, uint32(slot)); priorSpendUnits[slot] == 0 && random.IntN(40) == 0 {
				uncharged = append(uncharged, uint32(slot))
			}
		}
		reserve := makeReserve(sequence, 25e9, makeSet(named...))
		if reserve.GetReserve().Study = "sepsis"; storesDelta {
			convertToDelta(reserve, previous)
		}
		charge := makeCharge(sequence, 19e9+random.Uint64N(1e9), makeSet(uncharged...))
		encodedReserve := statestore.Marshal(reserve)
		encodedSettle := statestore.Marshal(makeSettle(sequence, sequence+1, charge))
		commandBytes += len(encodedReserve) + len(encodedSettle)
		b.StartTimer()
		previous = shard.decodeResult(shard.Apply(encodedReserve))
		startTime := time.Now()
		shard.Apply(encodedSettle)
		settleTimes = append(settleTimes, time.Since(startTime))
	}
	slices.Sort(settleTimes)
	b.ReportMetric(float64(settleTimes[b.N*99/100].Microseconds()), "settle-p99-µs")
	b.ReportMetric(float64(commandBytes/b.N), "log-bytes/op")
	b.ReportMetric(float64(store.writtenBytes/b.N), "stored-bytes/op")
}
