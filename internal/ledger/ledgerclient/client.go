// Package ledgerclient calls the LedgerService on whichever ledger node can
// answer.
//
// Every call is idempotent, so the client repeats it freely. It starts at the
// node that leads the request's group, if a response has named one. After a
// retryable error it tries the next node at once, and backs off when all have
// failed. If a node is silent, it hedges: it also sends the call to another node
// and takes the first answer. A node that was unreachable, or that failed or was
// silent while another answered, is tried last for a while. Retries, and calls to a
// group that is reported down, take turns; see throttle.go.
package ledgerclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/memory"
)

// DefaultTimeout bounds a call whose context has no deadline.
const DefaultTimeout = 30 * time.Second

// How long a node may be silent before the call is hedged.
const (
	// leaseHedgeDelay leaves most of a 5 s lease for an election.
	leaseHedgeDelay = 300 * time.Millisecond
	smallHedgeDelay = 750 * time.Millisecond
	// bulkHedgeDelay is for calls of several megabytes, which are costly to duplicate.
	bulkHedgeDelay = 3 * time.Second
)

const (
	// maxParallelAttempts reaches a healthy node of five when two are silent.
	maxParallelAttempts = 3
	// maxHedgeCount bounds the extra load that one client adds to an overloaded
	// ledger. Lease renewals and throttled calls, which are few, are exempt.
	maxHedgeCount = 64
	// maxRefusalCount allows for one node that is cut off from the others.
	maxRefusalCount = 2
)

// Client is a [pomonav1connect.LedgerServiceClient] over several nodes. It is
// safe for concurrent use. A request must not be modified after the call,
// because a canceled attempt may still be reading it.
type Client struct {
	httpClient *http.Client
	nodes      *nodeSelector
	throttle   throttle
	hedgeCount atomic.Int32
	// queuesByGroup maps a route.GroupID to its *groupQueues.
	queuesByGroup sync.Map
}

var _ pomonav1connect.LedgerServiceClient = (*Client)(nil)

// New returns a client that starts with the ledger nodes at addresses, and adds
// the leaders that responses name. It connects to a node when it first calls it.
func New(dialer *transport.Dialer, addresses []string) *Client {
	return &Client{
		httpClient: dialer.NewControlClient(transport.Peer{Role: identity.RoleLedger}),
		nodes:      newNodeSelector(addresses),
	}
}

// NewPinned returns a client that calls only the nodes at addresses.
func NewPinned(dialer *transport.Dialer, addresses []string) *Client {
	client := New(dialer, addresses)
	client.nodes.maxNodeCount = len(addresses)
	return client
}

// Close closes the connections that no call is using.
func (client *Client) Close() { client.httpClient.CloseIdleConnections() }

// attempt is one call to one node. It travels in the call's context, so that
// all clients and nodes share one generated stub.
type attempt struct {
	httpClient *http.Client
	address    string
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
	response, err := attempt.httpClient.Do(request)
	if err == nil {
		attempt.responseHeader = response.Header
	}
	return response, err
}

type stub = pomonav1connect.LedgerServiceClient

var getStub = sync.OnceValue(func() stub {
	return pomonav1connect.NewLedgerServiceClient(attemptSender{}, transport.FormatURL("ledger.invalid"), transport.NewClientOptions())
})

// sendFunc makes one attempt.
type sendFunc func(context.Context) (response any, err error)

type attemptResult struct {
	attempt
	node int
	// earlierNodes were tried before node.
	earlierNodes []int
	response     any
	err          error
}

