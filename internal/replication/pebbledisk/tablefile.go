package pebbledisk

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The categories of the table and blob files. Pebble does not export its own.
const (
	categoryFlush       vfs.DiskWriteCategory = "pebble-memtable-flush"
	categoryCompaction  vfs.DiskWriteCategory = "pebble-compaction"
	categoryBlobRewrite vfs.DiskWriteCategory = "pebble-blob-file-rewrite"
	categoryIngest      vfs.DiskWriteCategory = "checkpoint"
)

type tableBuffer [512 << 10]byte

var tableBuffers = sync.Pool{New: func() any { return new(tableBuffer) }}

// tableFileSystem writes table and blob files in whole buffers. Pebble alone makes one or two unaligned
// writes for each block of a few kilobytes, which costs the kernel several times as much.
type tableFileSystem struct{ vfs.FS }

func (fileSystem tableFileSystem) Unwrap() vfs.FS { return fileSystem.FS }

func (fileSystem tableFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fileSystem.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	switch category {
	case categoryFlush, categoryCompaction, categoryBlobRewrite, categoryIngest:
		return &tableFile{File: file, buffer: tableBuffers.Get().(*tableBuffer)}, nil
	default:
		return file, nil
	}
}

// ReuseForWrite replaces a write-ahead log instead of recycling it, as [vfs.FS] allows. Recycled files would each keep
// their largest size, to speed up syncs that occur only at checkpoints.
func (fileSystem tableFileSystem) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fileSystem.Remove(oldName); err != nil {
		return nil, err
	}
	return fileSystem.Create(newName, category)
}

// tableFile is written sequentially, and is not read before it is synced.
type tableFile struct {
	vfs.File
	buffer        *tableBuffer
	bufferedBytes int
}

func (file *tableFile) Write(data []byte) (writtenBytes int, err error) {
	for writtenBytes < len(data) && err == nil {
		copiedBytes := copy(file.buffer[file.bufferedBytes:], data[writtenBytes:])
		writtenBytes += copiedBytes
		if file.bufferedBytes += copiedBytes; file.bufferedBytes == len(file.buffer) {
			err = file.flushBuffer()
		}
	}
	return writtenBytes, err
}

func (file *tableFile) flushBuffer() error {
	if file.bufferedBytes == 0 {
		return nil
	}
	_, err := file.File.Write(file.buffer[:file.bufferedBytes])
	file.bufferedBytes = 0
	return err
}

func (file *tableFile) Sync() error { return errors.Join(file.flushBuffer(), file.File.Sync()) }

func (file *tableFile) SyncData() error { return errors.Join(file.flushBuffer(), file.File.SyncData()) }

// SyncTo never reports a full sync, because it leaves the buffer unwritten.
func (file *tableFile) SyncTo(length int64) (isFullSync bool, err error) {
	_, err = file.File.SyncTo(length)
	return false, err
}

func (file *tableFile) Close() error {
	err := errors.Join(file.flushBuffer(), file.File.Close())
	if file.buffer != nil {
		tableBuffers.Put(file.buffer)
		file.buffer = nil
	}
	return err
}
