package membership_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const (
	policyOrder     = 8
	noiseMultiplier = 1000
	workerCount     = 2
	// patientsPerWorker reaches every shard.
	patientsPerWorker = 24
)

// fixture is a cluster of ledger processes under load. Each worker charges its
// own patients, one direct transaction after another.
type fixture struct {
	*localcluster.Cluster
	t *testing.T
	// ledger starts with the first nodes only.
	ledger *ledgerclient.Client
	// commitCounts holds each worker's acknowledged commits.
	commitCounts [workerCount]atomic.Uint64
	stopLoad     func()
}

func startFixture(t *testing.T, standbyNodeCount int) *fixture {
	return startConfiguredFixture(t, localcluster.Topology{StandbyNodeCount: standbyNodeCount}, nil)
}

// startConfiguredFixture adds the result of formatSetting, unless that is nil, to the [ledger] table of each node.
func startConfiguredFixture(t *testing.T, topology localcluster.Topology, formatSetting func(node *localcluster.Process) string) *fixture {
	topology.ShardCount, topology.DecisionGroupCount, topology.AggregatorCount = 2, 2, localcluster.NoAggregators
	cluster := clustertest.Start(t, localcluster.Options{Topology: topology})
	f := &fixture{
		Cluster: cluster,
		t:       t,
		ledger:  ledgerclient.New(clustertest.LoadConfig(t, cluster, "admin").NewDialer(), cluster.ListLedgerAddresses()[:max(3, topology.LedgerNodeCount)]),
	}
	if formatSetting != nil {
		for _, node := range cluster.LedgerNodes {
			text := strings.Replace(string(testutil.Must(os.ReadFile(node.ConfigPath))), "[ledger]\n", "[ledger]\n"+formatSetting(node)+"\n", 1)
			f.requireSuccess(os.WriteFile(node.ConfigPath, []byte(text), 0o600))
			f.requireSuccess(node.Restart())
		}
		f.waitForStatus(ledgerclient.CheckRecovered)
	}
	t.Cleanup(f.ledger.Close)
	for _, trustee := range cluster.Trustees {
		f.requireSuccess(trustee.Stop())
	}
	testutil.Must(
		f.ledger.CreatePolicy(
			t.Context(),
			&pomonav1.CreatePolicyRequest{
				Name:      "standard",
				Allowance: &pomonav1.CreatePolicyRequest_Epsilon{Epsilon: 8},
				Delta:     1e-6,
				Order:     policyOrder,
			},
		),
	)
	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	f.stopLoad = func() {
		cancel()
		workers.Wait()
	}
	t.Cleanup(f.stopLoad)
	for worker := range workerCount {
		testutil.Must(f.ledger.EnrollPatients(ctx,
			&pomonav1.EnrollPatientsRequest{Policy: "standard", Tokens: patient.JoinTokens(makeTokens(worker))}))
		workers.Go(func() {
			for sequence := 0; transport.Sleep(ctx, 10*time.Millisecond) == nil; sequence++ {
				if err := f.chargePatients(worker, fmt.Sprintf("key-%d-%d", worker, sequence)); err != nil {
					if t.Context().Err() == nil {
						t.Errorf("worker %d: %v", worker, err)
					}
					return
				}
			}
		})
	}
	f.waitForCommits()
	return f
}

func makeTokens(worker int) []patient.Token {
	tokens := make([]patient.Token, patientsPerWorker)
	for offset := range tokens {
		binary.BigEndian.PutUint64(tokens[offset][:], uint64(worker*patientsPerWorker+offset+1))
	}
	return tokens
}

// chargePatients charges all of a worker's patients or none, and learns which.
func (f *fixture) chargePatients(worker int, key string) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), 2*time.Minute)
	defer cancel()
	reserved, err := f.ledger.ReserveBudget(ctx, &pomonav1.ReserveBudgetRequest{
		Key:       key,
		Patients:  &pomonav1.PatientSelection{Form: &pomonav1.PatientSelection_Tokens{Tokens: patient.JoinTokens(makeTokens(worker))}},
		Mechanism: &pomonav1.Mechanism{NoiseMultiplier: noiseMultiplier},
	})
	switch {
	case err != nil:
	case reserved.Transaction.GetAdmittedCount() < patientsPerWorker:
		_, err = f.ledger.ReleaseBudget(ctx, &pomonav1.ReleaseBudgetRequest{Key: key})
	default:
		if _, err = f.ledger.CommitBudget(ctx, &pomonav1.CommitBudgetRequest{Key: key}); err == nil {
			f.commitCounts[worker].Add(1)
		}
	}
	if apierror.GetReason(err) == apierror.Stale {
		return nil // The transaction expired.
	}
	return err
}

