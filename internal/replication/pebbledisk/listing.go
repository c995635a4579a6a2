package pebbledisk

import (
	"regexp"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// storeNamePattern matches every name that Pebble writes, without depending on the forms of one release.
var storeNamePattern = regexp.MustCompile(`^[\w.-]+$`)

// listingFileSystem hides the files that a desktop or a storage appliance adds beside ours, such as NAME@SynoEAStream and
// NAME:Zone.Identifier. Pebble stores its format version and its manifest's name in the names of marker files, and would
// read such a suffix as part of the value.
type listingFileSystem struct{ vfs.FS }

func (fileSystem listingFileSystem) Unwrap() vfs.FS { return fileSystem.FS }

func (fileSystem listingFileSystem) List(directory string) ([]string, error) {
	names, err := fileSystem.FS.List(directory)
	return slices.DeleteFunc(names, func(name string) bool { return !storeNamePattern.MatchString(name) }), err
}
