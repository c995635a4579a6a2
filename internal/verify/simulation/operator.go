package simulation

import (
	"slices"
	"time"

	"github.com/pomona-consortium/pomona/internal/replication/replica"
)

const operatorInterval = 200 * time.Millisecond

// move replaces one member by another, with the calls that a real operator makes.
type move struct {
	addedID, removedID uint64
	// kind is the change in progress.
	kind replica.ChangeKind
}

var changeCounterNames = map[replica.ChangeKind]string{
	replica.AddLearner:     "membership/learner_added",
	replica.PromoteLearner: "membership/learner_promoted",
	replica.RemoveMember:   "membership/member_removed",
}

func (group *group) startOperator() {
	simulation := group.simulation
	moveProbability := drawElement(simulation, []float64{0, 0.03, 0.3})
	var runStep func()
	runStep = func() {
		simulation.Schedule(simulation.DrawDuration(0, 2*operatorInterval), runStep)
		switch destroyedID := group.findDestroyedMember(); {
		case group.move != nil:
			group.continueMove()
		case destroyedID != 0:
			group.startMove(destroyedID)
		case simulation.HasFaults() && simulation.DrawChance(moveProbability):
			group.startMove(drawElement(simulation, group.placement))
		}
		if len(group.removedHosts) > 0 && simulation.DrawChance(0.1) {
			simulation.getNode(group.removedHosts[0]).deleteReplica(group.id)
			delete(group.isImpaired, group.removedHosts[0])
			group.removedHosts = group.removedHosts[1:]
		}
	}
	simulation.Schedule(operatorInterval, runStep)
}

func (group *group) findDestroyedMember() uint64 {
	for _, nodeID := range group.placement {
		if group.simulation.getNode(nodeID).isDestroyed {
			return nodeID
		}
	}
	return 0
}

func (group *group) startMove(removedID uint64) {
	simulation := group.simulation
	added := drawElement(simulation, simulation.nodes)
	// A node that returns to a group has deleted what it once acknowledged, so
	// it counts as impaired until it has recovered. Without faults, it recovers
	// from the current members, whatever the past placements were.
	if added.isDestroyed || group.hasHost(added.id) || simulation.HasFaults() && !group.canImpair(added.id) {
		return
	}
	simulation.logger.Info("move starts", "group", group.id, "added", added.id, "removed", removedID)
	group.move = &move{addedID: added.id, removedID: removedID, kind: replica.AddLearner}
	group.isImpaired[added.id] = true
	group.placement = append(slices.Clone(group.placement), added.id)
	group.pastPlacements = append(group.pastPlacements, group.placement)
	if added.isRunning() {
		added.startReplica(group)
	}
	group.announcePlacement()
}

func (group *group) announcePlacement() {
	for _, running := range group.listReplicas() {
		running.core.SetSeedPeers(group.placement)
	}
}

// continueMove repeats the current change at a leader.
func (group *group) continueMove() {
	simulation, move := group.simulation, group.move
	leaders := group.listLeaders()
	if len(leaders) == 0 {
		return
	}
	if move.kind == replica.PromoteLearner && simulation.getNode(move.addedID).isDestroyed {
		move.kind, move.removedID = replica.RemoveMember, move.addedID
	}
	leader, kind, nodeID := drawElement(simulation, leaders), move.kind, move.addedID
	if kind == replica.RemoveMember {
		nodeID = move.removedID
	}
	isCurrent := func() bool { return group.move == move && move.kind == kind }
	leader.runOnThread(func() {
		if !isCurrent() {
			return
		}
		leader.core.ChangeMembership(kind, nodeID, func(err error) {
			if err != nil || !isCurrent() {
				return
			}
			simulation.IncrementCounter(changeCounterNames[kind])
			if kind != replica.RemoveMember {
				move.kind++
				return
			}
			group.move, group.removedHosts = nil, append(group.removedHosts, nodeID)
			group.placement = slices.DeleteFunc(slices.Clone(group.placement), func(memberID uint64) bool { return memberID == nodeID })
			simulation.Schedule(0, group.announcePlacement)
		})
	})
}
