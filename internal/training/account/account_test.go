package account

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const (
	stateCharged   = pomonav1.ChargeState_CHARGE_STATE_CHARGED
	stateUncharged = pomonav1.ChargeState_CHARGE_STATE_UNCHARGED
	statePending   = pomonav1.ChargeState_CHARGE_STATE_PENDING
	stateUnknown   = pomonav1.ChargeState_CHARGE_STATE_UNKNOWN
)

// The capacity is 3.25 worst cases, and the agent restarts before every round.
func TestReportsCannotExceedTheAllowance(t *testing.T) {
	const roundCount = 8
	for name, testCase := range map[string]struct {
		state         pomonav1.ChargeState
		costUnits     []uint64
		isStrict      bool
		expectedCount int
	}{
		"worst-case cost":           {stateCharged, []uint64{worstCaseUnits}, false, 3},
		"cost above the worst case": {stateCharged, []uint64{100 * worstCaseUnits}, false, 3},
		"best-case cost":            {stateCharged, []uint64{bestCaseUnits}, false, 5},
		"zero cost":                 {stateCharged, []uint64{0}, false, 5},
		"no cost":                   {stateCharged, nil, false, 3},
		"never decided":             {statePending, nil, false, 3},
		"unknown attempt":           {stateUnknown, nil, false, 3},
		"aborted":                   {stateUncharged, nil, false, roundCount},
		"aborted, strict":           {stateUncharged, nil, true, 3},
		"zero cost, strict":         {stateCharged, []uint64{0}, true, 3},
	} {
		ledger := newMockLedger(worstCaseUnits * 13 / 4)
		options := makeOptions(t, ledger)
		options.IsStrict = testCase.isStrict
		uploadCount := 0
		for round := range uint64(roundCount) {
			account, attempt := openAccount(t, options), makeAttempt("study", round+1, 1, nil)
			uploadCount += len(joinAttempt(t, account, attempt, 7).Patients)
			account.Close()
			ledger.setCharge(attempt, testCase.state, testCase.costUnits...)
		}
		if uploadCount != testCase.expectedCount {
			t.Errorf("%s: the patient is in %d uploads, expected %d", name, uploadCount, testCase.expectedCount)
		}
	}
}

// Through aborts, dropouts, lost summaries and restarts, the account selects exactly whom an honest ledger admits.
func TestAccountAgreesWithHonestLedger(t *testing.T) {
	rapid.Check(t, func(property *rapid.T) {
		ledger := newMockLedger(4 * worstCaseUnits)
		options := makeOptions(t, ledger)
		account := testutil.Must(Open(options))
		defer func() { account.Close() }()
		attempts := []Attempt{makeAttempt("first", 1, 1, nil), makeAttempt("second", 1, 1, nil)}
		var spentUnits [4]uint64
		for range 20 {
			next := &attempts[rapid.IntRange(0, 1).Draw(property, "study")]
			attempt, id := *next, next.ID
			named := []patient.Index{0, 1, 2, 3}[rapid.IntRange(0, 3).Draw(property, "first patient"):]
			admitted := slices.DeleteFunc(slices.Clone(named), func(index patient.Index) bool {
				return spentUnits[index]+worstCaseUnits > ledger.policy.CapacityUnits
			})
			selected := testutil.Must(account.SelectPatients(t.Context(), attempt, named))
			if !slices.Equal(selected, admitted) {
				property.Fatalf("selected %v for attempt %v, expected %v", selected, id, admitted)
			}
			joinAttempt(t, account, attempt, admitted...)

			ledger.setCharge(attempt, stateUncharged)
			costUnits := rapid.Uint64Range(bestCaseUnits, worstCaseUnits).Draw(property, "cost")
			commit := makeCommit(id.Round, costUnits)
			commit.Attempt = id.Attempt
			*next = makeAttempt(id.Study, id.Round+1, 1, commit)
			events := rapid.SampledFrom([]string{"commit", "abort", "dropout", "takeover", "restart"})
			switch events.Draw(property, "event") {
			case "abort":
				*next = makeAttempt(id.Study, id.Round, id.Attempt+1, attempt.LastCommit)
				continue
			case "dropout":
				commit.SurvivorMask = []byte{2}
				continue
			case "takeover":
				next.LastCommit = nil
			case "restart":
				account.Close()
				account = testutil.Must(Open(options))
			}
			ledger.setCharge(attempt, stateCharged, costUnits)
			for _, index := range admitted {
				spentUnits[index] += costUnits
			}
		}
	})
}

