package replication

import (
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pomona-consortium/pomona/internal/replication/network"
)

const (
	loadInterval = 250 * time.Millisecond
	// The mean load follows a change with the time constant loadTimeConstant.
	loadTimeConstant = 2 * time.Second
	// The spread level rises at a mean load of busyLoad, and returns to zero after a delay below quietLoad. Gathering the
	// leaders of five nodes on one at most doubles its load, so the gap between the two prevents a cycle. A consortium's load
	// is about 0.25 while the leaders are spread, and must end a spread that an import has caused.
	busyLoad, quietLoad = 0.8, 0.35
	maxSpreadLevel      = 2
	// minLevelDuration gives the leaders time to move, and the mean load time to fall, before the level rises further.
	minLevelDuration = 8 * time.Second
	// The delay doubles, from minGatherDelay, each time that the leaders spread again within maxGatherDelay.
	minGatherDelay, maxGatherDelay = 10 * time.Second, 10 * time.Minute
	// A node whose commands take saturatedCommandDuration lacks some resource, whatever its cores do.
	saturatedCommandDuration = 500 * time.Millisecond
	// So does one that has refused a call within refusalWindow, at a load of minRefusingLoad or more.
	refusalWindow   = 2 * time.Second
	minRefusingLoad = 0.25
)

// spreadController decides how far a node asks its groups' leaders to spread. See [replica.Replica.SetLeaderRankings].
type spreadController struct {
	level    int
	meanLoad float64
	// quietDuration is how long meanLoad has been below quietLoad, and levelDuration how long level has been unchanged.
	quietDuration, levelDuration, gatherDelay time.Duration
}

// addSample must be called every loadInterval, with the load from 0 to 1 since the last call, and the peers' highest level.
func (controller *spreadController) addSample(load float64, peerLevel int) {
	controller.meanLoad += (load - controller.meanLoad) * float64(loadInterval) / float64(loadTimeConstant)
	level := controller.level
	if controller.quietDuration += loadInterval; controller.meanLoad >= quietLoad {
		// Adopting the peers' level keeps the leaders apart if the node that raised it fails.
		level, controller.quietDuration = max(level, peerLevel), 0
	} else if controller.quietDuration >= controller.gatherDelay {
		level = 0
	}
	if controller.meanLoad >= busyLoad && level == controller.level && (level == 0 || controller.levelDuration >= minLevelDuration) {
		level = min(level+1, maxSpreadLevel)
	}
	if controller.level == 0 && level > 0 {
		if controller.levelDuration >= maxGatherDelay {
			controller.gatherDelay = 0
		}
		controller.gatherDelay = min(max(2*controller.gatherDelay, minGatherDelay), maxGatherDelay)
	}
	if controller.levelDuration += loadInterval; level != controller.level {
		controller.level, controller.levelDuration = level, 0
	}
}

// loadSignals describes a node during one loadInterval.
type loadSignals struct {
	utilization float64
	// commandDuration is the longest among the groups that the node leads.
	commandDuration                       time.Duration
	isLeader, hasRefused, isQuorumDistant bool
}

// computeLoad returns the sample for a [spreadController] at level.
func (signals loadSignals) computeLoad(level int) float64 {
	switch {
	case !signals.isLeader:
		// Spreading takes no work from a node that leads nothing, such as one that replays the log after a restart.
		return min(signals.utilization, (quietLoad+busyLoad)/2)
	case signals.isQuorumDistant && level > 0:
		// The next level puts leaders at other sites, which adds round trips to every call. That relieves only the processor.
		return signals.utilization
	case signals.commandDuration >= saturatedCommandDuration, signals.hasRefused && signals.utilization >= minRefusingLoad:
		// Admission keeps an overloaded node below busyLoad. One that is nearly idle would gain nothing by spreading.
		return 1
	}
	return signals.utilization
}

// loadMeter holds the totals at the start of an interval. It belongs to the loop.
type loadMeter struct {
	startTime   time.Time
	cpuDuration time.Duration
	// passDuration is the time that the loop has worked since startTime.
	passDuration time.Duration
}

