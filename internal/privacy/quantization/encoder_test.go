package quantization

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pomona-consortium/pomona/internal/kernel"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// encodeByDefinition makes one pass over the whole vector for each step.
func encodeByDefinition(codec *Codec, accumulator *Accumulator, admittedCount int) []uint32 {
	values := make([]float64, len(accumulator.gradientSum))
	kernel.ConvertFixedPoint(values, accumulator.gradientSum, codec.unitsPerClipNorm/fixedPointOne)
	values = append(values, float64(accumulator.patientCount)*countWeight*codec.unitsPerClipNorm)
	blockLength := codec.rotation.blockLength
	for index, block := range [][]float64{values[:blockLength], values[len(values)-blockLength:]} {
		kernel.ScaleWithSigns(block, [][]byte{codec.rotation.firstSigns, codec.rotation.lastSigns}[index], 1/math.Sqrt(float64(blockLength)))
		kernel.TransformHadamard(block)
	}
	vector := make([]uint32, len(values))
	kernel.QuantizeValues(vector, values, int64(codec.parameters.computeClamp(admittedCount)))
	return vector
}

func TestBlocksOfAnyLengthMatchDefinitionAndEmptyTheAccumulator(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, vectorLength := range []int{2, 3, 100, partLength, 2*partLength - 1, 2 * partLength, 2*partLength + 1, 3 * partLength, 1_000_001} {
		settings := ceilingSettings
		settings.ParameterCount, settings.MaxCohortSize = vectorLength-1, 10_000
		codec := NewCodec(requireParameters(t, settings, 2000, 100), [SeedSize]byte{1})
		accumulator := accumulateGradients(t, settings, generateGradient(random, settings.ParameterCount, 1))
		expected, vector := encodeByDefinition(codec, accumulator, 5), make([]uint32, vectorLength)
		encoder := testutil.Must(codec.StartEncoding(accumulator, 5))
		for rest := vector; len(rest) > 0; {
			length := min(len(rest), random.IntN(2+vectorLength/8))
			encoder.EncodeBlock(rest[:length])
			rest = rest[length:]
		}
		encoder.EncodeBlock(nil)
		if !slices.Equal(vector, expected) {
			t.Errorf("vectorLength %d: the blocks differ from the definition", vectorLength)
		}
		if accumulator.GetPatientCount() != 0 || slices.ContainsFunc(accumulator.gradientSum, func(value int64) bool { return value != 0 }) {
			t.Errorf("vectorLength %d: the accumulator is not empty", vectorLength)
		}
	}
}
