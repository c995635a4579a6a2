package budget

import (
	"fmt"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// This file assigns, offline, the slots that the lost ledger may have used after its backup. See restore.go.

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

// ListStudyNames returns the studies that have charged the shard's patients, or hold them. A name may be repeated.
func (shard *Shard) ListStudyNames() (names []string) {
	for _, study := range shard.studies.SelectAll() {
		names = append(names, study.Study)
	}
	for _, held := range shard.holds.SelectAll() {
		if held.record.Study != "" {
			names = append(names, held.record.Study)
		}
	}
	return names
}
