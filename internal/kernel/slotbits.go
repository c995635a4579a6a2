package kernel

// SlotWord has two bits for each of 64 consecutive slots.
type SlotWord struct{ Marked, Shared uint64 }

// ReadSlotBits returns, in bit i of each result, the bits of slot indexes[i] - firstIndex. There are at most 64 indexes, which
// ascend. It is fastest where they are at most about 20 apart.
func ReadSlotBits(words []SlotWord, firstIndex uint32, indexes []uint32) (markedBits, sharedBits uint64) {
	markedBits, sharedBits, count := readSlotBitsSIMD(words, firstIndex, indexes)
	restMarked, restShared := readEachSlot(words, firstIndex, indexes[count:])
	return markedBits | restMarked<<count, sharedBits | restShared<<count
}

//go:noinline
func readEachSlot(words []SlotWord, firstIndex uint32, indexes []uint32) (markedBits, sharedBits uint64) {
	for position := len(indexes) - 1; position >= 0; position-- {
		slot := indexes[position] - firstIndex
		word := &words[slot/64]
		markedBits, sharedBits = 2*markedBits+word.Marked>>(slot%64)&1, 2*sharedBits+word.Shared>>(slot%64)&1
	}
	return markedBits, sharedBits
}
