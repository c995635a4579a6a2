package agent

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/model"
)

const (
	// firstGroupDivisor is the ratio of the largest likely sample to the first group that is timed.
	firstGroupDivisor = 16
	// maxRecheckSize bounds a group in the attempts after the trainer has passed.
	maxRecheckSize = 4
)

// errTrainerFails omits the trainer's errors, because they may quote records.
var errTrainerFails = errors.New("the trainer fails, or adds no finite gradient, for most patients: " +
	"dropping out of the attempt uncharged")

// trainerCheck replaces a rehearsal for a caller who supplies no synthetic records. With a secret sample it calls the
// trainer between admission and training, on disjoint random groups of the admitted patients, and discards the
// gradients. Otherwise it counts the gradients of the update itself.
//
// The groups are independent of the secret sample, and the upload's time is already fixed. The client drops out only
// if every group is too slow or fails, so one patient's records cannot cause that. The measured time is not retained,
// because an aggregator could find it by varying the windows of later attempts.
type trainerCheck struct {
	study   *Study
	trainer Trainer
	// maxFailedFraction is random, so that no known count of failures makes one more patient decisive. It is drawn
	// once, so that repeated attempts do not average it out.
	maxFailedFraction float64
	// hasPassed or refusal is set once the trainer's speed is decided.
	hasPassed bool
	refusal   error
}

func newTrainerCheck(study *Study, trainer Trainer) *trainerCheck {
	return &trainerCheck{study: study, trainer: trainer, maxFailedFraction: 0.5 + 0.25*rand.Float64()}
}

// checkTrainer precedes training. It returns an error if the client must drop out of update's attempt, which charges
// nobody.
func (check *trainerCheck) checkTrainer(ctx context.Context, weights *model.Model, update *Update) error {
	if check == nil || !update.isSampleSecret {
		return nil
	}
	if check.hasPassed {
		return check.recheckTrainer(ctx, weights, update)
	}
	// A small group clears a fast trainer cheaply. The last two are large, because extrapolation overstates the time
	// of a trainer that works in batches.
	smallSize := update.maxSampleSize / firstGroupDivisor
	largeSize := min(update.maxSampleSize, (len(update.admitted)-smallSize)/2)
	groups := drawGroups(update.admitted, smallSize, largeSize, largeSize)
	hasFailedGroup := false
	for _, group := range groups {
		result := check.runGroup(ctx, weights, group, update.maxSampleSize)
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case result.hasFailed:
			hasFailedGroup = true
		case result.isInTime:
			check.hasPassed = true
			return update.checkTrainingWindow(result.estimate)
		}
	}
	// A failure may be transient, so the next attempt repeats the check.
	if hasFailedGroup {
		return errTrainerFails
	}
	if len(groups) > 0 {
		_, window := check.study.GetTrainingWindow()
		check.refusal = fmt.Errorf("%d patients would take more than %v: %w",
			update.maxSampleSize, window, ErrTrainerTooSlow)
	}
	return check.refusal
}

// recheckTrainer detects a trainer that has begun to fail, at the cost of a few patients' gradients.
func (check *trainerCheck) recheckTrainer(ctx context.Context, weights *model.Model, update *Update) (err error) {
	// Another call of a trainer with a high fixed cost could make it late.
	fixedTime := time.Duration(check.study.trainingTime.Load())
	if _, window := check.study.GetTrainingWindow(); fixedTime > window/firstGroupDivisor {
		return nil
	}
	size := min(max(update.maxSampleSize/firstGroupDivisor, 1), maxRecheckSize)
	for _, group := range drawGroups(update.admitted, size, size, size) {
		if !check.runGroup(ctx, weights, group, min(update.maxSampleSize, size*firstGroupDivisor)).hasFailed {
			return ctx.Err()
		}
		err = errTrainerFails
	}
	return err
}

// checkUpdate follows training, and returns an error as checkTrainer does. It never reads a secret sample's result.
func (check *trainerCheck) checkUpdate(update *Update) error {
	if check == nil || update.isSampleSecret {
		return nil
	}
	failedCount := len(update.admitted) - update.countFiniteGradients()
	if failedCount > 1 && check.exceedsFailureLimit(failedCount, len(update.admitted)) {
		return errTrainerFails
	}
	return nil
}

func (check *trainerCheck) exceedsFailureLimit(failedCount, patientCount int) bool {
	return float64(failedCount) > check.maxFailedFraction*float64(patientCount)
}

// drawGroups returns no group or at least two, each in ascending order. It omits a size that is 0 or does not fit.
func drawGroups(admitted []patient.Index, sizes ...int) (groups [][]patient.Index) {
	shuffled := slices.Clone(admitted)
	rand.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	for _, size := range sizes {
		if size > 0 && size <= len(shuffled) {
			groups, shuffled = append(groups, slices.Sorted(slices.Values(shuffled[:size]))), shuffled[size:]
		}
	}
	if len(groups) < 2 {
		return nil
	}
	return groups
}

type groupResult struct {
	estimate time.Duration
	// hasFailed excludes the failures that a timeout caused.
	isInTime, hasFailed bool
}

// runGroup calls the trainer on group, and extrapolates its time to sampleSize patients.
func (check *trainerCheck) runGroup(
	ctx context.Context, weights *model.Model, group []patient.Index, sampleSize int,
) groupResult {
	_, window := check.study.GetTrainingWindow()
	fixedTime, scale := time.Duration(check.study.trainingTime.Load()), float64(sampleSize)/float64(len(group))
	startTime := time.Now()
	update := check.study.newRehearsalUpdate(group, startTime.Add(fixedTime+time.Duration(float64(window)/scale)))
	trainerCtx, cancel := context.WithDeadline(ctx, update.trainingDeadline)
	defer cancel()
	err := <-startCall(func() error { return check.trainer(trainerCtx, weights, update) })
	estimate := fixedTime + time.Duration(scale*float64(max(time.Since(startTime)-fixedTime, 0)))
	// AddGradients meets any deadline by leaving out the late patients.
	lateCount := int(update.lateCount.Load())
	failedCount := len(group) - lateCount - update.countFiniteGradients()
	return groupResult{
		estimate:  estimate,
		isInTime:  estimate < window && 2*lateCount <= len(group),
		hasFailed: trainerCtx.Err() == nil && (err != nil || check.exceedsFailureLimit(failedCount, len(group))),
	}
}
