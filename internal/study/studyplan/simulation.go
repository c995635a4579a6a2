package studyplan

import (
	"cmp"
	"fmt"
	"math/rand/v2"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/study/noisecheck"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// SimulationSettings state the real study that a simulation predicts.
type SimulationSettings struct {
	// Tuning may be nil.
	Tuning           *pomonav1.Tuning
	AllowNoisyRounds bool
	HospitalCount    int
	// CohortSize is the number of patients in a real training round. A zero EvaluationCohortSize selects the same multiple
	// of the simulated patients for evaluation rounds.
	CohortSize, EvaluationCohortSize int
	// Task is that of the final evaluation, if the study has none of its own.
	Task pomonav1.EvaluationTask
	Seed uint64
}

// SimulatedEvaluation has the figures of one version.
type SimulatedEvaluation struct {
	Version uint64
	// Exact has no noise. Released is one draw of what the round would release, and nil if the study has no such round.
	Exact, Released *pomonav1.EvaluationReport
}

// Simulation runs a study's rounds on patients who need no protection, with the clipping and encoding of an agent, and the
// noise check and the update of an aggregator. No client drops out.
//
// The patients stand for a cohort of another size: their sum is scaled to that cohort's before it gets the round's noise.
// That noise is from a seeded generator, so a result is not private.
type Simulation struct {
	// spec has an evaluation even if the study has none.
	study, spec *studyspec.Spec
	settings    SimulationSettings
	random      *rand.Rand
	latest      model.Version
	noiseCheck  *pomonav1.NoiseCheck
	lastRound   uint64
	evaluations []SimulatedEvaluation
}

// SimulatedRound collects the patients' vectors of one round.
type SimulatedRound struct {
	Number       uint64
	IsEvaluation bool
	// Coins has, for each patient, whether the round adds their vector.
	Coins       []bool
	Accumulator *quantization.Accumulator

	parameters quantization.Parameters
	// expectedCount is the mean number of sampled patients in the real round, and scale its ratio to that of this one.
	expectedCount, scale float64
}

// NewSimulation returns a simulation before its first round. The tuning must be valid for spec.
func NewSimulation(spec *studyspec.Spec, initialModel *model.Model, settings SimulationSettings) (*Simulation, error) {
	simulation := &Simulation{
		study: spec, spec: spec, settings: settings, random: rand.New(rand.NewPCG(settings.Seed, 0)),
		latest: model.Version{Weights: initialModel, File: initialModel.EncodeSafetensors()},
	}
	if spec.Evaluation != nil {
		return simulation, nil
	}
	message := proto.CloneOf(spec.StudySpec)
	message.Evaluation = &pomonav1.EvaluationSpec{Task: settings.Task, NoiseMultiplier: 1}
	message.FormatVersion = max(message.FormatVersion, evaluation.FormatVersion)
	var err error
	simulation.spec, err = studyspec.New(message)
	return simulation, err
}

// GetSpec returns the study's specification, with the settings of the final evaluation if it has none of its own.
func (simulation *Simulation) GetSpec() *pomonav1.StudySpec { return simulation.spec.StudySpec }

// GetModel returns the latest version.
func (simulation *Simulation) GetModel() *model.Model { return simulation.latest.Weights }

// ListEvaluations returns the evaluations so far.
func (simulation *Simulation) ListEvaluations() []SimulatedEvaluation { return simulation.evaluations }

// IsComplete reports whether every round has finished. The last is an evaluation, which is added if the study lacks it.
func (simulation *Simulation) IsComplete() bool {
	return simulation.lastRound >= simulation.study.RoundCount && simulation.isEvaluation(simulation.lastRound)
}

func (simulation *Simulation) isEvaluation(round uint64) bool {
	return round > simulation.study.RoundCount || evaluation.IsEvaluationRound(simulation.study.StudySpec, round)
}

// StartRound returns the next round, for the stated numbers of simulated patients.
func (simulation *Simulation) StartRound(trainingCount, evaluationCount int) (round *SimulatedRound, err error) {
	round = &SimulatedRound{Number: simulation.lastRound + 1, IsEvaluation: simulation.isEvaluation(simulation.lastRound + 1)}
	mechanism, patientCount, cohortSize := simulation.spec.GetTrainingMechanism(), trainingCount, float64(simulation.settings.CohortSize)
	if trainingCount == 0 || evaluationCount == 0 {
		return nil, fmt.Errorf("there are %d training and %d evaluation patients, expected at least 1 of each", trainingCount, evaluationCount)
	}
	if round.IsEvaluation {
		mechanism, patientCount = simulation.spec.GetEvaluationMechanism(), evaluationCount
		cohortSize = cmp.Or(float64(simulation.settings.EvaluationCohortSize), cohortSize*float64(evaluationCount)/float64(trainingCount))
	}
	mechanism.MaxCohortSize = max(mechanism.MaxCohortSize, patientCount)
	if round.parameters, err = deriveEvenParameters(simulation.spec, mechanism, simulation.settings.HospitalCount); err != nil {
		return nil, err
	}
	// The round samples as many patients as the real one if it has that many, and so has the same sampling error.
	round.expectedCount = mechanism.SamplingRate * cohortSize
	samplingRate := 1.0
	if mechanism.SamplingRate < 1 {
		samplingRate = min(round.expectedCount/float64(patientCount), 1)
	}
	round.scale, round.Coins = round.expectedCount/(samplingRate*float64(patientCount)), make([]bool, patientCount)
	for index := range round.Coins {
		round.Coins[index] = samplingRate == 1 || simulation.random.Float64() < samplingRate
	}
	round.Accumulator, err = quantization.NewAccumulator(mechanism.ParameterCount, mechanism.ClipNorm)
	return round, err
}

// FinishRound releases round. It returns an error if the real study would pause.
func (simulation *Simulation) FinishRound(round *SimulatedRound) error {
	sum, err := round.decodeSum()
	if err != nil {
		return err
	}
	if round.IsEvaluation {
		result := SimulatedEvaluation{Version: min(round.Number, simulation.study.RoundCount)}
		_, result.Exact = evaluation.DecodeSum(simulation.GetSpec(), sum)
		if round.Number == result.Version {
			simulation.addNoise(&sum, round.parameters)
			_, result.Released = evaluation.DecodeSum(simulation.GetSpec(), sum)
		}
		simulation.evaluations, simulation.lastRound = append(simulation.evaluations, result), round.Number
		return nil
	}

	deviation := simulation.addNoise(&sum, round.parameters)
	var rejection *noisecheck.Rejection
	simulation.noiseCheck, rejection = noisecheck.CheckRound(simulation.noiseCheck, noisecheck.Round{Sum: sum, ExpectedPatientCount: round.expectedCount})
	if rejection != nil && !simulation.settings.AllowNoisyRounds {
		return fmt.Errorf("the study would pause in round %d, whose sum is nearly pure noise: %s (%s)", round.Number, rejection.Reason, rejection.Detail)
	}
	next, err := simulation.study.GetUpdate(simulation.settings.Tuning, round.Number).ComputeNextVersion(simulation.latest, sum, deviation)
	if err == nil {
		simulation.latest, simulation.lastRound = next, round.Number
	}
	return err
}

// decodeSum returns the real cohort's sum, without noise.
func (round *SimulatedRound) decodeSum() (quantization.Sum, error) {
	codec := quantization.NewCodec(round.parameters, [quantization.SeedSize]byte{byte(round.Number)})
	vector := make([]uint32, round.parameters.GetVectorLength())
	if err := codec.Encode(vector, round.Accumulator, len(round.Coins)); err != nil {
		return quantization.Sum{}, err
	}
	sum, err := codec.Decode(vector)
	for index := range sum.Gradient {
		sum.Gradient[index] *= round.scale
	}
	sum.NoisedCount *= round.scale
	return sum, err
}

// addNoise adds the noise of a full roster, and returns its deviation in each coordinate.
func (simulation *Simulation) addNoise(sum *quantization.Sum, parameters quantization.Parameters) float64 {
	deviation := model.ComputeNoiseDeviation(parameters, *sum, parameters.ClientCount)
	for index := range sum.Gradient {
		sum.Gradient[index] += deviation * simulation.random.NormFloat64()
	}
	sum.NoisedCount += sum.CountStandardDeviation * simulation.random.NormFloat64()
	return deviation
}
