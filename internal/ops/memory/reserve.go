package memory

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

// minGCPercent applies once the live heap has outgrown a reservation.
const minGCPercent = 30

const goalPollInterval = 100 * time.Millisecond

// ReserveHeap commits a heap of up to maxBytes and a quarter of the machine's memory, and makes the
// collector fill it before each collection, so that the runtime returns none of it. A virtual
// machine's host may supply each page at its first use and take back free ones, at up to 10 s a GiB.
// A benchmark pays for that before it measures.
func ReserveHeap(maxBytes uint64) {
	gcPercent := debug.SetGCPercent(-1)
	blocks := allocateHugeBlocks(maxBytes)
	if len(blocks) == 0 {
		debug.SetGCPercent(gcPercent)
		return
	}
	heapBytes, pageSize := uint64(len(blocks)*len(blocks[0])), os.Getpagesize()
	var workers sync.WaitGroup
	for _, block := range blocks {
		workers.Go(func() {
			for offset := 0; offset < len(block); offset += pageSize {
				block[offset] = 1
			}
		})
	}
	workers.Wait()
	// The next allocation starts a collection, which frees the blocks. Forcing one could add a second,
	// and the runtime keeps only as much memory as was in use at the last collection.
	setHeapGoal(heapBytes)
	go maintainHeapGoal(heapBytes)
}

// maintainHeapGoal calls setHeapGoal after each collection. It polls, because a cleanup would run only once its object
// was swept. Without idle CPUs the stale target paces the sweep, and that target is many times a live heap that has grown.
func maintainHeapGoal(heapBytes uint64) {
	samples, cycleCount := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}, uint64(0)
	for range time.Tick(goalPollInterval) {
		if metrics.Read(samples); samples[0].Value.Uint64() != cycleCount {
			cycleCount = samples[0].Value.Uint64()
			setHeapGoal(heapBytes)
		}
	}
}

// setHeapGoal sets the collector's target to heapBytes, for the current live heap.
func setHeapGoal(heapBytes uint64) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"},
		{Name: "/gc/scan/stack:bytes"},
		{Name: "/gc/scan/globals:bytes"},
		{Name: "/memory/classes/heap/stacks:bytes"},
	}
	metrics.Read(samples)
	liveBytes := samples[0].Value.Uint64()
	baseBytes := max(runtimeMinHeapBytes, liveBytes+samples[1].Value.Uint64()+samples[2].Value.Uint64())
	freeBytes := heapBytes - min(heapBytes, liveBytes+samples[3].Value.Uint64())
	debug.SetGCPercent(max(minGCPercent, int(100*freeBytes/baseBytes)))
}
