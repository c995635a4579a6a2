package aggregator

import (
	"context"
	"fmt"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

func TestSuccessorUsesTuningOfCharge(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	ledger := &pausingLedger{pausesAfterCommit: map[string]bool{"tuned": true}, resumed: make(chan struct{})}
	defer close(ledger.resumed)
	cluster.startAggregator(t, "first", func(started *aggregator) { ledger.LedgerServiceClient, started.ledger = started.ledger, ledger })
	study := cluster.createStudy(t, "tuned", threeHospitals, smallParameterCount, func(spec *pomonav1.StudySpec) { spec.RoundCount = 3 })
	updateStudy := func(tuning *pomonav1.Tuning) {
		requireValue(cluster.admin.UpdateStudy(t.Context(), &pomonav1.UpdateStudyRequest{Study: "tuned", Tuning: tuning}))(t)
	}
	study.tuning = &pomonav1.Tuning{
		LearningRate: 0.5, Schedule: pomonav1.LearningRateSchedule_LEARNING_RATE_SCHEDULE_COSINE, WeightDecay: 0.1, AveragedVersionCount: 3,
	}
	updateStudy(study.tuning)
	first, firstSurvivors := study.runAttempt(nil)
	study.waitForRelease(firstSurvivors)

	// The first aggregator stops after it has charged the second round, and the tuning changes before its successor starts.
	ledger.isArmed.Store(true)
	second, secondSurvivors := study.runAttempt(first.GetAttempt())
	pollUntil(t, func(context.Context) error {
		if count := ledger.pausedCount.Load(); count != 1 {
			return fmt.Errorf("pausedCount is %d", count)
		}
		return nil
	})
	updateStudy(&pomonav1.Tuning{LearningRate: 7})
	cluster.startAggregator(t, "second", nil)
	study.waitForRelease(secondSurvivors)
	study.checkWeights(firstSurvivors, secondSurvivors)

	// The mean has the version that only the first aggregator computed.
	updateStudy(study.tuning)
	_, thirdSurvivors := study.runAttempt(second.GetAttempt())
	study.waitForRelease(thirdSurvivors)
	study.checkWeights(firstSurvivors, secondSurvivors, thirdSurvivors)
}
