package config

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
)

// WriteSyncedFile replaces a file atomically and durably. mode applies only to a new file: see [PendingFile].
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
	var pendingFiles []*PendingFile
	for _, path := range paths {
		pending, err := CreatePendingFile(path, mode)
		if err != nil {
			return err
		}
		defer pending.Discard()
		if err := writeContent(path, pending.File); err != nil {
			return err
		}
		pendingFiles = append(pendingFiles, pending)
	}
	for _, pending := range pendingFiles {
		if err := pending.Commit(); err != nil {
			return err
		}
	}
	return nil
}

// IsMissingFile reports whether path has no directory entry. A dangling symbolic link is an entry.
func IsMissingFile(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}
