//go:build goexperiment.simd

package kernel

import (
	"encoding/binary"
	"math"
	"simd/archsimd"
)

var laneNumbers = [16]uint16{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}

func packLowBitsSIMD(packed []byte, offsets []uint16, lowBitCount uint) int {
	if activeSet == portable {
		return 0
	}
	groups := viewArrays[[16]uint16](offsets)
	packLowBitsAVX2(packed, groups, uint64(lowBitCount))
	archsimd.ClearAVXUpperBits()
	return 16 * len(groups)
}

// packLowBitsAVX2 joins adjacent lanes three times. Eight offsets then fill lowBitCount bytes.
//
//go:noinline
func packLowBitsAVX2(packed []byte, groups [][16]uint16, lowBitCount uint64) {
	var halves [4]uint64
	lowMask := archsimd.BroadcastUint16x16(1<<lowBitCount - 1)
	pairShift, pairMask := archsimd.BroadcastUint32x8(uint32(16-lowBitCount)), archsimd.BroadcastUint32x8(1<<(2*lowBitCount)-1)
	quadShift, quadMask := archsimd.BroadcastUint64x4(32-2*lowBitCount), archsimd.BroadcastUint64x4(1<<(4*lowBitCount)-1)
	start, quadBitCount := uint64(0), 4*lowBitCount%64
	for index := range groups {
		pairs := archsimd.LoadUint16x16(&groups[index]).And(lowMask).AsUint32x8()
		quads := pairs.Or(pairs.ShiftRight(pairShift)).And(pairMask).AsUint64x4()
		quads.Or(quads.ShiftRight(quadShift)).And(quadMask).Store(&halves)
		binary.LittleEndian.PutUint64(packed[start:start+8], halves[0]|halves[1]<<quadBitCount)
		start += lowBitCount
		binary.LittleEndian.PutUint64(packed[start:start+8], halves[2]|halves[3]<<quadBitCount)
		start += lowBitCount
	}
}

func packBucketsSIMD(vector []byte, offsets []uint16, lowBitCount uint) int {
	if activeSet == portable {
		return 0
	}
	groups := viewArrays[[8]uint16](offsets)
	packBucketsAVX2(vector, groups, uint32(lowBitCount))
	archsimd.ClearAVXUpperBits()
	return 8 * len(groups)
}

// packBucketsAVX2 writes the 64 bits from the byte of a group's first bit, which nearly always have all of its bits.
//
//go:noinline
func packBucketsAVX2(vector []byte, groups [][8]uint16, lowBitCount uint32) {
	positions, step := archsimd.LoadUint16x8Slice(laneNumbers[:]).ExtendToUint32(), archsimd.BroadcastUint32x8(8)
	bucketShift, ones := archsimd.BroadcastUint32x8(lowBitCount), archsimd.BroadcastUint64x4(1)
	evenMask, oddShift := archsimd.BroadcastUint64x4(math.MaxUint32), archsimd.BroadcastUint64x4(32)
	// word has the bits from wordStart on. Loading them again would wait for the store.
	var word uint64
	var wordStart uint32
	for index := range groups {
		group, position := &groups[index], uint32(8*index)
		setBits := archsimd.LoadUint16x8(group).ExtendToUint32().ShiftRight(bucketShift).Add(positions)
		lastBit := position + 7 + uint32(group[7])>>(lowBitCount%32)
		for start := (position + uint32(group[0])>>(lowBitCount%32)) &^ 7; start <= lastBit; start += 64 {
			// A shift by a distance outside the word gives zero.
			distances := setBits.Sub(archsimd.BroadcastUint32x8(start)).AsUint64x4()
			quads := ones.ShiftLeft(distances.And(evenMask)).Or(ones.ShiftLeft(distances.ShiftRight(oddShift)))
			pairs := quads.GetLo().Or(quads.GetHi())
			word, wordStart = word>>(start-wordStart)|pairs.GetElem(0)|pairs.GetElem(1), start
			binary.LittleEndian.PutUint64(vector[start/8:start/8+8], word)
		}
		positions = positions.Add(step)
	}
}

func addLowBitsSIMD(setBits []uint16, packed []byte, lowBitCount uint) (count int, isAscending bool) {
	groups := viewArrays[[16]uint16](setBits)
	if activeSet == portable || len(groups) < 2 {
		return 0, true
	}
	addLowBitsAVX2(groups, packed, lowBitCount)
	isAscending = isAscendingAVX2(setBits[:16*len(groups)])
	archsimd.ClearAVXUpperBits()
	return 16 * len(groups), isAscending
}

// lowBitLayouts has, for each lowBitCount and lane, the two bytes that contain its low bits, and the factor that moves those bits
// to the top of the lane. AVX2 has no variable shift of 16-bit lanes.
var lowBitLayouts = func() (layouts [maxVectorLowBitCount + 1]struct {
	sources [32]int8
	factors [16]uint16
},
) {
	for lowBitCount := range layouts {
		layout := &layouts[lowBitCount]
		for lane := range layout.factors {
			start := lane % 8 * lowBitCount
			layout.sources[2*lane], layout.sources[2*lane+1] = int8(start/8), int8(start/8+1)
			layout.factors[lane] = 1 << (16 - lowBitCount - start%8)
		}
	}
	return layouts
}()

//go:noinline
func addLowBitsAVX2(groups [][16]uint16, packed []byte, lowBitCount uint) {
	layout := &lowBitLayouts[lowBitCount]
	sources, factors := archsimd.LoadInt8x32(&layout.sources), archsimd.LoadUint16x16(&layout.factors)
	positions, step, bucketSize := archsimd.LoadUint16x16(&laneNumbers), archsimd.BroadcastUint16x16(16), archsimd.BroadcastUint16x16(1<<lowBitCount)
	for index := range groups {
		start := 2 * uint(index) * lowBitCount
		middle := start + lowBitCount
		windows := sources.AsUint8x32().SetLo(archsimd.LoadUint8x16Slice(packed[start : start+16])).SetHi(archsimd.LoadUint8x16Slice(packed[middle : middle+16]))
		lows := windows.PermuteOrZeroGrouped(sources).AsUint16x16().Mul(factors).MulHigh(bucketSize)
		archsimd.LoadUint16x16(&groups[index]).Sub(positions).Mul(bucketSize).Or(lows).Store(&groups[index])
		positions = positions.Add(step)
	}
}

// isAscendingAVX2 requires more than 16 values.
//
//go:noinline
func isAscendingAVX2(values []uint16) bool {
	minGaps := archsimd.BroadcastUint16x16(1)
	for next := 0; next < len(values); next += 16 {
		start := min(next, len(values)-17)
		window := (*[17]uint16)(values[start : start+17])
		minGaps = minGaps.Min(archsimd.LoadUint16x16Slice(window[1:]).SubSaturated(archsimd.LoadUint16x16Slice(window[:16])))
	}
	return minGaps.Xor(archsimd.BroadcastUint16x16(1)).IsZero()
}
