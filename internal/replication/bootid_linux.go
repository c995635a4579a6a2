package replication

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// readBootID returns the ID of the machine's current boot. It fails unless directory is in memory, because a
// directory on a disk could be restored together with the data.
func readBootID(directory string) ([]byte, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(directory, &status); err != nil {
		return nil, err
	}
	if status.Type != unix.TMPFS_MAGIC {
		return nil, errors.New("it is on a disk, expected a directory on tmpfs, such as one under /run")
	}
	return os.ReadFile("/proc/sys/kernel/random/boot_id")
}
