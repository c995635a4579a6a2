package backup_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/backup"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const (
	hospitalCount       = 6
	patientsPerHospital = 50
	studyName           = "diagnosis"

	// Every policy has order 2, at which noise multiplier z costs 1/z².
	unitsPerRDP   = uint64(1e15)
	capacityUnits = 9000 * unitsPerRDP
	// A large transaction costs 400, which is more than all that the worst case adds. So it is never covered by accident.
	largeNoiseMultiplier = 0.05
	largeCostUnits       = 400 * unitsPerRDP
)

// fixture is a cluster of real processes, which a test operates through the pomona command and the Go library.
type fixture struct {
	*localcluster.Cluster
	t                  *testing.T
	workDirectory      string
	operator, hospital *client.Ledger
}

func startFixture(t *testing.T, topology localcluster.Topology) *fixture {
	topology.HospitalCount = hospitalCount
	cluster := &fixture{Cluster: clustertest.Start(t, localcluster.Options{Topology: topology}), t: t}
	cluster.workDirectory = t.TempDir()
	cluster.operator, cluster.hospital = cluster.openLedger("admin"), cluster.openLedger("hospital-0")
	cluster.createPolicy("standard")
	testutil.Must(cluster.runCommand("admin", "backup", "keygen", "key"))
	return cluster
}

func (cluster *fixture) openLedger(name string) *client.Ledger {
	ledger := testutil.Must(client.NewLedger(testutil.Must(client.LoadConfig(cluster.GetConfigPath(name)))))
	cluster.t.Cleanup(ledger.Close)
	return ledger
}

// runCommand returns the standard output of pomona, with the configuration of configName.
func (cluster *fixture) runCommand(configName string, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(cluster.t.Context(), clustertest.BuildBinary(cluster.t),
		slices.Concat(arguments, []string{"--json", "--config", cluster.GetConfigPath(configName)})...)
	var stderr bytes.Buffer
	command.Dir, command.Stderr = cluster.workDirectory, &stderr
	command.Env = append(os.Environ(), clustertest.RaceEnvironment)
	startTime := time.Now()
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("pomona %v: %w: %s", arguments, err, &stderr)
	}
	cluster.t.Logf("pomona %v: %v, with %v of CPU", arguments[:2], time.Since(startTime),
		command.ProcessState.UserTime()+command.ProcessState.SystemTime())
	return output, nil
}

func (cluster *fixture) runOnRepository(configName string, arguments ...string) ([]byte, error) {
	return cluster.runCommand(configName, slices.Concat(arguments, []string{"--repository=repository", "--key=key"})...)
}

func (cluster *fixture) saveOutput(fileName, configName string, arguments ...string) {
	output := testutil.Must(cluster.runCommand(configName, arguments...))
	testutil.RequireNoError(cluster.t, os.WriteFile(filepath.Join(cluster.workDirectory, fileName), output, 0o600))
}

func (cluster *fixture) createBackup() (id string) {
	var result struct{ ID string }
	output := testutil.Must(cluster.runOnRepository("ledger-1", "backup", "create"))
	testutil.RequireNoError(cluster.t, json.Unmarshal(output, &result))
	cluster.t.Logf("%s", output)
	return result.ID
}

func (cluster *fixture) prepareRestore(flags ...string) (report backup.Report, err error) {
	testutil.RequireNoError(cluster.t, os.MkdirAll(filepath.Join(cluster.Directory, "receipts", "hospital-0"), 0o700))
	if !strings.Contains(strings.Join(flags, " "), "--unrecorded-patients") {
		flags = append(flags, "--unrecorded-patients=100")
	}
	output, err := cluster.runOnRepository("admin", append([]string{
		"restore", "prepare", "--receipts", filepath.Join(cluster.Directory, "receipts"),
		"--no-receipts-from=_operator,hospital-1,hospital-2,hospital-3,hospital-4,hospital-5",
	}, flags...)...)
	if err != nil {
		return report, err
	}
	cluster.t.Logf("%s", output)
	return report, json.Unmarshal(output, &report)
}

func (cluster *fixture) setRestoreID(node *localcluster.Process, restoreID string) {
	var file config.File
	testutil.RequireNoError(cluster.t, config.DecodeTOML(testutil.Must(os.ReadFile(node.ConfigPath)), &file))
	file.Ledger.RestoreID = restoreID
	testutil.RequireNoError(cluster.t, os.WriteFile(node.ConfigPath, testutil.Must(file.EncodeTOML()), 0o600))
}

