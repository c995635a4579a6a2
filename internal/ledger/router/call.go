package router

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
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

// pendingCall is a call that follows its group's changes of leader until it is answered
// or ctx ends. It needs no goroutine while it waits in a batch.
type pendingCall struct {
	ctx     context.Context
	router  *Router
	id      sharding.GroupID
	call    peerv1.Call
	results chan *peerv1.CallResult
}

func (router *Router) startCall(ctx context.Context, id sharding.GroupID, kind peerv1.CallKind, request proto.Message) *pendingCall {
	payload, err := protocodec.Marshal(request)
	pending := &pendingCall{ctx: ctx, router: router, id: id, call: peerv1.Call{Kind: kind, Payload: payload}, results: make(chan *peerv1.CallResult, 1)}
	switch group, found := router.groups[id]; {
	case err != nil:
		pending.results <- &peerv1.CallResult{Error: apierror.NewDetail(apierror.InvalidArgument, "serialize a call to %s: %v", id, err)}
	case len(payload) > replication.MaxCommandBytes:
		pending.results <- &peerv1.CallResult{Error: apierror.NewDetail(apierror.InvalidArgument, "a call to %s has %d bytes, expected at most %d", id, len(payload), replication.MaxCommandBytes)}
	case !found:
		pending.results <- &peerv1.CallResult{Error: apierror.NewDetail(apierror.InvalidArgument, "%s does not exist", id)}
	case ctx.Err() != nil:
		pending.results <- pending.newTimeoutResult()
	case kind == peerv1.CallKind_CALL_KIND_PROPOSE:
		pending.startProposal(group, request)
	default:
		pending.startAttempt(group, 0)
	}
	return pending
}

func (pending *pendingCall) startAttempt(group *group, earlierSendCount int) {
	view := group.view.Load()
	if view.isDown {
		pending.results <- &peerv1.CallResult{Error: apierror.NewDetail(apierror.Unavailable, "%s has no leader that node %d can reach", pending.id, pending.router.options.NodeID)}
		return
	}
	group.callInView(pending.ctx, view, &pending.call, func(result *peerv1.CallResult) {
		if result.Error.GetReason() != apierror.Unavailable {
			pending.results <- result
			return
		}
		if pending.hasExpired() {
			// A timeout says nothing about who leads, and a new view would cancel and repeat all other calls.
			pending.results <- pending.newTimeoutResult()
			return
		}
		group.replaceLeader(view, result.LeaderNodeId)
		sendCount := earlierSendCount
		if view.leaderID != 0 {
			sendCount++
		}
		if sendCount == maxSendCount {
			pending.results <- result
			return
		}
		go func() {
			if earlierSendCount > 0 && view.leaderID != 0 {
				_ = transport.Sleep(pending.ctx, redirectDelay<<(earlierSendCount-1))
			}
			pending.startAttempt(group, sendCount)
		}()
	})
}

func (pending *pendingCall) hasExpired() bool {
	deadline, hasDeadline := pending.ctx.Deadline()
	isAtDeadline := hasDeadline && time.Until(deadline) < deadlineTolerance
	return isAtDeadline || pending.ctx.Err() != nil || pending.router.ctx.Err() != nil
}

func (pending *pendingCall) newTimeoutResult() *peerv1.CallResult {
	return &peerv1.CallResult{Error: apierror.NewDetail(apierror.Unavailable, "%s did not answer node %d in time", pending.id, pending.router.options.NodeID)}
}

// waitForResult decodes the answer into result. An answer that has arrived counts even if ctx has ended.
func (pending *pendingCall) waitForResult(result machineResult) error {
	var answer *peerv1.CallResult
	select {
	case answer = <-pending.results:
	case <-pending.ctx.Done():
		if answer = pending.newTimeoutResult(); len(pending.results) > 0 {
			answer = <-pending.results
		}
	}
	if answer.Error != nil {
		return apierror.FromDetail(answer.Error)
	}
	return decodeResult(pending.id, answer.Payload, result)
}

// callInView sends call to the view's leader, and gives up when the view is
// replaced. It calls done once, which must not block.
func (group *group) callInView(ctx context.Context, view *view, call *peerv1.Call, done func(*peerv1.CallResult)) {
	if queue := view.findQueue(ctx, call); queue != nil {
		queue.addCall(queuedCall{ctx, call, done})
		return
	}
	go func() {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(view.ctx, cancel)()
		if view.leaderID == 0 {
			group.startProbe()
			<-ctx.Done()
			done(newUnavailableResult(ctx.Err()))
			return
		}
		defer time.AfterFunc(probeDelay, group.startProbe).Stop()
		done(group.router.callNode(ctx, view.leaderID, group.id, call)[0])
	}()
}

// callNode returns one result for each call. Calls to this node must be of one kind.
func (router *Router) callNode(ctx context.Context, nodeID uint64, id sharding.GroupID, calls ...*peerv1.Call) []*peerv1.CallResult {
	if nodeID == router.options.NodeID {
		return router.executeBatch(ctx, id, calls)
	}
	peer, found := router.FindPeer(nodeID)
	if !found {
		return slices.Repeat([]*peerv1.CallResult{newUnavailableResult(fmt.Errorf("node %d is not in the placement", nodeID))}, len(calls))
	}
	return peer.sendBatch(ctx, id, calls)
}

func newUnavailableResult(err error) *peerv1.CallResult {
	return &peerv1.CallResult{Error: apierror.NewDetail(apierror.Unavailable, "%v", err)}
}
