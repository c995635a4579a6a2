package admission

import (
	"maps"
	"slices"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
)

// roundLane admits the rounds and direct transactions of some decision groups. A group that waits for its own followers
// has a lane of its own, so that its delay sheds only its own work. The controller's mutex guards every lane.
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
		return controller.slowLanes[group]
	}
	return &controller.roundLane
}

// selectTransactionLane is selectLane for direct transactions, which this node may forward. It requires the mutex.
func (controller *Controller) selectTransactionLane(group sharding.GroupID) *roundLane {
	if controller.slowGroups.isSlowGroup(group) {
		return controller.slowLanes[group]
	}
	return controller.selectLane(group)
}

// IsSlowGroup reports whether the direct transactions of a decision group have limits of their own.
func (controller *Controller) IsSlowGroup(group sharding.GroupID) bool {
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
	for _, lane := range controller.slowLanes {
		study, other := lane.rounds.studies[studyName], latest.rounds.studies[studyName]
		if study != nil && (other == nil || study.decisionTime.After(other.decisionTime)) {
			latest = lane
		}
	}
	return latest
}

// updateSlowLanes keeps the lane of a group that has recovered until its calls have ended and its studies are forgotten,
// so that a group that is slow again keeps its measurements. The caller holds the mutex.
func (controller *Controller) updateSlowLanes(backlog Backlog, pressure float64) {
	controller.slowGroups.updateGroups(time.Now())
	slowIDs := slices.AppendSeq(slices.Collect(maps.Keys(backlog.DelaysBySlowGroup)), maps.Keys(controller.slowGroups.sampleTimesBySlowGroup))
	for _, id := range slowIDs {
		if controller.slowLanes[id] == nil {
			controller.slowLanes[id] = newRoundLane(controller.coreCount)
		}
	}
	for id, lane := range controller.slowLanes {
		lane.updateRounds(backlog.DelaysBySlowGroup[id]+backlog.ApplyDelay, pressure)
		callCount := lane.roundPool.runningCount + lane.roundPool.waitingCount
		for _, pool := range []*pool{&lane.smallPool, &lane.largePool} {
			pool.updateLimit(max(pressure, lane.peakLogPressure))
			callCount += pool.runningCount + pool.waitingCount
		}
		if !slices.Contains(slowIDs, id) && callCount+len(lane.rounds.studies) == 0 {
			delete(controller.slowLanes, id)
		}
	}
}

// updateRounds adapts the round pool and the gate.
//
// A log's delay falls to zero whenever a large entry commits, although the disks, which every leader fills, are as
// busy as before. So the pool follows the recent peak, or it would return to its idle limit between two entries.
func (lane *roundLane) updateRounds(logDelay time.Duration, pressure float64) {
	pool := &lane.roundPool
	logPressure := min(logDelay.Seconds()/targetLogDelay.Seconds(), maxLogPressure)
	lane.peakLogPressure = max(lane.peakLogPressure*peakDecay, logPressure)
	pool.minRunningCount = minRoundCallCount
	if lane.peakLogPressure > singleCallPressure {
		pool.minRunningCount = 1
	}
	pool.updateLimit(max(pressure, lane.peakLogPressure))
	isBehindLog := lane.peakLogPressure > 1 && pool.runningCount+pool.waitingCount > 1
	lane.rounds.finishSample(isBehindLog || pool.getLongestWait() >= backlogDelay)
}
