package roundwire

import (
	"crypto/sha256"
	"net/http"
	"sync"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/net/transport/transporttest"
)

// startModelServer returns the address of a server that answers each download with handler, and a client of it.
func startModelServer(t testing.TB, handler http.HandlerFunc) (string, *http.Client) {
	deployment := identitytest.NewDeployment(t, identity.DeploymentOptions{})
	server := transporttest.StartServer(t, transport.ServerOptions{
		Identity:    identitytest.IssueIdentity(t, deployment, "aggregator/a"),
		Handler:     handler,
		Permissions: transport.Permissions{ModelPattern: {identity.RoleClient}},
	})
	dialer := transport.NewDialer(identitytest.IssueIdentity(t, deployment, "client/hospital-0/c"), nil)
	client := dialer.NewVectorClient(transport.Peer{Role: identity.RoleAggregator})
	t.Cleanup(client.CloseIdleConnections)
	return server.GetAddress(), client
}

// pausingWriter calls pause before the response's body begins, as a busy machine's scheduler could.
type pausingWriter struct {
	http.ResponseWriter
	pause func()
}

func (writer pausingWriter) Header() http.Header {
	writer.pause()
	return writer.ResponseWriter.Header()
}

func TestHeartbeatJustBeforeTheModelKeepsTheConnection(t *testing.T) {
	file := make([]byte, 400_000)
	address, client := startModelServer(t, func(writer http.ResponseWriter, request *http.Request) {
		ServeModel(pausingWriter{writer, sync.OnceFunc(func() { time.Sleep(300 * time.Millisecond) })}, request, file)
	})
	hash := sha256.Sum256(file)
	if _, err := FetchModel(t.Context(), nil, client, address, "sepsis", &pomonav1.ModelVersion{Sha256: hash[:]}); err != nil {
		t.Error(err)
	}
}
