package quantization

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"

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
	values := kernel.GrowVector(buffer[:0], len(vector))[:len(vector)]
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