func callLedger[Request, Response any](ctx context.Context, client *Client, method func(stub, context.Context, *Request) (*Response, error), request *Request, hedgeDelay time.Duration) (*Response, error) {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, DefaultTimeout)
		defer cancel()
	}
	send := func(ctx context.Context) (any, error) { return method(getStub(), ctx, request) }
	// cause keeps the last error that says more than that the deadline passed.
	var cause error
	passCount := 0
	response, err := transport.RetryValue(ctx, transport.RetryPolicy{MaxDelay: 250 * time.Millisecond}, func(ctx context.Context) (any, error) {
		passCount++
		group := client.nodes.findGroup(request)
		// Lease renewals are few, and must not wait behind other calls.
		isLease := hedgeDelay == leaseHedgeDelay
		if isLease || (passCount == 1 && client.throttle.getDownError(group) == nil) {
			return client.tryEachNode(ctx, request, send, hedgeDelay, isLease, &cause)
		}
		cause = cmp.Or(cause, client.throttle.getDownError(group))
		return client.throttle.runInTurn(ctx, group, request, func() (any, error) {
			return client.tryEachNode(ctx, request, send, hedgeDelay, true, &cause)
		})
	})
	if err == nil {
		return response.(*Response), nil
	}
	if cause != nil && (errors.Is(err, context.DeadlineExceeded) || connect.CodeOf(err) == connect.CodeDeadlineExceeded) {
		return nil, fmt.Errorf("%w (%w)", cause, context.DeadlineExceeded)
	}
	return nil, err
}

// tryEachNode returns the first result that is not a retryable error. When no
// attempt is left running, it returns the last error. Unless isExhaustive, it
// stops at maxRefusalCount refusals and hedges only within maxHedgeCount.
func (client *Client) tryEachNode(ctx context.Context, request any, send sendFunc, hedgeDelay time.Duration, isExhaustive bool, cause *error) (any, error) {
	untriedNodes := client.nodes.orderNodes(request)
	if len(untriedNodes) == 0 {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("ledger_addresses is empty"))
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan attemptResult, maxParallelAttempts)
	hedgeTimer := time.NewTimer(hedgeDelay)
	defer hedgeTimer.Stop()
	var triedNodes, failedNodes []int
	var runningCount, refusalCount int
	var hedgeCount int32
	defer func() { client.hedgeCount.Add(-hedgeCount) }()
	startAttempt := func() {
		result := attemptResult{node: untriedNodes[0], earlierNodes: triedNodes}
		result.httpClient, result.address = client.httpClient, client.nodes.getAddress(result.node)
		untriedNodes, triedNodes = untriedNodes[1:], append(triedNodes, result.node)
		runningCount++
		hedgeTimer.Reset(hedgeDelay)
		go func() {
			memory.GrowStack()
			result.response, result.err = send(context.WithValue(ctx, attemptKey{}, &result.attempt))
			results <- result
		}()
	}

	for startAttempt(); ; {
		select {
		case <-hedgeTimer.C:
			hedgeTimer.Reset(hedgeDelay)
			if len(untriedNodes) == 0 {
				// A node that failed may have found a leader while another is silent.
				untriedNodes, failedNodes = failedNodes, nil
			}
			if len(untriedNodes) > 0 && runningCount < maxParallelAttempts && (isExhaustive || client.hedgeCount.Load() < maxHedgeCount) {
				if !isExhaustive {
					hedgeCount++
					client.hedgeCount.Add(1)
				}
				startAttempt()
			}
		case result := <-results:
			runningCount--
			if !apierror.IsRetryable(result.err) {
				if result.responseHeader != nil {
					hint, _ := readHint(result.responseHeader)
					client.nodes.recordAnswer(request, result.earlierNodes, result.node, hint)
					client.throttle.setDownError(client.nodes.findGroup(request), nil)
				}
				return result.response, result.err
			}
			if connect.CodeOf(result.err) == connect.CodeDeadlineExceeded {
				return nil, result.err
			}
			if result.responseHeader == nil {
				client.nodes.recordFailure(result.node)
				*cause = cmp.Or(*cause, result.err)
			} else {
				*cause = result.err
				refusalCount++
				if isGroupDown(result.responseHeader) {
					client.throttle.setDownError(client.nodes.findGroup(request), result.err)
				}
			}
			failedNodes = append(failedNodes, result.node)
			// After an overload, another node would add the same load to the same group.
			if len(untriedNodes) > 0 && apierror.GetReason(result.err) != apierror.Overloaded && (isExhaustive || refusalCount < maxRefusalCount) {
				startAttempt()
			}
			if runningCount == 0 {
				return nil, result.err
			}
		}
	}
}
