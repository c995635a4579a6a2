// Package noisecheck decides whether a training round's sum is nearly pure noise, and must not be
// applied to the model. It reads no clock, file or socket.
//
// Its inputs are the noised count, which is post-processing of the released sum, and values that depend
// neither on any patient's records nor on the secret sample. So the decision costs no allowance.
// journal/noisy-rounds.md has the measurements behind the constants.
package noisecheck

import (
	"fmt"
	"math"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
)

// Why a sum is rejected. Researchers see these, so they hold no counts.
const (
	ReasonTooFewPatients = "too few patients contributed for this noise_multiplier and model size"
	ReasonCohortShrank   = "far fewer patients contributed than in earlier rounds"
	ReasonEmptySum       = "most sampled patients are missing from it, as when trainers fail or miss upload_timeout"
)

const (
	// maxNoiseRatio bounds the norm of the noise divided by the largest possible norm of the gradient sum.
	maxNoiseRatio = 30
	// maxShrinkFactor is how far below its peak the patient count may fall once noise dominates the sum.
	maxShrinkFactor = 5
	// countMargin, in standard deviations, turns the noised count into an upper bound that fails with
	// probability 3e-7.
	countMargin = 5
	// minSubgroupCount, in standard deviations, is the smallest subgroup for which the test of empty sums keeps its error rate.
	minSubgroupCount = 2
	// maxEmptySumEvidence is ln(10,000). A study whose trainers all contribute exceeds it less than
	// once in 10,000 rounds.
	maxEmptySumEvidence = 4 * math.Ln10
)

// Round holds the inputs of one check.
type Round struct {
	Sum quantization.Sum
	// ExpectedPatientCount is the number of charged patients times the sampling rate.
	ExpectedPatientCount float64
	// BaseVersion is the version that the round trained from.
	BaseVersion uint64
	// HasSubgroup is set if the study's where selects a secret part of the charged patients, so that ExpectedPatientCount is only a bound.
	HasSubgroup bool
}

// Rejection explains why a sum is not applied.
type Rejection struct {
	// Reason is one of the constants above, and Detail has the values behind it.
	Reason, Detail string
	// LastGoodVersion is the version whose weights the round repeats.
	LastGoodVersion uint64
}

// CheckRound returns the state to store with the round's version, and a Rejection unless the sum may be
// applied. previous is nil before the first check.
func CheckRound(previous *pomonav1.NoiseCheck, round Round) (*pomonav1.NoiseCheck, *Rejection) {
	sum, peakCount := round.Sum, previous.GetPeakPatientCount()
	patientCount := min(round.ExpectedPatientCount, sum.NoisedCount+countMargin*sum.CountStandardDeviation)
	next := &pomonav1.NoiseCheck{
		PeakPatientCount: max(peakCount, patientCount),
		EmptySumEvidence: max(0, previous.GetEmptySumEvidence()+computeEmptySumEvidence(round)),
		LastGoodVersion:  round.BaseVersion,
	}
	// This is a CUSUM test: the last time that the evidence was zero estimates when the sums became empty.
	if previous.GetEmptySumEvidence() > 0 {
		next.LastGoodVersion = previous.GetLastGoodVersion()
	}

	// Both are in clip norms, the unit in which patientCount bounds the norm of the gradient sum.
	deviation := sum.GetCoordinateDeviation()
	noiseNorm := deviation * math.Sqrt(float64(len(sum.Gradient)))
	minCount := max(deviation, noiseNorm/maxNoiseRatio)
	minCountAfterPeak := min(peakCount/maxShrinkFactor, max(noiseNorm, 2*sum.CountStandardDeviation))

	rejection := &Rejection{LastGoodVersion: round.BaseVersion}
	switch {
	case next.EmptySumEvidence > maxEmptySumEvidence:
		rejection.Reason, rejection.LastGoodVersion = ReasonEmptySum, next.LastGoodVersion
	case patientCount < minCountAfterPeak:
		rejection.Reason = ReasonCohortShrank
	case patientCount < minCount:
		rejection.Reason = ReasonTooFewPatients
	default:
		return next, nil
	}
	rejection.Detail = fmt.Sprintf(
		"the expected patient count is %.1f, the noised count %.0f ± %.0f, and the minimum %.1f",
		round.ExpectedPatientCount, sum.NoisedCount, sum.CountStandardDeviation, max(minCount, minCountAfterPeak))
	return &pomonav1.NoiseCheck{PeakPatientCount: peakCount}, rejection
}

// computeEmptySumEvidence returns the log-likelihood ratio of the noised count for no patient against
// the expected number. That number is capped, so that a count more than countMargin standard deviations
// above zero is never evidence of an empty sum, however many patients are missing.
func computeEmptySumEvidence(round Round) float64 {
	deviation := round.Sum.CountStandardDeviation
	expected := min(round.ExpectedPatientCount/deviation, 2*countMargin)
	if round.HasSubgroup {
		expected = min(expected, minSubgroupCount)
	}
	return expected * (expected/2 - round.Sum.NoisedCount/deviation)
}
