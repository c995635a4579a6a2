package simulation

import (
	"errors"
	"fmt"
	"time"

	"github.com/pomona-consortium/pomona/internal/replication/replica"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// requestTimeout is how long a client waits for a response.
const requestTimeout = 3 * time.Second

// Propose sends command to a node, usually one that believes it leads, and calls
// done exactly once, in a later event. It does not retry. After
// [replica.ErrOutcomeUnknown] the command may still be applied, even much later;
// after any other error it never is, unless the run has an archive.
func (simulation *Simulation) Propose(groupID uint32, command []byte, done func(result []byte, err error)) {
	simulation.ProposeAt(simulation.drawRecipient(groupID), groupID, command, done)
}

// ProposeAt is like [Simulation.Propose], at a given node.
func (simulation *Simulation) ProposeAt(nodeID uint64, groupID uint32, command []byte, done func(result []byte, err error)) {
	checker := simulation.groups[groupID].checker
	proposal, data := checker.addProposal(command)
	simulation.sendRequest(nodeID, groupID, done, func(core *replica.Replica, respond func([]byte, error)) {
		core.Propose(data, func(outcome replica.Outcome) {
			switch {
			case outcome.Err == nil:
				checker.checkAcknowledgement(proposal, outcome.Result)
			case errors.Is(outcome.Err, replica.ErrOutcomeUnknown):
				simulation.IncrementCounter("command/outcome_unknown")
			default:
				checker.checkRefusal(proposal, outcome.Err)
				if errors.Is(outcome.Err, replica.ErrOverloaded) {
					simulation.IncrementCounter("command/overloaded")
				}
			}
			simulation.getNode(nodeID).archiver.deliverResult(groupID, command, outcome, func(err error) { respond(outcome.Result, err) })
		})
	})
}

// Query is like [Simulation.Propose], for a linearizable query.
func (simulation *Simulation) Query(groupID uint32, query []byte, done func(result []byte, err error)) {
	checker, nodeID := simulation.groups[groupID].checker, simulation.drawRecipient(groupID)
	simulation.sendRequest(nodeID, groupID, done, func(core *replica.Replica, respond func([]byte, error)) {
		minimumCount := uint64(len(checker.history))
		core.RequestRead(func(err error) {
			if err != nil {
				respond(nil, err)
				return
			}
			core.ReadMachine(func(machine statestore.StateMachine) {
				if commandCount := machine.(*checkedMachine).commandCount; commandCount < minimumCount {
					checker.fail("stale read: node %d had applied %d commands, expected at least %d", nodeID, commandCount, minimumCount)
				}
				simulation.IncrementCounter("query/answered")
				result := machine.Query(query)
				simulation.getNode(nodeID).archiver.deliverQueryResult(groupID, query, func(err error) { respond(result, err) })
			})
		})
	})
}

// ReplicaView is what a replica knows of itself.
type ReplicaView struct {
	// Core identifies the replica until it restarts.
	Core         *replica.Replica
	NodeID, Term uint64
	// IsLeader can also be true for a deposed leader.
	IsLeader bool
	// Clock is the node's monotonic time, which drifts, stops and jumps forward.
	Clock time.Duration
}

// ReadReplicas calls read with the local state machine of each replica that has recovered and is not paused,
// so that a workload can run a node's background work.
func (simulation *Simulation) ReadReplicas(groupID uint32, read func(view ReplicaView, machine statestore.StateMachine)) {
	for _, running := range simulation.groups[groupID].listReplicas() {
		if leadership := running.core.GetLeadership(); running.hasRecovered && !running.node.isPaused() {
			view := ReplicaView{running.core, running.node.id, leadership.Term, leadership.IsLeader, running.node.clock}
			running.core.ReadMachine(func(machine statestore.StateMachine) { read(view, machine.(*checkedMachine).StateMachine) })
		}
	}
}

// drawRecipient ignores partitions, so deposed leaders receive requests too.
func (simulation *Simulation) drawRecipient(groupID uint32) uint64 {
	group := simulation.groups[groupID]
	if leaders := group.listLeaders(); len(leaders) > 0 && simulation.DrawChance(0.95) {
		return drawElement(simulation, leaders).node.id
	}
	return drawElement(simulation, group.placement)
}

func (simulation *Simulation) sendRequest(
	nodeID uint64, groupID uint32, done func([]byte, error), handle func(core *replica.Replica, respond func([]byte, error)),
) {
	isDone := false
	finish := func(result []byte, err error) {
		if !isDone {
			isDone = true
			done(result, err)
		}
	}
	respond := func(result []byte, err error) {
		if !simulation.DrawChance(simulation.network.lossProbability / 10) {
			simulation.Schedule(simulation.DrawDuration(0, maxMessageDelay), func() { finish(result, err) })
		}
	}
	simulation.Schedule(requestTimeout, func() { finish(nil, replica.ErrOutcomeUnknown) })
	delay := simulation.DrawDuration(0, maxMessageDelay)
	if simulation.DrawChance(simulation.network.delayProbability / 10) {
		delay = simulation.DrawDuration(0, 2*requestTimeout)
	}
	simulation.Schedule(delay, func() {
		if recipient := simulation.getNode(nodeID).getReplica(groupID); recipient != nil {
			recipient.runOnThread(func() { handle(recipient.core, respond) })
		} else {
			respond(nil, fmt.Errorf("node %d runs no replica of group %d", nodeID, groupID))
		}
	})
}
