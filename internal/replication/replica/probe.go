package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// sendAppend sends a MsgApp, without its entries if it repeats a probe.
//
// While Raft probes a follower, after an election or a lost message, it repeats the whole append at
// every heartbeat response. Heartbeats have their own connection, so copies of a large entry would be
// queued faster than they are sent, and displace every other group's entries. The acknowledgement of
// an empty append also ends the probing, and Raft then sends whatever the follower lacks.
func (replica *Replica) sendAppend(message *raftpb.Message) {
	follower := replica.getPeer(message.GetTo())
	position := wire.Position{Index: message.GetIndex(), Term: message.GetTerm()}
	if len(message.GetEntries()) > 0 {
		if position == follower.lastAppend && replica.isProbing(follower.nodeID) {
			message.Entries = nil
		}
		follower.lastAppend = position
	}
	replica.send(follower.nodeID, message)
}

func (replica *Replica) isProbing(followerID uint64) (isProbing bool) {
	replica.node.WithProgress(func(nodeID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if nodeID == followerID {
			isProbing = progress.State == tracker.StateProbe
		}
	})
	return isProbing
}
