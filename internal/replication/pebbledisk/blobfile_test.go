package pebbledisk

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pomona-consortium/pomona/internal/replication/storage"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// A compaction opens a blob file through the same file cache as this read, on a goroutine where nothing can recover a panic.
func TestDamagedBlobFileIsAnErrorInsidePebble(t *testing.T) {
	for name, damageFile := range map[string]func(path string) error{
		"missing": os.Remove,
		"footer": func(path string) error {
			content := testutil.Must(os.ReadFile(path))
			content[len(content)-20] ^= 1
			return os.WriteFile(path, content, 0o600)
		},
	} {
		key := []byte("key")
		path := createStoreWithBlobFile(t, key)
		disk := testutil.Must(Open(vfs.Default, filepath.Dir(path), slog.New(slog.DiscardHandler), func(err error) { t.Error(err) }))
		testutil.RequireNoError(t, damageFile(path))
		iterator := testutil.Must(disk.database.NewIter(nil))
		iterator.SeekGE(key)
		_, err := iterator.ValueAndErr()
		_ = iterator.Close() // It repeats err.
		if expected := storage.ErrCorrupt.Error() + " in " + path; err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error is %v, expected %q", name, err, expected)
		}
		testutil.RequireNoError(t, disk.Close())
	}
}

// createStoreWithBlobFile closes the store, and returns the path of the blob file with the value of key.
func createStoreWithBlobFile(t *testing.T, key []byte) (path string) {
	directory := t.TempDir()
	disk := testutil.Must(Open(vfs.Default, directory, slog.New(slog.DiscardHandler), func(err error) { t.Error(err) }))
	testutil.RequireNoError(t, disk.database.Set(key, bytes.Repeat([]byte{1}, 8<<10), pebble.NoSync))
	testutil.RequireNoError(t, disk.database.Flush())
	testutil.RequireNoError(t, disk.Close())
	return testutil.Must(filepath.Glob(filepath.Join(directory, "*.blob")))[0]
}

func TestOpenRefusesAStoreWithoutItsBlobFile(t *testing.T) {
	path := createStoreWithBlobFile(t, []byte("key"))
	testutil.RequireNoError(t, os.Remove(path))
	_, err := Open(vfs.Default, filepath.Dir(path), slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
	if !errors.Is(err, storage.ErrCorrupt) || !strings.Contains(err.Error(), path) {
		t.Errorf("error is %v, expected %v with the path %s", err, storage.ErrCorrupt, path)
	}
}
