package main

import (
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
)

const (
	capacityUnits    = 2000 * unitsPerRenyi
	priorUnits       = 7
	roundUnits       = 125_000_000_001_000 // order 2 at the multiplier 200·√2/100
	transactionUnits = 10_000_000_000_100  // order 2 at the multiplier 10
	withdrawnPatient = 3
)

func newInterval(startSecond int) Interval {
	start := time.Duration(startSecond) * time.Second
	return Interval{start, start + time.Second/2}
}

func newBudgetRead(startSecond int, patient uint32, roundCount, directUnits uint64) BudgetRead {
	committed := priorUnits + roundCount*roundUnits + directUnits
	return BudgetRead{
		Interval:  newInterval(startSecond),
		Patient:   patient,
		Committed: committed,
		Remaining: capacityUnits - committed,
		Prior:     priorUnits,
		Spend: map[string]uint64{
			"study":      roundCount * roundUnits,
			directSource: directUnits,
		},
		RoundCounts: map[string]uint64{"study": roundCount},
		Withdrawn:   patient == withdrawnPatient,
	}
}

func newBatchedRead(startSecond int, roundCount uint64) BudgetRead {
	read := newBudgetRead(startSecond, 1, roundCount, 0)
	read.Node, read.Prior, read.Spend, read.RoundCounts = batchedSource, 0, nil, nil
	return read
}

// markProvisional moves reservedUnits of the read's remainder to its reserved units.
func markProvisional(read BudgetRead, reservedUnits uint64) BudgetRead {
	read.Provisional, read.Reserved, read.Remaining = true, reservedUnits, read.Remaining-reservedUnits
	return read
}

// addRound adds a released round, from second 10·number on. Client i has patient i.
func addRound(record *Record, random *rand.Rand, number uint64) {
	id, startSecond := AttemptID{"study", number, 1}, 10*int(number)
	version := Version{Study: "study", Version: number, Weights: make([]float32, parameterCount)}
	version.Weights[0] = -3 * float32(number)
	sum := make([]uint32, parameterCount+1)
	for patient := range uint32(3) {
		contribution := &Contribution{
			ID:           id,
			Client:       fmt.Sprintf("hospital-%d/client", patient),
			SlotUnixNano: int64(number),
			Join:         newInterval(startSecond),
			Send:         newInterval(startSecond + 2),
			Accepted:     true,
			Admitted:     []uint32{patient},
			SampledCount: 1,
			Sigma:        200,
			Sensitivity:  100,
			Scale:        99,
			Encoded:      make([]uint32, len(sum)),
			Uploads:      [][]uint32{nil},
		}
		for index := range sum {
			word := uint32(int32(200 * random.NormFloat64()))
			sum[index] += word
			contribution.Noised = append(contribution.Noised, word)
			contribution.Uploads[0] = append(contribution.Uploads[0], word+random.Uint32())
		}
		record.Contributions, version.Survivors = append(record.Contributions, contribution), append(version.Survivors, contribution.Client)
	}
	version.SumSHA256 = hashWords(sum)
	record.Versions = append(record.Versions, version)
	record.ModelReads = append(record.ModelReads,
		ModelRead{newInterval(startSecond + 4), "ledger-1", "study", number, true, hashWords(version.Weights)})
	record.FinalAttempts = append(record.FinalAttempts, AttemptRead{newInterval(200), Outcome{stateReleased, []uint64{roundUnits}, 3}, id})
	record.AuditLogs[0] = append(record.AuditLogs[0], AuditEntry{Subject: id.String(), State: stateCommitted},
		AuditEntry{Subject: id.String(), State: stateReleased})
}

