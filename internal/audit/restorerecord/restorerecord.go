// Package restorerecord defines the audit records that are no decision: those of restores, stops and projects.
package restorerecord

import pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"

// These reasons identify the records, and so are a durable format.
const (
	MarkerReason = "the ledger was restored from a backup"
	// UnknownOutcomeReason ends, as expired, what was undecided in the backup. It may have been committed.
	UnknownOutcomeReason = "a restore lost its outcome, and charged the worst case"
	stopReason           = "the study was stopped for good"
	lostStudyReason      = "a restore lost the study, which had charged patients"
	roundSkipReason      = "a restore charged and skipped the rounds up to this one, which the lost ledger may have run"
)

// SeparatorReason identifies the record that ends a group's unsalted ones, which a restore may also append.
const SeparatorReason = "separator: earlier records have unsalted digests"

const stateAborted = pomonav1.OutcomeState_OUTCOME_STATE_ABORTED

// NewMarker returns the outcome that precedes a restore's other records in a group's audit log. In the restore of a
// backup of version 2 or 3, it follows them.
func NewMarker(restoreID string) *pomonav1.Outcome {
	return &pomonav1.Outcome{State: stateAborted, Reason: MarkerReason, Detail: restoreID}
}

// IsMarker reports whether outcome is from [NewMarker].
func IsMarker(outcome *pomonav1.Outcome) bool {
	return outcome.GetSubject() == nil && outcome.GetReason() == MarkerReason
}

// NewStop returns the outcome that records the stop of a study, so that a restore can repeat it.
func NewStop(study string) *pomonav1.Outcome {
	return &pomonav1.Outcome{State: stateAborted, Reason: stopReason, Detail: study}
}

// IsStop reports whether outcome is from [NewStop]. Its Detail is the study's name.
func IsStop(outcome *pomonav1.Outcome) bool {
	return outcome.GetSubject() == nil && outcome.GetReason() == stopReason
}

// NewLostStudy returns the outcome that reserves the name of a study that a restore lost.
func NewLostStudy(study string) *pomonav1.Outcome {
	return &pomonav1.Outcome{
		Subject: &pomonav1.Outcome_Attempt{Attempt: &pomonav1.AttemptID{Study: study}}, State: stateAborted, Reason: lostStudyReason,
	}
}

// NewRoundSkip returns the outcome by which a restore skips a study's rounds up to lastRound, at this total cost.
func NewRoundSkip(study string, lastRound uint64, costUnits []uint64) *pomonav1.Outcome {
	return &pomonav1.Outcome{
		Subject: &pomonav1.Outcome_Attempt{Attempt: &pomonav1.AttemptID{Study: study, Round: lastRound}},
		State:   stateAborted, Reason: roundSkipReason, CostUnits: costUnits,
	}
}

// IsRoundSkip reports whether outcome is from [NewRoundSkip]. Every other attempt has a number from 1.
func IsRoundSkip(outcome *pomonav1.Outcome) bool {
	return outcome.GetAttempt() != nil && outcome.GetAttempt().Attempt == 0 && outcome.Reason == roundSkipReason
}
