package main

import (
	"maps"
	"math"
	"slices"
)

// listBudgetReads returns the reads of single tokens. checkMerges checks the others.
func (analysis *analysis) listBudgetReads() []BudgetRead {
	return slices.DeleteFunc(slices.Concat(analysis.BudgetReads, analysis.FinalBudgets), BudgetRead.isMerged)
}

func checkAllowance(analysis *analysis, report reporter) {
	for id, policy := range analysis.Policies {
		alpha := float64(policy.Order)
		expected := unitsPerRenyi * (policy.Epsilon - math.Log1p(-1/alpha) + math.Log(policy.Delta*alpha)/(alpha-1))
		if ratio := float64(policy.CapacityUnits) / expected; ratio > 1+1e-14 || ratio < 1-1e-9 {
			report("policy %d has capacity %d, expected %.0f", id, policy.CapacityUnits, expected)
		}
	}
	for patient := range analysis.Patients {
		if spend := analysis.computeFinalSpend(patient); spend > analysis.getCapacity(patient) {
			report("patient %d was charged %d, above the capacity %d", patient, spend, analysis.getCapacity(patient))
		}
	}
	for _, read := range analysis.listBudgetReads() {
		capacity := analysis.getCapacity(read.Patient)
		if max(read.Committed, read.Reserved, read.Remaining) > capacity || read.Committed+read.Reserved+read.Remaining != capacity {
			report("the parts of %+v do not add up to the capacity %d", read, capacity)
		}
	}
}

// checkFinalBalances finds any charge that was lost, repeated or applied on only some shards.
func checkFinalBalances(analysis *analysis, report reporter) {
	for _, read := range analysis.FinalBudgets {
		if expected := analysis.computeFinalSpend(read.Patient); read.Committed != expected && !read.isMerged() {
			report("patient %d ends with committed %d, expected %d", read.Patient, read.Committed, expected)
		}
	}
}

// checkRemaining counts every charge whose hold was acknowledged before the read started.
func checkRemaining(analysis *analysis, report reporter) {
	for _, read := range analysis.listBudgetReads() {
		units, _ := analysis.sumCharges(read.Patient, func(candidate charge) bool { return candidate.heldBy < read.Start })
		if units += analysis.Patients[read.Patient].PriorUnits; read.Remaining > analysis.getCapacity(read.Patient)-min(units, analysis.getCapacity(read.Patient)) {
			report("%+v shows too much: %d were charged or held before it", read, units)
		}
	}
}

// checkCommitted bounds each part of a statement by the commits that were known before the read
// started, and by those that were possible before it ended. Without a statement, it bounds the total.
func checkCommitted(analysis *analysis, report reporter) {
	sources := append(slices.Sorted(maps.Keys(analysis.Studies)), directSource)
	for _, read := range analysis.listBudgetReads() {
		isKnown := func(candidate charge) bool { return !read.Provisional && candidate.committedBy < read.Start }
		isPossible := func(candidate charge) bool { return candidate.notBefore < read.End }
		if read.isBatched() {
			minUnits, _ := analysis.sumCharges(read.Patient, isKnown)
			maxUnits, _ := analysis.sumCharges(read.Patient, isPossible)
			if prior := analysis.Patients[read.Patient].PriorUnits; read.Committed < prior+minUnits || read.Committed > prior+maxUnits {
				report("%+v: expected %d to %d committed units", read, prior+minUnits, prior+maxUnits)
			}
			continue
		}
		for _, source := range sources {
			minUnits, minCount := analysis.sumCharges(read.Patient, func(candidate charge) bool { return isKnown(candidate) && candidate.source == source })
			maxUnits, maxCount := analysis.sumCharges(read.Patient, func(candidate charge) bool { return isPossible(candidate) && candidate.source == source })
			if units := read.Spend[source]; units < minUnits || units > maxUnits {
				report("%+v: expected %d to %d units for %s", read, minUnits, maxUnits, source)
			} else if count := read.RoundCounts[source]; source != directSource && (count < minCount || count > maxCount) {
				report("%+v: expected %d to %d rounds for %s", read, minCount, maxCount, source)
			}
		}
	}
}

func checkStatements(analysis *analysis, report reporter) {
	for _, read := range analysis.listBudgetReads() {
		if read.isBatched() {
			continue
		}
		total := read.Prior
		for _, units := range read.Spend {
			total += units
		}
		if prior := analysis.Patients[read.Patient].PriorUnits; total != read.Committed || read.Prior != prior {
			report("%+v: the parts add up to %d, and the enrolled prior spend is %d", read, total, prior)
		}
	}
}

// getWithdrawals returns the earliest start and the earliest end of each patient's withdrawals.
func (analysis *analysis) getWithdrawals() map[uint32]Interval {
	withdrawals := map[uint32]Interval{}
	for patient := range analysis.Patients {
		withdrawals[patient] = Interval{never, never}
	}
	for _, withdrawal := range analysis.Withdrawals {
		earliest := withdrawals[withdrawal.Patient]
		withdrawals[withdrawal.Patient] = Interval{min(earliest.Start, withdrawal.Start), min(earliest.End, withdrawal.End)}
	}
	return withdrawals
}