// newValidRecord has a withdrawal at second 1, a transaction at 2, rounds at 10 and 20, and an
// expired attempt at 30.
func newValidRecord() *Record {
	reserved, committed := Outcome{stateReserved, []uint64{transactionUnits}, 0}, Outcome{stateCommitted, []uint64{transactionUnits}, 1}
	expiredID, enrolled := AttemptID{"study", 3, 1}, Patient{PriorUnits: priorUnits}
	record := &Record{
		Policies: []Policy{
			{Epsilon: 2000 + math.Log(0.5) - math.Log(2e-6), Delta: 1e-6, Order: 2, CapacityUnits: capacityUnits, CeilingShare: 1},
		},
		Patients: map[uint32]Patient{0: enrolled, 1: enrolled, 2: enrolled, withdrawnPatient: enrolled},
		Studies: map[string]Study{
			"study": {NoiseMultiplier: 2, SamplingRate: 1, MaxAllowanceShare: 0.1, LearningRate: 1, Period: time.Second},
		},
		Withdrawals: []Withdrawal{{newInterval(1), withdrawnPatient}},
		Transactions: []*Transaction{
			{
				Key:               "key",
				Named:             []uint32{0, 1, withdrawnPatient},
				Uncharged:         []uint32{1},
				ReserveMultiplier: 10,
				CommitMultiplier:  10,
				Final:             committed,
				Calls: []Call{
					{Interval: newInterval(2), Kind: callReserve, Outcome: reserved, Admitted: []uint32{0, 1}},
					{Interval: newInterval(3), Kind: callReserve, Outcome: reserved, Admitted: []uint32{0, 1}},
					{Interval: newInterval(4), Kind: callCommit, Outcome: committed},
					{Interval: newInterval(5), Kind: callReserve, Error: "stale", Reason: reasonStale},
					{Interval: newInterval(6), Kind: callConflict, Error: "conflict", Reason: reasonConflict},
				},
			},
		},
		BudgetReads:     []BudgetRead{newBudgetRead(15, 0, 1, transactionUnits), newBatchedRead(15, 1)},
		AttemptReads:    []AttemptRead{{newInterval(30), Outcome{State: stateReserved}, expiredID}},
		FinalAttempts:   []AttemptRead{{newInterval(200), Outcome{State: stateExpired}, expiredID}},
		Versions:        []Version{{Study: "study", Weights: make([]float32, parameterCount)}},
		Faults:          []Fault{{Interval: Interval{31 * time.Second, 80 * time.Second}}},
		Renewals:        []Renewal{{"ledger-1", 100, 200, 200}},
		AuditHeads:      []AuditHead{{0, 2, "1"}},
		AuditLogs:       [][]AuditEntry{{{Subject: "key", State: stateCommitted}, {Subject: expiredID.String(), State: stateExpired}}},
		AggregatorCrash: 100 * time.Second,
		HoldsEnded:      105 * time.Second,
		FinalBudgets: []BudgetRead{
			newBudgetRead(200, 0, 2, transactionUnits),
			newBudgetRead(200, 1, 2, 0),
			newBudgetRead(200, 2, 2, 0),
			newBudgetRead(200, withdrawnPatient, 0, 0),
		},
	}
	random := rand.New(rand.NewPCG(1, 1))
	addRound(record, random, 1)
	addRound(record, random, 2)
	record.ModelReads = append(record.ModelReads, ModelRead{newInterval(25), batchedSource, "study", 2, true, record.ModelReads[1].SHA256})
	linkAuditEntries(record)
	addFinalReads(record)
	return record
}

func linkAuditEntries(record *Record) {
	previous := ""
	for position := range record.AuditLogs[0] {
		entry := &record.AuditLogs[0][position]
		entry.PreviousSHA256, entry.SHA256 = previous, fmt.Sprint(position)
		previous = entry.SHA256
	}
}

func addLateAttemptRead(record *Record) {
	record.AttemptReads = append(record.AttemptReads, AttemptRead{newInterval(95), Outcome{State: stateReserved}, AttemptID{"study", 3, 1}})
}

// addMerge merges patient 1 into patient 0, with no effect on any amount.
func addMerge(record *Record, second time.Duration) *pomonav1.MergeSummary {
	record.Merges = []Merge{{Interval{second * time.Second, second * time.Second}, 0, 1}}
	record.FinalBudgets[0].Merge = &pomonav1.MergeSummary{TokenCount: 2}
	return record.FinalBudgets[0].Merge
}

func modifyStudy(record *Record, modify func(*Study)) {
	study := record.Studies["study"]
	modify(&study)
	record.Studies["study"] = study
}

type recordDefect struct {
	check, expectedMessage string
	modify                 func(*Record)
}

