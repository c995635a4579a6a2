//go:build goexperiment.simd

package kernel

import (
	"math"
	"math/bits"
	"simd/archsimd"
)

// decodeGapsSIMD can end within a varint.
func decodeGapsSIMD(values []uint32, encoded []byte) (valueCount, byteCount int) {
	if activeSet < avx512VAES {
		return 0, 0
	}
	valueCount, groupCount := decodeGapsAVX512(values, viewArrays[[16]byte](encoded))
	archsimd.ClearAVXUpperBits()
	return valueCount, 16 * groupCount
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
func decodeGapsAVX512(values []uint32, groups [][16]byte) (valueCount, groupCount int) {
	var zero archsimd.Uint32x16
	one, seven, payloadMask := archsimd.BroadcastUint32x16(1), archsimd.BroadcastUint32x16(7), archsimd.BroadcastUint32x16(0x7f)
	up1, up2 := archsimd.LoadUint32x16Slice(ascendingLanes[15:]), archsimd.LoadUint32x16Slice(ascendingLanes[14:])
	up4, up8 := archsimd.LoadUint32x16Slice(ascendingLanes[12:]), archsimd.LoadUint32x16Slice(ascendingLanes[8:])
	// continuationBits has the current group's in its upper half, and the previous group's in its lower half.
	var continuationBits uint32
	var total uint64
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
	return valueCount, groupCount
}
