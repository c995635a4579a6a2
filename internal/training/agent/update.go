package agent

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/noise"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/training/account"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

var (
	errUpdateClosed  = errors.New("the update is already trained or sealed, or its deadline has passed")
	errUnweightedSum = errors.New("sampling_rate is below 1, so the agent must weight each patient by a sampling coin: " +
		"use AddGradient or AddClippedBatch instead of AddClippedSum, or set Timing.SkipUnsampled")
)

// Update is one join's contribution. It is safe for concurrent use.
type Update struct {
	// hasEvaluationWarning limits that warning to one for each update.
	hasEvaluationWarning atomic.Bool
	// hasTrainer is false if the caller only calls AddGradient and the like, and so sees each failure itself.
	hasTrainer atomic.Bool

	attempt        *Attempt
	session        *secagg.Session
	assignment     *secagg.Assignment
	hold           account.Hold
	uploadDeadline time.Time
	// declaration is nil if the join had no send_delay.
	declaration *declaration
	// stopFollowing is the result of followStudy.
	stopFollowing func()
	// bitWidth is the aggregator's choice. It needs no verification, because no width reveals more than a whole upload.
	bitWidth int
	// schedule does not change once a trainer or the caller has the update.
	schedule schedule
	// patients are those whom the trainer computes, and sampled is the part that enters the sum. All three lists ascend.
	admitted, patients, sampled []patient.Index

	mutex sync.Mutex // guards the fields below
	stage updateStage
	// accumulator is nil until it is needed, so that a waiting client holds no vector.
	accumulator *quantization.Accumulator
	// unsampledSum takes the other patients' results and is never uploaded. So adding a patient takes equally long for either coin.
	unsampledSum *quantization.Accumulator
	// reported marks the positions in patients that have a result or a failure.
	reported roundwire.PositionMask
	progress progress
	// sampledOutcomes is the part of progress.outcomes that is of sampled patients.
	sampledOutcomes outcomeCounts
}

type updateStage int

const (
	stageOpen updateStage = iota
	stageTrained
	stageSealed
	stageDiscarded
)

func newUpdate(
	attempt *Attempt,
	session *secagg.Session,
	assignment *secagg.Assignment,
	bitWidth int,
	admitted []patient.Index,
	uploadDeadline time.Time,
) (_ *Update, err error) {
	if err := assignment.Context.Parameters.CheckCohortSize(len(admitted)); err != nil {
		return nil, err
	}
	update := &Update{attempt: attempt, session: session, assignment: assignment, bitWidth: bitWidth, uploadDeadline: uploadDeadline}
	update.stopFollowing = func() {}
	if update.hold, err = attempt.holdAllowance(assignment, admitted); err != nil {
		return nil, err
	}
	update.admitted, update.patients, update.sampled = admitted, admitted, admitted
	if update.schedule, err = update.planSchedule(uploadDeadline); err == nil && attempt.getMechanism().SamplingRate < 1 {
		update.sampled, err = noise.SelectPoissonSample(update.admitted, attempt.getMechanism().SamplingRate)
	}
	if err != nil {
		update.discardUnsealed()
		return nil, err
	}
	if attempt.timing.SkipUnsampled {
		update.patients = update.sampled
	}
	update.reported = roundwire.NewPositionMask(len(update.patients))
	update.progress.outcomes[outcomeUnfinished], update.sampledOutcomes[outcomeUnfinished] = len(update.patients), len(update.sampled)
	return update, nil
}

// discardUnsealed closes an update that was not sealed, and releases its hold. It does nothing for a nil update.
func (update *Update) discardUnsealed() {
	if update == nil {
		return
	}
	update.stopFollowing()
	update.mutex.Lock()
	isUnsealed := update.stage < stageSealed
	if isUnsealed {
		update.stage = stageDiscarded
	}
	update.mutex.Unlock()
	if !isUnsealed {
		return
	}
	update.declaration.stopTimer()
	if err := update.hold.Release(); err != nil {
		update.attempt.getLogger().Warn("cannot release the account's hold", "error", err)
	}
}

// GetAttempt returns the attempt that was joined.
func (update *Update) GetAttempt() *Attempt { return update.attempt }

// GetAssignment returns the verified assignment, which the caller must not modify.
func (update *Update) GetAssignment() *secagg.Assignment { return update.assignment }

// GetAdmittedPatients returns the admitted patients in ascending order.
func (update *Update) GetAdmittedPatients() []patient.Index { return update.admitted }

// GetPatients returns the patients whom the trainer must compute, in ascending order.
func (update *Update) GetPatients() []patient.Index { return update.patients }

// GetSamplingCoins returns, for each of GetPatients, whether the patient is sampled.
func (update *Update) GetSamplingCoins() []bool {
	coins := make([]bool, len(update.patients))
	for position, index := range update.patients {
		coins[position] = update.isSampled(index)
	}
	return coins
}

func (update *Update) isSampled(index patient.Index) bool {
	_, found := slices.BinarySearch(update.sampled, index)
	return found
}

func (update *Update) countSampledPatients(patients []patient.Index) (sampledCount int) {
	for _, index := range patients {
		if update.isSampled(index) {
			sampledCount++
		}
	}
	return sampledCount
}

// GetDeadlines returns the time by which all patients but one must have finished if that one is to count as zero, and the
// time after which the update takes no result.
func (update *Update) GetDeadlines() (marginTime, deadline time.Time) {
	return update.schedule.getMarginTime(), update.schedule.deadline
}

// CountUnfinishedPatients returns the number of GetPatients that have neither a result nor a failure.
func (update *Update) CountUnfinishedPatients() int {
	update.mutex.Lock()
	defer update.mutex.Unlock()
	return update.progress.countUnfinished()
}