// tickLoad takes the highest utilization of the resources that a leader can exhaust: the process's cores, and the loop's one thread.
// The machine's other processes do not count, because spreading needs more CPU time, not less.
func (loop *loop) tickLoad() {
	now, previous := time.Now(), loop.load
	var usage unix.Rusage
	// With RUSAGE_SELF and a valid pointer, the call cannot fail.
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage)
	loop.load = loadMeter{startTime: now, cpuDuration: time.Duration(usage.Utime.Nano() + usage.Stime.Nano())}
	busyDuration := max((loop.load.cpuDuration-previous.cpuDuration)/time.Duration(runtime.GOMAXPROCS(0)), previous.passDuration)
	load := min(float64(busyDuration)/float64(now.Sub(previous.startTime)), 1)
	signals, config := loadSignals{utilization: load}, &loop.host.config
	signals.hasRefused = config.HasRefusedSince != nil && config.HasRefusedSince(now.Add(-refusalWindow))
	signals.isQuorumDistant = config.IsQuorumDistant != nil && config.IsQuorumDistant()
	for _, runner := range loop.runners {
		if runner.core.GetLeadership().IsLeader {
			signals.isLeader, signals.commandDuration = true, max(signals.commandDuration, runner.core.GetCommandDuration())
		}
	}
	load = signals.computeLoad(loop.spread.level)
	host, previousLevel := loop.host, loop.spread.level
	if loop.spread.addSample(load, host.network.GetHighestSpreadLevel()); loop.spread.level != previousLevel {
		host.config.Logger.Info("the node's load has changed the spread of leaders", "level", loop.spread.level)
	}
}

func (loop *loop) getLoad() network.Load {
	isCatchingUp := slices.ContainsFunc(loop.runners, func(runner *runner) bool { return runner.core.IsCatchingUp() })
	load := network.Load{SpreadLevel: loop.spread.level, IsCatchingUp: isCatchingUp, StealPercent: int(loop.host.steal.percent.Load())}
	refusedBytes := int(loop.host.refusedBytes.Load())
	load.IsImpaired, load.IsSubstitute = refusedBytes > 0, loop.host.isSubstitute.Load()
	if load.IsImpaired && slices.ContainsFunc(loop.runners, func(runner *runner) bool { return runner.core.GetLeadership().IsLeader }) {
		load.RequestedBytes = refusedBytes
	}
	return load
}

// SetImpairment states that this node would fail calls as a leader, because it cannot archive refusedBytes. Zero ends that.
// An impaired node ranks after all others, and hands its groups only to a substitute.
func (host *Host) SetImpairment(refusedBytes int) { host.refusedBytes.Store(int64(refusedBytes)) }

// GetRequestedBytes returns the highest size that a peer that leads has passed to [Host.SetImpairment], or zero.
func (host *Host) GetRequestedBytes() int { return host.network.GetRequestedBytes() }

// SetSubstitute states whether this node has archived as much as [Host.GetRequestedBytes] has asked for.
func (host *Host) SetSubstitute(isSubstitute bool) { host.isSubstitute.Store(isSubstitute) }

func (runner *runner) IsNodeSubstitute(nodeID uint64) bool {
	return runner.host.network.IsSubstitute(nodeID)
}

func (runner *runner) IsNodeImpaired(nodeID uint64) bool {
	if nodeID == runner.host.config.NodeID {
		return runner.host.refusedBytes.Load() > 0
	}
	return runner.host.network.IsImpaired(nodeID)
}

func (runner *runner) IsNodeCatchingUp(nodeID uint64) bool {
	return runner.host.network.IsCatchingUp(nodeID)
}

func (runner *runner) GetSpreadLevel(nodeID uint64) int {
	if nodeID == runner.host.config.NodeID {
		return runner.host.loop.spread.level
	}
	return runner.host.network.GetSpreadLevel(nodeID)
}
