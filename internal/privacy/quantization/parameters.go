// Package quantization maps per-patient gradients to integer vectors that can be
// summed modulo 2^32, and maps the sum back.
//
// A client runs these steps in order:
//
//  1. [DeriveParameters] from the study's [Settings] and the roster.
//  2. [Accumulator.AddGradient] for each sampled patient: clip and sum.
//  3. [Codec.StartEncoding] and [Encoder.EncodeBlock]: rotate, scale, clamp and round.
//  4. noise.AddGaussian with [Parameters.Sigma], on every coordinate.
//
// The aggregator passes the unmasked sum to [Codec.DecodeDithered].
//
// The privacy guarantee rests on one invariant: zeroing one patient's
// contribution moves the output of Encode by at most [Parameters.Sensitivity]
// in L2 norm, for every input and every rotation seed. docs/privacy-officer/privacy.md has the
// derivation.
//
// Every result is bit-identical across machines. The package uses only
// correctly rounded IEEE 754 operations, and wraps each product that feeds an
// addition in a float64 conversion, which forbids a fused multiply-add.
package quantization

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"

	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/privacy/noise"
)

// Limits and defaults of Settings and of a roster.
const (
	MaxParameterCount = 1 << 26
	MaxCohortSize     = 1 << 30
	MaxClientCount    = 1 << 20
	MinClipNorm       = 1e-20
	MaxClipNorm       = 1e20
	DefaultMaxDropout = 0.3
)

const (
	// tailDeviations is the number of standard deviations reserved for a rotated
	// coordinate and for the summed noise. Each exceeds it with probability below 2.6e-14.
	tailDeviations = 8
	// maxRoundingRatio bounds √D/G, the share of the sensitivity that is due to rounding.
	maxRoundingRatio = 0.1
	// relativeArithmeticError, times G, bounds the error of clipping one patient.
	relativeArithmeticError = 1.0 / (1 << 16)
	// absoluteArithmeticError bounds the float64 error of rotating two neighboring
	// sums: each has norm at most 2^41 and passes through fewer than 64 roundings.
	absoluteArithmeticError = 1
	// noiseMargin keeps the effective noise multiplier far enough above z that
	// rounding in the cost formula cannot make a commit exceed its reservation.
	noiseMargin = 1 + 1e-8
)

// ErrTooFewSurvivors reports that a roster or a survivor set has too few
// clients outside its largest hospital to supply the required noise.
var ErrTooFewSurvivors = errors.New("too few clients outside the largest hospital")

// Settings are the fields of a study that determine its encoding.
type Settings struct {
	// ParameterCount is the length of a gradient.
	ParameterCount int
	// ClipNorm is C, the bound on the L2 norm of one patient's gradient.
	ClipNorm float64
	// NoiseMultiplier is z, the minimum ratio of honest noise to sensitivity.
	NoiseMultiplier float64
	// MaxCohortSize is N, the bound on the admitted patients of one round.
	MaxCohortSize int
	// MaxDropout is the fraction of the clients outside the largest hospital
	// that may drop out. Zero allows no dropout; see DefaultMaxDropout.
	MaxDropout float64
}

// Parameters are the public constants of one attempt. Only DeriveParameters
// returns valid values. They are comparable with ==.
type Parameters struct {
	Settings
	// ClientCount is m, the size of the roster.
	ClientCount int
	// MinHonestSurvivors is h, the fewest survivors outside the largest surviving hospital.
	MinHonestSurvivors int
	// Scale is G, the encoded L2 norm of one patient's largest contribution.
	Scale uint32
	// Sensitivity is Δ: Scale plus the bounds on rounding and arithmetic error.
	Sensitivity uint32
	// Sigma is σ, the parameter of the discrete Gaussian that each client adds.
	Sigma uint32
}

// Validate is the check for study creation. It refuses settings that are out of
// range or infeasible for every roster, and names the setting to change.
// DeriveParameters can still refuse a particular roster.
func (settings Settings) Validate() error {
	if err := settings.checkRanges(); err != nil {
		return err
	}
	// h = 1 with the smallest possible ratio m/h maximizes both G and σ.
	_, err := settings.deriveScales(1/(1-settings.MaxDropout), 1)
	return err
}

// GetVectorLength returns D: the parameters and the count coordinate.
func (settings Settings) GetVectorLength() int { return settings.ParameterCount + 1 }

// EstimateCoordinateDeviation approximates [Sum.GetCoordinateDeviation] without a roster. It assumes
// clientCount clients, each at a hospital of its own.
func (settings Settings) EstimateCoordinateDeviation(clientCount int) float64 {
	honestShare := float64(max(settings.countMinHonestSurvivors(clientCount-1), 1)) / float64(clientCount)
	return settings.NoiseMultiplier * math.Sqrt((1+countWeight*countWeight)/honestShare)
}

