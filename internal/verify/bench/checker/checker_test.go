package checker_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/verify/bench/checker"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history/historytest"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// fixture is a correct history, with shortcuts to its second round and second transaction.
type fixture struct {
	*history.History
	workload    *workload.Workload
	model       *history.Model
	attempt     *history.Attempt
	client      *history.Client
	transaction *history.Transaction
	read        *history.BudgetRead
}

func newFixture(t *testing.T, modifiers ...func(*workload.Workload)) fixture {
	definition, record := historytest.Build(t, modifiers...)
	model := &record.Models[0]
	return fixture{record, definition, model, &model.Attempts[1], &model.Attempts[1].Clients[3], &record.Transactions[1], &record.Reads[1]}
}

func (f fixture) addFault(target workload.TargetKind, onset, end time.Duration) {
	f.workload.Faults = append(f.workload.Faults, workload.Fault{Target: workload.Target{Kind: target}})
	f.Faults = append(f.Faults, history.Fault{HasFired: true, Onset: onset, End: end})
}

// addExpiredAttempt appends an attempt that opened at 30 s, and was seen to end at exactly decisionTime.
func (f fixture) addExpiredAttempt(decisionTime time.Duration) *history.Attempt {
	expired := history.Outcome{State: pomonav1.OutcomeState_OUTCOME_STATE_EXPIRED}
	f.model.Attempts = append(f.model.Attempts, history.Attempt{
		ID: history.AttemptID{Round: 4, Attempt: 1}, RoundIndex: -1, OpenTime: 30 * time.Second, UndecidedTime: decisionTime, DecisionTime: decisionTime,
		Decision: expired, Final: expired, Contributed: roaring.New(), Unused: roaring.New(),
	})
	return &f.model.Attempts[len(f.model.Attempts)-1]
}

// eraseOutcome makes the transaction one whose commit was applied, and whose outcome no poll could read.
func (f fixture) eraseOutcome() {
	f.transaction.DecisionTime, f.transaction.Decision = 0, history.Outcome{}
}

func (f fixture) scaleCost(factor float64) {
	for class, units := range f.attempt.Decision.CostUnits {
		f.attempt.Decision.CostUnits[class] = uint64(float64(units) * factor)
	}
}

func (f fixture) visitVectors(visit func(*history.Client)) {
	for index := range f.model.Attempts {
		for number := range f.model.Attempts[index].Clients {
			visit(&f.model.Attempts[index].Clients[number])
		}
	}
}

func TestCorrectHistoriesHaveNoViolation(t *testing.T) {
	for name, modify := range map[string]func(fixture){
		"unchanged":         func(fixture) {},
		"conservative read": func(f fixture) { f.read.RemainingUnits = 0 },
		"provisional read": func(f fixture) {
			f.read.IsProvisional, f.read.ReservedUnits, f.read.CommittedUnits = true, f.read.CommittedUnits, 0
		},
		"read concurrent with a commit": func(f fixture) {
			f.read.BeginTime = f.transaction.DecisionTime
			f.read.RemainingUnits += f.transaction.Decision.CostUnits[1]
			f.read.CommittedUnits -= f.transaction.Decision.CostUnits[1]
		},
		"commit whose outcome only the audit log has": func(f fixture) {
			f.transaction.LoggedTime, f.transaction.DecisionTime = f.transaction.DecisionTime, f.Final.Time
		},
		"reservation that ends at the limit": func(f fixture) { f.addExpiredAttempt(96 * time.Second) },
		"reservation that outlasts its group's outage": func(f fixture) {
			f.addExpiredAttempt(150 * time.Second)
			f.addFault(workload.TargetDecisionGroup, 31*time.Second, 100*time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			modify(f)
			if result := checker.Check(f.workload, f.History); result.ViolationCount != 0 {
				t.Errorf("violations %v, expected none", result.Violations)
			}
		})
	}
}

