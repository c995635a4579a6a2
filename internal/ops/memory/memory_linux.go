package memory

import (
	"math"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// blockBytes is small because the runtime clears, and so commits, the whole of a block that overlaps
// memory it has used before.
const blockBytes = 32 << 20

// allocateHugeBlocks returns heap blocks that the kernel is asked to back with huge pages.
func allocateHugeBlocks(maxBytes uint64) [][]byte {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil {
		return nil
	}
	//nolint:unconvert // The types depend on the architecture.
	byteCount := int(min(maxBytes, uint64(system.Totalram)*uint64(system.Unit)/4, math.MaxInt/4))
	// A refused allocation is fatal to the runtime, so a mapping first tests for RLIMIT_DATA, RLIMIT_AS and
	// strict overcommit accounting. Twice byteCount leaves as much again for the rest of the process.
	probe, err := unix.Mmap(-1, 0, 2*byteCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil || unix.Munmap(probe) != nil {
		return nil
	}
	blocks := make([][]byte, byteCount/blockBytes)
	for index := range blocks {
		blocks[index] = make([]byte, blockBytes)
		// A kernel without transparent huge pages refuses the advice, which costs only speed.
		_ = unix.Madvise(blocks[index], unix.MADV_HUGEPAGE)
	}
	return blocks
}

func getMachineBytes() int64 {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil {
		return defaultMachineBytes
	}
	machineBytes := int64(system.Totalram) * int64(system.Unit)
	// Without a container's limit, the file is missing or contains "max".
	text, _ := os.ReadFile("/sys/fs/cgroup/memory.max")
	if containerBytes, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
		return min(machineBytes, containerBytes)
	}
	return machineBytes
}

func collapsePages(hugePage []byte) {
	// A kernel before 6.1, or without a free huge page, refuses the advice, which costs only speed.
	_ = unix.Madvise(hugePage, unix.MADV_COLLAPSE)
}
