package approval

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// This test shows an open bug, and is expected to fail: no file outside the two directories records a revocation.
func TestSnapshotOfBothDirectoriesRevivesNoApproval(t *testing.T) {
	store := openApprovedStore(t, 2)
	path := filepath.Join(store.directory, "heart"+fileSuffix)
	testutil.RequireNoError(t, os.Link(path, path+".snapshot"))
	testutil.Must(store.RevokeStudy("heart"))
	testutil.RequireNoError(t, errors.Join(os.Rename(path+".snapshot", path), os.Remove(buildMarkerPath(store.markerPrefixes[0], "heart"))))
	err := store.CheckRound("heart", testHash, 1)
	testutil.ExpectFailure(t, err == nil, "CheckRound returned %v for the revoked study, expected an error", err)
}
