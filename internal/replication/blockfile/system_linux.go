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
func allocateSpace(descriptor uintptr, size int64) error {
	for {
		switch err := unix.Fallocate(int(descriptor), 0, 0, size); {
		case errors.Is(err, unix.EINTR):
		case errors.Is(err, errors.ErrUnsupported):
			return nil
		default:
			return os.NewSyscallError("fallocate", err)
		}
	}
}
