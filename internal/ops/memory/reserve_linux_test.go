package memory

import (
	"os"
	"os/exec"
	"runtime"
	"runtime/metrics"
	"testing"
)

// ReserveHeap changes the collector for good, so it runs in a child process.
func TestReserveHeapCommitsMemoryAndSetsTheHeapGoal(t *testing.T) {
	const childVariable, heapBytes = "POMONA_TEST_RESERVE_HEAP", 256 << 20
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
		child.Env = append(os.Environ(), childVariable+"=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	ReserveHeap(heapBytes)
	if peakBytes := readProcessStatus().VmHWM; peakBytes < heapBytes {
		t.Errorf("peak resident size is %d bytes, expected at least %d", peakBytes, heapBytes)
	}
	live := make([]byte, heapBytes/4)
	runtime.GC()
	setHeapGoal(heapBytes)
	samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	metrics.Read(samples)
	if goalBytes := samples[0].Value.Uint64(); goalBytes < heapBytes*9/10 || goalBytes > heapBytes {
		t.Errorf("heap goal is %d bytes, expected just below %d", goalBytes, heapBytes)
	}
	runtime.KeepAlive(live)
}
