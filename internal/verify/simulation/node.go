package simulation

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pomona-consortium/pomona/internal/replication/raftlog"
	"github.com/pomona-consortium/pomona/internal/replication/replica"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// node is a machine. Its ID is its index plus one.
type node struct {
	simulation *Simulation
	id         uint64
	disk       *disk
	engine     *storage.Engine
	// oldImages are earlier crash-consistent copies of the disk.
	oldImages []*disk
	// replicas is indexed by group, and nil while the node is down.
	replicas []*simulatedReplica
	// bootStores is indexed by group, and nil for a node that keeps no boot records.
	bootStores []bootStore
	// stopTime is when the process last ended.
	stopTime time.Duration
	// archiver is nil in a run without an archive.
	archiver *simulatedArchiver
	// incarnation increases whenever the process starts or stops.
	incarnation int
	// clock is the process's monotonic time, which advances with its ticks.
	clock        time.Duration
	tickInterval time.Duration

	isDestroyed, isExcused bool
	// isStopping is set from the announcement of a clean stop until the process ends.
	isStopping bool
	// pausedEvents wait for the end of a pause.
	pausedEvents []func()
	// Each fault below lasts until its time.
	pauseEnd, stallEnd, slowEnd, clockStopEnd time.Duration
}

// simulatedReplica is one incarnation of a replica, and its [replica.Environment].
type simulatedReplica struct {
	node                        *node
	group                       *group
	core                        *replica.Replica
	isStopped, isHedgeScheduled bool
	// workTimes and doneTimes hold the latest scheduled time for each queue.
	workTimes, doneTimes [replica.QueueCount]time.Duration
	// pendingWriteCount counts the writes that were submitted and have not run.
	pendingWriteCount int
	// minimumLast is what the group had reached when this incarnation started.
	minimumLast                    wire.Position
	hasRecovered, hasAnnouncedStop bool
	// promised has the highest term of a vote or an acknowledgement that this incarnation has sent, and the highest index acknowledged in it.
	promised wire.Position
	// hasUnrecoveredSuccessor is true if a later incarnation has stopped cleanly before it recovered.
	hasUnrecoveredSuccessor bool
}

func (simulation *Simulation) createNodes() {
	for index := range simulation.voterCount + spareNodeCount {
		simulation.nodes = append(simulation.nodes, &node{
			simulation:   simulation,
			id:           uint64(index + 1),
			disk:         newEmptyDisk(),
			tickInterval: simulation.DrawDuration(replica.TickInterval*9/10, replica.TickInterval*11/10),
		})
	}
}

func (simulation *Simulation) getNode(nodeID uint64) *node { return simulation.nodes[nodeID-1] }

func (node *node) isRunning() bool { return node.replicas != nil }

func (node *node) isPaused() bool { return node.simulation.now < node.pauseEnd }

// getReplica returns the running replica of a group, or nil.
func (node *node) getReplica(groupID uint32) *simulatedReplica {
	if !node.isRunning() {
		return nil
	}
	return node.replicas[groupID]
}

func (node *node) start() {
	if node.isRunning() || node.isDestroyed {
		return
	}
	node.incarnation++
	node.openEngine()
	node.clock, node.replicas = 0, make([]*simulatedReplica, len(node.simulation.groups))
	for _, group := range node.simulation.groups {
		if group.hasHost(node.id) {
			node.startReplica(group)
		}
	}
	if node.simulation.archive != nil {
		node.startArchiver()
	}
	node.scheduleTick(node.incarnation)
}

func (node *node) stop() {
	for groupID := range node.replicas {
		node.stopReplica(uint32(groupID))
	}
	if node.isRunning() {
		node.stopTime = node.simulation.now
	}
	node.incarnation++
	node.replicas, node.pausedEvents, node.pauseEnd, node.isStopping = nil, nil, 0, false
}

func (node *node) startReplica(group *group) {
	simulation := node.simulation
	started := &simulatedReplica{node: node, group: group, minimumLast: group.reached}
	started.core = replica.New(replica.Config{
		GroupID:     group.id,
		NodeID:      node.id,
		Storage:     node.engine,
		Environment: started,
		Open:        group.checker.openMachine,
		IsBarrier:   simulation.getBarrierFunc(group.id),
		Limits:      simulation.limits,
		BootStore:   node.getBootStore(group.id),
		Logger:      simulation.logger.With("node", node.id),

		TransferBudget: &transferBudget{simulation: simulation, isHeldByID: map[uint64]bool{}},
	})
	started.core.SetSeedPeers(group.placement)
	started.core.SetLeaderRankings([]uint64{group.preferredLeader}, group.placement[len(group.placement)-1:])
	node.replicas[group.id] = started
}

