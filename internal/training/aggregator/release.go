package aggregator

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ops/memory"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

const (
	reasonUnmaskFailed      = "the sum does not unmask with any subset of the trustees' shares"
	reasonUnreleasedWeights = "the round trained from weights that the ledger did not release"
)

// transferTimeout bounds a call that carries a charged round's sum or its version. A release has up to three times the
// bytes of its commit, and must finish on any link that carried the commit.
const transferTimeout = 10 * time.Minute

// resumeRound releases the round that the study's record shows as charged.
func (runner *studyRunner) resumeRound(ctx context.Context, round uint64) error {
	readCtx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	committed, err := runner.aggregator.ledger.GetCommittedRound(readCtx, &pomonav1.GetCommittedRoundRequest{Study: runner.name, Round: round})
	if err != nil {
		return fmt.Errorf("read committed round %d: %w", round, err)
	}
	return runner.releaseRound(ctx, committed)
}

// releaseRound finishes a charged round from what its commit stored and from latestModel.
// After an error the round is still pending, and is retried.
func (runner *studyRunner) releaseRound(ctx context.Context, committed *pomonav1.GetCommittedRoundResponse) error {
	id := committed.GetAttempt()
	log := runner.committedLog
	if log == nil || roundwire.CompareAttempts(log.id, id) != 0 {
		log = newStageLog(runner.logger, id, time.Now())
	}
	record, err := secagg.ParseRecord(committed.GetSealedSum().GetUnmaskingRecord())
	if err != nil {
		return fmt.Errorf("commit of round %d: %w", id.GetRound(), err)
	}
	if trainedHash := record.Context.WeightsHash; runner.latestModel.hash != trainedHash {
		// Either the cache is out of date, or an aggregator of cluster version 2 served weights of its own.
		version := runner.latestModel.metadata.GetVersion()
		if runner.latestModel, err = runner.readModel(ctx, version, true); err != nil {
			return err
		}
		if releasedHash := runner.latestModel.hash; releasedHash != trainedHash {
			return runner.failRound(ctx, log, id, reasonUnreleasedWeights,
				fmt.Errorf("the weights had SHA-256 %x, expected %x of version %d", trainedHash, releasedHash, version))
		}
	}
	maskedSum, err := secagg.ParseVector(committed.GetSealedSum().GetMaskedSum(), record.Context.GetMaskedLength())
	if err != nil {
		return fmt.Errorf("masked_sum of round %d: %w", id.GetRound(), err)
	}

	trustees, err := runner.aggregator.trustees.findClients(&record.Context)
	if err != nil {
		return fmt.Errorf("commit of round %d: %w", id.GetRound(), err)
	}
	if err := trustees.checkSignersRemain(committed); err != nil {
		return runner.failRound(ctx, log, id, reasonSignersRemoved, err)
	}
	// The study's allow_noisy_rounds may have changed since the attempt opened, and the commit has fixed its tuning.
	var refresh errgroup.Group
	var study *pomonav1.Study
	refresh.Go(func() (err error) {
		study, err = runner.readStudy(ctx)
		return err
	})
	sum, err := trustees.unmaskSum(ctx, committed, record, maskedSum)
	if err := refresh.Wait(); err != nil {
		return err
	}
	if !study.GetReleasePending() || study.GetCurrentRound() != id.GetRound() {
		// Another aggregator has ended the round.
		return nil
	}
	runner.record = study
	if errors.Is(err, secagg.ErrCheckFailed) {
		return runner.failRound(ctx, log, id, reasonUnmaskFailed, err)
	}
	if err != nil {
		runner.aggregator.stalls.recordTrusteeFailure(runner.name, time.Now())
		return fmt.Errorf("unmask round %d: %w", id.GetRound(), err)
	}
	log.logStage("unmask")

	sumHashes := make(chan secagg.Hash, 1)
	go func() { sumHashes <- sha256.Sum256(roundwire.EncodeWords(sum)) }()
	release := &pomonav1.ReleaseModelRequest{Attempt: id}
	next, err := runner.computeNextModel(ctx, release, record, sum, committed.GetChargedCount())
	if err != nil {
		return fmt.Errorf("compute version %d: %w", id.GetRound(), err)
	}
	sumHash := <-sumHashes
	release.SumSha256 = sumHash[:]
	next.addToRelease(release, runner.latestModel)
	release.Timings = log.buildTimings()
	releaseCtx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	// If a different release came first, the call fails, and the next step reads the ledger's version.
	if _, err := runner.aggregator.ledger.ReleaseModel(releaseCtx, release); err != nil {
		return fmt.Errorf("release version %d: %w", id.GetRound(), err)
	}
	// Clients can fetch latestModel, so it changes only once the version is readable in the ledger.
	runner.latestModel = next
	runner.aggregator.stalls.recordRelease(runner.name)
	result := resultReleased
	if release.RejectionReason != "" {
		result = resultTooNoisy
		log.logger.Warn("study pauses", "reason", release.RejectionReason, "detail", release.RejectionDetail)
	}
	attemptCounter.WithLabelValues(result).Inc()
	log.logStage("release", "model_bytes", len(release.Weights)+len(release.Step))
	return nil
}

