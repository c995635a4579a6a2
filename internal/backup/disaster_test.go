package backup_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var (
	patientCount = flag.Int("patient-count", 20_000, "patients of TestRestoreAfterLossUnderLoad")
	shardCount   = flag.Int("shard-count", 2, "shards of TestRestoreAfterLossUnderLoad")
)

// A transaction of the background load costs just over 1e-4, which is less than this share of an allowance.
const loadNoiseMultiplier, loadShare = 100, 1.2e-8

// transactionLoad charges random fifths of the patients, up to 200,000 at a time.
type transactionLoad struct {
	startedCount, committedCount atomic.Int64
	cancel                       context.CancelFunc
	running                      sync.WaitGroup
	// No transaction starts while pauseMutex is held by another goroutine.
	pauseMutex sync.Mutex
}

func (cluster *fixture) startLoad(patients []client.PatientIndex) *transactionLoad {
	ctx, cancel := context.WithCancel(cluster.t.Context())
	load := &transactionLoad{cancel: cancel}
	cluster.t.Cleanup(load.stopLoad)
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(patients), reflect.Swapper(patients))
	for worker := range uint64(2) {
		load.running.Go(func() {
			random, cohortSize := rand.New(rand.NewPCG(1, worker)), min(len(patients)/5, 200_000)
			for transport.Sleep(ctx, 100*time.Millisecond) == nil {
				load.pauseMutex.Lock()
				key := fmt.Sprint("load-", load.startedCount.Add(1))
				load.pauseMutex.Unlock()
				_, err := cluster.hospital.ReserveBudget(ctx, &pomonav1.ReserveBudgetRequest{
					Key: key, Mechanism: &pomonav1.Mechanism{NoiseMultiplier: loadNoiseMultiplier},
					Patients: client.SelectPatients(patients[random.IntN(len(patients)-cohortSize):][:cohortSize]),
				})
				if err == nil {
					_, err = cluster.hospital.CommitBudget(ctx, &pomonav1.CommitBudgetRequest{Key: key})
				}
				if err == nil {
					load.committedCount.Add(1)
				}
			}
		})
	}
	return load
}

func (load *transactionLoad) stopLoad() {
	load.cancel()
	load.running.Wait()
}

