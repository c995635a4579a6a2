package admission

import (
	"slices"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
)

// groupLimitDivisor divides the idle limit of one group's transactions, so that a burst over four groups is no larger
// than one in the common lane.
const groupLimitDivisor = 4

// roundLane admits the rounds and direct transactions of some decision groups. A group that waits for its own followers
// has a lane of its own, so that its delay sheds only its own work. So has a group that another node leads, for its direct
// transactions. The controller's mutex guards every lane.
type roundLane struct {
	smallPool, largePool, roundPool pool
	rounds                          roundGate
	// peakLogPressure is the decaying peak of the ratio of the log delay to targetLogDelay.
	peakLogPressure float64
}

func newRoundLane(coreCount int) *roundLane {
	return &roundLane{
		smallPool: newPool(newCostLimit(coreCount, 1), 1),
		largePool: newPool(newCostLimit(coreCount, 1), 1),
		roundPool: newPool(newCostLimit(coreCount, 4), minRoundCallCount),
	}
}

// selectLane requires the mutex.
func (controller *Controller) selectLane(group sharding.GroupID) *roundLane {
	if _, isSlow := controller.backlog.DelaysBySlowGroup[group]; isSlow {
		return controller.getGroupLane(group)
	}
	return &controller.roundLane
}

// selectTransactionLane is selectLane for direct transactions, or for other calls if group is zero. Only a group's leader
// can tell the group's delay from its own, so the calls that a node forwards never adapt the limit of any others. The
// caller holds the mutex.
func (controller *Controller) selectTransactionLane(group sharding.GroupID) *roundLane {
	if group != 0 && !slices.Contains(controller.backlog.LedGroups, group) {
		return controller.getGroupLane(group)
	}
	return controller.selectLane(group)
}

// getGroupLane requires the mutex.
func (controller *Controller) getGroupLane(group sharding.GroupID) *roundLane {
	if controller.groupLanes[group] == nil {
		lane, limit := newRoundLane(controller.coreCount), newCostLimit(max(controller.coreCount/groupLimitDivisor, 1), 1)
		controller.groupLanes[group], lane.smallPool.limit, lane.largePool.limit = lane, limit, limit
	}
	return controller.groupLanes[group]
}

// HasOwnLimits reports whether the direct transactions of a decision group have limits of their own.
func (controller *Controller) HasOwnLimits(group sharding.GroupID) bool {
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	return controller.selectTransactionLane(group) != &controller.roundLane
}

// getRoundBottleneck requires the mutex.
func (controller *Controller) getRoundBottleneck(round Round) pomonav1.Resource {
	if controller.selectLane(round.Group) != &controller.roundLane {
		return pomonav1.Resource_RESOURCE_NETWORK
	}
	return controller.bottleneck
}

// findStudyLane returns the lane that has decided the study's latest round. It requires the mutex.
func (controller *Controller) findStudyLane(studyName string) *roundLane {
	latest := &controller.roundLane
	for _, lane := range controller.groupLanes {
		study, other := lane.rounds.studies[studyName], latest.rounds.studies[studyName]
		if study != nil && (other == nil || study.decisionTime.After(other.decisionTime)) {
			latest = lane
		}
	}
	return latest
}

// updateGroupLanes keeps the lane of a group that is not slow until its calls have ended, its studies are forgotten and any
// limit that it uses has recovered, so that a group that is slow again keeps its measurements. The caller holds the mutex.
func (controller *Controller) updateGroupLanes(roundPressure, transactionPressure float64) {
	backlog := controller.backlog
	for id := range backlog.DelaysBySlowGroup {
		controller.getGroupLane(id)
	}
	for id, lane := range controller.groupLanes {
		lane.updateRounds(backlog.DelaysBySlowGroup[id]+backlog.ApplyDelay, backlog.MinRoundTrip, roundPressure)
		callCount := lane.roundPool.runningCount + lane.roundPool.waitingCount
		_, isNeeded := backlog.DelaysBySlowGroup[id]
		for _, pool := range []*pool{&lane.smallPool, &lane.largePool} {
			pool.updateLimit(max(transactionPressure, lane.peakLogPressure), backlog.MinRoundTrip)
			callCount += pool.runningCount + pool.waitingCount
			isNeeded = isNeeded || pool.limit.value < pool.limit.idleValue && !slices.Contains(backlog.LedGroups, id)
		}
		if !isNeeded && callCount+len(lane.rounds.studies) == 0 {
			delete(controller.groupLanes, id)
		}
	}
}

// updateRounds adapts the round pool and the gate.
//
// A log's delay falls to zero whenever a large entry commits, although the disks, which every leader fills, are as
// busy as before. So the pool follows the recent peak, or it would return to its idle limit between two entries.
func (lane *roundLane) updateRounds(logDelay, roundTrip time.Duration, pressure float64) {
	pool := &lane.roundPool
	logPressure := min(logDelay.Seconds()/targetLogDelay.Seconds(), maxLogPressure)
	lane.peakLogPressure = max(lane.peakLogPressure*peakDecay, logPressure)
	pool.minRunningCount = minRoundCallCount
	if lane.peakLogPressure > singleCallPressure {
		pool.minRunningCount = 1
	}
	pool.updateLimit(max(pressure, lane.peakLogPressure), roundTrip)
	isBehindLog := lane.peakLogPressure > 1 && pool.runningCount+pool.waitingCount > 1
	lane.rounds.finishSample(isBehindLog || pool.getLongestWait() >= backlogDelay)
}
