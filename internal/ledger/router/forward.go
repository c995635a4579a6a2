package router

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/archiver"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/batching"
	"github.com/pomona-consortium/pomona/internal/net/protocodec"
	"github.com/pomona-consortium/pomona/internal/replication"
)

const (
	// maxSmallCallBytes and maxSmallResultBytes keep a datagram from delaying the heartbeats behind it.
	maxSmallCallBytes   = 16 << 10
	maxSmallResultBytes = 64 << 10
	// maxSmallCallCount bounds this node's unanswered small calls to one group.
	maxSmallCallCount = 32 << 10
	// fullQueueRetryDelay is the retry delay of a call that found a bounded queue full.
	fullQueueRetryDelay = 500 * time.Millisecond
	// sweepInterval separates two examinations of the unanswered calls.
	sweepInterval = probeDelay / 2
	// A node that answers no inquiry for silenceTimeout is called by RPC for bypassDuration, and then until it
	// answers one. The same connection carries heartbeats, so silenceTimeout is the shortest election timeout.
	silenceTimeout = time.Second
	bypassDuration = 5 * time.Second
	// maxServiceDuration is when a call that a stopped replica has left without a result is forgotten.
	maxServiceDuration = time.Minute
)

var errCallLost = errors.New("the call or its result was lost")

// gatedHost is the [datagramHost] of a node.
type gatedHost struct {
	*archiver.Archiver
	host *replication.Host
}

func (gated gatedHost) SendDatagram(nodeID uint64, payload []byte) {
	gated.host.SendDatagram(nodeID, payload)
}

// datagramHost is what a forwarder uses of its node.
type datagramHost interface {
	SendDatagram(nodeID uint64, payload []byte)
	StartProposal(groupID uint32, command []byte, isSampled bool, deadline time.Time, done func([]byte, error))
	StartQuery(groupID uint32, query []byte, deadline time.Time, done func([]byte, error))
}

// forwarder carries small calls to a replica on this node or another. A call needs no goroutine, timer or RPC:
// the replication network batches it with everything else that the node sends to the same peer.
//
// Datagrams can be lost, and a call is never sent twice on suspicion. Instead, a caller that has waited for
// probeDelay sends an inquiry, which the node answers with those of the listed calls that it is not running. A
// result precedes that answer on the connection, so a call that is still unanswered then is lost.
type forwarder struct {
	host   datagramHost
	nodeID uint64
	layout sharding.Layout
	pacer  batching.Pacer

	// mutex guards the fields below. It is never held during a call of host or of a smallCall's handler.
	mutex sync.Mutex
	// lastCallID starts at a random value, so that no result for an earlier process matches a call.
	lastCallID    uint64
	callsByID     map[uint64]smallCall
	countsByGroup map[sharding.GroupID]int
	// isSweepDue is set while a call of sweepCalls is scheduled, which it is whenever callsByID is not empty.
	isSweepDue bool
	// inquiryTimes describes the inquiries to each node since its last answer.
	inquiryTimes   map[uint64]inquiryInterval
	bypassesByNode map[uint64]*datagramBypass

	// servedMutex guards the fields below. It is held while a result is sent, which orders it against inquiries.
	servedMutex sync.Mutex
	// servedCalls has the start time of each call of another node that has no result yet.
	servedCalls map[servedCallID]time.Time
	pruneTime   time.Time
}

type inquiryInterval struct{ firstTime, lastTime time.Time }

// datagramBypass describes a node that is called by RPC. A datagram's result uses a connection that the serving node
// opens, which can be blocked while RPCs succeed.
type datagramBypass struct {
	minEndTime, nextInquiryTime time.Time
	hasAnswered                 bool
}

type servedCallID struct{ senderID, callID uint64 }

// smallCall is one attempt of a call at the node leaderID.
type smallCall struct {
	// ctx is the caller's, and viewCtx ends when leaderID is no longer believed to lead.
	ctx, viewCtx context.Context
	groupID      sharding.GroupID
	leaderID     uint64
	handler      smallCallHandler
	startTime    time.Time
}

