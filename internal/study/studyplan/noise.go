package studyplan

import (
	"math"

	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// Noise describes the noise in one round's gradient sum, when no client drops out.
type Noise struct {
	// Deviation is the standard deviation of each coordinate, in clip norms.
	Deviation float64 `json:"deviation_in_clip_norms"`
	// MaxDeviation is the largest Deviation of any roster that the study accepts.
	MaxDeviation float64 `json:"max_deviation_in_clip_norms"`
	// Norm is the root mean square of the whole noise vector's L2 norm, in clip norms.
	Norm float64 `json:"norm_in_clip_norms"`
	// MeanNorm is Norm divided by the expected number of sampled patients. Their mean gradient has
	// a norm of at most 1 in the same unit.
	MeanNorm float64 `json:"mean_norm_in_clip_norms"`
}

// EstimateNoise returns the noise of a round with cohortSize admitted patients, and the study's
// clients spread evenly over hospitalCount hospitals.
func EstimateNoise(spec *studyspec.Spec, hospitalCount, cohortSize int) (Noise, error) {
	clientCount := int(spec.GetClientCount())
	parameters, err := deriveEvenParameters(spec, spec.GetTrainingMechanism(), hospitalCount)
	if err != nil {
		return Noise{}, err
	}
	noise := Noise{Deviation: computeDeviation(parameters)}
	noise.Norm = noise.Deviation * math.Sqrt(float64(spec.ParameterCount))
	noise.MeanNorm = noise.Norm / (spec.GetSamplingRate() * float64(cohortSize))
	// The noise grows with the clients of the largest hospital, so a smaller roster has less than some full one.
	for largestCount := 1; largestCount <= clientCount-2; largestCount++ {
		if parameters, err := quantization.DeriveParameters(spec.GetTrainingMechanism().Settings, clientCount, largestCount); err == nil {
			noise.MaxDeviation = max(noise.MaxDeviation, computeDeviation(parameters))
		}
	}
	return noise, nil
}

// EstimateEvaluationNoise returns the intervals of a study that has an evaluation of its own, if its clients are spread evenly
// over hospitalCount hospitals.
func EstimateEvaluationNoise(spec *studyspec.Spec, hospitalCount int) (evaluation.HalfWidths, error) {
	parameters, err := deriveEvenParameters(spec, spec.GetEvaluationMechanism(), hospitalCount)
	if err != nil {
		return evaluation.HalfWidths{}, err
	}
	return evaluation.PredictHalfWidths(spec.GetEvaluation(), computeDeviation(parameters)), nil
}

func deriveEvenParameters(spec *studyspec.Spec, mechanism studyspec.Mechanism, hospitalCount int) (quantization.Parameters, error) {
	clientCount := int(spec.GetClientCount())
	return quantization.DeriveParameters(mechanism.Settings, clientCount, (clientCount+hospitalCount-1)/hospitalCount)
}

func computeDeviation(parameters quantization.Parameters) float64 {
	// Scale encodes the norm of a clipped gradient together with its count coordinate of 1/8.
	clipNormsPerUnit := math.Sqrt(65) / 8 / float64(parameters.Scale)
	return float64(parameters.Sigma) * math.Sqrt(float64(parameters.ClientCount)) * clipNormsPerUnit
}
