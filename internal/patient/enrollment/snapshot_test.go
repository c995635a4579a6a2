package enrollment

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pomona-consortium/pomona/internal/patient"
)

func drawSet(random *rand.Rand, firstIndex, indexCount patient.Index, drawCount int) *patient.Set {
	set := new(patient.Set)
	for range drawCount {
		set.Add(firstIndex + random.Uint32N(indexCount))
	}
	return set
}

func TestSnapshotMatchesItsSetAtEveryDensity(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	const slotCount = 1 << 24
	for range 1000 {
		shardStart := []patient.Index{0, 7, patient.MaxShardCount - 1}[random.IntN(3)] * slotCount
		indexCount := patient.Index(1) << random.IntN(25)
		firstIndex := shardStart + random.Uint32N(3)*(slotCount-indexCount)/2
		set := drawSet(random, firstIndex, indexCount, random.IntN(1<<random.IntN(10)))
		indexes := []patient.Index{shardStart, shardStart + slotCount - 1}
		for _, member := range set.ToArray() {
			indexes = append(indexes, member, member^1, member^(1<<16), member^(1<<random.IntN(24)))
		}
		expected := slices.DeleteFunc(slices.Clone(indexes), set.Contains)
		if actual := newSnapshot(set).appendMisses(nil, indexes); !slices.Equal(actual, expected) {
			t.Fatalf("appendMisses for set %v returned %v, expected %v", set, actual, expected)
		}
	}
}

// The snapshots are those of small hospitals among 140M patients on 16 shards, and exceed the CPU's caches.
func BenchmarkSparseSnapshots(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	const snapshotCount, listLength = 4000, 110
	snapshots, lists := make([]*snapshot, snapshotCount), make([][]patient.Index, 8*snapshotCount)
	for i := range snapshots {
		snapshots[i] = newSnapshot(drawSet(random, 0, 8_750_000, 15_000))
		members := snapshots[i].set.ToArray()
		for list := i; list < len(lists); list += snapshotCount {
			for range listLength {
				lists[list] = append(lists[list], members[random.IntN(len(members))])
			}
			slices.Sort(lists[list])
		}
	}
	for i := 0; b.Loop(); i++ {
		if misses := snapshots[i%snapshotCount].appendMisses(nil, lists[i%len(lists)]); len(misses) != 0 {
			b.Fatalf("appendMisses returned %d misses, expected 0", len(misses))
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*listLength), "ns/patient")
}
