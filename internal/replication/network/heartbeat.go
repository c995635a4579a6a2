package network

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// Load is what a node tells its peers for their choice of leaders.
type Load struct {
	SpreadLevel int
	// IsCatchingUp is true while any of the node's replicas is catching up.
	IsCatchingUp bool
	// StealPercent is the part of the CPU time that the node's machine asks for and does not get.
	StealPercent int
	// IsImpaired is true while the node could not answer calls as a leader, although it replicates.
	IsImpaired bool
	// RequestedBytes is set while an impaired node leads. A peer that can store so many bytes becomes its substitute.
	RequestedBytes int
	IsSubstitute   bool
}

// catchUpLifetime is how long a peer's frameCatchingUp counts.
const catchUpLifetime = 3 * PingInterval

// stealLifetime is how long a peer's frameSteal counts. A peer without steal time sends none.
const stealLifetime = 2 * time.Second

// impairmentLifetime is how long a peer's frameImpaired or frameSubstitute counts.
const impairmentLifetime = 2 * time.Second

// spreadLevelLifetime is how long a peer's frameSpreadLevel counts. A peer at level zero sends none.
const spreadLevelLifetime = 2 * time.Second

func isHeartbeat(message *wire.Message) bool {
	body, _ := message.Body.(*raftpb.Message)
	return body.GetType() == raftpb.MsgHeartbeat || body.GetType() == raftpb.MsgHeartbeatResp
}

// enqueueHeartbeat adds message to the queue's one frameHeartbeats, and reports whether it had to create that.
func (sender *sender) enqueueHeartbeat(message *wire.Message) (isNewFrame bool) {
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	if sender.queuedBytes >= sender.maxQueuedBytes {
		return false
	}
	index := sender.heartbeatIndex
	if isNewFrame = index >= len(sender.queue) || sender.queue[index].kind != frameHeartbeats; isNewFrame {
		index, sender.queue = len(sender.queue), append(sender.queue, frame{kind: frameHeartbeats})
	}
	sender.heartbeatIndex, sender.queue[index].heartbeats = index, append(sender.queue[index].heartbeats, message)
	sender.queuedBytes += message.EstimateSize()
	return isNewFrame
}

func (network *Network) recordSpreadLevel(nodeID uint64, level int) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	if peer := network.peers[nodeID]; peer != nil {
		peer.spreadLevel, peer.spreadEndTime = level, time.Now().Add(spreadLevelLifetime)
	}
}

func (network *Network) recordCatchUp(nodeID uint64) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	if peer := network.peers[nodeID]; peer != nil {
		peer.catchUpEndTime = time.Now().Add(catchUpLifetime)
	}
}

// IsCatchingUp reports whether nodeID has recently passed [Load.IsCatchingUp] to [Network.SendPings].
func (network *Network) IsCatchingUp(nodeID uint64) bool {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	peer := network.peers[nodeID]
	return peer != nil && time.Now().Before(peer.catchUpEndTime)
}

func (network *Network) recordSteal(nodeID uint64, percent int) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	if peer := network.peers[nodeID]; peer != nil {
		peer.stealPercent, peer.stealEndTime = percent, time.Now().Add(stealLifetime)
	}
}

// GetStealPercent returns the [Load.StealPercent] that nodeID has recently passed to [Network.SendPings], or zero.
func (network *Network) GetStealPercent(nodeID uint64) int {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	if peer := network.peers[nodeID]; peer != nil && time.Now().Before(peer.stealEndTime) {
		return peer.stealPercent
	}
	return 0
}

func (network *Network) recordImpairment(nodeID uint64, requestedBytes int) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	if peer := network.peers[nodeID]; peer != nil {
		peer.impairmentEndTime, peer.requestedBytes = time.Now().Add(impairmentLifetime), requestedBytes
	}
}

// IsImpaired reports whether nodeID has recently passed [Load.IsImpaired] to [Network.SendPings].
func (network *Network) IsImpaired(nodeID uint64) bool {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	return network.peers[nodeID].isImpaired()
}

// GetRequestedBytes returns the highest [Load.RequestedBytes] of any impaired peer, or zero.
func (network *Network) GetRequestedBytes() (sizeBytes int) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	for _, peer := range network.peers {
		if peer.isImpaired() {
			sizeBytes = max(sizeBytes, peer.requestedBytes)
		}
	}
	return sizeBytes
}

func (network *Network) recordSubstitute(nodeID uint64) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	if peer := network.peers[nodeID]; peer != nil {
		peer.substituteEndTime = time.Now().Add(impairmentLifetime)
	}
}

// IsSubstitute reports whether nodeID has recently passed [Load.IsSubstitute] to [Network.SendPings].
func (network *Network) IsSubstitute(nodeID uint64) bool {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	peer := network.peers[nodeID]
	return peer != nil && !peer.isImpaired() && time.Now().Before(peer.substituteEndTime)
}

func (peer *peer) isImpaired() bool { return peer != nil && time.Now().Before(peer.impairmentEndTime) }

func (peer *peer) getSpreadLevel() int {
	if peer == nil || peer.spreadLevel == 0 || time.Now().After(peer.spreadEndTime) {
		return 0
	}
	return peer.spreadLevel
}

// GetSpreadLevel returns the level that nodeID has recently passed to [Network.SendPings], or zero.
func (network *Network) GetSpreadLevel(nodeID uint64) int {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	return network.peers[nodeID].getSpreadLevel()
}

// GetHighestSpreadLevel returns the highest result of [Network.GetSpreadLevel] for any peer.
func (network *Network) GetHighestSpreadLevel() (level int) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	for _, peer := range network.peers {
		level = max(level, peer.getSpreadLevel())
	}
	return level
}

// hasVersion reports whether every peer can read the frames of a cluster version.
func (network *Network) hasVersion(version uint32) bool {
	return network.config.GetClusterVersion != nil && network.config.GetClusterVersion() >= version
}
