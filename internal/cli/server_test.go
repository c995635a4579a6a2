package cli

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgertest"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/ops/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestServerAdoptsTheLedgersManifestBeforeItServes(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	defer func(timeout time.Duration) { manifestFetchTimeout = timeout }(manifestFetchTimeout)
	manifestFetchTimeout = time.Minute
	cluster := ledgertest.Start(t, localcluster.Topology{LedgerNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1})
	first := cluster.Deployment.GetManifest()
	server := &config.Config{
		File: config.File{ManifestPath: filepath.Join(t.TempDir(), "manifest.json"), LedgerAddresses: cluster.Addresses},
		Identity: identity.NewIdentity(identity.NewManifestStore(first),
			identitytest.IssueIdentity(t, cluster.Deployment, "aggregator/first").GetCredential()),
	}
	testutil.RequireNoError(t,
		cluster.Configs[0].AdoptManifest(identitytest.SignSuccessor(t, cluster.Deployment, identitytest.RevokePrincipal("researcher/ada"))))
	var sequence uint64
	testutil.RequireNoError(t, serveRole(t.Context(), server, func(context.Context, *config.Config) error {
		sequence = server.Identity.GetManifest().Sequence
		return nil
	}))
	if sequence != 2 {
		t.Errorf("the server started with manifest %d, expected 2", sequence)
	}
}
