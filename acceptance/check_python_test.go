package main

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const pythonRoundUnits = 125_000_000_000_000 // order 2 at the multiplier 2·√2

// addPythonStudy adds released rounds at seconds 40 and 50, in which client i has patient i, and a
// revocation after them. Client 0 first trains round 1 in an attempt that fails, with two patients.
func addPythonStudy(record *Record) {
	random, weights := rand.New(rand.NewPCG(2, 2)), make([]float32, parameterCount)
	record.Studies[pythonStudy] = Study{NoiseMultiplier: 2, SamplingRate: 1, MaxAllowanceShare: 1, LearningRate: 1}
	record.Versions = append(record.Versions, Version{Study: pythonStudy, Weights: weights})
	record.PythonAttempts = []*PythonAttempt{{newInterval(38), formatDaemonClient(0), hashWords(weights), 0, []uint32{0, 1}}}
	record.Revocations = []Revocation{{Interval{60 * time.Second, 70 * time.Second}, formatDaemonClient(0)}}
	record.UsedRoundCounts = map[string]int{formatDaemonClient(0): 2}
	for number := uint64(1); number <= 2; number++ {
		id, startSecond := AttemptID{pythonStudy, number, 2}, 30+10*int(number)
		version := Version{Study: pythonStudy, Version: number, Weights: slices.Clone(weights)}
		for index := range weights {
			version.Weights[index] += float32(2 * math.Sqrt(3) * random.NormFloat64())
		}
		for index := range 3 {
			record.PythonAttempts = append(record.PythonAttempts,
				&PythonAttempt{newInterval(startSecond), formatDaemonClient(index), hashWords(weights), index, []uint32{uint32(index)}})
			version.Survivors = append(version.Survivors, formatDaemonClient(index))
			version.Weights[index]--
			final := &record.FinalBudgets[index]
			final.Committed, final.Remaining = final.Committed+pythonRoundUnits, final.Remaining-pythonRoundUnits
			final.Spend[pythonStudy], final.RoundCounts[pythonStudy] = number*pythonRoundUnits, number
		}
		weights = version.Weights
		record.Versions = append(record.Versions, version)
		record.ModelReads = append(record.ModelReads,
			ModelRead{newInterval(startSecond + 4), "ledger-1", pythonStudy, number, true, hashWords(weights)})
		record.FinalAttempts = append(record.FinalAttempts,
			AttemptRead{newInterval(200), Outcome{stateReleased, []uint64{pythonRoundUnits}, 3}, id})
		record.AuditLogs[0] = append(record.AuditLogs[0], AuditEntry{Subject: id.String(), State: stateCommitted},
			AuditEntry{Subject: id.String(), State: stateReleased})
	}
	linkAuditEntries(record)
}

// pythonDefects modify a valid record after addPythonStudy. Versions[5] and FinalAttempts[4] are round 2.
var pythonDefects = []recordDefect{
	{"python", "no released version", func(r *Record) { r.PythonAttempts[0].WeightsSHA256 = "other" }},
	{"python", "of whom 2 trained", func(r *Record) { r.PythonAttempts = r.PythonAttempts[:6] }},
	// The remaining attempt with patients is the one that failed.
	{"python", "agent-0 has patients in no charged round", func(r *Record) {
		r.PythonAttempts[1].Patients, r.PythonAttempts[4].Patients = nil, nil
	}},
	{"python", "agent-3 has patients in no charged round", func(r *Record) { r.UsedRoundCounts[formatDaemonClient(3)] = 0 }},
	{"python", "costs", func(r *Record) { r.FinalAttempts[4].CostUnits[0] -= pythonRoundUnits / 1000 }},
	{"python", "applied the gradient sum", func(r *Record) { r.Versions[5].Weights[1] -= 50 }},
	{"python", "required variance", func(r *Record) {
		r.Studies[pythonStudy] = Study{NoiseMultiplier: 2, SamplingRate: 1, MaxAllowanceShare: 1, LearningRate: 4}
	}},
	{"approvals", "used_round_count 1", func(r *Record) { r.UsedRoundCounts[formatDaemonClient(0)] = 1 }},
	{"approvals", "used_round_count 4", func(r *Record) { r.UsedRoundCounts[formatDaemonClient(0)] = 4 }},
	{"approvals", "was revoked", func(r *Record) { r.Revocations[0].Start = 49 * time.Second }},
	{"exactly-once", "patient 2 ends", func(r *Record) { r.Versions[5].Survivors = r.Versions[5].Survivors[:2] }},
	{"rounds", "charged_count", func(r *Record) { r.PythonAttempts[6].Patients = nil }},
	{"rounds", "at two clients", func(r *Record) { r.PythonAttempts[6].Patients = []uint32{0} }},
	{"remaining", "shows too much", func(r *Record) { r.BudgetReads[0] = newBudgetRead(41, 1, 2, 0) }},
	{"withdrawal", "python round 2 attempt 2 admitted", func(r *Record) { r.Withdrawals[0] = Withdrawal{newInterval(39), 2} }},
	{"coverage", "no charged Python rounds", func(r *Record) { r.FinalAttempts = r.FinalAttempts[:3] }},
}
