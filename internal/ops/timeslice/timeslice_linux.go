package timeslice

import (
	"os"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const shortSlice = 500 * time.Microsecond

// shortenThreadSlices ignores failures, which cost only latency.
func shortenThreadSlices() {
	// A thread inherits its creator's slice, so the passes repeat until one finds no new thread.
	isVisited := map[int]bool{}
	for previousCount := -1; len(isVisited) > previousCount; {
		previousCount = len(isVisited)
		for _, threadID := range listThreadIDs() {
			isVisited[threadID] = true
			if attributes, err := unix.SchedGetAttr(threadID, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
				attributes.Runtime = uint64(shortSlice.Nanoseconds())
				_ = unix.SchedSetAttr(threadID, attributes, 0)
			}
		}
	}
}

func listThreadIDs() (threadIDs []int) {
	entries, _ := os.ReadDir("/proc/self/task")
	for _, entry := range entries {
		if threadID, err := strconv.Atoi(entry.Name()); err == nil {
			threadIDs = append(threadIDs, threadID)
		}
	}
	return threadIDs
}

// slowMonitorThread lets the kernel delay the wake-ups of the runtime's monitor thread by monitorSlack.
//
// After every blocking system call, that thread polls each 20 µs, and a virtual machine takes about as
// long to set the timer. Only a thread itself may set its slack. So all threads set it, and then
// goroutines occupy every thread that can run one, and restore the default there.
func slowMonitorThread() {
	const monitorSlack = time.Millisecond
	if _, _, errno := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(monitorSlack), 0); errno != 0 {
		return
	}
	const defaultSlack = 50 * time.Microsecond
	restoreSlack := func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(defaultSlack), 0, 0, 0) }
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	restoreSlack()
	restored, finished := make(chan struct{}), make(chan struct{})
	defer close(finished)
	for range 2 * len(listThreadIDs()) {
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			restoreSlack()
			restored <- struct{}{}
			<-finished
		}()
		<-restored
	}
}
