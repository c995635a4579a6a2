package blockfile

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// enableDirectIO ignores a file system's refusal, which costs only speed.
func enableDirectIO(descriptor uintptr) {
	_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT)
}

// allocateSpace also sets the file's size, because a write that extends a file excludes all other writes to it.
func allocateSpace(descriptor uintptr, offset, length int64) error {
	return runOptionalCall("fallocate", func() error { return unix.Fallocate(int(descriptor), 0, offset, length) })
}

// punchHole ignores a full disk, on which the file system may lack a block for the split extent.
func punchHole(descriptor uintptr, offset, length int64) error {
	err := runOptionalCall("fallocate", func() error {
		return unix.Fallocate(int(descriptor), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
	})
	if errors.Is(err, unix.ENOSPC) {
		return nil
	}
	return err
}

func truncateFile(descriptor uintptr, size int64) error {
	return runOptionalCall("ftruncate", func() error { return unix.Ftruncate(int(descriptor), size) })
}

// runOptionalCall repeats an interrupted system call, and ignores one that the file system does not support.
func runOptionalCall(name string, call func() error) error {
	for {
		switch err := call(); {
		case errors.Is(err, unix.EINTR):
		case errors.Is(err, errors.ErrUnsupported):
			return nil
		default:
			return os.NewSyscallError(name, err)
		}
	}
}
