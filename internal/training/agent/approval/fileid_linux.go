package approval

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// getFileID returns a value that a rename keeps and a copy does not. The birth time, which is zero on a file system
// that lacks it, distinguishes the files that reuse an inode number.
func getFileID(file *os.File) (string, error) {
	var status unix.Statx_t
	if err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &status); err != nil {
		return "", os.NewSyscallError("statx", err)
	}
	return fmt.Sprintf("%d/%d.%09d", status.Ino, status.Btime.Sec, status.Btime.Nsec), nil
}