func TestRestoreAfterLossUnderLoad(t *testing.T) {
	cluster := startFixture(t, localcluster.Topology{ShardCount: *shardCount, AggregatorCount: 1})
	load := cluster.startLoad(cluster.enrollTokens("standard", makeTokens("bulk", *patientCount)))
	held, recorded, declared := makeTokens("held", 4), makeTokens("recorded", 4), makeTokens("declared", 1)
	withdrawn, lateWithdrawn := makeTokens("withdrawn", 1), makeTokens("late withdrawn", 1)
	late, lateDeclared, latePolicy := makeTokens("late", 8), makeTokens("late declared", 1), makeTokens("late policy", 4)
	cluster.enrollTokens("standard", slices.Concat(held, recorded, declared, withdrawn))
	cohort := cluster.startTraining()
	cluster.waitForNextModel()
	cluster.createBackup()
	testutil.Must(cluster.reserveLargeCost("held", held))
	cluster.createBackup()

	// The recorded part of the gap.
	cluster.createPolicy("late")
	lostIndexes := slices.Concat(cluster.enrollTokens("standard", late), cluster.enrollTokens("late", latePolicy))
	cluster.chargeLargeCost("recorded", slices.Concat(recorded, late, latePolicy))
	cluster.waitForNextModel()
	cluster.waitForNextModel()
	recordedLoadCount := load.committedCount.Load()
	cluster.saveOutput("audit.jsonl", "hospital-1", "audit", "export")

	// The unrecorded part.
	cluster.commitTransaction("held")
	// The export ends only when it has caught up with the log, which this load can extend faster than it is printed.
	load.pauseMutex.Lock()
	resumeLoad := sync.OnceFunc(load.pauseMutex.Unlock)
	defer resumeLoad()
	cluster.saveOutput("access.jsonl", "auditor", "audit", "access")
	resumeLoad()
	cluster.enrollTokens("standard", lateWithdrawn)
	cluster.enrollTokens("standard", slices.Concat(declared, lateDeclared), 3*largeCostUnits, 3*largeCostUnits)
	cluster.withdrawConsent(withdrawn[0])
	cluster.withdrawConsent(lateWithdrawn[0])
	cluster.waitForNextModel()
	cluster.killProcesses(slices.Concat(cluster.LedgerNodes, cluster.Aggregators)...)
	lossTime := time.Now()
	load.stopLoad()

	// The truth is what the lost disks contain.
	cluster.startProcesses(cluster.LedgerNodes...)
	cluster.waitForRecovery()
	tokens := slices.Concat(held, recorded, declared, withdrawn, lateWithdrawn, late, lateDeclared, latePolicy, cohort[:9])
	var trueBudgets []*pomonav1.GetBudgetResponse
	for _, token := range tokens {
		trueBudgets = append(trueBudgets, cluster.getBudget(token))
	}
	trueStudy, trueColumns := cluster.getStudy(), cluster.listRemainingUnits()
	cluster.killProcesses(cluster.LedgerNodes...)
	cluster.eraseDisks(cluster.LedgerNodes...)

	startTime := time.Now()
	report := testutil.Must(cluster.prepareRestore("--audit-log=audit.jsonl", "--access-log=access.jsonl",
		"--lost-at="+lossTime.Format(time.RFC3339Nano),
		fmt.Sprint("--unrecorded-share=", loadShare*float64(load.startedCount.Load()-recordedLoadCount))))
	cluster.restoreNodes(report.RestoreID, cluster.LedgerNodes...)
	t.Logf("restored in %v, after %d background transactions", time.Since(startTime), load.committedCount.Load())
	if report.RecordedRoundCount == 0 || report.ChargedHoldCount == 0 || report.ReplayedWithdrawalCount != 2 {
		t.Errorf("report is %+v, expected recorded rounds, holds and 2 withdrawals", report)
	}
	cluster.checkColumns(trueColumns, report.PatientCount)
	usageBefore := cluster.GetUsage()
	cluster.createBackup()
	t.Logf("the idle cluster used %v of CPU during a backup", cluster.GetUsage().CPUTime-usageBefore.CPUTime)
	testutil.Must(cluster.runOnRepository("admin", "backup", "verify"))

	// The hospital imports again, in another order and without the prior spend.
	cluster.createPolicy("other")
	cluster.createPolicy("late")
	cluster.enrollTokens("standard", slices.Concat(lateDeclared, lateWithdrawn))
	latePolicyIndexes := cluster.enrollTokens("late", latePolicy)
	if indexes := append(cluster.enrollTokens("standard", late), latePolicyIndexes...); !slices.Equal(indexes, lostIndexes) {
		t.Errorf("the gap's patients have indexes %v, expected the lost ledger's %v", indexes, lostIndexes)
	}
	for position, token := range tokens {
		restored, truth := cluster.getBudget(token), trueBudgets[position]
		if restored.CommittedUnits < truth.CommittedUnits || restored.ConsentWithdrawn != truth.ConsentWithdrawn {
			t.Errorf("budget at position %d is %v, and the truth is %v", position, restored, truth)
		}
	}
	if _, err := cluster.reserveLargeCost("recorded", recorded); client.GetErrorReason(err) != reasonConflict {
		t.Errorf("reusing a recorded key returned %v, expected a conflict", err)
	}
	cluster.commitTransaction("recorded")
	reservation := testutil.Must(cluster.reserveLargeCost("new", slices.Concat(withdrawn, lateWithdrawn, late)))
	if !slices.Equal(reservation.DeniedPositions, []uint32{0, 1}) {
		t.Errorf("denied positions are %v, expected only the withdrawn patients", reservation.DeniedPositions)
	}
	cluster.commitTransaction("new")
	cluster.checkTrainingContinues(trueStudy)
	testutil.Must(cluster.runCommand("hospital-1", "audit", "verify", "audit.jsonl", "--live"))
}

const reasonConflict = pomonav1.ErrorReason_ERROR_REASON_CONFLICT

