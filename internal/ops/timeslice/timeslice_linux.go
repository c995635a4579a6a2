package timeslice

import (
	"os"
	"strconv"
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
