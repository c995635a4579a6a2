package agent

import (
	"errors"
	"fmt"
	"time"
)

// RecommendedTimeFactor is the ratio of a good training time to a round's duration. A factor of 2 would just keep the margin.
const RecommendedTimeFactor = 3

// ErrTrainerTooSlow means that the trainer did not finish by the deadline.
var ErrTrainerTooSlow = errors.New("the trainer is too slow")

// progress has what a trainer has reported before the deadline, of sampled and unsampled patients.
type progress struct {
	outcomes outcomeCounts
	// isInterrupted is set if AddGradients or AddEvaluatedPatients has left patients unfinished. Those are not skipped on purpose.
	isInterrupted bool
	// lastFinishTime is zero until a patient has finished.
	lastFinishTime time.Time
}

func (progress progress) countUnfinished() int { return progress.outcomes[outcomeUnfinished] }

func (progress progress) countZeroed() int {
	return progress.outcomes[outcomeFailed] + progress.outcomes[outcomeNonFinite]
}

// checkDeadline returns nil if the sum may be uploaded with its unfinished patients as zero.
//
// One patient's lateness must not omit another, because a patient who displaces k others moves the sum by k + 1 clip norms, and
// is charged for one. Of two unfinished patients, one may have blocked the other, for example by holding a shared connection.
// So at most one may be unfinished, and only if that patient had the second half of the training time alone.
func (progress progress) checkDeadline(schedule schedule) error {
	unfinishedCount := progress.countUnfinished()
	if unfinishedCount == 0 || unfinishedCount == 1 && !progress.lastFinishTime.After(schedule.getMarginTime()) {
		return nil
	}
	// A skipped patient is no part of the trainer's work.
	finishedCount := progress.outcomes[outcomeResult] + progress.countZeroed()
	patientCount, trainingTime := finishedCount+unfinishedCount, schedule.getTrainingTime()
	summary := fmt.Sprintf("it finished %d of %d patients in its training time of %v", finishedCount, patientCount, roundDuration(trainingTime))
	switch {
	case finishedCount == 0:
		return fmt.Errorf("%w: %s, so it is blocked or needs a longer one", ErrTrainerTooSlow, summary)
	case unfinishedCount == 1:
		othersTime := progress.lastFinishTime.Sub(schedule.startTime)
		return fmt.Errorf("%w: %s, and the last one counts as zero only if the others take at most half of it; they took %v, so it should declare %v",
			ErrTrainerTooSlow, summary, roundDuration(othersTime), roundDuration(RecommendedTimeFactor*othersTime))
	case !progress.lastFinishTime.After(schedule.getMarginTime()):
		return fmt.Errorf("%w: %s, and none after the first %v, so the other %d are blocked or need a longer one", ErrTrainerTooSlow,
			summary, roundDuration(progress.lastFinishTime.Sub(schedule.startTime)), unfinishedCount)
	}
	factor := float64(patientCount) / float64(finishedCount)
	return fmt.Errorf("%w: %s, so it needs about %v, or %.2f times as long, and should declare %v", ErrTrainerTooSlow, summary,
		roundDuration(scaleDuration(trainingTime, factor)), factor, roundDuration(scaleDuration(trainingTime, RecommendedTimeFactor*factor)))
}

func roundDuration(duration time.Duration) time.Duration { return duration.Round(time.Millisecond) }
