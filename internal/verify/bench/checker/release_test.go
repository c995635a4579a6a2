package checker_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/verify/bench/checker"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// removeDither gives every version the weights that an aggregator of cluster version 2 computes.
func (f fixture) removeDither() {
	weights := make([]float32, f.attempt.Parameters.ParameterCount)
	for _, attempt := range f.model.Attempts {
		for coordinate, value := range testutil.Must(quantization.NewCodec(attempt.Parameters, attempt.RotationSeed).Decode(attempt.Sum)).Gradient {
			weights[coordinate] = float32(float64(weights[coordinate]) - value)
		}
		for index := range f.model.Versions {
			if version := &f.model.Versions[index]; version.Number == attempt.ID.Round {
				version.WeightsHash = history.HashWords(weights)
			}
		}
	}
}

func TestOnlyAnOldAggregatorMayOmitTheDither(t *testing.T) {
	f := newFixture(t)
	f.removeDither()
	for index := range f.model.Attempts {
		for number := range f.model.Attempts[index].Clients {
			f.model.Attempts[index].Clients[number].JoinTime = time.Duration(index + 1)
		}
	}
	lastJoinTime := time.Duration(len(f.model.Attempts))
	for endTime, expectedCount := range map[time.Duration]int{0: 1, lastJoinTime: 1, lastJoinTime + 1: 0, math.MaxInt64: 0} {
		f.OldAggregatorEndTime = endTime
		violations := checker.Check(f.workload, f.History).Violations
		if len(violations) != expectedCount || expectedCount > 0 && !strings.Contains(violations[0].Message, "released weights") {
			t.Errorf("OldAggregatorEndTime %v: violations %v, expected %d of the released weights", endTime, violations, expectedCount)
		}
	}
}
