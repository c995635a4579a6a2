package router

import (
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// ReadIfLeader calls read with the local state machine under its read lock, if this node believes that it leads the group. No
// quorum confirms that, so it suits only values that never change. A follower is not read, since its disk may be stalled.
func (router *Router) ReadIfLeader(id sharding.GroupID, read func(statestore.StateMachine)) {
	if group, found := router.groups[id]; found && group.view.Load().leaderID == router.options.NodeID {
		// A replica that has stopped or is recovering does not call read.
		_ = router.options.Host.ReadLocal(uint32(id), read)
	}
}
