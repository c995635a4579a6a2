package aggregator

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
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

const reasonUnmaskFailed = "the sum does not unmask with any subset of the trustees' shares"

// modelVersion is a released model, with the optimizer state that continues from it. It is immutable.
type modelVersion struct {
	// metadata has only the fields that clients may see.
	metadata *pomonav1.ModelVersion
	// weights shares the memory of a canonical file.
	weights        *model.Model
	file           []byte
	hash           secagg.Hash
	optimizerState []byte
}

func newModelVersion(version uint64, weights *model.Model, file, optimizerState []byte) *modelVersion {
	hash := sha256.Sum256(file)
	return &modelVersion{
		metadata:       &pomonav1.ModelVersion{Version: version, Sha256: hash[:], SizeBytes: uint64(len(file))},
		weights:        weights,
		file:           file,
		hash:           hash,
		optimizerState: optimizerState,
	}
}

// loadModel reads the latest version from the ledger, unless latestModel is already expectedVersion.
func (runner *studyRunner) loadModel(ctx context.Context, expectedVersion uint64) error {
	if runner.latestModel != nil && runner.latestModel.metadata.GetVersion() == expectedVersion {
		return nil
	}
	response, err := runner.aggregator.ledger.GetModel(ctx, &pomonav1.GetModelRequest{Study: runner.name, IncludeOptimizerState: true})
	if err != nil {
		return fmt.Errorf("read model version %d: %w", expectedVersion, err)
	}
	if version := response.GetModel().GetVersion(); version != expectedVersion {
		return fmt.Errorf("the latest model version is %d, expected %d", version, expectedVersion)
	}
	weights, err := runner.definition.spec.ViewWeights(response.GetWeights())
	if err != nil {
		return fmt.Errorf("model version %d: %w", expectedVersion, err)
	}
	runner.latestModel = newModelVersion(expectedVersion, weights, response.GetWeights(), response.GetOptimizerState())
	return nil
}

// releaseRound finishes a charged round from what its commit stored and from latestModel, so every
// aggregator computes the same version. After an error the round is still pending, and is retried.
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
	if record.Context.WeightsHash != runner.latestModel.hash {
		return fmt.Errorf("round %d trained from weights %x, expected the latest version's %x",
			id.GetRound(), record.Context.WeightsHash, runner.latestModel.hash)
	}
	maskedSum, err := roundwire.DecodeWords(committed.GetSealedSum().GetMaskedSum(), record.Context.GetMaskedLength())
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
	// The study's allow_noisy_rounds may have changed since the attempt opened.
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
	runner.record = study
	if errors.Is(err, secagg.ErrCheckFailed) {
		return runner.failRound(ctx, log, id, reasonUnmaskFailed, err)
	}
	if err != nil {
		return fmt.Errorf("unmask round %d: %w", id.GetRound(), err)
	}
	log.logStage("unmask")

	sumHashes := make(chan secagg.Hash, 1)
	go func() { sumHashes <- sha256.Sum256(roundwire.EncodeWords(sum)) }()
	release := &pomonav1.ReleaseModelRequest{Attempt: id}
	next, err := runner.computeNextModel(ctx, release, &record.Context, sum, committed.GetChargedCount())
	if err != nil {
		return fmt.Errorf("compute version %d: %w", id.GetRound(), err)
	}
	sumHash := <-sumHashes
	release.SumSha256 = sumHash[:]
	release.Weights, release.OptimizerState, release.Timings = next.file, next.optimizerState, log.buildTimings()
	if _, err := runner.aggregator.ledger.ReleaseModel(ctx, release); err != nil {
		return fmt.Errorf("release version %d: %w", id.GetRound(), err)
	}
	// Clients can fetch latestModel, so it changes only once the version is readable in the ledger.
	runner.latestModel = next
	result := resultReleased
	if release.RejectionReason != "" {
		result = resultTooNoisy
		log.logger.Warn("study pauses", "reason", release.RejectionReason, "detail", release.RejectionDetail)
	}
	attemptCounter.WithLabelValues(result).Inc()
	log.logStage("release", "model_bytes", len(next.file))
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
	ctx context.Context, release *pomonav1.ReleaseModelRequest, roundContext *secagg.Context, sum []uint32,
	chargedCount uint64,
) (*modelVersion, error) {
	buffer, _ := freeGradients.TakeValue()
	decoded, err := quantization.NewCodec(roundContext.Parameters, roundContext.DeriveRotationSeed()).DecodeInto(buffer, sum)
	if err != nil {
		return nil, err
	}
	defer freeGradients.FreeValue(decoded.Gradient)
	if spec, latest := runner.definition.spec.StudySpec, runner.latestModel; evaluation.IsEvaluationRound(spec, roundContext.Round) {
		release.Evaluation = evaluation.DecodeMetrics(spec, decoded)
		return newModelVersion(roundContext.Round, latest.weights, latest.file, latest.optimizerState), nil
	}
	lastGood, err := runner.checkNoise(ctx, release, decoded, chargedCount)
	if err != nil {
		return nil, err
	}
	if lastGood != nil {
		return newModelVersion(roundContext.Round, lastGood.weights, lastGood.file, lastGood.optimizerState), nil
	}
	weights, optimizerState, err := runner.definition.spec.GetModelOptimizer().ApplyUpdate(runner.latestModel.weights,
		runner.latestModel.optimizerState, decoded)
	if err != nil {
		return nil, err
	}
	file := weights.EncodeSafetensors()
	if weights, err = model.ViewSafetensors(file); err != nil {
		return nil, err
	}
	return newModelVersion(roundContext.Round, weights, file, optimizerState), nil
}
