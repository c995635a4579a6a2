package quantization

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/pomona-consortium/pomona/internal/kernel"
)

// Codec encodes and decodes the vectors of one attempt. It is immutable, so the
// clients in one process may share it.
type Codec struct {
	parameters Parameters
	seed       [SeedSize]byte
	rotation   rotation
	// unitsPerClipNorm scales the largest contribution, of norm C√65/8, to G.
	unitsPerClipNorm float64
}

// Sum is the decoded, noised sum of a round.
type Sum struct {
	// Gradient is the sum of the clipped gradients plus noise.
	Gradient []float64
	// NoisedCount is the number of sampled patients plus noise. It can be negative.
	NoisedCount float64
	// CountStandardDeviation is the noise in NoisedCount if no client drops out.
	// It depends on the Parameters alone.
	CountStandardDeviation float64
}

// GetCoordinateDeviation returns the standard deviation, in clip norms, of the noise in each coordinate
// of Gradient if no client drops out.
func (sum Sum) GetCoordinateDeviation() float64 { return sum.CountStandardDeviation * countWeight }

// NewCodec returns the codec for a result of DeriveParameters. The seed is public
// and the same for all clients. It should differ between attempts, which keeps
// clamping improbable; the sensitivity bound holds for every seed.
func NewCodec(parameters Parameters, seed [SeedSize]byte) *Codec {
	return &Codec{
		parameters:       parameters,
		seed:             seed,
		rotation:         newRotation(parameters.GetVectorLength(), seed),
		unitsPerClipNorm: float64(parameters.Scale) / math.Sqrt(1+countWeight*countWeight),
	}
}

// Encode overwrites vector, of length GetVectorLength, with the accumulator's
// sum and patient count, and empties the accumulator. It adds no noise.
// admittedCount is the number of the client's admitted patients, sampled or not:
// it sets the clamp, which must not depend on the sampling coins. An empty
// accumulator is valid. On error nothing changes.
func (codec *Codec) Encode(vector []uint32, accumulator *Accumulator, admittedCount int) error {
	parameters := codec.parameters
	if err := codec.checkVectorLength(vector); err != nil {
		return err
	}
	if len(accumulator.gradientSum) != parameters.ParameterCount || accumulator.clipNorm != parameters.ClipNorm {
		return fmt.Errorf("accumulator has parameter_count %d and clip_norm %v, expected %d and %v",
			len(accumulator.gradientSum), accumulator.clipNorm, parameters.ParameterCount, parameters.ClipNorm)
	}
	if err := parameters.CheckCohortSize(admittedCount); err != nil {
		return err
	}
	if accumulator.patientCount > admittedCount {
		return fmt.Errorf("accumulator holds more patients than admitted_count %d", admittedCount)
	}

	defer accumulator.Reset()
	blockLength := codec.rotation.blockLength
	block, clamp := accumulator.viewAsFloats()[:blockLength], int64(parameters.computeClamp(admittedCount))

	// Both blocks are rotated in the memory of the first one's sums, which keeps them aligned and in the L2 cache.
	lastStart := len(vector) - blockLength
	codec.scaleCoordinates(block, accumulator, 0)
	transformBlock(block, codec.rotation.firstSigns)
	kernel.QuantizeValues(vector[:lastStart], block[:lastStart], clamp)
	overlapLength := copy(block, block[lastStart:])
	codec.scaleCoordinates(block[overlapLength:], accumulator, blockLength)
	transformBlock(block, codec.rotation.lastSigns)
	kernel.QuantizeValues(vector[lastStart:], block, clamp)
	return nil
}

// scaleCoordinates sets values to the coordinates from offset on, before the
// rotation. The patient count follows the gradient.
func (codec *Codec) scaleCoordinates(values []float64, accumulator *Accumulator, offset int) {
	if len(values) == 0 {
		return
	}
	sum := accumulator.gradientSum[offset:min(offset+len(values), len(accumulator.gradientSum))]
	kernel.ConvertFixedPoint(values[:len(sum)], sum, codec.unitsPerClipNorm/fixedPointOne)
	if len(values) > len(sum) {
		values[len(sum)] = float64(accumulator.patientCount) * countWeight * codec.unitsPerClipNorm
	}
}

// Decode converts the sum modulo 2^32 of the survivors' encoded and noised vectors.
func (codec *Codec) Decode(vector []uint32) (Sum, error) { return codec.decodeSum(nil, vector, false) }

// DecodeDithered is Decode for a sum that a researcher will see. It first adds a uniform value within half a unit to each
// coordinate, because the encoding's step would reveal the roster's size. The result depends only on the vector and the
// seed, which researchers lack. It reuses the memory of buffer if that is large enough, as an earlier Gradient is.
func (codec *Codec) DecodeDithered(buffer []float64, vector []uint32) (Sum, error) {
	return codec.decodeSum(buffer, vector, true)
}

func (codec *Codec) addDither(values []float64, step float64) {
	random := rand.NewChaCha8(sha256.Sum256(append([]byte("pomona dither v1"), codec.seed[:]...)))
	for index := range values {
		values[index] += float64(float64(int64(random.Uint64())) * (step / (1 << 64)))
	}
}

func (codec *Codec) decodeSum(buffer []float64, vector []uint32, isDithered bool) (Sum, error) {
	parameters := codec.parameters
	if err := codec.checkVectorLength(vector); err != nil {
		return Sum{}, err
	}
	values := slices.Grow(buffer[:0], len(vector))[:len(vector)]
	step := parameters.ClipNorm / codec.unitsPerClipNorm
	kernel.DequantizeValues(values, vector, step)
	if isDithered {
		codec.addDither(values, step)
	}
	codec.rotation.applyInverse(values)
	return Sum{
		Gradient:    values[:parameters.ParameterCount],
		NoisedCount: values[parameters.ParameterCount] / (countWeight * parameters.ClipNorm),
		CountStandardDeviation: float64(parameters.Sigma) * math.Sqrt(float64(parameters.ClientCount)) /
			(countWeight * codec.unitsPerClipNorm),
	}, nil
}

func (codec *Codec) checkVectorLength(vector []uint32) error {
	if expectedLength := codec.parameters.GetVectorLength(); len(vector) != expectedLength {
		return fmt.Errorf("vector length is %d, expected %d", len(vector), expectedLength)
	}
	return nil
}
