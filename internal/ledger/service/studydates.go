package service

import (
	"cmp"
	"context"
	"sync"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// addStudyDates sets the times of each study whose decision group answers. The amounts are right without them.
func (service *Service) addStudyDates(ctx context.Context, statement *pomonav1.Statement) {
	ctx, cancel := context.WithTimeout(ctx, optionalReadTimeout)
	defer cancel()
	var running sync.WaitGroup
	for _, spend := range statement.Studies {
		running.Go(func() {
			study, err := service.readStudy(ctx, spend.Study)
			if err != nil {
				return
			}
			// The group keeps both times of its dropped records, so a statement never waits for the archive.
			var dropped *statev1.DroppedStudy
			listAttempts := func(page *pomonav1.ListAttemptsRequest) ([]*pomonav1.Outcome, error) {
				query := &statev1.DecisionQuery{Operation: &statev1.DecisionQuery_ListAttempts{ListAttempts: page}, IgnoresSealed: true}
				result, err := service.router.QueryStudyGroup(ctx, page.Study, query)
				dropped = result.GetDroppedStudy()
				return result.GetAttempts().GetAttempts(), err
			}
			first, _ := listAttempts(&pomonav1.ListAttemptsRequest{Study: spend.Study, Limit: 1})
			if spend.FirstTimeUnixMs = dropped.GetFirstTimeUnixMs(); dropped == nil && len(first) > 0 {
				spend.FirstTimeUnixMs = first[0].OpenTimeUnixMs
			}
			latestTimeUnixMs := findLatestChargeTime(spend.Study, study.CurrentRound, listAttempts)
			spend.LatestTimeUnixMs = cmp.Or(latestTimeUnixMs, dropped.GetLatestChargeTimeUnixMs())
		})
	}
	running.Wait()
}

// findLatestChargeTime returns when study opened its latest charged attempt, or 0 if it has none or listAttempts fails.
// A skipped evaluation and a restore advance currentRound without such an attempt, so the search doubles its range.
func findLatestChargeTime(
	study string, currentRound uint64, listAttempts func(*pomonav1.ListAttemptsRequest) ([]*pomonav1.Outcome, error),
) (timeUnixMs int64) {
	for roundCount := uint64(1); ; roundCount *= 2 {
		firstRound := currentRound - min(roundCount, currentRound)
		page := &pomonav1.ListAttemptsRequest{Study: study, FirstRound: firstRound}
		for {
			attempts, err := listAttempts(page)
			if err != nil {
				return 0
			}
			if len(attempts) == 0 {
				break
			}
			for _, attempt := range attempts {
				if attempt.ChargedCount > 0 {
					timeUnixMs = attempt.OpenTimeUnixMs
				}
			}
			last := attempts[len(attempts)-1].GetAttempt()
			page = &pomonav1.ListAttemptsRequest{Study: study, FirstRound: last.GetRound(), FirstAttempt: last.GetAttempt() + 1}
		}
		if timeUnixMs != 0 || firstRound <= 1 {
			return timeUnixMs
		}
	}
}
