// Package blockfiletest is a [blockfile.Directory] in memory, whose crashes lose
// and tear writes as a seeded generator decides. It is not safe for concurrent use.
package blockfiletest

import (
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/pomona-consortium/pomona/internal/replication/blockfile"
)

const (
	// BlockBytes is small, so that short values span several blocks.
	BlockBytes = 128
	// sectorBytes is the unit that a crash keeps or loses.
	sectorBytes = BlockBytes / 2
)

type sector = [sectorBytes]byte

// Directory implements [blockfile.Directory].
type Directory struct {
	// BeforeSync, if set, is called at the start of every sync, when the most writes are at risk.
	BeforeSync func()

	files map[string]*file
	// earlierNames has files as it was before each change since the last sync.
	earlierNames []map[string]*file
}

// NewDirectory returns an empty directory.
func NewDirectory() *Directory { return &Directory{files: map[string]*file{}} }

// GetBlockBytes implements [blockfile.Directory].
func (*Directory) GetBlockBytes() int { return BlockBytes }

// ListFiles implements [blockfile.Directory].
func (directory *Directory) ListFiles() ([]string, error) {
	return slices.Sorted(maps.Keys(directory.files)), nil
}

func (directory *Directory) recordNames() {
	directory.earlierNames = append(directory.earlierNames, maps.Clone(directory.files))
}

// OpenFile implements [blockfile.Directory].
func (directory *Directory) OpenFile(name string) (blockfile.File, error) {
	if directory.files[name] == nil {
		directory.recordNames()
		directory.files[name] = &file{directory: directory}
	}
	return directory.files[name], nil
}

// RenameFile implements [blockfile.Directory].
func (directory *Directory) RenameFile(oldName, newName string) error {
	directory.recordNames()
	directory.files[newName] = directory.files[oldName]
	delete(directory.files, oldName)
	return nil
}

// RemoveFile implements [blockfile.Directory].
func (directory *Directory) RemoveFile(name string) error {
	directory.recordNames()
	delete(directory.files, name)
	return nil
}

func (directory *Directory) startSync() {
	if directory.BeforeSync != nil {
		directory.BeforeSync()
	}
}

// Sync implements [blockfile.Directory].
func (directory *Directory) Sync() error {
	directory.startSync()
	directory.earlierNames = nil
	return nil
}

// DrawCrashImage returns what a power loss could leave of the directory, and whether it tore a write.
func (directory *Directory) DrawCrashImage(random *rand.Rand) (image *Directory, isTorn bool) {
	files := directory.files
	if index := random.IntN(len(directory.earlierNames) + 1); index < len(directory.earlierNames) {
		files = directory.earlierNames[index]
	}
	image = NewDirectory()
	for _, name := range slices.Sorted(maps.Keys(files)) {
		original := files[name]
		sectors, lossProbability, lostCount := slices.Clone(original.sectors), float64(random.IntN(3))/2, 0
		for _, write := range original.unsynced {
			if random.Float64() < lossProbability {
				sectors[write.index] = write.previous
				lostCount++
			}
		}
		isTorn = isTorn || lostCount > 0 && lostCount < len(original.unsynced)
		image.files[name] = &file{directory: image, sectors: sectors}
	}
	return image, isTorn
}

// file shares sectors with its crash images, so a sector is replaced and never changed. A nil one holds zeros.
type file struct {
	directory *Directory
	sectors   []*sector
	unsynced  []sectorWrite
}

type sectorWrite struct {
	index    int
	previous *sector
}

func checkAlignment(buffer []byte, offset int64) error {
	if len(buffer)%BlockBytes != 0 || offset%BlockBytes != 0 {
		return fmt.Errorf("length %d or offset %d is no multiple of %d", len(buffer), offset, BlockBytes)
	}
	return nil
}

func (file *file) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := checkAlignment(buffer, offset); err != nil {
		return 0, err
	}
	clear(buffer)
	for position := 0; position < len(buffer); position += sectorBytes {
		index := (int(offset) + position) / sectorBytes
		if index >= len(file.sectors) {
			return position, io.EOF
		}
		if stored := file.sectors[index]; stored != nil {
			copy(buffer[position:], stored[:])
		}
	}
	return len(buffer), nil
}

func (file *file) WriteAt(buffer []byte, offset int64) (int, error) {
	if err := checkAlignment(buffer, offset); err != nil {
		return 0, err
	}
	_ = file.Reserve(offset + int64(len(buffer)))
	buffer = slices.Clone(buffer)
	for position := 0; position < len(buffer); position += sectorBytes {
		index := (int(offset) + position) / sectorBytes
		file.unsynced = append(file.unsynced, sectorWrite{index, file.sectors[index]})
		file.sectors[index] = (*sector)(buffer[position:])
	}
	return len(buffer), nil
}

func (file *file) GetSize() (int64, error) { return int64(len(file.sectors) * sectorBytes), nil }

func (file *file) Reserve(size int64) error {
	file.sectors = append(file.sectors, make([]*sector, max(0, int(size)/sectorBytes-len(file.sectors)))...)
	return nil
}

func (file *file) Discard(offset, length int64) error {
	clear(file.sectors[offset/sectorBytes:][:length/sectorBytes])
	return nil
}

func (file *file) Truncate(size int64) error {
	file.sectors = file.sectors[:size/sectorBytes]
	file.unsynced = slices.DeleteFunc(file.unsynced, func(write sectorWrite) bool { return write.index >= len(file.sectors) })
	return nil
}

func (file *file) Sync() error {
	file.directory.startSync()
	file.unsynced = file.unsynced[:0]
	return nil
}

func (*file) Close() error { return nil }