// defects, pythonDefects, featureDefects and sequenceDefects modify a valid record at least once for each message of each check.
var defects = []recordDefect{
	{"allowance", "has capacity", func(r *Record) { r.Policies[0].Epsilon -= 0.001 }},
	{"allowance", "above the capacity", func(r *Record) {
		r.Patients[1] = Patient{PriorUnits: capacityUnits - 2*roundUnits + 1}
	}},
	{"allowance", "do not add up", func(r *Record) { r.BudgetReads[0].Reserved++ }},
	{"exactly-once", "patient 1 ends", func(r *Record) { r.FinalBudgets[1] = newBudgetRead(200, 1, 3, 0) }},
	{"exactly-once", "patient 2 ends", func(r *Record) { r.FinalBudgets[2] = newBudgetRead(200, 2, 1, 0) }},
	{"remaining", "shows too much", func(r *Record) { r.BudgetReads[0].Remaining++ }},
	{"remaining", "shows too much", func(r *Record) { r.BudgetReads[0].Interval = newInterval(21) }},
	{"committed", "units for study", func(r *Record) { r.ModelReads[1].Interval = newInterval(14) }},
	{"committed", "units for study", func(r *Record) { r.BudgetReads[0].Interval = newInterval(11) }},
	{"committed", "units for (direct)", func(r *Record) { r.BudgetReads[0] = newBudgetRead(15, 0, 1, 0) }},
	{"committed", "rounds for study", func(r *Record) { r.BudgetReads[0].RoundCounts["study"]++ }},
	{"committed", "committed units", func(r *Record) { r.BudgetReads[1] = newBatchedRead(15, 0) }},
	{"committed", "committed units", func(r *Record) { r.BudgetReads[1] = newBatchedRead(15, 2) }},
	{"remaining", "shows too much", func(r *Record) { r.BudgetReads[1] = newBatchedRead(25, 1) }},
	{"committed", "units for study", func(r *Record) { r.BudgetReads[0] = markProvisional(newBudgetRead(15, 1, 0, 0), roundUnits-1) }},
	{"committed", "units for (direct)", func(r *Record) { r.BudgetReads[0] = markProvisional(newBudgetRead(15, 0, 0, 0), roundUnits) }},
	{"committed", "committed units", func(r *Record) { r.BudgetReads[1] = markProvisional(newBatchedRead(15, 0), roundUnits-1) }},
	{"read-instants", "at every instant", func(r *Record) {
		// Patient 1 is held from second 2.5, and refunded by the commit at second 4.
		r.BudgetReads[0] = newBudgetRead(3, 1, 0, 0)
	}},
	{"statements", "parts add up", func(r *Record) { r.BudgetReads[0].Spend["other"] = 1 }},
	{"withdrawal", "key admitted", func(r *Record) { r.Withdrawals[0].Patient = 0 }},
	{"withdrawal", "attempt 1 admitted", func(r *Record) { r.Withdrawals[0].Patient = 2 }},
	{"withdrawal", "contradicts", func(r *Record) { r.FinalBudgets[withdrawnPatient].Withdrawn = false }},
	{"withdrawal", "contradicts", func(r *Record) { r.BudgetReads[0].Withdrawn = true }},
	{"merges", "lacks the merge", func(r *Record) { r.Merges = []Merge{{newInterval(150), 0, 1}} }},
	{"merges", "duplicate 1 was charged", func(r *Record) { addMerge(r, 5) }},
	{"merges", "of the duplicate", func(r *Record) { addMerge(r, 150) }},
	{"merges", "of shared releases", func(r *Record) { addMerge(r, 150) }},
	{"merges", "shows too much", func(r *Record) { addMerge(r, 150) }},
	{"merges", "expected committed", func(r *Record) { addMerge(r, 150).SpendUnits++ }},
	{"merges", "precedes any merge", func(r *Record) { addMerge(r, 300) }},
	{"merges", "a withdrawal", func(r *Record) { addMerge(r, 5); r.Withdrawals[0].Patient = 1 }},
	{"merges", "beyond the capacity", func(r *Record) {
		addMerge(r, 5)
		r.Patients[1] = Patient{PriorUnits: capacityUnits}
	}},
	{"study-cap", "above its cap", func(r *Record) { modifyStudy(r, func(study *Study) { study.MaxAllowanceShare = 1e-4 }) }},
	{"transactions", "different request", func(r *Record) { r.Transactions[0].Calls[4].Error = "" }},
	{"transactions", "and ends as", func(r *Record) { r.Transactions[0].Final.State = stateExpired }},
	{"transactions", "and ends as", func(r *Record) { r.Transactions[0].Final = Outcome{} }},
	{"transactions", "a commit was refused", func(r *Record) {
		r.Transactions[0].Calls[4] = Call{Kind: callCommit, Error: "stale", Reason: reasonStale}
	}},
	{"transactions", "a reserve was refused", func(r *Record) { r.Transactions[0].Calls[4].Kind = callReserve }},
	{"transactions", "was decided by", func(r *Record) { r.Transactions[0].Calls[1].Interval = newInterval(7) }},
	{"transactions", "a release succeeded", func(r *Record) {
		r.Transactions[0].Calls[3] = Call{Kind: callRelease, Outcome: r.Transactions[0].Final}
	}},
	{"transactions", "without its admitted set", func(r *Record) {
		r.Transactions[0].Calls[3] = Call{Kind: callReserve, Outcome: r.Transactions[0].Final}
	}},
	{"transactions", "was decided by", func(r *Record) { r.Transactions[0].Calls[3].Interval = newInterval(1) }},
	{"transactions", "admitted both", func(r *Record) { r.Transactions[0].Calls[1].Admitted = nil }},
	{"transactions", "without a commit", func(r *Record) { r.Transactions[0].Calls = r.Transactions[0].Calls[:2] }},
	{"transactions", "charged_count", func(r *Record) { r.Transactions[0].Final.ChargedCount++ }},
	{"transactions", "did not name", func(r *Record) { r.Transactions[0].Named = []uint32{0} }},
	{"transactions", "who has enough budget", func(r *Record) { r.Transactions[0].Named = []uint32{0, 1, 2} }},
	{"costs", "key costs", func(r *Record) { r.Transactions[0].CommitMultiplier = 9.999999 }},
	{"costs", "key costs", func(r *Record) { r.Transactions[0].ReserveMultiplier = 10.000001 }},
	{"costs", "attempt 1 costs", func(r *Record) { r.Contributions[0].Sigma-- }},
	{"gate", "no charged round", func(r *Record) { r.FinalAttempts[2].State = stateExpired }},
	{"gate", "is lost", func(r *Record) { r.Versions = r.Versions[:2] }},
	{"gate", "differs", func(r *Record) { r.Versions[1].Weights[1]++ }},
	{"gate", "is stale", func(r *Record) { r.ModelReads[0].Interval = newInterval(25) }},
	{"rounds", "charged after round 2", func(r *Record) { r.FinalAttempts = append(r.FinalAttempts, r.FinalAttempts[2]) }},
	{"rounds", "known survivors", func(r *Record) { r.FinalAttempts[2].State = stateCommitted }},
	{"rounds", "in slot", func(r *Record) { r.Contributions[3].SlotUnixNano = 1 }},
	{"rounds", "charged_count", func(r *Record) { r.FinalAttempts[1].ChargedCount-- }},
	{"rounds", "at two clients", func(r *Record) { r.Contributions[1].Admitted = []uint32{0} }},
	{"rounds", "not in the ledger", func(r *Record) { r.FinalAttempts = r.FinalAttempts[:2] }},
	{"rounds", "and ends as", func(r *Record) { r.AttemptReads[0].State = stateCommitted }},
	{"sums", "no survivor", func(r *Record) { r.Versions[1].Survivors = r.Versions[1].Survivors[:2] }},
	{"sums", "not that of its survivors", func(r *Record) { r.Contributions[0].Noised[5]++ }},
	{"sums", "applied the gradient sum", func(r *Record) { r.Contributions[0].SampledCount = 50 }},
	{"masking", "no upload", func(r *Record) { r.Contributions[0].Uploads = nil }},
	{"masking", "almost unmasked", func(r *Record) { copy(r.Contributions[0].Uploads[0], r.Contributions[0].Encoded[:20]) }},
	{"masking", "repeated a mask", func(r *Record) {
		r.Contributions[3].Noised, r.Contributions[3].Uploads = r.Contributions[0].Noised, r.Contributions[0].Uploads
	}},
	{"noise", "has noise multiplier", func(r *Record) { modifyStudy(r, func(study *Study) { study.NoiseMultiplier = 3 }) }},
	{"noise", "declared variance", func(r *Record) {
		for _, contribution := range r.Contributions[:4] {
			contribution.Encoded = contribution.Noised
		}
	}},
	{"expiry", "holds remained", func(r *Record) { r.HoldsEnded = 161 * time.Second }},
	{"expiry", "RESERVED after", addLateAttemptRead},
	{"expiry", "key ends as", func(r *Record) { r.Transactions[0].Final.State = stateReserved }},
	{"expiry", "ends with reserved", func(r *Record) { r.FinalBudgets[0].Reserved = 1 }},
	{"audit", "breaks", func(r *Record) { r.AuditLogs[0][2].SHA256 = "other" }},
	{"audit", "does not continue", func(r *Record) { r.AuditHeads[0].RecordCount = 7 }},
	{"audit", "does not continue", func(r *Record) { r.AuditHeads[0].LastSHA256 = "other" }},
	{"audit", "key has 2 records", func(r *Record) { r.AuditLogs[0] = append(r.AuditLogs[0], r.AuditLogs[0][0]) }},
	{"audit", "has 0 records", func(r *Record) { r.AuditLogs[0] = r.AuditLogs[0][:5] }},
	{"renewal", "does not extend", func(r *Record) { r.Renewals[0].IssuedExpiry = 100 }},
	{"renewal", "not reloaded", func(r *Record) { r.Renewals[0].ServedExpiry = 100 }},
	{"secrecy", "ledger-1.log", func(r *Record) { r.TokenLeaks = []string{"ledger-1.log"} }},
	{"progress", "exited", func(r *Record) { r.Incidents = []string{"ledger-1 exited"} }},
	{"coverage", "no budget reads", func(r *Record) { r.BudgetReads = nil }},
	{"coverage", "no batched budget reads", func(r *Record) { r.BudgetReads = r.BudgetReads[:1] }},
	{"coverage", "no batched model reads", func(r *Record) { r.ModelReads = r.ModelReads[:2] }},
	{"coverage", "final budgets", func(r *Record) { r.FinalBudgets = r.FinalBudgets[1:] }},
}