// smallCallHandler receives exactly one call of finishAttempt or sendByRPC. No method may block.
type smallCallHandler interface {
	finishAttempt(result *peerv1.CallResult)
	sendByRPC()
	// reportDelay is called repeatedly once the call has waited for probeDelay.
	reportDelay()
}

func newForwarder(host datagramHost, nodeID uint64, layout sharding.Layout) *forwarder {
	return &forwarder{
		host: host, nodeID: nodeID, layout: layout, lastCallID: rand.Uint64(),
		callsByID: map[uint64]smallCall{}, countsByGroup: map[sharding.GroupID]int{},
		inquiryTimes: map[uint64]inquiryInterval{}, bypassesByNode: map[uint64]*datagramBypass{},
		servedCalls: map[servedCallID]time.Time{},
	}
}

func (forwarder *forwarder) startCall(small smallCall, call *peerv1.Call) {
	small.startTime = time.Now()
	forwarder.mutex.Lock()
	isFull := forwarder.countsByGroup[small.groupID] >= maxSmallCallCount
	isBypassed, needsInquiry := forwarder.updateBypassLocked(small.leaderID, small.startTime)
	// An RPC in a view that has ended fails at once.
	needsRPC := isBypassed || small.viewCtx.Err() != nil
	forwarder.lastCallID++
	callID := forwarder.lastCallID
	if !isFull && !needsRPC {
		forwarder.callsByID[callID] = small
		forwarder.countsByGroup[small.groupID]++
		forwarder.scheduleSweepLocked()
	}
	forwarder.mutex.Unlock()

	if needsInquiry {
		forwarder.sendDatagram(small.leaderID, &peerv1.Datagram{AwaitedCallIds: []uint64{callID}})
	}
	switch deadline, hasDeadline := small.ctx.Deadline(); {
	case isFull:
		small.handler.finishAttempt(&peerv1.CallResult{Error: apierror.NewOverloadDetail(
			pomonav1.Resource_RESOURCE_MEMORY, fullQueueRetryDelay,
			"%d calls to %s are waiting for node %d", maxSmallCallCount, small.groupID, small.leaderID)})
	case needsRPC:
		small.handler.sendByRPC()
	case small.leaderID == forwarder.nodeID:
		groupID := small.groupID
		forwarder.startOnReplica(groupID, call, deadline, func(payload []byte, err error) {
			if handler := forwarder.takeCall(forwarder.nodeID, callID); handler != nil {
				handler.finishAttempt(newCallResult(groupID, payload, err))
			}
		})
	default:
		datagram := peerv1.Datagram{CallId: callID, Request: newCallRequest(forwarder.layout, small.groupID, call)}
		if hasDeadline {
			datagram.TimeoutMs = uint64(max(deadline.Sub(small.startTime).Milliseconds(), 1))
		}
		forwarder.sendDatagram(small.leaderID, &datagram)
	}
}

// updateBypassLocked precedes a call to nodeID. If needsInquiry is set, the caller sends one to test the connection.
func (forwarder *forwarder) updateBypassLocked(nodeID uint64, now time.Time) (isBypassed, needsInquiry bool) {
	switch bypass := forwarder.bypassesByNode[nodeID]; {
	case bypass == nil:
		return false, false
	case bypass.hasAnswered && !now.Before(bypass.minEndTime):
		delete(forwarder.bypassesByNode, nodeID)
		return false, false
	case bypass.hasAnswered || now.Before(bypass.nextInquiryTime):
		return true, false
	default:
		bypass.nextInquiryTime = now.Add(probeDelay)
		return true, true
	}
}

func (forwarder *forwarder) sendDatagram(nodeID uint64, datagram *peerv1.Datagram) {
	forwarder.host.SendDatagram(nodeID, protocodec.MustMarshal(datagram))
}

func (forwarder *forwarder) startOnReplica(
	id sharding.GroupID, call *peerv1.Call, deadline time.Time, done func([]byte, error),
) {
	if call.GetIsPaced() {
		forwarder.pacer.AddTask(func() { forwarder.submitToReplica(id, call, deadline, done) })
	} else {
		forwarder.submitToReplica(id, call, deadline, done)
	}
}

