package account_test

import (
	"context"
	"crypto/sha256"
	"encoding/csv"
	"encoding/hex"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/training/account"
	"github.com/pomona-consortium/pomona/internal/training/agent/daemon"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var usesSiblingBinary = flag.Bool("sibling-binary", false, "run the pomona that is in the test binary's directory")

// With three clients, a round reserves 0.04 and costs 0.02. So the policy "small" admits three rounds.
var capacityUnitsByPolicy = map[string]uint64{"small": 0.09e15, "large": 1e15}

type consortium struct {
	*localcluster.Cluster
	binaryPath, directory string
	operator              *client.Ledger
}

func startConsortium(t testing.TB) *consortium {
	started := &consortium{directory: t.TempDir()}
	started.binaryPath = filepath.Join(filepath.Dir(testutil.Must(os.Executable())), "pomona")
	if !*usesSiblingBinary {
		started.binaryPath = clustertest.BuildBinary(t)
	}
	started.Cluster = clustertest.Start(t,
		localcluster.Options{Directory: started.directory, BinaryPath: started.binaryPath})
	started.operator = openLedger(t, testutil.Must(client.LoadConfig(started.GetConfigPath("admin"))))
	for name, capacityUnits := range capacityUnitsByPolicy {
		testutil.Must(started.operator.CreatePolicy(t.Context(), &pomonav1.CreatePolicyRequest{
			Name: name, Allowance: &pomonav1.CreatePolicyRequest_CapacityUnits{CapacityUnits: capacityUnits},
			Order: 8, Delta: 1e-5, MaxAllowanceShare: 1,
		}))
	}
	return started
}

func openLedger(t testing.TB, config client.Config) *client.Ledger {
	ledger := testutil.Must(client.NewLedger(config))
	t.Cleanup(ledger.Close)
	return ledger
}

func (consortium *consortium) runCommand(t testing.TB, hospital string, arguments ...string) {
	arguments = append(arguments, "--config", consortium.GetConfigPath(hospital))
	command := exec.CommandContext(t.Context(), consortium.binaryPath, arguments...)
	command.Dir = consortium.directory
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("pomona %s: %v\n%s", strings.Join(arguments, " "), err, output)
	}
}

// waitForSettlement waits until the shards have returned the unused part of every hold.
func (consortium *consortium) waitForSettlement(t *testing.T) {
	layout := testutil.Must(consortium.operator.GetLayout(t.Context(), &pomonav1.GetLayoutRequest{}))
	for shard := range layout.ShardCount {
		request := &pomonav1.ListBudgetsRequest{Shard: shard}
		testutil.WaitUntil(t, "the shard has no hold", func() bool {
			return testutil.Must(consortium.operator.ListBudgets(t.Context(), request)).HoldCount == 0
		})
	}
}

// hospital has one agent with the default configuration, whose directory also holds tokens.csv.
type hospital struct {
	name, directory string
	config          client.Config
	patients        []client.PatientIndex
}

func (consortium *consortium) addHospital(t testing.TB, name string, countPerPolicy int, policies ...string) hospital {
	added := hospital{name: name, directory: filepath.Join(t.TempDir(), "agent")}
	consortium.runCommand(t, name, "agent", "init", "agent", "--dir", added.directory,
		"--ca-key", "keys/"+name+"-ca.key")
	added.config = testutil.Must(client.LoadConfig(filepath.Join(added.directory, "agent.toml")))
	tokenFile := []byte("token\n")
	for _, policy := range policies {
		tokens := make([]client.Token, countPerPolicy)
		for position := range tokens {
			tokens[position] = sha256.Sum256(fmt.Append(nil, name, policy, position))
			tokenFile = append(hex.AppendEncode(tokenFile, tokens[position][:]), '\n')
		}
		enrollment := client.Enrollment{Hospital: name, Policy: policy, Tokens: tokens}
		result := testutil.Must(consortium.operator.EnrollTokens(t.Context(), enrollment))
		added.patients = append(added.patients, result.Patients...)
	}
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(added.directory, "tokens.csv"), tokenFile, 0o600))
	return added
}

// reconcileHospital returns the path of the export.
func (consortium *consortium) reconcileHospital(t testing.TB, hospital hospital) string {
	outputPath := filepath.Join(hospital.directory, "balances.csv")
	// The second name of the same directory must not double the spend.
	consortium.runCommand(t, hospital.name, "patients", "reconcile", hospital.config.AccountDirectory,
		hospital.config.AccountDirectory+"/", "--tokens", hospital.directory+"/tokens.csv", "--output", outputPath)
	return outputPath
}

