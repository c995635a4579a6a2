package approval

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

func TestNamesWithPeriodsHaveDistinctMarkers(t *testing.T) {
	deployment := identitytest.NewDeployment(t, identity.DeploymentOptions{})
	buildPath := func(agent, study string) string {
		loaded := &config.Config{Identity: identitytest.IssueIdentity(t, deployment, "client/hospital-0/"+agent)}
		loaded.Agent = &config.Agent{}
		return buildMarkerPath(listMarkerPrefixes(loaded)[0], study)
	}
	if path := buildPath("icu", "adult.sepsis"); path == buildPath("icu.adult", "sepsis") {
		t.Errorf("two agents have the marker %s, expected one each", path)
	}
}

func TestSuspendedApprovalStopsAGoProgram(t *testing.T) {
	store := openApprovedStore(t, 2)
	copied := &Store{directory: filepath.Join(t.TempDir(), "copy"), markerPrefixes: store.markerPrefixes}
	expectError(t, os.CopyFS(copied.directory, os.DirFS(store.directory)), nil)
	expectError(t, copied.CheckRevocation("heart"), ErrRevoked)
	expectError(t, copied.CheckRevocation("other"), nil)
	_, err := copied.ApproveStudy("heart", testHash, 2)
	expectError(t, errors.Join(err, copied.CheckRevocation("heart")), nil)
}

// The limit applies to a whole process, so the test repeats itself in a child.
func TestFullDiskPreventsJoinsAndAllowsRevocation(t *testing.T) {
	const variable = "POMONA_TEST_FULL_DISK"
	if os.Getenv(variable) == "" {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), variable+"=1")
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	store := openApprovedStore(t, 2)
	expectError(t, errors.Join(store.UseRound("heart", testHash, 1), store.CheckWritable()), nil)
	var limit syscall.Rlimit
	expectError(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit), nil)
	defer func() { expectError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit), nil) }()
	expectError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Max: limit.Max}), nil)
	expectError(t, store.CheckWritable(), syscall.EFBIG)
	_, err := store.RevokeStudy("heart")
	expectError(t, err, syscall.EFBIG)
	expectError(t, store.CheckRevocation("heart"), ErrRevoked)
}
