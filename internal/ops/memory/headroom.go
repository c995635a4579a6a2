package memory

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// A collection's cost follows the bytes that can hold pointers. The heap grows by scannedBytesFactor times
	// those between collections, and by at least minHeadroomBytes and minHeadroomPercent of the live heap.
	scannedBytesFactor = 3
	minHeadroomBytes   = 256 << 20
	minHeadroomPercent = 20
)

// LimitHeapHeadroom lowers the collector's target from maxGCPercent while the live heap consists mostly of
// vectors, which cost a collection nothing. It does nothing if GOGC is set.
func LimitHeapHeadroom(maxGCPercent int) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
	metrics.Read(samples)
	debug.SetGCPercent(computeGCPercent(samples[0].Value.Uint64(), samples[1].Value.Uint64(), maxGCPercent))
	runtime.AddCleanup(new(*byte), LimitHeapHeadroom, maxGCPercent)
}

func computeGCPercent(liveBytes, scannedBytes uint64, maxGCPercent int) int {
	headroomBytes := max(minHeadroomBytes, scannedBytesFactor*scannedBytes)
	return int(min(max(100*headroomBytes/max(liveBytes, 1), minHeadroomPercent), uint64(maxGCPercent)))
}
