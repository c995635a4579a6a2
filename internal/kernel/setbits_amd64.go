//go:build goexperiment.simd

package kernel

import (
	"encoding/binary"
	"math/bits"
	"simd/archsimd"
	"unsafe"
)

// listSetBitsSIMD handles the whole bitmap or none of it.
func listSetBitsSIMD(positions []uint16, bitmap []byte) (isDone bool) {
	switch {
	case activeSet == portable:
		return false
	case activeSet == avx512VAES && archsimd.X86.AVX512VBMI2():
		listSetBitsAVX512(positions, viewArrays[[8]byte](bitmap))
	case len(positions)-setBitsPadding < len(bitmap):
		listSparseBits(positions, viewArrays[[8]byte](bitmap))
	default:
		listSetBitsAVX2(positions, viewArrays[[8]byte](bitmap))
	}
	archsimd.ClearAVXUpperBits()
	return true
}

// setBitsByByte has the numbers of each byte's set bits, followed by zeros. setBitCounts has how many those are.
var setBitsByByte, setBitCounts = func() (numbers [256][8]uint16, counts [256]uint8) {
	for value := range numbers {
		for remaining := uint8(value); remaining != 0; remaining &= remaining - 1 {
			numbers[value][counts[value]] = uint16(bits.TrailingZeros8(remaining))
			counts[value]++
		}
	}
	return numbers, counts
}()

// listSparseBits is the portable loop, but counts the bits below the lowest. On many CPUs without AVX-512, that is several
// times as fast as BSF, to which the compiler translates bits.TrailingZeros64.
//
//go:noinline
func listSparseBits(positions []uint16, words [][8]byte) {
	end := 0
	for index := range words {
		word, first, next := binary.LittleEndian.Uint64(words[index][:]), uint16(64*index), end
		takeLowest := func() uint16 {
			lowerBits := word - 1
			position := first + uint16(bits.OnesCount64(lowerBits&^word))
			word &= lowerBits
			return position
		}
		// Few words of a round's delta have more than six bits, so the loop's end is rarely mispredicted.
		for end += bits.OnesCount64(word); next < end; next += 6 {
			group := (*[6]uint16)(positions[next : next+6])
			group[0], group[1], group[2], group[3], group[4], group[5] = takeLowest(), takeLowest(), takeLowest(), takeLowest(), takeLowest(), takeLowest()
		}
	}
}

// listSetBitsAVX2 looks up each byte. It is for bitmaps with at least one set bit a byte.
//
//go:noinline
func listSetBitsAVX2(positions []uint16, words [][8]byte) {
	first, step, end := archsimd.BroadcastUint16x8(0), archsimd.BroadcastUint16x8(8), 0
	for index := range words {
		word := &words[index]
		// A count of type uint8 needs no bounds check in this window.
		window, count := (*[setBitsPadding]uint16)(positions[end:]), uint8(0)
		listByte := func(value byte) {
			archsimd.LoadUint16x8(&setBitsByByte[value]).Add(first).Store((*[8]uint16)(window[int(count) : int(count)+8]))
			first, count = first.Add(step), count+setBitCounts[value]
		}
		listByte(word[0])
		listByte(word[1])
		listByte(word[2])
		listByte(word[3])
		listByte(word[4])
		listByte(word[5])
		listByte(word[6])
		listByte(word[7])
		end += int(count)
	}
}

var bitNumbers = func() (numbers [64]uint8) {
	for index := range numbers {
		numbers[index] = uint8(index)
	}
	return numbers
}()

//go:noinline
func listSetBitsAVX512(positions []uint16, words [][8]byte) {
	candidates, first, step, end := archsimd.LoadUint8x64(&bitNumbers), archsimd.BroadcastUint16x32(0), archsimd.BroadcastUint16x32(64), 0
	lineStep := archsimd.BroadcastUint16x32(8 * 64)
	for ; len(words) > 0; words = words[min(8, len(words)):] {
		// The patients whom a debit denies were often enrolled together, so most of their bitmap is empty.
		if len(words) >= 8 && archsimd.LoadUint8x64((*[64]byte)(unsafe.Pointer(&words[0]))).NotEqual(archsimd.Uint8x64{}).ToBits() == 0 {
			first = first.Add(lineStep)
			continue
		}
		for index := range min(8, len(words)) {
			word := binary.LittleEndian.Uint64(words[index][:])
			setBits, count := candidates.Compress(archsimd.Mask8x64FromBits(word)), bits.OnesCount64(word)
			setBits.GetLo().ExtendToUint16().Add(first).Store((*[32]uint16)(positions[end : end+32]))
			if count > 32 {
				setBits.GetHi().ExtendToUint16().Add(first).Store((*[32]uint16)(positions[end+32 : end+64]))
			}
			first, end = first.Add(step), end+count
		}
	}
}

func countBitsSIMD(bitmap []byte) (bitCount, byteCount int) {
	if activeSet == portable {
		return 0, 0
	}
	rows := viewArrays[[32]byte](bitmap)
	bitCount = countBitsAVX2(rows)
	archsimd.ClearAVXUpperBits()
	return bitCount, 32 * len(rows)
}

func subtractBitsSIMD(difference, first, second []byte) (bitCount, byteCount int) {
	if activeSet == portable {
		return 0, 0
	}
	rows := viewArrays[[32]byte](difference)
	subtractBitsAVX2(rows, viewArrays[[32]byte](first), viewArrays[[32]byte](second))
	return countBitsSIMD(difference)
}

//go:noinline
func subtractBitsAVX2(differences, firsts, seconds [][32]byte) {
	firsts, seconds = firsts[:len(differences)], seconds[:len(differences)]
	for index := range differences {
		archsimd.LoadUint8x32(&firsts[index]).AndNot(archsimd.LoadUint8x32(&seconds[index])).Store(&differences[index])
	}
}

// countBitsAVX2 looks up each half of a byte.
//
//go:noinline
func countBitsAVX2(rows [][32]byte) int {
	halfCounts := archsimd.LoadUint8x16Slice(setBitCounts[:])
	table, halfMask, halfShift := archsimd.Uint8x32{}.SetLo(halfCounts).SetHi(halfCounts), archsimd.BroadcastUint8x32(0x0f), archsimd.BroadcastUint32x8(4)
	zeros, sums := archsimd.BroadcastUint8x32(0), archsimd.BroadcastUint64x4(0)
	for index := range rows {
		row := archsimd.LoadUint8x32(&rows[index])
		low, high := row.And(halfMask), row.AsUint32x8().ShiftRight(halfShift).AsUint8x32().And(halfMask)
		sums = sums.Add(table.PermuteOrZeroGrouped(low.AsInt8x32()).Add(table.PermuteOrZeroGrouped(high.AsInt8x32())).SumAbsDiff(zeros).AsUint64x4())
	}
	pairs := sums.GetLo().Add(sums.GetHi())
	return int(pairs.GetElem(0) + pairs.GetElem(1))
}
