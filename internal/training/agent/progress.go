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

// progress counts the patients for whom a trainer has reported a result or a failure before the deadline.
type progress struct {
	patientCount, finishedCount int
	// failedCount is the part of finishedCount whose calls failed.
	failedCount int
	// nonFiniteCount is the part of finishedCount that the trainer reported as not finite.
	nonFiniteCount int
	// isInterrupted is set if AddGradients or AddEvaluatedPatients has left patients unfinished. Those are not skipped on purpose.
	isInterrupted bool
	// lastFinishTime is zero while finishedCount is.
	lastFinishTime time.Time
}

func (progress progress) countUnfinished() int { return progress.patientCount - progress.finishedCount }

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
	trainingTime := schedule.getTrainingTime()
	summary := fmt.Sprintf("it finished %d of %d patients in its training time of %v",
		progress.finishedCount, progress.patientCount, roundDuration(trainingTime))
	switch {
	case progress.finishedCount == 0:
		return fmt.Errorf("%w: %s, so it is blocked or needs a longer one", ErrTrainerTooSlow, summary)
	case unfinishedCount == 1:
		othersTime := progress.lastFinishTime.Sub(schedule.startTime)
		return fmt.Errorf("%w: %s, and the last one counts as zero only if the others take at most half of it; they took %v, so it should declare %v",
			ErrTrainerTooSlow, summary, roundDuration(othersTime), roundDuration(RecommendedTimeFactor*othersTime))
	case !progress.lastFinishTime.After(schedule.getMarginTime()):
		return fmt.Errorf("%w: %s, and none after the first %v, so the other %d are blocked or need a longer one", ErrTrainerTooSlow,
			summary, roundDuration(progress.lastFinishTime.Sub(schedule.startTime)), unfinishedCount)
	}
	factor := float64(progress.patientCount) / float64(progress.finishedCount)
	return fmt.Errorf("%w: %s, so it needs about %v, or %.2f times as long, and should declare %v", ErrTrainerTooSlow, summary,
		roundDuration(scaleDuration(trainingTime, factor)), factor, roundDuration(scaleDuration(trainingTime, RecommendedTimeFactor*factor)))
}

// checkFailures fails if the trainer is broken as a whole. An only patient's failure counts as zero.
//
// The dropout shows, without noise, that no patient has a result. The service chooses the weights, and so which patients' results
// are finite. So those are no failures here, and the check applies only until the trainer is known to work.
func (progress progress) checkFailures() error {
	if progress.patientCount > 1 && progress.failedCount == progress.patientCount {
		return fmt.Errorf("all %d patients failed", progress.patientCount)
	}
	return nil
}

func roundDuration(duration time.Duration) time.Duration { return duration.Round(time.Millisecond) }
