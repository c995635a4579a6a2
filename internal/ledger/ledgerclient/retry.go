package ledgerclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"time"

	"connectrpc.com/connect"

	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// callKind is how a call is repeated.
type callKind struct {
	// silenceTimeout is how long a node may be silent before the call is hedged or, if isLarge, the node is probed.
	silenceTimeout time.Duration
	// The backoff between two passes over the nodes doubles from minBackoff to maxBackoff.
	minBackoff, maxBackoff time.Duration
	// isLarge is set for a call that is costly to duplicate. At most one copy of it is in progress.
	isLarge bool
	// isExempt is set for calls that are few, and must not wait for a retry budget.
	isExempt bool
	// maxRetryDelay, unless it is zero, is the longest retry delay that is waited out. The caller gets any other refusal.
	maxRetryDelay time.Duration
}

const (
	minSmallBackoff = 20 * time.Millisecond
	maxSmallBackoff = 250 * time.Millisecond
)

var (
	smallCall = callKind{silenceTimeout: 750 * time.Millisecond, minBackoff: minSmallBackoff, maxBackoff: maxSmallBackoff}
	largeCall = callKind{
		silenceTimeout: time.Second, minBackoff: 200 * time.Millisecond, maxBackoff: 2 * time.Second, isLarge: true,
	}
	// layoutCall is answered from memory, and reaches a third node well within a health check's 1.5 s.
	layoutCall = callKind{silenceTimeout: 400 * time.Millisecond, minBackoff: minSmallBackoff, maxBackoff: maxSmallBackoff}
	// leaseCall leaves most of a 5 s lease for an election.
	leaseCall = callKind{
		silenceTimeout: 300 * time.Millisecond, minBackoff: minSmallBackoff, maxBackoff: maxSmallBackoff, isExempt: true,
	}
	// openCall is exempt because the refusal of one study's round says nothing about another's. A shed round needs a
	// new request_id.
	openCall = callKind{
		silenceTimeout: smallCall.silenceTimeout, minBackoff: minSmallBackoff, maxBackoff: maxSmallBackoff, isExempt: true,
		maxRetryDelay: time.Second,
	}
	// reserveAttemptCall is exempt for the same reason.
	reserveAttemptCall = callKind{
		silenceTimeout: largeCall.silenceTimeout, minBackoff: largeCall.minBackoff, maxBackoff: largeCall.maxBackoff,
		isLarge: true, isExempt: true,
	}
)

// pendingCall is one call of a [Client] method. It is immutable.
type pendingCall struct {
	callKind
	client  *Client
	request any
	// send makes one attempt.
	send func(context.Context) (response any, err error)
	// sendInBatch, unless it is nil, makes a pass together with other calls. It may call sendAlone instead.
	sendInBatch func(ctx context.Context, group sharding.GroupID, sendAlone func() passResult) passResult
}

// passResult is the result of one pass over the nodes.
type passResult struct {
	response any
	err      error
	// cause is the last error that says more than that the deadline passed, or nil.
	cause error
}

// retryHistory describes a call's earlier passes. It is zero for the first pass.
type retryHistory struct {
	// unavailableCount counts the passes that failed for another reason than overload.
	unavailableCount int
	// callAge is the time since the start of the first pass.
	callAge time.Duration
}

type stubMethod[Request, Response any] = func(stub, context.Context, *Request) (*Response, error)

func newPendingCall[Request, Response any](
	client *Client, method stubMethod[Request, Response], request *Request, kind callKind,
) *pendingCall {
	send := func(ctx context.Context) (any, error) { return method(getStub(), ctx, request) }
	return &pendingCall{callKind: kind, client: client, request: request, send: send}
}

func callLedger[Request, Response any](
	ctx context.Context, client *Client, method stubMethod[Request, Response], request *Request, kind callKind,
) (*Response, error) {
	return convertResponse[Response](newPendingCall(client, method, request, kind).retryUntilAnswered(ctx))
}

