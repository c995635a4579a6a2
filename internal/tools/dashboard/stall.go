package dashboard

import (
	"cmp"
	"slices"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ops/health"
)

// stallMargin covers a round's overhead and the takeover of its lease.
const stallMargin = 15 * time.Second

const (
	causeUnassigned = "no aggregator runs it"
	causeUnreleased = "its round is charged, but the aggregator and the trustees have not unmasked it"
	// An aggregator opens an attempt only while some client waits for one.
	causeFirstAttempt = "its first attempt has not opened, which needs hospitals that have approved it and run their trainers"
	causeUnknown      = "the cause is unknown, because no server has reported one"
	// noRetrySuffix follows the reason of a failed attempt that is older than the stall's timeout.
	noRetrySuffix = "; no attempt has opened since"
)

// progress has the times at which snapshots first showed a study's current values. They stand in for the times of attempts
// that do not exist, or that the viewer may not read.
type progress struct {
	roundTime, attemptTime time.Time
	// resumeTime is when the state last changed, and zero if no snapshot has shown another.
	resumeTime time.Time
}

// recordChanges takes a nil previous for a study's first snapshot.
func (progress *progress) recordChanges(previous, study *pomonav1.Study, now time.Time) {
	if previous.GetCurrentRound() != study.GetCurrentRound() {
		progress.roundTime, progress.attemptTime = now, now
	}
	if previous.GetLatestAttempt() != study.GetLatestAttempt() {
		progress.attemptTime = now
	}
	if previous != nil && previous.GetState() != study.GetState() {
		progress.resumeTime = now
	}
}

// findRoundStart returns when the current round could first have opened, as far as that is known.
func (history *history) findRoundStart(row *studyRow) time.Time {
	round, start := history.study.GetCurrentRound(), history.progress.roundTime
	if history.latestRelease != nil && history.latestRelease.GetAttempt().GetRound()+1 == round {
		start = time.UnixMilli(row.ModelTimeUnixMs)
	} else if index := slices.IndexFunc(history.outcomes, func(outcome *pomonav1.Outcome) bool {
		return outcome.GetAttempt().GetRound() == round
	}); index >= 0 {
		start = time.UnixMilli(history.outcomes[index].GetOpenTimeUnixMs())
	}
	return slices.MaxFunc([]time.Time{start, history.progress.resumeTime, history.spec.GetStartTime().AsTime()}, time.Time.Compare)
}

// explainDelay sets the Reason of a running study that has not started or has failed since its last model. If its next
// model is overdue, it also sets IsStalled. It does not blame the cluster's problems, because rounds outlast some of them.
func (history *history) explainDelay(row *studyRow, now time.Time) {
	study := history.study
	if !history.isRunning() && !study.GetReleasePending() {
		return
	}
	if startTime := history.spec.GetStartTime().AsTime(); now.Before(startTime) {
		row.Reason = "its start_time is " + startTime.Format(time.RFC3339)
		return
	}
	// A researcher sees no timings, so their last model's time is one upload_timeout early.
	timeout := history.spec.GetPeriod().AsDuration() + 2*history.spec.GetUploadTimeout().AsDuration() + stallMargin
	row.IsStalled = now.Sub(history.findRoundStart(row)) > timeout

	failure, attemptTime := study.GetFailureReason(), history.progress.attemptTime
	if count := len(history.outcomes); count > 0 {
		latest := history.outcomes[count-1]
		if attemptTime = time.UnixMilli(latest.GetOpenTimeUnixMs()); latest.GetState() != stateReleased {
			failure = cmp.Or(latest.GetReason(), failure)
		}
	}
	isUndecided := study.GetUndecidedState() != pomonav1.OutcomeState_OUTCOME_STATE_UNSPECIFIED
	switch cause := health.FindDelayCause(study); {
	case !row.IsStalled && (study.GetCurrentRound() > 1 || study.GetLatestAttempt() > 0):
		row.Reason = cmp.Or(row.Reason, failure)
	case cause == health.DelayUnassigned:
		row.Reason = causeUnassigned
	case cause == health.DelayUnreleased:
		row.Reason = causeUnreleased
	case cause == health.DelayFirstAttempt:
		row.Reason = causeFirstAttempt
	case failure != "" && !isUndecided && now.Sub(attemptTime) > timeout:
		row.Reason = failure + noRetrySuffix
	default:
		row.Reason = cmp.Or(failure, causeUnknown)
	}
}
