package pebbledisk

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pomona-consortium/pomona/internal/replication/storage"
)

// Open fails with [storage.ErrCorrupt] for a blob file that is missing or has no valid footer. Pebble v2.1.7 panics if it
// finds that itself, also in a compaction, so the error must not wrap one that Pebble takes for corruption.
func (fileSystem tableFileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(name, ".blob") {
		if err := checkBlobFooter(fileSystem.FS, name); pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("%w in %s", storage.ErrCorrupt, name)
		} else if err != nil {
			return nil, err
		}
	}
	return fileSystem.FS.Open(name, options...)
}

func checkBlobFooter(fileSystem vfs.FS, name string) error {
	file, err := fileSystem.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	}
	return err
}

// checkBlobFilesExist fails if the store's manifest names a blob file that directory lacks. [pebble.Open] checks only the
// tables, and may start a compaction at once, which would panic without calling [tableFileSystem.Open]. A read-only store
// starts none. Every other failure is left to the writable [pebble.Open].
func checkBlobFilesExist(directory string, options *pebble.Options) (err error) {
	options = options.Clone()
	options.ReadOnly = true
	database, _ := pebble.Open(directory, options)
	if database == nil {
		return nil
	}
	defer func() { err = errors.Join(err, database.Close()) }()
	for file := range database.DebugCurrentVersion().BlobFiles.All() {
		path := options.FS.PathJoin(directory, file.Physical.FileNum.String()+".blob")
		if _, err := options.FS.Stat(path); errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w: %s is missing", storage.ErrCorrupt, path)
		}
	}
	return nil
}
