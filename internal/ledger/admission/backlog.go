package admission

import (
	"context"
	"math"
	"runtime/metrics"
	"slices"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/replication"
)

// The targets are delays that callers can afford, and so hold for any hardware and data path.
const (
	// targetSchedulingDelay applies to each of the few dozen goroutine wake-ups of a transaction.
	targetSchedulingDelay = 4 * time.Millisecond
	// targetLogDelay is far below a lease's 5 s and a reservation's 3 s wait for a shard.
	targetLogDelay = 500 * time.Millisecond
	// A group commits promptly if it has committed within promptWindow, and never later than targetLogDelay.
	promptWindow = 5 * time.Second
)

// Backlog is how long work currently waits on one node.
type Backlog struct {
	// SchedulingDelay is the mean time for which a runnable goroutine waits for a core.
	SchedulingDelay time.Duration
	// CommitDelay and ApplyDelay are the longest that an entry has been uncommitted, and committed but not
	// applied, in the groups that the node leads. CommitDelay leaves out a group that only its followers delay.
	CommitDelay, ApplyDelay time.Duration
	// DelaysBySlowGroup has the commit delay of each such decision group.
	DelaysBySlowGroup map[sharding.GroupID]time.Duration
	// LedGroups has the groups that the node leads.
	LedGroups []sharding.GroupID
	// PeerDelay is the longest that another leader, as a follower in those groups, has not acknowledged an entry.
	PeerDelay time.Duration
	// SyncDelay is the duration of a sync of the node's own disk.
	SyncDelay time.Duration
	// WriteDelay is the duration of a write of large entries to the node's own disk.
	WriteDelay time.Duration
	// MinRoundTrip is the recent minimum of the round trip to a quorum: the part of a commit's delay that is distance, not backlog.
	MinRoundTrip time.Duration
}

func (backlog Backlog) getLogDelay() time.Duration { return backlog.CommitDelay + backlog.ApplyDelay }

// findBottleneck returns the resource whose delay is highest in relation to its target, and that ratio.
func (backlog Backlog) findBottleneck() (resource pomonav1.Resource, pressure float64) {
	cpuPressure := backlog.SchedulingDelay.Seconds() / targetSchedulingDelay.Seconds()
	logPressure := backlog.getLogDelay().Seconds() / targetLogDelay.Seconds()
	switch {
	case cpuPressure >= logPressure:
		return pomonav1.Resource_RESOURCE_CPU, cpuPressure
	case backlog.ApplyDelay > backlog.CommitDelay:
		return pomonav1.Resource_RESOURCE_APPLY, logPressure
	case 8*backlog.SyncDelay >= backlog.CommitDelay, 4*backlog.WriteDelay >= backlog.CommitDelay:
		// An entry waits for several syncs in sequence: those in progress, the leader's and a follower's.
		return pomonav1.Resource_RESOURCE_DISK, logPressure
	default:
		return pomonav1.Resource_RESOURCE_NETWORK, logPressure
	}
}

// ReplicaHost is the part of a [replication.Host] that shows its backlog.
type ReplicaHost interface {
	ListStatuses() []replication.Status
	GetSyncLatency() time.Duration
	GetWriteLatency() time.Duration
}

// FollowBacklog measures the backlog of host and of this process, and updates the limit, until ctx ends.
func (controller *Controller) FollowBacklog(ctx context.Context, host ReplicaHost) {
	var scheduler schedulerMeter
	var logs logMeter
	var peers peerMeter
	var roundTrips roundTripMeter
	for transport.Sleep(ctx, UpdateInterval) == nil {
		backlog := Backlog{SchedulingDelay: scheduler.measureDelay(), SyncDelay: host.GetSyncLatency(), WriteDelay: host.GetWriteLatency()}
		statuses, now := host.ListStatuses(), time.Now()
		backlog.CommitDelay, backlog.ApplyDelay = logs.measureDelays(statuses, now)
		for id := range logs.lagsByGroup {
			backlog.LedGroups = append(backlog.LedGroups, sharding.GroupID(id))
		}
		backlog.DelaysBySlowGroup = logs.listSlowDecisionGroups(now)
		backlog.PeerDelay = peers.measureDelay(statuses, backlog.DelaysBySlowGroup, now)
		backlog.MinRoundTrip = roundTrips.measureMinimum(statuses)
		controller.UpdateLimit(backlog)
	}
}

