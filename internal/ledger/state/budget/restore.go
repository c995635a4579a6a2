package budget

import (
	"encoding/binary"
	"fmt"
	"math"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// A gap is a time of which a restore had no log: a missing part of the archive, or the time after a backup of version 2
// or 3. The lost ledger may have enrolled and charged anybody in it, so its bound also applies to later enrollments.
//
//	"#gaps"            GapHistoryRecord
//	"#lost" digest:16  LostPatientRecord
const (
	gapHistoryKey     = "#gaps"
	lostPatientPrefix = "#lost"
)

// retireNextSlot adds a slot that has no allowance, hospital or token. Hospitals cache indexes, so if it were assigned
// again, one patient's records could be charged to another.
func (shard *Shard) retireNextSlot() {
	// No token is known to have such a digest.
	var digest patient.Digest
	binary.BigEndian.PutUint32(digest[:], uint32(len(shard.remainingUnits)))
	slot := shard.directory.add(digest)
	shard.policyIDs = append(shard.policyIDs, 0)
	shard.priorSpendUnits = append(shard.priorSpendUnits, 0)
	shard.remainingUnits = append(shard.remainingUnits, 0)
	shard.dirtyPages[slot/pageSlotCount] = true
}

// chargeGap charges as much of units as the patient's allowance covers.
func (shard *Shard) chargeGap(slot uint32, units uint64) {
	balance := shard.getMutableBalance(slot)
	chargedUnits := min(units, *balance)
	*balance -= chargedUnits
	shard.dirtyPages[slot/pageSlotCount] = true
	// The total of an itemized patient can fall, which returns allowance, so the charge must displace it. A single value falls
	// only through a correction, which is archived before any hold can use it. See [Shard.chargeBound] for a gap.
	index := patient.MakeIndex(shard.id, slot)
	if units > chargedUnits && (shard.withExcess.Contains(index) || shard.itemized.Contains(index) && shard.hasThirdVersion()) {
		shard.priorSpendUnits[slot] -= min(units-chargedUnits, shard.priorSpendUnits[slot])
		shard.dirtyPatientPages[slot/pageSlotCount] = true
		if !shard.withExcess.Contains(index) {
			totalUnits, _ := sumPriorAndMergedUnits(shard.readPriorSpend(index))
			shard.chargePriorSpend(index, totalUnits)
		}
	}
}

// chargeBound is [Shard.chargeGap] for units that include a gap's bound. The gap may have had a correction, so the patient may
// have spent what any prior spend now withholds. A single value that the charge displaces moves to a record, which keeps
// its units. Repeating the correction then returns only what the bound does not need.
func (shard *Shard) chargeBound(slot uint32, units uint64) {
	index := patient.MakeIndex(shard.id, slot)
	if shard.priorSpendUnits[slot] > 0 && units > shard.readBalance(index) && !shard.itemized.Contains(index) && shard.hasFifthVersion() {
		shard.store.Set(makePriorSpendKey(index), statestore.Marshal(shard.readPriorSpend(index)))
		shard.itemized.Add(index)
		shard.entryColumn.setNumbers(slot, nil)
	}
	shard.chargeGap(slot, units)
}

// chargeTruncatedBounds completes the restores of version 4, which charged a bound only as far as the balance went, and left a
// single value in place. That shows in a balance of exactly zero. What they left uncharged is unknown, so the whole bound
// displaces the value, which changes nothing until a correction lowers it.
func (shard *Shard) chargeTruncatedBounds() {
	var unitsByPolicy [MaxPolicyCount]uint64
	for _, gap := range shard.readGaps() {
		// An earlier version's restore stored its bound without retired slots, and its gap had no corrections.
		if gap.RetiredSlotCount == 0 || len(gap.UnitsByPolicy) == 0 {
			continue
		}
		for id, policy := range shard.policies {
			// The record has only the highest charge of any policy, so with several only the share is known to be the patient's.
			units := accounting.ScaleUnits(policy.GetCapacityUnits(), gap.ShareBillionths)
			if id == 0 && len(gap.UnitsByPolicy) == 1 {
				units = gap.UnitsByPolicy[0]
			}
			unitsByPolicy[id] = accounting.AddUnits(unitsByPolicy[id], units)
		}
	}
	for slot := range shard.iteratePatientSlots {
		index, units := patient.MakeIndex(shard.id, slot), unitsByPolicy[shard.policyIDs[slot]]
		if units > 0 && shard.priorSpendUnits[slot] > 0 && shard.isMigrated(index) && !shard.itemized.Contains(index) && shard.readBalance(index) == 0 {
			shard.chargeBound(slot, units)
		}
	}
}

// computeGapUnits returns what all restores charge to a new patient of policy.
func (shard *Shard) computeGapUnits(policy *pomonav1.Policy) (units uint64, isRestored bool) {
	gaps := shard.readGaps()
	for _, gap := range gaps {
		if len(gap.UnitsByPolicy) == 0 {
			// The record has only a range of retired slots.
			continue
		}
		if int(policy.Id) < len(gap.UnitsByPolicy) {
			units = accounting.AddUnits(units, gap.UnitsByPolicy[policy.Id])
		} else if int(policy.Order) < len(gap.UnitsByOrder) {
			units = accounting.AddUnits(units, gap.UnitsByOrder[policy.Order])
			units = accounting.AddUnits(units, accounting.ScaleUnits(policy.CapacityUnits, gap.ShareBillionths))
		} else {
			units = math.MaxUint64
		}
	}
	return units, len(gaps) > 0
}

// CountPatients returns the number of slots that are neither retired nor the duplicate of a merge.
func (shard *Shard) CountPatients() uint64 {
	patientCount := uint64(len(shard.remainingUnits)) - shard.duplicates.GetCardinality()
	for _, gap := range shard.readGaps() {
		patientCount -= uint64(gap.RetiredSlotCount)
	}
	return patientCount
}

// CountSlots returns the number of slots, retired ones included.
func (shard *Shard) CountSlots() int { return len(shard.remainingUnits) }

// iteratePatientSlots yields the slots that are not retired, in ascending order.
func (shard *Shard) iteratePatientSlots(yield func(slot uint32) bool) {
	var slot uint32
	end := &statev1.GapRecord{FirstRetiredSlot: uint32(shard.CountSlots())}
	for _, gap := range append(shard.readGaps(), end) {
		for ; slot < gap.FirstRetiredSlot; slot++ {
			if !yield(slot) {
				return
			}
		}
		slot += gap.RetiredSlotCount
	}
}

// encodeRetiredSet returns the retired indexes from firstSlot to endSlot, or nil if there is none.
func (shard *Shard) encodeRetiredSet(firstSlot, endSlot uint32) []byte {
	retired, firstIndex := patient.NewSet(), uint64(patient.MakeIndex(shard.id, 0))
	for _, gap := range shard.readGaps() {
		start, end := max(firstSlot, gap.FirstRetiredSlot), min(endSlot, gap.FirstRetiredSlot+gap.RetiredSlotCount)
		retired.AddRange(firstIndex+uint64(start), firstIndex+uint64(max(start, end)))
	}
	if retired.IsEmpty() {
		return nil
	}
	return patient.EncodeSet(retired)
}

func (shard *Shard) readGaps() []*statev1.GapRecord {
	var history statev1.GapHistoryRecord
	if encoded, _ := shard.store.Get([]byte(gapHistoryKey)); proto.Unmarshal(encoded, &history) != nil {
		panic(fmt.Sprintf("budget shard %d: the record at key %q is corrupt", shard.id, gapHistoryKey))
	}
	return history.Gaps
}

// readLostPatient returns an empty record if there is none.
func (shard *Shard) readLostPatient(digest patient.Digest) *statev1.LostPatientRecord {
	record := new(statev1.LostPatientRecord)
	if encoded, _ := shard.store.Get(makeLostPatientKey(digest)); proto.Unmarshal(encoded, record) != nil {
		panic(fmt.Sprintf("budget shard %d: a lost patient's record is corrupt", shard.id))
	}
	return record
}

func makeLostPatientKey(digest patient.Digest) []byte {
	return append([]byte(lostPatientPrefix), digest[:]...)
}
