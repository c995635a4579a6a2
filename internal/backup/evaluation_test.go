package backup_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// runEvaluations completes a study of roundCount evaluation rounds, and waits until the archive has its last version.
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

	key := testutil.Must(repository.ParseKey(testutil.Must(os.ReadFile(cluster.GetArchiveKeyPath()))))
	stored := archive.Archive{Key: key, Locations: testutil.Must(archive.OpenLocations(cluster.GetArchivePath()))}
	testutil.WaitUntil(t, "the archive has the last version", func() bool {
		return slices.Contains(testutil.Must(stored.ListModelVersions(t.Context(), studyName)), roundCount)
	})
	// A pin is acknowledged once the group's log is archived, and a release is not.
	testutil.Must(cluster.operator.PinModel(t.Context(), &pomonav1.PinModelRequest{Study: studyName, Version: roundCount, Pinned: true}))
}

func TestRestoreKeepsEvaluations(t *testing.T) {
	t.Parallel()
	const roundCount = 4
	cluster := startFixture(t, localcluster.Topology{LedgerNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1, AggregatorCount: 1})
	// No snapshot then has a version of the study.
	cluster.waitForCompleteArchive()
	cluster.runEvaluations(roundCount)
	expected := testutil.Must(cluster.operator.FetchEvaluationReport(t.Context(), studyName, roundCount))
	cluster.restoreLedger()

	if report := testutil.Must(cluster.operator.FetchEvaluationReport(t.Context(), studyName, roundCount)); !proto.Equal(report, expected) {
		t.Errorf("the last version's report has %d groups after the restore, expected the same report with %d", len(report.Groups), len(expected.Groups))
	}
	t.Run("PinnedVersions", func(t *testing.T) {
		for version := uint64(1); version < roundCount; version++ {
			if _, err := cluster.operator.FetchEvaluationReport(t.Context(), studyName, version); err != nil {
				testutil.RequireErrorText(t, err, "no longer retained")
				t.Skipf("expected failure: the restore has lost the pinned version %d", version)
			}
		}
		t.Fatal("every pinned version is restored: the bug is fixed, so make this the expected result and delete the known issue")
	})
}
