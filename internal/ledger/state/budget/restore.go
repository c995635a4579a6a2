package budget

import (
	"encoding/binary"
	"fmt"
	"math"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// The exported methods of this file turn a backup of a shard into the first state of a restored one. They run offline,
// before any replica exists, and are not commands. The gap is the time from the backup to the loss of the ledger.
//
//	"#gaps"            GapHistoryRecord
//	"#lost" digest:16  LostPatientRecord
const (
	gapHistoryKey     = "#gaps"
	lostPatientPrefix = "#lost"
)

// Gap bounds what the lost ledger did to one shard after its backup.
type Gap struct {
	// FirstPolicy has ID 0. It is the nominal policy of retired slots.
	FirstPolicy *pomonav1.Policy
	// UnitsByPolicy is charged to the backup's patients and LostPatients, and each of Charges to its own patients.
	UnitsByPolicy []uint64
	Charges       []AttributedCharge
	// ChargedDuplicates are charged like other patients. The backup's other duplicates were denied throughout the gap.
	ChargedDuplicates map[patient.Digest]bool
	// LostPatients are distinct, absent from the backup, and in ascending order of slots that it lacks.
	LostPatients []LostPatient
	// EndSlot exceeds every slot that the lost ledger may have assigned, and those of LostPatients.
	EndSlot int
	// Record applies to later enrollments. Its retired slots are not set.
	Record *statev1.GapRecord
}

// AttributedCharge is a commit's part on one shard. Its patients may include slots that the backup lacks.
type AttributedCharge struct {
	Patients patient.PackedSet
	// CostUnits is by policy ID.
	CostUnits []uint64
}

// ChargeHolds charges every hold in full, and forgets the position in each decision group's queue. A shard and a
// decision group are captured at different instants, so neither a hold's outcome nor the queue can be relied on.
func (shard *Shard) ChargeHolds() (holdCount int, err error) {
	holds := shard.holds.SelectAll()
	for _, held := range holds {
		id := held.record.Id
		result := shard.settleHolds(&statev1.Settle{
			DecisionGroup: id.GetDecisionGroup(), FirstPosition: shard.getCursor(id.GetDecisionGroup()).position,
			Decisions: []*statev1.ShardDecision{{Sequence: id.GetSequence(), CostUnits: held.record.CostUnits}},
		})
		if result.Error != nil {
			return 0, apierror.FromDetail(result.Error)
		}
	}
	for _, cursor := range shard.cursors.SelectAll() {
		shard.cursors.Delete(uint64(cursor.decisionGroup))
	}
	return len(holds), nil
}

// ReplayWithdrawal withdraws a patient, at once or when the patient is enrolled. isNew is false if it had no effect.
func (shard *Shard) ReplayWithdrawal(digest patient.Digest, caller *statev1.Caller) (isNew bool) {
	index, found := shard.findPatient(digest, "")
	if !found {
		record := shard.readLostPatient(digest)
		isNew, record.Withdrawn = !record.Withdrawn, true
		shard.store.Set(makeLostPatientKey(digest), statestore.Marshal(record))
	} else if isNew = !shard.withdrawn.Contains(index); isNew {
		shard.withdrawConsent(&statev1.WithdrawConsent{TokenDigest: digest[:], Caller: caller})
	}
	return isNew
}

// Declaration is one hospital's acknowledged statement of one patient's prior spend.
type Declaration struct {
	Digest   patient.Digest
	Hospital string
	Units    uint64
	IsShared bool
	// Order is the Rényi order of Units. It is zero if the backup lacks the policy, and the spend is then unbounded.
	Order uint32
	// IsSeparate is set if cluster version 2 may have applied the value, and so added it to those of the person's other tokens.
	IsSeparate bool
	// DuplicateCount is the number of duplicates that the person had at the declaration, or zero if that is unknown.
	DuplicateCount uint32
}

// RestoreDeclaration is [Shard.ReplayDeclaration], but a separate value of a merged token describes that token alone. That
// of a duplicate reaches the kept token through a repeated merge, or [Shard.RaiseMergedSpend].
func (shard *Shard) RestoreDeclaration(declared Declaration) {
	if !declared.IsSeparate || shard.ReadMergeState(declared.Digest) == nil {
		shard.ReplayDeclaration(declared)
	} else if index, found := shard.findPatient(declared.Digest, ""); found {
		shard.storeInRecord(index, shard.readConvertedPriorSpend(index), declared.makeValue())
	} else {
		record := shard.readLostPatient(declared.Digest)
		record.PriorSpendValues = addPriorValue(record.PriorSpendValues, declared.makeValue())
		shard.store.Set(makeLostPatientKey(declared.Digest), statestore.Marshal(record))
	}
}

// DuplicateSpend is the spend of one duplicate in a backup.
type DuplicateSpend struct {
	// stored and restored are its prior spend before and after the receipts, and chargedUnits is the rest.
	stored, restored *statev1.TokenPriorSpend
	chargedUnits     uint64
}

// RestoreDuplicate calls [Shard.RestoreDeclaration] for each of declarations, which name the token with digest.
func (shard *Shard) RestoreDuplicate(digest patient.Digest, declarations []Declaration) (spend DuplicateSpend) {
	index, isEnrolled := shard.findPatient(digest, "")
	readPriorSpend := func() *statev1.TokenPriorSpend {
		if isEnrolled {
			return shard.readConvertedPriorSpend(index).PriorSpend
		}
		return &statev1.TokenPriorSpend{Values: shard.readLostPatient(digest).PriorSpendValues}
	}
	if slot := patient.GetSlot(index); isEnrolled {
		spend.chargedUnits = shard.policies[shard.policyIDs[slot]].CapacityUnits - *shard.getMutableBalance(slot) - shard.priorSpendUnits[slot]
	}
	spend.stored = readPriorSpend()
	for _, declared := range declarations {
		shard.RestoreDeclaration(declared)
	}
	spend.restored = readPriorSpend()
	return spend
}

// RaiseMergedSpend charges the restored values of duplicates, in the catalog's order, to a kept token whose merge is
// finished in the backup.
func (shard *Shard) RaiseMergedSpend(keptDigest patient.Digest, duplicates []DuplicateSpend) {
	index, found := shard.findPatient(keptDigest, "")
	if !found {
		return
	}
	record := shard.readConvertedPriorSpend(index)
	sumValues := func(token *statev1.TokenPriorSpend) uint64 {
		return sumPersonPriorSpend([]*statev1.TokenPriorSpend{token}, record.PriorSpend.Order).getUpperBound()
	}
	raised, totalUnits := proto.CloneOf(record.Merge), uint64(0)
	for position, duplicate := range duplicates {
		if len(raised.Duplicates) > 0 {
			raised.Duplicates[position] = duplicate.restored
			continue
		}
		// Version 2 kept only a sum. The shards are captured at different instants, so it may lack a value that a
		// duplicate has, and a duplicate may lack a charge that it has. The conversion of the merge makes it exact.
		restoredUnits := sumValues(duplicate.restored)
		raised.SpendUnits = accounting.AddUnits(raised.SpendUnits, restoredUnits-min(restoredUnits, sumValues(duplicate.stored)))
		totalUnits = accounting.AddUnits(totalUnits, accounting.AddUnits(restoredUnits, duplicate.chargedUnits))
	}
	raised.SpendUnits = max(raised.SpendUnits, totalUnits)
	record.Merge = joinMergeStates(record.Merge, raised)
	shard.writePriorSpend(index, record)
}

// ReadMergeState returns nil unless the token is merged.
func (shard *Shard) ReadMergeState(digest patient.Digest) *statev1.MergeState {
	if index, found := shard.findPatient(digest, ""); found {
		return shard.readPriorSpend(index).Merge
	}
	return shard.readLostPatient(digest).Merge
}

// ReplayMerge applies one of [ListMergeSuspensions], at once or when the patient is enrolled. It reports whether the
// token's merge is finished.
func (shard *Shard) ReplayMerge(suspension *statev1.UpdateMerge, caller *statev1.Caller) (isFinished bool) {
	digest := patient.Digest(suspension.TokenDigest)
	if _, found := shard.findPatient(digest, ""); found {
		shard.updateMerge(&statev1.UpdateMerge{TokenDigest: digest[:], State: suspension.State, Caller: caller})
	} else {
		record := shard.readLostPatient(digest)
		record.Merge = joinMergeStates(record.Merge, suspension.State)
		shard.store.Set(makeLostPatientKey(digest), statestore.Marshal(record))
	}
	return shard.ReadMergeState(digest).Finished
}

// ReopenMerge denies an enrolled kept token until its merge is repeated.
func (shard *Shard) ReopenMerge(keptDigest patient.Digest) {
	if index, found := shard.findPatient(keptDigest, ""); found {
		record := shard.readConvertedPriorSpend(index)
		record.Merge = &statev1.MergeState{TokenCount: record.Merge.GetTokenCount()}
		shard.writePriorSpend(index, record)
	}
}

// CoverGap enrolls and charges the patients of gap, and stores what applies to later ones. The shard must be at version
// 3. It follows [Shard.ChargeHolds], and precedes the replays.
func (shard *Shard) CoverGap(gap Gap) error {
	shard.policies[0] = OmitCeiling(gap.FirstPolicy)
	backupSlotCount := shard.CountSlots()
	retired, err := shard.fillLostSlots(gap.LostPatients, gap.EndSlot)
	if err != nil {
		return err
	}
	record := proto.CloneOf(gap.Record)
	record.FirstRetiredSlot = uint32(shard.CountSlots())
	history := &statev1.GapHistoryRecord{Gaps: append(append(shard.readGaps(), retired...), record)}
	shard.store.Set([]byte(gapHistoryKey), statestore.Marshal(history))

	chargeCost := func(slot uint32, costUnits []uint64) {
		// A denied duplicate's earlier holds are charged.
		wasDenied := int(slot) < backupSlotCount && shard.readKeptDigest(patient.MakeIndex(shard.id, slot)) != nil &&
			!gap.ChargedDuplicates[shard.directory.digests[slot]]
		if !wasDenied && int(slot) < shard.CountSlots() && int(shard.policyIDs[slot]) < len(costUnits) {
			shard.chargeGap(slot, costUnits[shard.policyIDs[slot]])
		}
	}
	for slot := range shard.iteratePatientSlots {
		chargeCost(slot, gap.UnitsByPolicy)
	}
	for _, charge := range gap.Charges {
		for batch := range charge.Patients.IterateBatches(&shard.batchBuffer) {
			for _, index := range batch {
				chargeCost(patient.GetSlot(index), charge.CostUnits)
			}
		}
	}
	for _, lost := range gap.LostPatients {
		shard.chargeGap(lost.Slot, lost.ExtraUnits)
	}
	return nil
}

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
	// The total of an itemized patient can fall, which returns allowance, so the charge must displace it. A single value never falls.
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

// coverNewPatient applies the gaps to a patient who has just been given a slot.
func (shard *Shard) coverNewPatient(slot uint32, digest patient.Digest, gapUnits uint64) {
	lost, index := shard.readLostPatient(digest), patient.MakeIndex(shard.id, slot)
	if lost.Withdrawn {
		for _, caller := range append(lost.LaterCallers, lost.Caller) {
			shard.withdrawConsent(&statev1.WithdrawConsent{TokenDigest: digest[:], Caller: caller})
		}
	}
	undeclaredUnits := lost.PriorSpendUnits - min(lost.PriorSpendUnits, shard.priorSpendUnits[slot])
	if undeclaredUnits > 0 && shard.hasThirdVersion() {
		// The values' hospitals will declare them again, which must not add to a charge of the gap.
		record := shard.readConvertedPriorSpend(index)
		record.PriorSpend.MinTotalUnits, undeclaredUnits = lost.PriorSpendUnits, 0
		shard.writePriorSpend(index, record)
	}
	shard.chargeGap(slot, accounting.AddUnits(gapUnits, undeclaredUnits))
	if lost.Merge != nil && shard.hasThirdVersion() {
		record := shard.readConvertedPriorSpend(index)
		record.Merge = lost.Merge
		shard.writePriorSpend(index, record)
	} else if lost.Merge != nil {
		// The enrollment's own prior spend is declared next.
		shard.writePriorSpend(index, &statev1.PriorSpendRecord{Merge: lost.Merge})
	}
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
