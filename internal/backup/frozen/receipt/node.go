package receipt

import (
	"os"
	"path/filepath"
	"time"
)

// creationFileName has the time from which a node's subdirectory has all its receipts. A node that has lost the
// subdirectory creates an empty one, which a restore must not take for the complete record.
const creationFileName = ".created"

// ReadCreationTime returns the time from which a node's subdirectory has all its receipts.
func ReadCreationTime(directory, party string) (creationTime time.Time, found bool) {
	encoded, err := os.ReadFile(filepath.Join(directory, party, creationFileName))
	found = err == nil && creationTime.UnmarshalText(encoded) == nil
	return creationTime, found
}
