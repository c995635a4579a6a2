package cli

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/ops/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestPinRefusesAnExpiredDraftUnlessItIsInForce(t *testing.T) {
	directory, deployment := t.TempDir(), identitytest.NewDeployment(t, identity.DeploymentOptions{})
	expired := identitytest.SignSuccessor(t, deployment, func(draft *identity.Draft) { draft.DraftTime = draft.DraftTime.AddDate(0, 0, -9) })
	draftPath, pinnedPath := filepath.Join(directory, "draft.json"), filepath.Join(directory, "manifest.json")
	testutil.Must(config.PinManifest(draftPath, expired))
	testutil.Must(config.PinManifest(pinnedPath, deployment.GetManifest()))
	for _, step := range []struct{ path, flag, expected string }{
		{pinnedPath, "--digest=" + expired.GetDigest().String(), "pass --in-force"},
		{pinnedPath, "--in-force", "has manifest 2"},
		{pinnedPath, "--in-force=false", "has manifest 2"},
		{filepath.Join(directory, "new.json"), "--digest=" + expired.GetDigest().String(), "has manifest 2"},
	} {
		command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "manifest", "pin", draftPath, "--manifest", step.path, step.flag)
		if output, _ := command.CombinedOutput(); !strings.Contains(string(output), step.expected) {
			t.Errorf("with %s the output is %q, expected %q", step.flag, output, step.expected)
		}
	}
}
