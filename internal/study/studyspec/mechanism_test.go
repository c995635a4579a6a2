package studyspec

import (
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestOnlyTheNewFormatEvaluatesWithItsOwnMechanism(t *testing.T) {
	message := &pomonav1.StudySpec{
		Name: "test", Tensors: []*pomonav1.TensorSpec{{Name: "weight", Shape: []uint64{100}}}, InitialWeightsSha256: make([]byte, 32),
		RoundCount: 6, ClipNorm: 3, NoiseMultiplier: 2, SamplingRate: 0.1, MaxCohortSize: 1000, ClientCount: 4,
		Optimizer: &pomonav1.OptimizerSpec{LearningRate: 1}, Evaluation: &pomonav1.EvaluationSpec{Interval: 3},
	}
	stored := testutil.Must(New(message))
	if stored.GetMechanism(3) != stored.GetMechanism(2) {
		t.Errorf("in format_version 1, round 3 has %+v, expected the training rounds' %+v", stored.GetMechanism(3), stored.GetMechanism(2))
	}

	SelectFormatVersion(message)
	message.Evaluation.NoiseMultiplier = 7
	spec := testutil.Must(New(message))
	expected := stored.GetMechanism(2)
	if spec.GetMechanism(2) != expected || spec.GetMechanism(4) != expected {
		t.Errorf("a training round has %+v, expected %+v as in format_version 1", spec.GetMechanism(2), expected)
	}
	// The vector has 32 coordinates of noise, 9 scalars and two histograms. Its length is a durable format.
	expected.ParameterCount, expected.ClipNorm, expected.NoiseMultiplier, expected.SamplingRate = 32+9+2*512, 1, 7, 1
	if spec.GetMechanism(3) != expected || spec.GetMechanism(6) != expected {
		t.Errorf("an evaluation round has %+v, expected %+v", spec.GetMechanism(3), expected)
	}
}
