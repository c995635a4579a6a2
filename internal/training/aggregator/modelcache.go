package aggregator

import (
	"time"

	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
)

// idleModelTimeout is how long a study's model outlasts its clients' last request. It exceeds a long poll.
const idleModelTimeout = 2 * roundwire.AwaitTimeout

func (runner *studyRunner) recordRequest() {
	runner.lastRequestTime.Store(new(time.Now()))
	select {
	case runner.requestArrived <- struct{}{}:
	default:
	}
}

func (runner *studyRunner) hasRecentRequest() bool {
	requestTime := runner.lastRequestTime.Load()
	return requestTime != nil && time.Since(*requestTime) < idleModelTimeout
}

// reserveModelMemory reports whether the runner may keep its model between attempts. Otherwise it reads the model once
// a round has its memory, and the clients cannot prefetch it.
func (runner *studyRunner) reserveModelMemory() bool {
	spec := runner.definition.spec
	byteCount := int64(1+spec.GetModelOptimizer().CountMoments()) * int64(spec.ParameterCount) * roundwire.WordSize
	if spec.ParameterCount > model.MaxExactParameterCount {
		// The step has about a byte for each parameter.
		byteCount += int64(spec.ParameterCount)
	}
	if runner.cachedModelBytes == 0 && runner.aggregator.modelMemory.TryAcquire(byteCount) {
		runner.cachedModelBytes = byteCount
	}
	return runner.cachedModelBytes > 0
}

func (runner *studyRunner) evictModel() {
	runner.aggregator.modelMemory.Release(runner.cachedModelBytes)
	runner.latestModel, runner.cachedModelBytes = nil, 0
	runner.broadcaster.updateStatus(func(status *studyStatus) { status.model = nil })
}

func (runner *studyRunner) evictUncachedModel() {
	if runner.cachedModelBytes == 0 {
		runner.evictModel()
	}
}
