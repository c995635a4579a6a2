package service

import (
	"errors"
	"slices"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

func TestLatestChargeIsFoundBeforeUnchargedRounds(t *testing.T) {
	const attemptCount, pageLength = 3, 2
	// Only the last attempts of rounds 1 and 2 are charged.
	var attempts []*pomonav1.Outcome
	for round := uint64(1); round <= 3; round++ {
		for number := uint32(1); number <= attemptCount; number++ {
			outcome := &pomonav1.Outcome{
				Subject:        &pomonav1.Outcome_Attempt{Attempt: &pomonav1.AttemptID{Round: round, Attempt: number}},
				OpenTimeUnixMs: int64(10*round) + int64(number),
			}
			if round <= 2 && number == attemptCount {
				outcome.ChargedCount = 1
			}
			attempts = append(attempts, outcome)
		}
	}
	var lastPageError error
	listAttempts := func(page *pomonav1.ListAttemptsRequest) ([]*pomonav1.Outcome, error) {
		listed := slices.DeleteFunc(slices.Clone(attempts), func(outcome *pomonav1.Outcome) bool {
			id := outcome.GetAttempt()
			return id.Round < page.FirstRound || id.Round == page.FirstRound && id.Attempt < page.FirstAttempt
		})
		if len(listed) == 0 {
			return nil, lastPageError
		}
		return listed[:min(len(listed), pageLength)], nil
	}
	checkTime := func(currentRound uint64, expectedUnixMs int64) {
		t.Helper()
		if timeUnixMs := findLatestChargeTime("study", currentRound, listAttempts); timeUnixMs != expectedUnixMs {
			t.Errorf("with currentRound %d, the time is %d, expected %d", currentRound, timeUnixMs, expectedUnixMs)
		}
	}
	for _, currentRound := range []uint64{3, 4, 1000} {
		checkTime(currentRound, 23)
	}
	lastPageError = errors.New("unavailable")
	checkTime(3, 0)
	attempts, lastPageError = nil, nil
	checkTime(1000, 0)
}
