package simulation

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/replication/replica"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// outageState is what a run lets the replicas know about the nodes that do not answer.
type outageState struct {
	// minSilence is what a node measures as soon as a peer stops answering. A high value is a fast clock.
	minSilence time.Duration
	// isSilent is true if the machine of an ended process refuses no connection.
	isSilent bool
	// rebootProbability is the chance that a crash loses the boot records.
	rebootProbability float64
	// upgradeTime is when the cluster version rises from 3 to 4, and latestUpgradeTime when it can rise to the current one.
	upgradeTime, latestUpgradeTime time.Duration
}

// bootStore implements [replica.BootStore].
type bootStore struct{ record *replica.BootRecord }

func (store *bootStore) Load() (replica.BootRecord, bool) {
	if store.record == nil {
		return replica.BootRecord{}, false
	}
	return *store.record, true
}

func (store *bootStore) Save(record replica.BootRecord) { store.record = &record }

func (node *node) getBootStore(groupID uint32) replica.BootStore {
	if node.bootStores == nil {
		return nil
	}
	return &node.bootStores[groupID]
}

func (simulation *Simulation) prepareOutages() {
	outages, bootProbability := &simulation.outages, 0.0
	outages.minSilence = unresponsiveLatency
	if stall := simulation.config.Stall; stall != nil {
		outages.isSilent = stall.IsSilent
		if stall.IsReboot {
			outages.rebootProbability = 1
		}
		if stall.HasBootRecords {
			bootProbability = 1
		}
	} else if simulation.config.HasOutages {
		outages.minSilence = drawElement(simulation, []time.Duration{unresponsiveLatency, time.Minute, time.Minute})
		outages.rebootProbability = drawElement(simulation, []float64{0, 0.3})
		outages.upgradeTime = drawElement(simulation, []time.Duration{0, 0, 0, simulation.config.FaultDuration / 2})
		// The seed selects this without a draw, so that its faults are the same at every version.
		outages.latestUpgradeTime = []time.Duration{0, math.MaxInt64, 0, simulation.config.FaultDuration * 3 / 4}[simulation.config.Seed%4]
		bootProbability = drawElement(simulation, []float64{0, 0.6, 1})
	}
	for _, node := range simulation.nodes {
		if simulation.DrawChance(bootProbability) {
			node.bootStores = make([]bootStore, len(simulation.groups))
		}
	}
}

// getSilence returns what the peers measure for a node that does not answer them.
func (node *node) getSilence() time.Duration {
	if node.isRunning() {
		return node.simulation.outages.minSilence
	}
	return max(node.simulation.outages.minSilence, node.simulation.now-node.stopTime)
}

func (simulated *simulatedReplica) IsStopped(nodeID uint64) bool {
	node, simulation := simulated.node, simulated.node.simulation
	return !simulation.getNode(nodeID).isRunning() && !simulation.outages.isSilent &&
		!simulation.isLinkCut(node.id, nodeID) && !simulation.isLinkCut(nodeID, node.id)
}

func (simulated *simulatedReplica) GetClusterVersion() uint32 {
	switch simulation := simulated.node.simulation; {
	case simulation.now < simulation.outages.upgradeTime:
		return clusterversion.Third
	case simulation.now < simulation.outages.latestUpgradeTime:
		return clusterversion.Fourth
	default:
		return clusterversion.Current
	}
}

// observeMessage records the replica's promises, and checks that a node of the cluster version could decode message.
func (simulated *simulatedReplica) observeMessage(message *wire.Message) {
	switch body := message.Body.(type) {
	case *wire.ProbeRequest:
		if simulated.GetClusterVersion() < clusterversion.Fourth {
			simulated.node.simulation.Fail(fmt.Errorf("node %d sent a probe at cluster version 3", message.From))
		}
	case *wire.Relayed:
		if simulated.GetClusterVersion() < clusterversion.Fifth {
			simulated.node.simulation.Fail(fmt.Errorf("node %d sent a relayed message below cluster version 5", message.From))
		} else if body.Message.From != message.From {
			simulated.node.simulation.IncrementCounter("relayed/" + cmp.Or(classifyMessage(body.Message), "other"))
		}
	case *raftpb.Message:
		promised := wire.Position{Index: body.GetIndex(), Term: body.GetTerm()}
		isPromise := (body.GetType() == raftpb.MsgAppResp || body.GetType() == raftpb.MsgVoteResp) && !body.GetReject()
		if isPromise && simulated.promised.IsBefore(promised) {
			simulated.promised = promised
		}
	}
}