func TestValidRecordsHaveNoViolation(t *testing.T) {
	for name, modify := range map[string]func(*Record){
		"unmodified":             func(*Record) {},
		"with Python rounds":     addPythonStudy,
		"with a merge":           addValidMerge,
		"with losses":            addLosses,
		"with sealed history":    addSealedHistory,
		"with a project":         addProject,
		"with statistics":        addStatistics,
		"with later prior spend": addPriorStatements,
		"a file repeats a token": func(r *Record) { r.Withdrawals = slices.Repeat(r.Withdrawals, 2) },
		"time without a majority does not count": func(r *Record) {
			addLateAttemptRead(r)
			r.Faults[0].MajorityAtRisk = true
		},
		"a provisional read shows a charge as reserved": func(r *Record) {
			r.BudgetReads[0] = markProvisional(newBudgetRead(15, 0, 0, 0), roundUnits+transactionUnits)
			r.BudgetReads[1] = markProvisional(newBatchedRead(15, 0), roundUnits)
		},
	} {
		record := newValidRecord()
		modify(record)
		addFinalReads(record)
		if violations := findViolations(analyzeRecord(record)); len(violations) > 0 {
			t.Errorf("%s: expected no violation, got %v", name, violations)
		}
	}
}

func TestEachCheckReportsItsDefects(t *testing.T) {
	isTested := map[string]bool{}
	for index, defect := range slices.Concat(pythonDefects, defects, featureDefects, sequenceDefects, readDefects, archiveDefects, studyDefects) {
		record := newValidRecord()
		if index < len(pythonDefects) {
			addPythonStudy(record)
			addFinalReads(record)
		}
		defect.modify(record)
		violations := findViolations(analyzeRecord(record))[defect.check]
		if !slices.ContainsFunc(violations, func(message string) bool { return strings.Contains(message, defect.expectedMessage) }) {
			t.Errorf("defect %d: check %s reported %q, expected %q", index, defect.check, violations, defect.expectedMessage)
		}
		isTested[defect.check] = true
	}
	for _, entry := range checks {
		if !isTested[entry.name] {
			t.Errorf("check %s has no defect", entry.name)
		}
	}
}

