package rotation_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/identity/rotation"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/net/transport/transporttest"
)

func TestRelayCannotSuppressEveryPoll(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	deployment := identitytest.NewDeployment(t, identity.DeploymentOptions{})
	ledger := transporttest.StartServer(t, transport.ServerOptions{
		Identity:    identitytest.IssueIdentity(t, deployment, "ledger/1"),
		Handler:     http.HandlerFunc(func(http.ResponseWriter, *http.Request) { cancel() }),
		Permissions: transport.Permissions{pomonav1connect.LedgerServiceGetManifestProcedure: {identity.RoleClient}},
	})
	var skippedCount atomic.Int32
	follower := rotation.Follower{Manifests: deployment.ManifestStore, IsCurrent: func(uint64) bool {
		skippedCount.Add(1)
		return true
	}}
	dialer := transport.NewDialer(identitytest.IssueIdentity(t, deployment, "client/hospital-0/agent"), nil)
	follower.FollowLedger(ctx, dialer, []string{ledger.GetAddress()})
	if count := skippedCount.Load(); count != 14 {
		t.Errorf("skippedCount is %d at the first call to the ledger, expected 14", count)
	}
}