func (forwarder *forwarder) submitToReplica(
	id sharding.GroupID, call *peerv1.Call, deadline time.Time, done func([]byte, error),
) {
	switch call.GetKind() {
	case peerv1.CallKind_CALL_KIND_PROPOSE:
		forwarder.host.StartProposal(uint32(id), call.Payload, call.IsSampled, deadline, done)
	case peerv1.CallKind_CALL_KIND_QUERY:
		forwarder.host.StartQuery(uint32(id), call.Payload, deadline, done)
	default:
		done(nil, fmt.Errorf("kind is %v, expected a proposal or a query", call.GetKind()))
	}
}

// takeCall removes an unanswered call to nodeID and returns its handler, or returns nil.
func (forwarder *forwarder) takeCall(nodeID, callID uint64) smallCallHandler {
	forwarder.mutex.Lock()
	defer forwarder.mutex.Unlock()
	small, found := forwarder.callsByID[callID]
	if !found || small.leaderID != nodeID {
		return nil
	}
	delete(forwarder.callsByID, callID)
	forwarder.countsByGroup[small.groupID]--
	return small.handler
}

func (forwarder *forwarder) failCall(nodeID, callID uint64, err error) {
	if handler := forwarder.takeCall(nodeID, callID); handler != nil {
		handler.finishAttempt(newUnavailableResult(err))
	}
}

// handleDatagram ignores a malformed payload, which is then like a lost one.
func (forwarder *forwarder) handleDatagram(senderID uint64, payload []byte) {
	var datagram peerv1.Datagram
	switch err := datagram.UnmarshalVT(payload); {
	case err != nil:
	case datagram.Request != nil:
		forwarder.serveCall(servedCallID{senderID, datagram.CallId}, datagram.Request, datagram.TimeoutMs)
	case len(datagram.AwaitedCallIds) > 0:
		forwarder.answerInquiry(senderID, datagram.AwaitedCallIds)
	case datagram.Result != nil || datagram.ResultTooLarge:
		forwarder.recordAnswer(senderID)
		if handler := forwarder.takeCall(senderID, datagram.CallId); handler != nil && datagram.ResultTooLarge {
			handler.sendByRPC()
		} else if handler != nil {
			handler.finishAttempt(datagram.Result)
		}
	default:
		forwarder.recordAnswer(senderID)
		for _, callID := range datagram.UnknownCallIds {
			forwarder.failCall(senderID, callID, errCallLost)
		}
	}
}

func (forwarder *forwarder) serveCall(id servedCallID, request *peerv1.ExecuteCallRequest, timeoutMs uint64) {
	if refusal := checkLayout(request, forwarder.layout); refusal != nil {
		// Another node can serve the sender's client.
		forwarder.sendResult(id, newUnavailableResult(apierror.FromDetail(refusal)))
		return
	}
	now, deadline, groupID := time.Now(), time.Time{}, sharding.GroupID(request.GroupId)
	if timeoutMs > 0 {
		deadline = now.Add(time.Duration(timeoutMs) * time.Millisecond)
	}
	forwarder.servedMutex.Lock()
	if forwarder.servedCalls[id] = now; now.After(forwarder.pruneTime) {
		forwarder.pruneTime = now.Add(maxServiceDuration)
		maps.DeleteFunc(forwarder.servedCalls, func(_ servedCallID, startTime time.Time) bool {
			return now.Sub(startTime) > maxServiceDuration
		})
	}
	forwarder.servedMutex.Unlock()
	forwarder.startOnReplica(groupID, request.Call, deadline, func(payload []byte, err error) {
		forwarder.sendResult(id, newCallResult(groupID, payload, err))
	})
}

func (forwarder *forwarder) sendResult(id servedCallID, result *peerv1.CallResult) {
	datagram := peerv1.Datagram{CallId: id.callID, Result: result}
	if len(result.Payload) > maxSmallResultBytes {
		datagram.Result, datagram.ResultTooLarge = nil, true
	}
	forwarder.servedMutex.Lock()
	defer forwarder.servedMutex.Unlock()
	delete(forwarder.servedCalls, id)
	forwarder.sendDatagram(id.senderID, &datagram)
}