// Package mutation also runs this test on a ledger that drops charges. It must then pass up to the reconciliation.
func TestAllowanceAndReconciliationOnCluster(t *testing.T) {
	const hospitalCount, studyCount, roundCount = 3, 2, 2
	consortium := startConsortium(t)
	var hospitals []hospital
	for number := range hospitalCount {
		hospitals = append(hospitals, consortium.addHospital(t, fmt.Sprint("hospital-", number), 200, "small", "large"))
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	// A retry of a round overwrites its element.
	var patientCounts [hospitalCount][studyCount * roundCount]int
	for studyNumber := range uint64(studyCount) {
		approval := testutil.Must(consortium.operator.SubmitStudy(ctx, &pomonav1.StudySpec{
			Name: fmt.Sprint("study-", studyNumber), RoundCount: roundCount, ClipNorm: 1, NoiseMultiplier: 10,
			SamplingRate: 1, MaxAllowanceShare: 1,
			MaxCohortSize: 1200, ClientCount: hospitalCount, RetainedVersionCount: 10,
			JoinTimeout: durationpb.New(20 * time.Second), UploadTimeout: durationpb.New(30 * time.Second),
			Optimizer: &pomonav1.OptimizerSpec{LearningRate: 1, Divisor: 100},
		}, testutil.Must(client.NewModel([]client.Tensor{{Name: "weight", Shape: []int{4}}})), client.MaxDeniedFraction(1)))
		var group errgroup.Group
		for number, hospital := range hospitals {
			group.Go(func() error {
				agent := testutil.Must(client.NewAgent(hospital.config))
				defer agent.Close()
				countPatients := func(_ context.Context, _ *client.Model, update *client.Update) error {
					position := studyNumber*roundCount + update.GetAttemptID().GetRound() - 1
					patientCounts[number][position] = len(update.GetPatients())
					return update.AddClippedSum(make([]float64, 4), patientCounts[number][position])
				}
				return agent.Run(ctx, approval, hospital.patients, countPatients, client.WithTiming(client.Timing{SendImmediately: true}))
			})
		}
		testutil.RequireNoError(t, group.Wait())
		consortium.waitForSettlement(t)
	}
	for number, counts := range patientCounts {
		if expected := []int{400, 400, 400, 200}; !slices.Equal(counts[:], expected) {
			t.Fatalf("hospital %d trained on %v patients by round, expected %v", number, counts, expected)
		}
	}

	export := string(testutil.Must(os.ReadFile(consortium.reconcileHospital(t, hospitals[0]))))
	rows := testutil.Must(csv.NewReader(strings.NewReader(export)).ReadAll())
	if len(rows) != 401 {
		t.Fatalf("export has %d rows, expected a header and the hospital's own 400 patients", len(rows))
	}
	for _, row := range rows[1:] {
		getCell := func(column string) string { return row[slices.Index(rows[0], column)] }
		if len(getCell("token")) != 64 || getCell("account_min_units") != getCell("account_max_units") ||
			getCell("account_min_units") != getCell("ledger_committed_units") {
			t.Errorf("row is %q, expected a token, and equal spend in the ledger and the account", row)
		}
	}

	consortium.checkSharedAccountFlag(t, hospitals[0])
	foreign := hospitals[1].patients[0]
	request := &pomonav1.GetPatientPoliciesRequest{
		Shard: patient.GetShard(foreign), PatientSet: patient.EncodeSet(patient.NewSet(foreign)),
	}
	response := testutil.Must(openLedger(t, hospitals[0].config).GetPatientPolicies(ctx, request))
	if len(response.PolicyIds) != 0 {
		t.Errorf("GetPatientPolicies returned %v for another hospital's patient, expected nothing", response)
	}
}

func (consortium *consortium) checkSharedAccountFlag(t *testing.T, first hospital) {
	directory, accountDirectory := filepath.Join(t.TempDir(), "second"), filepath.Join(t.TempDir(), "shared")
	consortium.runCommand(t, first.name, "agent", "init", "second", "--dir", directory,
		"--ca-key", "keys/"+first.name+"-ca.key", "--account-dir", accountDirectory)
	second := testutil.Must(client.LoadConfig(filepath.Join(directory, "agent.toml")))
	if second.AccountDirectory != accountDirectory {
		t.Errorf("AccountDirectory is %q, expected %q", second.AccountDirectory, accountDirectory)
	}
}

// BenchmarkReconcileMillionPatients measures the whole command, with a token file and an export.
func BenchmarkReconcileMillionPatients(b *testing.B) {
	consortium := startConsortium(b)
	hospital := consortium.addHospital(b, "hospital-0", 1_000_000, "large")
	slices.Sort(hospital.patients)
	deployment := clustertest.LoadConfig(b, consortium.Cluster, "admin").Identity.GetManifest().DeploymentID
	path := account.BuildPath(hospital.config.AccountDirectory, deployment, hospital.name)
	options := account.Options{Path: path, Ledger: openLedger(b, hospital.config), Logger: slog.Default()}
	opened := testutil.Must(account.Open(options))
	// No commit settles the last upload, so every patient has unconfirmed spend.
	for round := range uint64(5) {
		attempt := account.Attempt{
			ID: &pomonav1.AttemptID{Study: "study", Round: round + 1, Attempt: 1}, NoiseMultiplier: 10, SamplingRate: 1,
			LastCommit: &pomonav1.CommitSummary{Round: round, Attempt: 2},
		}
		selected := testutil.Must(opened.SelectPatients(b.Context(), attempt, hospital.patients))
		admission := account.Admission{Patients: selected, MaxNoiseMultiplier: 12}
		hold := testutil.Must(opened.HoldAllowance(attempt, admission))
		if len(hold.Patients) != len(hospital.patients) {
			b.Fatalf("held %d patients, expected %d", len(hold.Patients), len(hospital.patients))
		}
	}
	opened.Close()
	for b.Loop() {
		consortium.reconcileHospital(b, hospital)
	}
}

func TestClientReadsMergesOfItsPatients(t *testing.T) {
	consortium := startConsortium(t)
	added := consortium.addHospital(t, "hospital-0", 2, "small")
	kept, duplicate := sha256.Sum256(fmt.Append(nil, added.name, "small", 0)), sha256.Sum256(fmt.Append(nil, added.name, "small", 1))
	consortium.runCommand(t, "admin", "patients", "merge", hex.EncodeToString(kept[:]), hex.EncodeToString(duplicate[:]))
	response := testutil.Must(openLedger(t, added.config).GetPatientPolicies(t.Context(), &pomonav1.GetPatientPoliciesRequest{
		Shard: patient.GetShard(added.patients[1]), PatientSet: patient.EncodeSet(patient.NewSet(added.patients...)),
	}))
	if !slices.Equal(response.DuplicateIndexes, added.patients[1:]) || !slices.Equal(response.KeptIndexes, added.patients[:1]) {
		t.Errorf("response is %v, expected that the second of %v is a duplicate of the first", response, added.patients)
	}
	poll := &pomonav1.GetPatientPoliciesRequest{Shard: patient.GetShard(added.patients[1]), PatientSet: patient.EncodeSet(patient.NewSet())}
	response = testutil.Must(openLedger(t, added.config).GetPatientPolicies(t.Context(), poll))
	if !slices.Equal(response.EnrolledDuplicateIndexes, added.patients[1:]) || !slices.Equal(response.TokenCounts, []byte{2}) {
		t.Errorf("response is %v, expected the second of %v with 2 tokens", response, added.patients)
	}
	other := consortium.addHospital(t, "hospital-1", 1, "small")
	if response = testutil.Must(openLedger(t, other.config).GetPatientPolicies(t.Context(), poll)); len(response.EnrolledDuplicateIndexes) != 0 {
		t.Errorf("response is %v, expected no duplicate of another hospital", response)
	}
}

func TestLibraryLeavesRevokedStudy(t *testing.T) {
	consortium := startConsortium(t)
	added := consortium.addHospital(t, "hospital-0", 1, "large")
	approval := testutil.Must(consortium.operator.SubmitStudy(t.Context(), &pomonav1.StudySpec{
		Name: "revoked", RoundCount: 1, ClipNorm: 1, NoiseMultiplier: 10, MaxCohortSize: 1200, ClientCount: 3,
		Optimizer: &pomonav1.OptimizerSpec{LearningRate: 1, Divisor: 100},
	}, testutil.Must(client.NewModel([]client.Tensor{{Name: "weight", Shape: []int{4}}}))))
	agent := testutil.Must(client.NewAgent(added.config))
	defer agent.Close()
	study := testutil.Must(agent.OpenStudy(t.Context(), approval))

	store := testutil.Must(daemon.OpenApprovals(testutil.Must(config.Load(filepath.Join(added.directory, "agent.toml")))))
	testutil.Must(store.ApproveStudy(approval.Study, approval.SpecHash, 1))
	testutil.Must(store.RevokeStudy(approval.Study))
	_, awaitErr := study.AwaitAttempt(t.Context())
	_, openErr := agent.OpenStudy(t.Context(), approval)
	if !errors.Is(awaitErr, client.ErrRevoked) || !errors.Is(openErr, client.ErrRevoked) {
		t.Errorf("AwaitAttempt returned %v and OpenStudy %v, expected %v", awaitErr, openErr, client.ErrRevoked)
	}
}
