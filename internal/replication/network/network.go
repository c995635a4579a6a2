// Package network carries replication messages between nodes.
//
// A node sends to each peer on up to three connections, which all groups share:
// one for heartbeats and other small messages, one for large appends and one for
// snapshots. Each starts as an HTTP/1.1 upgrade. After that, the dialing side
// sends frames (frame.go), and the other side only a byte now and then to show
// that it is reading.
//
// Sending never blocks. A message is dropped if its queue is full or its
// connection fails, and the replicas retransmit.
package network

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// Path is the URL path of the upgrade.
const Path = "/raft"

const (
	// PingInterval is how often [Network.SendPings] must be called.
	PingInterval = 100 * time.Millisecond
	// idleTimeout is how long an unused peer or connection is kept.
	idleTimeout = time.Minute
	// usualSenderCount sizes a list that then needs no allocation.
	usualSenderCount = 16
)

// Config configures a [Network].
type Config struct {
	NodeID           uint64
	DeploymentID     string
	ResolveAddress   func(nodeID uint64) (address string, found bool)
	Dial             func(ctx context.Context, nodeID uint64, address string) (net.Conn, error)
	AuthenticatePeer func(request *http.Request) (nodeID uint64, err error)
	// AddHeaders, unless it is nil, extends the header of each upgrade request.
	AddHeaders func(header http.Header)
	// GetClusterVersion returns a version that every node supports. If it is nil, only the frames of version 3 are sent.
	GetClusterVersion func() uint32
	// Deliver receives the messages that have arrived together, and owns the slice. Their connection is not read until it returns.
	Deliver func(messages []*wire.Message)
	Logger  *slog.Logger
}

// Network is a node's set of connections. It is safe for concurrent use.
type Network struct {
	config Config
	// startTime is the origin of ping timestamps.
	startTime  time.Time
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// sentMessageCount counts messages, pings and pongs.
	sentMessageCount atomic.Uint64

	unflushedMutex sync.Mutex // guards unflushed
	// unflushed has the senders that Send has used since the last Flush.
	unflushed []*sender

	// mutex guards peers and inboundCounts, and orders additions to goroutines before Close.
	mutex sync.Mutex
	peers map[uint64]*peer
	// inboundCounts counts the open connections that each node has dialed.
	inboundCounts map[uint64]int
}

type peer struct {
	control, bulk, snapshot *sender
	cancel                  context.CancelFunc
	roundTrip               *latencyEstimator
	// idlePingCount counts the pings since the peer was last used. It is guarded by the network's mutex.
	idlePingCount int
	// spreadLevel counts until spreadEndTime, and the peer is catching up until catchUpEndTime. The network's mutex guards them.
	spreadLevel                   int
	spreadEndTime, catchUpEndTime time.Time
	// stealPercent counts until stealEndTime. The network's mutex guards both.
	stealPercent int
	stealEndTime time.Time
	// requestedBytes counts until impairmentEndTime. The network's mutex guards these three.
	requestedBytes                       int
	impairmentEndTime, substituteEndTime time.Time
}

// New returns a network that dials peers on demand.
func New(config Config) *Network {
	network := &Network{config: config, startTime: time.Now(), peers: map[uint64]*peer{}, inboundCounts: map[uint64]int{}}
	network.ctx, network.cancel = context.WithCancel(context.Background())
	return network
}

// Close closes every connection. Deliver is not called after it returns.
func (network *Network) Close() {
	network.mutex.Lock()
	network.cancel()
	network.mutex.Unlock()
	network.goroutines.Wait()
}

func (network *Network) getPeer(nodeID uint64) *peer {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	found := network.peers[nodeID]
	if found == nil {
		ctx, cancel := context.WithCancel(network.ctx)
		startSender := func(maxQueuedBytes int, redialsAtOnce bool) *sender {
			sender := newSender(&network.config, nodeID, maxQueuedBytes)
			sender.redialsAtOnce = redialsAtOnce
			if ctx.Err() == nil {
				network.goroutines.Go(func() { sender.run(ctx) })
			}
			return sender
		}
		found = &peer{
			control: startSender(16<<20, true), bulk: startSender(128<<20, false), snapshot: startSender(64<<20, false),
			cancel: cancel, roundTrip: newLatencyEstimator(time.Now()),
		}
		network.peers[nodeID] = found
	}
	found.idlePingCount = 0
	return found
}

