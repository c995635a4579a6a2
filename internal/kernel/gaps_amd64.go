//go:build goexperiment.simd

package kernel

import (
	"encoding/binary"
	"math"
	"math/bits"
	"simd/archsimd"
)

// decodeGapsSIMD can end within a varint.
func decodeGapsSIMD(values []uint32, encoded []byte) (valueCount, byteCount int) {
	switch activeSet {
	case portable:
		return 0, 0
	case avx2VAES:
		valueCount, byteCount = decodeGapsAVX2(values, encoded)
	default:
		valueCount, byteCount = decodeGapsAVX512(values, viewArrays[[16]byte](encoded))
	}
	archsimd.ClearAVXUpperBits()
	return valueCount, byteCount
}

// A permutation by one of these, followed by a mask of the same lanes, is a step of a prefix sum over eight lanes.
var (
	prefixSources = [3][8]uint32{{0, 0, 2, 2, 4, 4, 6, 6}, {0, 0, 1, 1, 4, 4, 5, 5}, {0, 0, 0, 0, 3, 3, 3, 3}}
	prefixMasks   = [3][8]int32{{0, -1, 0, -1, 0, -1, 0, -1}, {0, 0, -1, -1, 0, 0, -1, -1}, {0, 0, 0, 0, -1, -1, -1, -1}}
)

// decodeGapsAVX2 is decodeGapsAVX512 for groups of eight bytes, whose flags are the lowest bits of the bytes of a word.
//
//go:noinline
func decodeGapsAVX2(values []uint32, encoded []byte) (valueCount, byteCount int) {
	const flags, flagGatherer = 0x0101_0101_0101_0101, 0x0102_0408_1020_4080
	var zero archsimd.Uint64x2
	pairs, quads, halves := archsimd.LoadUint32x8(&prefixSources[0]), archsimd.LoadUint32x8(&prefixSources[1]), archsimd.LoadUint32x8(&prefixSources[2])
	pairMask, quadMask := archsimd.LoadInt32x8(&prefixMasks[0]).AsUint32x8(), archsimd.LoadInt32x8(&prefixMasks[1]).AsUint32x8()
	halfMask := archsimd.LoadInt32x8(&prefixMasks[2]).AsUint32x8()
	lastLane, bases := archsimd.BroadcastUint32x8(7), archsimd.BroadcastUint32x8(math.MaxUint32)
	var previous, total uint64
	for ; byteCount+8 <= len(encoded) && valueCount+8 <= len(values); byteCount += 8 {
		word := binary.LittleEndian.Uint64(encoded[byteCount : byteCount+8])
		continues := word >> 7 & flags
		// followsK marks the bytes that follow at least k others of their varint.
		follows1 := continues<<8 | previous>>56
		follows2 := follows1 & (continues<<16 | previous>>48)
		follows3 := follows2 & (continues<<24 | previous>>40)
		follows4 := follows3 & (continues<<32 | previous>>32)
		sums := zero.SetElem(0, word&(0x7f*flags)).AsUint8x16().ExtendLo8ToUint32()
		sums = sums.ShiftLeft(zero.SetElem(0, 7*(follows1+follows2+follows3)).AsUint8x16().ExtendLo8ToUint32())
		sums = sums.Add(zero.SetElem(0, continues^flags).AsUint8x16().ExtendLo8ToUint32())
		sums = sums.Add(sums.Permute(pairs).And(pairMask))
		sums = sums.Add(sums.Permute(quads).And(quadMask))
		sums = sums.Add(sums.Permute(halves).And(halfMask))
		lastBits, groupSums := uint8((continues^flags)*flagGatherer>>56), sums.Permute(lastLane)
		sums.Add(bases).Permute(archsimd.LoadUint16x8(&setBitsByByte[lastBits]).ExtendToUint32()).Store((*[8]uint32)(values[valueCount : valueCount+8]))
		if total += uint64(groupSums.GetLo().GetElem(0)); total > math.MaxUint32 || follows4 != 0 {
			break
		}
		valueCount, bases, previous = valueCount+int(setBitCounts[lastBits]), bases.Add(groupSums), continues
	}
	return valueCount, byteCount
}

// In a ConcatPermute of zero and a vector, ascendingLanes[16-k:] moves the vector up by k lanes.
var ascendingLanes = [32]uint32{
	0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15,
	16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31,
}

// decodeGapsAVX512 gives each byte a lane, which holds the byte's part of its varint, plus one if it is the last byte.
// The values are then the prefix sums at the last bytes, minus one.
//
//go:noinline
func decodeGapsAVX512(values []uint32, groups [][16]byte) (valueCount, byteCount int) {
	var zero archsimd.Uint32x16
	one, seven, payloadMask := archsimd.BroadcastUint32x16(1), archsimd.BroadcastUint32x16(7), archsimd.BroadcastUint32x16(0x7f)
	up1, up2 := archsimd.LoadUint32x16Slice(ascendingLanes[15:]), archsimd.LoadUint32x16Slice(ascendingLanes[14:])
	up4, up8 := archsimd.LoadUint32x16Slice(ascendingLanes[12:]), archsimd.LoadUint32x16Slice(ascendingLanes[8:])
	// continuationBits has the current group's in its upper half, and the previous group's in its lower half.
	var continuationBits uint32
	var total uint64
	groupCount := 0
	for ; groupCount < len(groups) && valueCount+16 <= len(values); groupCount++ {
		bytes := archsimd.LoadUint8x16(&groups[groupCount]).ExtendToUint32()
		isLast := bytes.LessEqual(payloadMask)
		continuationBits = continuationBits>>16 | uint32(^isLast.ToBits())<<16
		// followsK marks the bytes that follow at least k others of their varint.
		follows1 := continuationBits << 1
		follows2 := follows1 & (follows1 << 1)
		follows3, follows4 := follows2&(follows2<<1), follows2&(follows2<<2)
		sums := bytes.And(payloadMask)
		sums = sums.ShiftLeft(seven).Merge(sums, archsimd.Mask32x16FromBits(uint16(follows1>>16)))
		sums = sums.ShiftLeft(seven).Merge(sums, archsimd.Mask32x16FromBits(uint16(follows2>>16)))
		sums = sums.ShiftLeft(seven).Merge(sums, archsimd.Mask32x16FromBits(uint16(follows3>>16)))
		sums = sums.Add(one).Merge(sums, isLast)
		sums = sums.Add(zero.ConcatPermute(sums, up1))
		sums = sums.Add(zero.ConcatPermute(sums, up2))
		sums = sums.Add(zero.ConcatPermute(sums, up4))
		sums = sums.Add(zero.ConcatPermute(sums, up8))
		sums.Add(archsimd.BroadcastUint32x16(uint32(total) - 1)).Compress(isLast).StoreSlice(values[valueCount:])
		if total += uint64(sums.GetHi().GetHi().GetElem(3)); total > math.MaxUint32 || follows4>>16 != 0 {
			break
		}
		valueCount += 16 - bits.OnesCount32(continuationBits>>16)
	}
	return valueCount, 16 * groupCount
}
