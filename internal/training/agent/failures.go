package agent

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/privacy/noise"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

// This file ends the participation of a trainer that keeps failing. The service sees that, so the decision uses only failures of the
// whole trainer, and noised counts of failed patients in charged attempts. docs/privacy-officer/privacy.md has the argument.
const (
	// maxFailedAttemptCount is the number of consecutive attempts whose trainer may fail or be late.
	maxFailedAttemptCount = 5
	// maxFailureScore is the threshold of a CUSUM test. If no patient fails, a round reaches it with probability e^-21.
	maxFailureScore = 21
	// maxScoreIncrement makes the test of a hospital's own trainer take at least three rounds.
	maxScoreIncrement = 8
	// maxBundleShift is the shift of a bundle's count, in deviations, for which its test is tuned. A test for a larger one would miss
	// a study that selects few patients.
	maxBundleShift = 2
	// countNoiseMargin keeps the count's noise above what the charge assumes.
	countNoiseMargin = 1.05
	// evaluationNoiseFactor multiplies the count's noise in evaluation, where a failed patient is in the sum too. Both together are
	// then within the charge, given evaluation.MaxFailedSquaredNorm.
	evaluationNoiseFactor = 3
	// countSigma is fixed, and the count is scaled, so that all studies use one table of package noise.
	countSigma = 1 << 20
)

// ErrTrainerFailing means that the trainer failed or was late in several rounds, as a whole or for most patients.
var ErrTrainerFailing = errors.New("the trainer keeps failing")

// ErrChargedFailures is the ErrTrainerFailing after which another start would cost the patients more rounds.
var ErrChargedFailures = fmt.Errorf("%w: most of its sampled patients had no finite result, and were charged", ErrTrainerFailing)

// failureCount has the outcomes of the sampled patients of one sealed update.
type failureCount struct {
	attemptID   *pomonav1.AttemptID
	rosterIndex int
	// outcomes is secret.
	outcomes outcomeCounts
	// The following fields depend on no record and no sampling coin.
	admittedCount                    int
	samplingRate, maxNoiseMultiplier float64
	hasBundle                        bool
}

// attemptMonitor follows one kind of round of one Study. It is safe for concurrent use.
type attemptMonitor struct {
	mutex sync.Mutex // guards the fields below
	// failedAttemptCount is of consecutive attempts, and lastErr is the cause of the last one.
	failedAttemptCount int
	lastErr            error
}

// failureMonitor follows one kind of round of one study. The Agent keeps it, because a program that starts again after each round,
// as a bundle does when its table changes, would otherwise never have a count scored. It is safe for concurrent use.
type failureMonitor struct {
	mutex sync.Mutex // guards the fields below
	// pending is of the last update, whose outcome the next round's announcement gives.
	pending *failureCount
	score   float64
}

// getFailureMonitors returns those of the study's training and evaluation rounds.
func (agent *Agent) getFailureMonitors(specHash secagg.Hash) (training, evaluation *failureMonitor) {
	stored, _ := agent.failureMonitors.LoadOrStore(specHash, new([2]failureMonitor))
	monitors := stored.(*[2]failureMonitor)
	return &monitors[0], &monitors[1]
}

// recordTrainerResult takes nil for an attempt whose update has the trainer's results.
func (monitor *attemptMonitor) recordTrainerResult(err error) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	if monitor.lastErr = err; err == nil {
		monitor.failedAttemptCount = 0
	} else {
		monitor.failedAttemptCount++
	}
}

// checkAttempts restarts the count when it fails, so that a caller may try again.
func (monitor *attemptMonitor) checkAttempts() error {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	if monitor.failedAttemptCount < maxFailedAttemptCount {
		return nil
	}
	monitor.failedAttemptCount = 0
	return fmt.Errorf("%w, in %d consecutive attempts: %w", ErrTrainerFailing, maxFailedAttemptCount, monitor.lastErr)
}

// recordFailures requires update.mutex.
func (update *Update) recordFailures() error {
	maxNoiseMultiplier, err := computeMaxNoiseMultiplier(update.assignment)
	if err != nil || !update.hasTrainer.Load() {
		return err
	}
	attempt := update.attempt
	if attempt.IsEvaluation() {
		maxNoiseMultiplier *= evaluationNoiseFactor
	}
	monitor := attempt.trainer.failures
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	monitor.pending = &failureCount{
		attemptID: attempt.GetID(), rosterIndex: int(update.assignment.ClientIndex),
		outcomes: update.sampledOutcomes, admittedCount: len(update.admitted), hasBundle: attempt.feed.spec.GetCode() != nil,
		samplingRate: attempt.getMechanism().SamplingRate, maxNoiseMultiplier: maxNoiseMultiplier,
	}
	return nil
}

