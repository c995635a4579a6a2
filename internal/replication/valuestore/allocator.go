package valuestore

import (
	"fmt"
	"math"

	"github.com/bits-and-blooms/bitset"
)

// allocator counts the references to each block of the file. Counting by block
// lets a part of a value outlive the rest without being copied.
type allocator struct {
	referenceCounts []uint16
	// isUsed has the blocks whose count is positive.
	isUsed    bitset.BitSet
	usedCount int
	// epochs has, for each used block, the value of writeEpoch when it was allocated.
	epochs     []uint32
	writeEpoch uint32

	// The fields below belong to shrink.go. A write goes above limit only if it fits nowhere below, and then raises it.
	limit int
	// isHole has free blocks that are known to take no disk space.
	isHole bitset.BitSet
	// These are the highest usedCount in the current period and in the previous one.
	peakCount, previousPeakCount int
}

func (allocator *allocator) getBlockCount() int { return len(allocator.referenceCounts) }

func (allocator *allocator) grow(blockCount int) {
	addedCount := max(0, blockCount-allocator.getBlockCount())
	allocator.referenceCounts = append(allocator.referenceCounts, make([]uint16, addedCount)...)
	allocator.epochs = append(allocator.epochs, make([]uint32, addedCount)...)
}

// findRun returns the first run of count free blocks from firstBlock on. It may extend past the file's end.
func (allocator *allocator) findRun(firstBlock, count int) int {
	for start := uint(firstBlock); ; {
		end, isBounded := allocator.isUsed.NextSet(start)
		if !isBounded || int(end-start) >= count {
			return int(start)
		}
		var isFound bool
		if start, isFound = allocator.isUsed.NextClear(end); !isFound {
			return int(allocator.isUsed.Len())
		}
	}
}

// findFree returns a run of at least minCount free blocks, preferably from startBlock on. It extends past the
// limit only if no other exists.
func (allocator *allocator) findFree(startBlock, minCount int) (firstBlock, count int) {
	if firstBlock = allocator.findRun(startBlock, minCount); firstBlock+minCount > allocator.limit {
		firstBlock = allocator.findRun(0, minCount)
	}
	count = math.MaxInt32
	if endBlock, isBounded := allocator.isUsed.NextSet(uint(firstBlock)); isBounded {
		count = int(endBlock) - firstBlock
	}
	if firstBlock+minCount <= allocator.limit {
		count = min(count, allocator.limit-firstBlock)
	}
	return firstBlock, count
}

func (allocator *allocator) retain(firstBlock, endBlock int) {
	allocator.grow(endBlock)
	for block := firstBlock; block < endBlock; block++ {
		switch allocator.referenceCounts[block] {
		case 0:
			allocator.isUsed.Set(uint(block))
			allocator.isHole.Clear(uint(block))
			allocator.epochs[block] = allocator.writeEpoch
			allocator.usedCount++
		case math.MaxUint16:
			panic(fmt.Sprintf("the reference count of block %d overflows", block))
		}
		allocator.referenceCounts[block]++
	}
}

func (allocator *allocator) release(firstBlock, endBlock int) {
	for block := firstBlock; block < endBlock; block++ {
		switch allocator.referenceCounts[block] {
		case 0:
			panic(fmt.Sprintf("block %d is released without a reference", block))
		case 1:
			allocator.isUsed.Clear(uint(block))
			allocator.usedCount--
		}
		allocator.referenceCounts[block]--
	}
}
