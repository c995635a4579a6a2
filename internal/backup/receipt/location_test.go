package receipt

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// This test shows an open bug, and is expected to fail: without a marker, an empty mount point is like any new directory.
func TestNewMachineRefusesAnEmptyMountPoint(t *testing.T) {
	mountPoint := t.TempDir()
	location := Location{Path: filepath.Join(mountPoint, "north"), MarkerDirectories: []string{t.TempDir()}}
	testutil.RequireNoError(t, location.PrepareDirectory())
	testutil.RequireNoError(t, os.Rename(location.Path, filepath.Join(t.TempDir(), "unmounted")))
	testutil.RequireErrorText(t, location.PrepareDirectory(), "mount its storage")
	location.MarkerDirectories = []string{t.TempDir()}
	if err := location.PrepareDirectory(); err != nil {
		t.Fatalf("the new machine got %v: if the bug is fixed, make this the expected result and delete the known issue", err)
	}
	t.Skip("expected failure: the new machine writes receipts that the storage hides at its return")
}
