package budget

import (
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// Each hospital may declare what a patient has spent outside the ledger, and its highest value stands. The ledger cannot
// know how two hospitals' values overlap, even if they are equal, so it adds them. A caller may assert that its values
// are shared: one that equals another hospital's is then ignored.
//
// A value from cluster version 1 has no declarer. It counts until a hospital that could be its source, because it had
// already enrolled the patient, declares the same value. So once every hospital has repeated its import, the total is
// the sum of their values.
//
// The priorSpendUnits column is the part of that total which is charged. It is less than the total if the allowance was
// already spent or held, because the escrow invariant covers prior spend too. Such a patient has an excess and a
// balance of zero, and whatever a hold returns is charged as prior spend at once.
//
// Most patients have a single value that is charged in full. The column and one bit for the declaring hospital
// describe them. Only the others, the itemized patients, have a PriorSpendRecord, which is not kept in memory.
const priorSpendPrefix = 'q'

// declarationResult is the effect of one declaration of prior spend.
type declarationResult struct {
	// isRaised reports that the patient's total rose, and isBelowEarlier that the hospital has declared a higher value.
	isRaised, isBelowEarlier bool
	// keptDigest is set if the patient is a duplicate.
	keptDigest []byte
}

// declarePriorSpend merges a positive value into the patient's prior spend.
func (shard *Shard) declarePriorSpend(declarer *hospital, slot uint32, units uint64, isUnbounded, isShared bool) declarationResult {
	index := patient.MakeIndex(shard.id, slot)
	chargedUnits, isSingleValue := shard.priorSpendUnits[slot], !isUnbounded && !shard.itemized.Contains(index)
	if isSingleValue && chargedUnits == units {
		if !declarer.patients.Contains(index) && shard.isOnlySource(declarer, index) {
			declarer.patients.Add(index)
		}
		if isShared || declarer.patients.Contains(index) {
			return declarationResult{}
		}
	}
	defer declarer.patients.Add(index)
	if isSingleValue && chargedUnits == 0 && units <= *shard.getMutableBalance(slot) {
		shard.chargePriorSpend(index, units)
		return declarationResult{isRaised: true}
	}

	record := shard.readPriorSpend(index)
	previousUnits, _ := sumPriorSpend(record)
	mergeDeclaration(record, isShared, &statev1.PriorSpendDeclaration{
		Hospital: declarer.name, Units: units, Unbounded: isUnbounded,
		RepeatsUnattributed: units == record.UnattributedUnits && shard.mayHaveEnrolled(declarer.name, index),
	})
	shard.writePriorSpend(index, record)
	totalUnits, _ := sumPriorSpend(record)
	isBelowEarlier := slices.ContainsFunc(record.Declarations, func(earlier *statev1.PriorSpendDeclaration) bool {
		return earlier.Hospital == declarer.name && earlier.Units > units
	})
	return declarationResult{totalUnits > previousUnits, isBelowEarlier, record.Merge.GetKeptDigest()}
}

// mayHaveEnrolled is always true for the operator, whose enrollments without a hospital leave no record.
func (shard *Shard) mayHaveEnrolled(hospitalName string, index patient.Index) bool {
	enroller := shard.hospitals.Get(hospitalName)
	return hospitalName == "" || enroller != nil && enroller.patients.Contains(index)
}

// isOnlySource reports whether no other hospital can have stated the patient's single value.
func (shard *Shard) isOnlySource(declarer *hospital, index patient.Index) bool {
	hasPatient := func(row *hospital) bool { return row.name != declarer.name && row.patients.Contains(index) }
	return shard.mayHaveEnrolled(declarer.name, index) &&
		len(shard.declarers.Select(hasPatient)) == 0 && len(shard.hospitals.Select(hasPatient)) == 0
}

// writePriorSpend stores and charges record.
func (shard *Shard) writePriorSpend(index patient.Index, record *statev1.PriorSpendRecord) {
	shard.store.Set(makePriorSpendKey(index), statestore.Marshal(record))
	shard.itemized.Add(index)
	totalUnits, _ := sumPriorAndMergedUnits(record)
	shard.chargePriorSpend(index, totalUnits)
}

// sumPriorAndMergedUnits is [sumPriorSpend] with the amounts of a merge.
func sumPriorAndMergedUnits(record *statev1.PriorSpendRecord) (totalUnits uint64, isUnbounded bool) {
	declaredUnits, isUnbounded := sumPriorSpend(record)
	mergedUnits := sumMergedUnits(record.Merge)
	return accounting.AddUnits(declaredUnits, mergedUnits), isUnbounded || mergedUnits == math.MaxUint64
}

// mergeDeclaration keeps the higher of latest and the same hospital's earlier value.
func mergeDeclaration(record *statev1.PriorSpendRecord, isShared bool, latest *statev1.PriorSpendDeclaration) {
	position := slices.IndexFunc(record.Declarations, func(earlier *statev1.PriorSpendDeclaration) bool {
		return earlier.Hospital == latest.Hospital
	})
	isEqual := func(other *statev1.PriorSpendDeclaration) bool { return other.Units == latest.Units }
	isRepeat := latest.Units == record.UnattributedUnits || slices.ContainsFunc(record.Declarations, isEqual)
	if position >= 0 {
		earlier := record.Declarations[position]
		earlier.Units, earlier.Unbounded = max(earlier.Units, latest.Units), latest.Unbounded
	} else if !isShared || !isRepeat || latest.Unbounded {
		record.Declarations = append(record.Declarations, latest)
	}
}

// sumPriorSpend saturates at math.MaxUint64, which is also the total of an unbounded spend.
func sumPriorSpend(record *statev1.PriorSpendRecord) (totalUnits uint64, isUnbounded bool) {
	unattributedUnits := record.UnattributedUnits
	for _, declaration := range record.Declarations {
		if declaration.Unbounded {
			return math.MaxUint64, true
		}
		// A hospital that raises its value must not replace one that may be another's.
		if declaration.RepeatsUnattributed && declaration.Units == record.UnattributedUnits {
			unattributedUnits = 0
		}
		totalUnits = accounting.AddUnits(totalUnits, declaration.Units)
	}
	return accounting.AddUnits(totalUnits, unattributedUnits), false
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

// readExcess returns the part of the patient's prior spend that is not charged, or zero if the spend is unbounded.
func (shard *Shard) readExcess(index patient.Index) (excessUnits uint64, isUnbounded bool) {
	if !shard.withExcess.Contains(index) {
		return 0, false
	}
	totalUnits, isUnbounded := sumPriorAndMergedUnits(shard.readPriorSpend(index))
	if isUnbounded {
		return 0, true
	}
	return totalUnits - shard.priorSpendUnits[patient.GetSlot(index)], false
}

// readPriorSpend returns the stored record of an itemized patient, and derives that of any other.
func (shard *Shard) readPriorSpend(index patient.Index) *statev1.PriorSpendRecord {
	record := new(statev1.PriorSpendRecord)
	if shard.itemized.Contains(index) {
		if encoded, found := shard.store.Get(makePriorSpendKey(index)); !found || proto.Unmarshal(encoded, record) != nil {
			panic(fmt.Sprintf("budget shard %d: the prior spend of index %d is missing or corrupt", shard.id, index))
		}
		return record
	}
	units := shard.priorSpendUnits[patient.GetSlot(index)]
	for _, declarer := range shard.declarers.Select(func(row *hospital) bool { return row.patients.Contains(index) }) {
		record.Declarations = append(record.Declarations,
			&statev1.PriorSpendDeclaration{Hospital: declarer.name, Units: units})
	}
	if len(record.Declarations) == 0 {
		record.UnattributedUnits = units
	}
	return record
}

func makePriorSpendKey(index patient.Index) []byte {
	return statestore.AppendIntegerKey([]byte{priorSpendPrefix}, uint64(patient.GetSlot(index)))
}
