package service

import (
	"context"
	"sync"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// addStudyDates sets the times of each study whose decision group answers. The amounts are right without them.
func (service *Service) addStudyDates(ctx context.Context, statement *pomonav1.Statement) {
	ctx, cancel := context.WithTimeout(ctx, optionalReadTimeout)
	defer cancel()
	listAttempts := func(page *pomonav1.ListAttemptsRequest) []*pomonav1.Outcome {
		query := &statev1.DecisionQuery{Operation: &statev1.DecisionQuery_ListAttempts{ListAttempts: page}}
		result, _ := service.router.QueryDecisions(ctx, service.layout.GetDecisionGroup(page.Study), query)
		return result.GetAttempts().GetAttempts()
	}
	var running sync.WaitGroup
	for _, spend := range statement.Studies {
		running.Go(func() {
			study, err := service.readStudy(ctx, spend.Study)
			if err != nil {
				return
			}
			first := listAttempts(&pomonav1.ListAttemptsRequest{Study: spend.Study, Limit: 1})
			for _, attempt := range first {
				spend.FirstTimeUnixMs = attempt.OpenTimeUnixMs
			}
			latest := listAttempts(&pomonav1.ListAttemptsRequest{Study: spend.Study, FirstRound: study.CurrentRound - 1})
			for _, attempt := range latest {
				if attempt.ChargedCount > 0 {
					spend.LatestTimeUnixMs = attempt.OpenTimeUnixMs
				}
			}
		})
	}
	running.Wait()
}
