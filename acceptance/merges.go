package main

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
)

const maxMergeCount = 40

// Merge is an acknowledged MergePatients, from its first try. No patient is in two merges.
type Merge struct {
	Interval
	Kept, Duplicate uint32
}

func (read BudgetRead) isMerged() bool { return read.Merge != nil }

// mergePatients starts merges of the studies' patients until loadCtx ends, and repeats each until it is finished.
func (run *run) mergePatients(ctx, loadCtx context.Context) {
	var merging sync.WaitGroup
	defer merging.Wait()
	positions := run.newRandom("merges").Perm(len(run.population.cohort))
	for pair := range slices.Chunk(positions[:2*maxMergeCount], 2) {
		if !sleepFor(loadCtx, run.duration/maxMergeCount) {
			return
		}
		merge := Merge{Interval{Start: run.getTime()}, run.population.cohort[pair[0]], run.population.cohort[pair[1]]}
		merging.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
			defer cancel()
			for isSwapped := false; ; {
				kept, duplicate := run.population.tokens[merge.Kept], run.population.tokens[merge.Duplicate]
				request := &pomonav1.MergePatientsRequest{KeptToken: kept[:], DuplicateToken: duplicate[:], AssumeUnsampled: true}
				_, err := run.operator.MergePatients(ctx, request)
				if merge.End = run.getTime(); !run.recordError(err) {
					appendLocked(run, &run.record.Merges, merge)
					return
				}
				if !isSwapped && run.isDirectionRefused(merge, err) {
					merge.Kept, merge.Duplicate, isSwapped = merge.Duplicate, merge.Kept, true
				}
				if !sleepFor(ctx, time.Second) {
					run.reportIncident("MergePatients of patient %d: %v", merge.Kept, err)
					return
				}
			}
		})
	}
}

// isDirectionRefused reports whether err asks to keep the other token, and the tokens' policies can justify that.
func (run *run) isDirectionRefused(merge Merge, err error) bool {
	run.mutex.Lock()
	defer run.mutex.Unlock()
	record := run.record
	hasTwoPolicies := record.Patients[merge.Duplicate].PolicyID != record.Patients[merge.Kept].PolicyID
	return client.GetErrorReason(err) == pomonav1.ErrorReason_ERROR_REASON_CONFLICT &&
		(record.getOrder(merge.Duplicate) < record.getOrder(merge.Kept) || hasTwoPolicies && strings.Contains(err.Error(), "leaves no allowance"))
}

func (record *Record) getOrder(patient uint32) uint32 {
	return record.Policies[record.Patients[patient].PolicyID].Order
}

func (analysis *analysis) isChargedAfter(patient uint32, start time.Duration) bool {
	return slices.ContainsFunc(analysis.charges[patient], func(added charge) bool { return added.notBefore > start })
}

func (analysis *analysis) isChargedAfterMerge(merge Merge) bool {
	return analysis.isChargedAfter(merge.Kept, merge.End)
}

// sumOverlap returns the least that the releases with both tokens cost beyond their two charges.
func (analysis *analysis) sumOverlap(merge Merge) (units uint64) {
	for _, kept := range analysis.charges[merge.Kept] {
		for _, duplicate := range analysis.charges[merge.Duplicate] {
			if kept.source == duplicate.source && kept.heldBy == duplicate.heldBy {
				units += 2 * min(kept.units, duplicate.units)
			}
		}
	}
	return units
}

// computeMaxOverlap is the most that docs/privacy-officer/merges.md lets a merge charge for shared releases.
func (analysis *analysis) computeMaxOverlap(merge Merge) (units uint64) {
	for _, source := range append(slices.Collect(maps.Keys(analysis.Studies)), directSource) {
		hasSource := func(added charge) bool { return added.source == source }
		keptUnits, keptCount := analysis.sumCharges(merge.Kept, func(added charge) bool {
			return hasSource(added) && added.requestedAt < merge.End
		})
		duplicateUnits, duplicateCount := analysis.sumCharges(merge.Duplicate, hasSource)
		if study, found := analysis.Studies[source]; found && study.SamplingRate < 1 {
			order := analysis.getOrder(merge.Kept)
			costUnits := computeCostUnits(order, study.NoiseMultiplier/2, min(1, 2*study.SamplingRate))
			units += min(keptCount, duplicateCount) * uint64(costUnits*(1+1e-9))
		} else {
			units += 2 * min(keptUnits, duplicateUnits)
		}
	}
	return units
}