func convertResponse[Response any](response any, err error) (*Response, error) {
	if err != nil {
		return nil, err
	}
	return response.(*Response), nil
}

// retryUntilAnswered is the only retry loop between a caller and the log. It returns a refusal at once if the
// ledger's retry delay ends after the deadline, or exceeds maxRetryDelay.
func (call *pendingCall) retryUntilAnswered(ctx context.Context) (any, error) {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, DefaultTimeout)
		defer cancel()
	}
	deadline, _ := ctx.Deadline()
	var cause error
	var history retryHistory
	startTime := time.Now()
	for backoff := call.minBackoff; ; backoff = min(2*backoff, call.maxBackoff) {
		result := call.runPass(ctx, history)
		if exhausted, found := errors.AsType[budgetExhaustedError](result.err); found {
			return nil, exhausted.error
		}
		if !apierror.IsRetryable(result.err) {
			return result.response, result.err
		}
		// A node's answer at the deadline says only that the deadline has passed.
		if cause == nil || apierror.GetDetail(result.cause) != nil && time.Until(deadline) > minSmallBackoff {
			cause = result.cause
		}
		retryDelay := apierror.GetRetryDelay(result.err)
		if apierror.GetReason(result.err) != apierror.Overloaded {
			history.unavailableCount++
		} else if retryDelay >= time.Until(deadline) || call.maxRetryDelay > 0 && retryDelay > call.maxRetryDelay {
			return nil, result.err
		}
		if err := transport.Sleep(ctx, retryDelay+backoff-rand.N(backoff/2)); err != nil {
			if cause = cmp.Or(cause, result.err); errors.Is(cause, err) {
				return nil, cause
			}
			return nil, fmt.Errorf("%w (%w)", cause, err)
		}
		history.callAge = time.Since(startTime)
	}
}

// runPass makes one pass within the call's retry budget.
func (call *pendingCall) runPass(ctx context.Context, history retryHistory) (result passResult) {
	if call.isExempt {
		return call.tryEachNode(ctx, true, history)
	}
	group := call.client.nodes.findGroup(call.request)
	downErr := call.client.getDownError(group)
	isLikelyToSucceed := history.unavailableCount == 0 && downErr == nil
	sendAlone := func() passResult { return call.tryEachNode(ctx, !isLikelyToSucceed, history) }
	budget := call.client.getBudget(budgetKey{group, reflect.TypeOf(call.request)})
	response, err := budget.runWithPermit(ctx, isLikelyToSucceed, func() (any, error) {
		if call.sendInBatch != nil && isLikelyToSucceed {
			result = call.sendInBatch(ctx, group, sendAlone)
		} else {
			result = sendAlone()
		}
		return result.response, result.err
	})
	return passResult{response, err, cmp.Or(result.cause, downErr)}
}

// wrapContextError gives a context's error the code that a Connect call would.
func wrapContextError(err error) error {
	if errors.Is(err, context.Canceled) {
		return connect.NewError(connect.CodeCanceled, err)
	}
	return connect.NewError(connect.CodeDeadlineExceeded, err)
}

func isDeadlineExceeded(err error) bool {
	return errors.Is(err, context.DeadlineExceeded) || connect.CodeOf(err) == connect.CodeDeadlineExceeded
}

func (client *Client) getBudget(key budgetKey) *retryBudget {
	stored, found := client.budgets.Load(key)
	if !found {
		stored, _ = client.budgets.LoadOrStore(key, &retryBudget{})
	}
	return stored.(*retryBudget)
}

// getDownError returns nil unless group is reported down.
func (client *Client) getDownError(group sharding.GroupID) error {
	stored, _ := client.downErrors.Load(group)
	err, _ := stored.(error)
	return err
}

// setDownError marks group as down, or as up if err is nil.
func (client *Client) setDownError(group sharding.GroupID, err error) {
	if err != nil && group != 0 {
		client.downErrors.Store(group, err)
	} else if client.getDownError(group) != nil {
		client.downErrors.Delete(group)
	}
}
