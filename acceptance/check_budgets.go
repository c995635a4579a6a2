package main

import (
	"maps"
	"math"
	"slices"
)

// listBudgetReads attributes each read to the patient whose allowance it describes: after a merge, the kept one.
func (analysis *analysis) listBudgetReads() []BudgetRead {
	reads := slices.Concat(analysis.BudgetReads, analysis.FinalBudgets)
	for index, read := range reads {
		if merge, found := analysis.merges[read.Patient]; found && read.isMerged() {
			reads[index].Patient = merge.Kept
		}
	}
	return reads
}

// computeCapacityUnits converts the policy's epsilon and delta at order, before rounding.
func (policy Policy) computeCapacityUnits(order uint32) float64 {
	alpha := float64(order)
	return unitsPerRenyi * (policy.Epsilon - math.Log1p(-1/alpha) + math.Log(policy.Delta*alpha)/(alpha-1))
}

func checkAllowance(analysis *analysis, report reporter) {
	for id, policy := range analysis.Policies {
		expected := policy.computeCapacityUnits(policy.Order)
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
		if _, isMerged := analysis.merges[read.Patient]; isMerged {
			continue // checkMergedRead adds the duplicate's parts
		}
		if expected := analysis.computeFinalTotal(read.Patient); read.Committed+read.Excess != expected {
			report("patient %d ends with committed %d and excess %d, expected %d in total",
				read.Patient, read.Committed, read.Excess, expected)
		}
	}
	for patient, enrolled := range analysis.Patients {
		capacity := analysis.getCapacity(patient)
		expected := ListedBudget{enrolled.PolicyID, capacity - min(capacity, analysis.computeFinalTotal(patient)), 0}
		listed, found := analysis.ListedBudgets[patient]
		if merge, isMerged := analysis.merges[patient]; isMerged {
			expected.Remaining = 0
			for _, read := range analysis.FinalBudgets {
				if patient == merge.Kept && read.Patient == patient {
					expected.Remaining = read.Remaining
				}
			}
		}
		if !found || listed != expected {
			report("patient %d is listed with %+v, expected %+v", patient, listed, expected)
		}
	}
}

// checkRemaining counts every charge whose hold was acknowledged before the read started.
func checkRemaining(analysis *analysis, report reporter) {
	for _, read := range analysis.listBudgetReads() {
		units, _ := analysis.sumCharges(read.Patient, func(candidate charge) bool { return candidate.heldBy < read.Start })
		capacity := analysis.getCapacity(read.Patient)
		if units += analysis.computeMinPrior(read); read.Remaining > capacity-min(units, capacity) {
			report("%+v shows too much: %d were charged or held before it", read, units)
		}
	}
}

// checkCommitted bounds each part of a statement by the commits that were known before the read
// started, and by those that were possible before it ended. Without a statement, it bounds the total.
// A provisional read may show known commits as reserved.
func checkCommitted(analysis *analysis, report reporter) {
	namedSources := append(slices.Sorted(maps.Keys(analysis.Studies)), directSource)
	for _, read := range analysis.listBudgetReads() {
		isKnown := func(candidate charge) bool { return candidate.committedBy < read.Start }
		isPossible := func(candidate charge) bool { return candidate.notBefore < read.End }
		// unresolvedUnits is what the reserved units can still cover of the known commits.
		var unresolvedUnits uint64
		if read.Provisional {
			unresolvedUnits = read.Reserved
		}
		if read.isBatched() {
			minUnits, _ := analysis.sumCharges(read.Patient, isKnown)
			maxUnits, _ := analysis.sumCharges(read.Patient, isPossible)
			minUnits, maxUnits = minUnits+analysis.computeMinPrior(read), maxUnits+analysis.computeMaxPrior(read)
			if read.Committed+read.Excess+unresolvedUnits < minUnits || read.Committed > maxUnits {
				report("%+v: expected %d to %d committed units", read, minUnits, maxUnits)
			}
			continue
		}
		sources := namedSources
		if read.Unnamed {
			sources = []string{unnamedSource, directSource}
		}
		for _, source := range sources {
			isIncluded := func(candidate charge) bool {
				return candidate.source == source || source == unnamedSource && candidate.source != directSource
			}
			minUnits, minCount := analysis.sumCharges(read.Patient, func(candidate charge) bool {
				return isKnown(candidate) && isIncluded(candidate)
			})
			maxUnits, maxCount := analysis.sumCharges(read.Patient, func(candidate charge) bool {
				return isPossible(candidate) && isIncluded(candidate)
			})
			if coveredUnits := min(unresolvedUnits, minUnits-min(minUnits, read.Spend[source])); coveredUnits > 0 {
				minUnits, minCount, unresolvedUnits = minUnits-coveredUnits, 0, unresolvedUnits-coveredUnits
			}
			if units := read.Spend[source]; units < minUnits || units > maxUnits {
				report("%+v: expected %d to %d units for %s", read, minUnits, maxUnits, source)
			} else if count := read.RoundCounts[source]; source != directSource && !read.Unnamed &&
				(count < minCount || count > maxCount) {
				report("%+v: expected %d to %d rounds for %s", read, minCount, maxCount, source)
			}
		}
	}
}

