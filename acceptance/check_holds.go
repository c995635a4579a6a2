package main

import (
	"slices"
	"time"
)

// refundedHold is the part of one patient's hold that was not charged. It was certainly held during Interval.
type refundedHold struct {
	Interval
	units uint64
}

// listRefundedHolds returns the refunded holds by patient, except those of bulk patients.
func (analysis *analysis) listRefundedHolds() map[uint32][]refundedHold {
	holds := map[uint32][]refundedHold{}
	addHold := func(patient uint32, held Interval, reserved, final Outcome, isCharged bool) {
		enrolled := analysis.Patients[patient]
		units := reserved.getCost(enrolled.PolicyID)
		if isCharged {
			units -= min(units, final.getCost(enrolled.PolicyID))
		}
		if !enrolled.Bulk && units > 0 && held.Start < held.End {
			holds[patient] = append(holds[patient], refundedHold{held, units})
		}
	}
	for _, transaction := range analysis.Transactions {
		admission := transaction.getAdmission()
		if admission == nil {
			continue
		}
		held := Interval{admission.End, min(transaction.getFirstStart(callCommit), transaction.getFirstStart(callRelease),
			transaction.getFirstStart(callReserve)+transactionTimeout)}
		for _, patient := range admission.Admitted {
			isCharged := transaction.Final.isCharged() && !slices.Contains(transaction.Uncharged, patient)
			addHold(patient, held, admission.Outcome, transaction.Final, isCharged)
		}
	}
	// No client knows when an attempt ends, so its holds count until the last read that showed it as reserved.
	lastReservedReads := map[AttemptID]AttemptRead{}
	for _, read := range analysis.AttemptReads {
		if read.State == stateReserved && read.Start > lastReservedReads[read.ID].Start {
			lastReservedReads[read.ID] = read
		}
	}
	for id, read := range lastReservedReads {
		final, isAdded := analysis.finalAttempts[id].Outcome, map[uint32]bool{}
		for _, contribution := range analysis.contributions[id] {
			for _, patient := range contribution.Admitted {
				if !isAdded[patient] {
					addHold(patient, Interval{contribution.Join.End, read.Start}, read.Outcome, final, final.isCharged())
				}
				isAdded[patient] = true
			}
		}
	}
	return holds
}

// computeMinUsedUnits returns the minimum, over the instants of read, of the units that were certainly charged or held.
func (analysis *analysis) computeMinUsedUnits(read BudgetRead, holds []refundedHold) uint64 {
	// The sum falls only at the end of a hold.
	instants := []time.Duration{read.Start}
	var overlapping []refundedHold
	for _, hold := range holds {
		if hold.Start < read.End && read.Start < hold.End {
			if overlapping = append(overlapping, hold); hold.End <= read.End {
				instants = append(instants, hold.End)
			}
		}
	}
	sums := make([]uint64, len(instants))
	for index, instant := range instants {
		sums[index], _ = analysis.sumCharges(read.Patient, func(candidate charge) bool { return candidate.heldBy < instant })
		for _, hold := range overlapping {
			if hold.Start < instant && instant < hold.End {
				sums[index] = addUnits(sums[index], hold.units)
			}
		}
	}
	return addUnits(slices.Min(sums), analysis.computeMinPrior(read))
}

// checkReadInstants requires for each read one instant at which the true remainder can have been as high as it shows.
// Unlike checkRemaining, it counts refunded holds, and so finds a read that has a refund and lacks an earlier charge.
func checkReadInstants(analysis *analysis, report reporter) {
	holds := analysis.listRefundedHolds()
	for _, read := range analysis.listBudgetReads() {
		units, capacity := analysis.computeMinUsedUnits(read, holds[read.Patient]), analysis.getCapacity(read.Patient)
		if read.Remaining > capacity-min(units, capacity) {
			report("%+v shows too much: at least %d units were charged or held at every instant of it", read, units)
		}
	}
}
