package pebbledisk

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// openingFileSystem makes an error fatal from the flush of the write-ahead logs until [pebble.Open] returns. That flush
// can start compactions and the collection of table statistics. If Pebble v2.1.7 saw a later error, it would close its
// caches without waiting for those goroutines, which would then panic.
//
// It covers the calls whose errors [pebble.Open] returns after the flush, and is safe for concurrent use.
type openingFileSystem struct {
	vfs.FS
	events                 eventLogger
	isFlushStarted, isOpen atomic.Bool
}

func (fileSystem *openingFileSystem) Unwrap() vfs.FS { return fileSystem.FS }

// filterError returns err, or blocks if err is fatal.
func (fileSystem *openingFileSystem) filterError(err error) error {
	if err != nil && fileSystem.isFlushStarted.Load() && !fileSystem.isOpen.Load() {
		fileSystem.events.Fatalf("opening the store failed: %v", err)
	}
	return err
}

func (fileSystem *openingFileSystem) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil || fileSystem.isOpen.Load() {
		return file, fileSystem.filterError(err)
	}
	return openingFile{file, fileSystem}, nil
}

func (fileSystem *openingFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fileSystem.wrapFile(fileSystem.FS.Create(name, category))
}

func (fileSystem *openingFileSystem) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fileSystem.wrapFile(fileSystem.FS.ReuseForWrite(oldName, newName, category))
}

func (fileSystem *openingFileSystem) OpenDir(name string) (vfs.File, error) {
	return fileSystem.wrapFile(fileSystem.FS.OpenDir(name))
}

func (fileSystem *openingFileSystem) Rename(oldName, newName string) error {
	return fileSystem.filterError(fileSystem.FS.Rename(oldName, newName))
}

func (fileSystem *openingFileSystem) List(directory string) ([]string, error) {
	names, err := fileSystem.FS.List(directory)
	return names, fileSystem.filterError(err)
}

type openingFile struct {
	vfs.File
	fileSystem *openingFileSystem
}

func (file openingFile) Write(data []byte) (int, error) {
	writtenBytes, err := file.File.Write(data)
	return writtenBytes, file.fileSystem.filterError(err)
}

func (file openingFile) Stat() (vfs.FileInfo, error) {
	info, err := file.File.Stat()
	return info, file.fileSystem.filterError(err)
}

func (file openingFile) Sync() error { return file.fileSystem.filterError(file.File.Sync()) }

func (file openingFile) Close() error { return file.fileSystem.filterError(file.File.Close()) }
