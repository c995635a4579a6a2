package router

import (
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// ReadIfLeader calls read with the local state machine under its read lock, if this node believes that it leads the group. No
// quorum confirms that, so it suits only values that never change. A follower is not read, since its disk may be stalled.
func (router *Router) ReadIfLeader(id sharding.GroupID, read func(statestore.StateMachine)) {
	if router.IsLeader(id) {
		router.ReadReplica(id, read)
	}
}

// IsLeader reports whether this node believes that it leads the group.
func (router *Router) IsLeader(id sharding.GroupID) bool {
	group, found := router.groups[id]
	return found && group.view.Load().leaderID == router.options.NodeID
}

// ReadReplica calls read with the local state machine under its read lock, unless this node has no recovered replica of the
// group. The state is committed, but may be stale or not yet archived, so no caller may see it.
func (router *Router) ReadReplica(id sharding.GroupID, read func(statestore.StateMachine)) {
	_ = router.options.Host.ReadLocal(uint32(id), read)
}
