package budget

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// This file is frozen. Only package backup/frozen calls it, to restore a backup of version 2 or 3. Its methods run
// offline on a shard at version 3, and are not commands.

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
func (shard *Shard) ChargeHolds() (holdCount int) {
	holdCount = shard.holds.Len()
	shard.endHolds(nil)
	return holdCount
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

// RestoreValueAfterMerge stores declared at the merged token that it names, as the lost ledger did. The migration takes
// the value's ID from this copy, and may delete the kept token's. It follows [Shard.ReplayMerge].
func (shard *Shard) RestoreValueAfterMerge(declared Declaration) {
	index, found := shard.findPatient(declared.Digest, "")
	if !found {
		return
	}
	record, value := shard.readConvertedPriorSpend(index), declared.makeValue()
	if declared.DuplicateCount == 0 && slices.ContainsFunc(record.PriorSpend.Values, func(earlier *statev1.PriorSpendValue) bool {
		return earlier.DuplicateCount == 0 && impliesValue(earlier, value)
	}) {
		return
	}
	value.DuplicateCount = countDuplicates(record.Merge)
	record.ValuesAfterMerge = addPriorValue(record.ValuesAfterMerge, value)
	shard.writePriorSpend(index, record)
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
	shard.recordRestoredPatients(gap.LostPatients)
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

// LostPatient was enrolled in the gap.
type LostPatient struct {
	Digest patient.Digest
	Slot   uint32
	Policy *pomonav1.Policy
	// ExtraUnits is charged in addition to the gap's cost under Policy.
	ExtraUnits uint64
}

// fillLostSlots enrolls lostPatients, and retires every other slot below endSlot. It returns a record without a
// charge for each range of retired slots.
func (shard *Shard) fillLostSlots(lostPatients []LostPatient, endSlot int) (retired []*statev1.GapRecord, err error) {
	if endSlot > patient.MaxSlotCount {
		return nil, fmt.Errorf("the lost ledger may have used %d slots, and the limit is %d", endSlot, patient.MaxSlotCount)
	}
	retireSlotsBefore := func(slot int) {
		if firstSlot := shard.CountSlots(); firstSlot < slot {
			retired = append(retired, &statev1.GapRecord{FirstRetiredSlot: uint32(firstSlot), RetiredSlotCount: uint32(slot - firstSlot)})
		}
		for shard.CountSlots() < slot {
			shard.retireNextSlot()
		}
	}
	for len(lostPatients) > 0 {
		first := lostPatients[0]
		retireSlotsBefore(int(first.Slot))
		command := &statev1.Enroll{Policy: OmitCeiling(first.Policy)}
		for slot := first.Slot; len(lostPatients) > 0 && lostPatients[0].Slot == slot && lostPatients[0].Policy == first.Policy; slot++ {
			command.TokenDigests, lostPatients = append(command.TokenDigests, lostPatients[0].Digest[:]...), lostPatients[1:]
		}
		if result := shard.enrollPatients(command); result.Error != nil {
			return nil, apierror.FromDetail(result.Error)
		}
	}
	retireSlotsBefore(endSlot)
	return retired, nil
}

// Directory is what a restore keeps in memory of one shard's backup.
type Directory struct {
	directory directory
	policyIDs []uint8
	isPatient []bool
}

// GetDirectory returns a view that shares memory with the shard, which must not change afterwards.
func (shard *Shard) GetDirectory() *Directory {
	view := &Directory{shard.directory, shard.policyIDs, make([]bool, shard.CountSlots())}
	for slot := range shard.iteratePatientSlots {
		view.isPatient[slot] = true
	}
	return view
}

// CountSlots returns the number of slots, retired ones included.
func (view *Directory) CountSlots() int { return len(view.policyIDs) }

// FindPolicyID returns the policy of an enrolled patient.
func (view *Directory) FindPolicyID(digest patient.Digest) (id uint32, found bool) {
	slot, found := view.directory.findSlot(digest)
	if !found {
		return 0, false
	}
	return uint32(view.policyIDs[slot]), true
}

// FindDigest returns the digest of the patient who has slot.
func (view *Directory) FindDigest(slot uint32) (digest patient.Digest, found bool) {
	if int(slot) >= view.CountSlots() || !view.isPatient[slot] {
		return digest, false
	}
	return view.directory.digests[slot], true
}
