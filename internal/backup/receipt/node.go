package receipt

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// creationFileName has the time from which a node's subdirectory has all its receipts. A node that has lost the
// subdirectory creates an empty one, which a restore must not take for the complete record.
const creationFileName = ".created"

// CreateNodeDirectory creates the subdirectory of a node's party, unless it exists.
func CreateNodeDirectory(directory, party string) error {
	if err := config.CreatePrivateDirectory(filepath.Join(directory, party)); err != nil {
		return err
	}
	creationTime := time.Now().UTC().Format(time.RFC3339Nano)
	if err := config.CreateSyncedFile(filepath.Join(directory, party, creationFileName), []byte(creationTime), 0o600); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// ReadCreationTime returns the time of the first [CreateNodeDirectory] for the subdirectory.
func ReadCreationTime(directory, party string) (creationTime time.Time, found bool) {
	encoded, err := os.ReadFile(filepath.Join(directory, party, creationFileName))
	found = err == nil && creationTime.UnmarshalText(encoded) == nil
	return creationTime, found
}
