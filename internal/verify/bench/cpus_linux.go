package bench

import (
	"errors"
	"fmt"
	"runtime"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// PinToCPUs restricts this process, and every process that it starts later, to coreCount of the CPUs
// that it may use, after skipping firstCore of them.
func PinToCPUs(firstCore, coreCount int) error {
	var allowed, selected unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return fmt.Errorf("get CPU affinity: %w", err)
	}
	if firstCore < 0 || firstCore+coreCount > allowed.Count() {
		return fmt.Errorf("the run needs %d cores from core %d on, but this process may use %d", coreCount, firstCore, allowed.Count())
	}
	for cpu, rank := 0, 0; selected.Count() < coreCount; cpu++ {
		if allowed.IsSet(cpu) {
			if rank++; rank > firstCore {
				selected.Set(cpu)
			}
		}
	}
	// Affinity belongs to a thread, and a new thread inherits its creator's. So repeat until a pass
	// finds no thread that an unpinned one has created meanwhile.
	isPinned := map[int]bool{}
	for pinnedCount := -1; pinnedCount != len(isPinned); {
		pinnedCount = len(isPinned)
		threads, err := procfs.AllThreads(unix.Getpid())
		if err != nil {
			return fmt.Errorf("list threads: %w", err)
		}
		for _, thread := range threads {
			if err := unix.SchedSetaffinity(thread.PID, &selected); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("set the CPU affinity of thread %d: %w", thread.PID, err)
			}
			isPinned[thread.PID] = true
		}
	}
	runtime.SetDefaultGOMAXPROCS()
	return nil
}
