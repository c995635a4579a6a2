package evaluation

import (
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// This test shows an open bug, and is expected to fail: a study's hash fixes the format of its evaluation.
func TestFirstFormatReportsTheTrueLossAndNoise(t *testing.T) {
	spec := newFirstFormatSpec(&pomonav1.EvaluationSpec{}, testParameterCount)
	t.Run("negative loss", func(t *testing.T) {
		loss := evaluateFirstFormat(spec, []Row{{Loss: -1}}).GetLoss()
		testutil.ExpectFailure(t, loss >= 0, "loss is %v, expected -1", loss)
	})
	t.Run("uneven roster", func(t *testing.T) {
		spec.NoiseMultiplier, spec.ClientCount = 1, 100
		settings := quantization.Settings{ParameterCount: testParameterCount, ClipNorm: spec.ClipNorm, NoiseMultiplier: 1, MaxCohortSize: 1000}
		// One hospital has 50 of the 100 clients.
		parameters := testutil.Must(quantization.DeriveParameters(settings, 100, 50))
		codec := quantization.NewCodec(parameters, [quantization.SeedSize]byte{})
		metrics := decodeFirstFormat(spec, testutil.Must(codec.Decode(make([]uint32, parameters.GetVectorLength()))))
		trueNoise := metrics.Noise
		HideFirstFormatRoster(spec, metrics)
		testutil.ExpectFailure(t, metrics.Noise < 0.95*trueNoise, "a researcher reads noise %.3f, expected %.3f", metrics.Noise, trueNoise)
	})
}
