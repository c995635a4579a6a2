package aggregator

import (
	"context"
	"runtime"
	"time"

	"github.com/prometheus/procfs"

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
	for previous := sampleCPU(); transport.Sleep(ctx, headroomInterval) == nil; {
		current := sampleCPU()
		utilization := current.computeUtilization(previous)
		// A shortage of memory, connections or bandwidth shows as shed work.
		if len(aggregator.refusals.ListShedWorkSince(previous.time)) > 0 {
			utilization = 1
		}
		set.recordUtilization(utilization)
		previous = current
	}
}

// cpuSample holds cumulative CPU times. They are zero on a system without /proc.
type cpuSample struct {
	time time.Time
	// busySeconds and idleSeconds are the machine's. Time that its host has stolen counts as busy.
	busySeconds, idleSeconds, processSeconds float64
}

func sampleCPU() cpuSample {
	sample := cpuSample{time: time.Now()}
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return sample
	}
	if machine, err := fileSystem.Stat(); err == nil {
		total := machine.CPUTotal
		sample.busySeconds = total.User + total.System + total.IRQ + total.SoftIRQ + total.Steal
		sample.idleSeconds = total.Idle + total.Iowait + total.Nice
	}
	if process, err := fileSystem.Self(); err == nil {
		if status, err := process.Stat(); err == nil {
			sample.processSeconds = status.CPUTime()
		}
	}
	return sample
}

// computeUtilization returns the used fraction of the machine's cores since previous, or that of the process's own
// limit if that is higher.
func (sample cpuSample) computeUtilization(previous cpuSample) float64 {
	limitSeconds := sample.time.Sub(previous.time).Seconds() * float64(runtime.GOMAXPROCS(0))
	utilization := (sample.processSeconds - previous.processSeconds) / limitSeconds
	if busySeconds := sample.busySeconds - previous.busySeconds; busySeconds > 0 {
		utilization = max(utilization, busySeconds/(busySeconds+sample.idleSeconds-previous.idleSeconds))
	}
	return min(max(utilization, 0), 1)
}
