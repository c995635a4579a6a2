package report

import (
	"math"
	"slices"
	"time"

	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// addGapFigures measures starvation, inside fault windows too.
func (report *Report) addGapFigures(definition *workload.Workload, record *history.History, rounds []Round) {
	var releaseTimes, commitTimes []time.Duration
	releaseCounts := make([]int, len(definition.ListModels()))
	for _, round := range rounds {
		if round.ReadableTime != 0 {
			releaseCounts[round.ModelIndex]++
			releaseTimes = append(releaseTimes, round.ReadableTime)
		}
	}
	for index := range record.Transactions {
		if transaction := &record.Transactions[index]; transaction.Decision.IsCharged() && transaction.IsDecidedForOwner() {
			commitTimes = append(commitTimes, transaction.DecisionTime)
		}
	}
	slices.Sort(releaseTimes)
	slices.Sort(commitTimes)
	duration := definition.Duration.ToDuration()
	listFaultGaps := func(eventTimes []time.Duration, hasLoad bool) []*float64 {
		gaps := make([]*float64, len(record.Faults))
		for index, fault := range record.Faults {
			if hasLoad && fault.HasFired {
				gaps[index] = new(ComputeMaxGap(eventTimes, fault.Onset, fault.End+history.RecoveryGracePeriod, duration).Seconds())
			}
		}
		return gaps
	}
	report.FaultReleaseGapsSeconds = listFaultGaps(releaseTimes, len(rounds) > 0)
	report.FaultTransactionGapsSeconds = listFaultGaps(commitTimes, len(record.Transactions) > 0)
	if len(rounds) > 0 {
		report.MaxReleaseGapSeconds = new(ComputeMaxGap(releaseTimes, 0, math.MaxInt64, duration).Seconds())
		report.MinStudyReleaseCount = slices.Min(releaseCounts)
	}
}

// ComputeMaxGap returns the longest interval without any of sortedTimes that starts from begin up to end. The interval
// after the last of them lasts until loadEnd.
func ComputeMaxGap(sortedTimes []time.Duration, begin, end, loadEnd time.Duration) (maxGap time.Duration) {
	firstIndex, _ := slices.BinarySearch(sortedTimes, begin)
	previousTime := begin
	for _, eventTime := range sortedTimes[firstIndex:] {
		if maxGap, previousTime = max(maxGap, eventTime-previousTime), eventTime; eventTime >= end {
			return maxGap
		}
	}
	return max(maxGap, loadEnd-previousTime)
}
