package pebbledisk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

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

// checkManifest fails if a valid record of the store's manifest follows an invalid one. Pebble would take the latter for a
// torn tail and drop both, but it syncs each record before it writes the next. This also covers the writes of earlier
// releases, which [storage.Engine] cannot check. Every other failure is left to [pebble.Open].
func checkManifest(fileSystem vfs.FS, directory string) error {
	description, _ := pebble.Peek(directory, fileSystem)
	if description == nil || !description.Exists {
		return nil
	}
	data, _ := readFile(fileSystem, description.ManifestFilename)
	reader := record.NewReader(bytes.NewReader(data), 0)
	// lastOffset is the start of the first record that cannot be read, or the end of the file.
	var lastOffset int
	for hasNextRecord(reader) {
		lastOffset = int(reader.Offset())
	}
	for offset := lastOffset + chunkHeaderBytes; offset+chunkHeaderBytes < len(data); offset++ {
		chunk := data[offset:]
		length := chunkHeaderBytes + int(binary.LittleEndian.Uint16(chunk[4:]))
		if chunk[6] == fullChunkType && length <= len(chunk) && hasNextRecord(record.NewReader(bytes.NewReader(chunk[:length]), 0)) {
			return fmt.Errorf("%w in %s, at byte %d", storage.ErrCorrupt, description.ManifestFilename, lastOffset)
		}
	}
	return nil
}

// hasNextRecord reads one record, and reports whether it is valid.
func hasNextRecord(reader *record.Reader) bool {
	next, err := reader.Next()
	if err == nil {
		_, err = io.Copy(io.Discard, next)
	}
	return err == nil
}

func readFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}