func checkWithdrawals(analysis *analysis, report reporter) {
	withdrawals := analysis.getWithdrawals()
	for _, transaction := range analysis.Transactions {
		for _, call := range transaction.Calls {
			for _, patient := range call.Admitted {
				if withdrawals[patient].End < transaction.getFirstStart(callReserve) {
					report("%s admitted patient %d after the withdrawal", transaction.Key, patient)
				}
			}
		}
	}
	for _, contribution := range slices.Concat(slices.Collect(maps.Values(analysis.contributions))...) {
		for _, patient := range contribution.Admitted {
			if withdrawals[patient].End < contribution.Join.Start {
				report("%s admitted patient %d after the withdrawal", contribution.ID, patient)
			}
		}
	}
	for _, read := range analysis.listBudgetReads() {
		withdrawal := withdrawals[read.Patient]
		if read.Withdrawn && read.End < withdrawal.Start || !read.Withdrawn && withdrawal.End < read.Start {
			report("%+v contradicts the withdrawal during %+v", read, withdrawal)
		}
	}
}

func checkStudyCaps(analysis *analysis, report reporter) {
	for name, study := range analysis.Studies {
		for patient := range analysis.Patients {
			units, _ := analysis.sumCharges(patient, func(candidate charge) bool { return candidate.source == name })
			if limit := study.MaxAllowanceShare * float64(analysis.getCapacity(patient)); float64(units) > limit {
				report("study %s charged patient %d %d units, above its cap %.0f", name, patient, units, limit)
			}
		}
	}
}

// isRefusalExpected is false for a call that repeats one that took effect, which must succeed. The exception is a
// reservation that is repeated after its transaction has ended.
func isRefusalExpected(call Call, final Outcome) bool {
	switch call.Kind {
	case callReserve:
		return call.Reason == reasonStale && final.State != 0 && !final.isUndecided()
	case callConflict:
		return call.Reason == reasonConflict
	case callCommit:
		return call.Reason == reasonStale && !final.isCharged()
	case callRelease:
		return call.Reason == reasonStale && final.State != stateAborted
	default:
		return false
	}
}

// checkTransactions requires one admitted set and one final state for each key, in every reply.
func checkTransactions(analysis *analysis, report reporter) {
	withdrawals, hasAmpleRoom := analysis.getWithdrawals(), map[uint32]bool{}
	for patient := range analysis.Patients {
		// The holds of all clients together stay far below 1,000.
		hasAmpleRoom[patient] = analysis.computeFinalSpend(patient)+1000*unitsPerRenyi < analysis.getCapacity(patient)
	}
	for _, merge := range analysis.Merges {
		for _, patient := range []uint32{merge.Kept, merge.Duplicate} {
			withdrawals[patient] = Interval{Start: min(merge.Start, withdrawals[patient].Start)}
		}
	}
	for _, transaction := range analysis.Transactions {
		key, final, admission := transaction.Key, transaction.Final, transaction.getAdmission()
		decidedBy := never
		for _, call := range transaction.Calls {
			if call.Error == "" && !call.isUndecided() || call.Kind == callReserve && call.Reason == reasonStale {
				decidedBy = min(decidedBy, call.End)
			}
		}
		for _, call := range transaction.Calls {
			switch {
			case call.Reason != 0 && !isRefusalExpected(call, final):
				report("%s: a %s was refused with %q, and it ends as %s", key, call.Kind, call.Error, final.State)
			case call.Error != "":
			case call.Kind == callConflict:
				report("%s accepted a different request with the same key", key)
			case final.State == 0 || !call.isUndecided() && call.State != final.State:
				report("%s was %s at %s, and ends as %s", key, call.State, call.End, final.State)
			case call.isUndecided() && decidedBy < call.Start:
				report("%s was decided by %s, and %s at %s", key, decidedBy, call.State, call.Start)
			case call.Kind == callCommit && !call.isCharged() || call.Kind == callRelease && (call.isCharged() || call.isUndecided()):
				report("%s: a %s succeeded with state %s", key, call.Kind, call.State)
			case call.Kind == callReserve && call.State != stateReserved:
				report("%s: a reservation succeeded with state %s, and so without its admitted set", key, call.State)
			case call.State == stateReserved && !slices.Equal(call.Admitted, admission.Admitted):
				report("%s admitted both %v and %v", key, admission.Admitted, call.Admitted)
			}
		}
		if final.isCharged() && (admission == nil || transaction.getFirstStart(callCommit) == never) {
			report("%s is charged without a commit", key)
		}
		if admission == nil {
			continue
		}
		if expected := len(admission.Admitted) - len(transaction.Uncharged); final.isCharged() && final.ChargedCount != uint64(expected) {
			report("%s has charged_count %d, expected %d", key, final.ChargedCount, expected)
		}
		for _, patient := range admission.Admitted {
			if !slices.Contains(transaction.Named, patient) {
				report("%s admitted patient %d, whom it did not name", key, patient)
			}
		}
		for _, patient := range transaction.Named {
			if hasAmpleRoom[patient] && admission.End < withdrawals[patient].Start &&
				!slices.Contains(admission.Admitted, patient) && !slices.Contains(admission.UnavailableShards, patient>>24) {
				report("%s denied patient %d, who has room, and did not list that shard as unavailable", key, patient)
			}
		}
	}
}