// schedulerMeter reads the Go runtime's histogram of scheduling latencies, which includes the time for which
// the operating system runs other processes.
type schedulerMeter struct {
	sampleCount, totalSeconds float64
	recentDelays              [3]time.Duration
}

// measureDelay returns the median of the last three intervals' means, so that a single pause has no effect.
func (meter *schedulerMeter) measureDelay() time.Duration {
	samples := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(samples)
	histogram := samples[0].Value.Float64Histogram()
	var sampleCount, totalSeconds float64
	for index, count := range histogram.Counts {
		if lowerBound := histogram.Buckets[index]; !math.IsInf(lowerBound, 0) {
			sampleCount, totalSeconds = sampleCount+float64(count), totalSeconds+float64(count)*lowerBound
		}
	}
	meanSeconds := (totalSeconds - meter.totalSeconds) / max(sampleCount-meter.sampleCount, 1)
	meter.sampleCount, meter.totalSeconds = sampleCount, totalSeconds
	delays := [...]time.Duration{time.Duration(meanSeconds * 1e9), meter.recentDelays[0], meter.recentDelays[1]}
	meter.recentDelays = delays
	slices.Sort(delays[:])
	return delays[1]
}

// roundTripMeter keeps the minimum over a window that is long enough to include an instant without a backlog.
type roundTripMeter struct {
	samples     [30 * time.Second / UpdateInterval]time.Duration
	sampleCount int
}

// measureMinimum takes the median of the node's groups as its sample, so that one group without a quorum has no effect.
func (meter *roundTripMeter) measureMinimum(statuses []replication.Status) time.Duration {
	var roundTrips []time.Duration
	for _, status := range statuses {
		if status.LeaderID != 0 && status.QuorumRoundTrip > 0 {
			roundTrips = append(roundTrips, status.QuorumRoundTrip)
		}
	}
	if slices.Sort(roundTrips); len(roundTrips) > 0 {
		meter.samples[meter.sampleCount%len(meter.samples)] = roundTrips[len(roundTrips)/2]
		meter.sampleCount++
	}
	return slices.Min(meter.samples[:min(max(meter.sampleCount, 1), len(meter.samples))])
}

// logMeter derives the age of the oldest pending entries from successive samples of each log's indexes.
type logMeter struct{ lagsByGroup map[uint32]logLag }

type logLag struct {
	commit, apply indexLag
	// The fields below are of the latest sample.
	commitDelay time.Duration
	commitIndex uint64
	voters      []uint64
	// lastDelayTime is when commitDelay last exceeded targetLogDelay.
	lastCommitTime, lastDelayTime time.Time
}

// indexLag holds the samples of a leading index that a trailing index has not reached, oldest first.
type indexLag []indexSample

type indexSample struct {
	index      uint64
	sampleTime time.Time
}

func (meter *logMeter) measureDelays(statuses []replication.Status, now time.Time) (commit, apply time.Duration) {
	lagsByGroup := map[uint32]logLag{}
	for _, status := range statuses {
		if status.IsLeader {
			lag := meter.lagsByGroup[status.GroupID]
			lag.commitDelay = lag.commit.measureDelay(status.LastIndex, status.CommitIndex, now)
			if lag.commitDelay > targetLogDelay {
				lag.lastDelayTime = now
			}
			if lag.commitIndex != 0 && lag.commitIndex < status.CommitIndex {
				lag.lastCommitTime = now
			}
			lag.commitIndex, lag.voters = status.CommitIndex, status.Voters
			apply = max(apply, lag.apply.measureDelay(status.CommitIndex, status.AppliedIndex, now))
			lagsByGroup[status.GroupID] = lag
		}
	}
	meter.lagsByGroup = lagsByGroup
	for id, lag := range lagsByGroup {
		if lag.commitDelay > commit && !meter.isSlowGroup(sharding.GroupID(id), now) {
			commit = lag.commitDelay
		}
	}
	return commit, apply
}

