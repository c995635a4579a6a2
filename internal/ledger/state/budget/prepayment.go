package budget

import (
	"math"
	"slices"

	"github.com/pomona-consortium/pomona/internal/kernel"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// Changing the balances of a large set is bound by memory: a dense set streams the whole column, and a sparse one
// misses the cache for each patient. So many debits and refunds share one visit to each block of slots.
//
// A large debit first takes a multiple of its cost from every patient of the block who can afford that. Those prepaid
// patients are admitted to it, and to the following large debits, without a read of their balances, for as long as the
// costs fit in the prepaid amount. Their debits and refunds are only listed. Ending the prepayment returns the amount
// and applies the list, while the block is in the cache. All other patients are debited and refunded at once.
//
// Shard.remainingUnits is therefore a lower bound of a prepaid patient's balance, and the balance of any other
// patient. No result and no stored byte depends on prepayments: queries and flushes add the difference, and a prepayment
// ends before a debit denies one of its patients, and before prior spend is charged to one.

const (
	// DefaultMinDeferredCount is the number of a set's patients in one block from which their cache misses cost more than
	// their share of a prepayment.
	DefaultMinDeferredCount = 512
	// A prepayment covers from minChangeLimit up to twice as many changes. The limit differs between blocks, so
	// that a command ends only a few prepayments.
	minChangeLimit    = 32
	changeLimitStride = 13
)

// balanceChange adds heldUnits to the balance of each held patient, and unchargedUnits in addition to that of each
// uncharged one. Addition is modulo 2^64, so a debit has negated costs. A change is immutable after the command that made it.
type balanceChange struct {
	held, uncharged           patient.PackedSet
	heldUnits, unchargedUnits kernel.CostTable
}

// prepayment belongs to one block. For each policy, its debits cost at most units - unusedUnits.
type prepayment struct {
	firstIndex patient.Index
	// members has the patients from whom units were taken.
	members            patient.Bitmap
	units, unusedUnits kernel.CostTable
	// changes are not yet applied to members.
	changes []*balanceChange
}

func getBlock(index patient.Index) uint32 { return patient.GetSlot(index) / blockSlotCount }

func getChangeLimit(block uint32) int {
	return minChangeLimit + int(block)*changeLimitStride%minChangeLimit
}

func (shard *Shard) getBlockBounds(block uint32) (firstSlot, endSlot int) {
	firstSlot = int(block) * blockSlotCount
	return firstSlot, min(firstSlot+blockSlotCount, len(shard.remainingUnits))
}

// getMutableBlock returns the block's part of remainingUnits, which the caller may change, and of policyIDs.
func (shard *Shard) getMutableBlock(block uint32) (balances []uint64, policyIDs []uint8) {
	shard.detachSnapshots(block)
	firstSlot, endSlot := shard.getBlockBounds(block)
	return shard.remainingUnits[firstSlot:endSlot], shard.policyIDs[firstSlot:endSlot]
}

// coverDebit returns the block's prepayment after deducting costs from its unused units. It returns nil if
// the debit must deny a prepaid policy, for which its cost is zero.
func (shard *Shard) coverDebit(block uint32, costs *kernel.CostTable) *prepayment {
	prepaid := shard.prepayments[block]
	isSufficient := prepaid != nil && len(prepaid.changes) < getChangeLimit(block)
	for policyID := 0; isSufficient && policyID < MaxPolicyCount; policyID++ {
		if prepaid.units[policyID] > 0 && costs[policyID] == 0 {
			return nil
		}
		isSufficient = prepaid.units[policyID] == 0 || costs[policyID] <= prepaid.unusedUnits[policyID]
	}
	if !isSufficient {
		shard.endPrepayment(block)
		prepaid = shard.startPrepayment(block, costs)
	}
	for policyID, units := range prepaid.units[:] {
		if units > 0 {
			prepaid.unusedUnits[policyID] -= costs[policyID]
		}
	}
	return prepaid
}

// startPrepayment prepays no patient of a policy whose cost is zero, or whose multiple overflows.
func (shard *Shard) startPrepayment(block uint32, costs *kernel.CostTable) *prepayment {
	prepaid, multiple := &prepayment{firstIndex: patient.MakeIndex(shard.id, block*blockSlotCount)}, uint64(getChangeLimit(block))
	for policyID, units := range costs {
		if units <= math.MaxUint64/multiple {
			prepaid.units[policyID] = multiple * units
		}
	}
	prepaid.unusedUnits = prepaid.units
	balances, policyIDs := shard.getMutableBlock(block)
	prepaid.members.SetPrefix(len(balances))
	kernel.DebitBalances(balances, policyIDs, &prepaid.units, prepaid.members[:])
	shard.prepayments[block] = prepaid
	return prepaid
}

// endPrepayment does nothing if the block has none.
func (shard *Shard) endPrepayment(block uint32) {
	if shard.prepayments[block] != nil {
		shard.prepayments[block].restoreBalances(shard.getMutableBlock(block))
		shard.prepayments[block] = nil
	}
}

func (shard *Shard) isPrepaid(index patient.Index) bool {
	prepaid := shard.prepayments[getBlock(index)]
	return prepaid != nil && prepaid.members.GetBit(uint16(index)) == 1
}

// getMutableBalance returns the patient's element of remainingUnits, after making it the whole balance. The caller
// may also change the patient's prior spend.
func (shard *Shard) getMutableBalance(slot uint32) *uint64 {
	if index := patient.MakeIndex(shard.id, slot); shard.isPrepaid(index) {
		shard.endPrepayment(getBlock(index))
	}
	shard.detachSnapshots(slot / blockSlotCount)
	return &shard.remainingUnits[slot]
}

// restoreBalances turns the block's part of remainingUnits, or a copy of it, into the balances. prepaid may be nil.
func (prepaid *prepayment) restoreBalances(balances []uint64, policyIDs []uint8) {
	if prepaid == nil {
		return
	}
	credits := append(make([]kernel.Credit, 0, 1+len(prepaid.changes)), kernel.Credit{Bitmap: prepaid.members[:], Units: &prepaid.units})
	type sparseCredit struct {
		offsets []byte
		units   *kernel.CostTable
	}
	var sparseCredits []sparseCredit
	addCredit := func(members patient.PackedSet, units *kernel.CostTable) {
		if offsets, bitmap := members.SelectBlock(prepaid.firstIndex).GetBlockData(); bitmap != nil {
			credits = append(credits, kernel.Credit{Bitmap: bitmap[:], Units: units})
		} else if len(offsets) > 0 {
			sparseCredits = append(sparseCredits, sparseCredit{offsets, units})
		}
	}
	for _, change := range prepaid.changes {
		addCredit(change.held, &change.heldUnits)
		addCredit(change.uncharged, &change.unchargedUnits)
	}
	// The dense pass brings the block into the cache for the sparse changes.
	kernel.CreditBalances(balances, policyIDs, prepaid.members[:], credits...)
	for _, credit := range sparseCredits {
		creditSelected(credit.offsets, &prepaid.members, balances, policyIDs, credit.units)
	}
}

// readBalance returns the patient's remaining allowance.
func (shard *Shard) readBalance(index patient.Index) uint64 {
	units := shard.remainingUnits[patient.GetSlot(index)]
	if !shard.isPrepaid(index) {
		return units
	}
	prepaid, policyID := shard.prepayments[getBlock(index)], shard.policyIDs[patient.GetSlot(index)]
	for _, change := range prepaid.changes {
		if change.held.Contains(index) {
			if units += change.heldUnits[policyID]; change.uncharged.Contains(index) {
				units += change.unchargedUnits[policyID]
			}
		}
	}
	return units + prepaid.units[policyID]
}

// readBalances returns a copy of the balances from firstSlot up to, and not including, endSlot.
func (shard *Shard) readBalances(firstSlot, endSlot int) []uint64 {
	start, end := firstSlot/blockSlotCount*blockSlotCount, (endSlot+blockSlotCount-1)/blockSlotCount*blockSlotCount
	balances, block := slices.Clone(shard.remainingUnits[start:min(end, len(shard.remainingUnits))]), uint32(start/blockSlotCount)
	for blockBalances := range slices.Chunk(balances, blockSlotCount) {
		shard.prepayments[block].restoreBalances(blockBalances, shard.policyIDs[block*blockSlotCount:])
		block++
	}
	return balances[firstSlot-start : endSlot-start]
}
