package kernel

import (
	"encoding/binary"
	"fmt"
	"testing"
)

func narrowByDefinition(words []uint32, bitWidth int) []byte {
	lanes := make([]uint16, len(words)/rowCount*bitWidth)
	for index, word := range words {
		group, row, lane := lanes[index/NarrowGroupLength*bitWidth*16:], index/16%rowCount, index%16
		value := uint16(word >> (32 - bitWidth))
		if row < bitWidth {
			group[16*row+lane] |= value << (16 - bitWidth)
			continue
		}
		for bit := range bitWidth {
			group[16*bit+lane] |= value >> bit & 1 << (row - bitWidth)
		}
	}
	encoded, _ := binary.Append(nil, binary.LittleEndian, lanes)
	return encoded
}

func TestNarrowKernelsMatchDefinitions(t *testing.T) {
	runWithEachSet(t, func(t *testing.T) {
		random := newRandom()
		for bitWidth := MinNarrowBitWidth; bitWidth < 16; bitWidth++ {
			for groupCount := range 4 {
				label, highMask := fmt.Sprintf("bitWidth %d, groupCount %d", bitWidth, groupCount), ^uint32(0)<<(32-bitWidth)
				// Words of all ones carry through every bit.
				drawWord := func() uint32 { return random.Uint32() | -uint32(random.IntN(4)/3) }
				words, addend := drawSlice(groupCount*NarrowGroupLength, drawWord), drawSlice(groupCount*NarrowGroupLength, drawWord)
				narrow, wide := make([]byte, groupCount*bitWidth*NarrowRowSize), packByDefinition(words, 2)
				NarrowGroups(narrow, wide, bitWidth)
				requireIdentical(t, "NarrowGroups, "+label, narrow, narrowByDefinition(words, bitWidth))

				AddNarrow(narrow, narrowByDefinition(addend, bitWidth), bitWidth)
				for index := range words {
					words[index] = words[index]&highMask + addend[index]&highMask
				}
				requireIdentical(t, "AddNarrow, "+label, narrow, narrowByDefinition(words, bitWidth))
				WidenGroups(wide, narrow, bitWidth)
				requireIdentical(t, "WidenGroups, "+label, wide, packByDefinition(words, 2))
			}
		}
	})
}

func BenchmarkNarrow(b *testing.B) {
	const bitWidth, groupCount = 13, 4096
	wide := make([]byte, groupCount*wideGroupSize)
	narrow, addend := make([]byte, groupCount*bitWidth*NarrowRowSize), make([]byte, groupCount*bitWidth*NarrowRowSize)
	for name, run := range map[string]func(){
		"narrow": func() { NarrowGroups(narrow, wide, bitWidth) },
		"widen":  func() { WidenGroups(wide, narrow, bitWidth) },
		"add":    func() { AddNarrow(narrow, addend, bitWidth) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
		})
	}
}
