//go:build !race

package aggregator

import (
	"flag"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// maxFirstFormatParameterCount is the largest model of format_version 1.
const maxFirstFormatParameterCount = 1 << 23

var takeoverParameterCount = flag.Int("parameters", maxFirstFormatParameterCount+1, "the size of the large model; 33554432 takes minutes")

// The first aggregator releases round 1, and stops between the commit and the release of round 2. The second must read
// the weights, the optimizer state and the sum from the ledger.
func TestLargeModelIsReleasedAfterATakeover(t *testing.T) {
	t.Parallel()
	adam := &pomonav1.OptimizerSpec{Algorithm: &pomonav1.OptimizerSpec_Adam{Adam: &pomonav1.AdamSpec{}}}
	for name, testCase := range map[string]struct {
		optimizer      *pomonav1.OptimizerSpec
		parameterCount int
		isAveraged     bool
	}{
		"sgd":      {&pomonav1.OptimizerSpec{Algorithm: &pomonav1.OptimizerSpec_Sgd{Sgd: &pomonav1.SGDSpec{}}}, *takeoverParameterCount, false},
		"momentum": {&pomonav1.OptimizerSpec{Algorithm: &pomonav1.OptimizerSpec_Sgd{Sgd: &pomonav1.SGDSpec{Momentum: 0.9}}}, *takeoverParameterCount, false},
		"adam":     {adam, *takeoverParameterCount, true},
		"format-1": {adam, maxFirstFormatParameterCount, false},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t)
			ledger := &pausingLedger{pausesAfterCommit: map[string]bool{name: true}, resumed: make(chan struct{})}
			defer close(ledger.resumed)
			cluster.startAggregator(t, "first", func(started *aggregator) { ledger.LedgerServiceClient, started.ledger = started.ledger, ledger })
			study := cluster.createStudy(t, name, threeHospitals, testCase.parameterCount, func(spec *pomonav1.StudySpec) {
				spec.RoundCount, spec.Optimizer.Algorithm = 2, testCase.optimizer.Algorithm
			})
			if version := study.spec.GetFormatVersion(); (version == studyspec.ThirdFormatVersion) != (testCase.parameterCount > maxFirstFormatParameterCount) {
				t.Fatalf("format_version is %d for %d parameters, expected 3 only above %d", version, testCase.parameterCount, maxFirstFormatParameterCount)
			}
			if testCase.isAveraged {
				// This gives the largest optimizer state: two moments and the mean.
				study.tuning = &pomonav1.Tuning{LearningRate: 0.1, AveragedVersionCount: 2}
				requireValue(cluster.admin.UpdateStudy(t.Context(), &pomonav1.UpdateStudyRequest{Study: name, Tuning: study.tuning}))(t)
			}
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