// checkColumns compares every slot of the lost ledger with the restored one.
func (cluster *fixture) checkColumns(trueColumns [][]uint64, expectedPatientCount uint64) {
	t := cluster.t
	var maxExcessUnits, usableCount, histogramCount, statusCount uint64
	for shard, restoredColumn := range cluster.listRemainingUnits() {
		if trueCount := len(trueColumns[shard]); len(restoredColumn) < trueCount {
			t.Fatalf("shard %d has %d slots, and the lost ledger had assigned %d", shard, len(restoredColumn), trueCount)
		}
		for slot, trueUnits := range trueColumns[shard] {
			if restoredUnits := restoredColumn[slot]; restoredUnits > trueUnits {
				t.Fatalf("slot %d of shard %d has %d units remaining, and the truth is %d", slot, shard, restoredUnits, trueUnits)
			} else if restoredUnits > 0 {
				maxExcessUnits, usableCount = max(maxExcessUnits, trueUnits-restoredUnits), usableCount+1
			}
		}
		request := &pomonav1.GetAllowanceHistogramRequest{Shard: uint32(shard)}
		for _, histogram := range testutil.Must(cluster.operator.GetAllowanceHistogram(t.Context(), request)).Histograms {
			histogramCount += histogram.WithdrawnCount
			for _, count := range histogram.PatientCounts {
				histogramCount += count
			}
		}
	}
	for _, group := range cluster.waitForRecovery().Groups {
		statusCount += group.PatientCount
	}
	if usableCount != expectedPatientCount || histogramCount != usableCount || statusCount != usableCount {
		t.Errorf("%d patients have allowance, the histograms count %d and the status %d; expected %d",
			usableCount, histogramCount, statusCount, expectedPatientCount)
	}
	if maxExcessUnits >= largeCostUnits {
		t.Errorf("spend is overstated by up to %d units, expected less than one large transaction", maxExcessUnits)
	}
}

func (cluster *fixture) checkTrainingContinues(trueStudy *pomonav1.Study) {
	t, restored := cluster.t, cluster.getStudy()
	if restored.State != pomonav1.StudyState_STUDY_STATE_PAUSED || restored.CurrentRound <= trueStudy.CurrentRound ||
		restored.SpentUnits[0] < trueStudy.SpentUnits[0] {
		t.Errorf("study is %v, expected it to be paused and ahead of the lost one, %v", restored, trueStudy)
	}
	setState := func(state pomonav1.StudyState) {
		request := &pomonav1.SetStudyStateRequest{Study: studyName, State: state}
		testutil.Must(cluster.operator.SetStudyState(t.Context(), request))
	}
	cluster.startProcesses(cluster.Aggregators...)
	setState(pomonav1.StudyState_STUDY_STATE_RUNNING)
	cluster.waitForNextModel()
	setState(pomonav1.StudyState_STUDY_STATE_PAUSED)
	testutil.WaitUntil(t, "every hold is settled", func() bool {
		return !slices.ContainsFunc(cluster.waitForRecovery().Groups, func(group *pomonav1.GroupStatus) bool {
			return group.ReservationCount > 0
		})
	})
}

