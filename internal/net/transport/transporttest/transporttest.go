// Package transporttest runs transport servers for tests.
package transporttest

import (
	"context"
	"net/http"
	"testing"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// StartServer serves on a free loopback port until the test ends.
func StartServer(t testing.TB, options transport.ServerOptions) *transport.Server {
	t.Helper()
	server, err := transport.Listen("127.0.0.1:0", options)
	if err != nil {
		t.Fatalf("start server: %v", err)
	}
	serveResult := make(chan error, 1)
	go func() { serveResult <- server.Serve(context.Background()) }()
	t.Cleanup(func() {
		server.Close()
		if err := <-serveResult; err != nil {
			t.Errorf("serve: %v", err)
		}
	})
	return server
}

// NewRequestContext returns the context of a request that a server authenticated as principalText,
// such as "ledger/1", for calling a handler directly.
func NewRequestContext(t testing.TB, principalText string) context.Context {
	t.Helper()
	principal, err := identity.ParsePrincipal(principalText)
	testutil.RequireNoError(t, err)
	deployment := identitytest.NewDeployment(t, identity.DeploymentOptions{})
	contexts := make(chan context.Context, 1)
	server := StartServer(t, transport.ServerOptions{
		Identity:    identitytest.IssueIdentity(t, deployment, "ledger/1"),
		Handler:     http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { contexts <- request.Context() }),
		Permissions: transport.Permissions{"/": {principal.Role}},
	})
	client := transport.NewDialer(identitytest.IssueIdentity(t, deployment, principalText),
		nil).NewVectorClient(transport.Peer{Role: identity.RoleLedger})
	defer client.CloseIdleConnections()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+server.GetAddress()+"/", nil)
	testutil.RequireNoError(t, err)
	response, err := client.Do(request)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, response.Body.Close())
	if response.StatusCode != http.StatusOK {
		t.Fatalf("request of %s: status is %d, expected %d", principalText, response.StatusCode, http.StatusOK)
	}
	return context.WithoutCancel(<-contexts)
}
