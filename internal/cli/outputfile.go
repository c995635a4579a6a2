package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"

	"github.com/google/renameio/v2"

	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// privateKeyPattern matches a PEM private key or a backup key.
var privateKeyPattern = regexp.MustCompile(`(?m)^\W*(-----BEGIN [A-Z0-9 ]*PRIVATE KEY-----|AGE-SECRET-KEY-)`)

// outputFile appears at its path, complete and readable only by its owner, at CloseAtomicallyReplace.
type outputFile struct {
	*renameio.PendingFile
	path string
}

func createOutputFile(flagName, path string) (*outputFile, error) {
	// A rename would replace a device or a symbolic link instead of writing through it.
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return nil, newUsageError("%s is %q, which exists and is not a regular file", flagName, path)
	}
	if data, err := config.ReadBoundedFile(path, maxKeyFileBytes); err == nil && privateKeyPattern.Match(data) {
		return nil, newUsageError("%s is %q, which holds a private key: choose another path", flagName, path)
	}
	pending, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o600))
	if err != nil {
		return nil, fmt.Errorf("%s is %q: %w", flagName, path, err)
	}
	return &outputFile{pending, path}, nil
}

// CloseAtomicallyReplace also makes the directory's new entry durable.
func (file *outputFile) CloseAtomicallyReplace() error {
	if err := file.PendingFile.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return config.SyncDirectory(filepath.Dir(file.path))
}

// discard removes the temporary file, unless it has replaced the destination.
func (file *outputFile) discard() { _ = file.Cleanup() }
