package router

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/protocodec"
)

var testLayout = sharding.Layout{ShardCount: 2, DecisionGroupCount: 1}

// fakeHost echoes each call after serviceDuration, and drops its next dropCount datagrams.
type fakeHost struct {
	nodeID               uint64
	peer                 *forwarder
	serviceDuration      time.Duration
	dropCount, callCount atomic.Int32
}

func (host *fakeHost) SendDatagram(_ uint64, payload []byte) {
	if host.peer != nil && host.dropCount.Add(-1) < 0 {
		go host.peer.handleDatagram(host.nodeID, payload)
	}
}

func (host *fakeHost) StartProposal(_ uint32, command []byte, _ bool, _ time.Time, done func([]byte, error)) {
	host.callCount.Add(1)
	time.AfterFunc(host.serviceDuration, func() { done(command, nil) })
}

func (host *fakeHost) StartQuery(groupID uint32, query []byte, deadline time.Time, done func([]byte, error)) {
	host.StartProposal(groupID, query, false, deadline, done)
}

// recordingHandler receives a description of each end of a call.
type recordingHandler chan string

func (handler recordingHandler) finishAttempt(result *peerv1.CallResult) {
	handler <- string(result.Payload) + result.Error.GetMessage()
}
func (handler recordingHandler) sendByRPC() { handler <- "RPC" }
func (recordingHandler) reportDelay()       {}

// forwarderPair is node 1, which calls, and node 2, which serves.
type forwarderPair struct{ caller, server *fakeHost }

func newForwarderPair() forwarderPair {
	pair := forwarderPair{&fakeHost{nodeID: 1}, &fakeHost{nodeID: 2}}
	pair.caller.peer, pair.server.peer = newForwarder(pair.server, 2, testLayout), newForwarder(pair.caller, 1, testLayout)
	return pair
}

func (pair forwarderPair) startCall(viewCtx context.Context, shard uint32, payload string) recordingHandler {
	handler := make(recordingHandler, 2)
	pair.server.peer.startCall(smallCall{
		ctx: context.Background(), viewCtx: viewCtx, groupID: sharding.MakeShardID(shard), leaderID: 2, handler: handler,
	}, &peerv1.Call{Kind: peerv1.CallKind_CALL_KIND_PROPOSE, Payload: []byte(payload)})
	return handler
}

func TestSmallCallEndsExactlyOnce(t *testing.T) {
	const slowDuration = 10*time.Second + time.Millisecond
	for name, testCase := range map[string]struct {
		prepare           func(forwarderPair)
		payload, expected string
		expectedCallCount int32
	}{
		"answered":     {func(forwarderPair) {}, "echo", "echo", 1},
		"slow":         {func(pair forwarderPair) { pair.server.serviceDuration = slowDuration }, "echo", "echo", 1},
		"call lost":    {func(pair forwarderPair) { pair.caller.dropCount.Store(1) }, "echo", "was lost", 0},
		"result lost":  {func(pair forwarderPair) { pair.server.dropCount.Store(3) }, "echo", "was lost", 1},
		"large result": {func(forwarderPair) {}, strings.Repeat("x", maxSmallResultBytes+1), "RPC", 1},
		"other layout": {func(pair forwarderPair) { pair.caller.peer.layout.ShardCount++ }, "echo", "layout is", 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			pair := newForwarderPair()
			testCase.prepare(pair)
			handler := pair.startCall(t.Context(), 0, testCase.payload)
			actual := <-handler
			time.Sleep(time.Minute)
			callCount := pair.server.callCount.Load()
			if !strings.Contains(actual, testCase.expected) || len(handler) > 0 || callCount != testCase.expectedCallCount {
				t.Errorf("%s: the call ran %d times and ended with %q and %d more times, expected %d, %q and 0",
					name, callCount, actual, len(handler), testCase.expectedCallCount, testCase.expected)
			}
		})
	}
}

func TestSilentNodeIsCalledByRPCForBypassDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair := newForwarderPair()
		pair.server.dropCount.Store(1000)
		for _, expected := range []string{"has been silent", "RPC", "echo"} {
			if actual := <-pair.startCall(t.Context(), 0, "echo"); !strings.Contains(actual, expected) {
				t.Errorf("the call ended with %q, expected %q", actual, expected)
			}
			pair.server.dropCount.Store(0)
			time.Sleep(bypassDuration * 2 / 3)
		}
	})
}

func TestSilentNodeIsCalledByRPCUntilItAnswersADatagram(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair, startTime := newForwarderPair(), time.Now()
		pair.server.dropCount.Store(1000)
		<-pair.startCall(t.Context(), 0, "echo")
		// A reservation waits for downDelay, and needs time for the repeated call.
		if elapsed := time.Since(startTime); elapsed > downDelay/2 {
			t.Errorf("the silence was detected after %v, expected at most %v", elapsed, downDelay/2)
		}
		for index, expected := range []string{"RPC", "RPC", "RPC", "echo"} {
			time.Sleep(2 * bypassDuration)
			if index == 2 {
				pair.server.dropCount.Store(0)
			}
			if actual := <-pair.startCall(t.Context(), 0, "echo"); actual != expected {
				t.Errorf("call %d ended with %q, expected %q", index, actual, expected)
			}
		}
		time.Sleep(sweepInterval)
	})
}

func TestSilenceIsDetectedAcrossCallsWithShorterTimeouts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair := newForwarderPair()
		pair.server.dropCount.Store(1000)
		var actual string
		for callCount := 0; callCount < 4 && actual != "RPC"; callCount++ {
			ctx, cancel := context.WithTimeout(t.Context(), silenceTimeout*3/4)
			actual = <-pair.startCall(ctx, 0, "echo")
			cancel()
		}
		if actual != "RPC" {
			t.Errorf("the fourth call ended with %q, expected %q", actual, "RPC")
		}
		time.Sleep(sweepInterval)
	})
}

func TestFullGroupRefusesOnlyItsOwnCallsUntilItsViewEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair := newForwarderPair()
		pair.caller.dropCount.Store(maxSmallCallCount)
		viewCtx, endView := context.WithCancel(t.Context())
		var last recordingHandler
		for range maxSmallCallCount {
			last = pair.startCall(viewCtx, 0, "echo")
		}
		refused, other := <-pair.startCall(viewCtx, 0, "echo"), <-pair.startCall(t.Context(), 1, "echo")
		endView()
		ended, next := <-last, <-pair.startCall(t.Context(), 0, "echo")
		if !strings.Contains(refused, "are waiting") || other != "echo" || ended != "context canceled" || next != "echo" {
			t.Errorf("the calls ended with %q, %q, %q and %q, expected a refusal, a result, a cancellation and a result",
				refused, other, ended, next)
		}
	})
}

func FuzzHandleDatagram(f *testing.F) {
	call := &peerv1.Call{Kind: peerv1.CallKind_CALL_KIND_QUERY}
	for _, datagram := range []*peerv1.Datagram{
		{Request: newCallRequest(testLayout, 0, call)}, {Request: newCallRequest(testLayout, 0, nil)},
		{CallId: 1, Result: &peerv1.CallResult{}}, {AwaitedCallIds: []uint64{1}}, {UnknownCallIds: []uint64{1}},
	} {
		f.Add(protocodec.MustMarshal(datagram))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		receiver, handler := newForwarder(&fakeHost{}, 1, testLayout), make(recordingHandler, 1)
		receiver.callsByID[1] = smallCall{leaderID: 2, handler: handler}
		if receiver.handleDatagram(3, payload); len(handler) > 0 {
			t.Errorf("datagram %x of node 3 ended a call to node 2", payload)
		}
	})
}
