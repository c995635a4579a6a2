package config

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/google/renameio/v2"
)

// WriteSyncedFile replaces a file atomically and durably. An existing file keeps its mode and its owner.
func WriteSyncedFile(path string, data []byte, mode fs.FileMode) error {
	return WriteSyncedFiles(map[string][]byte{path: data}, mode)
}

// CreateSyncedFile is WriteSyncedFile, but fails with fs.ErrExist if the file exists, also if another process creates it meanwhile.
func CreateSyncedFile(path string, data []byte, mode fs.FileMode) error {
	lock, err := LockDirectory(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer lock.Close()
	if !IsMissingFile(path) {
		return &fs.PathError{Op: "create", Path: path, Err: fs.ErrExist}
	}
	return WriteSyncedFile(path, data, mode)
}

// WriteSyncedFiles is WriteSyncedFile for several files. It replaces none until it has written a temporary file for each.
func WriteSyncedFiles(contentsByPath map[string][]byte, mode fs.FileMode) error {
	return ReplaceFiles(slices.Collect(maps.Keys(contentsByPath)), mode, func(path string, file *os.File) error {
		_, err := file.Write(contentsByPath[path])
		return err
	})
}

// ReplaceFiles is WriteSyncedFiles for content that writeContent writes to the temporary file of each path.
func ReplaceFiles(paths []string, mode fs.FileMode, writeContent func(path string, file *os.File) error) error {
	pendingByPath := map[string]*renameio.PendingFile{}
	defer func() {
		for _, pending := range pendingByPath {
			_ = pending.Cleanup()
		}
	}()
	for _, path := range paths {
		pending, err := renameio.NewPendingFile(path,
			renameio.WithPermissions(mode), renameio.WithExistingPermissions(), renameio.WithTempDir(filepath.Dir(path)))
		if err != nil {
			return err
		}
		pendingByPath[path] = pending
		if err := copyOwner(path, pending.File); err != nil {
			return err
		}
		if err := writeContent(path, pending.File); err != nil {
			return err
		}
	}
	for path, pending := range pendingByPath {
		if err := pending.CloseAtomicallyReplace(); err != nil {
			return err
		}
		if err := SyncDirectory(filepath.Dir(path)); err != nil {
			return err
		}
	}
	return nil
}

// copyOwner gives replacement the owner and group of the file at path, if that exists. It fails if the owner would lose read access.
func copyOwner(path string, replacement *os.File) error {
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case info.IsDir():
		return fmt.Errorf("%s is a directory, expected a file", path)
	}
	status := info.Sys().(*syscall.Stat_t)
	if err := replacement.Chown(int(status.Uid), int(status.Gid)); err == nil || int(status.Uid) == os.Geteuid() {
		return nil
	}
	// A member of the file's group can keep the group, but not the owner.
	isGroupKept := replacement.Chown(-1, int(status.Gid)) == nil
	if mode := info.Mode().Perm(); mode&0o004 == 0 && (!isGroupKept || mode&0o040 == 0) {
		return fmt.Errorf("%s belongs to user ID %d, who could not read its replacement: run the command as that user", path, status.Uid)
	}
	return nil
}

// IsMissingFile reports whether path has no directory entry. A dangling symbolic link is an entry.
func IsMissingFile(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}