func TestEachCheckFailsOnModifiedHistory(t *testing.T) {
	for _, testCase := range []struct {
		expectedCheck checker.CheckID
		expectedText  string
		modify        func(fixture)
	}{
		{checker.CheckRun, "did not fire", func(f fixture) { f.addFault(workload.TargetTrustee, 0, 0); f.Faults[0].HasFired = false }},
		{checker.CheckRun, "ledger-1 exited", func(f fixture) { f.Failures = []string{"ledger-1 exited"} }},
		{checker.CheckRun, "does not fit", func(f fixture) { f.model.Rounds = nil }},

		{checker.CheckAllowance, "prior spend plus charges is", func(f fixture) {
			f.transaction.Admitted = []uint32{f.model.Rounds[0].Denied.Minimum()}
			f.transaction.Decision.CostUnits = []uint64{1e18, 1e18, 1e18}
		}},
		{checker.CheckAllowance, "units committed, above the allowance", func(f fixture) { f.read.CommittedUnits += f.read.RemainingUnits + 1 }},
		{checker.CheckAllowance, "a charge was lost", func(f fixture) { f.Final.RemainingUnits[f.read.Position]++ }},
		{checker.CheckAllowance, "became", func(f fixture) { f.attempt.Final.State = pomonav1.OutcomeState_OUTCOME_STATE_ABORTED }},
		{checker.CheckAllowance, "unknown to the ledger", func(f fixture) { f.transaction.Decision = history.Outcome{} }},

		{checker.CheckRelease, "before its round was charged", func(f fixture) { f.model.Versions[1].IsUncommitted = true }},
		{checker.CheckRelease, "already acknowledged or released", func(f fixture) { f.read.CommittedUnits-- }},
		{checker.CheckRelease, "missing within its retention", func(f fixture) { f.model.Versions[1].IsLost = true }},
		{checker.CheckRelease, "no released attempt", func(f fixture) { f.attempt.Final = history.Outcome{} }},
		{checker.CheckRelease, "after version 2 had been read", func(f fixture) { f.model.Versions = slices.Insert(f.model.Versions, 2, f.model.Versions[0]) }},
		{checker.CheckRelease, "the latest version at the end is 0", func(f fixture) { f.model.Versions = f.model.Versions[:3] }},
		{checker.CheckRelease, "never became readable", func(f fixture) { f.model.Versions = slices.Delete(f.model.Versions, 1, 2) }},

		{checker.CheckCharge, "that contributed", func(f fixture) { f.attempt.Decision.ChargedCount++ }},
		{checker.CheckCharge, "are distinct", func(f fixture) { f.client.AdmittedCount++ }},
		{checker.CheckCharge, "charged too", func(f fixture) { f.attempt.RoundIndex = 0 }},
		{checker.CheckCharge, "added again", func(f fixture) { f.attempt.ReplayAddedCount = 1 }},
		{checker.CheckCharge, "was charged rho", func(f fixture) { f.scaleCost(0.999) }},
		{checker.CheckCharge, "was charged rho", func(f fixture) {
			f.scaleCost(1.011 * f.workload.ModelGroups[0].GetMaxRho() * workload.UnitsPerRho / float64(f.attempt.Decision.CostUnits[1]))
		}},
		{checker.CheckCharge, "was charged rho", func(f fixture) { f.client.Hospital = 0 }},
		{checker.CheckCharge, "no survivor outside", func(f fixture) { f.visitVectors(func(client *history.Client) { client.Hospital = 0 }) }},
		{checker.CheckCharge, "times the variance of sigma", func(f fixture) { f.client.NoiseSquaredNorm /= 2 }},
		{checker.CheckSum, "rounding the upload", func(f fixture) { f.client.RoundingSquaredNorm = f.client.NoiseSquaredNorm / 100 }},
		{checker.CheckCharge, "the clients added", func(f fixture) { f.visitVectors(func(client *history.Client) { client.NoiseSquaredNorm *= 0.93 }) }},
		{checker.CheckCharge, "the pooled noise", func(f fixture) { f.visitVectors(func(client *history.Client) { client.NoiseSquaredNorm *= 0.965 }) }},
		{checker.CheckCharge, "encoded a vector of norm", func(f fixture) { f.client.EncodedSquaredNorm *= 1.001 }},
		{checker.CheckCharge, "repeated the noise", func(f fixture) { f.client.NoiseSigns = f.model.Attempts[0].Clients[9].NoiseSigns }},
		{checker.CheckCharge, "agrees with an earlier vector", func(f fixture) { copy(f.client.NoiseSigns[1:], f.model.Attempts[0].Clients[3].NoiseSigns[1:]) }},
		{checker.CheckCharge, "correlated across clients", func(f fixture) { f.visitVectors(func(client *history.Client) { client.NoiseSigns[0] = 0 }) }},
		{checker.CheckCharge, "correlated across rounds", func(f fixture) {
			f.visitVectors(func(client *history.Client) {
				client.NoiseSigns[0] = f.model.Attempts[0].Clients[client.RosterIndex].NoiseSigns[0]
			})
		}},
		{checker.CheckCharge, "without a commit", func(f fixture) { f.transaction.IsCommitSent = false }},
		{checker.CheckCharge, "expected the 1 admitted", func(f fixture) { f.transaction.Decision.ChargedCount = 2 }},
		{checker.CheckCharge, "transaction 1 charged class", func(f fixture) { f.transaction.Decision.CostUnits[1] /= 2 }},
		{checker.CheckCharge, "its replay returned", func(f fixture) {
			f.transaction.Replay = &history.Outcome{State: pomonav1.OutcomeState_OUTCOME_STATE_RESERVED}
		}},
		{checker.CheckCharge, "prior spend plus all charges", func(f fixture) { f.Reads[2].CommittedUnits++ }},
		// An unread outcome excuses no charge.
		{checker.CheckCharge, "prior spend plus all charges", fixture.eraseOutcome},
		{checker.CheckReservation, "has no cause", fixture.eraseOutcome},
		{checker.CheckReservation, "transaction 1 never ended", fixture.eraseOutcome},
		{checker.CheckReservation, "transaction 1 never ended", func(f fixture) { f.eraseOutcome(); f.transaction.IsCommitSent = false }},

		{checker.CheckReservation, "remain at the end", func(f fixture) { f.Final.HoldCount = 1 }},
		{checker.CheckReservation, "has no cause", func(f fixture) { f.Final.RemainingUnits[f.attempt.Unused.Minimum()]-- }},
		{checker.CheckReservation, "transaction 1 was undecided 1m1s", func(f fixture) {
			f.transaction.UndecidedTime = f.transaction.ReserveTime + 61*time.Second
			f.transaction.DecisionTime += 70 * time.Second
		}},
		{checker.CheckReservation, "transaction 1 was undecided 1m1s", func(f fixture) {
			f.eraseOutcome()
			f.transaction.UndecidedTime = f.transaction.ReserveTime + 61*time.Second
		}},
		{checker.CheckReservation, "the reservation was undecided 1m1s after", func(f fixture) {
			attempt := f.addExpiredAttempt(97 * time.Second)
			f.model.IsFinalStateUnread, attempt.DecisionTime, attempt.Decision = true, 0, history.Outcome{}
		}},
		{checker.CheckReservation, "the reservation was undecided 59.8s after", func(f fixture) {
			f.addExpiredAttempt(96300 * time.Millisecond).UndecidedTime = 95800 * time.Millisecond
		}},
		{checker.CheckReservation, "the final state is", func(f fixture) { f.addExpiredAttempt(0).Final.State = pomonav1.OutcomeState_OUTCOME_STATE_RESERVED }},
		{checker.CheckReservation, "the reservation was undecided 1m1s after", func(f fixture) { f.addExpiredAttempt(97 * time.Second) }},
		{checker.CheckReservation, "the reservation was undecided 1m1s after", func(f fixture) {
			f.addExpiredAttempt(92 * time.Second)
			f.addFault(workload.TargetAggregator, 31*time.Second, 100*time.Second)
		}},

		{checker.CheckRead, "expected at most", func(f fixture) { f.read.RemainingUnits++ }},
		{checker.CheckRead, "expected at most", func(f fixture) { f.Reads[0].BeginTime = f.read.BeginTime }},

		{checker.CheckSecrecy, "equals its plaintext", func(f fixture) { f.client.UnmaskedCount = 64 }},
		{checker.CheckSecrecy, "without a commit", func(f fixture) { f.model.Reveals[1].IsUncommitted = true }},
		{checker.CheckSecrecy, "without a commit", func(f fixture) { f.model.Reveals[1].Attempt = f.addExpiredAttempt(40 * time.Second).ID }},
		{checker.CheckSecrecy, "never prepared", func(f fixture) { f.model.Prepares = nil }},
		{checker.CheckSecrecy, "revealed 18 shares, expected 17", func(f fixture) { f.model.Reveals[1].ShareCount++ }},
		{checker.CheckSecrecy, "no trustee revealed", func(f fixture) { f.model.Reveals = nil }},
		{checker.CheckSecrecy, "cover every mask", func(f fixture) { f.client.Neighbors = []uint16{15} }},
		{checker.CheckSecrecy, "cover every mask", revealLateUpload},
		{checker.CheckSecrecy, "the reveal of its self mask", func(f fixture) { f.model.Prepares[1].Survived[15] = true }},

		{checker.CheckSum, "2 survivor sets", revealLateUpload},
		{checker.CheckSum, "sum_sha256", func(f fixture) { f.model.Versions[1].SumHash[0]++ }},
		{checker.CheckSum, "released weights", func(f fixture) { f.model.Versions[1].WeightsHash = history.Hash{} }},
		{checker.CheckSum, "released weights", func(f fixture) { f.model.Versions[1].WeightsHash[0]++ }},
		{checker.CheckSum, "released weights", func(f fixture) { f.attempt.Sum[7] += 1 << 10 }},
		{checker.CheckSum, "differ", func(f fixture) { f.model.Versions[3].SumHash[0]++ }},
		{checker.CheckSum, "not the one in the round's outcome", func(f fixture) { f.attempt.Final.ModelHash[0]++ }},
		{checker.CheckSum, "never joined", func(f fixture) { f.attempt.UnknownSurvivorCount = 1 }},
		{checker.CheckSum, "listing as a survivor is true", func(f fixture) { f.client.IsInSum, f.client.Upload = false, history.UploadTruncated }},
		{checker.CheckSum, "over the first 64 coordinates", func(f fixture) { f.attempt.Contributed = roaring.New() }},
		{checker.CheckSum, "over the first 4000 coordinates", func(f fixture) { f.visitVectors(func(client *history.Client) { client.Sigma += client.Sigma / 5 }) }},
	} {
		t.Run(testCase.expectedText, func(t *testing.T) {
			f := newFixture(t)
			testCase.modify(f)
			violations := checker.Check(f.workload, f.History).Violations
			if !slices.ContainsFunc(violations, func(violation checker.Violation) bool {
				return violation.Check == testCase.expectedCheck && strings.Contains(violation.Message, testCase.expectedText)
			}) {
				t.Errorf("violations %v, expected one of check %d with %q", violations, testCase.expectedCheck, testCase.expectedText)
			}
		})
	}
}

