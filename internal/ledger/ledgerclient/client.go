// Package ledgerclient calls the LedgerService on whichever ledger node can
// answer.
//
// Every call is idempotent, and this package is the one layer that retries it (retry.go). A retry waits for the
// delay that a refusal names, and for a permit of its retry budget (budget.go).
//
// One pass over the nodes (failover.go) starts at the leader of the request's group, if a response has named one.
// If a node is silent, a small call is hedged: it also goes to another node, and the first answer counts. A large
// call is never hedged. A node that was unreachable, or that failed or was silent while another answered, is tried
// last for a while. Concurrent small calls share a pass (batch.go).
package ledgerclient

import (
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// DefaultTimeout bounds a call whose context has no deadline.
const DefaultTimeout = 30 * time.Second

// Client is a [pomonav1connect.LedgerServiceClient] over several nodes. It is
// safe for concurrent use. A request must not be modified after the call,
// because a canceled attempt may still be reading it.
type Client struct {
	httpClient *http.Client
	// getLedgerID returns the ledger that the manifest names, or zero.
	getLedgerID func() identity.LedgerID
	nodes       *nodeSelector
	hedgeCount  atomic.Int32
	// isLedgerCompatible is set once a node has stated a cluster version that this release works with.
	isLedgerCompatible atomic.Bool
	// hasRehearsalWarning belongs to warnOfRehearsal.
	hasRehearsalWarning atomic.Bool
	// budgets maps a budgetKey to its *retryBudget.
	budgets sync.Map
	// downErrors maps a sharding.GroupID to the error that reported it down, until some node answers a call for it.
	downErrors sync.Map
	// queuesByKey maps a queueKey to its *callQueues.
	queuesByKey sync.Map
	separation  separation
}

var _ pomonav1connect.LedgerServiceClient = (*Client)(nil)

// New returns a client that starts with the ledger nodes at addresses, and adds
// the nodes that responses name. It connects to a node when it first calls it.
func New(dialer *transport.Dialer, addresses []string) *Client {
	client := NewPinned(dialer, addresses)
	client.nodes.maxNodeCount += maxLearnedNodeCount
	client.nodes.announcement = getSharedAnnouncement(dialer.GetDeploymentID(), addresses)
	return client
}

// NewPinned returns a client that calls only the nodes at addresses.
func NewPinned(dialer *transport.Dialer, addresses []string) *Client {
	return &Client{
		httpClient:  dialer.NewControlClient(transport.Peer{Role: identity.RoleLedger}),
		getLedgerID: dialer.GetLedgerID,
		nodes:       newNodeSelector(addresses),
	}
}

// Close closes the connections that no call is using.
func (client *Client) Close() { client.httpClient.CloseIdleConnections() }

// attempt is one call to one node. It travels in the call's context, so that
// all clients and nodes share one generated stub.
type attempt struct {
	client  *Client
	address string
	// callAge is zero in the first pass of a call.
	callAge time.Duration
	// responseHeader is nil if the node did not respond.
	responseHeader http.Header
}

type attemptKey struct{}

type attemptSender struct{}

// Do implements [connect.HTTPClient].
func (attemptSender) Do(request *http.Request) (*http.Response, error) {
	attempt := request.Context().Value(attemptKey{}).(*attempt)
	destination := *request.URL
	destination.Host = attempt.address
	request.URL, request.Host = &destination, attempt.address
	writeCallAge(request.Header, attempt.callAge)
	transport.SetLedgerHeader(request.Header, attempt.client.getLedgerID())
	response, err := attempt.client.httpClient.Do(request)
	if err == nil {
		attempt.responseHeader = response.Header
	}
	return response, err
}

type stub = pomonav1connect.LedgerServiceClient

var getStub = sync.OnceValue(func() stub {
	return pomonav1connect.NewLedgerServiceClient(attemptSender{}, transport.FormatURL("ledger.invalid"), transport.NewClientOptions())
})
