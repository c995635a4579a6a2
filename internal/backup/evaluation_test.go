package backup_test

import (
	"context"
	"fmt"
	"log/slog"
	"testing"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// runEvaluations completes a study of roundCount evaluation rounds.
func (cluster *fixture) runEvaluations(roundCount uint64) {
	t := cluster.t
	model := testutil.Must(client.NewModel([]client.Tensor{{Name: "weight", Shape: []int{parameterCount}}}))
	approval := testutil.Must(cluster.operator.SubmitStudy(t.Context(), &pomonav1.StudySpec{
		Name: studyName, RoundCount: roundCount, ClipNorm: 1, NoiseMultiplier: 2, MaxAllowanceShare: 1,
		MaxCohortSize: hospitalCount * patientsPerHospital, ClientCount: hospitalCount,
		Optimizer: &pomonav1.OptimizerSpec{LearningRate: 1}, Evaluation: &pomonav1.EvaluationSpec{Interval: 1, NoiseMultiplier: 2},
	}, model))
	evaluateModel := func(ctx context.Context, _ *client.Model, update *client.Update) error {
		return update.AddEvaluatedPatients(ctx, func(context.Context, client.PatientIndex) (client.EvaluatedPatient, error) {
			return client.EvaluatedPatient{Rows: []client.EvaluationRow{{Loss: 1, Prediction: 0.25}}}, nil
		})
	}
	agents, ctx := errgroup.WithContext(t.Context())
	for number := range hospitalCount {
		hospital := identity.FormatHospitalName(number)
		enrollment := client.Enrollment{Hospital: hospital, Policy: "standard", Tokens: makeTokens(hospital, patientsPerHospital)}
		patients := testutil.Must(cluster.operator.EnrollTokens(ctx, enrollment)).Patients
		agentConfig := testutil.Must(client.LoadConfig(cluster.GetConfigPath(fmt.Sprintf("agent-%d", number))))
		agentConfig.Logger, agentConfig.Timing.SendImmediately = slog.New(slog.DiscardHandler), true
		agent := testutil.Must(client.NewAgent(agentConfig))
		agents.Go(func() error {
			defer agent.Close()
			// No round trains, so the trainer is never called.
			return agent.Run(ctx, approval, patients, evaluateModel, client.WithEvaluator(patients, evaluateModel))
		})
	}
	testutil.RequireNoError(t, agents.Wait())
}

func TestRestoreKeepsEvaluations(t *testing.T) {
	t.Parallel()
	const roundCount = 4
	cluster := startFixture(t, localcluster.Topology{LedgerNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1, AggregatorCount: 1})
	// No snapshot then has a version of the study.
	cluster.waitForCompleteArchive()
	cluster.runEvaluations(roundCount)
	expectedReports := map[uint64]*pomonav1.EvaluationReport{}
	for version := uint64(1); version <= roundCount; version++ {
		expectedReports[version] = testutil.Must(cluster.operator.FetchEvaluationReport(t.Context(), studyName, version))
	}
	cluster.restoreLedger()

	for version, expected := range expectedReports {
		if report, err := cluster.operator.FetchEvaluationReport(t.Context(), studyName, version); err != nil || !proto.Equal(report, expected) {
			t.Errorf("version %d has a report of %d groups and error %v after the restore, expected the same report with %d",
				version, len(report.GetGroups()), err, len(expected.Groups))
		}
	}
}
