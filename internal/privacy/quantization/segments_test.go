package quantization

import (
	"math"
	"slices"
	"testing"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestSegmentsAreClippedAsOneVector(t *testing.T) {
	accumulator := testutil.Must(NewAccumulator(5, 1))
	testutil.RequireNoError(t, accumulator.AddSegments([]Segment{{1, []float32{0, 3}}, {3, []float32{0, -4}}}))
	testutil.RequireNoError(t, accumulator.AddSegments([]Segment{{0, []float32{1}}, {4, []float32{float32(math.NaN())}}}))
	for _, segments := range [][]Segment{{{1, []float32{1, 1}}, {2, []float32{1}}}, {{-1, []float32{1}}}, {{4, []float32{1, 1}}}} {
		if err := accumulator.AddSegments(segments); err == nil {
			t.Errorf("segments %v were accepted, expected an error for an overlap or a range outside the vector", segments)
		}
	}
	if expected := []int64{0, 0, 3 * fixedPointOne / 5, 0, -4 * fixedPointOne / 5}; !slices.Equal(accumulator.gradientSum, expected) || accumulator.patientCount != 1 {
		t.Errorf("the sum is %v of %d patients, expected %v of 1", accumulator.gradientSum, accumulator.patientCount, expected)
	}
}
