package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// ChangeKind is a kind of membership change.
type ChangeKind int

// The kinds of membership change. A node becomes a voter only as a learner.
const (
	AddLearner ChangeKind = iota
	PromoteLearner
	RemoveMember
)

// MaxNodeID is the highest node ID; Raft reserves zero and the values above.
const MaxNodeID = raft.LocalApplyThread - 1

type membershipChange struct {
	kind   ChangeKind
	nodeID uint64
	done   func(error)
}

func (change *membershipChange) isReflectedIn(membership wire.Membership) bool {
	switch change.kind {
	case AddLearner:
		return membership.HasMember(change.nodeID)
	case PromoteLearner:
		return membership.HasVoter(change.nodeID)
	default:
		return !membership.HasMember(change.nodeID) && membership.RemovedVoter != change.nodeID
	}
}

// ChangeMembership calls done exactly once, on the replica's thread: without an
// error when the change is applied, even if it already was. done must not
// call the replica.
func (replica *Replica) ChangeMembership(kind ChangeKind, nodeID uint64, done func(error)) {
	change := &membershipChange{kind: kind, nodeID: nodeID, done: done}
	if !replica.isLeader() {
		done(replica.newNotLeaderError())
		return
	}
	membership := replica.getAppliedMembership()
	if replica.isReadyLeader() && change.isReflectedIn(membership) && replica.log.getLatestMembership().Index == membership.Index {
		replica.confirmChange(change)
		return
	}
	if reason := replica.findRefusalReason(change, membership); reason != "" {
		done(fmt.Errorf("%w for node %d in group %d: %s", ErrMembershipChange, nodeID, replica.group, reason))
		return
	}
	changeType := raftpb.ConfChangeRemoveNode
	switch {
	case kind == AddLearner:
		changeType = raftpb.ConfChangeAddLearnerNode
		membership.Learners = mergeNodeIDs(membership.Learners, []uint64{nodeID})
	case kind == PromoteLearner:
		changeType = raftpb.ConfChangeAddNode
		membership.Voters = mergeNodeIDs(membership.Voters, []uint64{nodeID})
		membership.Learners = excludeNodeID(membership.Learners, nodeID)
	case nodeID == replica.nodeID:
		successorID := replica.findSuccessor().nodeID
		replica.startHandover(successorID)
		done(&NotLeaderError{GroupID: uint32(replica.group), LeaderID: successorID})
		return
	case membership.HasVoter(nodeID):
		membership.Voters, membership.RemovedVoter = excludeNodeID(membership.Voters, nodeID), nodeID
	default:
		membership.Learners = excludeNodeID(membership.Learners, nodeID)
	}
	replica.changes = append(replica.changes, change)
	replica.proposeMembership(changeType, nodeID, membership)
}

func (replica *Replica) findRefusalReason(change *membershipChange, membership wire.Membership) string {
	switch {
	case change.nodeID == 0 || change.nodeID > MaxNodeID:
		return fmt.Sprintf("a node ID must be between 1 and %d", MaxNodeID)
	case !replica.canProposeMembership() || membership.RemovedVoter != 0 || slices.Contains(membership.Absent, replica.nodeID):
		return "another change of membership or leadership is in progress"
	case change.kind == PromoteLearner && !slices.Contains(membership.Learners, change.nodeID):
		return "it is not a learner"
	case change.kind == PromoteLearner && !replica.isCaughtUp(change.nodeID, raft.ProgressTypeLearner):
		return "it has not caught up"
	case change.kind != RemoveMember || !membership.HasVoter(change.nodeID):
		return ""
	case change.nodeID == replica.nodeID && replica.findSuccessor() == nil:
		return "it leads, and no other voter has caught up"
	}
	remainingVoters := excludeNodeID(membership.Voters, change.nodeID)
	activeCount := 0
	for _, nodeID := range excludeNodeID(membership.ListPresentVoters(), change.nodeID) {
		if nodeID == replica.nodeID || replica.isActive(nodeID) {
			activeCount++
		}
	}
	if activeCount <= len(remainingVoters)/2 {
		return fmt.Sprintf("only %d of the remaining voters %v are active", activeCount, remainingVoters)
	}
	return ""
}

func (replica *Replica) canProposeMembership() bool {
	return replica.isReadyLeader() && replica.log.getLatestMembership().Index <= replica.applied.Index && !replica.isHandingOver()
}

func (replica *Replica) proposeMembership(changeType raftpb.ConfChangeType, nodeID uint64, membership wire.Membership) {
	membership.Index, replica.pendingAbsence = replica.log.getLast().Index+1, pendingAbsence{}
	requireSuccess(replica.node.ProposeConfChange(&raftpb.ConfChange{
		Type: changeType.Enum(), NodeId: new(nodeID), Context: wire.AppendMembership(nil, membership),
	}))
	replica.processReady()
}

// flushMembership finishes the removal of a voter with an entry that the
// remaining voters commit. A node cannot win an election without that entry,
// and receives it only together with the commit of its own removal.
func (replica *Replica) flushMembership() {
	if membership := replica.getAppliedMembership(); membership.RemovedVoter != 0 && replica.canProposeMembership() {
		membership.Absent, membership.RemovedVoter = excludeNodeID(membership.Absent, membership.RemovedVoter), 0
		replica.proposeMembership(raftpb.ConfChangeUpdateNode, raft.None, membership)
	}
}

func (replica *Replica) applyMembershipChange(entry *raftpb.Entry) {
	change, membership := decodeMembershipChange(entry)
	replica.logger.Info("membership changed", "index", membership.Index, "voters", membership.Voters, "learners", membership.Learners,
		"absent", membership.Absent)
	if replica.node != nil {
		replica.node.ApplyConfChange(change)
	}
	replica.reads.requeueReads()
	replica.changes = slices.DeleteFunc(replica.changes, func(change *membershipChange) bool {
		isReflected := change.isReflectedIn(membership)
		if isReflected {
			replica.confirmChange(change)
		}
		return isReflected
	})
}

// confirmChange reports an applied change after one more entry, with which a
// quorum saves a commit index that covers the change. If the caller could delete
// a removed replica sooner, a recovery after a power loss would wait for it.
func (replica *Replica) confirmChange(change *membershipChange) {
	replica.proposals.add(proposal{kind: proposalEmpty, done: func(outcome Outcome) {
		if outcome.Err != nil {
			outcome.Err = replica.newOutcomeUnknownError()
		}
		change.done(outcome.Err)
	}})
}

func (replica *Replica) failMembershipChanges() {
	for _, change := range replica.changes {
		change.done(replica.newOutcomeUnknownError())
	}
	replica.changes = nil
}
