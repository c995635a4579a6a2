package generator

import (
	"time"

	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/population"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

const loggedLag = 200 * time.Millisecond

// computeMaxLaggedCount returns how many of a whole run's planned actions may exceed history.MaxSchedulingLag.
func computeMaxLaggedCount(definition *workload.Workload, models []*population.Model) int64 {
	actionCount := definition.DirectTransactions.RatePerSecond * float64(definition.Duration)
	for _, model := range models {
		// Each client joins and uploads, and each hospital awaits the attempt.
		actionCount += float64(model.RoundCount * (2*model.ClientCount + min(model.ClientCount, definition.HospitalCount)))
	}
	return int64(actionCount * (1 - history.SchedulingLagQuantile))
}

// recordLag records that an action that was due at scheduledTime begins now.
func (generator *Generator) recordLag(action string, scheduledTime time.Duration) {
	lag := generator.getTime() - scheduledTime
	generator.schedulingLag.AddSample(lag)
	if lag > history.MaxSchedulingLag {
		generator.laggedCount.Add(1)
	}
	if lag > loggedLag {
		generator.Logger.Debug("action began late", "action", action, "scheduled_time", scheduledTime, "lag", lag)
	}
}

// skipBackloggedUpload reports whether to omit an upload that missed its deadline through the generator's
// own backlog, and would only prolong it. That reduces the load, so it happens only once the lag has
// made the run invalid. A straggler is late by plan, and always sends its upload.
func (generator *Generator) skipBackloggedUpload(dueTime, deadline time.Duration) bool {
	if generator.laggedCount.Load() <= generator.maxLaggedCount || dueTime >= deadline ||
		generator.getTime() <= max(deadline, dueTime+time.Second) {
		return false
	}
	generator.skipReportOnce.Do(func() {
		generator.addFailure("over %d actions lagged by more than %v, so uploads that missed their deadline were not sent",
			generator.maxLaggedCount, history.MaxSchedulingLag)
	})
	return true
}
