package quantization

import (
	"fmt"
	"math"
	"unsafe"

	"github.com/pomona-consortium/pomona/internal/kernel"
)

const (
	// fixedPointOne represents the clip norm in an Accumulator. With at most
	// MaxCohortSize patients, every coordinate stays below 2^63.
	fixedPointOne = 1 << 32
	// countWeight is one patient's count coordinate, in clip norms.
	countWeight = 1.0 / 8
	// clippedSumTolerance is the relative excess of norm that AddClippedSum
	// attributes to the caller's float32 arithmetic.
	clippedSumTolerance = relativeArithmeticError / 2
)

// Accumulator holds the sum of one client's clipped per-patient gradients. It
// is not safe for concurrent use.
//
// The sum is in fixed point and therefore exact: it does not depend on the
// order of the patients, and one patient cannot change how the others are
// rounded. The worst-case error of a float64 sum grows with the square of the
// patient count, and the sensitivity would have to include it.
type Accumulator struct {
	clipNorm     float64
	gradientSum  []int64 // has capacity for the count coordinate
	patientCount int
}

// NewAccumulator returns an empty accumulator, which can serve every round of a study.
func NewAccumulator(parameterCount int, clipNorm float64) (*Accumulator, error) {
	if err := checkGradientSettings(parameterCount, clipNorm); err != nil {
		return nil, err
	}
	return &Accumulator{clipNorm: clipNorm, gradientSum: make([]int64, parameterCount, parameterCount+1)}, nil
}

// Reset empties the accumulator and keeps its buffer.
func (accumulator *Accumulator) Reset() {
	clear(accumulator.gradientSum)
	accumulator.patientCount = 0
}

// GetPatientCount returns the number of patients added. It reveals the sampling
// coins, so it must not leave the client.
func (accumulator *Accumulator) GetPatientCount() int { return accumulator.patientCount }

// AddGradient clips the gradient over all of one patient's records and adds it.
// A gradient with a NaN or an infinity changes neither the sum nor the patient
// count. No error depends on the values in gradient.
func (accumulator *Accumulator) AddGradient(gradient []float32) error {
	if err := accumulator.checkGradientLength(len(gradient)); err != nil {
		return err
	}
	return accumulator.AddSegments([]Segment{{Values: gradient}})
}

// Segment is a range of a vector's coordinates, from Offset on.
type Segment struct {
	Offset int
	Values []float32
}

// AddSegments is AddGradient for one patient's vector that is zero outside segments. They must be ascending and disjoint,
// so that the norm by which they are clipped together is that of the whole vector.
func (accumulator *Accumulator) AddSegments(segments []Segment) error {
	var norm float64
	end := 0
	for _, segment := range segments {
		if parameterCount := len(accumulator.gradientSum); segment.Offset < end || len(segment.Values) > parameterCount-segment.Offset {
			return fmt.Errorf("a segment has offset %d and length %d, expected a range from %d to parameter_count %d",
				segment.Offset, len(segment.Values), end, parameterCount)
		}
		end = segment.Offset + len(segment.Values)
		// The square of a finite float32 neither overflows nor underflows in float64. Hypot is exact for the first segment.
		norm = math.Hypot(norm, kernel.ComputeNorm(segment.Values))
	}
	if err := accumulator.checkPatientCount(1); err != nil {
		return err
	}
	if !(norm <= math.MaxFloat64) {
		return nil
	}
	accumulator.patientCount++
	scale := fixedPointOne / max(norm, accumulator.clipNorm)
	for _, segment := range segments {
		kernel.AddTruncated(accumulator.gradientSum[segment.Offset:][:len(segment.Values)], segment.Values, scale)
	}
	return nil
}

// AddClippedSum adds the gradients of patientCount patients that the caller has
// already clipped and summed. It refuses a sum that is not finite or whose norm
// exceeds patientCount clip norms. That check is necessary but not sufficient:
// the bound on each single patient is the caller's responsibility. On error,
// the accumulator is unchanged.
func (accumulator *Accumulator) AddClippedSum(gradientSum []float64, patientCount int) error {
	if err := accumulator.checkGradientLength(len(gradientSum)); err != nil {
		return err
	}
	return accumulator.AddClippedSumAt(0, gradientSum, patientCount)
}

// AddClippedSumAt is AddClippedSum for a sum that is zero outside the
// len(gradientSum) coordinates from offset on.
func (accumulator *Accumulator) AddClippedSumAt(offset int, gradientSum []float64, patientCount int) error {
	if parameterCount := len(accumulator.gradientSum); offset < 0 || len(gradientSum) > parameterCount-offset {
		return fmt.Errorf("gradient_sum has offset %d and length %d, expected a range within parameter_count %d",
			offset, len(gradientSum), parameterCount)
	}
	if err := accumulator.checkPatientCount(patientCount); err != nil {
		return err
	}
	// The error omits the norm and patientCount, which are private and not noised.
	if maxNorm := float64(patientCount) * accumulator.clipNorm * (1 + clippedSumTolerance); !(kernel.ComputeNorm(gradientSum) <= maxNorm) {
		return fmt.Errorf(
			"gradient_sum is not finite or its norm exceeds patient_count times clip_norm %v: clip each patient's gradient before summing",
			accumulator.clipNorm,
		)
	}
	accumulator.patientCount += patientCount
	kernel.AddTruncated(accumulator.gradientSum[offset:][:len(gradientSum)], gradientSum, fixedPointOne/accumulator.clipNorm)
	return nil
}

// viewAsFloats returns the memory of gradientSum, and one more element for the count coordinate.
func (accumulator *Accumulator) viewAsFloats() []float64 {
	return unsafe.Slice((*float64)(unsafe.Pointer(unsafe.SliceData(accumulator.gradientSum))), cap(accumulator.gradientSum))
}

func (accumulator *Accumulator) checkGradientLength(gradientLength int) error {
	if gradientLength != len(accumulator.gradientSum) {
		return fmt.Errorf("gradient length is %d, expected parameter_count %d", gradientLength, len(accumulator.gradientSum))
	}
	return nil
}

func (accumulator *Accumulator) checkPatientCount(patientCount int) error {
	if patientCount < 0 || patientCount > MaxCohortSize-accumulator.patientCount {
		return fmt.Errorf("patient_count is %d, expected at least 0 and a total of at most %d", patientCount, MaxCohortSize)
	}
	return nil
}
