package memory

import (
	"runtime"
	"runtime/debug"
)

// defaultMachineBytes is assumed where the machine's memory is unknown.
const defaultMachineBytes = 16 << 30

// GetLimitBytes returns the memory that the process may use: the least of GOMEMLIMIT, its container's limit and
// the machine's memory.
func GetLimitBytes() int64 { return min(debug.SetMemoryLimit(-1), getMachineBytes()) }

// ReturnFreeMemory returns unused memory to the operating system now. An idle process would take minutes, because
// a sync.Pool keeps its buffers until the second collection.
func ReturnFreeMemory() {
	for _, removeAll := range scheduledLists.Range {
		removeAll.(func())()
	}
	runtime.GC()
	debug.FreeOSMemory()
}
