package simulation

import (
	"fmt"
	"slices"

	"github.com/pomona-consortium/pomona/internal/replication/replica"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// group is the operator's and the checker's view of one Raft group.
type group struct {
	simulation      *Simulation
	id              uint32
	checker         *checker
	preferredLeader uint64
	// placement holds the members, with the node that a move is adding.
	// removedHosts still run a replica that is no longer a member.
	placement, removedHosts []uint64
	// pastPlacements includes the current one.
	pastPlacements [][]uint64
	// isImpaired marks the nodes that lack data they once had, and have not
	// recovered since.
	isImpaired map[uint64]bool
	// lastRecovered has each node's latest incarnation that has recovered.
	lastRecovered map[uint64]*simulatedReplica
	// move is nil unless a replica is being moved.
	move          *move
	leadersByTerm map[uint64]uint64
	// reached holds the highest applied index and the highest term with a leader.
	reached wire.Position
	// hashIndex is the first committed hash entry of the convergence check.
	hashIndex uint64
}

func (simulation *Simulation) createGroups() {
	for index, open := range simulation.config.Groups {
		group := &group{simulation: simulation, id: uint32(index), isImpaired: map[uint64]bool{}, leadersByTerm: map[uint64]uint64{}}
		group.lastRecovered = map[uint64]*simulatedReplica{}
		group.checker = newChecker(simulation, group.id, open)
		hostCount := len(simulation.nodes)
		if simulation.config.Stall != nil {
			hostCount = simulation.voterCount
		}
		for _, nodeIndex := range simulation.Random.Perm(hostCount)[:simulation.voterCount] {
			group.placement = append(group.placement, simulation.nodes[nodeIndex].id)
		}
		group.pastPlacements = [][]uint64{group.placement}
		group.preferredLeader = drawElement(simulation, []uint64{0, group.placement[0]})
		for _, nodeID := range group.placement {
			node := simulation.getNode(nodeID)
			node.openEngine()
			if err := node.engine.InitGroups(map[uint32][]uint64{group.id: group.placement}); err != nil {
				simulation.Fail(err)
			}
		}
		simulation.groups = append(simulation.groups, group)
		if simulation.config.Stall == nil {
			group.startOperator()
		}
	}
}

func (group *group) hasHost(nodeID uint64) bool {
	return slices.Contains(group.placement, nodeID) || slices.Contains(group.removedHosts, nodeID)
}

// canImpair reports whether the impaired nodes, with nodeID, are a minority of
// every placement. Past ones count, since a stale replica may know only those.
func (group *group) canImpair(nodeID uint64) bool {
	for _, placement := range group.pastPlacements {
		impairedCount := 0
		for _, memberID := range placement {
			if memberID == nodeID || group.isImpaired[memberID] || group.simulation.getNode(memberID).isDestroyed {
				impairedCount++
			}
		}
		if impairedCount > group.simulation.voterCount/2 {
			return false
		}
	}
	return true
}

func (group *group) listReplicas() []*simulatedReplica {
	var replicas []*simulatedReplica
	for _, node := range group.simulation.nodes {
		if running := node.getReplica(group.id); running != nil {
			replicas = append(replicas, running)
		}
	}
	return replicas
}

// listLeaders returns the replicas that believe they lead.
func (group *group) listLeaders() []*simulatedReplica {
	return slices.DeleteFunc(group.listReplicas(), func(running *simulatedReplica) bool {
		return running.core.GetLeadership().LeaderID != running.node.id
	})
}

// observeReplica runs after each event of a replica.
func (group *group) observeReplica(observed *simulatedReplica) {
	nodeID, leadership := observed.node.id, observed.core.GetLeadership()
	if observed.core.HasRecovered() && !observed.hasRecovered {
		observed.hasRecovered = true
		delete(group.isImpaired, nodeID)
		group.checkRecovery(observed)
	}
	group.reached.Index = max(group.reached.Index, observed.core.GetAppliedIndex())
	if leadership.LeaderID != nodeID {
		return
	}
	if otherID, found := group.leadersByTerm[leadership.Term]; !found {
		group.leadersByTerm[leadership.Term] = nodeID
		group.reached.Term = max(group.reached.Term, leadership.Term)
		group.simulation.IncrementCounter("election")
		group.checkElection(observed)
	} else if otherID != nodeID {
		group.simulation.Fail(fmt.Errorf("group %d: nodes %d and %d both led term %d", group.id, otherID, nodeID, leadership.Term))
	}
}

// checkRecovery finds an incomplete recovery at once. Its effects would need
// several more faults to show.
func (group *group) checkRecovery(recovered *simulatedReplica) {
	nodeID, status := recovered.node.id, recovered.core.GetStatus()
	if status.Counters.BootRecoveries > 0 {
		// A boot record shows only that the replica has lost nothing of its own.
		promised := group.lastRecovered[nodeID].promised
		if (wire.Position{Index: status.LastIndex, Term: status.Term}).IsBefore(promised) {
			group.simulation.Fail(fmt.Errorf("group %d: node %d recovered by its boot record to index %d and term %d, but had promised %+v",
				group.id, nodeID, status.LastIndex, status.Term, promised))
		}
	} else if status.LastIndex < recovered.minimumLast.Index || status.Term < recovered.minimumLast.Term {
		group.simulation.Fail(fmt.Errorf("group %d: node %d recovered to index %d and term %d, expected at least %+v",
			group.id, nodeID, status.LastIndex, status.Term, recovered.minimumLast))
	}
	if status.Counters.WitnessedRecoveries > 0 && !group.lastRecovered[nodeID].hasAnnouncedStop {
		group.simulation.Fail(fmt.Errorf("group %d: node %d recovered by a stop notice that its last recovered incarnation did not leave",
			group.id, nodeID))
	}
	if status.Counters.WitnessedRecoveries > 0 && group.lastRecovered[nodeID].hasUnrecoveredSuccessor {
		group.simulation.IncrementCounter("recovery/witnessed_after_unrecovered_stop")
	}
	group.lastRecovered[nodeID] = recovered
	for _, leader := range group.listLeaders() {
		leaderStatus := leader.core.GetStatus()
		for _, follower := range leaderStatus.Followers {
			if follower.NodeID == nodeID && leaderStatus.Term >= status.Term && follower.MatchIndex > status.LastIndex {
				group.simulation.Fail(fmt.Errorf("group %d: node %d recovered to index %d, but leader %d counts on it up to index %d",
					group.id, nodeID, status.LastIndex, leader.node.id, follower.MatchIndex))
			}
		}
	}
}

// checkConvergence reports whether the group is back at its full size on live
// nodes, and all members have applied a new entry and every earlier command.
func (group *group) checkConvergence() bool {
	leaders := group.listLeaders()
	if group.move != nil || group.findDestroyedMember() != 0 || len(leaders) != 1 {
		return false
	}
	status := leaders[0].core.GetStatus()
	isConverged := group.hashIndex != 0 && slices.Equal(status.Voters, slices.Sorted(slices.Values(group.placement))) && len(status.Absent) == 0
	leaderHash := leaders[0].core.GetStateHash()
	var members []*replica.Replica
	for _, nodeID := range group.placement {
		member := group.simulation.getNode(nodeID).getReplica(group.id).core
		members = append(members, member)
		hash := member.GetStateHash()
		if hash.Index == leaderHash.Index && hash != leaderHash {
			group.simulation.Fail(fmt.Errorf(
				"group %d: node %d and the leader have different hashes at index %d", group.id, nodeID, hash.Index))
		}
		isConverged = isConverged && hash.Index >= group.hashIndex
	}
	for _, member := range members {
		member.ReadMachine(func(machine statestore.StateMachine) {
			isConverged = isConverged && group.checker.checkReference(machine.(*checkedMachine))
		})
	}
	if isConverged {
		return true
	}
	leaders[0].runOnThread(func() {
		leaders[0].core.ProposeStateHash(func(outcome replica.Outcome) {
			if group.hashIndex == 0 && outcome.Err == nil {
				group.hashIndex = outcome.Index
			}
		})
	})
	return false
}
