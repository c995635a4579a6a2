package client_test

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var shortJoinTimeout = durationpb.New(3 * time.Second)

// researcherStudy is a study whose noised count has a standard deviation of 2.3 patients.
type researcherStudy struct {
	t            *testing.T
	researcher   *client.Ledger
	approval     client.Approval
	participants []participant
}

func (cluster testCluster) submitAsResearcher(t *testing.T, spec *pomonav1.StudySpec) researcherStudy {
	spec.ClipNorm, spec.NoiseMultiplier, spec.MaxAllowanceShare = 1, 0.2, 0.25
	spec.MaxCohortSize, spec.ClientCount = hospitalCount*patientsPerHospital, hospitalCount
	// A join ends once every client has joined, so only a test that omits one needs a short timeout.
	spec.JoinTimeout, spec.UploadTimeout = cmp.Or(spec.JoinTimeout, durationpb.New(30*time.Second)), durationpb.New(90*time.Second)
	spec.RetainedVersionCount, spec.Optimizer = 1, &pomonav1.OptimizerSpec{LearningRate: 1}
	model := testutil.Must(client.NewModel([]client.Tensor{{Name: "weight", Shape: []int{parameterCount}}}))
	researcher := cluster.openLedger(t, "researcher")
	approval := testutil.Must(researcher.SubmitStudy(t.Context(), spec, model))
	return researcherStudy{t, researcher, approval, cluster.addParticipants(t, nil)}
}

func (study researcherStudy) runParticipants(run func(context.Context, participant) error) {
	ctx, cancel := context.WithTimeout(study.t.Context(), 2*time.Minute)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for _, participant := range study.participants {
		group.Go(func() error { return run(ctx, participant) })
	}
	if err := group.Wait(); err != nil {
		study.t.Error(err)
	}
}

func (study researcherStudy) getLatestModel() *pomonav1.GetModelResponse {
	request := &pomonav1.GetModelRequest{Study: study.approval.Study}
	return testutil.Must(study.researcher.GetModel(study.t.Context(), request))
}

func TestTrainingResults(t *testing.T) {
	topology := localcluster.Topology{
		HospitalCount: hospitalCount, LedgerNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1,
	}
	cluster := testCluster{Cluster: clustertest.Start(t, localcluster.Options{Topology: topology})}
	cluster.operator = cluster.openLedger(t, "admin")
	testutil.Must(cluster.operator.CreatePolicy(t.Context(), &pomonav1.CreatePolicyRequest{
		Name: policyName, Allowance: &pomonav1.CreatePolicyRequest_Epsilon{Epsilon: 9000}, Delta: 1e-5,
	}))
	testutil.Must(cluster.operator.UpdateProject(t.Context(), &pomonav1.UpdateProjectRequest{Name: "operator/admin", Share: 1000}))
	t.Run("empty sum", func(t *testing.T) { cluster.testNoisyRound(t, "empty", "are missing from it") })
	t.Run("small cohort", func(t *testing.T) { cluster.testNoisyRound(t, "small", "far fewer patients") })
	t.Run("evaluator", cluster.testEvaluator)
	t.Run("evaluation sum", cluster.testEvaluationSum)
	t.Run("costly evaluation", cluster.testCostlyEvaluation)
	t.Run("no evaluator", cluster.testNoEvaluator)
}

// testNoisyRound gives round 2 of 3 either no gradient, or one patient at each of three hospitals.
func (cluster testCluster) testNoisyRound(t *testing.T, name, expectedReason string) {
	study := cluster.submitAsResearcher(t, &pomonav1.StudySpec{Name: name, RoundCount: 3, JoinTimeout: shortJoinTimeout})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	goodWeights := make(chan []float32, 100)
	smallCohortAgents := []*client.Agent{study.participants[0].agent, study.participants[1].agent, study.participants[2].agent}
	running.Go(func() {
		study.runParticipants(func(ctx context.Context, participant participant) error {
			opened := testutil.Must(participant.agent.OpenStudy(ctx, study.approval))
			for {
				attempt, err := opened.AwaitAttempt(ctx)
				if err != nil {
					return ctx.Err()
				}
				patients, trainer := participant.patients, addUnitGradients
				if attempt.GetID().GetRound() == 2 {
					goodWeights <- testutil.Must(attempt.FetchModel(ctx)).GetWeights()
					switch {
					case name == "empty":
						trainer = func(context.Context, *client.Model, *client.Update) error { return nil }
					case slices.Contains(smallCohortAgents, participant.agent):
						patients = patients[:1]
					default:
						patients = nil
					}
				}
				// A missed attempt is retried, or runs without this client.
				_ = attempt.ContributeUpdate(ctx, patients, trainer)
			}
		})
	})

	var record *pomonav1.Study
	testutil.WaitUntil(t, "the study stops running", func() bool {
		record = testutil.Must(study.researcher.GetStudy(t.Context(), &pomonav1.GetStudyRequest{Study: name})).GetStudy()
		return record.GetState() != pomonav1.StudyState_STUDY_STATE_RUNNING
	})
	if record.GetState() != pomonav1.StudyState_STUDY_STATE_PAUSED || record.GetNoiseCheck() != nil ||
		!strings.Contains(record.GetStateReason(), expectedReason) {
		t.Fatalf("study is %v with reason %q and noise_check %v, expected paused with %q and none",
			record.GetState(), record.GetStateReason(), record.GetNoiseCheck(), expectedReason)
	}
	latest := testutil.Must(client.DecodeModel(study.getLatestModel().GetWeights()))
	if !slices.Equal(latest.GetWeights(), <-goodWeights) {
		t.Error("the latest weights differ from those of version 1")
	}

	resume := &pomonav1.SetStudyStateRequest{Study: name, State: pomonav1.StudyState_STUDY_STATE_RUNNING}
	testutil.Must(study.researcher.SetStudyState(t.Context(), resume))
	running.Wait()
	if weight := cluster.waitForModel(t, name, 3).GetWeights()[0]; math.Abs(float64(weight)+2) > 0.2 {
		t.Errorf("weight is %v, expected about -2 after two applied rounds", weight)
	}
}

