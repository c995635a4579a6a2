package kernel

import "testing"

func TestReadSlotBitsMatchesDefinition(t *testing.T) {
	runWithEachSet(t, func(t *testing.T) {
		random := newRandom()
		for range 5000 {
			firstIndex, maxGap := random.Uint32N(256)<<24, uint32(1)<<random.IntN(8)
			slot := random.Uint32N(200)
			indexes := drawSlice(random.IntN(65), func() uint32 {
				slot += 1 + random.Uint32N(maxGap)
				return firstIndex + slot
			})
			words := drawSlice(int(slot/64)+1+random.IntN(5), func() SlotWord { return SlotWord{random.Uint64(), random.Uint64()} })
			var expected SlotWord
			for position, index := range indexes {
				word := words[(index-firstIndex)/64]
				expected.Marked |= word.Marked >> (index % 64) & 1 << position
				expected.Shared |= word.Shared >> (index % 64) & 1 << position
			}
			if markedBits, sharedBits := ReadSlotBits(words, firstIndex, indexes); (SlotWord{markedBits, sharedBits}) != expected {
				t.Fatalf("bits of %v are %x and %x, expected %x", indexes, markedBits, sharedBits, expected)
			}
		}
	})
}