// stopReplica ends a replica as a crash does: it answers no pending request.
func (node *node) stopReplica(groupID uint32) {
	stopped := node.getReplica(groupID)
	if stopped == nil {
		return
	}
	stopped.isStopped, node.replicas[groupID] = true, nil
	counters, totals := stopped.core.GetStatus().Counters, node.simulation.report.Counters
	totals["recovery/all_voters"] += counters.FullRecoveries
	totals["recovery/barrier"] += counters.BarrierRecoveries
	totals["recovery/witnessed"] += counters.WitnessedRecoveries
	totals["recovery/present_voters"] += counters.PresentRecoveries
	totals["recovery/boot_record"] += counters.BootRecoveries
	totals["membership/absence"] += counters.Absences
	totals["membership/readmission"] += counters.Readmissions
	totals["recovery/excused"] += counters.ExcusedRecoveries
	totals["recovery/fenced_message"] += counters.FencedMessages
	totals["transfer/log"] += counters.LogCopies
	totals["transfer/snapshot"] += counters.SnapshotInstalls
	totals["transfer/aborted"] += counters.AbortedTransfers
	totals["state_hash"] += counters.StateHashes
	if counters.StateMismatches > 0 {
		node.simulation.Fail(fmt.Errorf("group %d: node %d and a peer had different state hashes", groupID, node.id))
	}
	totals["checkpoint"] += counters.Checkpoints
	totals["handover/slow"] += counters.SlowHandovers
	totals["handover/preferred"] += counters.PreferredHandovers
}

func (node *node) deleteReplica(groupID uint32) {
	node.stopReplica(groupID)
	if !node.isRunning() {
		node.openEngine()
	}
	node.engine.DeleteGroup(storage.Group(groupID))
}

func (node *node) scheduleTick(incarnation int) {
	node.simulation.Schedule(node.tickInterval, func() {
		if node.incarnation == incarnation {
			node.scheduleTick(incarnation)
			if !node.isPaused() && node.simulation.now >= node.clockStopEnd {
				node.tickReplicas()
			}
		}
	})
}

func (node *node) tickReplicas() {
	node.clock += replica.TickInterval
	for _, ticked := range node.replicas {
		if ticked != nil {
			ticked.runOnThread(ticked.core.Tick)
		}
	}
}

// resumeIfDue runs the events that a finished pause has held back, in order.
func (node *node) resumeIfDue() {
	for !node.isPaused() && len(node.pausedEvents) > 0 {
		event := node.pausedEvents[0]
		node.pausedEvents = node.pausedEvents[1:]
		event()
	}
}

// runInProcess calls function now, or after a pause, unless the replica stops first.
func (simulated *simulatedReplica) runInProcess(function func()) {
	node := simulated.node
	node.resumeIfDue()
	switch {
	case simulated.isStopped:
	case node.isPaused():
		node.pausedEvents = append(node.pausedEvents, func() {
			if !simulated.isStopped {
				function()
			}
		})
	default:
		function()
	}
}

// runOnThread calls the core, and flushes it at once or a little later.
func (simulated *simulatedReplica) runOnThread(function func()) {
	simulation := simulated.node.simulation
	simulated.runInProcess(func() {
		function()
		simulated.group.observeReplica(simulated)
		if simulation.DrawChance(0.9) {
			simulated.core.Flush()
			simulated.scheduleHedge()
		} else {
			simulation.Schedule(simulation.DrawDuration(0, 2*time.Millisecond), func() { simulated.runInProcess(simulated.core.Flush) })
		}
	})
}

func (simulated *simulatedReplica) scheduleHedge() {
	if !simulated.isHedgeScheduled && simulated.core.CanHedge() {
		simulated.isHedgeScheduled = true
		simulated.node.simulation.Schedule(replica.HedgeInterval, func() {
			simulated.isHedgeScheduled = false
			simulated.runOnThread(simulated.core.HedgeRequests)
		})
	}
}

