package account_test

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/training/agent/approval"
	"github.com/pomona-consortium/pomona/internal/training/agent/daemon"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// Version 2's 'agent init' wrote no account_directory.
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
	if err := store.CheckRevocation("heart"); !errors.Is(err, approval.ErrRevoked) {
		t.Fatalf("error is %v, expected ErrRevoked", err)
	}
}