// Send queues message for message.To, until the next Flush.
func (network *Network) Send(message *wire.Message) {
	peer := network.getPeer(message.To)
	sender := peer.control
	if message.IsTransfer() {
		sender = peer.snapshot
	} else if message.IsBulk {
		sender = peer.bulk
	}
	if !isHeartbeat(message) || !network.hasVersion(clusterversion.Fourth) {
		network.enqueueFrame(sender, frame{kind: frameMessage, message: message})
	} else if sender.enqueueHeartbeat(message) {
		network.sentMessageCount.Add(1)
		network.addUnflushed(sender)
	}
}

func (network *Network) enqueueFrame(sender *sender, frame frame) {
	network.sentMessageCount.Add(1)
	sender.enqueue(frame)
	network.addUnflushed(sender)
}

func (network *Network) addUnflushed(sender *sender) {
	network.unflushedMutex.Lock()
	defer network.unflushedMutex.Unlock()
	if !slices.Contains(network.unflushed, sender) {
		network.unflushed = append(network.unflushed, sender)
	}
}

// Flush starts to write the queued messages.
func (network *Network) Flush() {
	network.unflushedMutex.Lock()
	senders := append(make([]*sender, 0, usualSenderCount), network.unflushed...)
	network.unflushed = network.unflushed[:0]
	network.unflushedMutex.Unlock()
	for _, sender := range senders {
		sender.flush()
	}
}

// GetRoundTrip returns the recent round trip time to nodeID, which grows while
// the node does not answer.
func (network *Network) GetRoundTrip(nodeID uint64) time.Duration {
	return network.getPeer(nodeID).roundTrip.getEstimate(time.Now())
}

// IsStopped reports whether the process of nodeID appears to have ended: it has no connection to this node, and the last
// dial was refused. A silent node is not stopped, and neither is one whose connection was only reset, or blocked in one direction.
func (network *Network) IsStopped(nodeID uint64) bool {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	peer := network.peers[nodeID]
	return peer != nil && peer.control.isRefused.Load() && network.inboundCounts[nodeID] == 0
}

func (network *Network) addInboundCount(nodeID uint64, count int) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	if network.inboundCounts[nodeID] += count; network.inboundCounts[nodeID] == 0 {
		delete(network.inboundCounts, nodeID)
	}
}

// GetSentMessageCount returns the number of messages, pings and pongs that have been queued.
func (network *Network) GetSentMessageCount() uint64 { return network.sentMessageCount.Load() }

// SendPings queues a ping for each peer until the next Flush, so that it shares the write of the heartbeats. It also tells
// the peers this node's load.
func (network *Network) SendPings(load Load) {
	sendsLevel, sendsLoad := network.hasVersion(clusterversion.Fourth), network.hasVersion(clusterversion.Fifth)
	network.mutex.Lock()
	defer network.mutex.Unlock()
	for nodeID, peer := range network.peers {
		if peer.idlePingCount++; peer.idlePingCount > int(idleTimeout/PingInterval) {
			peer.cancel()
			delete(network.peers, nodeID)
			continue
		}
		network.enqueueFrame(peer.control, frame{kind: framePing, timestamp: time.Since(network.startTime)})
		if sendsLevel && load.SpreadLevel > 0 {
			network.enqueueFrame(peer.control, frame{kind: frameSpreadLevel, spreadLevel: load.SpreadLevel})
		}
		if sendsLoad && load.IsCatchingUp {
			network.enqueueFrame(peer.control, frame{kind: frameCatchingUp})
		}
		if sendsLoad && load.IsImpaired {
			network.enqueueFrame(peer.control, frame{kind: frameImpaired, requestedBytes: min(load.RequestedBytes, maxFrameBytes)})
		} else if sendsLoad && load.IsSubstitute {
			network.enqueueFrame(peer.control, frame{kind: frameSubstitute})
		}
		if sendsLoad && load.StealPercent > 0 {
			network.enqueueFrame(peer.control, frame{kind: frameSteal, stealPercent: load.StealPercent})
		}
	}
}

// handlePing answers a ping or records a pong. Neither counts as a use of the
// peer, so two nodes that no longer share a group stop pinging.
func (network *Network) handlePing(from uint64, received frame) {
	network.mutex.Lock()
	peer := network.peers[from]
	network.mutex.Unlock()
	if peer == nil {
		return
	}
	if received.kind == framePing {
		network.sentMessageCount.Add(1)
		peer.control.enqueue(frame{kind: framePong, timestamp: received.timestamp})
		peer.control.flush()
	} else if roundTrip := time.Since(network.startTime) - received.timestamp; roundTrip >= 0 {
		peer.roundTrip.addSample(time.Now(), roundTrip)
	}
}
