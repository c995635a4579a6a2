package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// minBulkBytes is the size from which an append would delay the small messages behind it.
const minBulkBytes = 32 << 10

// appendState describes the appends that this replica has sent to one follower.
type appendState struct {
	// lastStart has the leader's term and the preceding index of the last append with entries.
	lastStart wire.Position
	lastTick  int64
	// isAccepting is true if the follower accepted the last append that it answered.
	isAccepting bool
	// lastBulkIndex ends the last append on the bulk connection, until the follower has answered it.
	// Meanwhile, small appends take that connection too, so that they stay in order.
	lastBulkIndex uint64

	// isDeferring is false for a prompt follower (prompt.go), which latencyStep helps to choose.
	isDeferring bool
	latencyStep time.Duration
	// deferred is nil, or the union of the appends that have not been sent, whose entries have deferredBytes.
	deferred      *raftpb.Message
	deferredBytes int
}

func (replica *Replica) noteAppendResponse(response *raftpb.Message) {
	appends := &replica.getPeer(response.GetFrom()).appends
	if appends.isAccepting = !response.GetReject(); response.GetIndex() >= appends.lastBulkIndex {
		appends.lastBulkIndex = 0
	}
}

// sendAppend sends a MsgApp, without its entries if it repeats a probe.
//
// While Raft probes a follower, after an election or a lost message, it repeats the whole append at
// every heartbeat response. Heartbeats have their own connection, so copies of a large entry would be
// queued faster than they are sent, and displace every other group's entries. The acknowledgement of
// an empty append also ends the probing, and Raft then sends whatever the follower lacks.
//
// Raft also sends an empty append after every commit, which would double the number of messages. No call waits
// for a follower to learn of a commit, and the next append or heartbeat tells it. So an empty append is
// dropped if another append has left in the same tick. Raft repeats those that detect a lost message.
func (replica *Replica) sendAppend(message *raftpb.Message) {
	follower, entries, dataBytes := replica.getPeer(message.GetTo()), message.GetEntries(), 0
	for _, entry := range entries {
		dataBytes += len(entry.GetData())
	}
	if replica.deferAppend(follower, message, dataBytes) {
		return
	}
	appends, start := &follower.appends, wire.Position{Index: message.GetIndex(), Term: message.GetTerm()}
	switch {
	case len(entries) == 0:
		if appends.isAccepting && appends.lastTick == replica.tickCount {
			return
		}
	case start == appends.lastStart && replica.isProbing(message.GetTo()):
		message.Entries = nil
	default:
		if appends.lastStart = start; dataBytes >= minBulkBytes || appends.lastBulkIndex != 0 {
			appends.lastBulkIndex = start.Index + uint64(len(entries))
		}
	}
	appends.lastTick = replica.tickCount
	replica.send(message.GetTo(), message)
}

func (replica *Replica) isProbing(followerID uint64) (isProbing bool) {
	replica.node.WithProgress(func(nodeID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if nodeID == followerID {
			isProbing = progress.State == tracker.StateProbe
		}
	})
	return isProbing
}
