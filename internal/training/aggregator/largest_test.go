//go:build !race

package aggregator

import (
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// The first aggregator releases round 1, and stops between the commit and the release of round 2. The second must read
// the weights, the optimizer state and the sum from the ledger.
func TestLargestModelIsReleasedAfterATakeover(t *testing.T) {
	t.Parallel()
	for name, optimizer := range map[string]*pomonav1.OptimizerSpec{
		"sgd":      {Algorithm: &pomonav1.OptimizerSpec_Sgd{Sgd: &pomonav1.SGDSpec{}}},
		"momentum": {Algorithm: &pomonav1.OptimizerSpec_Sgd{Sgd: &pomonav1.SGDSpec{Momentum: 0.9}}},
		"adam":     {Algorithm: &pomonav1.OptimizerSpec_Adam{Adam: &pomonav1.AdamSpec{}}},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t)
			ledger := &pausingLedger{pausesAfterCommit: map[string]bool{name: true}, resumed: make(chan struct{})}
			defer close(ledger.resumed)
			cluster.startAggregator(t, "first", func(started *aggregator) { ledger.LedgerServiceClient, started.ledger = started.ledger, ledger })
			study := cluster.createStudy(t, name, threeHospitals, studyspec.MaxParameterCount, func(spec *pomonav1.StudySpec) {
				spec.RoundCount, spec.Optimizer.Algorithm = 2, optimizer.Algorithm
			})
			first, firstSurvivors := study.runAttempt(nil)
			study.waitForRelease(firstSurvivors)
			ledger.isArmed.Store(true)
			_, secondSurvivors := study.runAttempt(first.GetAttempt())
			cluster.startAggregator(t, "second", nil)
			study.waitForRelease(secondSurvivors)
			study.checkWeights(firstSurvivors, secondSurvivors)
		})
	}
}
