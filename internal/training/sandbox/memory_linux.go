package sandbox

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// RLIMIT_DATA bounds each process as it allocates. Only a cgroup could do that for their sum, and an agent may have none to
// divide, so the sum is polled.
const (
	memoryPollInterval = 500 * time.Millisecond
	// inodeBytes is about what the kernel allocates for an empty file.
	inodeBytes = 1 << 10
)

// watchMemory returns an error once a sandbox has more than maxBytes in its processes and /tmp, or nil when ctx ends.
func watchMemory(ctx context.Context, procDirectory, temporaryDirectory *os.File, maxBytes int64) error {
	ticker := time.NewTicker(memoryPollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		var status unix.Statfs_t
		_ = unix.Fstatfs(int(temporaryDirectory.Fd()), &status)
		fileBytes := int64(status.Blocks-status.Bfree)*status.Bsize + int64(status.Files-status.Ffree)*inodeBytes
		// The resident size is cheap to read, and is an upper bound, because it counts each shared page in full.
		if fileBytes+sumProcesses(procDirectory, readResidentBytes) <= maxBytes {
			continue
		}
		if usedBytes := fileBytes + sumProcesses(procDirectory, readProportionalBytes); usedBytes > maxBytes {
			return fmt.Errorf("the program used %d MiB, expected at most runner.max_memory_mib %d", usedBytes>>20, maxBytes>>20)
		}
	}
}

// sumProcesses counts a process that has just exited as 0.
func sumProcesses(procDirectory *os.File, readBytes func(procDirectory *os.File, processID string) int64) (totalBytes int64) {
	_, _ = procDirectory.Seek(0, io.SeekStart)
	names, _ := procDirectory.Readdirnames(0)
	for _, name := range names {
		if name[0] >= '0' && name[0] <= '9' {
			totalBytes += readBytes(procDirectory, name)
		}
	}
	return totalBytes
}

func readResidentBytes(procDirectory *os.File, processID string) int64 {
	_, fields, _ := bytes.Cut(readProcessFile(procDirectory, processID+"/statm"), []byte(" "))
	return parseFirstField(fields) * int64(os.Getpagesize())
}

// readProportionalBytes counts a page that n processes share as 1/n.
func readProportionalBytes(procDirectory *os.File, processID string) int64 {
	if _, fields, found := bytes.Cut(readProcessFile(procDirectory, processID+"/smaps_rollup"), []byte("\nPss:")); found {
		return parseFirstField(fields) << 10
	}
	return readResidentBytes(procDirectory, processID)
}

// readProcessFile returns the start of a file, or nothing after an error.
func readProcessFile(procDirectory *os.File, path string) []byte {
	descriptor, err := unix.Openat(int(procDirectory.Fd()), path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(descriptor)
	content := make([]byte, 256)
	length, _ := unix.Read(descriptor, content)
	return content[:max(length, 0)]
}

func parseFirstField(text []byte) int64 {
	for field := range bytes.FieldsSeq(text) {
		value, _ := strconv.ParseInt(string(field), 10, 64)
		return value
	}
	return 0
}
