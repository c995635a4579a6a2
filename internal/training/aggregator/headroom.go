package aggregator

import (
	"context"
	"time"

	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// The decision groups even out the loads that aggregators report. An aggregator without headroom adds a penalty to
// its own, until enough of its studies have moved. journal/aggregator-leases.md compares the alternatives.
const (
	headroomInterval  = 3 * time.Second
	targetUtilization = 0.85
	// In each interval, the penalty changes by penaltyGain times the load times the utilization's excess. A saturated
	// aggregator thus adds 30% of its load in a period of 30 s, in which each study can move once.
	penaltyGain = 0.2
	// minExcess makes studies return five times more slowly than they leave.
	minExcess = -0.03
	// maxPenaltyFactor times the load ends the penalty's growth, for when no other aggregator has headroom either.
	maxPenaltyFactor = 3
)

// computeLoadPenalty returns the penalty after an interval with the given utilization, which is from 0 to 1.
func computeLoadPenalty(penalty, load, utilization float64) float64 {
	excess := utilization - targetUtilization
	if excess > 0 {
		return max(penalty, min(penalty+penaltyGain*excess*load, maxPenaltyFactor*load))
	}
	return max(0, penalty+penaltyGain*max(excess, minExcess)*max(load, penalty))
}

// trackHeadroom maintains the load penalty of set until ctx ends.
func (aggregator *aggregator) trackHeadroom(ctx context.Context, set *leaseSet) {
	meter := newCPUMeter()
	for startTime := time.Now(); transport.Sleep(ctx, headroomInterval) == nil; startTime = time.Now() {
		utilization := meter.measureUtilization()
		// A shortage of memory, connections or bandwidth shows as shed work.
		if len(aggregator.refusals.ListShedWorkSince(startTime)) > 0 {
			utilization = 1
		}
		set.recordUtilization(utilization)
	}
}
