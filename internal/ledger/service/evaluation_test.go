package service

import (
	"math"
	"testing"
)

func TestResearchersNoiseFollowsAnUnevenRosterInCoarseSteps(t *testing.T) {
	for actual, expected := range map[float64]float64{0: 10, 9: 10, 11.5: 10, 13: 10 * math.Sqrt2, 16: 10 * math.Sqrt2, 38: 40} {
		if scaled := scaleEstimate(10, actual); math.Abs(scaled-expected) > 1e-9 {
			t.Errorf("an estimate of 10 becomes %v for a deviation of %v, expected %v", scaled, actual, expected)
		}
	}
}
