package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

// With a secret sample, a client that has drawn its coins uploads whatever its trainer does, and its patients are charged.
// This file keeps a trainer that would be late from getting that far. The service sees who takes part, so the decision is a
// function of the specification, the number of named patients, and a time that the caller declares or that a rehearsal on
// synthetic records measures. It never calls the trainer on a patient.

// defaultPatientTime is what a trainer without a training time is assumed to need for each sampled patient.
const defaultPatientTime = time.Second

// ErrTrainerTooSlow means that the trainer cannot finish before the study's deadline.
var ErrTrainerTooSlow = errors.New("the trainer cannot meet the deadline: " +
	"make it faster, name fewer patients, or ask for a study with a longer upload_timeout")

// ErrRehearsalRequired means that an unchecked trainer or evaluator could have its patients charged for no result.
var ErrRehearsalRequired = errors.New("a rehearsal on synthetic records is required: pass client.WithRehearsal or " +
	"client.WithEvaluationRehearsal to Run, or call RehearseTraining, RehearseEvaluation or SetTrainingTime before AwaitAttempt")

// GetTrainingWindow returns the time that a trainer has if joining lasts until join_timeout, and if it
// closes at once.
func (study *Study) GetTrainingWindow() (shortest, longest time.Duration) {
	return computeTrainingWindow(study.GetSpec())
}

func computeTrainingWindow(spec *pomonav1.StudySpec) (shortest, longest time.Duration) {
	fraction := 1.0
	if spec.GetSamplingRate() < 1 {
		fraction = trainingEndFraction
	}
	uploadTimeout, joinTimeout := spec.GetUploadTimeout().AsDuration(), spec.GetJoinTimeout().AsDuration()
	return time.Duration(fraction * float64(uploadTimeout-joinTimeout)), time.Duration(fraction * float64(uploadTimeout))
}

// SetTrainingTime declares how long the trainer and the evaluator each need. It fails unless that fits in ComputeFraction
// of some attempt's window, which is what AddGradients gives the patients.
func (study *Study) SetTrainingTime(trainingTime time.Duration) error {
	if trainingTime <= 0 {
		return fmt.Errorf("trainingTime is %v, expected more than 0", trainingTime)
	}
	// The upper bound keeps the conversion from overflowing.
	requiredTime := time.Duration(min(float64(trainingTime)/ComputeFraction, 1<<62))
	timing := trainerTiming{trainingTime: requiredTime, patientCallTime: requiredTime}
	return cmp.Or(study.storeTiming(false, timing), study.storeTiming(true, timing))
}

func (study *Study) storeTiming(isEvaluation bool, timing trainerTiming) error {
	if _, longest := study.GetTrainingWindow(); timing.trainingTime > longest {
		return fmt.Errorf("the training time with its margin is %v, expected at most %v: %w", timing.trainingTime, longest, ErrTrainerTooSlow)
	}
	study.selectTrainer(isEvaluation).timing.Store(&timing)
	return nil
}

// CheckDefaultTrainingTime fails unless a trainer without a training time may join with patientCount patients. At a sampling
// rate of 1 it always may, because a late trainer drops out uncharged.
func CheckDefaultTrainingTime(spec *pomonav1.StudySpec, patientCount int) error {
	sampleSize := computeMaxSampleSize(patientCount, spec.GetSamplingRate())
	window, _ := computeTrainingWindow(spec)
	if spec.GetSamplingRate() < 1 && time.Duration(sampleSize)*defaultPatientTime > window {
		return fmt.Errorf("sampling_rate is %v, and a training window of %v leaves less than %v for each of %d patients: %w",
			spec.GetSamplingRate(), window, defaultPatientTime, sampleSize, ErrRehearsalRequired)
	}
	return nil
}

// checkTrainingWindow fails if the update would be charged although its trainer cannot finish. It must
// be called before the caller has seen the sample.
func (update *Update) checkTrainingWindow(trainingTime time.Duration) error {
	timeLeft := time.Until(update.trainingDeadline)
	if update.isSampleSecret && timeLeft <= trainingTime {
		return fmt.Errorf("%v is left for training, expected more than %v: %w",
			timeLeft, trainingTime, ErrTrainerTooSlow)
	}
	return nil
}

// computeMaxSampleSize returns a size that a Poisson sample exceeds with probability below 1e-4.
func computeMaxSampleSize(patientCount int, samplingRate float64) int {
	mean := float64(patientCount) * samplingRate
	return min(patientCount, int(mean+4*math.Sqrt(mean*(1-samplingRate)))+3)
}

// RehearseTraining runs rehearsal on synthetic weights and on the largest likely sample of patientCount
// patients, whose indexes count from 0. It fails unless rehearsal adds a finite gradient for each in
// time, and otherwise sets the training time.
func (study *Study) RehearseTraining(ctx context.Context, patientCount int, rehearsal Trainer) error {
	return study.runRehearsal(ctx, false, patientCount, rehearsal)
}

// RehearseEvaluation is RehearseTraining for evaluation rounds.
func (study *Study) RehearseEvaluation(ctx context.Context, patientCount int, rehearsal Trainer) error {
	return study.runRehearsal(ctx, true, patientCount, rehearsal)
}

