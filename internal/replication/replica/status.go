package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// Role is what a replica currently does in its group.
type Role string

// The roles. A recovering replica, which includes one that is receiving a
// snapshot, does not vote or acknowledge. A removed one is not in the membership
// that it has applied, which includes one that is about to be added. A diverged one
// has stopped for good, because a majority of the voters has another state.
const (
	RoleRecovering Role = "recovering"
	RoleLearner    Role = "learner"
	RoleFollower   Role = "follower"
	RoleCandidate  Role = "candidate"
	RoleLeader     Role = "leader"
	RoleRemoved    Role = "removed"
	RoleDiverged   Role = "diverged"
)

// Leadership is a replica's belief about who leads its group. It is a hint: a
// deposed leader may not know yet.
type Leadership struct {
	// LeaderID is zero if no leader is known.
	LeaderID uint64
	Term     uint64
	// IsLeader is true if this replica leads and has applied every entry of
	// earlier terms.
	IsLeader bool
}

// Status describes a replica.
type Status struct {
	Leadership
	GroupID          uint32
	Role             Role
	Voters, Learners []uint64
	// Absent are the absent voters of the applied membership. Uncounted are the voters that the replica counts in no
	// quorum, which an unfinished change can add to those, and an excuse can remove.
	Absent, Uncounted []uint64
	// FirstIndex and LastIndex bound the retained log.
	FirstIndex, LastIndex                      uint64
	CommitIndex, AppliedIndex, CheckpointIndex uint64
	// Followers lists the other members in ascending order, on the leader only.
	Followers []FollowerStatus
	// AcknowledgementDelays has the time for which a leader has awaited each voter, itself included.
	AcknowledgementDelays map[uint64]time.Duration
	// AwaitedPeers lists the voters that a recovering replica has not heard from.
	AwaitedPeers []uint64
	// QuorumRoundTrip is the recent round trip to the nearest quorum.
	QuorumRoundTrip time.Duration
	Counters        Counters
}

// FollowerStatus is the leader's view of another member.
type FollowerStatus struct {
	NodeID     uint64
	MatchIndex uint64
	// LagEntryCount is the number of committed entries that the member has not
	// acknowledged.
	LagEntryCount uint64
	// IsActive is true if the member has recovered and answered within the last
	// election timeout.
	IsActive bool
}

// HasRecovered reports whether the recovery of this incarnation has finished, and its state may be read.
func (replica *Replica) HasRecovered() bool {
	return replica.recovery == nil && !replica.comparison.isDiverged
}

// GetAppliedIndex returns the index of the last applied entry.
func (replica *Replica) GetAppliedIndex() uint64 { return replica.applied.Index }

// GetLeadership returns the replica's belief about who leads.
func (replica *Replica) GetLeadership() Leadership {
	return Leadership{LeaderID: replica.softState.Lead, Term: replica.hardState.Term, IsLeader: replica.isReadyLeader()}
}

func (replica *Replica) getRole() Role {
	switch membership := replica.getAppliedMembership(); {
	case replica.comparison.isDiverged:
		return RoleDiverged
	case replica.node == nil:
		return RoleRecovering
	case replica.isLeader():
		return RoleLeader
	case !membership.HasMember(replica.nodeID):
		return RoleRemoved
	case !membership.HasVoter(replica.nodeID):
		return RoleLearner
	case replica.softState.RaftState == raft.StateFollower:
		return RoleFollower
	default:
		return RoleCandidate
	}
}

// GetStatus describes the replica.
func (replica *Replica) GetStatus() Status {
	membership := replica.getAppliedMembership()
	status := Status{
		Leadership:      replica.GetLeadership(),
		GroupID:         uint32(replica.group),
		Role:            replica.getRole(),
		Voters:          slices.Clone(membership.Voters),
		Learners:        slices.Clone(membership.Learners),
		Absent:          slices.Clone(membership.Absent),
		FirstIndex:      replica.retention.getDiskStart().Index + 1,
		LastIndex:       replica.log.getLast().Index,
		CommitIndex:     replica.hardState.CommitIndex,
		AppliedIndex:    replica.applied.Index,
		CheckpointIndex: replica.checkpoint.Position.Index,
		QuorumRoundTrip: replica.handover.roundTrip,
		Counters:        replica.counters,
	}
	if replica.recovery != nil && replica.receiver == nil {
		status.AwaitedPeers = replica.listAwaitedPeers()
	}
	for _, nodeID := range membership.Voters {
		if replica.node != nil && replica.isAbsent(nodeID) {
			status.Uncounted = append(status.Uncounted, nodeID)
		}
	}
	if recovery := replica.recovery; recovery != nil {
		status.Uncounted = slices.Clone(replica.listAbsentVoters(recovery.committed, recovery.committed))
	}
	if replica.isLeader() {
		status.AcknowledgementDelays = replica.measureAcknowledgementDelays()
		replica.node.WithProgress(func(nodeID uint64, _ raft.ProgressType, progress tracker.Progress) {
			if nodeID != replica.nodeID {
				status.Followers = append(status.Followers, FollowerStatus{
					NodeID:        nodeID,
					MatchIndex:    progress.Match,
					LagEntryCount: status.CommitIndex - min(progress.Match, status.CommitIndex),
					IsActive:      replica.isActive(nodeID),
				})
			}
		})
	}
	return status
}
