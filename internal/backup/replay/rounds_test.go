package replay_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup/replay"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// The study has four rounds, of which the third evaluates. The expected charge is that of a patient on shard 0 whom no round has.
func TestStatedRoundsCoverWhatAShardLacks(t *testing.T) {
	encoded := testutil.Must(proto.Marshal(studyspec.ApplyDefaults(&pomonav1.StudySpec{
		Name: studyName, RoundCount: 4, ClipNorm: 1, NoiseMultiplier: 1e6, MaxAllowanceShare: 1, MaxCohortSize: 100, ClientCount: 3, FormatVersion: 2,
		Tensors: []*pomonav1.TensorSpec{{Name: "weight", Shape: []uint64{1}}}, InitialWeightsSha256: make([]byte, 32),
		Optimizer:  &pomonav1.OptimizerSpec{LearningRate: 1},
		Evaluation: &pomonav1.EvaluationSpec{Interval: 3, NoiseMultiplier: 2e5, Task: pomonav1.EvaluationTask_EVALUATION_TASK_REGRESSION, MaxLoss: 1},
	})))
	spec := testutil.Must(studyspec.Parse(encoded))
	trainingUnits := testutil.Must(spec.GetMechanism(1).ComputeCostUnits(int(policy.Order)))
	evaluationUnits := testutil.Must(spec.GetMechanism(3).ComputeCostUnits(int(policy.Order)))
	if trainingUnits == 0 || evaluationUnits <= trainingUnits {
		t.Fatalf("the costs are %d and %d, expected a costlier evaluation", trainingUnits, evaluationUnits)
	}
	for name, test := range map[string]struct {
		releasedCount, boundCount uint64
		// Shard 0 lacks the last lackedCount rounds.
		lackedCount                         uint64
		isOpen                              bool
		shardEnd                            time.Duration
		expectedUnits, expectedSkippedCount uint64
	}{
		"unopened rounds":         {boundCount: 2, shardEnd: time.Hour, expectedUnits: 2 * trainingUnits, expectedSkippedCount: 2},
		"open evaluation":         {releasedCount: 2, isOpen: true, boundCount: 9, shardEnd: time.Hour, expectedUnits: evaluationUnits + trainingUnits, expectedSkippedCount: 2},
		"open last round":         {releasedCount: 3, isOpen: true, boundCount: 9, shardEnd: time.Hour, expectedUnits: trainingUnits, expectedSkippedCount: 1},
		"open round without gap":  {releasedCount: 3, isOpen: true, expectedSkippedCount: 1},
		"evaluation after shard":  {releasedCount: 3, lackedCount: 1, boundCount: 1, expectedUnits: evaluationUnits, expectedSkippedCount: 1},
		"completion after shard":  {releasedCount: 4, lackedCount: 4, boundCount: 9, expectedUnits: evaluationUnits + 3*trainingUnits},
		"last round after shard":  {releasedCount: 4, lackedCount: 1, boundCount: 9, expectedUnits: trainingUnits},
		"settled completion":      {releasedCount: 4, boundCount: 9},
		"settled rounds":          {releasedCount: 3, boundCount: 9, expectedUnits: trainingUnits, expectedSkippedCount: 1},
		"completion before shard": {releasedCount: 4, lackedCount: 4, boundCount: 9, shardEnd: time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			lost := newLedgerWithStudy(t, encoded, spec.RoundCount)
			cuts := []cut{lost.getCut()}
			for range test.releasedCount {
				lost.runRound()
				cuts = append(cuts, lost.getCut())
			}
			if test.isOpen {
				lost.openAttempt()
			}
			lengths := lost.getCut().replaceEnd(shardIDs[0], cuts[test.releasedCount-test.lackedCount])
			lost.shardEndUnixMs = test.shardEnd.Milliseconds()
			restored, summary := lost.restoreWithBound(lengths, replay.Bound{RoundCount: test.boundCount})
			if units := restored.getUsedUnits(0, 1) - shareUnits; units != test.expectedUnits || summary.SkippedRoundCount != test.expectedSkippedCount {
				t.Errorf("the restore charges %d units and skips %d rounds, expected %d and %d", units, summary.SkippedRoundCount, test.expectedUnits, test.expectedSkippedCount)
			}
		})
	}
}
