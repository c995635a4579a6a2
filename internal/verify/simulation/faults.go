package simulation

import (
	"slices"
	"time"

	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// fault is one kind of fault. inject reports whether it was possible.
type fault struct {
	name   string
	inject func(target *node, duration time.Duration) bool
}

// faultPlan is the mix of one run. Leaving kinds out makes the rest frequent
// enough to coincide.
type faultPlan struct {
	faults       []fault
	meanInterval time.Duration
	// targetedProbability is the chance of a fault at one end of a message that
	// belongs to a short protocol step.
	targetedProbability float64
	aimedFaultCount     int
}

// maxAimedFaultCount ends a feedback loop: a clock jump makes a recovering replica
// repeat its requests, and each of those can draw another clock jump.
const maxAimedFaultCount = 1000

func listFaults() []fault {
	return []fault{
		{"crash", (*node).crash},
		{"crash_during_sync", (*node).crashDuringSync},
		{"power_loss_everywhere", (*node).crashAllNodes},
		{"empty_disk", (*node).eraseDisk},
		{"old_disk", (*node).restoreOldDisk},
		{"destroy", (*node).destroy},
		{"pause", (*node).pause},
		{"slow", (*node).slowDown},
		{"disk_stall", (*node).stallDisk},
		{"clock_jump", (*node).jumpClock},
		{"partition", (*node).partition},
		{"one_way_partition", (*node).partitionOneWay},
		{"held_links", (*node).holdLinks},
	}
}

func (simulation *Simulation) startFaults() {
	probabilities := []float64{0, 0, 0.01, 0.1}
	simulation.network = networkState{
		cutEnds:                map[link]time.Duration{},
		holdEnds:               map[link]time.Duration{},
		lossProbability:        drawElement(simulation, probabilities),
		duplicationProbability: drawElement(simulation, probabilities),
		delayProbability:       drawElement(simulation, probabilities),
	}
	plan := &simulation.faultPlan
	for len(plan.faults) == 0 {
		plan.faults = slices.DeleteFunc(listFaults(), func(fault) bool { return simulation.DrawChance(0.5) })
	}
	if simulation.config.HasCleanStops {
		plan.faults = append(plan.faults, slices.Repeat([]fault{{"clean_stop", (*node).stopCleanly}}, len(plan.faults))...)
	}
	if simulation.config.HasOutages {
		plan.faults = append(plan.faults, slices.Repeat(listOutageFaults(), (len(plan.faults)+2)/3)...)
	}
	plan.meanInterval = drawElement(simulation, []time.Duration{300 * time.Millisecond, time.Second, 3 * time.Second})
	plan.targetedProbability = drawElement(simulation, []float64{0, 0.02, 0.1})
	simulation.repeatDuringFaults(plan.meanInterval, func() {
		target := drawElement(simulation, simulation.nodes)
		if leaders := drawElement(simulation, simulation.groups).listLeaders(); len(leaders) > 0 && simulation.DrawChance(0.4) {
			target = drawElement(simulation, leaders).node
		}
		simulation.injectFault(target)
	})
	simulation.repeatDuringFaults(time.Second, func() { drawElement(simulation, simulation.nodes).copyDisk() })
}

func (node *node) copyDisk() {
	image, _, _ := node.disk.drawCrashImage(node.simulation.Random)
	node.oldImages = append(node.oldImages, image)
}

func (simulation *Simulation) repeatDuringFaults(meanInterval time.Duration, function func()) {
	simulation.Schedule(simulation.DrawDuration(0, 2*meanInterval), func() {
		if simulation.HasFaults() {
			function()
			simulation.repeatDuringFaults(meanInterval, function)
		}
	})
}

func (simulation *Simulation) injectFault(target *node) bool {
	fault := drawElement(simulation, simulation.faultPlan.faults)
	duration := simulation.DrawDuration(0,
		drawElement(simulation, []time.Duration{100 * time.Millisecond, 2 * time.Second, 6 * time.Second}))
	if !simulation.HasFaults() || target.isDestroyed || !fault.inject(target, duration) {
		return false
	}
	simulation.logger.Info("fault", "kind", fault.name, "node", target.id, "duration", duration)
	simulation.IncrementCounter("fault/" + fault.name)
	return true
}

// injectTargetedFault injects faults into steps that are too short for random times to hit.
func (simulation *Simulation) injectTargetedFault(message *wire.Message) {
	step := classifyMessage(message)
	if step == "" || !simulation.DrawChance(simulation.faultPlan.targetedProbability) {
		return
	}
	if simulation.faultPlan.aimedFaultCount++; simulation.faultPlan.aimedFaultCount > maxAimedFaultCount {
		return
	}
	target := simulation.getNode(drawElement(simulation, []uint64{message.From, message.To}))
	simulation.Schedule(simulation.DrawDuration(0, 2*maxMessageDelay), func() {
		if simulation.injectFault(target) {
			simulation.IncrementCounter("fault_during/" + step)
		}
	})
}

// healFaults starts the second phase. Messages already held back still arrive late.
func (simulation *Simulation) healFaults() {
	simulation.logger.Info("faults stop")
	simulation.isHealed, simulation.network, simulation.faultPlan.targetedProbability = true, networkState{}, 0
	for _, node := range simulation.nodes {
		node.pauseEnd, node.stallEnd, node.slowEnd, node.clockStopEnd = 0, 0, 0, 0
		node.isExcused = node.isDestroyed
		if node.resumeIfDue(); node.isStopping {
			node.crash(0)
		}
		node.start()
	}
}

func (node *node) crash(duration time.Duration) bool {
	simulation := node.simulation
	image, hasLostWrites, isTorn := node.disk.drawCrashImage(simulation.Random)
	if isTorn {
		simulation.IncrementCounter("fault/torn_write")
	}
	if hasLostWrites || slices.ContainsFunc(node.replicas, func(crashed *simulatedReplica) bool {
		return crashed != nil && crashed.pendingWriteCount > 0
	}) {
		simulation.IncrementCounter("fault/unsynced_write_lost")
	}
	node.stop()
	node.disk = image
	if node.bootStores != nil && simulation.DrawChance(simulation.outages.rebootProbability) {
		clear(node.bootStores)
	}
	simulation.Schedule(duration, node.start)
	return true
}

// crashDuringSync crashes the node inside one of its next writes. The rest of that
// task runs on the disk that the crash has replaced, and so has no effect.
func (node *node) crashDuringSync(duration time.Duration) bool {
	if !node.isRunning() {
		return false
	}
	disk, remainingCount := node.disk, node.simulation.Random.IntN(8)
	disk.onSync = func() {
		if remainingCount--; remainingCount == -1 && node.disk == disk && node.isRunning() && node.simulation.HasFaults() {
			node.crash(duration)
		}
	}
	return true
}

func (node *node) crashAllNodes(duration time.Duration) bool {
	if !node.simulation.DrawChance(0.3) {
		return false
	}
	for _, crashed := range node.simulation.nodes {
		crashed.crash(node.simulation.DrawDuration(0, duration/2))
	}
	return true
}

// impairReplicas marks the node's replicas as having lost data, unless that
// would leave some group without the majority that safety assumes.
func (node *node) impairReplicas() bool {
	for _, group := range node.simulation.groups {
		if !group.canImpair(node.id) {
			return false
		}
	}
	for _, group := range node.simulation.groups {
		group.isImpaired[node.id] = group.hasHost(node.id)
	}
	return true
}

func (node *node) replaceDisk(image *disk, duration time.Duration) bool {
	if !node.impairReplicas() {
		return false
	}
	node.crash(duration)
	node.disk = image
	return true
}

func (node *node) eraseDisk(duration time.Duration) bool {
	return node.replaceDisk(newEmptyDisk(), duration)
}

func (node *node) restoreOldDisk(duration time.Duration) bool {
	if len(node.oldImages) == 0 {
		return false
	}
	image, _, _ := drawElement(node.simulation, node.oldImages).drawCrashImage(node.simulation.Random)
	return node.replaceDisk(image, duration)
}

// destroy ends one node of the run for good. The operator excuses it later.
func (node *node) destroy(duration time.Duration) bool {
	for _, other := range node.simulation.nodes {
		if other.isDestroyed {
			return false
		}
	}
	if !node.impairReplicas() {
		return false
	}
	node.stop()
	node.isDestroyed = true
	node.simulation.Schedule(3*duration, func() { node.isExcused = true })
	return true
}

func (node *node) pause(duration time.Duration) bool {
	if !node.isRunning() {
		return false
	}
	node.pauseEnd = max(node.pauseEnd, node.simulation.now+duration)
	node.simulation.Schedule(duration, node.resumeIfDue)
	return true
}

func (node *node) slowDown(duration time.Duration) bool {
	node.slowEnd = node.simulation.now + duration
	return true
}

func (node *node) stallDisk(duration time.Duration) bool {
	node.stallEnd = node.simulation.now + duration
	return true
}

// jumpClock stops the node's clock for duration, or advances it by that much.
func (node *node) jumpClock(duration time.Duration) bool {
	if !node.isRunning() || node.isPaused() {
		return false
	}
	if node.simulation.DrawChance(0.5) {
		node.clockStopEnd = node.simulation.now + duration
		return true
	}
	for range duration / node.tickInterval {
		node.tickReplicas()
	}
	return true
}

// splitNodes calls visit for each link from a random side, which has the node,
// to the other side.
func (node *node) splitNodes(visit func(outbound, inbound link)) bool {
	simulation := node.simulation
	joinProbability := drawElement(simulation, []float64{0, 0.3})
	var side, otherSide []uint64
	for _, other := range simulation.nodes {
		if other == node || simulation.DrawChance(joinProbability) {
			side = append(side, other.id)
		} else {
			otherSide = append(otherSide, other.id)
		}
	}
	// A partial partition leaves some links between the sides intact.
	cutProbability := drawElement(simulation, []float64{1, 1, 0.5})
	for _, from := range side {
		for _, to := range otherSide {
			if simulation.DrawChance(cutProbability) {
				visit(link{from, to}, link{to, from})
			}
		}
	}
	return len(otherSide) > 0
}

func (node *node) partition(duration time.Duration) bool {
	cutEnds, end := node.simulation.network.cutEnds, node.simulation.now+duration
	return node.splitNodes(func(outbound, inbound link) { cutEnds[outbound], cutEnds[inbound] = end, end })
}

func (node *node) partitionOneWay(duration time.Duration) bool {
	return node.markOneDirection(node.simulation.network.cutEnds, duration)
}

func (node *node) holdLinks(duration time.Duration) bool {
	return node.markOneDirection(node.simulation.network.holdEnds, duration)
}

func (node *node) markOneDirection(ends map[link]time.Duration, duration time.Duration) bool {
	isOutbound := node.simulation.DrawChance(0.5)
	return node.splitNodes(func(outbound, inbound link) {
		if isOutbound {
			ends[outbound] = node.simulation.now + duration
		} else {
			ends[inbound] = node.simulation.now + duration
		}
	})
}
