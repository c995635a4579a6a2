package service

import (
	"log/slog"
	"path/filepath"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/ledger/manifestexchange"
	"github.com/pomona-consortium/pomona/internal/ledger/placementcache"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestCommitHasAManifestSequenceFromTheThirdVersion(t *testing.T) {
	deployment := identitytest.NewDeployment(t, identity.DeploymentOptions{})
	configuration := &config.Config{
		Identity: identitytest.IssueIdentity(t, deployment, "ledger/1"),
		File:     config.File{Server: &config.Server{DataDirectory: t.TempDir()}, Ledger: &config.Ledger{NodeID: 1}},
	}
	placements := placementcache.Open(filepath.Join(t.TempDir(), "placement"), sharding.Layout{}, nil, slog.Default())
	service := &Service{identity: configuration.Identity, manifests: manifestexchange.New(configuration, nil, placements, slog.Default())}
	sealed := &pomonav1.SealedSum{}
	for _, signer := range deployment.GetManifest().Trustees {
		sealed.Packages = append(sealed.Packages, &pomonav1.TrusteePackage{Trustee: signer.Name})
	}
	checkSequence := func(version uint32, expected uint64) {
		t.Helper()
		placements.GetPlacement().ClusterVersion = version
		sequence, err := service.checkSigners(t.Context(), sharding.MakeDecisionGroupID(0), &pomonav1.CommitAttemptRequest{SealedSum: sealed})
		if err != nil || sequence != expected {
			t.Errorf("cluster version %d: manifest_sequence is %d with error %v, expected %d", version, sequence, err, expected)
		}
	}
	checkSequence(clusterversion.Third, 0)
	second := identitytest.SignSuccessor(t, deployment, identitytest.RevokePrincipal("researcher/ada"))
	testutil.RequireNoError(t, configuration.Identity.AdoptManifest(second))
	checkSequence(clusterversion.Third-1, 0)
	checkSequence(clusterversion.Third, 2)
}