func TestReservationEndIsJudgedByItsEvidence(t *testing.T) {
	const second = time.Second
	type verdict struct {
		violationCount, uncheckedCount int
		orphanTime                     time.Duration
	}
	expired := history.Outcome{State: pomonav1.OutcomeState_OUTCOME_STATE_EXPIRED}
	for name, testCase := range map[string]struct {
		transaction history.Transaction
		// outages has the onset and end of each outage of a decision group.
		outages  [][2]time.Duration
		expected verdict
	}{
		"decided at the limit":      {history.Transaction{DecisionTime: 160 * second, Decision: expired}, nil, verdict{0, 0, 60 * second}},
		"undecided at the limit":    {history.Transaction{UndecidedTime: 160 * second, DecisionTime: 161 * second}, nil, verdict{1, 0, 60 * second}},
		"undecided after the limit": {history.Transaction{UndecidedTime: 160*second + 1, DecisionTime: 700 * second}, nil, verdict{1, 0, 60*second + 1}},
		"first polled after 623 s":  {history.Transaction{UndecidedTime: 120 * second, DecisionTime: 723 * second}, nil, verdict{0, 1, 20 * second}},
		"never seen to end":         {history.Transaction{UndecidedTime: 120 * second}, nil, verdict{1, 1, 20 * second}},
		"never opened":              {history.Transaction{DecisionTime: 723 * second}, nil, verdict{0, 0, 300 * time.Millisecond}}, // The orphan time is the fixture's.
		"next polled after the limit": {
			history.Transaction{UndecidedTime: 158 * second, DecisionTime: 723 * second}, nil, verdict{1, 0, 58 * second},
		},
		"logged in time, and polled after 623 s": {
			history.Transaction{UndecidedTime: 130 * second, LoggedTime: 131 * second, DecisionTime: 723 * second}, nil, verdict{0, 0, 31 * second},
		},
		"logged in time, and undecided afterwards": {
			history.Transaction{UndecidedTime: 170 * second, LoggedTime: 131 * second, DecisionTime: 171 * second}, nil, verdict{1, 0, 70 * second},
		},
		"opened by a late replay": {
			history.Transaction{OpenTime: 150 * second, UndecidedTime: 179 * second, DecisionTime: 180 * second}, nil, verdict{0, 0, 30 * second},
		},
		"reserved before the stated opening": {
			history.Transaction{ReserveTime: 99 * second, OpenTime: 150 * second, UndecidedTime: 160 * second, DecisionTime: 161 * second, Decision: expired},
			nil,
			verdict{1, 0, 61 * second},
		},
		"two outages before the limit": {
			history.Transaction{UndecidedTime: 299 * second, DecisionTime: 300 * second},
			[][2]time.Duration{{250 * second, 270 * second}, {150 * second, 200 * second}},
			verdict{0, 0, 30 * second},
		},
		"an outage after the limit": {
			history.Transaction{UndecidedTime: 199 * second, DecisionTime: 200 * second},
			[][2]time.Duration{{170 * second, 190 * second}},
			verdict{1, 0, 99 * second},
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			testCase.transaction.FinishTime = 100 * second
			f.Transactions = append(f.Transactions, testCase.transaction)
			for _, outage := range testCase.outages {
				f.addFault(workload.TargetDecisionGroup, outage[0], outage[1])
			}
			result := checker.Check(f.workload, f.History)
			actual := verdict{result.ViolationCount, result.Coverage[checker.RuleReservationEnd].UncheckedCount, result.MaxOrphanTime}
			if actual != testCase.expected {
				t.Errorf("the verdict is %+v with violations %v, expected %+v", actual, result.Violations, testCase.expected)
			}
		})
	}
}

