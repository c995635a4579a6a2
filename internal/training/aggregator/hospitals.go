package aggregator

import (
	"fmt"
	"slices"

	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

const (
	reasonTooFewHospitals = "too few hospitals have an admitted patient" +
		"; the others named none, or theirs have withdrawn, lack allowance or are on an unreachable shard"

	// maxEvaluationRefusalCount is how many attempts of an evaluation round may lack patients before it is skipped.
	maxEvaluationRefusalCount = 3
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

// shouldSkipRound counts an attempt that failed for reason, and reports whether its round must end without a version.
// The training rounds after an evaluation round may have patients although it has too few.
func (runner *studyRunner) shouldSkipRound(attempt *attempt, reason string) bool {
	round := attempt.id.GetRound()
	if reason != reasonTooFewHospitals && reason != reasonNoneNamed || attempt.hasUnavailableShard ||
		!evaluation.IsEvaluationRound(attempt.definition.spec.StudySpec, round) {
		return false
	}
	if round != runner.refusedEvaluationRound {
		runner.refusedEvaluationRound, runner.evaluationRefusalCount = round, 0
	}
	runner.evaluationRefusalCount++
	return runner.evaluationRefusalCount >= maxEvaluationRefusalCount
}
