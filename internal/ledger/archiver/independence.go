package archiver

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// dataDirectoryFileNames are in the data directory of every ledger node that has run. So a node also recognizes the
// directory of another node on its machine.
var dataDirectoryFileNames = []string{"layout.toml", "placement.cache"}

// checkPath fails if the location with this name is inside a node's data directory, and so is lost with that node's disk.
func (archiver *Archiver) checkPath(name string) error {
	if strings.Contains(name, "://") {
		return nil
	}
	path, err := filepath.Abs(archiver.resolveName(name))
	if err != nil {
		return err
	}
	// The location's first write creates its directory.
	resolved, err := filepath.EvalSymlinks(path)
	for ; errors.Is(err, fs.ErrNotExist); resolved, err = filepath.EvalSymlinks(path) {
		path = filepath.Dir(path)
	}
	if err != nil {
		return fmt.Errorf("archive location %s: %w", name, err)
	}
	for ; resolved != filepath.Dir(resolved); resolved = filepath.Dir(resolved) {
		if isDataDirectory(resolved) {
			return newDataDirectoryError(name, resolved)
		}
	}
	return nil
}

// checkConfiguredPath compares name with the node's own data directory. It follows no links, so a hung mount cannot stop a start.
func checkConfiguredPath(configuration *config.Config, name string) error {
	if configuration.Server == nil || strings.Contains(name, "://") {
		return nil
	}
	dataDirectory := configuration.Server.DataDirectory
	relative, err := filepath.Rel(dataDirectory, config.ResolvePath(filepath.Dir(configuration.Path), name))
	if err == nil && filepath.IsLocal(relative) {
		return newDataDirectoryError(name, dataDirectory)
	}
	return nil
}

func newDataDirectoryError(name, dataDirectory string) error {
	return fmt.Errorf("archive location %s is inside the data directory %s of a ledger node, expected a location that outlives the nodes' disks",
		name, dataDirectory)
}

func isDataDirectory(directory string) bool {
	return !slices.ContainsFunc(dataDirectoryFileNames, func(fileName string) bool {
		_, err := os.Stat(filepath.Join(directory, fileName))
		return err != nil
	})
}

// checkAlias fails if checked is another name of an earlier location that works, so that it counts once. The names of one
// location each list the other's marker. A location that was copied from another has that one's marker, but not the reverse.
func (archiver *Archiver) checkAlias(checked *location) error {
	archiver.mutex.Lock()
	defer archiver.mutex.Unlock()
	for _, earlier := range archiver.locations[:max(0, slices.Index(archiver.locations, checked))] {
		if slices.Contains(checked.markerIDs, earlier.id) && slices.Contains(earlier.markerIDs, checked.id) && earlier.state.GetFailure(time.Now()) == nil {
			return fmt.Errorf("archive location %s is another name of %s, and is no second copy: replace it with an independent location", checked.Name, earlier.Name)
		}
	}
	return nil
}
