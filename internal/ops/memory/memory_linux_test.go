package memory

import (
	"testing"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func readProcessStatus() procfs.ProcStatus {
	return testutil.Must(testutil.Must(procfs.Self()).NewStatus())
}

// Rusage.Maxrss would include the peak of the go command that started the test.
func TestUseHugePagesCommitsLittleMemory(t *testing.T) {
	const advisedBytes = 1 << 30
	UseHugePages(advisedBytes)
	if peakBytes := readProcessStatus().VmHWM; peakBytes >= advisedBytes {
		t.Errorf("peak resident size is %d bytes, expected less than the %d advised bytes", peakBytes, advisedBytes)
	}
}

func TestUseHugePagesLeavesADataLimitToTheProcess(t *testing.T) {
	const headroomBytes = 1 << 30
	var original unix.Rlimit
	testutil.RequireNoError(t, unix.Getrlimit(unix.RLIMIT_DATA, &original))
	limitBytes := min(readProcessStatus().VmData+headroomBytes, original.Max)
	testutil.RequireNoError(t, unix.Setrlimit(unix.RLIMIT_DATA, &unix.Rlimit{Cur: limitBytes, Max: original.Max}))
	t.Cleanup(func() { testutil.RequireNoError(t, unix.Setrlimit(unix.RLIMIT_DATA, &original)) })

	UseHugePages(4 * headroomBytes)
	if dataBytes := readProcessStatus().VmData; dataBytes > limitBytes-headroomBytes/4 {
		t.Errorf("data segment has %d bytes, expected at least %d below its limit of %d", dataBytes, headroomBytes/4, limitBytes)
	}
}

func TestAdviceCoversTheHeapThatExistedBefore(t *testing.T) {
	earlier := make([]byte, 8<<20)
	for index := range earlier {
		earlier[index] = byte(index >> 12)
	}
	heap, address := adviseHeap(2*blockBytes), uintptr(unsafe.Pointer(&earlier[0]))
	if !heap.containsAddress(address) {
		t.Fatalf("the advised range is %x, expected it to contain the earlier allocation at %x", heap, address)
	}
	heap.collapsePrefix(uint64(address-heap.start) + uint64(len(earlier)))
	for index, value := range earlier {
		if value != byte(index>>12) {
			t.Fatalf("byte %d is %d after the collapse, expected %d", index, value, byte(index>>12))
		}
	}
}
