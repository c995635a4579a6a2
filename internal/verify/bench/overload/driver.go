package overload

import (
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/report"
)

// sample is one finished operation. Its times are measured from time zero.
type sample struct {
	arrivalTime, finishTime time.Duration
	isSuccessful            bool
}

// driver starts a job's operations as the steps prescribe, and records each result. It is safe for
// concurrent use. An operation may outlast the step in which it arrived.
type driver struct {
	startTime time.Time
	// runOperation receives a number that no other operation has.
	runOperation   func(number int) error
	logger         *slog.Logger
	operationCount atomic.Int64
	schedulingLag  history.Histogram
	running        sync.WaitGroup

	// mutex guards the fields below until runSteps returns. Elements of samples never change.
	mutex       sync.Mutex
	samples     []sample
	errorCounts map[string]int
}

func newDriver(startTime time.Time, runOperation func(number int) error, logger *slog.Logger) *driver {
	return &driver{
		startTime: startTime, runOperation: runOperation, logger: logger,
		schedulingLag: history.NewHistogram(), errorCounts: map[string]int{},
	}
}

func (driver *driver) getTime() time.Duration { return time.Since(driver.startTime) }

func (driver *driver) sleepUntil(instant time.Duration) { time.Sleep(instant - driver.getTime()) }

// runSteps returns once every operation has finished, with the measurements stored in steps.
func (driver *driver) runSteps(steps []Step, callerCounts []int) {
	callerCount, capacity := callerCounts[0], 0.0
	for index := range steps {
		switch step := &steps[index]; step.Kind {
		case stepSearch:
			callerCount = driver.findBestCallerCount(*step, callerCounts)
		case stepCapacity, stepBatch:
			step.CallerCount = callerCount
			capacity = driver.runClosedLoop(callerCount, step.Begin, step.End)
		default:
			driver.runOpenLoop(step.LoadFactor*capacity, step.Begin, step.End)
		}
		samples, errorCounts := driver.getResults()
		step := measureStep(steps[index], samples)
		driver.logger.Info("step finished", "kind", step.Kind, "load_factor", step.LoadFactor,
			"offered_per_s", step.OfferedPerSecond, "goodput_per_s", step.GoodputPerSecond, "failed_operations", errorCounts)
	}
	driver.running.Wait()
	for index := range steps {
		steps[index] = measureStep(steps[index], driver.samples)
	}
}

func (driver *driver) getResults() ([]sample, map[string]int) {
	driver.mutex.Lock()
	defer driver.mutex.Unlock()
	return driver.samples, maps.Clone(driver.errorCounts)
}

// findBestCallerCount gives each of callerCounts an equal part of step, and returns the one with the
// highest goodput. It skips a count whose callers would wait more than a second on average, because the
// search would then overload the service before its memory at capacity has been measured.
func (driver *driver) findBestCallerCount(step Step, callerCounts []int) int {
	bestCount, bestGoodput := callerCounts[0], 0.0
	duration := (step.End - step.Begin) / time.Duration(len(callerCounts))
	for index, callerCount := range callerCounts {
		begin := step.Begin + time.Duration(index)*duration
		if index > 1 && float64(callerCount) > bestGoodput {
			callerCount = bestCount
		}
		goodput := driver.runClosedLoop(callerCount, begin, begin+duration)
		driver.logger.Info("searching for the capacity", "caller_count", callerCount, "goodput_per_s", goodput)
		if goodput > bestGoodput {
			bestCount, bestGoodput = callerCount, goodput
		}
	}
	return bestCount
}

// runClosedLoop keeps callerCount operations in progress until end, and returns the goodput per second.
func (driver *driver) runClosedLoop(callerCount int, begin, end time.Duration) float64 {
	// minFailureInterval keeps callers that are refused at once from spinning.
	const minFailureInterval = 100 * time.Millisecond
	driver.sleepUntil(begin)
	for range callerCount {
		driver.running.Go(func() {
			for now := driver.getTime(); now < end; now = driver.getTime() {
				if !driver.recordOperation(now) {
					driver.sleepUntil(now + minFailureInterval)
				}
			}
		})
	}
	driver.sleepUntil(end)
	samples, _ := driver.getResults()
	return measureStep(Step{Begin: begin, End: end}, samples).GoodputPerSecond
}

// runOpenLoop starts evenly spaced operations until end, whether or not earlier ones have finished.
func (driver *driver) runOpenLoop(ratePerSecond float64, begin, end time.Duration) {
	for index := 0.0; index < ratePerSecond*(end-begin).Seconds(); index++ {
		arrivalTime := begin + time.Duration(index/ratePerSecond*float64(time.Second))
		driver.sleepUntil(arrivalTime)
		driver.running.Go(func() {
			driver.schedulingLag.AddSample(driver.getTime() - arrivalTime)
			driver.recordOperation(arrivalTime)
		})
	}
	driver.sleepUntil(end)
}

func (driver *driver) recordOperation(arrivalTime time.Duration) (isSuccessful bool) {
	err := driver.runOperation(int(driver.operationCount.Add(1) - 1))
	finished, code := sample{arrivalTime, driver.getTime(), err == nil}, connect.CodeOf(err).String()
	driver.mutex.Lock()
	defer driver.mutex.Unlock()
	if driver.samples = append(driver.samples, finished); err != nil {
		driver.errorCounts[code]++
	}
	return err == nil
}

// measureStep returns step with the figures of its operations. Goodput counts an operation in the
// step in which it finished, and the other figures in the step in which it arrived.
func measureStep(step Step, samples []sample) Step {
	var arrivalCount, successCount float64
	var latencies []float64
	for _, sample := range samples {
		if sample.isSuccessful && step.containsTime(sample.finishTime) {
			successCount++
		}
		if !step.containsTime(sample.arrivalTime) {
			continue
		}
		if arrivalCount++; sample.isSuccessful {
			latencies = append(latencies, 1000*(sample.finishTime-sample.arrivalTime).Seconds())
		}
	}
	seconds := (step.End - step.Begin).Seconds()
	step.OfferedPerSecond, step.GoodputPerSecond = arrivalCount/seconds, successCount/seconds
	step.P99Millis = report.ComputeQuantile(latencies, 0.99)
	return step
}

// computeRecoveryTime returns the time from the start of the recovery step to the end of its last
// abnormal second. A second is normal if minNormalFraction of its arrivals succeeded within twice the
// p99 latency at capacity, or within minLatencyLimit if that is longer.
func computeRecoveryTime(steps []Step, samples []sample) (recoveryTime time.Duration) {
	const minNormalFraction, minLatencyLimit = 0.95, time.Second
	latencyLimit, recovery := minLatencyLimit, Step{}
	for _, step := range steps {
		if step.Kind == stepCapacity && step.P99Millis != nil {
			latencyLimit = max(latencyLimit, 2*time.Duration(*step.P99Millis)*time.Millisecond)
		} else if step.Kind == stepRecovery {
			recovery = step
		}
	}
	arrivalCounts, normalCounts := map[time.Duration]float64{}, map[time.Duration]float64{}
	for _, sample := range samples {
		if recovery.containsTime(sample.arrivalTime) {
			second := (sample.arrivalTime - recovery.Begin).Truncate(time.Second)
			if arrivalCounts[second]++; sample.isSuccessful && sample.finishTime-sample.arrivalTime <= latencyLimit {
				normalCounts[second]++
			}
		}
	}
	for second, arrivalCount := range arrivalCounts {
		if normalCounts[second] < minNormalFraction*arrivalCount {
			recoveryTime = max(recoveryTime, second+time.Second)
		}
	}
	return recoveryTime
}
