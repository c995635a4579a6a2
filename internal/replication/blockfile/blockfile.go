// Package blockfile provides files that are read and written in whole blocks,
// bypassing the page cache where the file system allows it. The log and the value
// store use no other file operation, so they run unchanged on a simulated disk.
package blockfile

import (
	"errors"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// BlockBytes is the block size of a directory that [Open] returns.
const BlockBytes = 4 << 10

// Directory is a flat set of files. A crash may undo any creation, renaming or
// removal that no Sync has followed.
type Directory interface {
	// GetBlockBytes returns the unit of every file offset and length.
	GetBlockBytes() int
	ListFiles() ([]string, error)
	// OpenFile creates the file if it is absent.
	OpenFile(name string) (File, error)
	RenameFile(oldName, newName string) error
	RemoveFile(name string) error
	Sync() error
}

// File is safe for concurrent use on distinct blocks. Buffers must come from
// [Allocate]. A crash may keep any subset of the blocks that no Sync has followed.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	GetSize() (int64, error)
	// Reserve extends the file to size, and allocates disk space for the added blocks, so that later writes need not.
	Reserve(size int64) error
	// Discard frees the disk space of blocks whose content is no longer needed, where the file system allows it.
	Discard(offset, length int64) error
	// Truncate discards the blocks from size on, and may shorten the file to size.
	Truncate(size int64) error
	Sync() error
}

// Allocate returns a zeroed buffer whose address suits direct I/O.
func Allocate(length int) []byte {
	if length%BlockBytes != 0 {
		// Direct I/O cannot use this length.
		return make([]byte, length)
	}
	// The runtime gives an allocation above 32 KiB its own pages, and so aligns it to one.
	const minPageAlignedBytes = 32<<10 + 1
	return make([]byte, length, max(length, minPageAlignedBytes))
}

// RoundUp returns the least multiple of blockBytes that is at least length.
func RoundUp(length, blockBytes int) int { return (length + blockBytes - 1) / blockBytes * blockBytes }

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

// Open returns the existing directory at path.
func Open(fileSystem vfs.FS, path string) Directory { return directory{fileSystem, path} }

type directory struct {
	fileSystem vfs.FS
	path       string
}

func (directory directory) getPath(name string) string {
	return directory.fileSystem.PathJoin(directory.path, name)
}

func (directory) GetBlockBytes() int { return BlockBytes }

func (directory directory) ListFiles() ([]string, error) {
	return directory.fileSystem.List(directory.path)
}

func (directory directory) OpenFile(name string) (File, error) {
	opened, err := directory.fileSystem.OpenReadWrite(directory.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if descriptor := opened.Fd(); descriptor != vfs.InvalidFd {
		enableDirectIO(descriptor)
	}
	return file{opened}, nil
}

func (directory directory) RenameFile(oldName, newName string) error {
	return directory.fileSystem.Rename(directory.getPath(oldName), directory.getPath(newName))
}

func (directory directory) RemoveFile(name string) error {
	return directory.fileSystem.Remove(directory.getPath(name))
}

func (directory directory) Sync() error {
	opened, err := directory.fileSystem.OpenDir(directory.path)
	if err != nil {
		return err
	}
	return errors.Join(opened.Sync(), opened.Close())
}

type file struct{ vfs.File }

func (file file) GetSize() (int64, error) {
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (file file) Reserve(size int64) error {
	descriptor := file.Fd()
	if descriptor == vfs.InvalidFd {
		return nil
	}
	// Allocating from offset zero would fill the holes of Discard.
	currentSize, err := file.GetSize()
	if err != nil || currentSize >= size {
		return err
	}
	return allocateSpace(descriptor, currentSize, size-currentSize)
}

func (file file) Discard(offset, length int64) error {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		return punchHole(descriptor, offset, length)
	}
	return nil
}

func (file file) Truncate(size int64) error {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		return truncateFile(descriptor, size)
	}
	return nil
}

func (file file) Sync() error { return file.SyncData() }

// ReadRange reads the blocks that cover the offsets in [start, end), and returns the offset of the first.
// It reuses buffer, which is nil or an earlier result, if that has the capacity.
func ReadRange(file File, blockBytes int, start, end int64, buffer []byte) (data []byte, dataOffset int64, err error) {
	dataOffset = start - start%int64(blockBytes)
	if length := RoundUp(int(end-dataOffset), blockBytes); cap(buffer) >= length {
		data = buffer[:length]
	} else {
		data = Allocate(length)
	}
	if length, err := file.ReadAt(data, dataOffset); length < len(data) {
		return nil, 0, err
	}
	return data, dataOffset, nil
}
