package replica

import (
	"slices"
	"sync/atomic"
	"time"
)

// A replica is judged by one measure, its latency: how long a command takes there. It times one sample after another, whatever
// delays them: a disk, a link, the state machine or a checkpoint. Between samples, and while they are short, the latency is the
// least that a command can take, which is a sync or a round trip to a quorum.

const (
	// minSlowSample is the duration from which a leader's sample counts. Large commands have shorter ones on a healthy node.
	minSlowSample = 2 * time.Second
	// A replica that has handed over because of its samples reports that latency for penaltyTicks, since a follower's samples do
	// not show how it would lead. The time doubles, up to maxPenaltyShift times, if that recurs within the longest penalty.
	penaltyTicks    = 10 * ticksPerSecond
	maxPenaltyShift = 5
	// maxCaughtUpTicks is the longest sample that ends a catch-up.
	maxCaughtUpTicks = ticksPerSecond / 2
)

// commandSample times the work that was pending at startTick: the entries up to lastIndex, and the queries in progress.
type commandSample struct {
	startTick int64
	lastIndex uint64
	// previousTickCount is the duration of the previous sample.
	previousTickCount int64
}

type latencyPenalty struct {
	latency time.Duration
	endTick int64
	shift   int
}

// queryCounter counts the queries in progress, separately for those that started before the last call of startEpoch. It is
// safe for concurrent use.
type queryCounter struct {
	epoch  atomic.Uint32
	counts [2]atomic.Int32
}

// startQuery returns the count that the caller must decrement.
func (counter *queryCounter) startQuery() *atomic.Int32 {
	count := &counter.counts[counter.epoch.Load()%2]
	count.Add(1)
	return count
}

func (counter *queryCounter) startEpoch() { counter.epoch.Add(1) }

func (counter *queryCounter) hasEarlierQuery() bool {
	return counter.counts[(counter.epoch.Load()+1)%2].Load() > 0
}

// tickSample starts the next sample if the current one has ended.
func (replica *Replica) tickSample() {
	sample, lastIndex := &replica.handover.sample, replica.log.getLast().Index
	// A backlog delays commands by refusing them. Without a leader, the delay is not this replica's.
	isPending := replica.applied.Index < min(sample.lastIndex, lastIndex) || replica.applier.queries.hasEarlierQuery() || replica.hasBacklog()
	if replica.softState.Lead == 0 {
		*sample = commandSample{startTick: replica.tickCount}
	} else if !isPending {
		if sample.lastIndex != 0 && replica.tickCount-sample.startTick <= maxCaughtUpTicks {
			replica.handover.isReplaying = false
		}
		*sample = commandSample{startTick: replica.tickCount, lastIndex: lastIndex, previousTickCount: replica.tickCount - sample.startTick}
		replica.applier.queries.startEpoch()
	}
}

// IsCatchingUp reports whether the replica is copying or replaying what it has missed. One that only waits for peers is not.
func (replica *Replica) IsCatchingUp() bool {
	return replica.receiver != nil || replica.handover.isReplaying && replica.softState.Lead != 0
}

// GetCommandDuration returns how long a command currently takes on this replica, in whole ticks.
func (replica *Replica) GetCommandDuration() time.Duration {
	sample := replica.handover.sample
	return time.Duration(max(replica.tickCount-sample.startTick, sample.previousTickCount)) * TickInterval
}

// measureLatency is called once at each tick.
func (replica *Replica) measureLatency() {
	state, voters := &replica.handover, replica.getAppliedMembership().Voters
	roundTrips := make([]time.Duration, 1, 8) // This replica's own is zero.
	for _, nodeID := range voters {
		if nodeID != replica.nodeID {
			roundTrips = append(roundTrips, replica.environment.GetRoundTrip(nodeID))
		}
	}
	slices.Sort(roundTrips)
	state.roundTrip = roundTrips[len(voters)/2]
	state.minLatency = max(replica.environment.GetSyncLatency(), state.roundTrip)
	state.latency = state.minLatency
	replica.tickSample()
	// A follower reports every sample that is not much shorter than one which its leader counts.
	if duration := replica.GetCommandDuration(); duration >= minSlowSample || !replica.isLeader() && slowFactor*duration >= minSlowSample {
		state.latency = max(state.latency, duration)
	}
	if !replica.isLeader() && replica.tickCount < state.penalty.endTick {
		state.latency = max(state.latency, state.penalty.latency)
	}
}

// startPenalty is called when a slow leader hands over.
func (replica *Replica) startPenalty() {
	state := &replica.handover
	// A slow sync or round trip is measured on a follower too, and a handover that is repeated has its penalty already.
	if !isMuchSlower(state.latency, state.minLatency) || replica.tickCount < state.penalty.endTick {
		return
	}
	shift := 0
	if state.penalty.endTick != 0 && replica.tickCount < state.penalty.endTick+penaltyTicks<<maxPenaltyShift {
		shift = min(state.penalty.shift+1, maxPenaltyShift)
	}
	state.penalty = latencyPenalty{latency: state.latency, endTick: replica.tickCount + penaltyTicks<<shift, shift: shift}
}
