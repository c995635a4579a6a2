//go:build !linux

package approval

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// getFileID returns a value that a rename keeps and a copy does not.
func getFileID(file *os.File) (string, error) {
	var status unix.Stat_t
	err := unix.Fstat(int(file.Fd()), &status)
	return fmt.Sprint(status.Ino), os.NewSyscallError("fstat", err)
}