func (study *Study) runRehearsal(ctx context.Context, isEvaluation bool, patientCount int, rehearsal Trainer) error {
	weights, err := buildSyntheticModel(study.GetSpec())
	if err != nil {
		return err
	}
	patients := make([]patient.Index, computeMaxSampleSize(max(patientCount, 0), study.GetSpec().GetSamplingRate()))
	for index := range patients {
		patients[index] = patient.Index(index)
	}
	_, window := study.GetTrainingWindow()
	startTime := time.Now()
	update := study.newRehearsalUpdate(isEvaluation, patients, startTime.Add(window))
	trainerCtx, cancel := context.WithDeadline(ctx, update.trainingDeadline)
	defer cancel()
	select {
	case err = <-startCall(func() error { return rehearsal(trainerCtx, weights, update) }):
	case <-trainerCtx.Done():
	}
	switch sampleSize := len(update.sampled); {
	case ctx.Err() != nil:
		return ctx.Err()
	case trainerCtx.Err() != nil:
		return fmt.Errorf("a rehearsal with %d patients took more than %v: %w", sampleSize, window, ErrTrainerTooSlow)
	case err != nil:
		return fmt.Errorf("rehearsal: %w", err)
	case update.countFiniteGradients() < sampleSize:
		return update.explainMissingResults()
	}
	if stored := study.selectTrainer(isEvaluation).timing.Load(); len(patients) == 0 && stored != nil && stored.isPatientTimeKnown() {
		timing := *stored
		timing.trainingTime = max(timing.trainingTime, time.Since(startTime))
		return study.storeTiming(isEvaluation, timing)
	}
	update.mutex.Lock()
	defer update.mutex.Unlock()
	calls := update.rehearsedCalls
	trainingTime := time.Since(startTime) + max(0, calls.requiredTime-calls.elapsedTime)
	return study.storeTiming(isEvaluation, trainerTiming{max(trainingTime, time.Nanosecond), calls.requiredTime, len(patients)})
}

// scaleTiming returns attempt with the timing for sampleSize patients, if that exceeds the rehearsal's. sampleSize must not depend
// on the sample. The time grows with the patients, or with the calls of each worker if those grow faster.
func (attempt *Attempt) scaleTiming(sampleSize int) *Attempt {
	if attempt.rehearsedSampleSize == 0 || sampleSize <= attempt.rehearsedSampleSize {
		return attempt
	}
	_, callCount := planWorkers(sampleSize, runtime.GOMAXPROCS(0))
	_, rehearsedCallCount := planWorkers(attempt.rehearsedSampleSize, runtime.GOMAXPROCS(0))
	factor := max(float64(sampleSize)/float64(attempt.rehearsedSampleSize), float64(callCount)/float64(rehearsedCallCount))
	scaleDuration := func(duration time.Duration) time.Duration { return time.Duration(min(float64(duration)*factor, 1<<62)) }
	scaled := *attempt
	scaled.trainingTime, scaled.patientCallTime = scaleDuration(attempt.trainingTime), scaleDuration(attempt.patientCallTime)
	return &scaled
}

// explainMissingResults returns the error of a rehearsal that lacks a finite result for some patients.
func (update *Update) explainMissingResults() error {
	finiteCount, sampleSize := update.countFiniteGradients(), len(update.sampled)
	update.mutex.Lock()
	defer update.mutex.Unlock()
	if calls := update.rehearsedCalls; finiteCount+calls.lateCount >= sampleSize {
		return fmt.Errorf("%d of the rehearsal's %d calls exceeded their timeout of %v, which includes any wait for a processor: %w",
			calls.lateCount, sampleSize, calls.callTimeout, ErrTrainerTooSlow)
	}
	return fmt.Errorf("the rehearsal added %d finite results, expected %d", finiteCount, sampleSize)
}

// newRehearsalUpdate returns an update of round 0. It has no session, so it cannot be sealed.
func (study *Study) newRehearsalUpdate(isEvaluation bool, patients []patient.Index, deadline time.Time) *Update {
	message := &pomonav1.AttemptAnnouncement{Attempt: &pomonav1.AttemptID{Study: study.GetSpec().GetName()}}
	announced := &announcement{AttemptAnnouncement: message}
	return &Update{
		attempt: &Attempt{
			agent: study.agent, feed: study.feed, announcement: announced, isEvaluation: isEvaluation, trainer: &trainerState{},
		},
		assignment:       &secagg.Assignment{},
		admitted:         patients,
		sampled:          patients,
		maxSampleSize:    len(patients),
		trainingDeadline: deadline,
		added:            roundwire.NewPositionMask(len(patients)),
	}
}

func (update *Update) countFiniteGradients() int {
	update.mutex.Lock()
	defer update.mutex.Unlock()
	if update.accumulator == nil {
		return 0
	}
	return update.accumulator.GetPatientCount() - update.accumulator.GetNonFiniteCount()
}

// buildSyntheticModel returns small positive weights, at which a logarithm or a normalization is finite.
func buildSyntheticModel(spec *pomonav1.StudySpec) (*model.Model, error) {
	tensors := make([]model.Tensor, len(spec.GetTensors()))
	for index, described := range spec.GetTensors() {
		tensor, elementCount := model.Tensor{Name: described.GetName()}, 1
		for _, dimension := range described.GetShape() {
			tensor.Shape = append(tensor.Shape, int(dimension))
			elementCount *= int(dimension)
		}
		tensor.Values = make([]float32, elementCount)
		for element := range tensor.Values {
			tensor.Values[element] = 0.01 * (1 + rand.Float32())
		}
		tensors[index] = tensor
	}
	return model.New(tensors)
}
