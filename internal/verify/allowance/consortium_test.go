package allowance

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var (
	seed       = flag.Uint64("seed", 1, "seed of the studies and faults")
	binaryPath = flag.String("old-binary", "", "pomona executable of an earlier release, for the servers")
)

const (
	policyName = "standard"
	// agentCount is the fewest hospitals that a round accepts.
	agentCount = 3
)

// consortium is a cluster with one policy, whose patients are enrolled with every agent's hospital.
type consortium struct {
	*localcluster.Cluster
	t        *testing.T
	operator *client.Ledger
	policy   *pomonav1.Policy
	agents   []*client.Agent
	tokens   []client.Token
	patients []client.PatientIndex
	training sync.WaitGroup
}

// startConsortium takes a ceiling of zero for the default.
func startConsortium(t *testing.T, topology localcluster.Topology, patientCount int, ceilingShare float64) *consortium {
	topology.HospitalCount = 4
	cluster := clustertest.Start(t, localcluster.Options{
		Topology: topology, BinaryPath: *binaryPath, OmitsLedgerID: *binaryPath != "",
		ConfigureProcess: func(*localcluster.Process) localcluster.ProcessOptions {
			return localcluster.ProcessOptions{Environment: []string{clustertest.RaceEnvironment, "GOMAXPROCS=4"}}
		},
	})
	started := &consortium{Cluster: cluster, t: t, tokens: make([]client.Token, patientCount)}
	started.operator = started.openLedger(cluster.GetConfigPath("admin"))
	started.policy = testutil.Must(started.operator.CreatePolicy(t.Context(), &pomonav1.CreatePolicyRequest{
		Name: policyName, Allowance: &pomonav1.CreatePolicyRequest_Epsilon{Epsilon: 8}, Delta: 1e-8, MaxAllowanceShare: ceilingShare,
	})).Policy
	for position := range started.tokens {
		binary.BigEndian.PutUint64(started.tokens[position][:], uint64(position+1))
	}
	for number := range agentCount {
		enrollment := client.Enrollment{Hospital: identity.FormatHospitalName(number), Policy: policyName, Tokens: started.tokens}
		started.patients = testutil.Must(started.operator.EnrollTokens(t.Context(), enrollment)).Patients
		config := testutil.Must(client.LoadConfig(cluster.GetConfigPath(fmt.Sprint("agent-", number))))
		config.Logger, config.Timing.SendImmediately = slog.New(slog.DiscardHandler), true
		agent := testutil.Must(client.NewAgent(config))
		t.Cleanup(agent.Close)
		started.agents = append(started.agents, agent)
	}
	t.Cleanup(started.training.Wait)
	return started
}

func (consortium *consortium) openLedger(configPath string) *client.Ledger {
	ledger := testutil.Must(client.NewLedger(testutil.Must(client.LoadConfig(configPath))))
	consortium.t.Cleanup(ledger.Close)
	return ledger
}

func (consortium *consortium) openResearcher(name string) *client.Ledger {
	return consortium.openLedger(testutil.Must(consortium.IssueConfig(identity.Principal{Role: identity.RoleResearcher, Name: name})))
}

// runCommand returns the command's standard output and standard error.
func (consortium *consortium) runCommand(configName string, arguments ...string) (string, error) {
	command := exec.CommandContext(consortium.t.Context(), consortium.LedgerNodes[0].GetBinaryPath(),
		slices.Concat(arguments, []string{"--config", consortium.GetConfigPath(configName)})...)
	command.Dir = consortium.Directory
	output, err := command.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("pomona %v: %w: %s", arguments, err, output)
	}
	return string(output), err
}

var initialModel = testutil.Must(client.NewModel([]client.Tensor{{Name: "weight", Shape: []int{4}}}))

// computeNoiseMultiplier returns the value at which roundCount rounds cost just below share. A round of the Gaussian
// mechanism costs order / (2 * noise_multiplier^2), and a unit is 1e-15.
func (consortium *consortium) computeNoiseMultiplier(share float64, roundCount uint64) float64 {
	cost := 0.999999 * share * float64(consortium.policy.CapacityUnits) / 1e15
	return math.Sqrt(float64(roundCount) * float64(consortium.policy.Order) / (2 * cost))
}

// newSpec allows no dropout, so that a round is charged what it reserves.
func (consortium *consortium) newSpec(name string, share float64, roundCount uint64, period time.Duration) *pomonav1.StudySpec {
	return &pomonav1.StudySpec{
		Name: name, RoundCount: roundCount, ClipNorm: 1, NoiseMultiplier: consortium.computeNoiseMultiplier(share, roundCount),
		MaxAllowanceShare: 1, MaxCohortSize: uint64(len(consortium.patients)), ClientCount: agentCount, MaxDropout: new(0.0),
		Period: durationpb.New(period), JoinTimeout: durationpb.New(4 * time.Second), UploadTimeout: durationpb.New(10 * time.Second),
		Optimizer: &pomonav1.OptimizerSpec{LearningRate: 0.1},
	}
}

// startTraining runs the agents until the study or the test ends. A patient always belongs to the same agent.
func (consortium *consortium) startTraining(approval client.Approval, cohort []client.PatientIndex) {
	trainModel := func(ctx context.Context, _ *client.Model, update *client.Update) error {
		return update.AddGradients(ctx, func(context.Context, client.PatientIndex) ([]float32, error) { return []float32{0.5, 0, 0, 0}, nil })
	}
	ctx := consortium.t.Context()
	for number, agent := range consortium.agents {
		patients := slices.DeleteFunc(slices.Clone(cohort), func(index client.PatientIndex) bool { return int(index%agentCount) != number })
		consortium.training.Go(func() {
			if err := agent.Run(ctx, approval, patients, trainModel); err != nil && ctx.Err() == nil {
				consortium.t.Logf("agent %d has left study %s: %v", number, approval.Study, err)
			}
		})
	}
}

func (consortium *consortium) getStudy(name string) *pomonav1.Study {
	return testutil.Must(consortium.operator.GetStudy(consortium.t.Context(), &pomonav1.GetStudyRequest{Study: name})).Study
}

func (consortium *consortium) waitForState(name string, state pomonav1.StudyState) {
	testutil.WaitUntil(consortium.t, fmt.Sprint("study ", name, " has state ", state), func() bool { return consortium.getStudy(name).State == state })
}

// getSpentUnits returns what the patient at position has spent or has on hold.
func (consortium *consortium) getSpentUnits(position int) uint64 {
	budget := testutil.Must(consortium.operator.GetBudget(consortium.t.Context(), &pomonav1.GetBudgetRequest{Token: consortium.tokens[position][:]}))
	return budget.CommittedUnits + budget.ReservedUnits
}
