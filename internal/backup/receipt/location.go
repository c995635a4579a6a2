package receipt

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"

	"github.com/pomona-consortium/pomona/internal/ops/config"
)

var warnOfMissingMarker sync.Once

// Location is the subdirectory of one party. A missing one may be on storage that is not mounted, and that would hide a
// new one at its return. So it is created only once, which a marker file outside that storage records.
type Location struct {
	Path string
	// MarkerDirectories each get a marker, and any one of them suffices. Empty elements are ignored.
	MarkerDirectories []string
}

// PrepareDirectory precedes a write. It creates the subdirectory, unless a marker shows that it has existed.
func (location Location) PrepareDirectory() error {
	if config.IsMissingFile(location.Path) && location.hasMarker() {
		return fmt.Errorf("%s has had receipts, and is missing: mount its storage or, if that is lost, "+
			"create the directory with mode 0700 and have the operator take a backup", location.Path)
	}
	if err := config.CreatePrivateDirectory(location.Path); err != nil {
		return err
	}
	for _, path := range location.listMarkerPaths() {
		if !config.IsMissingFile(path) {
			continue
		}
		if err := writeMarker(path, location.Path); err != nil {
			warnOfMissingMarker.Do(func() {
				slog.Warn("cannot record that receipt_directory exists, so its storage could be unmounted unnoticed", "error", err)
			})
		}
	}
	return nil
}

func writeMarker(markerPath, subdirectory string) error {
	if directory := filepath.Dir(markerPath); config.IsMissingFile(directory) {
		if err := config.CreatePrivateDirectory(directory); err != nil {
			return err
		}
	}
	return config.WriteSyncedFile(markerPath, []byte(subdirectory+"\n"), 0o644)
}

func (location Location) hasMarker() bool {
	return slices.ContainsFunc(location.listMarkerPaths(), func(path string) bool { return !config.IsMissingFile(path) })
}

func (location Location) listMarkerPaths() (paths []string) {
	// Abs fails only without a working directory, in which case no relative path can be written either.
	absolutePath, _ := filepath.Abs(location.Path)
	digest := sha256.Sum256([]byte(absolutePath))
	for _, directory := range location.MarkerDirectories {
		if directory != "" {
			paths = append(paths, filepath.Join(directory, fmt.Sprintf(".receipts-%x", digest[:8])))
		}
	}
	return paths
}
