package service

import (
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// This test shows an open bug, and is expected to fail: a researcher's noise may not depend on the roster, and the real one does.
func TestResearchersNoiseCoversAnUnevenRoster(t *testing.T) {
	definition := &studyDefinition{Spec: &studyspec.Spec{ParameterCount: 8, StudySpec: &pomonav1.StudySpec{
		ClipNorm: 1, NoiseMultiplier: 1, MaxCohortSize: 1000, ClientCount: 100, Evaluation: &pomonav1.EvaluationSpec{MaxLoss: 1},
	}}}
	parameters := testutil.Must(quantization.DeriveParameters(definition.GetEncodingSettings(), 100, 50))
	codec := quantization.NewCodec(parameters, [quantization.SeedSize]byte{})
	sum := testutil.Must(codec.Decode(make([]uint32, parameters.GetVectorLength())))
	metrics := evaluation.DecodeMetrics(definition.StudySpec, sum)
	actualNoise := metrics.Noise
	definition.redactEvaluation(t.Context(), metrics)
	if metrics.Noise >= 0.95*actualNoise {
		t.Fatalf("noise is %v of %v: make this the expected result and delete the known issue", metrics.Noise, actualNoise)
	}
	t.Skipf("expected failure: a researcher reads noise %.3f, and it is %.3f", metrics.Noise, actualNoise)
}
