package main

import (
	"cmp"
	"slices"
	"time"
)

const (
	// maxExactHoldCount bounds the direct holds whose subsets checkReservedUnits enumerates for one read.
	maxExactHoldCount = 12
	// reservedTolerance is the relative error that covers the rounding of each cost.
	reservedTolerance = 1e-9
)

// groupUnmergedReads returns the reads of each patient without a merge. checkMerges covers the others.
func (analysis *analysis) groupUnmergedReads() map[uint32][]BudgetRead {
	readsByPatient := map[uint32][]BudgetRead{}
	for _, read := range analysis.listBudgetReads() {
		if _, isMerged := analysis.merges[read.Patient]; !isMerged {
			readsByPatient[read.Patient] = append(readsByPatient[read.Patient], read)
		}
	}
	return readsByPatient
}

// checkReadOrder requires that a read has every commit that an earlier read showed, even one that no client has
// seen acknowledged. A provisional read may count it as reserved.
func checkReadOrder(analysis *analysis, report reporter) {
	for _, reads := range analysis.groupUnmergedReads() {
		byEnd := slices.SortedFunc(slices.Values(reads), func(first, second BudgetRead) int { return cmp.Compare(first.End, second.End) })
		slices.SortFunc(reads, func(first, second BudgetRead) int { return cmp.Compare(first.Start, second.Start) })
		var minUnits uint64
		for _, read := range reads {
			for ; len(byEnd) > 0 && byEnd[0].End < read.Start; byEnd = byEnd[1:] {
				minUnits = max(minUnits, byEnd[0].Committed)
			}
			if read.Committed < minUnits && (!read.Provisional || read.Committed+read.Reserved < minUnits) {
				report("%+v follows a read with %d committed units", read, minUnits)
			}
		}
	}
}

// requestedHold is the cost of a transaction that was certainly not undecided outside Interval.
type requestedHold struct {
	Interval
	units float64
}

// listRequestedHolds returns the holds of all direct transactions, by named patient.
func (analysis *analysis) listRequestedHolds() map[uint32][]requestedHold {
	holds := map[uint32][]requestedHold{}
	for _, transaction := range analysis.Transactions {
		undecided := Interval{transaction.getFirstStart(callReserve), transaction.getDecisionTime()}
		if admission := transaction.getAdmission(); admission != nil {
			deadline := admission.End + expiryLimit
			for analysis.computeMajorityTime(Interval{admission.End, deadline}) < expiryLimit {
				deadline += time.Second
			}
			undecided.End = min(undecided.End, deadline)
		}
		for _, patient := range transaction.Named {
			if enrolled := analysis.Patients[patient]; !enrolled.Bulk {
				units := computeCostUnits(analysis.Policies[enrolled.PolicyID].Order, transaction.ReserveMultiplier, 1)
				holds[patient] = append(holds[patient], requestedHold{undecided, units})
			}
		}
	}
	return holds
}

func listSubsetSums(values []float64) []float64 {
	sums := []float64{0}
	for _, value := range values {
		for _, sum := range sums {
			sums = append(sums, sum+value)
		}
	}
	return sums
}

// checkReservedUnits bounds the remainder from below, together with checkCommitted. Unless a read is provisional, its
// reserved units must be the costs of transactions that may have been undecided during it, and of at most one attempt of
// each study. Above maxExactHoldCount such transactions, they must not exceed the total.
func checkReservedUnits(analysis *analysis, report reporter) {
	roundSumsByPolicy := make([][]float64, len(analysis.Policies))
	for id, policy := range analysis.Policies {
		var costs []float64
		for _, study := range analysis.Studies {
			costs = append(costs, computeCostUnits(policy.Order, study.NoiseMultiplier, study.SamplingRate))
		}
		roundSumsByPolicy[id] = slices.Sorted(slices.Values(listSubsetSums(costs)))
	}
	holds := analysis.listRequestedHolds()
	for patient, reads := range analysis.groupUnmergedReads() {
		for _, read := range reads {
			if read.Provisional || read.Reserved == 0 {
				continue
			}
			var costs []float64
			for _, hold := range holds[patient] {
				if hold.Start < read.End && read.Start < hold.End {
					costs = append(costs, hold.units)
				}
			}
			if !isPossibleReservation(float64(read.Reserved), costs, roundSumsByPolicy[analysis.Patients[patient].PolicyID]) {
				report("%+v is not provisional, and its reserved units are no sum of rounds and of the undecided costs %.0f", read, costs)
			}
		}
	}
}

// isPossibleReservation takes roundSums in ascending order.
func isPossibleReservation(reservedUnits float64, directCosts, roundSums []float64) bool {
	tolerance := reservedUnits * reservedTolerance
	if len(directCosts) > maxExactHoldCount {
		maxUnits := roundSums[len(roundSums)-1]
		for _, cost := range directCosts {
			maxUnits += cost
		}
		return reservedUnits <= maxUnits+tolerance
	}
	return slices.ContainsFunc(listSubsetSums(directCosts), func(directUnits float64) bool {
		index, _ := slices.BinarySearch(roundSums, reservedUnits-directUnits-tolerance)
		return index < len(roundSums) && roundSums[index] <= reservedUnits-directUnits+tolerance
	})
}
