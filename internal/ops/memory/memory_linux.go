package memory

import (
	"io/fs"
	"math"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// blockBytes is small because the runtime clears, and so commits, the whole of a block that overlaps
// memory it has used before.
const blockBytes = 32 << 20

// allocateHugeBlocks returns heap blocks, and asks the kernel to back the mappings that have them with huge pages.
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
	}
	// A failure of procfs, or a kernel without transparent huge pages, costs only speed.
	var mappings []*procfs.ProcMap
	if process, err := procfs.Self(); err == nil {
		mappings, _ = process.ProcMaps()
	}
	for _, mapping := range mappings {
		if slices.ContainsFunc(blocks, func(block []byte) bool { return isInMapping(block, mapping) }) {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, mapping.StartAddr, mapping.EndAddr-mapping.StartAddr, unix.MADV_HUGEPAGE)
		}
	}
	return blocks
}

func isInMapping(block []byte, mapping *procfs.ProcMap) bool {
	address := uintptr(unsafe.Pointer(&block[0]))
	return mapping.StartAddr <= address && address < mapping.EndAddr
}

func getMachineBytes() int64 {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil {
		return defaultMachineBytes
	}
	return min(int64(system.Totalram)*int64(system.Unit), readCgroupLimit(os.DirFS("/")))
}

// readCgroupLimit returns the lowest memory.max of the process's cgroup and its ancestors. A container's is
// that of the root, and a systemd unit's that of a descendant.
func readCgroupLimit(root fs.FS) int64 {
	cgroupPath, limitBytes := "/", int64(math.MaxInt64)
	memberships, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(memberships)) {
		if rest, isUnified := strings.CutPrefix(line, "0::/"); isUnified {
			cgroupPath = path.Clean("/" + strings.TrimSpace(rest))
		}
	}
	for ; ; cgroupPath = path.Dir(cgroupPath) {
		// Without a limit, the file is missing or contains "max".
		text, _ := fs.ReadFile(root, path.Join("sys/fs/cgroup", cgroupPath, "memory.max"))
		if byteCount, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
			limitBytes = min(limitBytes, byteCount)
		}
		if cgroupPath == "/" {
			return limitBytes
		}
	}
}

func collapsePages(hugePage []byte) {
	// A kernel before 6.1, or without a free huge page, refuses the advice, which costs only speed.
	_ = unix.Madvise(hugePage, unix.MADV_COLLAPSE)
}
