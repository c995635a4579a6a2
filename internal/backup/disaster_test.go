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
