package agent

import (
	"sync"
	"sync/atomic"
	"time"
)

// trainerState is what a Study knows about its trainer, or about its evaluator. It is safe for concurrent use.
type trainerState struct {
	// timing is nil until it is declared or rehearsed.
	timing   atomic.Pointer[trainerTiming]
	failures failureMonitor
	// runningPatients has the key patient.Index for each call of AddGradients or AddEvaluations that has not returned.
	runningPatients sync.Map
}

// trainerTiming is the time that an attempt must leave.
type trainerTiming struct {
	// trainingTime is for the whole trainer, and patientCallTime for its call of AddGradients or AddEvaluations.
	trainingTime, patientCallTime time.Duration
	// rehearsedSampleSize is 0 for a declared time.
	rehearsedSampleSize int
}

// isPatientTimeKnown is false without a timing, and after a rehearsal of no patients, which measures only the setup.
func (timing trainerTiming) isPatientTimeKnown() bool {
	return timing.rehearsedSampleSize > 0 || timing.patientCallTime > 0
}

func (study *Study) selectTrainer(isEvaluation bool) *trainerState {
	if isEvaluation {
		return &study.evaluator
	}
	return &study.trainer
}