func (forwarder *forwarder) answerInquiry(senderID uint64, callIDs []uint64) {
	var answer peerv1.Datagram
	forwarder.servedMutex.Lock()
	defer forwarder.servedMutex.Unlock()
	for _, callID := range callIDs {
		if _, isRunning := forwarder.servedCalls[servedCallID{senderID, callID}]; !isRunning {
			answer.UnknownCallIds = append(answer.UnknownCallIds, callID)
		}
	}
	forwarder.sendDatagram(senderID, &answer)
}

func (forwarder *forwarder) scheduleSweepLocked() {
	if !forwarder.isSweepDue && len(forwarder.callsByID) > 0 {
		forwarder.isSweepDue = true
		time.AfterFunc(sweepInterval, forwarder.sweepCalls)
	}
}

func (forwarder *forwarder) selectCalls(matches func(smallCall) bool) map[uint64]smallCall {
	forwarder.mutex.Lock()
	defer forwarder.mutex.Unlock()
	selected := map[uint64]smallCall{}
	for callID, small := range forwarder.callsByID {
		if matches(small) {
			selected[callID] = small
		}
	}
	return selected
}

// endCanceledCalls fails the calls whose caller or view has ended.
func (forwarder *forwarder) endCanceledCalls() {
	isCanceled := func(small smallCall) bool { return small.ctx.Err() != nil || small.viewCtx.Err() != nil }
	for callID, small := range forwarder.selectCalls(isCanceled) {
		forwarder.failCall(small.leaderID, callID, context.Canceled)
	}
}

func (forwarder *forwarder) sweepCalls() {
	forwarder.endCanceledCalls()
	now, callIDsByNode := time.Now(), map[uint64][]uint64{}
	isDelayed := func(small smallCall) bool { return now.Sub(small.startTime) >= probeDelay }
	for callID, small := range forwarder.selectCalls(isDelayed) {
		small.handler.reportDelay()
		callIDsByNode[small.leaderID] = append(callIDsByNode[small.leaderID], callID)
	}
	delete(callIDsByNode, forwarder.nodeID)
	for nodeID, callIDs := range callIDsByNode {
		if isSilent := forwarder.recordInquiry(nodeID, now); !isSilent {
			// The order of the map makes each inquiry a different sample.
			awaited := callIDs[:min(len(callIDs), maxSmallCallBytes/8)]
			forwarder.sendDatagram(nodeID, &peerv1.Datagram{AwaitedCallIds: awaited})
			continue
		}
		for _, callID := range callIDs {
			forwarder.failCall(nodeID, callID, fmt.Errorf("node %d has been silent for %v", nodeID, silenceTimeout))
		}
	}
	forwarder.mutex.Lock()
	defer forwarder.mutex.Unlock()
	forwarder.isSweepDue = false
	forwarder.scheduleSweepLocked()
}

func (forwarder *forwarder) recordAnswer(nodeID uint64) {
	forwarder.mutex.Lock()
	defer forwarder.mutex.Unlock()
	delete(forwarder.inquiryTimes, nodeID)
	if bypass := forwarder.bypassesByNode[nodeID]; bypass != nil {
		bypass.hasAnswered = true
	}
}

func (forwarder *forwarder) recordInquiry(nodeID uint64, now time.Time) (isSilent bool) {
	forwarder.mutex.Lock()
	defer forwarder.mutex.Unlock()
	inquiries, found := forwarder.inquiryTimes[nodeID]
	// Short calls can end before silenceTimeout, so a silence continues across calls unless they pause that long.
	if !found || now.Sub(inquiries.lastTime) > silenceTimeout {
		inquiries.firstTime = now
	}
	inquiries.lastTime = now
	if forwarder.inquiryTimes[nodeID] = inquiries; now.Sub(inquiries.firstTime) >= silenceTimeout {
		delete(forwarder.inquiryTimes, nodeID)
		forwarder.bypassesByNode[nodeID] = &datagramBypass{minEndTime: now.Add(bypassDuration)}
		return true
	}
	return false
}
