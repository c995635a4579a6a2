package main

import (
	"maps"
	"slices"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// addFinalReads replaces the listed budgets, access log, accounts and restore by those that match the record.
func addFinalReads(record *Record) {
	record.ClusterVersions, record.ListedBudgets = []uint32{5, 5}, map[uint32]ListedBudget{}
	record.AccessRecords, record.AccountRows = nil, nil
	const hospital, auditor = "hospital/hospital-0/admin", "auditor/auditor"
	addAccess := func(kind pomonav1.AccessKind, actor string, patients ...uint32) {
		added := AccessRecord{Kind: kind, Actor: actor, TimeUnixMilli: 1, Patients: patients}
		record.AccessRecords = append(record.AccessRecords, added)
	}
	addAccess(accessTransaction, hospital, 0, 1)
	first := &record.AccessRecords[0]
	first.Key, first.State, first.Uncharged = "key", stateCommitted, []uint32{1}
	addAccess(accessWithdrawal, hospital, withdrawnPatient)
	for range hospitalCount + len(record.PriorStatements) {
		addAccess(accessEnrollment, hospital, slices.Sorted(slices.Values(record.listTrackedPatients()))...)
	}
	for _, read := range slices.Concat(record.BudgetReads[:1], record.FinalBudgets) {
		addAccess(accessStatement, auditor, read.Patient)
		record.ListedBudgets[read.Patient] = ListedBudget{Remaining: read.Remaining}
	}
	for _, merge := range record.Merges {
		addAccess(accessMerge, "operator/admin", merge.Kept, merge.Duplicate)
		record.ListedBudgets[merge.Duplicate] = ListedBudget{}
	}
	for id, units := range analyzeRecord(record).sumHospitalCharges() {
		row := AccountRow{id.hospital, "consistent", id.patient, units, units, units}
		record.AccountRows = append(record.AccountRows, row)
	}
	record.Restore = Restore{Budgets: maps.Clone(record.ListedBudgets), Admitted: []uint32{0}}
	record.Transactions[0].Restored = record.Transactions[0].Final
}

// addValidMerge merges patient 1 into patient 0 at second 150, after the two rounds that included both.
func addValidMerge(record *Record) {
	const spendUnits, overlapUnits = priorUnits + 2*roundUnits, 4 * roundUnits
	record.Merges = []Merge{{newInterval(150), 0, 1}}
	for patient := range uint32(2) {
		read := newBudgetRead(200, patient, 2, transactionUnits)
		raisePrior(&read, spendUnits+overlapUnits)
		read.Merge = &pomonav1.MergeSummary{
			TokenCount: 2, Duplicate: patient == 1, SpendUnits: spendUnits, OverlapUnits: overlapUnits,
		}
		record.FinalBudgets[patient] = read
	}
	addFinalReads(record)
}

func raisePrior(read *BudgetRead, units uint64) {
	read.Prior, read.Committed, read.Remaining = read.Prior+units, read.Committed+units, read.Remaining-units
}

// addPriorStatements states 100 units of patient 2 at two hospitals, and then 30 at a third.
func addPriorStatements(record *Record) {
	record.PriorStatements = []PriorStatement{
		{newInterval(40), 2, 0, 100}, {newInterval(41), 2, 1, 100}, {newInterval(42), 2, 2, 30},
	}
	raisePrior(&record.FinalBudgets[2], 230)
}

func modifyAfterMerge(modify func(*Record)) func(*Record) {
	return func(record *Record) {
		addValidMerge(record)
		modify(record)
	}
}

func addLateReservation(record *Record, named, admitted []uint32) {
	call := Call{Interval: newInterval(160), Kind: callReserve, Outcome: Outcome{State: stateReserved}, Admitted: admitted}
	record.Transactions = append(record.Transactions, &Transaction{
		Key: "late", Named: named, ReserveMultiplier: 10, Calls: []Call{call}, Final: Outcome{State: stateExpired},
	})
}

func deleteAccessRecord(kind pomonav1.AccessKind) func(*Record) {
	return func(record *Record) {
		index := slices.IndexFunc(record.AccessRecords, func(access AccessRecord) bool { return access.Kind == kind })
		record.AccessRecords = slices.Delete(record.AccessRecords, index, index+1)
	}
}

func summarizeFirstRound(record *Record) *LargeVersion {
	version := &record.Versions[1]
	version.Large = &LargeVersion{WeightsSHA256: hashWords(version.Weights), SurvivorSumSHA256: version.SumSHA256}
	return version.Large
}

var featureDefects = []recordDefect{
	{"statements", "parts add up", modifyAfterMerge(func(r *Record) { r.FinalBudgets[1].Prior++ })},
	{"committed", "rounds for study", modifyAfterMerge(func(r *Record) { r.FinalBudgets[1].RoundCounts["study"]++ })},
	{"withdrawal", "contradicts", modifyAfterMerge(func(r *Record) { r.FinalBudgets[0].Withdrawn = true })},
	{"withdrawal", "late admitted patient 0", modifyAfterMerge(func(r *Record) {
		r.Withdrawals = append(r.Withdrawals, Withdrawal{newInterval(155), 1})
		addLateReservation(r, []uint32{0}, []uint32{0})
	})},
	{"transactions", "late denied", modifyAfterMerge(func(r *Record) { addLateReservation(r, []uint32{0}, nil) })},
	{"merges", "late admitted", modifyAfterMerge(func(r *Record) { addLateReservation(r, []uint32{1}, []uint32{1}) })},
	{"merges", "during its merge", modifyAfterMerge(func(r *Record) { r.FinalBudgets[0].Merge.Pending = true })},
	{"merges", "of at most", modifyAfterMerge(func(r *Record) { r.FinalBudgets[0].Merge.OverlapUnits++ })},
	{"merges", "of at most", modifyAfterMerge(func(r *Record) { r.FinalBudgets[0].Merge.OverlapUnbounded = true })},
	{"merges", "withheld", modifyAfterMerge(func(r *Record) { r.FinalBudgets[0].Merge.WithheldUnits = roundUnits })},
	{"merges", "does not describe", modifyAfterMerge(func(r *Record) { r.FinalBudgets[1].Merge.Duplicate = false })},
	{"remaining", "shows too much", modifyAfterMerge(func(r *Record) {
		r.FinalBudgets[1].Interval, r.FinalBudgets[1].Remaining = newInterval(150), capacityUnits
	})},
	{"exactly-once", "1 is listed", modifyAfterMerge(func(r *Record) { r.ListedBudgets[1] = r.ListedBudgets[0] })},
	{"exactly-once", "2 is listed", func(r *Record) {
		r.Patients[2] = Patient{PriorUnits: priorUnits, Bulk: true}
		r.ListedBudgets[2] = ListedBudget{Remaining: r.ListedBudgets[2].Remaining + roundUnits}
	}},
	{"exactly-once", "patient 2 ends", func(r *Record) { addPriorStatements(r); r.PriorStatements[2].Units = 100 }},
	{"remaining", "shows too much", func(r *Record) { r.PriorStatements = []PriorStatement{{newInterval(40), 2, 0, 1}} }},
	{"statements", "both an excess", func(r *Record) { r.FinalBudgets[0].Excess = 1 }},
	{"prior-spend", "above the capacity", func(r *Record) {
		r.PriorStatements = []PriorStatement{{newInterval(16), 2, 0, capacityUnits - 2*roundUnits - priorUnits + 1}}
	}},
	{"ceilings", "times the ceiling", func(r *Record) { r.Policies[0].CeilingShare = 4.9e-6 }},
	{"study-cap", "above its cap", func(r *Record) { r.Policies[0].CeilingShare = 1e-4 }},
	{"transactions", "stale before the commit", func(r *Record) { r.Transactions[0].Calls[3].Interval = newInterval(3) }},
	{"committed", "units for ", func(r *Record) { r.BudgetReads[0].Unnamed = true }},
	{"gate", "differs", func(r *Record) { summarizeFirstRound(r).WeightsSHA256 = "other" }},
	{"sums", "not that of its survivors", func(r *Record) { summarizeFirstRound(r).SurvivorSumSHA256 = "other" }},
	{"sums", "without a gradient", func(r *Record) { summarizeFirstRound(r).MaxStep = 30 }},
	{"noisy-rounds", "does not repeat", func(r *Record) { r.Versions[1].Study = noisyStudy }},
	{"noisy-rounds", "only 0 resumptions", func(r *Record) { r.Versions[2].Study = noisyStudy }},
	{"access-log", "ENROLLMENT", deleteAccessRecord(accessEnrollment)},
	{"access-log", "WITHDRAWAL", deleteAccessRecord(accessWithdrawal)},
	{"access-log", "WITHDRAWAL", func(r *Record) {
		r.Withdrawals = append(r.Withdrawals, Withdrawal{newInterval(2), withdrawnPatient})
	}},
	{"access-log", "STATEMENT_READ", deleteAccessRecord(accessStatement)},
	{"access-log", "MERGE", modifyAfterMerge(deleteAccessRecord(accessMerge))},
	{"access-log", "key has 0 records", deleteAccessRecord(accessTransaction)},
	{"access-log", "key has 2 records", func(r *Record) { r.AccessRecords = append(r.AccessRecords, r.AccessRecords[0]) }},
	{"access-log", "and the time 0", func(r *Record) { r.AccessRecords[1].TimeUnixMilli = 0 }},
	{"access-log", "is recorded as", func(r *Record) { r.AccessRecords[0].State = stateOpen }},
	{"access-log", "is recorded as", func(r *Record) { r.Transactions[0].Hospital = 1 }},
	{"access-log", "with the patients", func(r *Record) { r.AccessRecords[0].Patients = r.Transactions[0].Named }},
	{"access-log", "with the uncharged", func(r *Record) { r.AccessRecords[0].Uncharged = nil }},
	{"auditor-only", "denied permission", func(r *Record) { r.RestrictedCalls = map[string]pomonav1.ErrorReason{"a": 0} }},
	{"auditor-only", "shows a hospital", func(r *Record) { r.BudgetReads[0].Unnamed = true }},
	{"accounts", "does not bound", func(r *Record) { r.AccountRows[0].MaxUnits = 2*roundUnits - 1 }},
	{"accounts", "does not bound", func(r *Record) { r.AccountRows[0].MinUnits = 2*roundUnits + 1 }},
	{"accounts", "not consistent", func(r *Record) { r.AccountRows[0].Status = "undercharged" }},
	{"accounts", "has no row", func(r *Record) { r.AccountRows = r.AccountRows[1:] }},
	{"restore", "lacks patient 1", func(r *Record) { delete(r.Restore.Budgets, 1) }},
	{"restore", "of patient 0", func(r *Record) { r.Restore.Budgets[0] = r.Restore.Budgets[1] }},
	{"restore", "lacks patient 2", func(r *Record) { r.Patients[2] = Patient{Late: true}; delete(r.Restore.Budgets, 2) }},
	{"restore", "of patient 1", func(r *Record) { r.Restore.Budgets[1] = ListedBudget{} }},
	{"restore", "admitted patient 3", func(r *Record) { r.Restore.Admitted = []uint32{withdrawnPatient} }},
	{"restore", "admitted patient 1", modifyAfterMerge(func(r *Record) { r.Restore.Admitted = []uint32{1} })},
	{"restore", "after the restore", func(r *Record) { r.Transactions[0].Restored = Outcome{} }},
	{"version", "[5 4 5]", func(r *Record) { r.ClusterVersions = []uint32{5, 4, 5} }},
	{"version", "[2]", func(r *Record) { r.ClusterVersions = []uint32{2} }},
	{"coverage", "no merges", func(r *Record) { r.Studies[largeCohortStudy] = Study{} }},
}

func TestSummarizeVersionCoversEveryCoordinateOfTheSurvivors(t *testing.T) {
	const weightCount = 2 * parameterCount
	model := largeModel{vectors: map[vectorID][]uint32{}, previousWeights: make([]float32, weightCount)}
	for name, word := range map[string]uint32{"first": 1, "second": 2, "dropout": 4} {
		model.storeVector(vectorID{1, name}, slices.Repeat([]uint32{word}, weightCount+1))
	}
	version := Version{Version: 1, Weights: make([]float32, weightCount), Survivors: []string{"first", "second"}}
	version.Weights[weightCount-1] = -5
	expected := LargeVersion{hashWords(version.Weights), hashWords(slices.Repeat([]uint32{3}, weightCount+1)), 5}
	if model.summarizeVersion(&version); *version.Large != expected {
		t.Errorf("the summary is %+v, expected %+v", *version.Large, expected)
	}
}
