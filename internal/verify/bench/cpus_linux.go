package bench

import (
	"errors"
	"fmt"
	"runtime"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ListCPUs returns the CPUs that this process may use, in ascending order.
func ListCPUs() (cpus []int, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, fmt.Errorf("get CPU affinity: %w", err)
	}
	for cpu := 0; len(cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
}

// PinToCPUs restricts this process, and every process that it starts later, to coreCount of the CPUs
// that it may use, after skipping firstCore of them.
func PinToCPUs(firstCore, coreCount int) error {
	cpus, err := ListCPUs()
	if err != nil {
		return err
	}
	if firstCore < 0 || coreCount < 1 || firstCore+coreCount > len(cpus) {
		return fmt.Errorf("the run needs %d cores from core %d on, but this process may use %d", coreCount, firstCore, len(cpus))
	}
	var selected unix.CPUSet
	for _, cpu := range cpus[firstCore : firstCore+coreCount] {
		selected.Set(cpu)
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
