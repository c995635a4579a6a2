package patient

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

// encodeListByDefinition accepts offsets that are out of order within a bucket, and those of the first bucket beyond a block.
func encodeListByDefinition(offsets []int) []byte {
	layout := computeListLayout(len(offsets))
	encoded := make([]byte, layout.size)
	setBit := func(position, value int) { encoded[position/8] |= byte(value&1) << (position % 8) }
	for position, offset := range offsets {
		for bit := range int(layout.lowBitCount) {
			setBit(position*int(layout.lowBitCount)+bit, offset>>bit)
		}
		setBit(8*layout.lowSize+position+offset>>layout.lowBitCount, 1)
	}
	return encoded
}

func TestEliasFanoMatchesDefinition(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		var offsets []int
		// Clusters of every width give both full buckets and long gaps.
		for range 1 + random.IntN(4) {
			width := 1 << random.IntN(17)
			start := []int{0, BlockSlotCount - width, random.IntN(BlockSlotCount - width + 1)}[random.IntN(3)]
			for range 1 + random.IntN(1<<random.IntN(12)) {
				offsets = append(offsets, start+random.IntN(width))
			}
		}
		slices.Sort(offsets)
		offsets = slices.Compact(offsets)
		var expected []uint16
		for _, offset := range offsets {
			expected = append(expected, uint16(offset))
		}
		encoded := encodeListByDefinition(offsets)
		if actual := appendEliasFano(nil, expected); !bytes.Equal(actual, encoded) {
			t.Fatalf("the encoding of %v is %x, expected %x", offsets, actual, encoded)
		}
		if actual, err := decodeEliasFano(nil, encoded, len(offsets)); err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("decoded %v with error %v, expected %v", actual, err, offsets)
		}

		position, lowMask := random.IntN(len(offsets)), 1<<computeListLayout(len(offsets)).lowBitCount-1
		if position == 0 {
			offsets[len(offsets)-1] = BlockSlotCount
		} else {
			offsets[position] = offsets[position-1] &^ (lowMask * random.IntN(2))
		}
		if _, err := decodeEliasFano(nil, encodeListByDefinition(offsets), len(offsets)); err == nil {
			t.Fatalf("decoded %v, expected an error", offsets)
		}
	}
}