func TestSteadyRoundsDoNotCallTheLedger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := newMockLedger(100 * worstCaseUnits)
		account := openAccount(t, makeOptions(t, ledger))
		for round := range uint64(20) {
			joinAttempt(t, account, makeAttempt("study", round+1, 1, makeCommit(round, bestCaseUnits)), 1, 2, 3)
		}
		synctest.Wait()
		if count := ledger.callCount.Load(); count != 2 {
			t.Errorf("the ledger has %d calls, expected only GetPatientPolicies and ListPolicies", count)
		}
	})
}

// The uploads are long enough that the file is compacted while the other agents have it open.
func TestAgentsShareOneAllowance(t *testing.T) {
	const agentCount, expectedCount = 4, 150
	options := makeOptions(t, newMockLedger(expectedCount*worstCaseUnits))
	patients := makePatients(4000)
	var uploadCount atomic.Int64
	var group sync.WaitGroup
	for number := range agentCount {
		options.Client = fmt.Sprint("client-", number)
		account, study := openAccount(t, options), fmt.Sprint("study-", number)
		group.Go(func() {
			for round := range uint64(expectedCount / 2) {
				hold := joinAttempt(t, account, makeAttempt(study, round+1, 1, makeCommit(round)), patients...)
				if err := hold.WaitUntilDurable(); err != nil {
					t.Error(err)
				}
				uploadCount.Add(int64(len(hold.Patients) / len(patients)))
			}
		})
	}
	group.Wait()
	reopened := openAccount(t, options).store.replay
	stored := reopened.entries.findEntry(patients[0])
	if uploadCount.Load() != expectedCount || stored.settled.MaxUnits+stored.heldUnits != expectedCount*worstCaseUnits {
		t.Errorf("%d uploads left the entry %+v, expected %d worst cases", uploadCount.Load(), stored, expectedCount)
	}
	if reopened.appliedBytes > minCompactionBytes {
		t.Errorf("the file has %d bytes, expected a compaction at %d", reopened.appliedBytes, minCompactionBytes)
	}
}

func TestRecordedPolicyIsFinal(t *testing.T) {
	options := makeOptions(t, newMockLedger(worstCaseUnits))
	joinAttempt(t, openAccount(t, options), makeAttempt("study", 1, 1, nil), 1)
	options.Ledger = newMockLedger(100 * worstCaseUnits)
	hold := joinAttempt(t, openAccount(t, options), makeAttempt("study", 2, 1, makeCommit(1)), 1, 2)
	if !slices.Equal(hold.Patients, []patient.Index{2}) {
		t.Errorf("held %v after the ledger raised the capacity, expected [2]", hold.Patients)
	}
}

func TestCapacityMustMatchEpsilon(t *testing.T) {
	for _, epsilon := range []float64{0.1, 1, 8, 5000} {
		order := testutil.Must(accounting.ComputeDefaultOrder(epsilon, 1e-7))
		policy := &pomonav1.Policy{Epsilon: epsilon, Delta: 1e-7, Order: uint32(order)}
		policy.CapacityUnits = testutil.Must(accounting.ComputeCapacityUnits(epsilon, 1e-7, order))
		testutil.RequireNoError(t, validatePolicy(policy, 0))
		policy.CapacityUnits += policy.CapacityUnits / 1000
		testutil.RequireErrorText(t, validatePolicy(policy, 0), "expected at most its epsilon")
	}
}

func TestRepeatedAttemptIDKeepsTheEarlierCharge(t *testing.T) {
	account := openAccount(t, makeOptions(t, newMockLedger(10*worstCaseUnits)))
	joinAttempt(t, account, makeAttempt("study", 5, 1, nil), 1)
	joinAttempt(t, account, makeAttempt("study", 5, 1, nil), 1)
	joinAttempt(t, account, makeAttempt("study", 6, 1, &pomonav1.CommitSummary{Round: 5, Attempt: 2}))
	expected := entry{settled: Spend{MaxUnits: worstCaseUnits, WorstCaseUnits: 2 * worstCaseUnits}, index: 1}
	if stored := *testutil.Must(readState(account.options.Path)).entries.findEntry(1); stored != expected {
		t.Errorf("entry is %+v, expected %+v", stored, expected)
	}
}

func TestPatientsWithoutPolicyAreLeftOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		account := openAccount(t, makeOptions(t, newMockLedger(worstCaseUnits)))
		attempt := makeAttempt("study", 1, 1, nil)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		selected, err := account.SelectPatients(ctx, attempt, []patient.Index{1, patient.MakeIndex(silentShard, 0)})
		if err != nil || !slices.Equal(selected, []patient.Index{1}) {
			t.Errorf("selected %v with error %v, expected [1] while another shard is silent", selected, err)
		}
		_, err = account.SelectPatients(t.Context(), attempt, []patient.Index{unenrolledIndex})
		if apierror.GetReason(err) != apierror.UnknownPatient {
			t.Errorf("error is %v, expected UNKNOWN_PATIENT", err)
		}
	})
}

func TestReconciliationReportsEachMismatch(t *testing.T) {
	capacityUnits := worstCaseUnits * 3 / 2
	ledger := newMockLedger(capacityUnits)
	first, second := makeOptions(t, ledger), makeOptions(t, ledger)
	charged, undecided := makeAttempt("charged", 1, 1, nil), makeAttempt("undecided", 1, 1, nil)
	joinAttempt(t, openAccount(t, first), charged, 0, 1, 2, 3, 6)
	joinAttempt(t, openAccount(t, second), charged, 3)
	joinAttempt(t, openAccount(t, second), undecided, 4)
	ledger.setCharge(charged, stateCharged, worstCaseUnits)
	restUnits := capacityUnits - worstCaseUnits
	ledger.budgets = &pomonav1.ListHospitalBudgetsResponse{
		PatientIndexes: []patient.Index{0, 1, 2, 3, 4, 5}, PolicyIds: make([]byte, 6),
		RemainingUnits: []uint64{restUnits, restUnits, restUnits + 1, 0, capacityUnits, capacityUnits + 1},
		HeldUnits:      []uint64{0, worstCaseUnits, 0, 0, 0, 0},
	}
	listStatuses := func() (statuses []Status) {
		paths := []string{first.Path, second.Path}
		for _, balance := range testutil.Must(ReconcileAccounts(t.Context(), ledger, paths)) {
			statuses = append(statuses, balance.Status)
		}
		return statuses
	}
	expected := []Status{
		StatusConsistent, StatusConsistent, StatusUndercharged, StatusOverspent, StatusConsistent, StatusUndercharged,
		StatusMissing,
	}
	if statuses := listStatuses(); !slices.Equal(statuses, expected) {
		t.Errorf("statuses are %v, expected %v", statuses, expected)
	}
	ledger.policy = newMockLedger(capacityUnits + 1).policy
	if status := listStatuses()[0]; status != StatusPolicyChanged {
		t.Errorf("status is %s after the capacity changed, expected %s", status, StatusPolicyChanged)
	}
}

// makePatients returns ascending indexes that are spread over 14M patients in 16 shards.
func makePatients(count int) []patient.Index {
	patients := make([]patient.Index, count)
	for position := range uint32(count) {
		patients[position] = patient.MakeIndex(position%16, position/16*uint32(14_000_000/count))
	}
	slices.Sort(patients)
	return patients
}

func getThreadCPUTime(b *testing.B) time.Duration {
	var value unix.Timespec
	testutil.RequireNoError(b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &value))
	return time.Duration(value.Nano())
}

// BenchmarkRound measures a round of 2,000 patients. join-cpu-ns/op excludes the sync, which training overlaps.
func BenchmarkRound(b *testing.B) {
	const cohortSize = 2000
	for _, patientCount := range []int{cohortSize, 1_000_000} {
		b.Run(fmt.Sprint("account_patients=", patientCount), func(b *testing.B) {
			account := openAccount(b, makeOptions(b, newMockLedger(accounting.MaxCapacityUnits)))
			patients, cohorts := makePatients(patientCount), make([][]patient.Index, patientCount/cohortSize)
			testutil.Must(account.SelectPatients(b.Context(), makeAttempt("study", 1, 1, nil), patients))
			for position, index := range patients {
				cohorts[position%len(cohorts)] = append(cohorts[position%len(cohorts)], index)
			}
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			var cpuTime time.Duration
			for round := uint64(0); b.Loop(); round++ {
				attempt := makeAttempt("study", round+1, 1, makeCommit(round, bestCaseUnits))
				startTime := getThreadCPUTime(b)
				hold := joinAttempt(b, account, attempt, cohorts[int(round)%len(cohorts)]...)
				cpuTime += getThreadCPUTime(b) - startTime
				if err := hold.WaitUntilDurable(); err != nil || len(hold.Patients) != cohortSize {
					b.Fatalf("held %d patients with error %v, expected %d", len(hold.Patients), err, cohortSize)
				}
			}
			b.ReportMetric(float64(cpuTime)/float64(b.N), "join-cpu-ns/op")
		})
	}
}
