package backup

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/backup/replay"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestScratchStoreMatchesAMemoryStore(t *testing.T) {
	testutil.RequireNoError(t, runWithScratchSpace(t.Context(), func(_ context.Context, load replay.LoadFunc) error {
		largeValue := make([]byte, maxBufferedBytes)
		rapid.Check(t, func(t *rapid.T) {
			store, expected := testutil.Must(load(replay.Snapshot{ArchiveSnapshot: &statev1.ArchiveSnapshot{}})), statestore.MemoryStore{}
			keys := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 'a', 'b', 0xff}), 1, 2)
			listPairs := func(reader statestore.Reader, start, end []byte) (pairs []string) {
				reader.Scan(start, end, func(key, value []byte) bool {
					pairs = append(pairs, fmt.Sprintf("%x:%d", key, len(value)))
					return true
				})
				return pairs
			}
			for range 30 {
				switch key, step := keys.Draw(t, "key"), rapid.IntRange(0, 200).Draw(t, "step"); {
				case step < 100:
					// One length fills the buffers.
					value := largeValue[:map[bool]int{false: step, true: len(largeValue)}[step == 50]]
					store.Set(key, value)
					expected.Set(key, value)
				case step < 130:
					store.Delete(key)
					expected.Delete(key)
				case step < 170:
					value, found := store.Get(key)
					if expectedValue, isExpected := expected.Get(key); found != isExpected || len(value) != len(expectedValue) {
						t.Fatalf("key %v has %d bytes, %t; expected %d, %t", key, len(value), found, len(expectedValue), isExpected)
					}
				default:
					end := rapid.SampledFrom([][]byte{nil, keys.Draw(t, "end")}).Draw(t, "bound")
					if pairs, expectedPairs := listPairs(store, key, end), listPairs(expected, key, end); !slices.Equal(pairs, expectedPairs) {
						t.Fatalf("the scan from %v to %v returned %v, expected %v", key, end, pairs, expectedPairs)
					}
				}
			}
		})
		return nil
	}))
}

func TestScratchDirectoryOfAKilledCommandIsDeleted(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	createDirectory := func() (string, io.Closer) {
		directory, lock, err := createScratchDirectory()
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "table"), nil, 0o600))
		t.Cleanup(func() { _ = lock.Close() })
		return directory, lock
	}
	running, _ := createDirectory()
	killed, lock := createDirectory()
	testutil.RequireNoError(t, lock.Close())
	createDirectory()
	if config.IsMissingFile(running) || !config.IsMissingFile(killed) {
		t.Errorf("%s is missing or %s exists, expected only the locked directory to remain", running, killed)
	}
}

func TestFullScratchDirectoryFailsTheCommand(t *testing.T) {
	fileSystem := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	err := runOnFileSystem(t.Context(), fileSystem, func(context.Context, replay.LoadFunc) error { return nil })
	testutil.RequireErrorText(t, err, "no space left on device; set TMPDIR")
}
