package aggregator

import (
	"fmt"
	"slices"
	"time"

	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

const (
	reasonTooFewHospitals = "too few hospitals have an admitted patient" +
		"; the others named none, or theirs have withdrawn, lack allowance or are on an unreachable shard"

	// maxEvaluationRefusalCount is how many attempts of an evaluation round may lack patients before it is skipped.
	maxEvaluationRefusalCount = 3
	// defaultEvaluationSkipDelay is the minimum time from the first of those attempts to the last. An agent of cluster
	// version 2 names no patient while its lookup of their policies fails.
	defaultEvaluationSkipDelay = 2 * time.Minute
)

// checkHospitalCount refuses a sum over the patients of too few hospitals. The update of a client without patients is
// only noise, and hides no other. Assigned patients count, because the samples are secret.
func checkHospitalCount(members []*member) error {
	hospitals := map[string]bool{}
	for _, member := range members {
		if slices.ContainsFunc(member.patients.mask, func(bits byte) bool { return bits != 0 }) {
			hospitals[member.key.Principal.Hospital] = true
		}
	}
	if len(hospitals) < secagg.MinHospitalCount {
		return fmt.Errorf("%d hospitals have an assigned patient, expected at least %d", len(hospitals), secagg.MinHospitalCount)
	}
	return nil
}

// canMeetHospitalCount reports whether enough hospitals have named a patient, if each of the clientCount clients that
// is not in members counts as one that will. Denied patients count too, because a hold, a pending merge and an
// unavailable shard are temporary.
func canMeetHospitalCount(members []*member, clientCount int) bool {
	hospitals := map[string]bool{}
	for _, member := range members {
		if len(member.patients.indexes) > 0 {
			hospitals[member.key.Principal.Hospital] = true
		}
	}
	return len(hospitals)+clientCount-len(members) >= secagg.MinHospitalCount
}

// shouldSkipRound counts a failed attempt, and reports whether its round must end without a version. Only an evaluation
// round that blocks a training round may, after consecutive attempts that could not have had enough hospitals.
func (runner *studyRunner) shouldSkipRound(attempt *attempt, now time.Time) bool {
	round, spec := attempt.id.GetRound(), attempt.definition.spec.StudySpec
	if !attempt.lacksHospitals || !evaluation.IsSkippableRound(spec, round) {
		runner.refusedEvaluationRound = 0
		return false
	}
	if round != runner.refusedEvaluationRound {
		runner.refusedEvaluationRound, runner.evaluationRefusalCount, runner.firstRefusalTime = round, 0, now
	}
	runner.evaluationRefusalCount++
	return runner.evaluationRefusalCount >= maxEvaluationRefusalCount &&
		now.Sub(runner.firstRefusalTime) >= runner.aggregator.evaluationSkipDelay
}
