package generator

import (
	"context"
	"fmt"
	"sync"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/population"
)

const (
	versionPollInterval = 100 * time.Millisecond
	attemptPollInterval = history.DecisionPollInterval
	// downloadPollFraction is the part of a period between two polls of a share that has no readers.
	downloadPollFraction = 0.25
	// preparationFraction is the part of a period before a round in which its patient lists are built.
	preparationFraction = 0.25
)

// study runs one model's rounds, and watches its attempts and versions.
type study struct {
	*population.Model
	generator *Generator
	name      string
	approval  client.Approval
	cohort    *population.Cohort
	// pendingVersions were seen and not yet downloaded when runRounds returned.
	pendingVersions []history.Version

	mutex sync.Mutex // guards the fields below
	// record lacks its Attempts until the history is collected.
	record   history.Model
	attempts map[history.AttemptID]*attempt
}

// FormatStudyName returns the name of the study of a model.
func FormatStudyName(modelIndex int) string { return fmt.Sprintf("model-%d", modelIndex) }

func newStudy(generator *Generator, model *population.Model) *study {
	return &study{
		Model:     model,
		generator: generator,
		name:      generator.NamePrefix + FormatStudyName(model.Index),
		record:    history.Model{Rounds: make([]history.Round, model.RoundCount)},
		attempts:  map[history.AttemptID]*attempt{},
	}
}

func convertAttemptID(id *pomonav1.AttemptID) history.AttemptID {
	return history.AttemptID{Round: id.GetRound(), Attempt: id.GetAttempt()}
}

func (generator *Generator) getOpenTime(outcome *pomonav1.Outcome) time.Duration {
	return time.UnixMilli(outcome.GetOpenTimeUnixMs()).Sub(generator.startTime)
}

func convertHash(hash []byte) (converted history.Hash) {
	copy(converted[:], hash)
	return converted
}

func convertOutcome(outcome *pomonav1.Outcome) history.Outcome {
	return history.Outcome{
		State:        outcome.GetState(),
		Reason:       outcome.GetReason(),
		CostUnits:    outcome.GetCostUnits(),
		ChargedCount: outcome.GetChargedCount(),
		ModelHash:    convertHash(outcome.GetModelSha256()),
	}
}

// getAttempt returns the state of an attempt, and creates it on first use.
func (study *study) getAttempt(id history.AttemptID) *attempt {
	study.mutex.Lock()
	defer study.mutex.Unlock()
	if study.attempts[id] == nil {
		study.attempts[id] = newAttempt(study, id)
	}
	return study.attempts[id]
}

// runRounds starts each round on schedule, whether or not earlier ones have finished.
func (study *study) runRounds(ctx context.Context) {
	pollCtx, stopPolls := context.WithCancel(ctx)
	var rounds, polls sync.WaitGroup
	defer polls.Wait()
	defer stopPolls()
	share := study.generator.Share
	if share.hasReaders() {
		polls.Go(func() { study.pendingVersions = study.pollVersions(pollCtx, versionPollInterval) })
		polls.Go(func() { study.pollAttempts(ctx, pollCtx.Done()) })
	} else if share.hasDownloads(study.Index) {
		interval := study.GetPeriodFraction(downloadPollFraction)
		polls.Go(func() { study.pendingVersions = study.pollVersions(pollCtx, interval) })
	}
	if !share.hasClients() {
		select {
		case <-share.ClientsFinished:
		case <-ctx.Done():
		}
		return
	}
	for roundIndex := range study.RoundCount {
		if study.generator.sleepUntil(ctx, study.GetScheduledStart(roundIndex)-study.GetPeriodFraction(preparationFraction)) != nil {
			break
		}
		round := newRound(study, roundIndex, study.cohort.ListNamedPatients())
		rounds.Go(func() { round.runRound(ctx) })
		study.cohort.AdvanceRound()
	}
	rounds.Wait()
}

// repeatPoll calls poll at every interval from time zero on, and skips the calls that a slow one overlaps.
func (study *study) repeatPoll(ctx context.Context, interval time.Duration, poll func()) {
	// The offset spreads the models' polls over the interval.
	instant := interval * time.Duration(study.Index) / time.Duration(len(study.generator.Workload.ListModels()))
	for study.generator.sleepUntil(ctx, instant) == nil {
		poll()
		instant += ((study.generator.getTime()-instant)/interval + 1) * interval
	}
}

// pollAttempts records when each attempt is decided. Once stop is closed, it returns at the first poll that finds none
// undecided, because an attempt that no client joined can outlast the rounds.
func (study *study) pollAttempts(ctx context.Context, stop <-chan struct{}) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var first history.AttemptID
	study.repeatPoll(ctx, attemptPollInterval, func() {
		outcomes, err := study.readAttempts(ctx, first)
		if ctx.Err() == nil {
			study.generator.countError("ListAttempts", err)
		}
		// Only the last attempt can still change.
		isDecided := err == nil
		if len(outcomes) > 0 {
			last := outcomes[len(outcomes)-1]
			first, isDecided = convertAttemptID(last.GetAttempt()), convertOutcome(last).IsDecided()
		}
		select {
		case <-stop:
			if isDecided {
				cancel()
			}
		default:
		}
	})
}

// readAttempts reads and records one page of outcomes, from first on.
func (study *study) readAttempts(ctx context.Context, first history.AttemptID) ([]*pomonav1.Outcome, error) {
	sendTime := study.generator.getTime()
	response, err := callOnce(ctx, study.generator.auditor.ListAttempts,
		&pomonav1.ListAttemptsRequest{Study: study.name, FirstRound: first.Round, FirstAttempt: first.Attempt})
	for _, outcome := range response.GetAttempts() {
		study.getAttempt(convertAttemptID(outcome.GetAttempt())).recordOutcome(outcome, sendTime)
	}
	return response.GetAttempts(), err
}

// findChargedAttempt reads the ledger, and returns the charged attempt of a round, or nil.
func (study *study) findChargedAttempt(ctx context.Context, round uint64) (*attempt, error) {
	for first := (history.AttemptID{Round: round}); ; first.Attempt++ {
		outcomes, err := study.readAttempts(ctx, first)
		if err != nil || len(outcomes) == 0 {
			return nil, err
		}
		for _, outcome := range outcomes {
			if first = convertAttemptID(outcome.GetAttempt()); first.Round != round {
				return nil, nil
			}
			if convertOutcome(outcome).IsCharged() {
				return study.getAttempt(first), nil
			}
		}
	}
}