func TestSampledCostMatchesClosedFormAtOrderThree(t *testing.T) {
	const q, z = 0.25, 2.0
	moment := (1-q)*(1-q)*(1-q) + 3*q*(1-q)*(1-q) + 3*q*q*(1-q)*math.Exp(1/(z*z)) + q*q*q*math.Exp(3/(z*z))
	if actual, expected := computeCostUnits(3, z, q), unitsPerRenyi*math.Log(moment)/2; math.Abs(actual/expected-1) > 1e-12 {
		t.Errorf("cost is %g, expected %g", actual, expected)
	}
}

func TestContainsTokenFindsEachEncoding(t *testing.T) {
	token := client.Token{0xfb, 0xff, 0xab, 4, 5, 6, 7, 8, 9, 10, 11, 12}
	tokens, encoded := map[uint32]client.Token{0: token}, hex.EncodeToString(token[:])
	for _, text := range []string{string(token[:]), encoded, strings.ToUpper(encoded), base64.StdEncoding.EncodeToString(token[:]), base64.URLEncoding.EncodeToString(token[:])} {
		if !containsToken("token="+text+"\n", tokens) {
			t.Errorf("the token was not found in %q", text)
		}
	}
	if containsToken("stage finished", tokens) {
		t.Error("a token was found in a text without one")
	}
}
