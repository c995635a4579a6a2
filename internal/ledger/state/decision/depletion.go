package decision

import (
	"cmp"
	"fmt"
	"math/bits"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// computeDeniedPercent rounds up. The first step includes zero, which would otherwise be an exact count.
func computeDeniedPercent(deniedCount, namedCount uint64) uint32 {
	high, low := bits.Mul64(min(deniedCount, namedCount), 100/studyspec.DeniedPercentStep)
	stepCount, remainder := bits.Div64(high, low, max(namedCount, 1))
	return studyspec.DeniedPercentStep * uint32(max(1, stepCount+min(remainder, 1)))
}

func getMaxDeniedPercent(study *statev1.StudyRecord) uint32 {
	return cmp.Or(study.AcceptedDeniedPercent, study.Definition.MaxDeniedPercent)
}

// pauseIfDepleted records the exhaustion, which may be nil, of the attempt whose admitted set has just been fixed. It
// reports whether it has aborted the attempt.
func (group *Group) pauseIfDepleted(transaction *statev1.TransactionRecord, exhaustion *statev1.Exhaustion) bool {
	study := group.studies.Get(transaction.Outcome.GetAttempt().GetStudy())
	if exhaustion == nil || study == nil {
		return false
	}
	deniedCount := exhaustion.ExhaustedCount + exhaustion.HeldCount
	study.DeniedPercent, study.IsDeniedPercentComplete = computeDeniedPercent(deniedCount, exhaustion.NamedCount), exhaustion.IsComplete
	group.saveStudy(study)
	maxPercent := getMaxDeniedPercent(study)
	if maxPercent == 0 || study.DeniedPercent <= maxPercent {
		return false
	}
	transaction.Outcome.Detail = fmt.Sprintf("%d of %d patients", deniedCount, exhaustion.NamedCount)
	if computeDeniedPercent(exhaustion.ExhaustedCount, exhaustion.NamedCount) <= maxPercent {
		// A hold may be released, or be a charge that has not settled. The retry finds out which.
		group.endWithoutCharge(transaction, stateAborted, HeldReason)
		return true
	}
	group.endWithoutCharge(transaction, stateAborted,
		fmt.Sprintf("%d%% to %d%% of the cohort has too little allowance left, and max_denied_fraction is %v",
			study.DeniedPercent-studyspec.DeniedPercentStep, study.DeniedPercent, float64(maxPercent)/100))
	// Every researcher can read this reason, so it has no percentage.
	group.changeStudyState(study, studyPaused, DepletedReason)
	return true
}

// HeldReason is the reason of an attempt that max_denied_fraction has aborted without a pause.
const HeldReason = "other reservations hold the allowance of more of the cohort than max_denied_fraction; the round is retried"

// DepletedReason is the state_reason of a study that max_denied_fraction has paused.
const DepletedReason = "more of its cohort than max_denied_fraction has too little allowance left"

// recordFailure keeps the reason of an attempt that has ended without a charge. It ignores a direct transaction.
func (group *Group) recordFailure(outcome *pomonav1.Outcome) {
	if attempt := outcome.GetAttempt(); attempt != nil && group.versionCache.HasEntered(group.store, clusterversion.Fourth) {
		study := group.studies.Get(attempt.Study)
		study.FailureReason = outcome.Reason
		group.saveStudy(study)
	}
}