// testEvaluator evaluates in format_version 1. It also checks that a researcher's metrics are the same for rosters of different sizes.
func (cluster testCluster) testEvaluator(t *testing.T) {
	// One admitted patient of each client panics, which must not affect the others.
	evaluate := func(ctx context.Context, _ *client.Model, update *client.Update) error {
		return update.AddEvaluations(ctx, func(_ context.Context, patient client.PatientIndex) ([]client.EvaluationRow, error) {
			if patient == update.GetAdmittedPatients()[0] {
				panic("invalid label")
			}
			return []client.EvaluationRow{{Loss: 1, Label: 1, Prediction: 0.9}, {Loss: 2, Label: 0, Prediction: 0.6}}, nil
		})
	}
	var deviations []float64
	for name, clientCount := range map[string]int{"full": hospitalCount, "partial": hospitalCount - 1} {
		spec := &pomonav1.StudySpec{Name: name, RoundCount: 1, FormatVersion: 1, Evaluation: &pomonav1.EvaluationSpec{}}
		if clientCount < hospitalCount {
			spec.JoinTimeout = shortJoinTimeout
		}
		study := cluster.submitAsResearcher(t, spec)
		study.participants = study.participants[:clientCount]
		study.runParticipants(func(ctx context.Context, participant participant) error {
			evaluator := client.WithEvaluator(participant.patients, evaluate)
			return participant.agent.Run(ctx, study.approval, nil, addUnitGradients, evaluator)
		})
		models := testutil.Must(study.researcher.ListModels(t.Context(), &pomonav1.ListModelsRequest{Study: name}))
		page := testutil.Must(study.researcher.ListAttempts(t.Context(), &pomonav1.ListAttemptsRequest{Study: name}))
		for _, metrics := range []*pomonav1.Evaluation{
			study.getLatestModel().Model.Evaluation, models.Models[0].Evaluation,
			page.Attempts[len(page.Attempts)-1].Evaluation,
		} {
			countNoiseFactor := math.Hypot(1, max(math.Abs(metrics.Loss/2-1), math.Abs(2*metrics.GetAccuracy()-1)))
			deviations = append(deviations, metrics.Noise*metrics.PatientCount/countNoiseFactor)
			if math.Abs(metrics.Loss-1.5) > 0.1 || math.Abs(metrics.GetAccuracy()-0.5) > 0.03 ||
				metrics.GetAuroc() < 0.8 {
				t.Errorf("metrics are %v, expected loss 1.5, accuracy 0.5 and AUROC 1", metrics)
			}
		}
	}
	if slices.Max(deviations)-slices.Min(deviations) > 1e-12 || math.Abs(deviations[0]-0.285) > 0.001 {
		t.Errorf("noise times patient_count over countNoiseFactor is %v, expected 0.285 for every roster", deviations)
	}
}

func (cluster testCluster) testNoEvaluator(t *testing.T) {
	spec := &pomonav1.StudySpec{Name: "no-evaluator", RoundCount: 2, Evaluation: &pomonav1.EvaluationSpec{}}
	study := cluster.submitAsResearcher(t, spec)
	runStudy(t, study.participants, study.approval, addUnitGradients)
	if latest := study.getLatestModel().GetModel(); latest.GetVersion() != 1 || latest.GetEvaluation() != nil {
		t.Errorf("the latest version is %v, expected version 1 without metrics", latest)
	}
}
