package fault

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/tap"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const (
	hospitalCount, patientsPerHospital = 6, 8
	// testTimeout only ends a test that would otherwise hang.
	testTimeout = 3 * time.Minute
	// Shard 1 and decision group 1 each have a node to themselves, so that five nodes allow the fault
	// of a whole group. The other groups have three replicas.
	replicatedGroup, isolatedGroup = 0, 1
)

func TestMain(m *testing.M) {
	RunWrapperIfRequested()
	m.Run()
}

// fixture is a real cluster with an injector. Patient index p of a target is on shard p, and the
// study of model m is in decision group m % 2. Rounds have no schedule: each ends when all have arrived.
type fixture struct {
	*Injector
	ctx    context.Context
	agents []*client.Agent
	// operator dials through the proxy, like the agents.
	operator *client.Ledger
}

func formatStudyName(modelIndex int) string {
	for suffix := 0; ; suffix++ {
		if name := fmt.Sprintf("model-%d-%d", modelIndex, suffix); int(studyspec.GetDecisionGroup(name, 2)) == modelIndex%2 {
			return name
		}
	}
}

// ObservePrepare implements tap.Observer.
func (*fixture) ObservePrepare(context.Context, *pomonav1.PrepareRoundRequest) {}

// ObserveReveal implements tap.Observer.
func (fixture *fixture) ObserveReveal(
	_ context.Context, _ int, request *pomonav1.RevealSharesRequest,
) func(*pomonav1.RevealSharesResponse) {
	modelIndex, _ := strconv.Atoi(strings.Split(request.GetAttempt().GetStudy(), "-")[1])
	fixture.ReachPoint(modelIndex, 0, workload.TriggerAfterCommit)
	return func(*pomonav1.RevealSharesResponse) { fixture.ReachPoint(modelIndex, 0, workload.TriggerAfterUnmask) }
}

func startFixture(t *testing.T, faults []workload.Fault) *fixture {
	logger := slog.New(slog.NewTextHandler(t.Output(), nil))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	fixture := &fixture{Injector: NewInjector(&workload.Workload{Faults: faults}, logger), ctx: ctx}
	t.Cleanup(fixture.Close)
	groups := [][]uint64{{1, 2, 3}}
	cluster, err := localcluster.Open(localcluster.Options{
		Directory:  t.TempDir(),
		BinaryPath: clustertest.BuildBinary(t),
		Topology: localcluster.Topology{LedgerNodeCount: 5, ShardCount: 2, HospitalCount: hospitalCount, Placement: &config.Placement{
			Catalog: groups[0], Shards: append(groups, []uint64{4}), DecisionGroups: append(groups, []uint64{5}),
		}},
		ConfigureProcess: func(process *localcluster.Process) localcluster.ProcessOptions {
			options := fixture.ConfigureProcess(process)
			options.Environment = []string{clustertest.RaceEnvironment}
			return options
		},
	})
	testutil.RequireNoError(t, err)
	var taps tap.Set
	t.Cleanup(func() {
		if err := errors.Join(fixture.Finish(), cluster.Close()); err != nil {
			t.Error(err)
		}
		taps.Close()
		clustertest.LogTailsOnFailure(t, cluster)
	})
	testutil.RequireNoError(t, taps.InsertTaps(cluster, fixture))
	for index, started := range taps.Taps {
		fixture.AddStandIn(cluster.Trustees[index], started.GetAddress())
	}
	testutil.RequireNoError(t, cluster.Start(ctx))
	testutil.RequireNoError(t, fixture.Start(ctx, Environment{
		Cluster: cluster, StartTime: time.Now(), Log: history.NewFaultLog(len(faults)),
		FindShard: func(patientIndex int) int { return patientIndex }, GetStudyName: formatStudyName,
	}))

	loadConfig := func(principal identity.Principal) client.Config {
		path, err := cluster.IssueConfig(principal)
		testutil.RequireNoError(t, err)
		loaded, err := client.LoadConfig(path)
		testutil.RequireNoError(t, err)
		loaded.Proxy, loaded.Logger, loaded.DiscardAccount = fixture.GetProxyURL(principal), logger, true
		loaded.Timing.SendImmediately = true
		return loaded
	}
	fixture.operator, err = client.NewLedger(loadConfig(localcluster.AdminPrincipal))
	testutil.RequireNoError(t, err)
	t.Cleanup(fixture.operator.Close)
	for index := range hospitalCount {
		agent, err := client.NewAgent(
			loadConfig(identity.Principal{Role: identity.RoleClient, Hospital: identity.FormatHospitalName(index), Name: "agent"}))
		testutil.RequireNoError(t, err)
		t.Cleanup(agent.Close)
		fixture.agents = append(fixture.agents, agent)
	}
	_, err = fixture.operator.CreatePolicy(ctx,
		&pomonav1.CreatePolicyRequest{Name: "standard", Allowance: &pomonav1.CreatePolicyRequest_Epsilon{Epsilon: 8}, Delta: 1e-5})
	testutil.RequireNoError(t, err)
	_, err = fixture.operator.UpdateProject(ctx, &pomonav1.UpdateProjectRequest{Name: "operator/admin", Share: 1000})
	testutil.RequireNoError(t, err)
	return fixture
}

// beginFault applies an action until the returned function is called, or the test ends.
func (fixture *fixture) beginFault(t *testing.T, kind workload.TargetKind, index int, action workload.Action) (endFault func()) {
	t.Helper()
	injection := &injection{Fault: workload.Fault{Target: workload.Target{Kind: kind, Index: index}, Action: action}}
	target, err := fixture.findTarget(injection.Target)
	testutil.RequireNoError(t, err)
	endFault = sync.OnceFunc(fixture.beginAction(injection, target))
	t.Cleanup(endFault)
	return endFault
}

