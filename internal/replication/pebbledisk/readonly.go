package pebbledisk

import (
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ReadOnlyFileSystem refuses every change, and takes no lock. [Open] only reads a store in it.
type ReadOnlyFileSystem struct{ vfs.FS }

func newReadOnlyError(name string) error {
	return &fs.PathError{Op: "modify", Path: name, Err: fs.ErrPermission}
}

// Unwrap implements [vfs.FS].
func (fileSystem ReadOnlyFileSystem) Unwrap() vfs.FS { return fileSystem.FS }

// Lock implements [vfs.FS].
func (ReadOnlyFileSystem) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// OpenReadWrite returns an existing file, whose writes fail.
func (fileSystem ReadOnlyFileSystem) OpenReadWrite(name string, _ vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fileSystem.Open(name, options...)
}

// Create implements [vfs.FS].
func (ReadOnlyFileSystem) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	return nil, newReadOnlyError(name)
}

// ReuseForWrite implements [vfs.FS].
func (ReadOnlyFileSystem) ReuseForWrite(name, _ string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	return nil, newReadOnlyError(name)
}

// Link implements [vfs.FS].
func (ReadOnlyFileSystem) Link(_, name string) error { return newReadOnlyError(name) }

// MkdirAll implements [vfs.FS].
func (ReadOnlyFileSystem) MkdirAll(name string, _ fs.FileMode) error { return newReadOnlyError(name) }

// Rename implements [vfs.FS].
func (ReadOnlyFileSystem) Rename(name, _ string) error { return newReadOnlyError(name) }

// Remove implements [vfs.FS].
func (ReadOnlyFileSystem) Remove(name string) error { return newReadOnlyError(name) }

// RemoveAll implements [vfs.FS].
func (ReadOnlyFileSystem) RemoveAll(name string) error { return newReadOnlyError(name) }
