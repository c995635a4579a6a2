package budget

import (
	"fmt"

	"github.com/RoaringBitmap/roaring/v2"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// A reservation has no cost under a policy whose ceiling it would exceed, which denies that policy's patients. From
// version 3 it also denies each kept token that has a duplicate under that policy, so a merge raises no ceiling.
const duplicatePolicyPrefix = 'm'

func (shard *Shard) loadDuplicatePolicies() (err error) {
	shard.keptByDuplicatePolicy = map[uint8]*patient.Set{}
	prefix := []byte{duplicatePolicyPrefix}
	shard.store.Scan(prefix, statestore.GetPrefixEnd(prefix), func(key, encoded []byte) bool {
		policyID := key[len(key)-1]
		if shard.keptByDuplicatePolicy[policyID], err = patient.DecodeSet(encoded); err != nil {
			err = fmt.Errorf("decode the patients with a duplicate under policy %d: %w", policyID, err)
		}
		return err == nil
	})
	return err
}

// addDuplicatePolicies binds the kept token at index to the ceilings of policyIDs.
func (shard *Shard) addDuplicatePolicies(index patient.Index, policyIDs []uint32) {
	for _, id := range policyIDs {
		policyID := uint8(id)
		if policyID == shard.policyIDs[patient.GetSlot(index)] {
			continue
		}
		if shard.keptByDuplicatePolicy[policyID] == nil {
			shard.keptByDuplicatePolicy[policyID] = patient.NewSet()
		}
		if kept := shard.keptByDuplicatePolicy[policyID]; kept.CheckedAdd(index) {
			shard.store.Set([]byte{duplicatePolicyPrefix, policyID}, patient.EncodeSet(kept))
		}
	}
}

// computeFloorUnits returns what a patient must keep after command. For a kept token with a duplicate under another policy, that is
// the highest floor of its policies, as a share of the capacity that the merge has left to the person.
func (shard *Shard) computeFloorUnits(index patient.Index, command *statev1.Reserve) uint64 {
	policyID := int(shard.policyIDs[patient.GetSlot(index)])
	maxBillionths, isMerged := accounting.GetUnits(command.FloorBillionths, policyID), false
	if len(command.FloorBillionths) > 0 {
		for duplicatePolicyID, kept := range shard.keptByDuplicatePolicy {
			if kept.Contains(index) {
				maxBillionths, isMerged = max(maxBillionths, accounting.GetUnits(command.FloorBillionths, int(duplicatePolicyID))), true
			}
		}
	}
	if !isMerged {
		return accounting.GetUnits(command.FloorUnits, policyID)
	}
	capacityUnits := shard.policies[policyID].CapacityUnits
	return accounting.ScaleUnits(capacityUnits-min(capacityUnits, shard.readPriorSpend(index).Merge.GetWithheldUnits()), maxBillionths)
}

// selectExcludedPatients returns those whom a reservation of costUnits denies whatever their balance. The caller must
// not modify the result.
func (shard *Shard) selectExcludedPatients(costUnits []uint64) *patient.Set {
	excluded := shard.withdrawn
	if !shard.withUnrestated.IsEmpty() {
		excluded = roaring.Or(excluded, shard.withUnrestated)
	}
	if len(shard.keptByDuplicatePolicy) == 0 {
		return excluded
	}
	// The order is fixed, because it can affect the encoding of the admitted set.
	for policyID := range MaxPolicyCount {
		if kept := shard.keptByDuplicatePolicy[uint8(policyID)]; kept != nil && (policyID >= len(costUnits) || costUnits[policyID] == 0) {
			excluded = roaring.Or(excluded, kept)
		}
	}
	return excluded
}