func (cluster *fixture) killProcesses(processes ...*localcluster.Process) {
	for _, process := range processes {
		testutil.RequireNoError(cluster.t, process.Kill())
	}
}

func (cluster *fixture) startProcesses(processes ...*localcluster.Process) {
	for _, process := range processes {
		testutil.RequireNoError(cluster.t, process.Start())
	}
}

func (cluster *fixture) getDataDirectory(node *localcluster.Process) string {
	return clustertest.LoadConfig(cluster.t, cluster.Cluster, node.Name).Server.DataDirectory
}

func (cluster *fixture) eraseDisks(nodes ...*localcluster.Process) {
	for _, node := range nodes {
		testutil.RequireNoError(cluster.t, os.RemoveAll(cluster.getDataDirectory(node)))
	}
}

// removeDisk moves a node's data directory aside, and returns the function that moves it back.
func (cluster *fixture) removeDisk(node *localcluster.Process) (reinstallDisk func()) {
	path := cluster.getDataDirectory(node)
	testutil.RequireNoError(cluster.t, os.Rename(path, path+".removed"))
	return func() {
		cluster.eraseDisks(node)
		testutil.RequireNoError(cluster.t, os.Rename(path+".removed", path))
	}
}

func (cluster *fixture) restoreNodes(restoreID string, nodes ...*localcluster.Process) {
	var applying errgroup.Group
	for _, node := range nodes {
		cluster.setRestoreID(node, restoreID)
		applying.Go(func() error {
			_, err := cluster.runOnRepository(node.Name, "restore", "apply")
			return err
		})
	}
	testutil.RequireNoError(cluster.t, applying.Wait())
	cluster.startProcesses(nodes...)
	cluster.waitForRecovery()
}

func (cluster *fixture) waitForRecovery() (status *pomonav1.GetStatusResponse) {
	testutil.WaitUntil(cluster.t, "every replica has recovered", func() bool {
		var err error
		status, err = cluster.operator.GetStatus(cluster.t.Context(), &pomonav1.GetStatusRequest{})
		return err == nil && ledgerclient.CheckRecovered(status) == nil
	})
	return status
}

func (cluster *fixture) createPolicy(name string) {
	testutil.Must(cluster.operator.CreatePolicy(cluster.t.Context(), &pomonav1.CreatePolicyRequest{
		Name: name, Delta: 1e-5, Order: 2, MaxAllowanceShare: 1,
		Allowance: &pomonav1.CreatePolicyRequest_CapacityUnits{CapacityUnits: capacityUnits},
	}))
}

func makeTokens(prefix string, count int) []client.Token {
	tokens := make([]client.Token, count)
	for number := range tokens {
		tokens[number] = sha256.Sum256(fmt.Appendf(nil, "%s/%d", prefix, number))
	}
	return tokens
}

func (cluster *fixture) enrollTokens(policy string, tokens []client.Token, priorSpendUnits ...uint64) []uint32 {
	enrollment := client.Enrollment{Policy: policy, Tokens: tokens, PriorSpendUnits: priorSpendUnits}
	return testutil.Must(cluster.hospital.EnrollTokens(cluster.t.Context(), enrollment)).Patients
}

func (cluster *fixture) withdrawConsent(token client.Token) {
	testutil.Must(cluster.hospital.WithdrawConsent(cluster.t.Context(), &pomonav1.WithdrawConsentRequest{Token: token[:]}))
}

func (cluster *fixture) getBudget(token client.Token) *pomonav1.GetBudgetResponse {
	return testutil.Must(cluster.operator.GetBudget(cluster.t.Context(), &pomonav1.GetBudgetRequest{Token: token[:]}))
}

func (cluster *fixture) reserveLargeCost(key string, tokens []client.Token) (*pomonav1.ReserveBudgetResponse, error) {
	return cluster.hospital.ReserveBudget(cluster.t.Context(), &pomonav1.ReserveBudgetRequest{
		Key: key, Patients: client.SelectTokens(tokens),
		Mechanism: &pomonav1.Mechanism{NoiseMultiplier: largeNoiseMultiplier},
	})
}

func (cluster *fixture) commitTransaction(key string) {
	testutil.Must(cluster.hospital.CommitBudget(cluster.t.Context(), &pomonav1.CommitBudgetRequest{Key: key}))
}

