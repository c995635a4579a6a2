package operator

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/tools/provision"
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

func TestPinOnAServerRefusesRemovalsThatAChargedRoundMayNotSurvive(t *testing.T) {
	cluster := testutil.Must(localcluster.Open(localcluster.Options{Directory: t.TempDir()}))
	testutil.RequireNoError(t, cluster.Close())
	second := identitytest.SignSuccessor(t, cluster.Deployment, identitytest.ReplaceTrustee(0, "127.0.0.1:1"))
	keys, draft := identity.GenerateTrusteeKeys(), second.DraftSuccessor(second.DraftTime)
	draft.Trustees[1] = keys.ToEntry("second-spare", draft.Trustees[1].Hospital, "127.0.0.1:1")
	for _, signer := range append([]*identity.TrusteeKeys{keys}, cluster.Deployment.TrusteeKeys[1:]...) {
		testutil.Must(draft.AddSignature(signer))
	}
	third := testutil.Must(draft.ToManifest())
	serverPath, hospitalPath := filepath.Join(cluster.Directory, "manifest.json"), filepath.Join(cluster.Directory, "hospital.json")
	testutil.Must(config.PinManifest(hospitalPath, cluster.Deployment.GetManifest()))
	for index, step := range []struct {
		offered              *identity.Manifest
		path, flag, expected string
	}{
		{third, hospitalPath, "--in-force=false", "has manifest 3"},
		{second, serverPath, "--in-force=false", "has manifest 2"},
		{third, serverPath, "--in-force=false", "lacks 2 trustees of manifest 1"},
		{third, serverPath, "--in-force", "has manifest 3"},
	} {
		draftPath := filepath.Join(t.TempDir(), "draft.json")
		testutil.Must(config.PinManifest(draftPath, step.offered))
		command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "manifest", "pin", draftPath, "--manifest", step.path, step.flag)
		if output, _ := command.CombinedOutput(); !strings.Contains(string(output), step.expected) {
			t.Errorf("step %d: the output is %q, expected %q", index, output, step.expected)
		}
	}
}

func TestPinOnALedgerNodeRefusesItsLockout(t *testing.T) {
	cluster := testutil.Must(localcluster.Open(localcluster.Options{Directory: t.TempDir()}))
	testutil.RequireNoError(t, cluster.Close())
	first, path := cluster.Deployment.GetManifest(), filepath.Join(cluster.Directory, "manifest.json")
	checkRevocations := func(principals ...string) error {
		return checkPin(path, first, identitytest.SignSuccessor(t, cluster.Deployment, func(draft *identity.Draft) {
			for _, principal := range principals {
				identitytest.RevokePrincipal(principal)(draft)
			}
		}))
	}
	checkErrorText(t, "a majority", checkRevocations("ledger/2", "ledger/3"), "no majority")
	checkErrorText(t, "a node that uses the file", checkRevocations("ledger/3"), "the voter 3")
	testutil.RequireNoError(t, os.Remove(provision.GetConfigPath(cluster.Directory, "ledger-3")))
	testutil.RequireNoError(t, checkRevocations("ledger/3"))
}
