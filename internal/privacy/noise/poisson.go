package noise

import (
	"math"
	"slices"

	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// SelectPoissonSample returns a new slice that holds each candidate, in order,
// independently with probability floor(samplingRate * 2^64) / 2^64. That is
// never above samplingRate, and equals it from 2^-12 up. The result may be empty.
//
// The sampled cost is valid only while the sample is secret: neither it nor its
// size may affect anything observable, including the time of the upload.
func SelectPoissonSample[Candidate any](candidates []Candidate, samplingRate float64) ([]Candidate, error) {
	if err := accounting.ValidateSamplingRate(samplingRate); err != nil {
		return nil, err
	}
	if samplingRate == 1 {
		return slices.Clone(candidates), nil
	}
	return selectBelowThreshold(newSecretStream(), candidates, computeThreshold(samplingRate)), nil
}

// computeThreshold returns floor(samplingRate * 2^64) for samplingRate below 1.
func computeThreshold(samplingRate float64) uint64 { return uint64(math.Ldexp(samplingRate, 64)) }

func selectBelowThreshold[Candidate any](stream *stream, candidates []Candidate, threshold uint64) []Candidate {
	var sample []Candidate
	for _, candidate := range candidates {
		if stream.readUint64() < threshold {
			sample = append(sample, candidate)
		}
	}
	return sample
}
