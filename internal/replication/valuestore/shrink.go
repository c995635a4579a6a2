package valuestore

import "time"

// Values are never moved, so the file shrinks by other means. Writes use only the blocks below a limit, which follows the
// recent need. Blocks above it become holes as their values are released, and a free end of the file is cut off.
//
// Free blocks below the limit keep their disk space, since the log reuses them within seconds, and a write into a hole
// also makes the file system sync its own metadata.
const (
	// ShrinkInterval is the time between two calls of [Store.Shrink].
	ShrinkInterval = 30 * time.Second
	// Below the limit, the free blocks hold the recent peak and a slack: 1/slackDivisor of it, and at least minSlackBytes.
	slackDivisor  = 4
	minSlackBytes = 32 << 20
	// A shorter hole is not worth an extent. A longer one is made in parts, because it excludes the file's writes meanwhile.
	minHoleBytes, maxHoleBytes = 256 << 10, 64 << 20
)

// Shrink returns to the file system the free blocks that the peak since the call before the last did not need. It calls pause
// after each hole. Calls must not overlap.
func (store *Store) Shrink(pause func()) error {
	minCount, maxCount := minHoleBytes/store.blockBytes, maxHoleBytes/store.blockBytes
	store.mutex.Lock()
	store.blocks.lowerLimit(minSlackBytes / store.blockBytes)
	store.mutex.Unlock()
	for startBlock := 0; ; pause() {
		// The reference keeps a Write that raises the limit out of the hole.
		store.mutex.Lock()
		firstBlock, endBlock := store.blocks.findExcess(startBlock, minCount, maxCount)
		store.blocks.retain(firstBlock, endBlock)
		store.mutex.Unlock()
		if startBlock = endBlock; firstBlock == endBlock {
			return store.truncateFile()
		}
		err := store.file.Discard(int64(firstBlock)*int64(store.blockBytes), int64(endBlock-firstBlock)*int64(store.blockBytes))
		store.mutex.Lock()
		store.blocks.releaseAsHole(firstBlock, endBlock)
		store.mutex.Unlock()
		if err != nil {
			return err
		}
	}
}

// truncateFile leaves the end of the file to a later call while a Write is in progress, which it would otherwise hold up.
func (store *Store) truncateFile() error {
	if !store.resizeMutex.TryLock() {
		return nil
	}
	defer store.resizeMutex.Unlock()
	store.mutex.Lock()
	previousCount := store.blocks.getBlockCount()
	blockCount := store.blocks.truncate()
	store.mutex.Unlock()
	if blockCount == previousCount {
		return nil
	}
	return store.file.Truncate(int64(blockCount) * int64(store.blockBytes))
}

// lowerLimit starts a new period. It lowers the limit only if that at least halves the slack, so that the limit of a steady
// load stays as it is.
func (allocator *allocator) lowerLimit(minSlackCount int) {
	peakCount := max(allocator.peakCount, allocator.previousPeakCount, allocator.usedCount)
	allocator.peakCount, allocator.previousPeakCount = allocator.usedCount, allocator.peakCount
	slackCount := max(peakCount/slackDivisor, minSlackCount)
	neededCount, neededLimit, freeCount := peakCount-allocator.usedCount+slackCount, 0, 0
	for block := 0; block < allocator.limit && freeCount < neededCount+slackCount; {
		start := allocator.findRun(block, 1)
		end, isBounded := allocator.isUsed.NextSet(uint(start))
		if block = int(end); !isBounded || block > allocator.limit {
			block = allocator.limit
		}
		if freeCount < neededCount {
			neededLimit = start + neededCount - freeCount
		}
		freeCount += max(block-start, 0)
	}
	if freeCount >= neededCount+slackCount {
		allocator.limit = neededLimit
	}
}

// findExcess returns the first minCount to maxCount free blocks, from startBlock on and above the limit, that are not all holes.
// The range is empty if there are none.
func (allocator *allocator) findExcess(startBlock, minCount, maxCount int) (firstBlock, endBlock int) {
	for startBlock = max(startBlock, allocator.limit); ; startBlock = endBlock {
		if firstBlock = allocator.findRun(startBlock, minCount); firstBlock+minCount > allocator.getBlockCount() {
			return 0, 0
		}
		endBlock = min(firstBlock+maxCount, allocator.getBlockCount())
		if usedBlock, isBounded := allocator.isUsed.NextSet(uint(firstBlock)); isBounded {
			endBlock = min(endBlock, int(usedBlock))
		}
		// NextClear finds nothing beyond the last bit that was set.
		if block, found := allocator.isHole.NextClear(uint(firstBlock)); int(block) < endBlock && (found || int(allocator.isHole.Len()) < endBlock) {
			return firstBlock, endBlock
		}
	}
}

func (allocator *allocator) releaseAsHole(firstBlock, endBlock int) {
	allocator.release(firstBlock, endBlock)
	for block := firstBlock; block < endBlock; block++ {
		allocator.isHole.Set(uint(block))
	}
}

// truncate removes the free blocks at the end that are above the limit, and returns the number of blocks.
func (allocator *allocator) truncate() int {
	blockCount := allocator.limit
	if length := allocator.isUsed.Len(); length > 0 {
		if lastBlock, found := allocator.isUsed.PreviousSet(length - 1); found {
			blockCount = max(blockCount, int(lastBlock)+1)
		}
	}
	allocator.referenceCounts, allocator.epochs = allocator.referenceCounts[:blockCount], allocator.epochs[:blockCount]
	return blockCount
}
