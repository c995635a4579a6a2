package daemon

import (
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// loadStepRatio is the ratio of each end time of a loadSchedule to the previous one.
const loadStepRatio = 1.25

// costPerLoadTime is the cost of expressions that a table's declared load time covers.
const costPerLoadTime = 256

// scaleLoadTime grows with a study's expressions, so that a researcher cannot add work until the load outlasts it.
func scaleLoadTime(declaredTime time.Duration, spec *studyspec.Spec) time.Duration {
	return time.Duration(float64(declaredTime) * max(float64(spec.EstimateExpressionCost())/costPerLoadTime, 1))
}

// loadSchedule hides how long a study's table takes to load, which depends on the records. Between start and the return of
// waitForEnd, the daemon sends the service nothing for that study.
//
// The possible end times are drawn before a record is read, and the load ends at the first one that follows its work. So all loads
// within the declared time look the same. Beyond it, the end times have a random phase, and a researcher cannot tune a study so that
// one patient's rows decide the step. journal/fixed-load-time.md has the argument.
//
// The zero value has not started. start must not be concurrent with another method.
type loadSchedule struct {
	startTime time.Time
	// firstStep is log-uniform from declaredTime to loadStepRatio times that.
	declaredTime, firstStep time.Duration
	isPending               atomic.Bool
}

func (schedule *loadSchedule) start(declaredTime time.Duration) {
	schedule.startTime, schedule.declaredTime = time.Now(), declaredTime
	schedule.firstStep = time.Duration(float64(declaredTime) * math.Pow(loadStepRatio, rand.Float64()))
	schedule.isPending.Store(true)
}

// computeRemainingTime returns the time until the next end time, or 0 unless a load is pending.
func (schedule *loadSchedule) computeRemainingTime() time.Duration {
	if !schedule.isPending.Load() {
		return 0
	}
	elapsedTime, step := time.Since(schedule.startTime), schedule.firstStep
	for step < elapsedTime {
		step = time.Duration(float64(step) * loadStepRatio)
	}
	return step - elapsedTime
}

// waitForEnd must follow all work that depends on a record.
func (schedule *loadSchedule) waitForEnd(ctx context.Context, logger *slog.Logger) error {
	if !schedule.isPending.Load() {
		return nil
	}
	// The entry precedes the choice of the end time, so that a blocked log counts as part of the load.
	if loadTime := time.Since(schedule.startTime).Round(time.Millisecond); loadTime <= schedule.declaredTime {
		logger.Info("loaded the table", "duration", loadTime)
	} else {
		logger.Warn("loaded the table after its load time, which the service sees: raise --load-time of 'pomona agent table register'",
			"duration", loadTime, "load_time", schedule.declaredTime)
	}
	err := transport.Sleep(ctx, schedule.computeRemainingTime())
	schedule.isPending.Store(err != nil)
	return err
}
