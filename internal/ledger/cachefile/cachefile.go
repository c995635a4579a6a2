// Package cachefile stores a node's copy of a part of the catalog. A file is a
// marshalled record, followed by its SHA-256 hash.
package cachefile

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"

	"google.golang.org/protobuf/proto"

	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// ErrChecksum reports a damaged file.
var ErrChecksum = errors.New("checksum does not match")

// Record is a message with a versioned format.
type Record interface {
	proto.Message
	GetFormatVersion() uint32
}

// Write replaces the file at path, atomically and durably.
func Write(path string, record Record) error {
	encoded := statestore.Marshal(record)
	hash := sha256.Sum256(encoded)
	return config.WriteSyncedFile(path, append(encoded, hash[:]...), 0o600)
}

// Read fills record from the file at path. After an error, record is empty.
func Read(path string, formatVersion uint32, record Record) (err error) {
	defer func() {
		if err != nil {
			proto.Reset(record)
		}
	}()
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	length := len(content) - sha256.Size
	if length < 0 || sha256.Sum256(content[:length]) != [sha256.Size]byte(content[length:]) {
		return ErrChecksum
	}
	if err := proto.Unmarshal(content[:length], record); err != nil {
		return err
	}
	if record.GetFormatVersion() != formatVersion {
		return fmt.Errorf("format_version is %d, expected %d", record.GetFormatVersion(), formatVersion)
	}
	return nil
}