// checkMerges requires that a merged person is charged through one token only, within one allowance that bears the
// spend of both.
func checkMerges(analysis *analysis, report reporter) {
	checkAdmission := func(subject any, start time.Duration, admitted []uint32) {
		for _, merge := range analysis.Merges {
			if merge.End < start && slices.Contains(admitted, merge.Duplicate) {
				report("%v admitted the duplicate of %+v", subject, merge)
			}
		}
	}
	for _, transaction := range analysis.Transactions {
		for _, call := range transaction.Calls {
			checkAdmission(transaction.Key, call.Start, call.Admitted)
		}
	}
	for _, contribution := range analysis.Contributions {
		checkAdmission(contribution.ID, contribution.Join.Start, contribution.Admitted)
	}
	withdrawals := analysis.getWithdrawals()
	for _, merge := range analysis.Merges {
		if analysis.isChargedAfter(merge.Duplicate, merge.End) {
			report("duplicate %d was charged after %+v", merge.Duplicate, merge)
		}
		spentUnits := analysis.computeFinalSpend(merge.Kept) + analysis.computeFinalSpend(merge.Duplicate)
		if analysis.isChargedAfterMerge(merge) && spentUnits+analysis.sumOverlap(merge) > analysis.getCapacity(merge.Kept) {
			report("the person of %+v was charged beyond the capacity", merge)
		}
	}
	for position, read := range slices.Concat(analysis.BudgetReads, analysis.FinalBudgets) {
		switch merge, found := analysis.merges[read.Patient]; {
		case read.isMerged() && (!found || read.End < merge.Start):
			report("%+v precedes any merge", read)
		case read.Merge.GetPending() && read.Remaining > 0:
			report("%+v has a remainder during its merge", read)
		case !found || read.Start < merge.End && (!read.isMerged() || read.Merge.Pending):
		case !read.isMerged() || read.Merge.Pending:
			report("%+v lacks the merge %+v", read, merge)
		default:
			if min(withdrawals[merge.Kept].End, withdrawals[merge.Duplicate].End) < read.Start && !read.Withdrawn {
				report("%+v lacks a withdrawal", read)
			}
			checkMergedRead(analysis, merge, read, position >= len(analysis.BudgetReads), report)
		}
	}
}

func checkMergedRead(analysis *analysis, merge Merge, read BudgetRead, isFinal bool, report reporter) {
	capacity, duplicateUnits := analysis.getCapacity(merge.Kept), analysis.computeFinalSpend(merge.Duplicate)
	summary, isUnbounded := read.Merge, duplicateUnits > 0 && analysis.getOrder(merge.Duplicate) < analysis.getOrder(merge.Kept)
	if summary.SpendUnbounded != isUnbounded || !isUnbounded && summary.SpendUnits != duplicateUnits {
		report("%+v: expected the %d units of the duplicate", read, duplicateUnits)
	}
	if units := analysis.sumOverlap(merge); !summary.OverlapUnbounded && summary.OverlapUnits < units {
		report("%+v: expected at least the %d units of shared releases", read, units)
	}
	if units := analysis.computeMaxOverlap(merge); !isUnbounded &&
		(summary.OverlapUnbounded || summary.OverlapUnits > units) {
		report("%+v: expected an overlap of at most %d units", read, units)
	}
	duplicatePolicy := analysis.Policies[analysis.Patients[merge.Duplicate].PolicyID]
	withheldUnits := max(0, float64(capacity)-duplicatePolicy.computeCapacityUnits(analysis.getOrder(merge.Kept)))
	if math.Abs(float64(summary.WithheldUnits)-withheldUnits) > 1e-9*float64(capacity) {
		report("%+v: expected %.0f withheld units", read, withheldUnits)
	}
	if summary.TokenCount != 2 || summary.Duplicate != (read.Patient == merge.Duplicate) {
		report("%+v does not describe the tokens of %+v", read, merge)
	}
	mergedUnits := summary.SpendUnits + summary.OverlapUnits + summary.WithheldUnits
	if summary.SpendUnbounded || summary.OverlapUnbounded {
		mergedUnits = capacity
	}
	heldUnits, _ := analysis.sumCharges(merge.Kept, func(added charge) bool { return added.heldBy < read.Start })
	heldUnits += analysis.Patients[merge.Kept].PriorUnits + max(mergedUnits, duplicateUnits)
	if read.Remaining > capacity-min(capacity, heldUnits) || read.Committed+read.Reserved+read.Remaining != capacity {
		report("%+v shows too much: %d of %d were charged or held before it", read, heldUnits, capacity)
	}
	expectedUnits := min(capacity, analysis.computeFinalSpend(merge.Kept)+mergedUnits)
	if isFinal && read.Committed != expectedUnits {
		report("%+v: expected committed %d", read, expectedUnits)
	}
}
