package budget

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// Version 1 kept only the prior spend of a patient's first enrollment, so the total of its patients has no upper bound. From
// version 5 a patient is denied while any hospital's enrollment of that time is unrestated. It is restated by an import that has
// prior spend and no spend ID, or by the operator's confirmation.
//
// Every enrollment since version 2 has an access record. So those of version 1 that no hospital has repeated are the
// ones without a record, which the shard lists once, when it enters version 5. The empty name is the operator.
//
//	"w" hospital name   HospitalRecord, with the patients whose enrollment is unrestated. No row is empty.
//	"x" kept slot:8 hospital name "/" duplicate's index:8   1 while a kept token awaits that duplicate, and 0 once it is restated
//	"#restored"         the patients whom this release's restores of versions 2 and 3 have enrolled, which have no record either
const (
	unrestatedPrefix       = 'w'
	awaitedDuplicatePrefix = 'x'
	restoredPatientsKey    = "#restored"
	// mergedSuffix follows the name of a duplicate's hospital in the row of the kept token. No hospital has such a name, so an
	// import of the kept token, which omits the duplicate's value, does not restate it.
	mergedSuffix = "/merged"
	// movedSuffix follows that name in the row of the duplicate, once the kept token awaits it. Such a row denies nobody.
	movedSuffix = "/moved"
	// uncheckedMergesName is the row of every kept token, from the entry into version 5 until all shards have moved their duplicates.
	uncheckedMergesName = "*" + mergedSuffix
)

// readRestoredPatients lacks those of an earlier release's restore. They look like the operator's of version 1, and only their
// policy can show that they are not; see [Shard.clearUnrestated].
func (shard *Shard) readRestoredPatients() *patient.Set {
	encoded, _ := shard.store.Get([]byte(restoredPatientsKey))
	return patient.OpenPackedSet(encoded).Unpack()
}

func (shard *Shard) recordRestoredPatients(lostPatients []LostPatient) {
	restored := shard.readRestoredPatients()
	for _, lost := range lostPatients {
		restored.Add(patient.MakeIndex(shard.id, lost.Slot))
	}
	if len(lostPatients) > 0 {
		shard.store.Set([]byte(restoredPatientsKey), patient.EncodeSet(restored))
	}
}

// EnterVersion implements [versioned.Upgrader].
func (shard *Shard) EnterVersion(previous, version uint32) {
	if previous < clusterversion.Fifth && version >= clusterversion.Fifth {
		shard.findUnrestatedEnrollments()
		shard.chargeTruncatedBounds()
	}
}

func (shard *Shard) findUnrestatedEnrollments() {
	// The operator has no row of patients, and has enrolled those whom no hospital has.
	ofOperator := patient.NewSet()
	for slot := range shard.iteratePatientSlots {
		ofOperator.Add(patient.MakeIndex(shard.id, slot))
	}
	for _, row := range shard.hospitals.SelectAll() {
		ofOperator.AndNot(row.patients)
		modifyHospital(shard.unrestated, row.name).patients = row.patients.Clone()
	}
	modifyHospital(shard.unrestated, "").patients = ofOperator
	shard.store.Scan([]byte{accessPrefix}, []byte{accessPrefix + 1}, func(_, encoded []byte) bool {
		var record pomonav1.AccessRecord
		if err := proto.Unmarshal(encoded, &record); err != nil {
			panic(fmt.Sprintf("budget shard %d: an access record is corrupt: %v", shard.id, err))
		}
		if row := shard.unrestated.Get(record.Hospital); record.Kind == pomonav1.AccessKind_ACCESS_KIND_ENROLLMENT && row != nil && !row.patients.IsEmpty() {
			row.patients.AndNot(patient.OpenPackedSet(record.PatientSet).Unpack())
		}
		return true
	})
	ofOperator.AndNot(shard.readRestoredPatients())
	unchecked := modifyHospital(shard.unrestated, uncheckedMergesName).patients
	for _, index := range roaring.AndNot(shard.itemized, shard.duplicates).ToArray() {
		if shard.readPriorSpend(index).Merge != nil {
			unchecked.Add(index)
		}
	}
	shard.indexUnrestated()
}

func (shard *Shard) loadUnrestated() (err error) {
	codec := hospitalCodec
	codec.Prefix = unrestatedPrefix
	if shard.unrestated, err = statestore.OpenTable(shard.store, codec); err == nil {
		shard.indexUnrestated()
	}
	return err
}

// indexUnrestated follows each change of the rows. It builds their union from its members, because the containers of an excluded
// set can affect the encoding of an admitted one, and must not depend on a restart.
func (shard *Shard) indexUnrestated() {
	var sets []*patient.Set
	for _, row := range shard.unrestated.SelectAll() {
		if row.patients.IsEmpty() {
			shard.unrestated.Delete(row.name)
		} else if !strings.HasSuffix(row.name, movedSuffix) {
			sets = append(sets, row.patients)
		}
	}
	shard.withUnrestated = patient.NewSet(roaring.FastOr(sets...).ToArray()...)
}

