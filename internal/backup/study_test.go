package backup_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestRestorePassesOverTheReportedRoundsOfAnEvaluatedStudy(t *testing.T) {
	for name, testCase := range map[string]struct {
		period        *durationpb.Duration
		expectedCount uint64
	}{
		"stated count": {nil, 6},
		// The gap of half a period has at most 3 charged rounds. They are rounds 1, 3 and 5 if 2 and 4 were skipped.
		"long period": {durationpb.New(time.Hour), 5},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startFixture(t, singleNodeTopology)
			model := testutil.Must(client.NewModel([]client.Tensor{{Name: "weight", Shape: []int{parameterCount}}}))
			testutil.Must(cluster.operator.SubmitStudy(t.Context(), &pomonav1.StudySpec{
				Name: studyName, RoundCount: 10, ClipNorm: 1, NoiseMultiplier: 2, MaxCohortSize: 100, ClientCount: hospitalCount,
				Period: testCase.period, Optimizer: &pomonav1.OptimizerSpec{LearningRate: 1},
				Evaluation: &pomonav1.EvaluationSpec{Interval: 2},
			}, model))
			cluster.createBackup()
			cluster.destroyLedger()
			report := testutil.Must(cluster.prepareRestore("--unrecorded-share=0", "--unrecorded-rounds=6",
				"--lost-at="+time.Now().Add(30*time.Minute).Format(time.RFC3339)))
			cluster.restoreNodes(report.RestoreID, cluster.LedgerNodes...)
			study := cluster.getStudy()
			if report.SkippedRoundCount != testCase.expectedCount || study.CurrentRound != 1+testCase.expectedCount ||
				study.State != pomonav1.StudyState_STUDY_STATE_PAUSED {
				t.Errorf("skipped_round_count is %d, and the study is %v at round %d; expected it to be paused after %d rounds",
					report.SkippedRoundCount, study.State, study.CurrentRound, testCase.expectedCount)
			}
		})
	}
}
