package agent

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// trainerState is what a Study knows about its trainer, or about its evaluator. It is safe for concurrent use.
type trainerState struct {
	// timing is nil until it is declared or rehearsed.
	timing   atomic.Pointer[trainerTiming]
	failures failureMonitor
	// lateCall is closed when the last call that outlasted its attempt returns.
	lateCall atomic.Pointer[chan struct{}]
	// runningPatients has the key patient.Index for each call of AddGradients or AddEvaluations that has not returned.
	runningPatients sync.Map
}

// trainerTiming is the time that an attempt must leave.
type trainerTiming struct {
	// trainingTime is for the whole trainer, and patientCallTime for its call of AddGradients or AddEvaluations.
	trainingTime, patientCallTime time.Duration
}

func (study *Study) selectTrainer(isEvaluation bool) *trainerState {
	if isEvaluation {
		return &study.evaluator
	}
	return &study.trainer
}

// waitUntilReady blocks while a late call is running, because a join would have its patients charged for noise.
func (study *Study) waitUntilReady(ctx context.Context, trainer *trainerState) error {
	if lateCall := trainer.lateCall.Swap(nil); lateCall != nil {
		// A blocked log must not delay the join.
		go study.agent.logger.Warn("joining no attempt until the late trainer returns", "study", study.feed.study.Name)
		select {
		case <-*lateCall:
		case <-ctx.Done():
			trainer.lateCall.CompareAndSwap(nil, lateCall)
			return ctx.Err()
		}
	}
	return trainer.failures.checkDropouts()
}
