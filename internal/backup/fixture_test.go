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
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/backup"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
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
	// shareUnits is what a restore charges to every patient: 0.1% of the allowance.
	shareUnits = capacityUnits / 1000
)

// fixture is a cluster of real processes, which a test operates through the pomona command and the Go library.
type fixture struct {
	*localcluster.Cluster
	t                  *testing.T
	workDirectory      string
	operator, hospital *client.Ledger
	// environment is added to that of each command.
	environment []string
}

var singleNodeTopology = localcluster.Topology{
	LedgerNodeCount: 1, ShardCount: 2, DecisionGroupCount: 1, AggregatorCount: localcluster.NoAggregators,
}

// startFixture archives to archiveLocations, or else to the cluster's own directory.
func startFixture(t *testing.T, topology localcluster.Topology, archiveLocations ...string) *fixture {
	return startFixtureWith(t, localcluster.Options{Topology: topology, ArchiveLocations: archiveLocations})
}

func startFixtureWith(t *testing.T, options localcluster.Options) *fixture {
	options.Topology.HospitalCount = hospitalCount
	cluster := newFixture(t, clustertest.Start(t, options))
	cluster.createPolicy("standard")
	testutil.Must(cluster.runCommand("admin", "backup", "keygen", "key"))
	return cluster
}

func newFixture(t *testing.T, opened *localcluster.Cluster) *fixture {
	cluster := &fixture{Cluster: opened, t: t, workDirectory: t.TempDir()}
	cluster.operator, cluster.hospital = cluster.openLedger("admin"), cluster.openLedger("hospital-0")
	return cluster
}

// openStopped gives the deployment in directory new addresses and certificates, and starts nothing.
func openStopped(t *testing.T, directory string, archiveLocations ...string) *fixture {
	return openStoppedWith(t, localcluster.Options{Directory: directory, ArchiveLocations: archiveLocations})
}

func openStoppedWith(t *testing.T, options localcluster.Options) *fixture {
	options.BinaryPath = clustertest.BuildBinary(t)
	opened := testutil.Must(localcluster.Open(options))
	t.Cleanup(func() {
		if err := opened.Close(); err != nil {
			t.Errorf("close cluster: %v", err)
		}
		clustertest.LogTailsOnFailure(t, opened)
	})
	return newFixture(t, opened)
}

// openOtherSite returns the same deployment on other machines, which have its keys and no data.
func (cluster *fixture) openOtherSite(archiveLocations ...string) *fixture {
	t, directory := cluster.t, cluster.t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(filepath.Join(directory, "keys"), os.DirFS(filepath.Join(cluster.Directory, "keys"))))
	for _, name := range []string{"cluster.toml", "manifest.json", "backup.key"} {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), testutil.Must(os.ReadFile(filepath.Join(cluster.Directory, name))), 0o600))
	}
	for _, path := range testutil.Must(filepath.Glob(filepath.Join(directory, "keys", "*"))) {
		testutil.RequireNoError(t, os.Chmod(path, 0o600))
	}
	return openStopped(t, directory, archiveLocations...)
}

// openAPICaller returns a caller that announces no version, like one of the JSON API.
func (cluster *fixture) openAPICaller(name string) pomonav1connect.LedgerServiceClient {
	configuration := clustertest.LoadConfig(cluster.t, cluster.Cluster, name)
	caller := ledgerclient.New(configuration.NewDialer().WithVersion(clusterversion.First), configuration.LedgerAddresses)
	cluster.t.Cleanup(caller.Close)
	return caller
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
	command.Env = slices.Concat(os.Environ(), []string{clustertest.RaceEnvironment}, cluster.environment)
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("pomona %v: %w: %s", arguments, err, &stderr)
	}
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
	return result.ID
}

// prepareRestore runs the manual's command, with the configuration of node 1.
func (cluster *fixture) prepareRestore(flags ...string) (report backup.Report, err error) {
	output, err := cluster.runCommand("ledger-1", append([]string{"restore", "prepare"}, flags...)...)
	if err != nil {
		return report, err
	}
	cluster.t.Logf("%s", output)
	return report, json.Unmarshal(output, &report)
}

func (cluster *fixture) applyRestore(node *localcluster.Process, flags ...string) error {
	_, err := cluster.runCommand(node.Name, append([]string{"restore", "apply"}, flags...)...)
	return err
}

func (cluster *fixture) destroyLedger() {
	cluster.killProcesses(cluster.LedgerNodes...)
	cluster.eraseDisks(cluster.LedgerNodes...)
}

// restoreLedger destroys every node's disk, and follows the manual.
func (cluster *fixture) restoreLedger(flags ...string) backup.Report {
	cluster.destroyLedger()
	report := testutil.Must(cluster.prepareRestore(flags...))
	cluster.restoreNodes(cluster.LedgerNodes)
	return report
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

func (cluster *fixture) restoreNodes(nodes []*localcluster.Process, flags ...string) {
	var applying errgroup.Group
	for _, node := range nodes {
		applying.Go(func() error { return cluster.applyRestore(node, flags...) })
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

func (cluster *fixture) mergeTokens(kept, duplicate client.Token) *pomonav1.GetBudgetResponse {
	request := &pomonav1.MergePatientsRequest{KeptToken: kept[:], DuplicateToken: duplicate[:]}
	return testutil.Must(cluster.operator.MergePatients(cluster.t.Context(), request)).Budget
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
