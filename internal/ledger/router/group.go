package router

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

const (
	// downDelay exceeds the usual time of an election, so that calls wait for one.
	downDelay = 3 * time.Second
	// probeInterval separates two probe calls to one member.
	probeInterval = 100 * time.Millisecond
	probeTimeout  = 5 * time.Second
)

// view is an immutable belief about a group.
type view struct {
	// leaderID is zero if no leader is known.
	leaderID uint64
	// proxyID is zero, or the node that forwards calls to a leader that this node cannot reach.
	proxyID uint64
	isDown  bool
	// ctx ends when the view is replaced.
	ctx    context.Context
	cancel context.CancelFunc
}

// group tracks the leader and the health of one Raft group.
type group struct {
	router *Router
	id     sharding.GroupID

	// mutex serializes the writers of view.
	mutex     sync.Mutex
	view      atomic.Pointer[view]
	isProbing atomic.Bool
	// enteredVersion is a version that the group has committed to, or zero.
	enteredVersion atomic.Uint32

	largeProposals proposalSet
}

func newGroup(router *Router, id sharding.GroupID) *group {
	group := &group{router: router, id: id}
	group.view.Store(group.newView(view{}))
	return group
}

func (group *group) newView(next view) *view {
	next.ctx, next.cancel = context.WithCancel(group.router.ctx)
	context.AfterFunc(next.ctx, group.router.forwarder.endCanceledCalls)
	return &next
}

// setView replaces the view, if it is expected or expected is nil.
func (group *group) setView(expected *view, next view) {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	current := group.view.Load()
	isSame := current.leaderID == next.leaderID && current.proxyID == next.proxyID && current.isDown == next.isDown
	if isSame || expected != nil && expected != current {
		return
	}
	group.view.Store(group.newView(next))
	current.cancel()
	switch logger := group.router.options.Logger; {
	case next.isDown:
		logger.Warn("group has no reachable leader", "group", group.id)
	case next.proxyID != 0:
		logger.Warn("group's leader is reachable only through another node", "group", group.id, "leader", next.leaderID, "proxy", next.proxyID)
	case current.isDown, current.proxyID != 0 && next.leaderID != 0:
		logger.Info("group is reachable again", "group", group.id, "leader", next.leaderID)
	}
}

// replaceLeader handles a failed call to the leader of failed. suggestedID is the
// leader that the node named, or zero.
func (group *group) replaceLeader(failed *view, suggestedID uint64) {
	if suggestedID == failed.leaderID || failed.proxyID != 0 {
		suggestedID = 0
	}
	group.setView(failed, view{leaderID: suggestedID})
}

// followLocalReplica adopts each leader that this node's replica learns of.
func (group *group) followLocalReplica() {
	for {
		leadership, changed, err := group.router.options.Host.WatchLeadership(uint32(group.id))
		if err != nil {
			return
		}
		if leadership.LeaderID != 0 {
			group.setView(nil, view{leaderID: leadership.LeaderID})
		}
		select {
		case <-changed:
		case <-group.router.ctx.Done():
			return
		}
	}
}

func (group *group) startProbe() {
	if group.isProbing.CompareAndSwap(false, true) {
		go group.probeMembers()
	}
}

// probeMembers calls every member until one proves that it leads. Meanwhile, calls use a proxy if one works.
func (group *group) probeMembers() {
	ctx, cancel := context.WithCancel(group.router.ctx)
	defer cancel()
	leaders := make(chan uint64, 1)
	isProbed := map[uint64]bool{}
	probeNewMembers := func() (placementChanged <-chan struct{}) {
		current, placementChanged := group.router.options.Placements.WatchPlacement()
		for _, nodeID := range placement.ListHosts(placement.FindGroup(current, uint32(group.id))) {
			if !isProbed[nodeID] {
				isProbed[nodeID] = true
				go group.probeUntilLeader(ctx, nodeID, leaders)
			}
		}
		return placementChanged
	}
	placementChanged := probeNewMembers()
	proxiedViews := make(chan view)
	go group.probeProxies(ctx, proxiedViews)
	// A ticker, because the local replica may name a leader that calls cannot reach.
	downTicker := time.NewTicker(downDelay)
	defer downTicker.Stop()
	for {
		select {
		case leaderID := <-leaders:
			// In this order, a call that fails in the new view can start another probe.
			group.isProbing.Store(false)
			group.setView(nil, view{leaderID: leaderID})
			return
		case proxied := <-proxiedViews:
			group.setView(nil, proxied)
			downTicker.Reset(downDelay)
		case <-placementChanged:
			placementChanged = probeNewMembers()
		case <-downTicker.C:
			group.setView(nil, view{isDown: true})
		case <-ctx.Done():
			return
		}
	}
}

func (group *group) probeUntilLeader(ctx context.Context, nodeID uint64, leaders chan<- uint64) {
	for !group.probeMember(ctx, nodeID) {
		if transport.Sleep(ctx, probeInterval) != nil {
			return
		}
	}
	select {
	case leaders <- nodeID:
	case <-ctx.Done():
	}
}

func (group *group) probeMember(ctx context.Context, nodeID uint64) (isLeader bool) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return group.router.callNode(ctx, nodeID, group.id, &peerv1.Call{Kind: peerv1.CallKind_CALL_KIND_PROBE}).Error == nil
}