func (settings Settings) countMinHonestSurvivors(otherClientCount int) int {
	// The 1e-9 restores the decimal result: in float64, (1 - 0.3) * 90 is below 63.
	return int(float64((1-settings.MaxDropout)*float64(otherClientCount)) + 1e-9)
}

func (settings Settings) checkRanges() error {
	if err := checkGradientSettings(settings.ParameterCount, settings.ClipNorm); err != nil {
		return err
	}
	if settings.MaxCohortSize < 1 || settings.MaxCohortSize > MaxCohortSize {
		return fmt.Errorf("max_cohort_size is %d, expected 1 to %d", settings.MaxCohortSize, MaxCohortSize)
	}
	if !(settings.MaxDropout >= 0 && settings.MaxDropout < 1) {
		return fmt.Errorf("max_dropout is %v, expected at least 0 and less than 1", settings.MaxDropout)
	}
	return accounting.ValidateNoiseMultiplier(settings.NoiseMultiplier)
}

func checkGradientSettings(parameterCount int, clipNorm float64) error {
	if parameterCount < 1 || parameterCount > MaxParameterCount {
		return fmt.Errorf("parameter_count is %d, expected 1 to %d", parameterCount, MaxParameterCount)
	}
	if !(clipNorm >= MinClipNorm && clipNorm <= MaxClipNorm) {
		return fmt.Errorf("clip_norm is %v, expected %v to %v", clipNorm, MinClipNorm, MaxClipNorm)
	}
	return nil
}

// DeriveParameters returns the parameters for a roster of clientCount clients,
// of which largestHospitalClientCount belong to the hospital with the most.
func DeriveParameters(settings Settings, clientCount, largestHospitalClientCount int) (Parameters, error) {
	if err := settings.checkRanges(); err != nil {
		return Parameters{}, err
	}
	if clientCount < 1 || clientCount > MaxClientCount {
		return Parameters{}, fmt.Errorf("client_count is %d, expected 1 to %d", clientCount, MaxClientCount)
	}
	if largestHospitalClientCount < 1 || largestHospitalClientCount > clientCount {
		return Parameters{}, fmt.Errorf("largest_hospital_client_count is %d, expected 1 to client_count %d",
			largestHospitalClientCount, clientCount)
	}
	otherClientCount := clientCount - largestHospitalClientCount
	minHonestSurvivors := settings.countMinHonestSurvivors(otherClientCount)
	if minHonestSurvivors < 1 {
		return Parameters{}, fmt.Errorf("%w: max_dropout %v of %d leaves none; lower max_dropout or add hospitals",
			ErrTooFewSurvivors, settings.MaxDropout, otherClientCount)
	}
	parameters, err := settings.deriveScales(float64(clientCount), float64(minHonestSurvivors))
	if err != nil {
		return Parameters{}, fmt.Errorf("roster of %d clients, %d in the largest hospital: %w",
			clientCount, largestHospitalClientCount, err)
	}
	parameters.ClientCount, parameters.MinHonestSurvivors = clientCount, minHonestSurvivors
	return parameters, nil
}

// deriveScales returns the largest G, with its Δ and σ, for which the clamps of
// all clients plus tailDeviations standard deviations of noise fit in an int32.
func (settings Settings) deriveScales(clientCount, minHonestSurvivors float64) (Parameters, error) {
	rootLength := math.Sqrt(float64(settings.GetVectorLength()))
	sigmaPerSensitivity := settings.NoiseMultiplier * noiseMargin / math.Sqrt(minHonestSurvivors)
	rangePerSigma := float64(tailDeviations * math.Sqrt(clientCount))
	rangePerSensitivity := rangePerSigma * sigmaPerSensitivity

	// Each client's clamp, σ and Δ are rounded up, which adds at most 1 to each.
	fixedRange := clientCount + rangePerSigma + float64(rangePerSensitivity*(rootLength+absoluteArithmeticError+1))
	signalRange := float64(float64(settings.MaxCohortSize) * settings.computeCoordinateBound())
	noiseRange := float64(rangePerSensitivity * (1 + relativeArithmeticError))
	scale := math.Floor((math.MaxInt32 - fixedRange) / (signalRange + noiseRange))
	if minScale := math.Ceil(rootLength / maxRoundingRatio); scale < minScale {
		remedy := fmt.Sprintf("max_cohort_size %d", settings.MaxCohortSize)
		if noiseRange > signalRange {
			remedy = fmt.Sprintf("noise_multiplier %v or max_dropout %v", settings.NoiseMultiplier, settings.MaxDropout)
		}
		return Parameters{}, fmt.Errorf("a 32-bit sum allows scale %.0f, but parameter_count %d needs at least %.0f: lower %s",
			max(scale, 0), settings.ParameterCount, minScale, remedy)
	}

	sensitivity := math.Ceil(float64(scale*(1+relativeArithmeticError)) + rootLength + absoluteArithmeticError)
	sigma := math.Ceil(sigmaPerSensitivity * sensitivity)
	if sigma < noise.MinSigma {
		return Parameters{}, fmt.Errorf(
			"noise parameter sigma is %.0f, expected at least %d: raise noise_multiplier %v or lower max_cohort_size %d",
			sigma, noise.MinSigma, settings.NoiseMultiplier, settings.MaxCohortSize,
		)
	}
	// rangePerSigma * sigma < 2^31 and rangePerSigma >= 8, so sigma < noise.MaxSigma.
	return Parameters{Settings: settings, Scale: uint32(scale), Sensitivity: uint32(sensitivity), Sigma: uint32(sigma)}, nil
}

