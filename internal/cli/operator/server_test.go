package operator

import (
	"context"
	"log/slog"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgertest"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/net/transport/transporttest"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// serveWithFirstManifest starts a server after the ledger has adopted manifest 2, which revokes researcher/ada. It passes
// check a function that calls the server as a principal, and returns the status.
func serveWithFirstManifest(t *testing.T, isLedgerRunning bool, check func(*ledgertest.Cluster, func(principal string) int)) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	defer func(timeout time.Duration) { common.ManifestFetchTimeout = timeout }(common.ManifestFetchTimeout)
	common.ManifestFetchTimeout = time.Minute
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
		common.ManifestFetchTimeout = time.Millisecond
	}
	testutil.RequireNoError(t, common.ServeRole(t.Context(), server, func(context.Context, *config.Config) error {
		address := transporttest.StartServer(t, transport.ServerOptions{
			Identity: server.Identity, Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}),
			Permissions: transport.Permissions{"/call": {identity.RoleResearcher}},
		}).GetAddress()
		check(cluster, func(principal string) int {
			dialer := transport.NewDialer(identitytest.IssueIdentity(t, cluster.Deployment, principal), nil)
			caller := dialer.NewControlClient(transport.Peer{Role: identity.RoleAggregator})
			defer caller.CloseIdleConnections()
			request := testutil.Must(http.NewRequestWithContext(t.Context(), http.MethodPost, transport.FormatURL(address)+"/call", nil))
			response, err := caller.Do(request)
			if err != nil {
				return 0
			}
			defer response.Body.Close()
			return response.StatusCode
		})
		return nil
	}))
}

func TestServerUsesNoEarlierManifestWhileTheLedgerIsDown(t *testing.T) {
	serveWithFirstManifest(t, false, func(cluster *ledgertest.Cluster, callServer func(string) int) {
		if status := callServer("researcher/ada"); status != http.StatusServiceUnavailable {
			t.Errorf("the revoked caller got status %d, expected %d", status, http.StatusServiceUnavailable)
		}
		cluster.StartNodes(1)
		testutil.WaitUntil(t, "the server answers", func() bool { return callServer("researcher/bob") == http.StatusOK })
		if callServer("researcher/ada") == http.StatusOK {
			t.Error("the server answered the revoked caller")
		}
	})
}

func TestServerAdoptsTheLedgersManifestBeforeItServes(t *testing.T) {
	serveWithFirstManifest(t, true, func(_ *ledgertest.Cluster, callServer func(string) int) {
		if revoked, valid := callServer("researcher/ada"), callServer("researcher/bob"); revoked == http.StatusOK || valid != http.StatusOK {
			t.Errorf("the revoked caller got status %d and the valid one %d, expected %d only for the latter", revoked, valid, http.StatusOK)
		}
	})
}
