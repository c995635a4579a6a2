package objectstore

import (
	"os"
	"syscall"
	"testing"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestRootWritesObjectsForTheStoresOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can change the owner of a file")
	}
	checkRootWritesForOwner(t, "control", 0o700)
	checkRootWritesForOwner(t, "indexes", 0o700)
	checkRootWritesForOwner(t, "control", os.ModeSetgid|0o770)
}

func checkRootWritesForOwner(t *testing.T, firstCollection string, mode os.FileMode) {
	const ownerID = 65534
	store := directoryStore(t.TempDir())
	testutil.RequireNoError(t, os.Chmod(string(store), mode))
	testutil.RequireNoError(t, store.PutObject(t.Context(), firstCollection+"/first", []byte{1}))
	testutil.RequireNoError(t, os.Chown(store.getPath(firstCollection), ownerID, ownerID))
	testutil.RequireNoError(t, store.PutObject(t.Context(), "applied/marker", []byte{1}))
	for _, name := range []string{"applied", "applied/marker"} {
		info := testutil.Must(os.Stat(store.getPath(name)))
		if userID := info.Sys().(*syscall.Stat_t).Uid; userID != ownerID || info.Mode().Perm()&^mode != 0 {
			t.Errorf("%s has user ID %d and mode %v, expected %d and no access beyond %v", name, userID, info.Mode(), ownerID, mode)
		}
	}
}

func TestObjectsOfASharedDirectoryAreOpenToItsGroup(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o077))
	store := directoryStore(t.TempDir())
	testutil.RequireNoError(t, store.PutObject(t.Context(), "earlier/private", []byte{1}))
	testutil.RequireNoError(t, os.Chmod(string(store), os.ModeSetgid|0o770))
	for _, name := range []string{"earlier/shared", "later/shared"} {
		testutil.RequireNoError(t, store.PutObject(t.Context(), name, []byte{1}))
	}
	for name, expected := range map[string]os.FileMode{
		"earlier": os.ModeDir | os.ModeSetgid | 0o770, "later": os.ModeDir | os.ModeSetgid | 0o770,
		"earlier/private": 0o600, "earlier/shared": 0o660, "later/shared": 0o660,
	} {
		if mode := testutil.Must(os.Stat(store.getPath(name))).Mode(); mode != expected {
			t.Errorf("%s has mode %v, expected %v", name, mode, expected)
		}
	}
}