func (fixture *fixture) waitUntil(t *testing.T, condition func() error) {
	t.Helper()
	policy := transport.RetryPolicy{MaxDelay: 100 * time.Millisecond, IsRetryable: func(error) bool { return true }}
	testutil.RequireNoError(t, transport.Retry(fixture.ctx, policy, func(context.Context) error { return condition() }))
}

// testStudy has patients of its own.
type testStudy struct {
	*fixture
	t        *testing.T
	approval client.Approval
	// The slices are indexed by hospital.
	handles  []*client.Study
	tokens   [][]client.Token
	patients [][]client.PatientIndex
}

func (fixture *fixture) createStudy(t *testing.T, modelIndex int) *testStudy {
	study, name := &testStudy{fixture: fixture, t: t}, formatStudyName(modelIndex)
	for hospital := range hospitalCount {
		tokens := make([]client.Token, patientsPerHospital)
		for index := range tokens {
			tokens[index] = sha256.Sum256(fmt.Appendf(nil, "%s/%d/%d", name, hospital, index))
		}
		enrolled, err := fixture.operator.EnrollTokens(fixture.ctx,
			client.Enrollment{Hospital: identity.FormatHospitalName(hospital), Policy: "standard", Tokens: tokens})
		testutil.RequireNoError(t, err)
		study.tokens, study.patients = append(study.tokens, tokens), append(study.patients, enrolled.Patients)
	}
	model, err := client.NewModel([]client.Tensor{{Name: "weight", Shape: []int{100}}})
	testutil.RequireNoError(t, err)
	study.approval, err = fixture.operator.SubmitStudy(fixture.ctx, &pomonav1.StudySpec{
		Name: name, RoundCount: 5, ClipNorm: 1, NoiseMultiplier: 5, SamplingRate: 1, MaxAllowanceShare: 1,
		MaxCohortSize: hospitalCount * patientsPerHospital, ClientCount: hospitalCount,
		JoinTimeout: durationpb.New(testTimeout), UploadTimeout: durationpb.New(2 * testTimeout),
		Optimizer: &pomonav1.OptimizerSpec{LearningRate: 1, Divisor: 1},
	}, model, client.AllowNoisyRounds())
	testutil.RequireNoError(t, err)
	for _, agent := range fixture.agents {
		handle, err := agent.OpenStudy(fixture.ctx, study.approval)
		testutil.RequireNoError(t, err)
		study.handles = append(study.handles, handle)
	}
	return study
}

// joinRound has every agent join the next attempt, and returns the admitted clients' updates.
func (study *testStudy) joinRound() []*client.Update {
	study.t.Helper()
	updates := make([]*client.Update, hospitalCount)
	group, ctx := errgroup.WithContext(study.ctx)
	for hospital, handle := range study.handles {
		group.Go(func() error {
			attempt, err := handle.AwaitAttempt(ctx)
			if err == nil {
				updates[hospital], err = attempt.Join(ctx, study.patients[hospital])
			}
			return err
		})
	}
	testutil.RequireNoError(study.t, group.Wait())
	return updates
}

// sendUploads ignores each reply, which a crash of the aggregator can lose.
func (study *testStudy) sendUploads(updates []*client.Update) {
	study.t.Helper()
	for _, update := range updates {
		upload, err := update.Seal(study.ctx)
		testutil.RequireNoError(study.t, err)
		_ = upload.Send(study.ctx)
		upload.Close()
	}
}

// waitForState waits until an attempt has the expected state, and returns its outcome.
func (study *testStudy) waitForState(round uint64, attempt uint32, expected pomonav1.OutcomeState) (outcome *pomonav1.Outcome) {
	study.t.Helper()
	study.waitUntil(study.t, func() error {
		response, err := study.operator.ListAttempts(study.ctx,
			&pomonav1.ListAttemptsRequest{Study: study.approval.Study, FirstRound: round, FirstAttempt: attempt})
		if err != nil || len(response.GetAttempts()) == 0 {
			return errors.Join(fmt.Errorf("round %d has no attempt %d", round, attempt), err)
		}
		if outcome = response.GetAttempts()[0]; outcome.GetAttempt().GetRound() != round || outcome.GetState() != expected {
			return fmt.Errorf("outcome is %v, expected round %d in state %v", outcome, round, expected)
		}
		return nil
	})
	return outcome
}

// waitForRelease returns the cost of a round, once that attempt of it is released.
func (study *testStudy) waitForRelease(round uint64, attempt uint32) (costUnits uint64) {
	study.t.Helper()
	return study.waitForState(round, attempt, pomonav1.OutcomeState_OUTCOME_STATE_MODEL_RELEASED).GetCostUnits()[0]
}

// waitForSpend waits until each patient has no reservation, and the spend expected for its shard.
func (study *testStudy) waitForSpend(expectedUnitsByShard ...uint64) {
	study.t.Helper()
	for hospital, tokens := range study.tokens {
		for index, token := range tokens {
			shard := patient.GetShard(study.patients[hospital][index])
			study.waitUntil(study.t, func() error {
				budget, err := study.operator.GetBudget(study.ctx, &pomonav1.GetBudgetRequest{Token: token[:]})
				if err == nil && (budget.GetReservedUnits() != 0 || budget.GetCommittedUnits() != expectedUnitsByShard[shard]) {
					err = fmt.Errorf("a budget on shard %d is %v, expected %d committed units and none reserved",
						shard, budget, expectedUnitsByShard[shard])
				}
				return err
			})
		}
	}
}
