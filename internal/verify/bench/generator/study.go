package generator

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/population"
)

const (
	versionPollInterval = 100 * time.Millisecond
	attemptPollInterval = 500 * time.Millisecond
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
		name:      FormatStudyName(model.Index),
		record:    history.Model{Rounds: make([]history.Round, model.RoundCount)},
		attempts:  map[history.AttemptID]*attempt{},
	}
}

func convertAttemptID(id *pomonav1.AttemptID) history.AttemptID {
	return history.AttemptID{Round: id.GetRound(), Attempt: id.GetAttempt()}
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
		polls.Go(func() { study.pendingVersions = study.pollVersions(pollCtx) })
		polls.Go(func() { study.pollAttempts(pollCtx) })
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
	instant := interval * time.Duration(study.Index) / time.Duration(len(study.generator.studies))
	for study.generator.sleepUntil(ctx, instant) == nil {
		poll()
		instant += ((study.generator.getTime()-instant)/interval + 1) * interval
	}
}

// pollAttempts records when each attempt is decided.
func (study *study) pollAttempts(ctx context.Context) {
	var first history.AttemptID
	study.repeatPoll(ctx, attemptPollInterval, func() {
		outcomes, err := study.readAttempts(ctx, first)
		if ctx.Err() == nil {
			study.generator.countError("ListAttempts", err)
		}
		// Only the last attempt can still change.
		if len(outcomes) > 0 {
			first = convertAttemptID(outcomes[len(outcomes)-1].GetAttempt())
		}
	})
}

// readAttempts reads and records one page of outcomes, from first on.
func (study *study) readAttempts(ctx context.Context, first history.AttemptID) ([]*pomonav1.Outcome, error) {
	response, err := callOnce(ctx, study.generator.auditor.ListAttempts, &pomonav1.ListAttemptsRequest{Study: study.name, FirstRound: first.Round, FirstAttempt: first.Attempt})
	for _, outcome := range response.GetAttempts() {
		study.getAttempt(convertAttemptID(outcome.GetAttempt())).recordOutcome(outcome)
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

func convertVersion(version *pomonav1.ModelVersion, instant time.Duration) history.Version {
	return history.Version{Number: version.GetVersion(), Time: instant, FileHash: convertHash(version.GetSha256()), SumHash: convertHash(version.GetSumSha256())}
}

// pollVersions records every change of the latest version until ctx ends. It returns the versions
// that it has seen and not yet downloaded.
func (study *study) pollVersions(ctx context.Context) (pending []history.Version) {
	var previous history.Version
	study.repeatPoll(ctx, versionPollInterval, func() {
		response, err := callOnce(ctx, study.generator.auditor.GetModel, &pomonav1.GetModelRequest{Study: study.name, MetadataOnly: true})
		if ctx.Err() != nil || study.generator.countError("GetModel", err) {
			return
		}
		latest := convertVersion(response.GetModel(), study.generator.getTime())
		if latest.Number != previous.Number || latest.FileHash != previous.FileHash || latest.SumHash != previous.SumHash {
			for number := previous.Number + 1; number < latest.Number; number++ {
				pending = append(pending, history.Version{Number: number, Time: latest.Time})
			}
			previous, pending = latest, append(pending, latest)
		}
		for len(pending) > 0 {
			err := study.recordRelease(ctx, &pending[0])
			if ctx.Err() != nil || (study.generator.countError("download a version", err) && client.IsRetryable(err)) {
				return
			}
			study.addVersion(pending[0])
			pending = pending[1:]
		}
	})
	return pending
}

// recordPendingVersions downloads and records pendingVersions. One that is still unreadable when ctx
// ends is recorded without its WeightsHash, which the checker reports.
func (study *study) recordPendingVersions(ctx context.Context) {
	for _, version := range study.pendingVersions {
		err := transport.Retry(ctx, callRetryPolicy, func(ctx context.Context) error { return study.recordRelease(ctx, &version) })
		study.generator.countError("download a version", err)
		study.addVersion(version)
	}
}

func (study *study) addVersion(version history.Version) {
	study.mutex.Lock()
	defer study.mutex.Unlock()
	study.record.Versions = append(study.record.Versions, version)
}

// recordRelease completes the record of a version that has become readable, and of its attempt.
func (study *study) recordRelease(ctx context.Context, version *history.Version) error {
	var charged *attempt
	if version.Number > 0 {
		var err error
		if charged, err = study.findChargedAttempt(ctx, version.Number); err != nil {
			return err
		}
		version.IsUncommitted = version.IsUncommitted || charged == nil
	}
	survivors, err := study.downloadVersion(ctx, version)
	if err == nil && charged != nil {
		charged.recordSurvivors(survivors)
	}
	return err
}

// downloadVersion sets version's WeightsHash, if the file is the one that version names, and its
// other hashes if they are unset.
func (study *study) downloadVersion(ctx context.Context, version *history.Version) (survivors []string, err error) {
	response, err := callOnce(ctx, study.generator.auditor.GetModel, &pomonav1.GetModelRequest{Study: study.name, Version: new(version.Number), IncludeSurvivors: true})
	if err != nil {
		return nil, err
	}
	if version.FileHash == (history.Hash{}) {
		stated := convertVersion(response.GetModel(), version.Time)
		version.FileHash, version.SumHash = stated.FileHash, stated.SumHash
	}
	if model, err := client.DecodeModel(response.GetWeights()); err == nil && sha256.Sum256(response.GetWeights()) == version.FileHash {
		version.WeightsHash = history.HashWords(model.GetWeights())
	}
	return slices.Clone(response.GetSurvivors()), nil
}