// computeBlockLength returns P, the largest power of two that is at most vectorLength.
func computeBlockLength(vectorLength int) int { return 1 << (bits.Len(uint(vectorLength)) - 1) }

// computeCoordinateBound returns κ, the bound on a coordinate of a rotated unit vector.
func (settings Settings) computeCoordinateBound() float64 {
	return min(1, tailDeviations/math.Sqrt(float64(computeBlockLength(settings.GetVectorLength()))))
}

// computeClamp returns the bound on each coordinate of a client that has admittedCount patients.
func (parameters Parameters) computeClamp(admittedCount int) float64 {
	return math.Ceil(float64(parameters.Scale) * float64(admittedCount) * parameters.computeCoordinateBound())
}

// CheckCohortSize refuses a round whose clients have more admitted patients in
// total than MaxCohortSize, because its sum could wrap around.
func (settings Settings) CheckCohortSize(admittedCount int) error {
	if admittedCount < 0 || admittedCount > settings.MaxCohortSize {
		return fmt.Errorf("admitted_count is %d, expected 0 to max_cohort_size %d", admittedCount, settings.MaxCohortSize)
	}
	return nil
}

// ComputeEffectiveNoiseMultiplier returns σ√h'/Δ, the noise multiplier at which
// to commit, where honestSurvivorCount is h': the survivors less those of the
// largest surviving hospital. The result is above NoiseMultiplier. Below
// MinHonestSurvivors it returns ErrTooFewSurvivors, and the attempt must abort.
func (parameters Parameters) ComputeEffectiveNoiseMultiplier(honestSurvivorCount int) (float64, error) {
	if honestSurvivorCount < parameters.MinHonestSurvivors {
		return 0, fmt.Errorf("%w: %d survived, expected at least %d",
			ErrTooFewSurvivors, honestSurvivorCount, parameters.MinHonestSurvivors)
	}
	if honestSurvivorCount >= parameters.ClientCount {
		return 0, fmt.Errorf("honest_survivor_count is %d, expected less than client_count %d", honestSurvivorCount, parameters.ClientCount)
	}
	return float64(parameters.Sigma) * math.Sqrt(float64(honestSurvivorCount)) / float64(parameters.Sensitivity), nil
}

// maxUploadRoundingShare bounds the variance that rounding an upload adds, relative to that of the privacy noise.
const maxUploadRoundingShare = 0.002

// SelectUploadBitWidth returns the smallest of 12 to 16, 24 and 32 to which a client can round its masked coordinates
// while adding less than maxUploadRoundingShare. Each survivor adds one noise value and one rounding error to a
// coordinate of the sum, so the share is the same for every number of survivors.
func (parameters Parameters) SelectUploadBitWidth() int {
	noiseVariance := float64(parameters.Sigma) * float64(parameters.Sigma)
	for _, bitWidth := range [...]int{12, 13, 14, 15, 16, 24} {
		// This is the variance of rounding a uniform integer to a multiple of unit, ties to even.
		if unit := math.Ldexp(1, 32-bitWidth); (unit*unit+2)/12 < maxUploadRoundingShare*noiseVariance {
			return bitWidth
		}
	}
	return 32
}

// formatVersion changes whenever equal Parameters and seeds would encode differently.
const formatVersion = 1

// AppendCanonical appends the bytes that bind the parameters into a context
// hash: formatVersion and then every field in declaration order, each as 8
// little-endian bytes, floats as their IEEE 754 bits.
func (parameters Parameters) AppendCanonical(buffer []byte) []byte {
	for _, field := range [...]uint64{
		formatVersion,
		uint64(parameters.ParameterCount),
		math.Float64bits(parameters.ClipNorm),
		math.Float64bits(parameters.NoiseMultiplier),
		uint64(parameters.MaxCohortSize),
		math.Float64bits(math.Abs(parameters.MaxDropout)), // -0 and 0 are one setting.
		uint64(parameters.ClientCount),
		uint64(parameters.MinHonestSurvivors),
		uint64(parameters.Scale),
		uint64(parameters.Sensitivity),
		uint64(parameters.Sigma),
	} {
		buffer = binary.LittleEndian.AppendUint64(buffer, field)
	}
	return buffer
}
