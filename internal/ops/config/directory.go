package config

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"

	"github.com/gofrs/flock"
)

// portableNamePattern matches the name of every file that Pomona and its storage engine keep. It excludes the directories
// that file systems and storage appliances add, such as lost+found, @eaDir, #recycle and .snapshot.
var portableNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// ListNames returns the names in directory that match namePattern, in ascending order.
//
// namePattern must match, from ^ to $, only the names that the caller writes. File systems, storage appliances and desktops
// add entries of their own to any directory, and some of those cannot be read. ListNames accesses no entry.
func ListNames(directory string, namePattern *regexp.Regexp) ([]string, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	names, err := file.Readdirnames(0)
	names = slices.DeleteFunc(names, func(name string) bool { return !namePattern.MatchString(name) })
	slices.Sort(names)
	return names, err
}

// CreatePrivateDirectory creates a directory that only this user can enter, or checks an existing one.
func CreatePrivateDirectory(path string) error {
	if err := createSyncedDirectory(filepath.Clean(path), SyncDirectory); err != nil {
		return err
	}
	return CheckPrivatePath(path)
}

// createSyncedDirectory creates path and its missing ancestors, and passes the parent of each to syncDirectory.
func createSyncedDirectory(path string, syncDirectory func(string) error) error {
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := createSyncedDirectory(parent, syncDirectory); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncDirectory(parent)
}

// RestrictDirectory creates a directory that only this user can enter, or removes the others' access to an existing one.
// On a volume that belongs to another user it keeps the group's access, and removes everyone else's from the entries instead:
// from those that exist, and through the process's umask from later ones.
func RestrictDirectory(path string) error { return restrictDirectory(path, os.Chmod) }

func restrictDirectory(path string, changeMode func(string, fs.FileMode) error) error {
	info, err := os.Stat(path)
	if errors.Is(err, os.ErrNotExist) {
		return CreatePrivateDirectory(path)
	}
	if err != nil || info.Mode()&0o077 == 0 {
		return err
	}
	if !info.IsDir() || info.Mode()&os.ModeSticky != 0 {
		return fmt.Errorf("%s has mode %s, expected a directory that is not shared with other users", path, info.Mode())
	}
	if changeMode(path, info.Mode()&^0o077) == nil || info.Mode()&0o007 == 0 {
		return nil
	}
	slog.Warn("other users can enter the directory; run 'chmod o=' on it as its owner", "path", path, "mode", info.Mode())
	syscall.Umask(syscall.Umask(0o077) | 0o007)
	names, err := ListNames(path, portableNamePattern)
	for _, name := range names {
		// A symbolic link has no mode of its own.
		if info, infoErr := os.Lstat(filepath.Join(path, name)); infoErr == nil && info.Mode()&os.ModeSymlink == 0 &&
			info.Mode()&0o007 != 0 && int(getStatus(info).Uid) == os.Geteuid() {
			err = errors.Join(err, changeMode(filepath.Join(path, name), info.Mode()&^0o007))
		}
	}
	return err
}

// CheckPrivatePath returns an error unless a file or directory belongs to this user, and grants
// nothing to others.
func CheckPrivatePath(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if owner := getStatus(info).Uid; int(owner) != os.Geteuid() {
		return fmt.Errorf("%s belongs to user ID %d, expected this process's %d: run the command as its owner", path, owner, os.Geteuid())
	}
	if mode := info.Mode().Perm(); mode&0o077 != 0 {
		return fmt.Errorf("%s has mode %04o, expected no access for other users: run 'chmod go= %s'", path, mode, path)
	}
	return nil
}

// LockDirectory waits for an exclusive lock on a directory, which orders the processes that check a file in it and then write it.
func LockDirectory(path string) (io.Closer, error) {
	lock := flock.New(path, flock.SetFlag(os.O_RDONLY))
	if err := lock.Lock(); err != nil {
		return nil, fmt.Errorf("lock the directory %s: %w", path, err)
	}
	return lock, nil
}

// SyncDirectory makes the creation and renaming of a directory's entries durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