// failRound ends a charged round that cannot be unmasked.
func (runner *studyRunner) failRound(ctx context.Context, log *stageLog, id *pomonav1.AttemptID, reason string, cause error) error {
	attemptCounter.WithLabelValues(resultUnmaskFailed).Inc()
	log.logger.Error("round is charged and cannot be unmasked, so the study pauses", "error", cause)
	_, err := runner.aggregator.ledger.FailRound(ctx, &pomonav1.FailRoundRequest{Attempt: id, Reason: reason, Detail: formatDetail(cause)})
	return err
}

// freeGradients recycles the decoded sum, which is the largest allocation of a round.
var freeGradients memory.FreeList[[]float64]

// computeNextModel returns the round's version, and records its metrics or its noise check in release.
func (runner *studyRunner) computeNextModel(
	ctx context.Context, release *pomonav1.ReleaseModelRequest, record *secagg.Record, sum []uint32,
	chargedCount uint64,
) (*modelVersion, error) {
	roundContext := &record.Context
	buffer, _ := freeGradients.TakeValue()
	decoded, err := quantization.NewCodec(roundContext.Parameters, roundContext.DeriveRotationSeed()).DecodeDithered(buffer, sum)
	if err != nil {
		return nil, err
	}
	defer freeGradients.FreeValue(decoded.Gradient)
	if runner.definition.spec.IsStatistics() {
		release.EvaluationReport = &pomonav1.EvaluationReport{StatisticsSum: slices.Clone(decoded.Gradient)}
		return runner.latestModel.repeatAs(roundContext.Round), nil
	}
	if spec, latest := runner.definition.spec.StudySpec, runner.latestModel; evaluation.IsEvaluationRound(spec, roundContext.Round) {
		release.Evaluation, release.EvaluationReport = evaluation.DecodeSum(spec, decoded)
		return latest.repeatAs(roundContext.Round), nil
	}
	lastGood, err := runner.checkNoise(ctx, release, decoded, chargedCount)
	if err != nil {
		return nil, err
	}
	if lastGood != nil {
		return lastGood.repeatAs(roundContext.Round), nil
	}
	survivorCount := 0
	for _, hasSurvived := range record.Survived {
		if hasSurvived {
			survivorCount++
		}
	}
	update := runner.definition.spec.GetUpdate(runner.record.GetCommittedTuning(), roundContext.Round)
	updated, err := update.ComputeNextVersion(runner.latestModel.Version, decoded,
		model.ComputeNoiseDeviation(roundContext.Parameters, decoded, survivorCount))
	if err != nil {
		return nil, err
	}
	next := newModelVersion(roundContext.Round, updated)
	next.baseHash = runner.latestModel.hash
	return next, nil
}
