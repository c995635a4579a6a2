package router

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/protocodec"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/replication"
)

const (
	// probeDelay is how long a call may wait before its group is probed.
	probeDelay = 250 * time.Millisecond
	// redirectDelay precedes a call's third send, and doubles for each later one. It lets two
	// nodes that name each other as the leader finish their transfer.
	redirectDelay = 20 * time.Millisecond
	// maxSendCount bounds the leaders that one call is sent to. Further retries are the client's.
	maxSendCount = 5
	// deadlineTolerance covers a peer's copy of a deadline, which is rounded down to a millisecond.
	deadlineTolerance = 2 * time.Millisecond
)

type largeResultKey struct{}

// WithLargeResult marks calls whose result may have megabytes, so that they delay no small call.
func WithLargeResult(ctx context.Context) context.Context {
	return context.WithValue(ctx, largeResultKey{}, true)
}

type overloadRetryKey struct{}

// WithOverloadRetry marks calls that wait out a full queue until the deadline of ctx, as they would a slow group.
func WithOverloadRetry(ctx context.Context) context.Context {
	return context.WithValue(ctx, overloadRetryKey{}, true)
}

type sampledKey struct{}

// WithSampling marks the commands of a sampled direct transaction, whose results wait for the archive.
func WithSampling(ctx context.Context) context.Context {
	return context.WithValue(ctx, sampledKey{}, true)
}

// IsSampled reports whether ctx is from [WithSampling].
func IsSampled(ctx context.Context) bool { return ctx.Value(sampledKey{}) != nil }

// callSet wakes the goroutine that waits for several calls once, when all have their results.
type callSet struct {
	pendingCount atomic.Int32
	done         chan struct{}
}

func newCallSet(callCount int) *callSet {
	set := &callSet{done: make(chan struct{})}
	set.pendingCount.Store(int32(callCount))
	return set
}

func (set *callSet) endCall() {
	if set.pendingCount.Add(-1) == 0 {
		close(set.done)
	}
}

// pendingCall is a call that follows its group's changes of leader until it is answered or ctx ends. It has one
// attempt at a time, which owns view and earlierSendCount. A small call needs no goroutine.
type pendingCall struct {
	ctx    context.Context
	router *Router
	id     sharding.GroupID
	group  *group
	call   peerv1.Call
	// done is called once, after result is set.
	done   func()
	result atomic.Pointer[peerv1.CallResult]
	// resultTime is valid once result is set.
	resultTime time.Time
	// hopCount is positive for a call that another node has sent through this one.
	hopCount uint32

	view             *view
	earlierSendCount int
}

func (pending *pendingCall) initialize(ctx context.Context, router *Router, call *Call, done func()) {
	pending.ctx, pending.router, pending.id, pending.done = ctx, router, call.GroupID, done
	if pending.call.Kind = peerv1.CallKind_CALL_KIND_PROPOSE; call.IsQuery {
		pending.call.Kind = peerv1.CallKind_CALL_KIND_QUERY
	}
}

func (pending *pendingCall) startCall(request proto.Message) {
	payload, err := protocodec.Marshal(request)
	pending.call.Payload, pending.group = payload, pending.router.groups[pending.id]
	switch {
	case err != nil:
		pending.rejectCall("serialize a call to %s: %v", pending.id, err)
	case len(payload) > replication.MaxCommandBytes:
		pending.rejectCall("a call to %s has %d bytes, expected at most %d",
			pending.id, len(payload), replication.MaxCommandBytes)
	case pending.group == nil:
		pending.rejectCall("%s does not exist", pending.id)
	case pending.ctx.Err() != nil:
		pending.setResult(pending.newTimeoutResult())
	case pending.call.Kind == peerv1.CallKind_CALL_KIND_PROPOSE:
		pending.startProposal(request)
	default:
		pending.startAttempt()
	}
}

func (pending *pendingCall) rejectCall(format string, arguments ...any) {
	pending.setResult(&peerv1.CallResult{Error: apierror.NewDetail(apierror.InvalidArgument, format, arguments...)})
}

func (pending *pendingCall) setResult(result *peerv1.CallResult) {
	pending.resultTime = time.Now()
	pending.result.Store(result)
	pending.done()
}

// startAttempt sends the call to the leader of the current view, and gives up when the view is replaced.
func (pending *pendingCall) startAttempt() {
	view := pending.group.view.Load()
	switch pending.view = view; {
	case view.isDown, view.proxyID != 0 && pending.hopCount >= maxHopCount:
		pending.setResult(&peerv1.CallResult{Error: apierror.NewDetail(apierror.Unavailable,
			"%s has no leader that node %d can reach", pending.id, pending.router.options.NodeID)})
	case pending.ctx.Err() != nil:
		pending.setResult(pending.newTimeoutResult())
	case view.leaderID == 0, view.proxyID != 0, pending.call.Kind == peerv1.CallKind_CALL_KIND_PROBE,
		len(pending.call.Payload) > maxSmallCallBytes, pending.ctx.Value(largeResultKey{}) != nil, pending.router.isStandby():
		pending.sendByRPC()
	default:
		pending.router.forwarder.startCall(smallCall{
			ctx: pending.ctx, viewCtx: view.ctx, groupID: pending.id, leaderID: view.leaderID, handler: pending,
		}, &pending.call)
	}
}

// isStandby reports whether this node is outside the placement. Leaders then have no address for a datagram's result.
func (router *Router) isStandby() bool {
	return placement.FindNode(router.options.Placements.GetPlacement().Nodes, router.options.NodeID) == nil
}

