package common

import (
	"errors"
	"fmt"
	"regexp"

	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// privateKeyPattern matches a PEM private key or a backup key.
var privateKeyPattern = regexp.MustCompile(`(?m)^\W*(-----BEGIN [A-Z0-9 ]*PRIVATE KEY-----|AGE-SECRET-KEY-)`)

// CreateOutputFile returns a file that appears at path, complete, at its Commit. Only its owner can read a new one.
func CreateOutputFile(flagName, path string) (*config.PendingFile, error) {
	output, err := config.CreatePendingFile(path, PrivateFileMode)
	if errors.Is(err, config.ErrNotRegularFile) {
		return nil, NewUsageError("%s is %q, which %v", flagName, path, config.ErrNotRegularFile)
	} else if err != nil {
		return nil, fmt.Errorf("%s is %q: %w", flagName, path, err)
	}
	if data, err := config.ReadBoundedFile(path, MaxKeyFileBytes); err == nil && privateKeyPattern.Match(data) {
		output.Discard()
		return nil, NewUsageError("%s is %q, which holds a private key: choose another path", flagName, path)
	}
	return output, nil
}