// revealLateUpload adds the reveal of a second survivor set, which includes the dropped client.
func revealLateUpload(f fixture) {
	digest := history.Hash{1}
	f.model.Prepares = append(f.model.Prepares,
		history.Prepare{Attempt: f.attempt.ID, Digest: digest, Survived: slices.Repeat([]bool{true}, 16)})
	f.model.Reveals = append(f.model.Reveals, history.Reveal{Attempt: f.attempt.ID, Digest: digest, ShareCount: 16})
}

func countDenials(f fixture) uint64 {
	result := checker.Check(f.workload, f.History)
	return result.HotAdmission.Eligible - result.HotAdmission.Admitted + result.OtherAdmission.Eligible - result.OtherAdmission.Admitted
}

func TestDenialCountsOnlyIfPatientWasEligible(t *testing.T) {
	f := newFixture(t)
	if count := countDenials(f); count != 0 || f.model.Rounds[1].Denied.IsEmpty() {
		t.Fatalf("%d of %d denials count, expected none of some", count, f.model.Rounds[1].Denied.GetCardinality())
	}

	// The dropped client's patients become denials.
	denied := f.attempt.Unused
	f.attempt.Unused = roaring.New()
	f.model.Rounds[1].Denied.Or(denied)
	if count := countDenials(f); count != denied.GetCardinality() {
		t.Errorf("%d denials count, expected %d", count, denied.GetCardinality())
	}

	// Patient 0 is on the first shard.
	secondShardCount := denied.GetCardinality() - denied.Rank(f.Directory.ShardOffsets[1]-1)
	f.addFault(workload.TargetLedgerShard, 5*time.Second, 6*time.Second)
	if count := countDenials(f); count != secondShardCount {
		t.Errorf("in the first shard's fault window, %d denials count, expected %d", count, secondShardCount)
	}

	// A concurrent transaction holds all of one patient's allowance.
	f.workload.DirectTransactions.Cost = 2
	f.Transactions = append(f.Transactions,
		history.Transaction{ScheduledTime: 9 * time.Second, DecisionTime: 11 * time.Second, Named: []uint32{denied.Maximum()}})
	if count := countDenials(f); count != secondShardCount-1 {
		t.Errorf("with a concurrent hold, %d denials count, expected %d", count, secondShardCount-1)
	}
}