func (f *fixture) waitForCommits() {
	f.t.Helper()
	for worker := range workerCount {
		expectedCount := f.commitCounts[worker].Load() + 3
		testutil.WaitUntil(f.t, "the workers commit", func() bool { return f.commitCounts[worker].Load() >= expectedCount })
	}
}

// checkCharges ends the load, and compares every balance with the acknowledged commits.
func (f *fixture) checkCharges() {
	f.t.Helper()
	f.waitForCommits()
	f.stopLoad()
	costUnits := testutil.Must(accounting.ComputeCostUnits(noiseMultiplier, 1, policyOrder))
	for worker := range workerCount {
		for position, token := range makeTokens(worker) {
			var budget *pomonav1.GetBudgetResponse
			testutil.WaitUntil(f.t, "the patient has no hold", func() bool {
				budget = testutil.Must(f.ledger.GetBudget(f.t.Context(), &pomonav1.GetBudgetRequest{Token: token[:]}))
				return budget.ReservedUnits == 0
			})
			if commitCount := f.commitCounts[worker].Load(); budget.CommittedUnits != commitCount*costUnits {
				f.t.Fatalf("patient %d of worker %d has budget %v, expected %d charges of %d units",
					position, worker, budget, commitCount, costUnits)
			}
		}
	}
}

func (f *fixture) requireSuccess(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) getNode(nodeID int) *localcluster.Process { return f.LedgerNodes[nodeID-1] }

// formatNode returns the argument of "node add".
func (f *fixture) formatNode(nodeID int) string {
	return fmt.Sprintf("%d=%s", nodeID, f.getNode(nodeID).Address)
}

// checkCommand runs pomona as the operator, and checks its exit code and output.
func (f *fixture) checkCommand(expectedCode int, expectedText string, arguments ...string) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), 2*time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, clustertest.BuildBinary(f.t), append(arguments, "--config", f.GetAdminConfigPath())...)
	command.Env = []string{clustertest.RaceEnvironment}
	if output, err := command.CombinedOutput(); command.ProcessState.ExitCode() != expectedCode ||
		!strings.Contains(string(output), expectedText) {
		f.t.Fatalf("pomona %q returned %v, expected exit code %d and %q:\n%s", arguments, err, expectedCode, expectedText, output)
	}
}

func (f *fixture) waitForStatus(check func(*pomonav1.GetStatusResponse) error) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	_, err := ledgerclient.WaitForStatus(ctx, f.ledger, &pomonav1.GetStatusRequest{}, check)
	f.requireSuccess(err)
}

// waitForReplicas waits until every group has three recovered voters and no
// other replica, and exactly expectedNodeIDs have replicas.
func (f *fixture) waitForReplicas(expectedNodeIDs ...uint64) {
	f.t.Helper()
	f.waitForStatus(func(status *pomonav1.GetStatusResponse) error {
		var nodeIDs []uint64
		for _, group := range status.Groups {
			if len(group.Replicas) != 3 || slices.ContainsFunc(group.Replicas, (*pomonav1.ReplicaStatus).GetLearner) || status.Rebalancing {
				return fmt.Errorf("group is %v and rebalancing is %t, expected three voters", group, status.Rebalancing)
			}
			for _, replica := range group.Replicas {
				nodeIDs = append(nodeIDs, replica.NodeId)
			}
		}
		if nodeIDs = slices.Compact(slices.Sorted(slices.Values(nodeIDs))); !slices.Equal(nodeIDs, expectedNodeIDs) {
			return fmt.Errorf("replicas are on nodes %v, expected %v", nodeIDs, expectedNodeIDs)
		}
		return ledgerclient.CheckRecovered(status)
	})
}
