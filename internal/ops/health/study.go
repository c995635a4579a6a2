package health

import pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"

// CountChargedRounds returns the progress of study, as "pomona study list" and the dashboard show it.
func CountChargedRounds(study *pomonav1.Study) uint64 {
	if study.GetReleasePending() {
		return study.GetCurrentRound() - study.GetSkippedEvaluationCount()
	}
	return study.GetCurrentRound() - 1 - study.GetSkippedEvaluationCount()
}

// DelayCause is what the ledger's record of a due study says about its next model.
type DelayCause int

// The causes, in order of precedence.
const (
	DelayUnassigned DelayCause = iota
	DelayUnreleased
	// DelayFirstAttempt is that of a study that has never opened an attempt.
	DelayFirstAttempt
	// DelayOther leaves only the reason of the latest attempt, if that has failed.
	DelayOther
)

// FindDelayCause is the rule of both "pomona study show" and the dashboard.
func FindDelayCause(study *pomonav1.Study) DelayCause {
	switch {
	case study.GetAggregatorName() == "":
		return DelayUnassigned
	case study.GetReleasePending():
		return DelayUnreleased
	case study.GetCurrentRound() == 1 && study.GetLatestAttempt() == 0:
		return DelayFirstAttempt
	default:
		return DelayOther
	}
}
