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
	checkRootWritesForOwner(t, "control")
	checkRootWritesForOwner(t, "indexes")
}

func checkRootWritesForOwner(t *testing.T, firstCollection string) {
	const ownerID = 65534
	store := directoryStore(t.TempDir())
	testutil.RequireNoError(t, store.PutObject(t.Context(), firstCollection+"/first", []byte{1}))
	testutil.RequireNoError(t, os.Chown(store.getPath(firstCollection), ownerID, ownerID))
	testutil.RequireNoError(t, store.PutObject(t.Context(), "applied/marker", []byte{1}))
	for _, name := range []string{"applied", "applied/marker"} {
		info := testutil.Must(os.Stat(store.getPath(name)))
		if userID := info.Sys().(*syscall.Stat_t).Uid; userID != ownerID || info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has user ID %d and mode %v, expected it to be private to %d", name, userID, info.Mode(), ownerID)
		}
	}
}
