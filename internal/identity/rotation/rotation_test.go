package rotation_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/identity/rotation"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// fixedLedger answers every call with one manifest file.
type fixedLedger []byte

func (ledger fixedLedger) GetManifest(context.Context, *pomonav1.GetManifestRequest) (*pomonav1.GetManifestResponse, error) {
	return &pomonav1.GetManifestResponse{Sequence: 99, Manifest: ledger}, nil
}

// createFiles returns the operator's configuration in a cluster that does not run.
func createFiles(t *testing.T) (*identity.Deployment, *config.Config) {
	cluster := testutil.Must(localcluster.Open(localcluster.Options{Directory: t.TempDir()}))
	testutil.RequireNoError(t, cluster.Close())
	return cluster.Deployment, testutil.Must(config.Load(cluster.GetAdminConfigPath()))
}

func TestLedgerCannotMoveAProcessBackOrSideways(t *testing.T) {
	t.Parallel()
	deployment, loaded := createFiles(t)
	first, follower := deployment.GetManifest(), rotation.NewFollower(loaded, nil)
	second := identitytest.SignSuccessor(t, deployment, identitytest.RevokePrincipal("researcher/ada"))
	rival := identitytest.SignSuccessor(t, deployment, identitytest.RevokePrincipal("researcher/bob"))
	for index, step := range []struct {
		answer    []byte
		isRefused bool
	}{
		{second.EncodeJSON(), false}, {first.EncodeJSON(), false}, {rival.EncodeJSON(), true}, {[]byte("{"), true},
		{second.DraftSuccessor(second.DraftTime).EncodeJSON(), true},
		{identitytest.NewDeployment(t, identity.DeploymentOptions{}).GetManifest().EncodeJSON(), true},
	} {
		if err := follower.FetchManifest(t.Context(), fixedLedger(step.answer)); (err != nil) != step.isRefused {
			t.Errorf("step %d: error is %v, expected a refusal: %t", index, err, step.isRefused)
		}
		for _, process := range []*config.Config{loaded, testutil.Must(config.Load(loaded.Path))} {
			if manifest := process.Identity.GetManifest(); manifest.GetDigest() != second.GetDigest() {
				t.Errorf("step %d: manifest is %d with digest %s, expected the second", index, manifest.Sequence, manifest.GetDigest())
			}
		}
	}
}

func TestConcurrentWritersLeaveTheNewestManifest(t *testing.T) {
	t.Parallel()
	deployment, path := identitytest.NewDeployment(t, identity.DeploymentOptions{}), filepath.Join(t.TempDir(), "manifest.json")
	for range 7 {
		testutil.RequireNoError(t, deployment.AdoptManifest(identitytest.SignSuccessor(t, deployment, func(*identity.Draft) {})))
	}
	var writers sync.WaitGroup
	for manifest := range deployment.GetManifest().IterateChain() {
		writers.Go(func() { testutil.Must(config.PinManifest(path, manifest)) })
	}
	writers.Wait()
	if sequence := testutil.Must(config.ReadManifest(path)).Sequence; sequence != 8 {
		t.Errorf("the file has manifest %d, expected 8", sequence)
	}
}

func TestInvalidFilesLeaveTheCredential(t *testing.T) {
	t.Parallel()
	deployment, loaded := createFiles(t)
	original, other := loaded.Identity.GetCredential(), identitytest.IssueIdentity(t, deployment, "operator/other").GetCredential()
	for expectedText, files := range map[string][2][]byte{
		"does not match":          {original.EncodeCertificatePEM(), other.EncodePrivateKeyPEM()},
		"expected operator/admin": {other.EncodeCertificatePEM(), other.EncodePrivateKeyPEM()},
		"no PEM block":            {nil, original.EncodePrivateKeyPEM()},
	} {
		testutil.RequireNoError(t,
			errors.Join(os.WriteFile(loaded.CertificatePath, files[0], 0o600), os.WriteFile(loaded.PrivateKeyPath, files[1], 0o600)))
		if _, err := loaded.ReloadCredential(); err == nil || !strings.Contains(err.Error(), expectedText) ||
			loaded.Identity.GetCredential() != original {
			t.Errorf("error is %v, expected %q and the original credential", err, expectedText)
		}
	}
}

func TestFollowerReadsANewerFileAndRepairsAnOlderOne(t *testing.T) {
	t.Parallel()
	deployment, loaded := createFiles(t)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		// A ledger that never answers must not delay the files.
		rotation.NewFollower(loaded, slog.New(slog.DiscardHandler)).Run(t.Context(), func(context.Context) error {
			<-t.Context().Done()
			return nil
		})
	})
	testutil.Must(config.PinManifest(loaded.ManifestPath,
		identitytest.SignSuccessor(t, deployment, identitytest.RevokePrincipal("researcher/ada"))))
	testutil.WaitUntil(t, "the process has manifest 2", func() bool { return loaded.Identity.GetManifest().Sequence == 2 })
	testutil.RequireNoError(t, config.WriteSyncedFile(loaded.ManifestPath, deployment.GetManifest().EncodeJSON(), 0o600))
	testutil.WaitUntil(t, "the file has manifest 2 again",
		func() bool { return testutil.Must(config.ReadManifest(loaded.ManifestPath)).Sequence == 2 })
}

func TestOnlyASuccessfulFetchConfirmsTheManifest(t *testing.T) {
	t.Parallel()
	deployment := identitytest.NewDeployment(t, identity.DeploymentOptions{})
	follower := rotation.Follower{Manifests: deployment.ManifestStore}
	for _, answer := range [][]byte{[]byte("{"), nil} {
		err := follower.FetchManifest(t.Context(), fixedLedger(answer))
		if isConfirmed := deployment.IsConfirmedSince(time.Time{}); isConfirmed != (answer == nil) {
			t.Errorf("after the answer %q with error %v, IsConfirmedSince is %t", answer, err, isConfirmed)
		}
	}
}

func TestServerPollsAtItsStart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		startTime := time.Now()
		rotation.Follower{PollsAtStart: true}.Run(ctx, func(context.Context) error { cancel(); return nil })
		if delay := time.Since(startTime); delay != 0 {
			t.Errorf("the first poll is after %s, expected no delay", delay)
		}
	})
}
