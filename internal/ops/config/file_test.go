package config

import (
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestWriteSyncedFileKeepsTheOwner(t *testing.T) {
	const ownerID = 4321
	path := filepath.Join(t.TempDir(), "ledger.crt")
	if err := WriteSyncedFile(path, []byte("old"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := os.Chown(path, ownerID, ownerID); err != nil {
		t.Skipf("changing a file's owner requires root: %v", err)
	}
	if err := WriteSyncedFile(path, []byte("new"), 0o644); err != nil {
		t.Fatal(err)
	}
	if status := testutil.Must(os.Stat(path)).Sys().(*syscall.Stat_t); status.Uid != ownerID || status.Gid != ownerID {
		t.Errorf("owner is %d:%d, expected %d:%d", status.Uid, status.Gid, ownerID, ownerID)
	}
}

func TestWriteSyncedFilesWritesNoneAfterAFailure(t *testing.T) {
	directory := t.TempDir()
	contentsByPath := map[string][]byte{filepath.Join(directory, "missing", "c"): nil}
	for _, name := range []string{"a", "b"} {
		contentsByPath[filepath.Join(directory, name)] = nil
	}
	err := WriteSyncedFiles(contentsByPath, 0o600)
	if entries := testutil.Must(os.ReadDir(directory)); err == nil || len(entries) > 0 {
		t.Errorf("error is %v and the directory has %v, expected an error and no entry", err, entries)
	}
}

func TestRestrictDirectory(t *testing.T) {
	for mode, expected := range map[fs.FileMode]fs.FileMode{0o755: 0o700, 0o777 | fs.ModeSticky: 0o777} {
		directory := t.TempDir()
		if err := os.Chmod(directory, mode); err != nil {
			t.Fatal(err)
		}
		err := RestrictDirectory(directory)
		if actual := testutil.Must(os.Stat(directory)).Mode().Perm(); actual != expected || (err == nil) != (expected == 0o700) {
			t.Errorf("mode %s became %s with error %v, expected %s", mode, actual, err, expected)
		}
	}
}

func TestOneOfConcurrentCreationsSucceeds(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ca.key")
	var successCount atomic.Int32
	var writers sync.WaitGroup
	for range 16 {
		writers.Go(func() {
			if CreateSyncedFile(path, []byte("key"), 0o600) == nil {
				successCount.Add(1)
			}
		})
	}
	writers.Wait()
	if count := successCount.Load(); count != 1 {
		t.Errorf("%d creations succeeded, expected 1", count)
	}
}

func TestRestrictDirectoryOnAVolumeOfAnotherUser(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o022))
	for _, mode := range []fs.FileMode{0o777, 0o775 | fs.ModeSetgid} {
		syscall.Umask(0o022)
		volume := t.TempDir()
		testutil.RequireNoError(t, os.Chmod(volume, mode))
		testutil.RequireNoError(t, os.Mkdir(filepath.Join(volume, "existing"), 0o755))
		testutil.RequireNoError(t, restrictDirectory(volume, func(path string, mode fs.FileMode) error {
			if path == volume {
				return fs.ErrPermission
			}
			return os.Chmod(path, mode)
		}))
		testutil.RequireNoError(t, os.Mkdir(filepath.Join(volume, "later"), 0o755))
		for _, name := range []string{"existing", "later"} {
			if actual := testutil.Must(os.Stat(filepath.Join(volume, name))).Mode().Perm(); actual != 0o750 {
				t.Errorf("on a volume with mode %s, %s has mode %s, expected 0750", mode, name, actual)
			}
		}
	}
}