func (cluster *fixture) releaseTransaction(key string) {
	testutil.Must(cluster.hospital.ReleaseBudget(cluster.t.Context(), &pomonav1.ReleaseBudgetRequest{Key: key}))
}

func (cluster *fixture) chargeLargeCost(key string, tokens []client.Token) {
	testutil.Must(cluster.reserveLargeCost(key, tokens))
	cluster.commitTransaction(key)
}

func (cluster *fixture) getStudy() *pomonav1.Study {
	return testutil.Must(cluster.operator.GetStudy(cluster.t.Context(), &pomonav1.GetStudyRequest{Study: studyName})).Study
}

func (cluster *fixture) waitForNextModel() {
	version := cluster.getStudy().LatestVersion
	testutil.WaitUntil(cluster.t, "a model is released", func() bool { return cluster.getStudy().LatestVersion > version })
}

const parameterCount = 200

func (cluster *fixture) createStudy() (client.Approval, error) {
	model := testutil.Must(client.NewModel([]client.Tensor{{Name: "weight", Shape: []int{parameterCount}}}))
	return cluster.operator.SubmitStudy(cluster.t.Context(), &pomonav1.StudySpec{
		Name: studyName, RoundCount: 10_000, ClipNorm: 1, NoiseMultiplier: 2, MaxAllowanceShare: 1,
		MaxCohortSize: hospitalCount * patientsPerHospital, ClientCount: hospitalCount, RetainedVersionCount: 10,
		JoinTimeout: durationpb.New(time.Second), UploadTimeout: durationpb.New(2 * time.Second),
		Period: durationpb.New(2 * time.Second), Optimizer: &pomonav1.OptimizerSpec{LearningRate: 1},
	}, model)
}

// startTraining runs one agent for each hospital until the test ends, and returns the tokens of their patients.
// It waits until each has trained, because a repeated rehearsal opens the study again, which a restore may have lost.
func (cluster *fixture) startTraining() (cohort []client.Token) {
	t, approval := cluster.t, testutil.Must(cluster.createStudy())
	trainModel := func(ctx context.Context, _ *client.Model, update *client.Update) error {
		return update.AddGradients(ctx, func(context.Context, client.PatientIndex) ([]float32, error) {
			return slices.Repeat([]float32{0.05}, parameterCount), nil
		})
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	var trainedAgentCount atomic.Int32
	for number := range hospitalCount {
		hospital := identity.FormatHospitalName(number)
		enrollment := client.Enrollment{
			Hospital: hospital, Policy: "standard", Tokens: makeTokens(hospital, patientsPerHospital),
		}
		patients := testutil.Must(cluster.operator.EnrollTokens(t.Context(), enrollment)).Patients
		cohort = append(cohort, enrollment.Tokens...)
		agentConfig := testutil.Must(client.LoadConfig(cluster.GetConfigPath(fmt.Sprintf("agent-%d", number))))
		agentConfig.Logger = slog.New(slog.DiscardHandler)
		agentConfig.Timing.SendImmediately = true
		agent := testutil.Must(client.NewAgent(agentConfig))
		running.Go(func() {
			defer agent.Close()
			countAgent := sync.OnceFunc(func() { trainedAgentCount.Add(1) })
			trainRound := func(ctx context.Context, model *client.Model, update *client.Update) error {
				countAgent()
				return trainModel(ctx, model, update)
			}
			err := agent.Run(t.Context(), approval, patients, trainRound)
			if t.Context().Err() == nil {
				t.Errorf("the agent of %s returned %v, expected it to run until the test ends", hospital, err)
			}
		})
	}
	testutil.WaitUntil(t, "every agent has trained", func() bool { return trainedAgentCount.Load() == hospitalCount })
	return cohort
}

// listRemainingUnits returns each shard's remaining allowances by slot, from which holds are subtracted.
func (cluster *fixture) listRemainingUnits() [][]uint64 {
	columns := make([][]uint64, cluster.Topology.ShardCount)
	for shard := range columns {
		for slotCount := 1; len(columns[shard]) < slotCount; {
			request := &pomonav1.ListBudgetsRequest{Shard: uint32(shard), FirstSlot: uint32(len(columns[shard]))}
			page := testutil.Must(cluster.operator.ListBudgets(cluster.t.Context(), request))
			columns[shard], slotCount = append(columns[shard], page.RemainingUnits...), int(page.PatientCount)
		}
	}
	return columns
}
