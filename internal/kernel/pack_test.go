package kernel

import (
	"fmt"
	"math"
	"slices"
	"testing"
)

func TestRoundWordsRoundsToNearestWithoutBias(t *testing.T) {
	runWithEachSet(t, func(t *testing.T) {
		for _, droppedBitCount := range []int{8, 16} {
			// Every value of the dropped bits and the next two, around the wrap at 2^32, and a tail for the portable loop.
			unit, periodLength := 1<<droppedBitCount, 4<<droppedBitCount
			words := make([]uint32, periodLength+7)
			for index := range words {
				words[index] = uint32(index - periodLength/2)
			}
			rounded, errors, withoutErrors := slices.Clone(words), make([]uint32, len(words)), slices.Clone(words)
			RoundWords(rounded, errors, droppedBitCount)
			RoundWords(withoutErrors, nil, droppedBitCount)
			requireIdentical(t, "without errors", withoutErrors, rounded)
			errorSum := 0
			for index, word := range words {
				expected := uint32(int64(math.RoundToEven(float64(word)/float64(unit))) * int64(unit))
				if rounded[index] != expected || errors[index] != expected-word {
					t.Fatalf("droppedBitCount %d: %#x rounds to %#x with error %#x, expected %#x", droppedBitCount, word, rounded[index], errors[index], expected)
				}
				if index < periodLength {
					errorSum += int(int32(errors[index]))
				}
			}
			if errorSum != 0 {
				t.Errorf("droppedBitCount %d: the errors sum to %d, expected 0", droppedBitCount, errorSum)
			}
		}
	})
}

func packByDefinition(words []uint32, byteWidth int) (packed []byte) {
	for _, word := range words {
		for byteIndex := wordSize - byteWidth; byteIndex < wordSize; byteIndex++ {
			packed = append(packed, byte(word>>(8*byteIndex)))
		}
	}
	return packed
}

func TestPackedKernelsMatchDefinitions(t *testing.T) {
	runWithEachSet(t, func(t *testing.T) {
		random := newRandom()
		for byteWidth := 2; byteWidth <= wordSize; byteWidth++ {
			for _, length := range listLengths(48) {
				label, highMask := fmt.Sprintf("byteWidth %d, length %d", byteWidth, length), ^uint32(0)<<(8*(wordSize-byteWidth))
				// Words of all ones carry through every byte.
				drawWord := func() uint32 { return random.Uint32() | -uint32(random.IntN(4)/3) }
				words, addend := drawSlice(length, drawWord), drawSlice(length, drawWord)
				expected := packByDefinition(words, byteWidth)

				// The output is unaligned, and its neighbors must not change.
				memory := make([]byte, len(expected)+66)
				packed := memory[1:][:len(expected)]
				PackWords(packed, words, byteWidth)
				requireIdentical(t, "PackWords, "+label, memory, slices.Concat([]byte{0}, expected, make([]byte, 65)))
				overwritten := slices.Clone(words)
				PackWords(ViewBytes(overwritten)[:len(expected)], overwritten, byteWidth)
				requireIdentical(t, "PackWords in place, "+label, ViewBytes(overwritten), expected)

				unpacked, sum := drawSlice(length, random.Uint32), make([]uint32, length)
				UnpackWords(unpacked, packed, byteWidth)
				for index := range words {
					words[index] &= highMask
					sum[index] = words[index] + addend[index]&highMask
				}
				requireIdentical(t, "UnpackWords, "+label, unpacked, words)
				AddPacked(packed, packByDefinition(addend, byteWidth), byteWidth)
				requireIdentical(t, "AddPacked, "+label, memory, slices.Concat([]byte{0}, packByDefinition(sum, byteWidth), make([]byte, 65)))
			}
		}
	})
}

func BenchmarkPackedKernels(b *testing.B) {
	const length = 1_000_000
	words := drawSlice(length, newRandom().Uint32)
	for byteWidth := 2; byteWidth <= wordSize; byteWidth++ {
		sum, addend := make([]byte, length*byteWidth), packByDefinition(words, byteWidth)
		for name, run := range map[string]func(){
			"RoundWords":  func() { RoundWords(words, nil, 16) },
			"PackWords":   func() { PackWords(sum, words, byteWidth) },
			"UnpackWords": func() { UnpackWords(words, addend, byteWidth) },
			"AddPacked":   func() { AddPacked(sum, addend, byteWidth) },
		} {
			b.Run(fmt.Sprintf("%s/byteWidth=%d", name, byteWidth), func(b *testing.B) {
				runWithEachSet(b, func(b *testing.B) {
					for b.Loop() {
						run()
					}
				})
			})
		}
	}
}
