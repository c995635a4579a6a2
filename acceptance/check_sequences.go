package main

import (
	"slices"
	"time"
)

// Sequence is the calls of one client, in order and without overlap, on patients whom no other client names. Each
// admission and balance therefore has one correct value.
type Sequence struct {
	Name      string
	PolicyIDs map[uint32]uint32 // by patient
	Steps     []*Step
}

// The kinds of Step, with the meaning of its Patients and Units.
const (
	stepPriorSpend = "prior spend" // Hospital stated Units for Patients.
	stepReserve    = "reserve"     // Patients were named. State is zero if the transaction expired without a reply.
	stepEnd        = "end"         // Patients were left out of the commit.
	stepWithdraw   = "withdraw"
	stepRead       = "read" // Units are the remaining_units of Patients.
)

// Step is one call of a Sequence, with its definite reply.
type Step struct {
	Outcome
	Kind, Key                             string
	End                                   time.Duration
	Hospital                              int
	Multiplier                            float64
	Patients, Admitted, UnavailableShards []uint32
	Units                                 []uint64
}

func (step *Step) isAdmitted(patient uint32) bool {
	_, found := slices.BinarySearch(step.Admitted, patient)
	return found
}

// possibleHold is a hold that may or may not exist until deadline: one that expired, or one on a shard that was left out.
type possibleHold struct {
	units    uint64
	deadline time.Duration
}

// expectedBudget is one patient's state, computed from the steps.
type expectedBudget struct {
	capacityUnits uint64
	usedUnits     uint64                    // charged or held
	priorUnits    [hospitalCount + 1]uint64 // the last is the operator's
	possibleHolds []possibleHold
	isWithdrawn   bool
}

// computeRemaining returns equal bounds unless the patient has a possibleHold at the time now.
func (budget *expectedBudget) computeRemaining(now time.Duration) (minUnits, maxUnits uint64) {
	maxUnits = budget.capacityUnits - min(budget.capacityUnits, budget.usedUnits)
	for _, units := range budget.priorUnits {
		maxUnits -= min(maxUnits, units)
	}
	minUnits = maxUnits
	for _, hold := range budget.possibleHolds {
		if now < hold.deadline {
			minUnits -= min(minUnits, hold.units)
		}
	}
	return minUnits, maxUnits
}

// sequenceCounts counts the patients of all reservations. A possibleHold permits either answer for an ambiguous one.
type sequenceCounts struct{ admitted, exhausted, withinOneUnit, ambiguous int }

// checkSequences requires that a reservation admits exactly the patients who have consent and enough allowance, and that
// each balance is exact.
func checkSequences(analysis *analysis, report reporter) { analysis.replaySequences(report) }

func (analysis *analysis) replaySequences(report reporter) (counts sequenceCounts) {
	for _, sequence := range analysis.Sequences {
		replay := sequenceReplay{Sequence: sequence, budgets: map[uint32]*expectedBudget{}, counts: &counts, report: report}
		for patient, policyID := range sequence.PolicyIDs {
			replay.budgets[patient] = &expectedBudget{capacityUnits: analysis.Policies[policyID].CapacityUnits}
		}
		for _, step := range sequence.Steps {
			replay.applyStep(step)
			replay.now = step.End
		}
	}
	return counts
}

type sequenceReplay struct {
	*Sequence
	budgets map[uint32]*expectedBudget
	now     time.Duration // the end of the previous step
	counts  *sequenceCounts
	report  reporter
}

// findStep returns a zero Step if the sequence was interrupted before that one.
func (sequence *Sequence) findStep(kind, key string) *Step {
	if index := slices.IndexFunc(sequence.Steps, func(step *Step) bool { return step.Kind == kind && step.Key == key }); index >= 0 {
		return sequence.Steps[index]
	}
	return &Step{}
}

func (replay *sequenceReplay) applyStep(step *Step) {
	switch step.Kind {
	case stepReserve:
		replay.applyReservation(step, replay.findStep(stepEnd, step.Key))
	case stepEnd:
		replay.applyEnd(replay.findStep(stepReserve, step.Key), step)
	case stepWithdraw:
		replay.budgets[step.Patients[0]].isWithdrawn = true
	case stepPriorSpend:
		for position, patient := range step.Patients {
			statedUnits := &replay.budgets[patient].priorUnits[step.Hospital]
			*statedUnits = max(*statedUnits, step.Units[position])
		}
	case stepRead:
		for position, patient := range step.Patients {
			minUnits, maxUnits := replay.budgets[patient].computeRemaining(replay.now)
			if units := step.Units[position]; units < minUnits || units > maxUnits {
				replay.report("%s at %s: patient %d has remaining_units %d, expected %d to %d",
					replay.Name, step.End, patient, units, minUnits, maxUnits)
			}
		}
	}
}

func (replay *sequenceReplay) applyReservation(step, end *Step) {
	admittedCount := 0
	for _, patient := range step.Patients {
		budget, costUnits, isAdmitted := replay.budgets[patient], step.getCost(replay.PolicyIDs[patient]), step.isAdmitted(patient)
		minUnits, maxUnits := budget.computeRemaining(replay.now)
		switch {
		case step.State != stateReserved: // the client waits for its settlement before the next step
		case !isAdmitted && slices.Contains(step.UnavailableShards, patient>>24):
			budget.possibleHolds = append(budget.possibleHolds, possibleHold{costUnits, end.End + expiryLimit})
		case isAdmitted && budget.isWithdrawn:
			replay.report("%s admitted patient %d after the withdrawal", step.Key, patient)
		case isAdmitted && maxUnits < costUnits:
			replay.report("%s admitted patient %d, who has %d units, at a cost of %d", step.Key, patient, maxUnits, costUnits)
		case budget.isWithdrawn:
		case !isAdmitted && minUnits >= costUnits:
			replay.report("%s denied patient %d, who has %d units, at a cost of %d", step.Key, patient, minUnits, costUnits)
		case minUnits < costUnits && costUnits <= maxUnits:
			replay.counts.ambiguous++
		case maxUnits == costUnits || maxUnits+1 == costUnits:
			replay.counts.withinOneUnit++
		case !isAdmitted:
			replay.counts.exhausted++
		}
		if !isAdmitted {
			continue
		}
		if admittedCount++; end.State == stateExpired {
			budget.possibleHolds = append(budget.possibleHolds, possibleHold{costUnits, end.End})
		} else {
			budget.usedUnits += costUnits
		}
	}
	if replay.counts.admitted += admittedCount; admittedCount != len(step.Admitted) {
		replay.report("%s admitted %d patients whom it did not name", step.Key, len(step.Admitted)-admittedCount)
	}
}

func (replay *sequenceReplay) applyEnd(reservation, step *Step) {
	if step.State == stateExpired {
		return
	}
	if expected := len(reservation.Admitted) - len(step.Patients); step.isCharged() && step.ChargedCount != uint64(expected) {
		replay.report("%s has charged_count %d, expected %d", step.Key, step.ChargedCount, expected)
	}
	for _, patient := range reservation.Admitted {
		budget, policyID := replay.budgets[patient], replay.PolicyIDs[patient]
		if budget == nil {
			continue // applyReservation reports it
		}
		budget.usedUnits -= reservation.getCost(policyID)
		if _, isUncharged := slices.BinarySearch(step.Patients, patient); step.isCharged() && !isUncharged {
			budget.usedUnits += step.getCost(policyID)
		}
	}
}