// sendByRPC makes the attempt on a goroutine of its own. Without a leader, it only waits for the next view.
func (pending *pendingCall) sendByRPC() {
	go func(view *view) {
		ctx, cancel := context.WithCancel(pending.ctx)
		defer cancel()
		defer context.AfterFunc(view.ctx, cancel)()
		if view.leaderID == 0 {
			pending.group.startProbe()
			<-ctx.Done()
			pending.finishAttempt(newUnavailableResult(ctx.Err()))
			return
		}
		if view.proxyID != 0 {
			pending.finishAttempt(pending.router.callPeer(ctx, view.proxyID, pending.id, &pending.call, pending.hopCount+1))
			return
		}
		defer time.AfterFunc(probeDelay, pending.reportDelay).Stop()
		pending.finishAttempt(pending.router.callNode(ctx, view.leaderID, pending.id, &pending.call))
	}(pending.view)
}

func (pending *pendingCall) reportDelay() { pending.group.startProbe() }

func (pending *pendingCall) finishAttempt(result *peerv1.CallResult) {
	switch {
	case result.Error.GetReason() == apierror.Overloaded && pending.canRetryOverload():
		time.AfterFunc(fullQueueRetryDelay, pending.startAttempt)
	case result.Error.GetReason() != apierror.Unavailable, result.IsUnarchived:
		pending.setResult(result)
	case pending.hasExpired():
		// A timeout says nothing about who leads, and a new view would cancel and repeat all other calls.
		pending.setResult(pending.newTimeoutResult())
	default:
		go pending.followLeader(result)
	}
}

// canRetryOverload leaves time for the answer, so that a caller gets the last refusal instead of a timeout.
func (pending *pendingCall) canRetryOverload() bool {
	deadline, hasDeadline := pending.ctx.Deadline()
	return hasDeadline && pending.ctx.Value(overloadRetryKey{}) != nil && time.Until(deadline) > fullQueueRetryDelay+probeDelay
}

// followLeader starts the next attempt after the failure in result.
func (pending *pendingCall) followLeader(result *peerv1.CallResult) {
	pending.group.replaceLeader(pending.view, result.LeaderNodeId)
	if pending.view.leaderID != 0 {
		if pending.earlierSendCount++; pending.earlierSendCount == maxSendCount {
			pending.setResult(result)
			return
		}
		if pending.earlierSendCount > 1 {
			_ = transport.Sleep(pending.ctx, redirectDelay<<(pending.earlierSendCount-2))
		}
	}
	pending.startAttempt()
}

func (pending *pendingCall) hasExpired() bool {
	deadline, hasDeadline := pending.ctx.Deadline()
	isAtDeadline := hasDeadline && time.Until(deadline) < deadlineTolerance
	return isAtDeadline || pending.ctx.Err() != nil || pending.router.ctx.Err() != nil
}

func (pending *pendingCall) newTimeoutResult() *peerv1.CallResult {
	return &peerv1.CallResult{
		Error: apierror.NewDetail(apierror.Unavailable, "%s did not answer node %d in time", pending.id, pending.router.options.NodeID),
	}
}

// waitForAnswer returns an answer that has arrived even if ctx has ended.
func (pending *pendingCall) waitForAnswer(set *callSet) *peerv1.CallResult {
	if pending.result.Load() == nil {
		select {
		case <-set.done:
		case <-pending.ctx.Done():
		}
	}
	if answer := pending.result.Load(); answer != nil {
		return answer
	}
	return pending.newTimeoutResult()
}

// decodeAnswer decodes the answer of group id into result.
func decodeAnswer(id sharding.GroupID, answer *peerv1.CallResult, result machineResult) error {
	if answer.IsUnarchived {
		// The archive's error prevails over a rejection, which a restore could also undo.
		_ = decodeResult(id, answer.Payload, result)
		return unarchivedError{apierror.FromDetail(answer.Error)}
	} else if answer.Error != nil {
		return apierror.FromDetail(answer.Error)
	}
	return decodeResult(id, answer.Payload, result)
}

// unarchivedError is the API error of a call whose leader cannot write the archive.
type unarchivedError struct{ error }

func (err unarchivedError) Unwrap() error { return err.error }

// IsUnarchived reports whether a call has failed only because its leader cannot write the archive. The result of a command
// with [archiver.RuleApplyAndWait] is then valid, and must not be acknowledged.
func IsUnarchived(err error) bool {
	_, isUnarchived := errors.AsType[unarchivedError](err)
	return isUnarchived
}

func (router *Router) callNode(
	ctx context.Context, nodeID uint64, id sharding.GroupID, call *peerv1.Call,
) *peerv1.CallResult {
	if nodeID == router.options.NodeID {
		return router.executeCall(ctx, id, call)
	}
	return router.callPeer(ctx, nodeID, id, call, 0)
}

// callPeer runs call on another node's replica, or with a positive hopCount has that node forward it to the leader.
func (router *Router) callPeer(
	ctx context.Context, nodeID uint64, id sharding.GroupID, call *peerv1.Call, hopCount uint32,
) *peerv1.CallResult {
	peer, found := router.FindPeer(nodeID)
	if !found {
		return newUnavailableResult(fmt.Errorf("node %d is not in the placement", nodeID))
	}
	request := newCallRequest(peer.layout, id, call)
	request.HopCount = hopCount
	return peer.sendCall(ctx, request)
}

func newUnavailableResult(err error) *peerv1.CallResult {
	return &peerv1.CallResult{Error: apierror.NewDetail(apierror.Unavailable, "%v", err)}
}
