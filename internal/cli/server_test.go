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

// startServerWithFirstManifest returns the sequence with which a server starts after the ledger has adopted manifest 2.
func startServerWithFirstManifest(t *testing.T, isLedgerRunning bool) uint64 {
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
	if !isLedgerRunning {
		cluster.StopNodes(1)
		manifestFetchTimeout = time.Millisecond
	}
	var sequence uint64
	testutil.RequireNoError(t, serveRole(t.Context(), server, func(context.Context, *config.Config) error {
		sequence = server.Identity.GetManifest().Sequence
		return nil
	}))
	return sequence
}

// This test shows an open bug, and is expected to fail: only the ledger has the later manifest.
func TestServerUsesNoEarlierManifestWhileTheLedgerIsDown(t *testing.T) {
	if sequence := startServerWithFirstManifest(t, false); sequence != 1 {
		t.Fatalf("the server started with manifest %d: if the bug is fixed, delete the known issue", sequence)
	}
	t.Skip("expected failure: the server serves with manifest 1")
}

func TestServerAdoptsTheLedgersManifestBeforeItServes(t *testing.T) {
	if sequence := startServerWithFirstManifest(t, true); sequence != 2 {
		t.Errorf("the server started with manifest %d, expected 2", sequence)
	}
}