func (simulated *simulatedReplica) Send(message *wire.Message) {
	simulated.observeMessage(message)
	simulated.node.simulation.sendMessage(message)
}

func (simulated *simulatedReplica) Submit(queue replica.Queue, work, done func()) {
	node, simulation := simulated.node, simulated.node.simulation
	workTime := max(simulated.workTimes[queue], simulation.now) + simulation.DrawDuration(0, 2*time.Millisecond)
	if simulation.HasFaults() && simulation.DrawChance(0.01) {
		workTime += simulation.DrawDuration(0, 300*time.Millisecond)
	}
	writeCount := 0
	if queue == replica.QueueLog || queue == replica.QueueCheckpoint {
		workTime, writeCount = max(workTime, node.stallEnd)+node.getSlowDelay(), 1
	}
	doneTime := max(simulated.doneTimes[queue], workTime+simulation.DrawDuration(0, time.Millisecond))
	simulated.workTimes[queue], simulated.doneTimes[queue] = workTime, doneTime
	simulated.pendingWriteCount += writeCount
	simulation.Schedule(workTime-simulation.now, func() {
		simulated.runInProcess(func() {
			simulated.pendingWriteCount -= writeCount
			work()
		})
	})
	simulation.Schedule(doneTime-simulation.now, func() { simulated.runOnThread(done) })
}

func (simulated *simulatedReplica) WriteLog(record raftlog.Record, done func()) {
	simulated.Submit(replica.QueueLog, func() { simulated.node.engine.WriteLog(record) }, done)
}

func (simulated *simulatedReplica) DrawRandom() uint64 {
	return simulated.node.simulation.Random.Uint64()
}

func (simulated *simulatedReplica) GetRoundTrip(nodeID uint64) time.Duration {
	node, peer := simulated.node, simulated.node.simulation.getNode(nodeID)
	if !peer.isRunning() || peer.isPaused() || node.simulation.isLinkCut(node.id, nodeID) || node.simulation.isLinkCut(nodeID, node.id) {
		return peer.getSilence()
	}
	return maxMessageDelay + node.getSlowDelay() + peer.getSlowDelay()
}

func (simulated *simulatedReplica) IsNodeCatchingUp(nodeID uint64) bool {
	simulation := simulated.node.simulation
	return slices.ContainsFunc(simulation.groups, func(group *group) bool {
		other := simulation.getNode(nodeID).getReplica(group.id)
		return other != nil && other.core.IsCatchingUp()
	})
}

func (simulated *simulatedReplica) IsNodeImpaired(nodeID uint64) bool {
	archiver := simulated.node.simulation.getNode(nodeID).archiver
	return archiver != nil && archiver.writer.GetFailure(archiver.getClock()) != nil
}

func (simulated *simulatedReplica) IsNodeSubstitute(nodeID uint64) bool {
	return !simulated.IsNodeImpaired(nodeID)
}

// GetStealPercent gives a slow node enough steal time to rank last.
func (simulated *simulatedReplica) GetStealPercent(nodeID uint64) int {
	return 50 * simulated.GetSpreadLevel(nodeID)
}

// GetSpreadLevel makes a slow node ask for the second ranking.
func (simulated *simulatedReplica) GetSpreadLevel(nodeID uint64) int {
	return int(simulated.node.simulation.getNode(nodeID).getSlowDelay() / slowDelay)
}

func (simulated *simulatedReplica) GetSyncLatency() time.Duration {
	if simulated.node.simulation.now < simulated.node.stallEnd {
		return unresponsiveLatency
	}
	return time.Millisecond + simulated.node.getSlowDelay()
}

func (simulated *simulatedReplica) IsExcused(nodeID uint64) bool {
	return simulated.node.simulation.getNode(nodeID).isExcused
}

func (node *node) getSlowDelay() time.Duration {
	if node.simulation.now < node.slowEnd {
		return slowDelay
	}
	return 0
}

func (simulation *Simulation) describeReplicas() string {
	var description strings.Builder
	for _, group := range simulation.groups {
		fmt.Fprintf(&description, "group %d has placement %v\n", group.id, group.placement)
		for _, described := range group.listReplicas() {
			fmt.Fprintf(&description, "  node %d: %+v\n", described.node.id, described.core.GetStatus())
		}
	}
	return description.String()
}
