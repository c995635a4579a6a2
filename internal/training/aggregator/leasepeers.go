package aggregator

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

const (
	// peerConnectionLifetime keeps a middlebox from dropping the idle connection to a peer.
	peerConnectionLifetime = 20 * time.Second
	// The delay between two dials of a peer doubles from the first to the second, until one succeeds.
	minPeerDialDelay, maxPeerDialDelay = 20 * time.Millisecond, time.Second
	// peerRetention is how long a peer is watched after the last renewal that listed it. It spans an election.
	peerRetention = 30 * time.Second
	// idleRequest is answered by the HTTP server itself. A connection without any request would delay its shutdown.
	idleRequest = "OPTIONS * HTTP/1.1\r\nHost: aggregator\r\n\r\n"
)

// peerWatcher notices that another aggregator's process has exited, so that its leases end long before they would expire.
//
// A peer counts as stopped if it has accepted a connection, and its address now refuses one. Silence proves nothing, and
// neither does a peer that was never reachable; their leases expire. A wrong verdict costs nothing, because the decision
// group waits for the peer's next renewal.
//
// Aggregators watch each other, and the ledger does not, because a site's leader and aggregators fail together, and a new
// leader has no connection that it could have seen close. It is safe for concurrent use.
type peerWatcher struct {
	dial    func(context.Context, *pomonav1.LeasePeer) (net.Conn, error)
	watches sync.WaitGroup

	mutex              sync.Mutex // guards the fields below, and those of each watchedPeer
	peersByIncarnation map[uint64]*watchedPeer
	// stopped is closed and replaced whenever a peer stops.
	stopped chan struct{}
}

type watchedPeer struct {
	listedTime time.Time
	// stopTime is zero unless the peer counts as stopped.
	stopTime time.Time
}

func newPeerWatcher(dialer *transport.Dialer) *peerWatcher {
	return &peerWatcher{
		dial: func(ctx context.Context, peer *pomonav1.LeasePeer) (net.Conn, error) {
			return dialer.DialTLS(ctx, peer.GetAddress(), transport.Peer{Role: identity.RoleAggregator, Name: peer.GetName()})
		},
		peersByIncarnation: map[uint64]*watchedPeer{},
		stopped:            make(chan struct{}),
	}
}

// watchPeers watches each of peers until ctx ends, or no call has listed it for peerRetention.
func (watcher *peerWatcher) watchPeers(ctx context.Context, peers []*pomonav1.LeasePeer) {
	watcher.mutex.Lock()
	defer watcher.mutex.Unlock()
	for _, peer := range peers {
		watched := watcher.peersByIncarnation[peer.GetIncarnation()]
		if watched == nil {
			watched = &watchedPeer{}
			watcher.peersByIncarnation[peer.GetIncarnation()] = watched
			watcher.watches.Go(func() { watcher.watchPeer(ctx, peer, watched) })
		}
		watched.listedTime = time.Now()
	}
}

// listStopped returns the incarnations of those of peers that stopped after sinceTime, and a channel that is closed when
// another peer stops.
func (watcher *peerWatcher) listStopped(peers []*pomonav1.LeasePeer, sinceTime time.Time) (incarnations []uint64, _ <-chan struct{}) {
	watcher.mutex.Lock()
	defer watcher.mutex.Unlock()
	for _, peer := range peers {
		if watched := watcher.peersByIncarnation[peer.GetIncarnation()]; watched != nil && watched.stopTime.After(sinceTime) {
			incarnations = append(incarnations, peer.GetIncarnation())
		}
	}
	return incarnations, watcher.stopped
}

func (watcher *peerWatcher) watchPeer(ctx context.Context, peer *pomonav1.LeasePeer, watched *watchedPeer) {
	wasConnected := false
	for delay := minPeerDialDelay; watcher.retainPeer(peer, watched); delay = min(2*delay, maxPeerDialDelay) {
		nextDialTime := time.Now().Add(delay)
		conn, err := watcher.dial(ctx, peer)
		switch {
		case err == nil:
			wasConnected, delay = true, minPeerDialDelay
			// The refusal may have come from a proxy that was restarting.
			watcher.setStopTime(watched, time.Time{})
			waitForClose(ctx, conn)
		case wasConnected && ctx.Err() == nil && errors.Is(err, syscall.ECONNREFUSED):
			slog.Warn("another aggregator refuses connections, so its leases end unless it renews them", "aggregator", peer.GetName(), "error", err)
			wasConnected = false
			watcher.setStopTime(watched, time.Now())
		}
		if transport.Sleep(ctx, time.Until(nextDialTime)) != nil || ctx.Err() != nil {
			return
		}
	}
}

// retainPeer forgets a peer that is no longer listed, and reports whether it is still watched.
func (watcher *peerWatcher) retainPeer(peer *pomonav1.LeasePeer, watched *watchedPeer) bool {
	watcher.mutex.Lock()
	defer watcher.mutex.Unlock()
	isRetained := time.Since(watched.listedTime) < peerRetention
	if !isRetained {
		delete(watcher.peersByIncarnation, peer.GetIncarnation())
	}
	return isRetained
}

func (watcher *peerWatcher) setStopTime(watched *watchedPeer, stopTime time.Time) {
	watcher.mutex.Lock()
	defer watcher.mutex.Unlock()
	if watched.stopTime = stopTime; !stopTime.IsZero() {
		close(watcher.stopped)
		watcher.stopped = make(chan struct{})
	}
}

// waitForClose closes conn once the peer has, ctx has ended, or peerConnectionLifetime has passed.
func waitForClose(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now()) })()
	if conn.SetDeadline(time.Now().Add(peerConnectionLifetime)) != nil || ctx.Err() != nil {
		return
	}
	if _, err := io.WriteString(conn, idleRequest); err == nil {
		_, _ = io.Copy(io.Discard, conn)
	}
}