// takePending removes and returns the last count, if its round precedes round.
func (monitor *failureMonitor) takePending(round uint64) (last failureCount, found bool) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	if monitor.pending == nil || monitor.pending.attemptID.GetRound() >= round {
		return failureCount{}, false
	}
	last, monitor.pending = *monitor.pending, nil
	return last, true
}

// checkPatientFailures scores the count of the last update before attempt's round, if that update was charged.
func (attempt *Attempt) checkPatientFailures(ctx context.Context, monitor *failureMonitor) error {
	count, found := monitor.takePending(attempt.GetID().GetRound())
	if !found || !attempt.isCharged(ctx, count) {
		return nil
	}
	return monitor.addChargedCount(count)
}

// isCharged reports false for an unknown outcome.
func (attempt *Attempt) isCharged(ctx context.Context, count failureCount) bool {
	id := count.attemptID
	if commit := attempt.announcement.GetLastCommit(); commit.GetRound() == id.GetRound() {
		survivors := roundwire.PositionMask(commit.GetSurvivorMask())
		return commit.GetAttempt() == id.GetAttempt() && count.rosterIndex < 8*len(survivors) && survivors.HasPosition(count.rosterIndex)
	}
	// Only a trainer that sees the sample is charged for its failure, and can then also be too late for the next announcement.
	if !attempt.IsSampleVisible() || attempt.GetID().GetRound() == id.GetRound()+1 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, min(time.Until(attempt.GetJoinDeadline())/4, accountWaitTimeout))
	defer cancel()
	request := &pomonav1.GetUploadChargeRequest{Attempt: id, Client: attempt.agent.identity.GetPrincipal().Name}
	charge, _ := attempt.agent.site.ledger.GetUploadCharge(ctx, request)
	return charge.GetState() == pomonav1.ChargeState_CHARGE_STATE_CHARGED
}

// drawScoreIncrement noises the count, and returns the log likelihood ratio of "every patient fails" to "none fails".
//
// For a bundle, the ratio is that of a shift above half of the sample to none. It has no upper bound, because a sandboxed program
// has no outage to wait for.
func (count failureCount) drawScoreIncrement() (float64, error) {
	noisedCount, noiseDeviation, err := addCountNoise(count.outcomes.sumFailureWeights(count.hasBundle), 2*count.maxNoiseMultiplier)
	if err != nil || math.IsInf(noiseDeviation, 1) {
		return 0, err
	}
	meanSampleSize := count.samplingRate * float64(count.admittedCount)
	deviation := math.Sqrt(noiseDeviation*noiseDeviation/4 + meanSampleSize*(1-count.samplingRate))
	// These two are in deviations above half of the sample.
	excess, fullExcess := (noisedCount-meanSampleSize)/2/deviation, meanSampleSize/2/deviation
	if !count.hasBundle {
		return min(2*fullExcess*excess, maxScoreIncrement), nil
	}
	shift := min(fullExcess, maxBundleShift)
	return shift * (excess - shift/2), nil
}

// addChargedCount restarts the test when it fails.
func (monitor *failureMonitor) addChargedCount(count failureCount) error {
	increment, err := count.drawScoreIncrement()
	if err != nil {
		return err
	}
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	if monitor.score = max(0, monitor.score+increment); monitor.score < maxFailureScore {
		return nil
	}
	monitor.score = 0
	return ErrChargedFailures
}

// addCountNoise adds a discrete Gaussian whose deviation is at least countNoiseMargin times noiseMultiplier. The
// deviation is infinite if that exceeds countSigma.
func addCountNoise(count int, noiseMultiplier float64) (noisedCount, deviation float64, err error) {
	// The upper bound keeps the scaled count exact.
	scale := min(math.Floor(countSigma/(countNoiseMargin*noiseMultiplier)), 1<<24)
	sample := make([]uint32, 1)
	if err := noise.AddGaussian(sample, countSigma); err != nil {
		return 0, 0, err
	}
	return (float64(count)*scale + float64(int32(sample[0]))) / scale, countSigma / scale, nil
}
