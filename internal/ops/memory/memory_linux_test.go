package memory

import (
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func readProcessStatus() procfs.ProcStatus {
	return testutil.Must(testutil.Must(procfs.Self()).NewStatus())
}

// This test is first, because the others advise the heap too.
func TestAdviceCoversTheHeapThatExistedBefore(t *testing.T) {
	earlier := make([]byte, 8<<20)
	defer runtime.KeepAlive(earlier)
	UseHugePages(2 * blockBytes)
	process, err := procfs.Self()
	if err != nil {
		t.Fatal(err)
	}
	mappings, err := process.ProcMaps()
	if err != nil {
		t.Fatal(err)
	}
	mapping := mappings[slices.IndexFunc(mappings, func(mapping *procfs.ProcMap) bool { return isInMapping(earlier, mapping) })]
	smaps, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	flags := regexp.MustCompile(fmt.Sprintf(`(?ms)^%08x-.*?^VmFlags:([^\n]*)`, mapping.StartAddr)).FindSubmatch(smaps)[1]
	_, err = os.Stat("/sys/kernel/mm/transparent_hugepage")
	if isAdvised, isSupported := regexp.MustCompile(` hg\b`).Match(flags), err == nil; isAdvised != isSupported {
		t.Errorf("the earlier allocation's mapping has the flags %q, expected hg to be present: %v", flags, isSupported)
	}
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