// recordRestatement takes the indexes that command has enrolled. It returns the positions of the duplicates that command restates,
// which stay in their rows until the kept token has their values.
func (shard *Shard) recordRestatement(command *statev1.Enroll, indexes []patient.Index) (duplicatePositions []uint32) {
	// A file without the column may be only the hospital's list of patients, and version 1 had no spend IDs.
	if len(command.PriorSpendUnits) == 0 || command.SpendId != "" {
		return nil
	}
	for _, row := range []*hospital{shard.unrestated.Get(command.Hospital), shard.unrestated.Get(command.Hospital + movedSuffix)} {
		if row == nil {
			continue
		}
		for position, index := range indexes {
			if shard.duplicates.Contains(index) && row.patients.Contains(index) {
				duplicatePositions = append(duplicatePositions, uint32(position))
			}
		}
		modifyHospital(shard.unrestated, row.name).patients.AndNot(roaring.AndNot(patient.NewSet(indexes...), shard.duplicates))
		shard.indexUnrestated()
	}
	return duplicatePositions
}

// clearUnrestated writes no access record, because it admits only patients who had nothing to restate.
func (shard *Shard) clearUnrestated(command *statev1.ClearUnrestated) *statev1.ShardResult {
	ofOperator := modifyHospital(shard.unrestated, "").patients
	ofOperator.AndNot(patient.NewSet(slices.DeleteFunc(ofOperator.ToArray(), func(index patient.Index) bool {
		return !slices.Contains(command.LaterPolicyIds, uint32(shard.policyIDs[patient.GetSlot(index)]))
	})...))
	if command.AreDuplicatesMoved {
		modifyHospital(shard.unrestated, uncheckedMergesName).patients.Clear()
	}
	shard.indexUnrestated()
	return &statev1.ShardResult{}
}

// listUnrestatedPolicyIDs returns the distinct policies of the patients who await the operator.
func (shard *Shard) listUnrestatedPolicyIDs() (policyIDs []uint32) {
	if row := shard.unrestated.Get(""); row != nil {
		row.patients.Iterate(func(index patient.Index) bool {
			if id := uint32(shard.policyIDs[patient.GetSlot(index)]); !slices.Contains(policyIDs, id) {
				policyIDs = append(policyIDs, id)
			}
			return true
		})
	}
	return policyIDs
}

func (shard *Shard) confirmPriorSpend(command *statev1.ConfirmPriorSpend) *statev1.ShardResult {
	for _, row := range shard.unrestated.Select(func(row *hospital) bool { return command.All || row.name == command.Hospital }) {
		confirmed := row.patients.ToArray()
		if !command.All {
			confirmed = shard.omitSharedSpend(row.name, confirmed)
		}
		if len(confirmed) > 0 {
			record := &pomonav1.AccessRecord{Kind: pomonav1.AccessKind_ACCESS_KIND_PRIOR_SPEND_CONFIRMATION}
			record.Hospital, _, _ = strings.Cut(strings.TrimPrefix(row.name, uncheckedMergesName), "/")
			shard.recordAccess(command.Caller, record, confirmed...)
			modifyHospital(shard.unrestated, row.name).patients.AndNot(patient.NewSet(confirmed...))
		}
	}
	shard.indexUnrestated()
	return &statev1.ShardResult{}
}

// omitSharedSpend removes from indexes the patients with prior spend whom another hospital has enrolled. That hospital's equal
// value is taken for the repetition of version 1's, which may be hospitalName's, so only both restatements give the total.
func (shard *Shard) omitSharedSpend(hospitalName string, indexes []patient.Index) []patient.Index {
	ofOthers := patient.NewSet()
	for row := range shard.hospitals.IterateUnordered() {
		if row.name != hospitalName {
			ofOthers.Or(row.patients)
		}
	}
	return slices.DeleteFunc(indexes, func(index patient.Index) bool {
		return ofOthers.Contains(index) && (shard.priorSpendUnits[patient.GetSlot(index)] > 0 || shard.itemized.Contains(index))
	})
}