func TestHoldOfAnotherAttemptExcusesDenialWhileInEffect(t *testing.T) {
	const admissionTime = 10*time.Second + historytest.AdmissionDelay
	for name, testCase := range map[string]struct {
		joinTime, decisionTime time.Duration
		isInEffect             bool
	}{
		"begins at the admission":      {admissionTime, time.Minute, true},
		"begins after the admission":   {admissionTime + 1, time.Minute, false},
		"settles at the admission":     {time.Second, admissionTime - time.Second, true},
		"settles before the admission": {time.Second, admissionTime - time.Second - 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			// The denied patients stay in the round's own hold, which is no excuse.
			denied := f.attempt.Contributed
			f.model.Rounds[1].Denied.Or(denied)
			other := f.addExpiredAttempt(testCase.decisionTime)
			other.RoundIndex, other.Unused = 0, denied
			other.Clients = []history.Client{{JoinTime: testCase.joinTime, AdmissionTime: testCase.joinTime}}
			if count := countDenials(f); count == 0 || (count < denied.GetCardinality()) != testCase.isInEffect {
				t.Errorf("%d of %d denials count, with isInEffect %t", count, denied.GetCardinality(), testCase.isInEffect)
			}
		})
	}
}

func TestEveryAccountOfSeveralBlocksIsCheckedOnce(t *testing.T) {
	const patientCount = 150_000
	f := newFixture(t, func(definition *workload.Workload) { definition.PatientCount = patientCount })
	expectedCount := uint64(len(f.Transactions))
	for _, attempt := range f.model.Attempts {
		expectedCount += attempt.Contributed.OrCardinality(attempt.Unused)
	}
	for _, result := range []checker.Result{checker.Check(f.workload, f.History), checkInParts(t, f)} {
		if count := result.HotAdmission.Admitted + result.OtherAdmission.Admitted; result.ViolationCount != 0 || count != expectedCount {
			t.Errorf("violations %v and %d admissions, expected none and %d", result.Violations, count, expectedCount)
		}
	}
	for position := range f.Final.RemainingUnits {
		f.Final.RemainingUnits[position]++
	}
	for _, result := range []checker.Result{checker.Check(f.workload, f.History), checkInParts(t, f)} {
		if result.ViolationCount != patientCount || len(result.Violations) != 20 {
			t.Errorf("%d violations with %d messages, expected %d with 20", result.ViolationCount, len(result.Violations), patientCount)
		}
	}
}
