package budget

import (
	"fmt"
	"math"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// Prior spend is what a patient has spent outside the ledger. entries.go defines its total, and this file charges it.
//
// The priorSpendUnits column is the part of that total which is charged. It is less than the total if the allowance was
// already spent or held, because the escrow invariant covers prior spend too. Such a patient has an excess and a
// balance of zero, and whatever a hold returns is charged as prior spend at once.
//
// Most patients have a single spend that is charged in full, and entrycolumn.go stores it in a few bytes. Only the others,
// the itemized patients, have a PriorSpendRecord, which is not kept in memory.
const priorSpendPrefix = 'q'

// writePriorSpend stores and charges record.
func (shard *Shard) writePriorSpend(index patient.Index, record *statev1.PriorSpendRecord) {
	if record.SpendEntries != nil && shard.writeColumnEntries(index, record) {
		if shard.itemized.CheckedRemove(index) {
			shard.store.Delete(makePriorSpendKey(index))
		}
	} else {
		shard.store.Set(makePriorSpendKey(index), statestore.Marshal(record))
		shard.itemized.Add(index)
	}
	shard.indexMerge(index, record)
	shard.indexReview(index, record)
	totalUnits, _ := sumPriorAndMergedUnits(record)
	shard.chargePriorSpend(index, totalUnits)
}

// sumPriorAndMergedUnits returns the amount to charge for record, which is math.MaxUint64 if any part is unbounded.
func sumPriorAndMergedUnits(record *statev1.PriorSpendRecord) (totalUnits uint64, isUnbounded bool) {
	totalUnits, isUnbounded = sumKnownUnits(record)
	if isUnbounded {
		return math.MaxUint64, true
	}
	return totalUnits, false
}

// sumKnownUnits returns the declared and merged amounts of record. If isUnbounded is set, they are a lower bound.
func sumKnownUnits(record *statev1.PriorSpendRecord) (knownUnits uint64, isUnbounded bool) {
	if record.SpendEntries != nil {
		knownUnits, isUnbounded = sumEntries(record.SpendEntries)
	} else {
		knownUnits, isUnbounded = sumDeclarations(record)
	}
	if state := record.Merge; state != nil {
		isUnbounded = isUnbounded || isMergePending(state, record.SpendEntries) || sumMergedUnits(state) == math.MaxUint64
		for _, units := range []uint64{state.SpendUnits, state.OverlapUnits, state.WithheldUnits} {
			if units != math.MaxUint64 {
				knownUnits = accounting.AddUnits(knownUnits, units)
			}
		}
	}
	return knownUnits, isUnbounded
}

// chargePriorSpend sets the patient's charged prior spend to as much of totalUnits as the allowance covers.
func (shard *Shard) chargePriorSpend(index patient.Index, totalUnits uint64) {
	slot := patient.GetSlot(index)
	balance := shard.getMutableBalance(slot)
	availableUnits := shard.priorSpendUnits[slot] + *balance
	shard.priorSpendUnits[slot] = min(totalUnits, availableUnits)
	*balance = availableUnits - shard.priorSpendUnits[slot]
	shard.dirtyPages[slot/pageSlotCount], shard.dirtyPatientPages[slot/pageSlotCount] = true, true
	if totalUnits > availableUnits {
		if shard.withExcess.CheckedAdd(index) {
			shard.earlierHolds = nil
		}
	} else {
		shard.withExcess.Remove(index)
	}
}

// chargeExcess follows the refund of a hold on patients.
func (shard *Shard) chargeExcess(patients patient.PackedSet) {
	affected := patients.Unpack()
	affected.And(shard.withExcess)
	for _, index := range affected.ToArray() {
		totalUnits, _ := sumPriorAndMergedUnits(shard.readPriorSpend(index))
		shard.chargePriorSpend(index, totalUnits)
	}
}

// readExcess returns the part of the patient's prior spend that is not charged, or a lower bound if it is unbounded.
func (shard *Shard) readExcess(index patient.Index) (excessUnits uint64, isUnbounded bool) {
	if !shard.withExcess.Contains(index) {
		return 0, false
	}
	knownUnits, isUnbounded := sumKnownUnits(shard.readPriorSpend(index))
	return knownUnits - min(knownUnits, shard.priorSpendUnits[patient.GetSlot(index)]), isUnbounded
}

// readPriorSpend returns the stored record of an itemized patient, and derives that of any other.
func (shard *Shard) readPriorSpend(index patient.Index) *statev1.PriorSpendRecord {
	switch {
	case shard.itemized.Contains(index):
		record := new(statev1.PriorSpendRecord)
		if encoded, found := shard.store.Get(makePriorSpendKey(index)); !found || proto.Unmarshal(encoded, record) != nil {
			panic(fmt.Sprintf("budget shard %d: the prior spend of index %d is missing or corrupt", shard.id, index))
		}
		return record
	case shard.isMigrated(index):
		return &statev1.PriorSpendRecord{SpendEntries: shard.readColumnEntries(index)}
	default:
		return shard.deriveDeclarations(index)
	}
}

func makePriorSpendKey(index patient.Index) []byte {
	return statestore.AppendIntegerKey([]byte{priorSpendPrefix}, uint64(patient.GetSlot(index)))
}