// checkElection finds at once a term that too few present voters know. A second leader of it would need several more faults.
func (group *group) checkElection(leader *simulatedReplica) {
	status, informedCount := leader.core.GetStatus(), 0
	if len(status.Absent) == 0 || slices.ContainsFunc(group.simulation.nodes, func(node *node) bool { return node.isExcused }) {
		return
	}
	for _, nodeID := range status.Voters {
		// A voter that is down or recovering may have voted before.
		voter := group.simulation.getNode(nodeID).getReplica(group.id)
		if !slices.Contains(status.Absent, nodeID) && (voter == nil || !voter.hasRecovered || voter.core.GetLeadership().Term >= status.Term) {
			informedCount++
		}
	}
	if informedCount <= len(status.Voters)/2 || slices.Contains(status.Absent, leader.node.id) {
		group.simulation.Fail(fmt.Errorf("group %d: node %d won term %d with %d present voters of %v, of which %v are absent",
			group.id, leader.node.id, status.Term, informedCount, status.Voters, status.Absent))
	}
}

func listOutageFaults() []fault {
	return []fault{
		{"outage", func(target *node, duration time.Duration) bool { return target.crash(2*time.Second + 2*duration) }},
		{"moving_partition", (*node).movePartition},
		{"old_quorum", (*node).restoreOldQuorum},
	}
}

// isolateNodes cuts every link between side and the other nodes.
func (simulation *Simulation) isolateNodes(side []uint64, duration time.Duration) {
	for _, other := range simulation.nodes {
		for _, nodeID := range side {
			if !slices.Contains(side, other.id) {
				end := simulation.now + duration
				simulation.network.cutEnds[link{nodeID, other.id}], simulation.network.cutEnds[link{other.id, nodeID}] = end, end
			}
		}
	}
}

// cutLinks cuts every link between a node of side and one of otherSide, until the faults stop.
func (simulation *Simulation) cutLinks(side, otherSide []uint64) {
	for _, nodeID := range side {
		for _, otherID := range otherSide {
			end := simulation.config.FaultDuration
			simulation.network.cutEnds[link{nodeID, otherID}], simulation.network.cutEnds[link{otherID, nodeID}] = end, end
		}
	}
}

// drawVoters returns the nodes of a group in random order.
func (group *group) drawVoters() []uint64 {
	nodeIDs := slices.Clone(group.placement)
	group.simulation.Random.Shuffle(len(nodeIDs), func(i, j int) { nodeIDs[i], nodeIDs[j] = nodeIDs[j], nodeIDs[i] })
	return nodeIDs
}

// movePartition cuts off a minority until it can be absent, and then another one. The first returns at about the same time.
// The two nodes that were in between can then lose their disks, while the first minority is cut off again.
func (node *node) movePartition(duration time.Duration) bool {
	simulation, minorityCount := node.simulation, node.simulation.voterCount/2
	nodeIDs := drawElement(simulation, simulation.groups).drawVoters()
	first, second, others := nodeIDs[:minorityCount], nodeIDs[minorityCount:2*minorityCount], nodeIDs[2*minorityCount:]
	firstDuration := simulation.DrawDuration(500*time.Millisecond, 3*time.Second)
	simulation.isolateNodes(first, firstDuration)
	simulation.Schedule(firstDuration+simulation.DrawDuration(-400*time.Millisecond, 400*time.Millisecond), func() {
		if !simulation.HasFaults() {
			return
		}
		remaining, secondDuration := simulation.getNode(others[0]), simulation.DrawDuration(0, 3*time.Second)
		remaining.copyDisk()
		image := remaining.oldImages[len(remaining.oldImages)-1]
		simulation.isolateNodes(second, secondDuration)
		simulation.Schedule(secondDuration, func() {
			if simulation.HasFaults() && !remaining.isDestroyed {
				copied, _, _ := image.drawCrashImage(simulation.Random)
				simulation.isolateNodes(first, 2*time.Second+duration)
				remaining.replaceDisk(copied, 0)
			}
		})
	})
	return true
}

// restoreOldQuorum gives old disks to as many of a group's voters as may have one, and cuts off the absent ones.
func (node *node) restoreOldQuorum(duration time.Duration) bool {
	simulation, isInjected := node.simulation, false
	group := drawElement(simulation, simulation.groups)
	var absentIDs []uint64
	for _, leader := range group.listLeaders() {
		absentIDs = leader.core.GetStatus().Absent
	}
	simulation.isolateNodes(absentIDs, 2*time.Second+duration)
	for _, nodeID := range group.drawVoters() {
		if voter := simulation.getNode(nodeID); !voter.isDestroyed && !slices.Contains(absentIDs, nodeID) {
			isInjected = voter.restoreOldDisk(duration/4) || isInjected
		}
	}
	return isInjected
}