// listSlowDecisionGroups returns commit delays of the latest sample.
func (meter *logMeter) listSlowDecisionGroups(now time.Time) map[sharding.GroupID]time.Duration {
	delaysByGroup := map[sharding.GroupID]time.Duration{}
	for rawID, lag := range meter.lagsByGroup {
		if id := sharding.GroupID(rawID); id.GetKind() == pomonav1.GroupKind_GROUP_KIND_DECISION && meter.isSlowGroup(id, now) {
			delaysByGroup[id] = lag.commitDelay
		}
	}
	return delaysByGroup
}

// isSlowGroup reports whether a group waits for its own followers rather than for this node, which shows in another group
// that commits promptly through other followers. Shedding the rounds of other decision groups then gains nothing.
func (meter *logMeter) isSlowGroup(id sharding.GroupID, now time.Time) bool {
	lag := meter.lagsByGroup[uint32(id)]
	if now.Sub(lag.lastDelayTime) >= promptWindow {
		return false
	}
	for _, other := range meter.lagsByGroup {
		if now.Sub(other.lastCommitTime) < promptWindow && now.Sub(other.lastDelayTime) >= promptWindow &&
			slices.ContainsFunc(other.voters, func(voter uint64) bool { return !slices.Contains(lag.voters, voter) }) {
			return true
		}
	}
	return false
}

// peerMeter measures the lag of the followers that lead other groups. A log commits at the rate of its fastest
// majority, but a leader applies only what its own disk has written, so the entries that other leaders queue on that
// disk delay its groups. A node that leads no group delays nobody, and is ignored.
type peerMeter struct{ lagsByFollower map[followerKey]indexLag }

type followerKey struct {
	groupID uint32
	nodeID  uint64
}

// measureDelay ignores the groups of delaysBySlowGroup, whose own lanes limit them.
func (meter *peerMeter) measureDelay(
	statuses []replication.Status, delaysBySlowGroup map[sharding.GroupID]time.Duration, now time.Time,
) (delay time.Duration) {
	isLeaderByNode := map[uint64]bool{}
	for _, status := range statuses {
		isLeaderByNode[status.LeaderID] = true
	}
	lagsByFollower := map[followerKey]indexLag{}
	for _, status := range statuses {
		if _, isSlow := delaysBySlowGroup[sharding.GroupID(status.GroupID)]; isSlow {
			continue
		}
		for _, follower := range status.Followers {
			if follower.IsActive && isLeaderByNode[follower.NodeID] && slices.Contains(status.Voters, follower.NodeID) {
				key := followerKey{status.GroupID, follower.NodeID}
				lag := meter.lagsByFollower[key]
				delay = max(delay, lag.measureDelay(status.LastIndex, follower.MatchIndex, now))
				lagsByFollower[key] = lag
			}
		}
	}
	meter.lagsByFollower = lagsByFollower
	return delay
}

func (lag *indexLag) measureDelay(leadingIndex, trailingIndex uint64, now time.Time) time.Duration {
	if len(*lag) == 0 || (*lag)[len(*lag)-1].index < leadingIndex {
		*lag = append(*lag, indexSample{leadingIndex, now})
	}
	*lag = slices.DeleteFunc(*lag, func(sample indexSample) bool { return sample.index <= trailingIndex })
	if len(*lag) == 0 {
		return 0
	}
	return now.Sub((*lag)[0].sampleTime)
}
