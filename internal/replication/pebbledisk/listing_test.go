package pebbledisk

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pomona-consortium/pomona/internal/replication/storage"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestOpenIgnoresForeignEntries(t *testing.T) {
	directory := t.TempDir()
	openDisk := func() *Disk {
		disk, err := Open(vfs.Default, directory, slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
		testutil.RequireNoError(t, err)
		return disk
	}
	disk := openDisk()
	disk.Write(storage.Batch{{Kind: storage.OperationSet, Key: []byte("key"), Value: []byte("value")}}, true)
	testutil.RequireNoError(t, disk.Close())
	testutil.AddForeignEntries(t, directory)

	disk = openDisk()
	if value, _ := disk.Get([]byte("key")); string(value) != "value" {
		t.Errorf("value is %q, expected %q", value, "value")
	}
	testutil.RequireNoError(t, disk.Close())
}
