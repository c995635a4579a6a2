package patient

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// drawSet returns about fraction of the indexes in blockCount blocks.
func drawSet(random *rand.Rand, blockCount int, fraction float64) *Set {
	set := NewSet()
	for index := range Index(blockCount * BlockSlotCount) {
		if random.Float64() < fraction {
			set.Add(index)
		}
	}
	return set
}

// drawSuccessor replaces about churn of the members of a drawSet result.
func drawSuccessor(random *rand.Rand, base *Set, blockCount int, fraction, churn float64) *Set {
	set := base.Clone()
	set.AndNot(drawSet(random, blockCount, churn))
	set.Or(drawSet(random, blockCount, fraction*churn/(1-fraction+fraction*churn)))
	return set
}

func TestDeltaRestoresEveryKindOfContainer(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	runs := NewSet(0, 2*BlockSlotCount-1)
	runs.AddRange(100, BlockSlotCount+5000)
	runs.RunOptimize()
	sets := []*Set{NewSet(), NewSet(0), NewSet(BlockSlotCount-1, 1<<32-1), runs}
	for _, fraction := range []float64{0.0001, 0.02, 0.0625, 0.125, 0.3, 1} {
		set := drawSet(random, 2, fraction)
		sets = append(sets, set, drawSuccessor(random, set, 2, fraction, 0.1))
	}
	for baseIndex, base := range sets {
		for setIndex, set := range sets {
			restored, err := ApplyDelta(PackSet(base), EncodeDelta(PackSet(base), PackSet(set)))
			if err != nil {
				t.Fatalf("base %d, set %d: %v", baseIndex, setIndex, err)
			}
			if decoded, err := DecodeSet(restored.Encode()); err != nil || !decoded.Equals(set) {
				t.Errorf("base %d, set %d: the restored set differs, error %v", baseIndex, setIndex, err)
			}
		}
	}
}

func TestHasOffsetMatchesTheMembers(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, fraction := range []float64{0, 0.001, 0.05, 0.5} {
		set := drawSet(random, 1, fraction)
		set.Add(BlockSlotCount - 1)
		block := DeltaBlock(EncodeDelta(PackedSet{}, PackSet(set)))
		for index := range Index(BlockSlotCount) {
			if block.HasOffset(uint16(index)) != set.Contains(index) {
				t.Fatalf("fraction %v: HasOffset(%d) is %v", fraction, index, !set.Contains(index))
			}
		}
	}
}

var deltaCases = []struct{ fraction, churn, maxBitsPerMember float64 }{
	{3.0 / 14, 0.1, 1.4}, {3.0 / 14, 1, 4.8}, {3.0 / 140, 0.1, 2.1}, {3.0 / 140, 1, 7.6},
}

func TestDeltaSize(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for _, testCase := range deltaCases {
		base := drawSet(random, 4, testCase.fraction)
		set := drawSuccessor(random, base, 4, testCase.fraction, testCase.churn)
		bitsPerMember := 8 * float64(len(EncodeDelta(PackSet(base), PackSet(set)))) / float64(set.GetCardinality())
		if bitsPerMember > testCase.maxBitsPerMember {
			t.Errorf("%+v: the delta has %.2f bits for each member", testCase, bitsPerMember)
		}
	}
}

func FuzzApplyDelta(f *testing.F) {
	random := rand.New(rand.NewPCG(7, 8))
	base := drawSet(random, 1, 0.1)
	base.AddMany([]Index{BlockSlotCount, BlockSlotCount + 7, BlockSlotCount + 9})
	packedBase := PackSet(base)
	base.Remove(BlockSlotCount + 7)
	f.Add(EncodeDelta(packedBase, PackSet(drawSuccessor(random, base, 1, 0.1, 0.001))))
	f.Add([]byte{0, 0, 2, 0, 0xff, 0xff, 0, 0, 3})
	f.Fuzz(func(t *testing.T, delta []byte) {
		set, err := ApplyDelta(packedBase, delta)
		if err != nil {
			return
		}
		if _, err := ParsePackedSet(set.Encode()); err != nil {
			t.Fatalf("ApplyDelta returned an invalid set: %v", err)
		}
		blocks, _ := SplitDelta(delta)
		for _, block := range blocks {
			offsets, err := block.AppendOffsets(nil)
			if err != nil || slices.ContainsFunc(offsets, func(offset uint16) bool { return !block.HasOffset(offset) }) {
				t.Fatalf("HasOffset misses an offset of block %d, error %v", block.getKey(), err)
			}
		}
	})
}

// BenchmarkDelta codes a sixteenth of a round of 3M patients.
func BenchmarkDelta(b *testing.B) {
	random := rand.New(rand.NewPCG(9, 10))
	for _, testCase := range deltaCases {
		blockCount := int(3e6 / 16 / testCase.fraction / BlockSlotCount)
		drawn := drawSet(random, blockCount, testCase.fraction)
		base, set := PackSet(drawn), PackSet(drawSuccessor(random, drawn, blockCount, testCase.fraction, testCase.churn))
		delta, name := EncodeDelta(base, set), fmt.Sprintf("fraction=%.3f/churn=%v/", testCase.fraction, testCase.churn)
		b.Run(name+"encode", func(b *testing.B) {
			for b.Loop() {
				EncodeDelta(base, set)
			}
			b.ReportMetric(float64(len(delta)), "bytes")
		})
		b.Run(name+"apply", func(b *testing.B) {
			for b.Loop() {
				if _, err := ApplyDelta(base, delta); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestReduceDeltaEqualsEncodeDelta(t *testing.T) {
	random := rand.New(rand.NewPCG(11, 12))
	for _, fraction := range []float64{0.0001, 0.02, 0.0625, 0.2} {
		for _, churn := range []float64{0, 0.1, 0.45, 1} {
			for _, removedFraction := range []float64{0, 0.05, 0.6, 1} {
				drawn := drawSet(random, 3, fraction)
				base, superset := PackSet(drawn), PackSet(drawSuccessor(random, drawn, 3, fraction, churn))
				removed := superset.ListCommonMembers(drawSet(random, 2, removedFraction))
				set := OpenPackedSet(superset.EncodeWithout(removed))
				if !bytes.Equal(ReduceDelta(base, set, EncodeDelta(base, superset), removed), EncodeDelta(base, set)) {
					t.Errorf("the deltas differ for fraction %v, churn %v and removedFraction %v", fraction, churn, removedFraction)
				}
			}
		}
	}
}
