package memory

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// A collection's cost follows the bytes that can hold pointers. A large heap grows by scannedBytesFactor times
	// those between collections, and by at least minHeadroomBytes and minHeadroomPercent of the live heap.
	scannedBytesFactor = 3
	minHeadroomBytes   = 256 << 20
	minHeadroomPercent = 20
	// A busy heap gets BusyGCPercent until its collections are busyCollectionInterval apart. Its target falls with the time
	// constant targetDecayTime: the runtime would otherwise return memory after each dip of the live heap, and fault it in again.
	busyCollectionInterval = 8 * time.Second
	targetDecayTime        = 5 * time.Minute
	// The heap's target stays within maxTargetPercent of the container's or machine's memory, which the runtime does not know,
	// as long as that leaves minLimitedHeadroomPercent of the live heap.
	maxTargetPercent          = 75
	minLimitedHeadroomPercent = 10
	// A small heap gets extra headroom until its collections are this far apart.
	targetCollectionInterval = 4 * time.Second
	// The runtime multiplies this by the percentage too, and takes the larger target.
	runtimeMinHeapBytes = 4 << 20
	// minHugeHeapBytes is the heap's target from which it uses huge pages. Below it they would mostly hold unused memory.
	minHugeHeapBytes = 128 << 20
	// startupBytes is the allocation that no process exceeds merely by starting.
	startupBytes = 64 << 20
)

// HeapOptions describes a process's heap.
type HeapOptions struct {
	// MaxGCPercent bounds the growth between two collections, in percent of the live heap.
	MaxGCPercent uint64
	// MaxExtraBytes is added to that bound while the process allocates quickly. Without it, a process with little state and
	// many messages would collect many times a second.
	MaxExtraBytes uint64
	// BusyGCPercent, if positive, is the growth of a large heap while the process allocates quickly.
	BusyGCPercent uint64
	// HugePageBytes, if positive, is passed to [UseHugePages] once the heap is large or busy.
	HugePageBytes uint64
}

// heapTuner is passed from one collection's cleanup to the next, so one goroutine uses it at a time.
type heapTuner struct {
	HeapOptions
	// The last adjustment's time, and the bytes allocated before it.
	adjustmentTime time.Time
	allocatedBytes uint64
	// targetBytes is the heap's size at which the last adjustment had the next collection end.
	targetBytes  uint64
	machineBytes uint64
}

// TuneHeap sets the collector's target after each collection: low in an idle process, and in one whose live heap consists
// mostly of vectors, which cost a collection nothing. If GOGC is set, it only asks for huge pages.
func TuneHeap(options HeapOptions) {
	if os.Getenv("GOGC") != "" {
		UseHugePages(options.HugePageBytes)
		return
	}
	tuner := &heapTuner{HeapOptions: options, adjustmentTime: time.Now(), machineBytes: uint64(getMachineBytes())}
	runtime.AddCleanup(new(*byte), (*heapTuner).adjustTarget, tuner)
}

func (tuner *heapTuner) adjustTarget() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	liveBytes := max(samples[0].Value.Uint64(), runtimeMinHeapBytes)
	allocatedBytes, now := samples[2].Value.Uint64(), time.Now()
	var bytesPerSecond float64
	if allocatedBytes > startupBytes {
		bytesPerSecond = float64(allocatedBytes-tuner.allocatedBytes) / max(now.Sub(tuner.adjustmentTime), time.Millisecond).Seconds()
	}
	keptTargetBytes := uint64(float64(tuner.targetBytes) * math.Exp(-float64(now.Sub(tuner.adjustmentTime))/float64(targetDecayTime)))
	headroomBytes := max(tuner.computeHeadroom(liveBytes, samples[1].Value.Uint64(), bytesPerSecond),
		tuner.computeBusyHeadroom(liveBytes, keptTargetBytes, bytesPerSecond))
	headroomBytes = min(headroomBytes, computeMaxHeadroom(liveBytes, tuner.machineBytes))
	tuner.allocatedBytes, tuner.adjustmentTime, tuner.targetBytes = allocatedBytes, now, liveBytes+headroomBytes
	if tuner.HugePageBytes > 0 && liveBytes+headroomBytes >= minHugeHeapBytes {
		// No collection may count the advised blocks as live.
		debug.SetGCPercent(-1)
		UseHugePages(tuner.HugePageBytes)
		tuner.HugePageBytes = 0
	}
	debug.SetGCPercent(int(100 * headroomBytes / liveBytes))
	runtime.AddCleanup(new(*byte), (*heapTuner).adjustTarget, tuner)
}

func computeMaxHeadroom(liveBytes, machineBytes uint64) uint64 {
	return max(machineBytes/100*maxTargetPercent, liveBytes+liveBytes*minLimitedHeadroomPercent/100) - liveBytes
}

func (options HeapOptions) computeHeadroom(liveBytes, scannedBytes uint64, bytesPerSecond float64) uint64 {
	extraBytes := min(uint64(bytesPerSecond*targetCollectionInterval.Seconds()), options.MaxExtraBytes)
	largeHeapBytes := max(minHeadroomBytes, scannedBytesFactor*scannedBytes, liveBytes*minHeadroomPercent/100)
	return min(largeHeapBytes, liveBytes*options.MaxGCPercent/100+extraBytes)
}

// computeBusyHeadroom keeps the target at keptTargetBytes, as far as MaxGCPercent and the rate of allocation allow.
func (options HeapOptions) computeBusyHeadroom(liveBytes, keptTargetBytes uint64, bytesPerSecond float64) uint64 {
	if options.BusyGCPercent == 0 {
		return 0
	}
	intervalBytes := uint64(bytesPerSecond * busyCollectionInterval.Seconds())
	keptBytes := min(keptTargetBytes-min(keptTargetBytes, liveBytes), liveBytes*options.MaxGCPercent/100, 2*intervalBytes)
	return max(keptBytes, min(liveBytes*options.BusyGCPercent/100, intervalBytes))
}
