package router

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// A group keeps its leader while that reaches a majority, so a cut link can separate this node from a healthy group
// for any time. Calls then pass through a proxy: any node that reaches the leader, itself or through its own proxy.
const (
	// proxyDelay precedes the search for a proxy. It leaves a waiting call half of downDelay to use one.
	proxyDelay = 750 * time.Millisecond
	// proxyAdoptionDelay lets the direct probe succeed first if a proxy has only waited for an election.
	proxyAdoptionDelay = 2 * probeInterval
	// proxyProbeInterval and proxyProbeTimeout together are below downDelay.
	proxyProbeInterval = 250 * time.Millisecond
	proxyProbeTimeout  = 2500 * time.Millisecond
	// maxProbedProxyCount bounds the calls of one search.
	maxProbedProxyCount = 4
	// maxHopCount ends a loop of proxies, whose probes then fail.
	maxHopCount = 3
)

// probeProxies sends a view each time that a proxy reaches the leader, until ctx ends. It keeps a proxy that works.
func (group *group) probeProxies(ctx context.Context, views chan<- view) {
	var proxied view
	for delay := proxyDelay; transport.Sleep(ctx, delay) == nil; delay = proxyProbeInterval {
		candidateIDs, adoptionDelay := []uint64{proxied.proxyID}, time.Duration(0)
		if proxied.proxyID == 0 {
			candidateIDs, adoptionDelay = group.drawProxyCandidates(), proxyAdoptionDelay
		}
		if proxied = group.findProxy(ctx, candidateIDs); proxied.proxyID != 0 && transport.Sleep(ctx, adoptionDelay) == nil {
			select {
			case views <- proxied:
			case <-ctx.Done():
			}
		}
	}
}

// drawProxyCandidates draws half of the candidates from the group's members, of which a majority reaches the leader,
// and the rest from all other nodes.
func (group *group) drawProxyCandidates() (candidateIDs []uint64) {
	options := &group.router.options
	addCandidates := func(nodeIDs []uint64, maxCount int) {
		for _, index := range rand.Perm(len(nodeIDs)) {
			if nodeID := nodeIDs[index]; len(candidateIDs) < maxCount && nodeID != options.NodeID && !slices.Contains(candidateIDs, nodeID) {
				candidateIDs = append(candidateIDs, nodeID)
			}
		}
	}
	addCandidates(placement.ListHosts(placement.FindGroup(options.Placements.GetPlacement(), uint32(group.id))), maxProbedProxyCount/2)
	addCandidates(group.router.listNodeIDs(), maxProbedProxyCount)
	return candidateIDs
}

// findProxy returns the view through the first of candidateIDs that reaches the leader, or the zero view.
func (group *group) findProxy(ctx context.Context, candidateIDs []uint64) view {
	ctx, cancel := context.WithTimeout(ctx, proxyProbeTimeout)
	defer cancel()
	views := make(chan view, len(candidateIDs))
	for _, nodeID := range candidateIDs {
		go func() {
			var proxied view
			probe := &peerv1.Call{Kind: peerv1.CallKind_CALL_KIND_PROBE}
			if result := group.router.callPeer(ctx, nodeID, group.id, probe, 1); result.Error == nil {
				// A node that has become the leader answers the probe itself, and names no leader.
				proxied = view{leaderID: cmp.Or(result.LeaderNodeId, nodeID), proxyID: nodeID}
			}
			views <- proxied
		}()
	}
	for range candidateIDs {
		if proxied := <-views; proxied.proxyID != 0 {
			return proxied
		}
	}
	return view{}
}

// serveAsProxy sends another node's call to the leader. That node has brought the group to the call's version.
func (group *group) serveAsProxy(ctx context.Context, request *peerv1.ExecuteCallRequest) *peerv1.CallResult {
	set := newCallSet(1)
	pending := &pendingCall{ctx: ctx, router: group.router, id: group.id, group: group, done: set.endCall, hopCount: request.HopCount}
	proto.Merge(&pending.call, request.Call)
	pending.startAttempt()
	// Duplicates of a large command share their answer.
	answer := proto.CloneOf(pending.waitForAnswer(set))
	answer.LeaderNodeId = group.view.Load().leaderID
	return answer
}
