package aggregator

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

// An evaluation round is skipped once its attempts keep lacking hospitals although the study's clients have joined and the
// shards answer.
const (
	// maxEvaluationRefusalCount is how many attempts of an evaluation round may lack patients before it is skipped.
	maxEvaluationRefusalCount = 3
	// defaultEvaluationSkipDelay is the minimum time from the first of those attempts to the last. It outlasts the hold of
	// any direct transaction.
	defaultEvaluationSkipDelay = evaluation.MinSkipDuration
	// absentClientTimeout is about how long an evaluation round waits for the clients of earlier rounds.
	absentClientTimeout = 24 * time.Hour
	shardProbeTimeout   = 4 * time.Second
)

// waitsForAbsentClients reports whether the round has lasted less than absentClientTimeout. It measures time in attempts,
// because their number survives a change of aggregator. An attempt with an absent client takes its whole join window.
func (attempt *attempt) waitsForAbsentClients() bool {
	schedule := attempt.definition.schedule
	attemptInterval := schedule.joinTimeout + maxRetryDelay
	if schedule.period > 0 {
		// A slot's last attempt can start less than one interval before the next slot's first.
		period := max(schedule.period, minRetryPeriod)
		attemptInterval = period / ((period + attemptInterval - 1) / attemptInterval)
	}
	return int64(attempt.id.GetAttempt()) <= int64(absentClientTimeout/attemptInterval)
}

// fetchPastSurvivors returns the name hashes of the survivors of the latest version, and of the earlier ones since the last skip.
func (runner *studyRunner) fetchPastSurvivors(ctx context.Context) ([]uint64, error) {
	latest, err := runner.aggregator.ledger.GetModel(ctx,
		&pomonav1.GetModelRequest{Study: runner.name, MetadataOnly: true, IncludeSurvivors: true})
	hashes := latest.GetEarlierSurvivorHashes()
	for _, survivor := range latest.GetSurvivors() {
		hashes = append(hashes, evaluation.HashClientName(survivor))
	}
	return hashes, err
}

// countAbsentClients returns how many of the study's clients may yet name a patient in the round of attempt. The ledger has
// only the size of the largest roster, so pastSurvivors shows whom new members have replaced.
func (runner *studyRunner) countAbsentClients(attempt *attempt, members []*member, pastSurvivors []uint64) int {
	if !attempt.waitsForAbsentClients() {
		return 0
	}
	isEvaluation := evaluation.IsSkippableRound(attempt.definition.spec.StudySpec, attempt.id.GetRound())
	isJoined, unconfirmedCount, absentSurvivorCount := map[uint64]bool{}, 0, 0
	for _, member := range members {
		isJoined[evaluation.HashClientName(member.formatSurvivorName())] = true
		if isEvaluation && member.hasUnconfirmedEmptyList {
			unconfirmedCount++
		}
	}
	for _, survivor := range pastSurvivors {
		if !isJoined[survivor] {
			absentSurvivorCount++
		}
	}
	peakCount := int(cmp.Or(runner.record.GetPeakRosterClientCount(), attempt.definition.spec.GetClientCount()))
	return unconfirmedCount + max(absentSurvivorCount, peakCount-len(members))
}

// recordMissingHospitals notes why members have too few assigned patients. isShardMissing is true if the reservation left a
// shard out.
func (runner *studyRunner) recordMissingHospitals(ctx context.Context, attempt *attempt, members []*member, isShardMissing bool) {
	ctx, cancel := context.WithTimeout(ctx, shardProbeTimeout)
	defer cancel()
	isSkippable := !isShardMissing && evaluation.IsSkippableRound(attempt.definition.spec.StudySpec, attempt.id.GetRound())
	var pastSurvivors []uint64
	if isSkippable {
		var err error
		pastSurvivors, err = runner.fetchPastSurvivors(ctx)
		isSkippable = err == nil
	}
	attempt.lacksClients = countHospitals(members)+runner.countAbsentClients(attempt, members, pastSurvivors) >= secagg.MinHospitalCount
	attempt.lacksHospitals = !attempt.lacksClients && isSkippable &&
		runner.aggregator.probeShards(ctx, members[0].key.Principal.Hospital) == nil
}

// probeShards fails unless every shard answers a read of hospital's patients. A reservation reaches only the shards of the
// named patients, and an agent of cluster version 2 names none while its lookup of their policies fails.
func (aggregator *aggregator) probeShards(ctx context.Context, hospital string) error {
	var probes errgroup.Group
	for shard := range aggregator.shardCount {
		probes.Go(func() error {
			_, err := aggregator.ledger.GetEnrollment(ctx, &pomonav1.GetEnrollmentRequest{Shard: shard, Hospital: hospital})
			return err
		})
	}
	return probes.Wait()
}

// shouldSkipRound counts a failed attempt, and reports whether its round must end without a version.
func (runner *studyRunner) shouldSkipRound(attempt *attempt, now time.Time) bool {
	round := attempt.id.GetRound()
	if !attempt.lacksHospitals || !evaluation.IsSkippableRound(attempt.definition.spec.StudySpec, round) {
		runner.refusedEvaluationRound = 0
		return false
	}
	if round != runner.refusedEvaluationRound {
		runner.refusedEvaluationRound, runner.evaluationRefusalCount, runner.firstRefusalTime = round, 0, now
	}
	runner.evaluationRefusalCount++
	return runner.evaluationRefusalCount >= maxEvaluationRefusalCount &&
		now.Sub(runner.firstRefusalTime) >= runner.aggregator.evaluationSkipDelay
}
