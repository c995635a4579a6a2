package agent

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/model"
)

// firstGroupDivisor is the ratio of the largest likely sample to the first group that is timed.
const firstGroupDivisor = 16

// speedCheck replaces a rehearsal for a caller who supplies no synthetic records. Between admission and training it
// times the trainer on disjoint random groups of the admitted patients, and discards the gradients.
//
// The groups are independent of the secret sample, and the upload's time is already fixed. The trainer is refused only
// if every group is too slow, so one patient's records cannot cause a refusal. The measured time is not retained,
// because an aggregator could find it by varying the windows of later attempts.
type speedCheck struct {
	study   *Study
	trainer Trainer
	// hasPassed or refusal is set once the check is decided.
	hasPassed bool
	refusal   error
}

// checkTrainer returns an error if the client must drop out of update's attempt, which charges nobody.
func (check *speedCheck) checkTrainer(ctx context.Context, weights *model.Model, update *Update) error {
	if check.hasPassed {
		return nil
	}
	groups := drawTimingGroups(update.admitted, update.maxSampleSize)
	for _, group := range groups {
		estimate, isInTime := check.timeGroup(ctx, weights, group, update.maxSampleSize)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if check.hasPassed = isInTime; isInTime {
			return update.checkTrainingWindow(estimate)
		}
	}
	if len(groups) > 0 {
		_, window := check.study.GetTrainingWindow()
		check.refusal = fmt.Errorf("%d patients would take more than %v: %w",
			update.maxSampleSize, window, ErrTrainerTooSlow)
	}
	return check.refusal
}

// drawTimingGroups returns no group or at least two, each in ascending order. A small group clears a fast trainer
// cheaply. The last two are large, because extrapolation overstates the time of a trainer that works in batches.
func drawTimingGroups(admitted []patient.Index, maxSampleSize int) (groups [][]patient.Index) {
	shuffled := slices.Clone(admitted)
	rand.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	smallSize := maxSampleSize / firstGroupDivisor
	largeSize := min(maxSampleSize, (len(shuffled)-smallSize)/2)
	for _, size := range []int{smallSize, largeSize, largeSize} {
		if size > 0 {
			groups, shuffled = append(groups, slices.Sorted(slices.Values(shuffled[:size]))), shuffled[size:]
		}
	}
	return groups
}

// timeGroup extrapolates from group to sampleSize patients. It ignores the trainer's error.
func (check *speedCheck) timeGroup(
	ctx context.Context, weights *model.Model, group []patient.Index, sampleSize int,
) (estimate time.Duration, isInTime bool) {
	_, window := check.study.GetTrainingWindow()
	fixedTime, scale := time.Duration(check.study.trainingTime.Load()), float64(sampleSize)/float64(len(group))
	startTime := time.Now()
	update := check.study.newRehearsalUpdate(group, startTime.Add(fixedTime+time.Duration(float64(window)/scale)))
	trainerCtx, cancel := context.WithDeadline(ctx, update.trainingDeadline)
	defer cancel()
	<-startCall(func() error { return check.trainer(trainerCtx, weights, update) })
	estimate = fixedTime + time.Duration(scale*float64(max(time.Since(startTime)-fixedTime, 0)))
	// AddGradients meets any deadline by leaving out the late patients.
	return estimate, estimate < window && 2*update.lateCount.Load() <= int64(len(group))
}
