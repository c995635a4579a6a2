package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
)

// CreatePrivateDirectory creates a directory that only this user can enter, or checks an existing one.
func CreatePrivateDirectory(path string) error {
	if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) {
		if err := os.MkdirAll(path, 0o700); err != nil {
			return err
		}
		if err := SyncDirectory(filepath.Dir(path)); err != nil {
			return err
		}
	}
	return CheckPrivatePath(path)
}

// CheckPrivatePath returns an error unless a file or directory belongs to this user, and grants
// nothing to others.
func CheckPrivatePath(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if owner := info.Sys().(*syscall.Stat_t).Uid; int(owner) != os.Geteuid() {
		return fmt.Errorf("%s belongs to user ID %d, expected this process's %d: run the command as its owner", path, owner, os.Geteuid())
	}
	if mode := info.Mode().Perm(); mode&0o077 != 0 {
		return fmt.Errorf("%s has mode %04o, expected no access for other users: run 'chmod go= %s'", path, mode, path)
	}
	return nil
}

// WriteSyncedFile replaces a file atomically and durably. An existing file keeps its mode.
func WriteSyncedFile(path string, data []byte, mode fs.FileMode) error {
	if err := renameio.WriteFile(path, data, mode, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

// SyncDirectory makes the creation and renaming of a directory's entries durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
