package main

import (
	"testing"
	"time"
)

// addSequence leaves patient 10 exactly two costs, and patient 11 one unit less. Patient 12 withdraws.
func addSequence(record *Record) []*Step {
	const cost = 100
	patients, reserved := []uint32{10, 11, 12}, Outcome{stateReserved, []uint64{cost}, 0}
	steps := []*Step{
		0: {Kind: stepPriorSpend, Patients: patients, Units: []uint64{capacityUnits - 2*cost, capacityUnits - 2*cost + 1, 5}},
		1: {Kind: stepPriorSpend, Hospital: 1, Patients: []uint32{12}, Units: []uint64{5}},
		2: {Kind: stepPriorSpend, Hospital: 1, Patients: []uint32{12}, Units: []uint64{5}},
		3: {Kind: stepReserve, Key: "first", Outcome: reserved, Patients: patients, Admitted: patients},
		4: {Kind: stepEnd, Key: "first", Outcome: Outcome{stateCommitted, []uint64{cost}, 2}, Patients: []uint32{12}},
		5: {Kind: stepWithdraw, Patients: []uint32{12}},
		6: {Kind: stepReserve, Key: "second", Outcome: reserved, Patients: patients, Admitted: []uint32{10}},
		7: {Kind: stepRead, Patients: patients, Units: []uint64{0, cost - 1, capacityUnits - 10}},
		8: {Kind: stepEnd, Key: "second", Outcome: Outcome{State: stateAborted}},
		9: {Kind: stepRead, Patients: patients, Units: []uint64{cost, cost - 1, capacityUnits - 10}},
	}
	for index, step := range steps {
		step.End = time.Duration(index) * time.Second
	}
	record.Sequences = []*Sequence{{"sequence", map[uint32]uint32{10: 0, 11: 0, 12: 0}, steps}}
	return steps
}

var sequenceDefects = []recordDefect{
	{"sequences", "admitted patient 11", func(r *Record) { addSequence(r)[6].Admitted = []uint32{10, 11} }},
	{"sequences", "denied patient 10", func(r *Record) { addSequence(r)[6].Admitted = nil }},
	{"sequences", "after the withdrawal", func(r *Record) { addSequence(r)[6].Admitted = []uint32{10, 12} }},
	{"sequences", "did not name", func(r *Record) { addSequence(r)[6].Admitted = []uint32{10, 13} }},
	{"sequences", "charged_count", func(r *Record) { addSequence(r)[4].ChargedCount++ }},
	{"sequences", "patient 10 has remaining_units 1,", func(r *Record) { addSequence(r)[7].Units[0]++ }},
	{"sequences", "patient 10 has remaining_units 99", func(r *Record) { addSequence(r)[9].Units[0]-- }},
	{"sequences", "patient 12 has", func(r *Record) { addSequence(r)[9].Units[2] += 5 }}, // equal values counted once
	{"sequences", "patient 12 has", func(r *Record) { addSequence(r)[9].Units[2] -= 5 }}, // a repeat counted twice
	{"sequences", "patient 10 has remaining_units 0", func(r *Record) {
		steps := addSequence(r)
		steps[8].State, steps[9].Units[0] = stateExpired, 0
	}},
	{"refusals", "was accepted", func(r *Record) { r.Refusals = []Refusal{{Call: "call"}} }},
	{"refusals", "undocumented error", func(r *Record) { r.Refusals = []Refusal{{Call: "call", Error: "timeout"}} }},
}

func TestValidSequencesHaveNoViolation(t *testing.T) {
	for name, modify := range map[string]func([]*Step){
		"unmodified":                 func([]*Step) {},
		"expiry after a read":        func(steps []*Step) { steps[8].State = stateExpired },
		"expiry before a read":       func(steps []*Step) { steps[8].State, steps[7].Units = stateExpired, steps[9].Units },
		"a hold on an omitted shard": func(steps []*Step) { steps[6].Admitted, steps[6].UnavailableShards = nil, []uint32{0} },
	} {
		record := newValidRecord()
		modify(addSequence(record))
		if violations := findViolations(analyzeRecord(record)); len(violations) > 0 {
			t.Errorf("%s: expected no violation, got %v", name, violations)
		}
	}
}