// CountZeroedPatients returns the number of GetPatients that have failed or have no finite result.
func (update *Update) CountZeroedPatients() int {
	update.mutex.Lock()
	defer update.mutex.Unlock()
	return update.progress.countZeroed()
}

// AddGradient clips the gradient of one of GetPatients, and adds it if the patient is sampled.
func (update *Update) AddGradient(index patient.Index, gradient []float32) error {
	if err := update.attempt.checkRoundKind(false); err != nil {
		return err
	}
	return update.addPatient(index, func(sum *quantization.Accumulator) error { return sum.AddGradient(gradient) })
}

// selectSum returns the sum that the patient's coin selects. It requires mutex.
func (update *Update) selectSum(index patient.Index) *quantization.Accumulator {
	if update.isSampled(index) {
		return update.accumulator
	}
	return update.unsampledSum
}

// addPatient calls add with the patient's sum.
func (update *Update) addPatient(index patient.Index, add func(*quantization.Accumulator) error) error {
	return update.finishPatients([]patient.Index{index}, 1, func() (outcome, error) {
		sum := update.selectSum(index)
		previousCount := sum.GetPatientCount()
		if err := add(sum); err != nil || sum.GetPatientCount() == previousCount {
			return outcomeNonFinite, err
		}
		return outcomeResult, nil
	})
}

// AddClippedBatch reports patients, and adds the sum of the clipped gradients of those of them who are sampled.
func (update *Update) AddClippedBatch(patients []patient.Index, gradientSum []float64) error {
	if err := update.attempt.checkRoundKind(false); err != nil {
		return err
	}
	return update.finishPatients(patients, len(patients), func() (outcome, error) {
		return outcomeResult, update.accumulator.AddClippedSum(gradientSum, update.countSampledPatients(patients))
	})
}

// AddClippedSum adds the sum of patientCount gradients that the caller has clipped.
func (update *Update) AddClippedSum(gradientSum []float64, patientCount int) error {
	return update.addUnnamedPatients(patientCount, func() error { return update.accumulator.AddClippedSum(gradientSum, patientCount) })
}

// AddClippedSumAt is AddClippedSum for a sum that is zero outside a range of coordinates.
func (update *Update) AddClippedSumAt(offset int, gradientSum []float64, patientCount int) error {
	return update.addUnnamedPatients(patientCount, func() error {
		return update.accumulator.AddClippedSumAt(offset, gradientSum, patientCount)
	})
}

func (update *Update) addUnnamedPatients(patientCount int, add func() error) error {
	if err := update.attempt.checkRoundKind(false); err != nil {
		return err
	}
	if update.hasUnsampledSum() {
		return errUnweightedSum
	}
	return update.finishPatients(nil, patientCount, func() (outcome, error) { return outcomeResult, add() })
}

// hasUnsampledSum reports whether the trainer computes unsampled patients. It does not depend on the coins.
func (update *Update) hasUnsampledSum() bool {
	return update.attempt.getMechanism().SamplingRate < 1 && !update.attempt.timing.SkipUnsampled
}

// finishPatients calls add with the mutex, and if that succeeds gives its outcome to patientCount patients. named lists them, unless
// all are sampled. After an error the update is unchanged.
func (update *Update) finishPatients(named []patient.Index, patientCount int, add func() (outcome, error)) error {
	update.mutex.Lock()
	defer update.mutex.Unlock()
	now := time.Now()
	if update.stage != stageOpen || update.schedule.isExpired(now) {
		return errUpdateClosed
	}
	positions, err := update.findUnreportedPositions(named)
	if err != nil {
		return err
	}
	if patientCount > update.progress.countUnfinished() {
		return errors.New("the update would hold more patients than GetPatients lists")
	}
	if err := update.acquireAccumulators(); err != nil {
		return err
	}
	reported, err := add()
	if err != nil {
		return err
	}
	for _, position := range positions {
		update.reported.AddPosition(position)
	}
	update.progress.outcomes.changeOutcome(outcomeUnfinished, reported, patientCount)
	update.sampledOutcomes.changeOutcome(outcomeUnfinished, reported, patientCount-len(named)+update.countSampledPatients(named))
	if patientCount > 0 {
		update.progress.lastFinishTime = now
	}
	return nil
}

func (update *Update) listUnreportedPatients() []patient.Index {
	update.mutex.Lock()
	defer update.mutex.Unlock()
	patients := make([]patient.Index, 0, update.progress.countUnfinished())
	for position, index := range update.patients {
		if !update.reported.HasPosition(position) {
			patients = append(patients, index)
		}
	}
	return patients
}

// findUnreportedPositions requires mutex. Its errors omit the index, which could put a sampling coin in a log.
func (update *Update) findUnreportedPositions(patients []patient.Index) ([]int, error) {
	positions := make([]int, len(patients))
	for number, index := range patients {
		position, found := slices.BinarySearch(update.patients, index)
		if !found {
			return nil, fmt.Errorf("patient %d of %d is not among the update's patients", number+1, len(patients))
		}
		positions[number] = position
	}
	slices.Sort(positions)
	if positions = slices.Compact(positions); len(positions) < len(patients) || slices.ContainsFunc(positions, update.reported.HasPosition) {
		return nil, errors.New("patient was already added: sum the gradients of all of a patient's records, and add them once")
	}
	return positions, nil
}

// acquireAccumulators requires mutex.
func (update *Update) acquireAccumulators() (err error) {
	buffers := update.attempt.getBuffers()
	if update.accumulator == nil {
		update.accumulator, err = buffers.takeAccumulator()
	}
	if err == nil && update.unsampledSum == nil && update.hasUnsampledSum() {
		update.unsampledSum, err = buffers.takeAccumulator()
	}
	return err
}
