package account_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/training/agent/daemon"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// This test shows an open bug, and is expected to fail: without account_directory, the marker is in the data directory.
func TestRevocationSurvivesRollbackWithoutAccountDirectory(t *testing.T) {
	directory, backupDirectory := startConsortium(t).addHospital(t, "hospital-0", 1, "large").directory, t.TempDir()
	path := filepath.Join(directory, "agent.toml")
	content := regexp.MustCompile(`account_directory *=.*`).ReplaceAll(testutil.Must(os.ReadFile(path)), nil)
	testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
	store := testutil.Must(daemon.OpenApprovals(testutil.Must(config.Load(path))))
	testutil.RequireNoError(t, os.CopyFS(backupDirectory, os.DirFS(directory)))
	testutil.Must(store.ApproveStudy("heart", [32]byte{1}, 1))
	testutil.Must(store.RevokeStudy("heart"))
	testutil.RequireNoError(t, os.RemoveAll(directory))
	testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS(backupDirectory)))
	if err := store.CheckRevocation("heart"); err != nil {
		t.Fatalf("error is %v: if the bug is fixed, make this the expected result and delete the known issue", err)
	}
	t.Skip("expected failure: the rollback removed the revocation")
}