func checkStatements(analysis *analysis, report reporter) {
	for _, read := range analysis.listBudgetReads() {
		if read.Excess > 0 && read.Remaining > 0 {
			report("%+v has both an excess and a remainder", read)
		}
		if read.isBatched() {
			continue
		}
		total := read.Prior
		for _, units := range read.Spend {
			total += units
		}
		prior, minPrior, maxPrior := read.Prior+read.Excess, analysis.computeMinPrior(read), analysis.computeMaxPrior(read)
		if total != read.Committed || prior < minPrior || read.Prior > maxPrior || !read.isMerged() && prior > maxPrior {
			report("%+v: the parts add up to %d, and the prior spend is %d to %d", read, total, minPrior, maxPrior)
		}
	}
}

// getWithdrawals returns the earliest start and the earliest end of each patient's withdrawals.
// A withdrawal applies to the person's other token once both it and the merge have happened.
func (analysis *analysis) getWithdrawals() map[uint32]Interval {
	withdrawals := map[uint32]Interval{}
	for patient := range analysis.Patients {
		withdrawals[patient] = Interval{never, never}
	}
	for _, withdrawal := range analysis.Withdrawals {
		earliest := withdrawals[withdrawal.Patient]
		withdrawals[withdrawal.Patient] = Interval{min(earliest.Start, withdrawal.Start), min(earliest.End, withdrawal.End)}
	}
	for _, merge := range analysis.Merges {
		extendWithdrawal := func(own, other Interval) Interval {
			return Interval{min(own.Start, max(other.Start, merge.Start)), min(own.End, max(other.End, merge.End))}
		}
		kept, duplicate := withdrawals[merge.Kept], withdrawals[merge.Duplicate]
		withdrawals[merge.Kept] = extendWithdrawal(kept, duplicate)
		withdrawals[merge.Duplicate] = extendWithdrawal(duplicate, kept)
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
			share := min(study.MaxAllowanceShare, analysis.Policies[analysis.Patients[patient].PolicyID].CeilingShare)
			if limit := share * float64(analysis.getCapacity(patient)); float64(units) > limit {
				report("study %s charged patient %d %d units, above its cap %.0f", name, patient, units, limit)
			}
		}
	}
}

// computeCeilingRatio divides the transaction's reserved cost by the ceiling of the patient's policy.
func (analysis *analysis) computeCeilingRatio(transaction *Transaction, patient uint32) float64 {
	policy := analysis.Policies[analysis.Patients[patient].PolicyID]
	ceilingUnits := policy.CeilingShare * float64(policy.CapacityUnits)
	return computeCostUnits(policy.Order, transaction.ReserveMultiplier, 1) / ceilingUnits
}

// checkCeilings covers direct transactions. checkStudyCaps applies the ceilings to studies.
func checkCeilings(analysis *analysis, report reporter) {
	for _, transaction := range analysis.Transactions {
		for _, call := range transaction.Calls {
			for _, patient := range call.Admitted {
				if ratio := analysis.computeCeilingRatio(transaction, patient); ratio > 1 {
					report("%s admitted patient %d at %g times the ceiling", transaction.Key, patient, ratio)
				}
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
	withdrawals, hasAmpleBudget, hasBudgetAfterMerge := analysis.getWithdrawals(), map[uint32]bool{}, map[uint32]bool{}
	for patient := range analysis.Patients {
		// The holds of all clients together stay far below 1,000.
		hasAmpleBudget[patient] = analysis.computeFinalTotal(patient)+1000*unitsPerRenyi < analysis.getCapacity(patient)
	}
	for _, merge := range analysis.Merges {
		hasBudgetAfterMerge[merge.Kept] = analysis.ListedBudgets[merge.Kept].Remaining > 1000*unitsPerRenyi
	}
	for _, transaction := range analysis.Transactions {
		key, final, admission := transaction.Key, transaction.Final, transaction.getAdmission()
		decidedBy := transaction.getDecisionTime()
		for _, call := range transaction.Calls {
			switch {
			case call.Reason != 0 && !isRefusalExpected(call, final):
				report("%s: a %s was refused with %q, and it ends as %s", key, call.Kind, call.Error, final.State)
			case call.Reason == reasonStale && final.isCharged() && call.End < transaction.getFirstStart(callCommit):
				report("%s: a %s was stale before the commit", key, call.Kind)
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
			merge, isMerged := analysis.merges[patient]
			if isMerged && merge.Start < admission.End &&
				(!hasBudgetAfterMerge[patient] || transaction.getFirstStart(callReserve) < merge.End) {
				continue
			}
			if analysis.computeCeilingRatio(transaction, patient) > 1-1e-9 {
				continue
			}
			if hasAmpleBudget[patient] && admission.End < withdrawals[patient].Start &&
				!slices.Contains(admission.Admitted, patient) && !slices.Contains(admission.UnavailableShards, patient>>24) {
				report("%s denied patient %d, who has enough budget, and did not list that shard as unavailable", key, patient)
			}
		}
	}
}
