package main

import (
	"fmt"
	"slices"
)

func newProjectRead(record *Record, second int, grantCount float64) ProjectRead {
	capacity := float64(record.Policies[0].CapacityUnits)
	granted := uint64(grantCount * grantShare * capacity)
	return ProjectRead{Interval: newInterval(second), Granted: granted, Remaining: uint64(projectShare*capacity) - granted}
}

// addProject fills the project, refuses a study, and stops the first one, whose grant returns later.
func addProject(record *Record) {
	for index := range maxGrantCount + 1 {
		isRefused := index == maxGrantCount
		record.ProjectStudies = append(record.ProjectStudies, &ProjectStudy{
			Name: fmt.Sprint("study-", index), Create: newInterval(index), Stop: Interval{never, never}, IsRefused: isRefused, Exists: !isRefused,
		})
	}
	record.ProjectStudies[0].Stop = newInterval(10)
	record.ProjectReads = []ProjectRead{newProjectRead(record, 11, maxGrantCount), newProjectRead(record, 20, maxGrantCount-1)}
	record.ProjectReads[1].IsSettled = true
}

// addStatistics has one round, over a selected patient, one who is too young, and one who has withdrawn.
func addStatistics(record *Record) {
	units := uint64(computeCostUnits(record.Policies[0].Order, statisticsMultiplier, 1))
	record.Statistics = Statistics{
		Patients: []TablePatient{{70, false, units}, {50, false, units}, {90, true, 0}},
		Attempts: []AttemptRead{{Outcome: Outcome{State: stateAborted}}, {Outcome: Outcome{stateReleased, []uint64{units}, 2}}},
		Figures:  []Figure{{1, "patient_count", 1.1, 1, 1.2}, {1, "mean", 71, 69, 73}},
	}
}

var studyDefects = []recordDefect{
	{"projects", "expected at most", modifyAfter(addProject, func(r *Record) { r.ProjectStudies[maxGrantCount].IsRefused = false })},
	{"projects", "contradicts", modifyAfter(addProject, func(r *Record) { r.ProjectStudies[maxGrantCount].Exists = true })},
	{"projects", "contradicts", modifyAfter(addProject, func(r *Record) { r.ProjectStudies[1].Exists = false })},
	{"projects", "do not add up", modifyAfter(addProject, func(r *Record) { r.ProjectReads[0].Remaining *= 2 })},
	{"projects", "do not add up", modifyAfter(addProject, func(r *Record) { r.ProjectReads[0].Spent = 1 })},
	{"projects", "+1.00 grants", modifyAfter(addProject, func(r *Record) { r.ProjectReads[0].IsSettled = true })},
	{"projects", "-1.00 grants", modifyAfter(addProject, func(r *Record) { r.ProjectReads[0] = newProjectRead(r, 5, maxGrantCount-1) })},
	{"bundles", "ledger-1 did not", modifyAfter(addProject, func(r *Record) { r.ProjectStudies[0].WrongBundleSources = []string{"ledger-1"} })},
	{"statistics", "times the cost", modifyAfter(addStatistics, func(r *Record) { r.Statistics.Attempts[1].CostUnits[0] /= 2 })},
	{"statistics", "patient 1 of", modifyAfter(addStatistics, func(r *Record) { r.Statistics.Patients[1].Committed = 0 })},
	{"statistics", "patient 2 of", modifyAfter(addStatistics, func(r *Record) { r.Statistics.Patients[2].Committed = 1 })},
	{"statistics", "exact value 1", modifyAfter(addStatistics, func(r *Record) { r.Statistics.Figures[0].Value = 2 })},
	{"statistics", "exact value 70", modifyAfter(addStatistics, func(r *Record) { r.Statistics.Figures[1].Value = 80 })},
	{"statistics", "counts deviate", modifyAfter(addStatistics, func(r *Record) { r.Statistics.Figures = slices.Repeat(r.Statistics.Figures, 20) })},
}
