package patient

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"pgregory.net/rapid"
)

// drawMixedSet returns a set with array, bitmap and run containers on several shards.
func drawMixedSet(random *rand.Rand) *Set {
	set := NewSet()
	for range random.IntN(7) {
		base := MakeIndex([]uint32{0, 1, 2, MaxShardCount - 1}[random.IntN(4)], []uint32{0, 1, 255}[random.IntN(3)]<<keyShift)
		if first := uint64(base) + random.Uint64N(1<<keyShift); random.IntN(4) == 0 {
			set.AddRange(first, first+1+random.Uint64N(uint64(base)+1<<keyShift-first))
			continue
		}
		for range []int{1, 30, 4200, 9000}[random.IntN(4)] {
			set.Add(base + random.Uint32N(1<<keyShift))
		}
	}
	if random.IntN(2) == 0 {
		set.RunOptimize()
	}
	return set
}

// comparePackedSet checks every method that takes one set against the library.
func comparePackedSet(t rapid.TB, packed PackedSet, expected *Set) {
	var members, buffer []Index
	for batch := range packed.IterateBatches(&buffer) {
		members = append(members, batch...)
	}
	if !slices.Equal(members, expected.ToArray()) || packed.CountMembers() != expected.GetCardinality() ||
		packed.IsEmpty() != expected.IsEmpty() {
		t.Fatalf("set has %d members and count %d, expected %d", len(members), packed.CountMembers(), expected.GetCardinality())
	}
	if !packed.IsEmpty() && packed.GetMaximum() != expected.Maximum() {
		t.Fatalf("maximum is %d, expected %d", packed.GetMaximum(), expected.Maximum())
	}
	for position := 0; position < len(members); position += 1 + position/16 {
		for _, index := range []Index{members[position] - 1, members[position], members[position] + 1, packed.GetMaximum(), packed.GetMaximum() + 1} {
			if packed.Contains(index) != expected.Contains(index) {
				t.Fatalf("Contains(%d) is %t", index, packed.Contains(index))
			}
		}
	}
	var parts []PackedSet
	for shard, part := range packed.SplitByShard() {
		decoded, err := DecodeSet(part.Encode())
		if err != nil || !decoded.Equals(SelectShard(expected, shard)) || !part.IsWithinShard(shard) || part.IsWithinShard(shard+1) {
			t.Fatalf("the part of shard %d differs, with error %v", shard, err)
		}
		parts = append(parts, part)
	}
	if len(parts) > 1 && packed.IsWithinShard(GetShard(members[0])) {
		t.Fatalf("a set of %d shards is within one", len(parts))
	}
	if !bytes.Equal(EncodeUnion(parts...), EncodeSet(expected)) {
		t.Fatalf("the union of %d parts differs from the library's encoding", len(parts))
	}
}

func TestPackedSetMatchesLibrary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		set, other := drawMixedSet(random), drawMixedSet(random)
		packed, err := ParsePackedSet(EncodeSet(set))
		if err != nil {
			t.Fatal(err)
		}
		comparePackedSet(t, packed, set)
		difference := roaring.AndNot(set, other)
		if !packed.Subtract(other).Unpack().Equals(difference) {
			t.Fatal("Subtract differs from AndNot")
		}
		// A set without runs takes another path.
		for _, whole := range []PackedSet{packed, PackSet(NewSet(set.ToArray()...))} {
			removed := roaring.And(set, other).ToArray()
			if !slices.Equal(whole.ListCommonMembers(other), removed) {
				t.Fatal("ListCommonMembers differs from And")
			}
			if !bytes.Equal(whole.EncodeWithout(removed), whole.Subtract(NewSet(removed...)).Encode()) {
				t.Fatal("EncodeWithout differs from Subtract")
			}
		}
		if index, found := packed.FindExtra(PackSet(other)); found == difference.IsEmpty() || found && index != difference.Minimum() {
			t.Fatalf("FindExtra returned %d and %t for a difference of %d members", index, found, difference.GetCardinality())
		}
		for _, subset := range []*Set{set, difference, roaring.And(set, other)} {
			if index, found := PackSet(subset).FindExtra(packed); found {
				t.Fatalf("member %d of a subset is not in the set", index)
			}
		}
	})
}

func FuzzParsePackedSet(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 0))
	runs := NewSet(7 << keyShift)
	runs.AddRange(5, 500)
	for _, set := range []*Set{NewSet(1, 2, 9<<slotBitCount), runs, drawMixedSet(random), drawMixedSet(random)} {
		encoded := EncodeSet(set)
		f.Add(encoded)
		f.Add(append(slices.Clone(encoded), 0))
		for position := range min(len(encoded), 40) {
			changed := slices.Clone(encoded)
			changed[position] ^= 3
			f.Add(changed)
			f.Add(encoded[:position])
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) { compareValidation(t, encoded) })
}

// compareValidation checks that both parsers accept exactly what the library validates.
func compareValidation(t rapid.TB, encoded []byte) {
	expected, isValid := NewSet(), len(encoded) == 0
	if !isValid {
		length, err := expected.FromBuffer(encoded)
		isValid = err == nil && length == int64(len(encoded)) && expected.Validate() == nil
	}
	packed, packedErr := ParsePackedSet(encoded)
	if _, err := DecodeSet(encoded); (err == nil) != isValid || (packedErr == nil) != isValid {
		t.Fatalf("errors are %v and %v, expected validity %t", err, packedErr, isValid)
	}
	if isValid && expected.GetCardinality() < 1<<20 {
		comparePackedSet(t, packed, expected)
	}
}

// encodeRuns returns one run container with the given pairs of first member and length - 1.
func encodeRuns(values ...uint16) []byte {
	encoded := binary.LittleEndian.AppendUint32(nil, runCookie)
	encoded = binary.LittleEndian.AppendUint16(append(encoded, 1, 0, 0, 0, 0), uint16(len(values)/2))
	for _, value := range values {
		encoded = binary.LittleEndian.AppendUint16(encoded, value)
	}
	return encoded
}

func TestRunValidationMatchesLibrary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		value := rapid.SampledFrom([]uint16{0, 1, 2, 3, 4, 6, 8, 65533, 65534, 65535})
		length := 2 * rapid.IntRange(0, 3).Draw(t, "runCount")
		compareValidation(t, encodeRuns(rapid.SliceOfN(value, length, length).Draw(t, "values")...))
	})
}

func BenchmarkParseRuns(b *testing.B) {
	for _, runCount := range []int{2000, 1 << 15} {
		var values []uint16
		for run := range runCount {
			values = append(values, uint16(2*run), 0)
		}
		encoded := encodeRuns(values...)
		b.Run(fmt.Sprint(runCount), func(b *testing.B) {
			for b.Loop() {
				if _, err := ParsePackedSet(encoded); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
