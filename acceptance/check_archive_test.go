package main

import (
	"slices"
	"time"
)

// modifyAfter applies modify to a record that prepare has extended.
func modifyAfter(prepare, modify func(*Record)) func(*Record) {
	return func(record *Record) {
		prepare(record)
		modify(record)
	}
}

// addLosses has one restore. It charges patient 0 for a commit and an unanswered call, and the study's patient for a round.
func addLosses(record *Record) {
	policy := record.Policies[0]
	callUnits, shareUnits := uint64(computeCostUnits(policy.Order, 1, 1)), policy.CapacityUnits/1000
	losses := Losses{
		Count: 1, Calls: []LossCall{{0, 1, true}, {0, 1, false}},
		Versions: []ModelRead{{Version: 1, SHA256: "first"}, {Version: 1, SHA256: "first"}, {Version: 3, SHA256: "third"}},
		Charges:  []AttemptRead{{Outcome: Outcome{stateReleased, []uint64{roundUnits}, lossPatientCount}}},
	}
	for index := range uint32(lossPatientCount + 1) {
		losses.Patients = append(losses.Patients, LossPatient{
			Index: index, PriorUnits: 7, IsWithdrawn: true,
			Final: FinalBudget{Index: index, Prior: 7, Direct: shareUnits, Restores: shareUnits, IsKnown: true, IsWithdrawn: true},
		})
	}
	losses.Patients[0].Final.Direct += 2 * callUnits
	losses.Patients[lossPatientCount].Final.Training = roundUnits
	record.Losses = losses
}

func addSealedHistory(record *Record) {
	addFinalReads(record)
	record.SealedHistory = SealedHistory{
		AuditLogs:     [][]AuditEntry{append(slices.Clone(record.AuditLogs[0]), AuditEntry{Subject: "later"})},
		AccessRecords: slices.Clone(record.AccessRecords),
		Outcomes:      map[string]Outcome{"key": record.Transactions[0].Final},
	}
}

var archiveDefects = []recordDefect{
	{"losses", "enrollment or withdrawal", modifyAfter(addLosses, func(r *Record) { r.Losses.Patients[1].Final.IsKnown = false })},
	{"losses", "enrollment or withdrawal", modifyAfter(addLosses, func(r *Record) { r.Losses.Patients[1].Final.Index++ })},
	{"losses", "enrollment or withdrawal", modifyAfter(addLosses, func(r *Record) { r.Losses.Patients[1].Final.Prior-- })},
	{"losses", "enrollment or withdrawal", modifyAfter(addLosses, func(r *Record) { r.Losses.Patients[1].Final.IsWithdrawn = false })},
	{"losses", "understated", modifyAfter(addLosses, func(r *Record) { r.Losses.Calls = append(r.Losses.Calls, LossCall{1, 0.01, true}) })},
	{"losses", "understated", modifyAfter(addLosses, func(r *Record) { r.Losses.Patients[lossPatientCount].Final.Training-- })},
	{"losses", "overstated", modifyAfter(addLosses, func(r *Record) { r.Losses.Count = 0 })},
	{"losses", "overstated", modifyAfter(addLosses, func(r *Record) { r.Losses.Calls = r.Losses.Calls[:1] })},
	{"losses", "names two models", modifyAfter(addLosses, func(r *Record) { r.Losses.Versions[2].Version = 1 })},
	{"losses", "stop of study", func(r *Record) { r.Losses.LostStops = []string{"study"} }},
	{"archive", "outlasted", func(r *Record) { r.ArchiveOutages = []ArchiveOutage{{Interval{0, 61 * time.Second}, true}} }},
	{"archive", "did not report", func(r *Record) { r.ArchiveOutages = []ArchiveOutage{{}} }},
	{"history", "no longer starts", modifyAfter(addSealedHistory, func(r *Record) { r.SealedHistory.AuditLogs[0][0].SHA256 = "other" })},
	{"history", "no longer starts", modifyAfter(addSealedHistory, func(r *Record) { r.SealedHistory.AuditLogs[0] = nil })},
	{"history", "lost or changed", modifyAfter(addSealedHistory, func(r *Record) { r.SealedHistory.AccessRecords[0].Uncharged = nil })},
	{"history", "lost or changed", modifyAfter(addSealedHistory, func(r *Record) { r.AccessRecords = append(r.AccessRecords, r.AccessRecords[1]) })},
	{"history", "reads as", modifyAfter(addSealedHistory, func(r *Record) { r.SealedHistory.Outcomes["key"] = Outcome{} })},
}
