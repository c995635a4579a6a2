package archive

import (
	"math/bits"
	"slices"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// BillionthsPerShare converts a share of an allowance to the unit of the settings.
const BillionthsPerShare = 1_000_000_000

// Gate decides, for one group on one node, which results may leave the node. It is not safe for concurrent use.
//
// It keeps two invariants. A result that waits is released only when the archive can restore the log up to its entry. And
// for each policy, the costs of the results that have left before that sum to at most the share that the archive states,
// which is what a restore charges every patient. A refund does not lower the sum, because the restore may not see it.
//
// Only committed entries reach a gate, so it stays right when its node loses the leadership.
type Gate[Waiter any] struct {
	// ShareDivisor is the number of groups that share the bound. Zero means 1.
	ShareDivisor uint64

	// restorableIndex is an index up to which a snapshot and the segments restore the group, or zero. coveredIndex may
	// be higher, by entries without commands.
	restorableIndex, coveredIndex uint64
	// Counted segments have the entries in (startIndex, writtenIndex]. If startIndex exceeds restorableIndex, the log has
	// dropped the entries between, and only a snapshot can bridge them.
	startIndex, writtenIndex uint64

	// term is the highest among the results. An earlier leader may have released results up to inheritedIndex, whose
	// costs this node does not know.
	term, inheritedIndex uint64
	// billionths is the share in force. It falls before a segment states a lower one, and rises after one has counted.
	billionths uint64
	// stated is the share of the latest segment.
	stated StatedShare
	// sealed has the costs that precede the latest segment, and open the later ones.
	sealed, open costSum
	isHalfSpent  bool

	waiters []waiter[Waiter]
}

// StatedShare is the share that a segment states. Two are equal only if no segment between them states another.
type StatedShare struct{ billionths, changeCount uint64 }

// costSum has the costs of entries up to lastIndex, by policy ID.
type costSum struct {
	lastIndex uint64
	units     []uint64
}

func (sum *costSum) getUnits(policyID int) uint64 {
	if policyID < len(sum.units) {
		return sum.units[policyID]
	}
	return 0
}

func (sum *costSum) addCosts(index uint64, costUnits []uint64) {
	sum.lastIndex = max(sum.lastIndex, index)
	for policyID, units := range costUnits {
		if policyID == len(sum.units) {
			sum.units = append(sum.units, 0)
		}
		sum.units[policyID] += units
	}
}

func (sum *costSum) reset() { sum.lastIndex, sum.units = 0, sum.units[:0] }

type waiter[Waiter any] struct {
	index     uint64
	startTime time.Time
	value     Waiter
}

// GetRestorableIndex returns an index up to which the archive can restore the group, or zero if it has no snapshot.
func (gate *Gate[Waiter]) GetRestorableIndex() uint64 { return gate.restorableIndex }

// GetWrittenIndex returns the index after which the next segment's entries start.
func (gate *Gate[Waiter]) GetWrittenIndex() uint64 { return max(gate.writtenIndex, ImportedIndex) }

// GetBillionths returns the share in force.
func (gate *Gate[Waiter]) GetBillionths() uint64 { return gate.billionths }

// IsArchived reports whether a restore would have every command up to index.
func (gate *Gate[Waiter]) IsArchived(index uint64) bool {
	return index <= max(gate.restorableIndex, gate.coveredIndex)
}

// NeedsSnapshot reports whether no segment can advance the restorable index.
func (gate *Gate[Waiter]) NeedsSnapshot() bool {
	return gate.restorableIndex < max(gate.startIndex, ImportedIndex)
}

// IsUrgent reports whether a result waits for the next segment, or soon would.
func (gate *Gate[Waiter]) IsUrgent() bool {
	return gate.isHalfSpent || gate.GetAwaitedIndex() > gate.GetWrittenIndex()
}

// GetAwaitedIndex returns the highest index that a result waits for, or zero.
func (gate *Gate[Waiter]) GetAwaitedIndex() uint64 {
	if len(gate.waiters) == 0 {
		return 0
	}
	return gate.waiters[len(gate.waiters)-1].index
}

// HasRoom reports whether costUnits, by policy ID, fit in the share beside the unarchived costs.
func (gate *Gate[Waiter]) HasRoom(costUnits []uint64, policies []*pomonav1.Policy) bool {
	return gate.fitsShare(costUnits, policies, gate.billionths)
}

// canCharge reports whether a hold of units can admit any patient of a policy, which the node may not know yet.
func canCharge(units uint64, policyID int, policies []*pomonav1.Policy) bool {
	return units > 0 && (policyID >= len(policies) || units <= policies[policyID].CapacityUnits)
}

func (gate *Gate[Waiter]) fitsShare(costUnits []uint64, policies []*pomonav1.Policy, billionths uint64) bool {
	for policyID, units := range costUnits {
		if !canCharge(units, policyID, policies) {
			continue
		} else if policyID >= len(policies) {
			return false
		}
		high, low := bits.Mul64(policies[policyID].CapacityUnits, min(billionths, BillionthsPerShare))
		limit, _ := bits.Div64(high, low, BillionthsPerShare)
		limit /= max(gate.ShareDivisor, 1)
		// The sum is at most a capacity, so it cannot overflow.
		if units > limit || gate.sealed.getUnits(policyID)+gate.open.getUnits(policyID) > limit-units {
			return false
		}
	}
	return true
}

// RecordTerm records that the entry at index has term, so every result of an earlier leader precedes index. Any entry
// is a valid bound. An early one keeps an outage that starts later in the term from failing every cost.
func (gate *Gate[Waiter]) RecordTerm(index, term uint64) {
	if term > gate.term {
		gate.term, gate.inheritedIndex = term, index-1
	}
}

// AdmitCosts reports whether the result of the entry at index and term may leave at once, and then counts its costs.
// barrierIndex is that of the last entry, such as an enrollment, on which a cost must not depend unless it is archived.
// It may modify costUnits.
func (gate *Gate[Waiter]) AdmitCosts(index, term, barrierIndex uint64, costUnits []uint64, policies []*pomonav1.Policy) bool {
	gate.RecordTerm(index, term)
	if gate.IsArchived(index) {
		return true
	}
	if term < gate.term || !gate.IsArchived(max(gate.inheritedIndex, barrierIndex)) || !gate.HasRoom(costUnits, policies) {
		return false
	}
	gate.isHalfSpent = gate.isHalfSpent || !gate.fitsShare(costUnits, policies, gate.billionths/2)
	for policyID, units := range costUnits {
		if !canCharge(units, policyID, policies) {
			costUnits[policyID] = 0
		}
	}
	gate.open.addCosts(index, costUnits)
	return true
}

// AddWaiter keeps value until [Gate.TakeReleased] or [Gate.TakeExpired] returns it.
func (gate *Gate[Waiter]) AddWaiter(index uint64, value Waiter, now time.Time) {
	position := len(gate.waiters)
	for position > 0 && gate.waiters[position-1].index > index {
		position--
	}
	gate.waiters = slices.Insert(gate.waiters, position, waiter[Waiter]{index, now, value})
}

// TakeReleased removes the waiters whose index is archived.
func (gate *Gate[Waiter]) TakeReleased() []Waiter {
	return gate.takeWaiters(func(waiter waiter[Waiter]) bool { return gate.IsArchived(waiter.index) })
}

// TakeExpired removes the waiters that were added at or before latestStartTime.
func (gate *Gate[Waiter]) TakeExpired(latestStartTime time.Time) []Waiter {
	return gate.takeWaiters(func(waiter waiter[Waiter]) bool { return !waiter.startTime.After(latestStartTime) })
}

func (gate *Gate[Waiter]) takeWaiters(isTaken func(waiter[Waiter]) bool) (values []Waiter) {
	gate.waiters = slices.DeleteFunc(gate.waiters, func(waiter waiter[Waiter]) bool {
		if !isTaken(waiter) {
			return false
		}
		values = append(values, waiter.value)
		return true
	})
	return values
}

// StartRun must precede the reading of the log for a segment that states billionths.
func (gate *Gate[Waiter]) StartRun(billionths uint64) StatedShare {
	if billionths != gate.stated.billionths {
		gate.stated = StatedShare{billionths, gate.stated.changeCount + 1}
	}
	gate.billionths, gate.isHalfSpent = min(gate.billionths, billionths), false
	gate.sealed.addCosts(gate.open.lastIndex, gate.open.units)
	gate.open.reset()
	return gate.stated
}

// CountRun records that a segment with the entries in (previousIndex, lastIndex] has counted.
func (gate *Gate[Waiter]) CountRun(previousIndex, lastIndex uint64, stated StatedShare) {
	if previousIndex <= gate.GetWrittenIndex() && lastIndex > gate.GetWrittenIndex() {
		// A later segment with a lower share may be stored without counting, and a restore would then charge that.
		if gate.writtenIndex = lastIndex; stated == gate.stated {
			gate.billionths = stated.billionths
		}
		gate.RecordRestorable(0, 0)
	}
}

// SkipEntries records that the log has dropped entries that no segment has. Segments continue after appliedIndex.
func (gate *Gate[Waiter]) SkipEntries(appliedIndex uint64) {
	if appliedIndex > gate.writtenIndex {
		gate.startIndex, gate.writtenIndex = appliedIndex, appliedIndex
	}
}

// RecordRestorable records a snapshot at index, or a mark in the log. The entries up to coveredIndex have no commands.
func (gate *Gate[Waiter]) RecordRestorable(index, coveredIndex uint64) {
	gate.restorableIndex, gate.coveredIndex = max(gate.restorableIndex, index), max(gate.coveredIndex, coveredIndex)
	if !gate.NeedsSnapshot() {
		gate.restorableIndex = max(gate.restorableIndex, gate.writtenIndex)
		gate.writtenIndex = gate.restorableIndex
	}
	for _, sum := range []*costSum{&gate.sealed, &gate.open} {
		if gate.IsArchived(sum.lastIndex) {
			sum.reset()
		}
	}
}