// moveUnrestated applies either step of the move from a duplicate to its kept token, or of its end.
func (shard *Shard) moveUnrestated(command *statev1.MoveUnrestated) *statev1.ShardResult {
	index, rejection := shard.findOnePatient(command.TokenDigest, "")
	if rejection != nil {
		return rejection
	}
	if shard.duplicates.Contains(index) != command.AtDuplicate {
		return &statev1.ShardResult{KeptDigests: shard.readKeptDigest(index)}
	}
	for _, name := range command.Hospitals {
		switch name = strings.TrimSuffix(name, movedSuffix); {
		case command.AtDuplicate:
			// A wait that a restatement has overtaken is recorded too, so that the next import ends it.
			if modifyHospital(shard.unrestated, name).patients.Remove(index); !strings.HasSuffix(name, mergedSuffix) {
				setMember(modifyHospital(shard.unrestated, name+movedSuffix).patients, index, !command.IsRestated)
			}
		case !strings.HasSuffix(name, mergedSuffix):
			// A former kept token's own duplicates are moved again by the merge that has made it a duplicate.
			shard.setAwaitedDuplicate(index, name, command.DuplicateIndex, !command.IsRestated)
		}
	}
	shard.indexUnrestated()
	return &statev1.ShardResult{}
}

// setAwaitedDuplicate keeps the token at keptIndex in the row of hospitalName while that has yet to restate any of its duplicates.
func (shard *Shard) setAwaitedDuplicate(keptIndex patient.Index, hospitalName string, duplicateIndex patient.Index, isAwaited bool) {
	prefix := statestore.AppendIntegerKey([]byte{awaitedDuplicatePrefix}, uint64(patient.GetSlot(keptIndex)))
	prefix = slices.Clip(append(prefix, hospitalName+"/"...))
	key, awaiting := statestore.AppendIntegerKey(prefix, uint64(duplicateIndex)), modifyHospital(shard.unrestated, hospitalName+mergedSuffix).patients
	var otherKeys [][]byte
	shard.store.Scan(prefix, statestore.GetPrefixEnd(prefix), func(otherKey, value []byte) bool {
		if isRestated := value[0] == 0; bytes.Equal(otherKey, key) {
			// A merge may have read the duplicate before its restatement.
			isAwaited = isAwaited && !isRestated
		} else if !isRestated {
			otherKeys = append(otherKeys, bytes.Clone(otherKey))
		}
		return true
	})
	// A confirmation empties the row, and leaves its keys.
	for ; len(otherKeys) > 0 && !awaiting.Contains(keptIndex); otherKeys = otherKeys[1:] {
		shard.store.Delete(otherKeys[0])
	}
	if isAwaited {
		shard.store.Set(key, []byte{1})
	} else {
		shard.store.Set(key, []byte{0})
	}
	setMember(awaiting, keptIndex, isAwaited || len(otherKeys) > 0)
}

// listUnrestatedHospitals returns sorted names.
func (shard *Shard) listUnrestatedHospitals(index patient.Index) []string {
	if !shard.withUnrestated.Contains(index) && !shard.duplicates.Contains(index) {
		return nil
	}
	return listHospitalNames(shard.unrestated, index)
}

// countUnrestated counts the persons of patients, whose duplicates are counted at their kept tokens.
func (shard *Shard) countUnrestated(patients *patient.Set) uint32 {
	return uint32(patients.GetCardinality() - patients.AndCardinality(shard.duplicates))
}

// countAwaitingPatients counts those of excluded whom only a restatement would admit. They are in a study's denied fraction,
// so that it pauses rather than train without them.
func (shard *Shard) countAwaitingPatients(excluded []patient.Index) (count uint64) {
	if shard.withUnrestated.IsEmpty() {
		return 0
	}
	for _, index := range excluded {
		if shard.withUnrestated.Contains(index) && !shard.withdrawn.Contains(index) {
			count++
		}
	}
	return count
}

func (shard *Shard) countUnrestatedByHospital() (counts []*pomonav1.UnrestatedCount) {
	for _, row := range shard.unrestated.SelectAll() {
		counts = append(counts, &pomonav1.UnrestatedCount{Hospital: row.name, PatientCount: shard.countUnrestated(row.patients)})
	}
	return slices.DeleteFunc(counts, func(count *pomonav1.UnrestatedCount) bool { return count.PatientCount == 0 })
}

// visitUnrestatedSlots visits the slots from firstSlot to endSlot whose patients are denied.
func (shard *Shard) visitUnrestatedSlots(firstSlot, endSlot uint32, visit func(slot uint32)) {
	shard.withUnrestated.Iterate(func(index patient.Index) bool {
		slot := patient.GetSlot(index)
		if firstSlot <= slot && slot < endSlot {
			visit(slot)
		}
		return slot < endSlot
	})
}

// listUnrestatedDuplicates returns one page of the duplicates that have yet to be moved. A move removes its duplicate from it.
func (shard *Shard) listUnrestatedDuplicates() (digests []byte) {
	indexes, _ := shard.listPage(roaring.And(shard.withUnrestated, shard.duplicates), 0)
	for _, index := range indexes {
		digests = append(digests, shard.directory.digests[patient.GetSlot(index)][:]...)
	}
	return digests
}
