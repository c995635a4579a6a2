package health

import pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"

// CountChargedRounds returns the progress of study, as "pomona study list" and the dashboard show it.
func CountChargedRounds(study *pomonav1.Study) uint64 {
	if study.GetReleasePending() {
		return study.GetCurrentRound() - study.GetSkippedEvaluationCount()
	}
	return study.GetCurrentRound() - 1 - study.GetSkippedEvaluationCount()
}
