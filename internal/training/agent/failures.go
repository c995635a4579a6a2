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
)

// This file ends the participation of a trainer that is always late or failing. The service sees that, so the decision
// uses only noised counts of charged attempts, and dropouts at a sampling rate of 1, which must depend on no record.
// docs/privacy-officer/privacy.md has the argument.
const (
	// maxDropoutCount is the number of consecutive attempts at a sampling rate of 1 whose trainer may fail.
	maxDropoutCount = 5
	// maxFailureScore is the threshold of a CUSUM test. If no patient fails, a round reaches it with probability e^-21.
	maxFailureScore = 21
	// maxScoreIncrement makes the test take at least three rounds.
	maxScoreIncrement = 8
	// countNoiseMargin leaves room in the charge for a failed patient's share of the sum's count coordinate.
	countNoiseMargin = 1.05
	// countSigma is fixed, and the count is scaled, so that all studies use one table of package noise.
	countSigma = 1 << 20
)

// ErrTrainerFailing means that the trainer failed or was late in several rounds, as a whole or for most patients.
var ErrTrainerFailing = errors.New("the trainer keeps failing or is late: its log has the cause")

// failureCount is the number of sampled patients without a finite result in one sealed update.
type failureCount struct {
	attemptID   *pomonav1.AttemptID
	rosterIndex int
	// callReturned and isStalled are the result of stallMonitor.getCall after the update's training deadline.
	callReturned <-chan struct{}
	isStalled    bool
	// patientCount is secret. The following fields depend on no record and no sampling coin.
	patientCount, admittedCount      int
	samplingRate, maxNoiseMultiplier float64
}

// failureMonitor follows one kind of round of one Study. It is safe for concurrent use.
type failureMonitor struct {
	mutex        sync.Mutex // guards the fields below
	dropoutCount int
	// pending is of the last update, whose outcome the next round's announcement gives.
	pending *failureCount
	score   float64
}

// recordTrainerResult counts a visible dropout.
func (monitor *failureMonitor) recordTrainerResult(err error) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	if err == nil {
		monitor.dropoutCount = 0
	} else {
		monitor.dropoutCount++
	}
}

// computeSufficientWindow returns the training window below which lateness is no fault of the trainer, because an absent client or a
// slow download has shortened it. It depends on no record.
func (attempt *Attempt) computeSufficientWindow() time.Duration {
	shortest, longest := computeTrainingWindow(attempt.feed.spec.StudySpec)
	// A window below this one means that joining lasted until about join_timeout.
	window := shortest + (longest-shortest)/10
	if attempt.trainingTime == 0 {
		return window
	}
	return max(attempt.trainingTime, min(window, time.Duration(callTimeMargin*float64(attempt.trainingTime))))
}

// checkDropouts restarts the count when it fails, so that a caller may try again.
func (monitor *failureMonitor) checkDropouts() error {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	if monitor.dropoutCount < maxDropoutCount {
		return nil
	}
	monitor.dropoutCount = 0
	return fmt.Errorf("dropped out of %d consecutive attempts, uncharged: %w", maxDropoutCount, ErrTrainerFailing)
}

// recordFailures requires update.mutex and an accumulator.
func (update *Update) recordFailures() error {
	maxNoiseMultiplier, err := computeMaxNoiseMultiplier(update.assignment)
	if err != nil || !update.hasTrainer.Load() {
		return err
	}
	attempt, accumulator := update.attempt, update.accumulator
	callReturned, isStalled := attempt.stall.getCall()
	monitor := &attempt.trainer.failures
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	monitor.pending = &failureCount{
		attemptID: attempt.GetID(), rosterIndex: int(update.assignment.ClientIndex),
		callReturned: callReturned, isStalled: isStalled,
		patientCount:  len(update.sampled) - accumulator.GetPatientCount() + accumulator.GetNonFiniteCount(),
		admittedCount: len(update.admitted),
		samplingRate:  attempt.getMechanism().SamplingRate, maxNoiseMultiplier: maxNoiseMultiplier,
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
	increment, err := monitor.addChargedCount(count)
	attempt.stall.addScore(count.callReturned, increment)
	return err
}

// isCharged reports false for an unknown outcome.
func (attempt *Attempt) isCharged(ctx context.Context, count failureCount) bool {
	id := count.attemptID
	if commit := attempt.announcement.GetLastCommit(); commit.GetRound() == id.GetRound() {
		survivors := roundwire.PositionMask(commit.GetSurvivorMask())
		return commit.GetAttempt() == id.GetAttempt() && count.rosterIndex < 8*len(survivors) && survivors.HasPosition(count.rosterIndex)
	}
	// Only with a secret sample can a trainer be charged and also be too late for the next announcement.
	if count.samplingRate == 1 || attempt.GetID().GetRound() == id.GetRound()+1 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, min(time.Until(attempt.GetJoinDeadline())/4, accountWaitTimeout))
	defer cancel()
	request := &pomonav1.GetUploadChargeRequest{Attempt: id, Client: attempt.agent.identity.GetPrincipal().Name}
	charge, _ := attempt.agent.site.ledger.GetUploadCharge(ctx, request)
	return charge.GetState() == pomonav1.ChargeState_CHARGE_STATE_CHARGED
}

// addChargedCount adds to the score the log likelihood ratio of "every patient fails" to "none fails", and returns
// that increment. It restarts the test when it fails.
func (monitor *failureMonitor) addChargedCount(count failureCount) (increment float64, err error) {
	noisedCount, deviation, err := addCountNoise(count.patientCount, count.maxNoiseMultiplier)
	if err != nil || math.IsInf(deviation, 1) {
		return 0, err
	}
	meanSampleSize := count.samplingRate * float64(count.admittedCount)
	variance := deviation*deviation + meanSampleSize*(1-count.samplingRate)
	increment = min(meanSampleSize*(noisedCount-meanSampleSize/2)/variance, maxScoreIncrement)

	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	score := max(0, monitor.score+increment)
	if count.isStalled {
		score = min(score, max(monitor.score, maxStalledFailureScore))
	}
	if monitor.score = score; score < maxFailureScore {
		return increment, nil
	}
	monitor.score = 0
	return increment, fmt.Errorf("most sampled patients had no finite result in the last rounds, which were charged: %w", ErrTrainerFailing)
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
