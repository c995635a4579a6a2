//go:build goexperiment.simd

package kernel

import (
	"simd/archsimd"
	"unsafe"
)

// slotGroupLength is the number of indexes that the vector implementation looks up at once.
const slotGroupLength = 8

// slotWindowLength is the number of words that fill two registers.
const slotWindowLength = 4

func readSlotBitsSIMD(words []SlotWord, firstIndex uint32, indexes []uint32) (markedBits, sharedBits uint64, count int) {
	// The test of the first group keeps a sparse list out of the vector code.
	if activeSet == portable || len(indexes) < slotGroupLength || indexes[slotGroupLength-1]-indexes[0] >= 64*slotWindowLength {
		return 0, 0, 0
	}
	markedBits, sharedBits, count = readSlotBitsAVX2(words, firstIndex, viewArrays[[slotGroupLength]uint32](indexes))
	archsimd.ClearAVXUpperBits()
	return markedBits, sharedBits, count
}

// interleavedLanes has, for each 32 slots of a window, their lane after the interleaving of its two registers.
var interleavedLanes = [8]uint32{0, 1, 4, 5, 2, 3, 6, 7}

// readSlotBitsAVX2 stops at the first group that is not within one window of words.
//
//go:noinline
func readSlotBitsAVX2(words []SlotWord, firstIndex uint32, groups [][slotGroupLength]uint32) (markedBits, sharedBits uint64, count int) {
	laneTable, laneShift, bitMask := archsimd.LoadUint32x8(&interleavedLanes), archsimd.BroadcastUint32x8(5), archsimd.BroadcastUint32x8(31)
	ones := archsimd.BroadcastUint32x8(1)
	for index := range groups {
		group := &groups[index]
		firstWord := (group[0] - firstIndex) / 64
		windowIndex := firstIndex + 64*firstWord
		if group[slotGroupLength-1]-windowIndex >= 64*slotWindowLength || int(firstWord)+slotWindowLength > len(words) {
			break
		}
		window := (*[2][4]uint64)(unsafe.Pointer(&words[firstWord]))
		low, high := archsimd.LoadUint64x4(&window[0]), archsimd.LoadUint64x4(&window[1])
		offsets := archsimd.LoadUint32x8(group).Sub(archsimd.BroadcastUint32x8(windowIndex))
		lanes, slotBits := laneTable.Permute(offsets.ShiftRight(laneShift)), ones.ShiftLeft(offsets.And(bitMask))
		markedBits |= uint64(low.InterleaveLoGrouped(high).AsUint32x8().Permute(lanes).And(slotBits).Equal(slotBits).ToBits()) << (count % 64)
		sharedBits |= uint64(low.InterleaveHiGrouped(high).AsUint32x8().Permute(lanes).And(slotBits).Equal(slotBits).ToBits()) << (count % 64)
		count += slotGroupLength
	}
	return markedBits, sharedBits, count
}
