package budget

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ops/memory"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// BenchmarkRound reserves and settles one shard's part of rounds of 3M patients, of whom a tenth change from one round of a
// study to the next, 6% are denied and 2.5% are not charged. Several studies' rounds overlap. Each command is applied to
// as many replicas as a node has shards, so that it finds the caches as it would there. Folds start after 512 rounds.
func BenchmarkRound(b *testing.B) {
	for _, size := range []struct{ patientCount, shardCount int }{{14e6, 16}, {140e6, 78}} {
		b.Run(fmt.Sprint("patients=", size.patientCount), func(b *testing.B) { benchmarkRounds(b, size.patientCount, size.shardCount) })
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

func benchmarkRounds(b *testing.B, patientCount, shardCount int) {
	const capacityUnits, studyCount, replicaCount = 1 << 60, 8, 16
	slotCount, cohortSize := patientCount/shardCount, 3_000_000/shardCount
	leader, random := &testShard{t: b, store: statestore.MemoryStore{}}, rand.New(rand.NewPCG(1, 2))
	leader.open()
	priorSpendUnits, order := make([]uint64, slotCount), random.Perm(slotCount)
	for _, slot := range random.Perm(slotCount)[:slotCount*6/100] {
		priorSpendUnits[slot] = capacityUnits
	}
	leader.mustApply(makeEnroll("", &pomonav1.Policy{Id: 1, CapacityUnits: capacityUnits}, makeRange(slotCount), priorSpendUnits))
	leader.Flush()
	var replicas [replicaCount]*testShard
	for index := range replicas {
		replicas[index] = &testShard{t: b, store: maps.Clone(leader.store)}
		replicas[index].open()
		memory.MoveToHugePages(replicas[index].remainingUnits)
		memory.MoveToHugePages(replicas[index].policyIDs)
	}
	store := &countingStore{Store: leader.store}
	leader.Shard.store = store

	var totalTime time.Duration
	var commandTimes []time.Duration
	commandBytes := 0
	replicateCommand := func(command *statev1.ShardCommand) *statev1.ShardResult {
		encoded := statestore.Marshal(command)
		commandBytes += len(encoded)
		for _, replica := range replicas {
			startTime := time.Now()
			replica.Apply(encoded)
			elapsed := time.Since(startTime)
			totalTime, commandTimes = totalTime+elapsed, append(commandTimes, elapsed)
		}
		return leader.mustApply(command)
	}
	var previous [studyCount]*statev1.ShardResult
	var settlements [studyCount]*statev1.ShardCommand
	for sequence := uint64(0); b.Loop(); sequence++ {
		study := sequence % studyCount
		if settlements[study] != nil {
			replicateCommand(settlements[study])
		}
		named, uncharged := make([]bool, slotCount), make([]bool, slotCount)
		for offset := range cohortSize {
			slot := order[(int(study)*slotCount/studyCount+int(sequence/studyCount)*cohortSize/10+offset)%slotCount]
			named[slot], uncharged[slot] = true, random.IntN(40) == 0 && priorSpendUnits[slot] == 0
		}
		reserve := makeReserve(sequence, 25e9, encodeMarkedSlots(named))
		reserve.GetReserve().Study = fmt.Sprint("study-", study)
		convertToDelta(reserve, cmp.Or(previous[study], &statev1.ShardResult{}))
		previous[study] = replicateCommand(reserve)
		settlements[study] = makeSettle(sequence, sequence+1, makeCharge(sequence, 19e9+random.Uint64N(1e9), encodeMarkedSlots(uncharged)))
	}
	slices.Sort(commandTimes)
	// An operation is one replica of every shard.
	b.ReportMetric(float64(totalTime)*float64(shardCount)/float64(replicaCount*b.N), "ns/op")
	b.ReportMetric(float64(commandTimes[len(commandTimes)*99/100].Microseconds()), "command-p99-µs")
	b.ReportMetric(float64(commandBytes/b.N), "log-bytes/op")
	b.ReportMetric(float64(store.writtenBytes/b.N), "stored-bytes/op")
}

func encodeMarkedSlots(isMember []bool) []byte {
	var slots []uint32
	for slot, isMarked := range isMember {
		if isMarked {
			slots = append(slots, uint32(slot))
		}
	}
	return makeSet(slots...)
}

// BenchmarkEnroll fills one of the consortium's 16 shards.
func BenchmarkEnroll(b *testing.B) {
	command := statestore.Marshal(makeEnroll("", testPolicy, makeRange(875_000), nil))
	for b.Loop() {
		newTestShard(b, 0).Apply(command)
	}
}