func TestRestoreRefusesUnsafeStepsAndExcludesSurvivors(t *testing.T) {
	topology := localcluster.Topology{ShardCount: 1, DecisionGroupCount: 1, AggregatorCount: localcluster.NoAggregators}
	cluster, tokens := startFixture(t, topology), makeTokens("patient", 2)
	nodes, survivor := cluster.LedgerNodes, cluster.LedgerNodes[2]
	cluster.enrollTokens("standard", tokens)
	backupID := cluster.createBackup()
	cluster.withdrawConsent(tokens[1])
	cluster.createPolicy("lost")
	cluster.chargeLargeCost("recorded", tokens[:1])
	cluster.saveOutput("first.jsonl", "auditor", "audit", "export")
	cluster.chargeLargeCost("unrecorded", tokens[:1])
	cluster.saveOutput("unused.jsonl", "auditor", "audit", "export")

	_, err := cluster.prepareRestore("--unrecorded-share=0.05")
	testutil.RequireErrorText(t, err, "stop every node")
	cluster.killProcesses(nodes...)
	cluster.eraseDisks(nodes[:2]...)
	_, err = cluster.runOnRepository("admin", "restore", "prepare", "--unrecorded-share=1", "--unrecorded-patients=0")
	testutil.RequireErrorText(t, err, "the receipts of _operator,hospital-0,")
	_, err = cluster.prepareRestore("--unrecorded-share=NaN")
	testutil.RequireErrorText(t, err, "expected 0 to 1")
	_, err = cluster.prepareRestore("--unrecorded-share=0", "--lost-at=2020-01-01T00:00:00Z")
	testutil.RequireErrorText(t, err, "but the ledger was running")
	cluster.setRestoreID(nodes[0], backupID)
	_, err = cluster.runOnRepository(nodes[0].Name, "restore", "apply")
	testutil.RequireErrorText(t, err, "gap is not covered")
	_, err = cluster.runCommand(nodes[0].Name, "ledger", "init")
	testutil.RequireErrorText(t, err, "the cluster is not new")

	// A record that is in two copies is charged once.
	restoreID := testutil.Must(cluster.prepareRestore(
		"--unrecorded-share=0.05", "--audit-log=first.jsonl", "--audit-log=first.jsonl")).RestoreID
	cluster.setRestoreID(survivor, restoreID)
	_, err = cluster.runCommand(survivor.Name, "ledger", "run")
	testutil.RequireErrorText(t, err, "it belongs to node 3 of deployment")
	reinstallDisk := cluster.removeDisk(survivor)
	cluster.restoreNodes(restoreID, nodes...)
	expectedUnits := cluster.getBudget(tokens[0]).CommittedUnits
	if expectedUnits/unitsPerRDP != 400+450 {
		t.Errorf("committed_units is %d, expected the recorded 400 and the stated 450", expectedUnits)
	}

	// The old node 3 starts, with a longer log and more policies. It is then replaced by an empty node.
	cluster.killProcesses(survivor)
	reinstallDisk()
	cluster.setRestoreID(survivor, "")
	cluster.checkSurvivorIsExcluded(survivor, tokens[0], expectedUnits)
	cluster.eraseDisks(survivor)
	cluster.setRestoreID(survivor, restoreID)
	cluster.startProcesses(survivor)
	cluster.waitForRecovery()

	// A second loss.
	cluster.saveOutput("second.jsonl", "auditor", "audit", "export")
	cluster.createBackup()
	cluster.killProcesses(nodes...)
	_, err = cluster.runOnRepository(nodes[0].Name, "restore", "apply")
	testutil.RequireErrorText(t, err, "could roll the ledger back")
	cluster.eraseDisks(nodes...)
	_, err = cluster.prepareRestore(backupID, "--unrecorded-share=0", "--audit-log=second.jsonl")
	testutil.RequireErrorText(t, err, "start from backup "+restoreID)
	_, err = cluster.prepareRestore("--unrecorded-share=0", "--audit-log=unused.jsonl")
	testutil.RequireErrorText(t, err, "differs from that of the backup")
	cluster.restoreNodes(testutil.Must(cluster.prepareRestore("--unrecorded-share=0.01")).RestoreID, nodes...)
	tokens = append(tokens, makeTokens("new", 1)...)
	cluster.enrollTokens("standard", tokens)
	for position, token := range tokens {
		budget := cluster.getBudget(token)
		if budget.CommittedUnits != expectedUnits+capacityUnits/100 || budget.ConsentWithdrawn != (position == 1) {
			t.Errorf("budget at position %d is %v, expected the charges of both gaps", position, budget)
		}
	}
}

func (cluster *fixture) checkSurvivorIsExcluded(
	survivor *localcluster.Process, token client.Token, expectedUnits uint64,
) {
	t := cluster.t
	_, err := cluster.runCommand(survivor.Name, "ledger", "run")
	testutil.RequireErrorText(t, err, "belongs to a ledger that the restore")
	policies := testutil.Must(cluster.operator.ListPolicies(t.Context(), &pomonav1.ListPoliciesRequest{})).Policies
	if units := cluster.getBudget(token).CommittedUnits; units != expectedUnits || len(policies) != 1 {
		t.Errorf("committed_units is %d with %d policies, expected %d with 1", units, len(policies), expectedUnits)
	}
}
