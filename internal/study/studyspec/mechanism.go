package studyspec

import (
	"cmp"
	"slices"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/study/noisedsum"
)

// Mechanism is the noised sum that one kind of round releases: its vector's length, the clip norm of one patient's whole
// vector, its noise, and so its cost. Agents, trustees, the aggregator and the ledger each derive it from the specification
// and the round's number, and use nothing else of the specification to encode or charge a round. It is comparable with ==.
type Mechanism struct {
	quantization.Settings
	SamplingRate float64
}

// ComputeCostUnits returns what one round reserves under a policy of this Rényi order.
func (mechanism Mechanism) ComputeCostUnits(order int) (uint64, error) {
	return accounting.ComputeCostUnits(mechanism.NoiseMultiplier, mechanism.SamplingRate, order)
}

// BuildMessage returns the part of the mechanism that determines its cost.
func (mechanism Mechanism) BuildMessage() *pomonav1.Mechanism {
	return &pomonav1.Mechanism{NoiseMultiplier: mechanism.NoiseMultiplier, SamplingRate: mechanism.SamplingRate}
}

// GetMechanism returns the mechanism of a round, numbered from 1.
func (spec *Spec) GetMechanism(round uint64) Mechanism {
	if evaluation.IsEvaluationRound(spec.StudySpec, round) {
		return spec.GetEvaluationMechanism()
	}
	return spec.GetTrainingMechanism()
}

// GetTrainingMechanism returns the mechanism of the rounds that sum gradients, or the statistics of a statistics study.
func (spec *Spec) GetTrainingMechanism() Mechanism {
	coordinateCount := spec.ParameterCount
	if spec.StatisticsLayout != nil {
		coordinateCount = spec.StatisticsLayout.CountCoordinates()
	}
	return Mechanism{
		Settings: quantization.Settings{
			ParameterCount:  coordinateCount,
			ClipNorm:        spec.GetClipNorm(),
			NoiseMultiplier: spec.GetNoiseMultiplier(),
			MaxCohortSize:   int(spec.GetMaxCohortSize()),
			MaxDropout:      spec.GetMaxDropout(),
		},
		SamplingRate: cmp.Or(spec.GetSamplingRate(), 1),
	}
}

// GetEvaluationMechanism returns the mechanism of the rounds that evaluate. They do not sample, because at an equal cost a
// sample has no less noise, and would add an error of its own.
func (spec *Spec) GetEvaluationMechanism() Mechanism {
	mechanism := spec.GetTrainingMechanism()
	if evaluation.HasOwnSum(spec.StudySpec) {
		mechanism.ParameterCount, mechanism.ClipNorm = evaluation.CountCoordinates(spec.Evaluation), noisedsum.ClipNorm
		mechanism.NoiseMultiplier, mechanism.SamplingRate = spec.Evaluation.NoiseMultiplier, 1
	}
	return mechanism
}

// Rounds are the rounds of one kind in a range.
type Rounds struct {
	Mechanism
	Count uint64
}

// SplitRounds counts the rounds from firstRound to lastRound by kind: training, and then evaluation. It omits a kind without
// a round.
func (spec *Spec) SplitRounds(firstRound, lastRound uint64) []Rounds {
	if firstRound = max(firstRound, 1); lastRound < firstRound {
		return nil
	}
	evaluationCount := evaluation.CountRounds(spec.StudySpec, lastRound) - evaluation.CountRounds(spec.StudySpec, firstRound-1)
	return slices.DeleteFunc([]Rounds{
		{spec.GetTrainingMechanism(), lastRound - firstRound + 1 - evaluationCount},
		{spec.GetEvaluationMechanism(), evaluationCount},
	}, func(rounds Rounds) bool { return rounds.Count == 0 })
}
