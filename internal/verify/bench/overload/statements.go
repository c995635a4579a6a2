package overload

import (
	"context"
	"fmt"
	"slices"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
)

// maxTriesPerSetupRound bounds the retries of the rounds that JobStatements releases before its load.
const maxTriesPerSetupRound = 10

// prepareStatements releases StudyCount rounds, and makes the job read the statements of a cohort that they charged.
func (job *job) prepareStatements(ctx context.Context, agentConfigPaths []string) (err error) {
	if job.rounds, err = prepareRounds(ctx, job, agentConfigPaths); err != nil {
		return err
	}
	job.sendOperation = job.rounds.runRound
	for tryCount, releasedCount := 1, 0; releasedCount < job.StudyCount; tryCount++ {
		if err := job.runOperation(0); err == nil {
			releasedCount++
		} else if tryCount >= maxTriesPerSetupRound*job.StudyCount {
			return fmt.Errorf("release %d rounds before the reads: %w", job.StudyCount, err)
		}
	}
	if err := job.accounts.WaitUntilSettled(ctx); err != nil {
		return err
	}
	charged, err := job.rounds.listChargedRounds(ctx)
	if err != nil {
		return err
	}
	tokens := job.listTokens(charged[slices.IndexFunc(charged, func(commit sentCommit) bool { return !commit.isPartial })].number)
	job.sendOperation = func(ctx context.Context, ledger *client.Ledger, number int) error {
		return job.readChargedStatement(ctx, ledger, tokens[number%len(tokens)])
	}
	return nil
}

func (job *job) readChargedStatement(ctx context.Context, ledger *client.Ledger, token client.Token) error {
	budget, err := ledger.GetBudget(ctx, &pomonav1.GetBudgetRequest{Token: token[:], IncludeStatement: true})
	studies := budget.GetStatement().GetStudies()
	if err == nil && (len(studies) != 1 || studies[0].CommittedUnits == 0 || studies[0].CommittedUnits != budget.CommittedUnits) {
		job.accounts.AddViolation("a read returned %v, expected a statement in which studies have all of committed_units", budget)
	}
	return err
}
