package pebbledisk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pomona-consortium/pomona/internal/replication/storage"
)

// A chunk of Pebble's manifest starts with a checksum of 4 bytes, a length of 2 and a type of 1.
const (
	chunkHeaderBytes = 7
	fullChunkType    = 1
)

// The first two fields of a version edit, both optional.
const (
	comparerTag  = 1
	logNumberTag = 2
)

// checkManifest fails if a valid record of the store's manifest follows an invalid one. Pebble would take the latter for a
// torn tail and drop both, but it syncs each record before it writes the next. It also fails if the last record is
// invalid and its loss would lose writes. This covers the writes of earlier releases, which [storage.Engine] cannot check.
// Every other failure is left to [pebble.Open].
func checkManifest(fileSystem vfs.FS, directory string) error {
	description, _ := pebble.Peek(directory, fileSystem)
	if description == nil || !description.Exists {
		return nil
	}
	data, _ := readFile(fileSystem, description.ManifestFilename)
	reader := record.NewReader(bytes.NewReader(data), 0)
	// lastOffset is the start of the first record that cannot be read, or the end of the file.
	var lastOffset int
	var unflushedLogNumber uint64
	for edit, err := readRecord(reader); err == nil; edit, err = readRecord(reader) {
		lastOffset, unflushedLogNumber = int(reader.Offset()), max(unflushedLogNumber, parseUnflushedLogNumber(edit))
	}
	corruptionErr := fmt.Errorf("%w in %s, at byte %d", storage.ErrCorrupt, description.ManifestFilename, lastOffset)
	// Pebble deletes a write-ahead log only after it has synced the record of its flush. So that record was not torn.
	if lastOffset < len(data) && unflushedLogNumber != 0 {
		logPath := fileSystem.PathJoin(directory, fmt.Sprintf("%06d.log", unflushedLogNumber))
		if _, err := fileSystem.Stat(logPath); errors.Is(err, fs.ErrNotExist) {
			return corruptionErr
		}
	}
	for offset := lastOffset + chunkHeaderBytes; offset+chunkHeaderBytes < len(data); offset++ {
		chunk := data[offset:]
		length := chunkHeaderBytes + int(binary.LittleEndian.Uint16(chunk[4:]))
		if chunk[6] != fullChunkType || length > len(chunk) {
			continue
		}
		if _, err := readRecord(record.NewReader(bytes.NewReader(chunk[:length]), 0)); err == nil {
			return corruptionErr
		}
	}
	return nil
}

func readRecord(reader *record.Reader) ([]byte, error) {
	next, err := reader.Next()
	if err != nil {
		return nil, err
	}
	return io.ReadAll(next)
}

// parseUnflushedLogNumber returns the first write-ahead log that a version edit leaves unflushed, or 0 if it names none.
func parseUnflushedLogNumber(edit []byte) uint64 {
	name := pebble.DefaultComparer.Name
	edit = bytes.TrimPrefix(edit, append([]byte{comparerTag, byte(len(name))}, name...))
	if len(edit) == 0 || edit[0] != logNumberTag {
		return 0
	}
	number, _ := binary.Uvarint(edit[1:])
	return number
}

func readFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}
