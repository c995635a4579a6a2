package budget

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// This file has the command that a restore applies where the shard's archived log ends.
//
// Afterwards no patient's spend is below what the lost ledger had let anybody use. A Reserve that had an effect outside
// the ledger is either in the archived log, or one of those whose costs add up to at most max_unarchived_share. The
// first kind is settled, settled here by its decision, or charged in full. The share covers the second kind.

const (
	// restoreHistoryKey holds a RestoreHistoryRecord.
	restoreHistoryKey = "#restores"
	// unchargedSharePrefix precedes the slot of each patient whose allowance did not cover a restore's share. The value is the
	// sum of the uncovered units, as a varint.
	unchargedSharePrefix = "#uncharged"
)

func (shard *Shard) restoreShard(command *statev1.RestoreShard) *statev1.ShardResult {
	restores := shard.readRestores()
	if len(restores) > 0 && restores[len(restores)-1].RestoreId == command.RestoreId {
		return &statev1.ShardResult{}
	}
	decisionsByHold := map[uint64]*statev1.ShardDecision{}
	for _, recovered := range command.Decisions {
		decision := &statev1.ShardDecision{
			Sequence: recovered.Sequence, CostUnits: recovered.CostUnits, UnchargedPatientSet: recovered.UnchargedPatientSet,
		}
		if _, err := shard.validateDecision(recovered.DecisionGroup, decision); err != nil {
			return reject(apierror.InvalidArgument, "decision on transaction %d of decision group %d: %v",
				decision.Sequence, recovered.DecisionGroup, err)
		}
		decisionsByHold[makeHoldKey(recovered.DecisionGroup, recovered.Sequence)] = decision
	}
	bound := command.Bound
	if bound != nil && (len(bound.Policies) == 0 || len(bound.UnitsByOrder) <= accounting.MaxOrder) {
		return reject(apierror.InvalidArgument, "bound has %d policies and %d units_by_order, expected at least 1 and %d",
			len(bound.Policies), len(bound.UnitsByOrder), accounting.MaxOrder+1)
	}

	shard.endHolds(decisionsByHold)
	for decisionGroup, sequence := range command.FirstSequences {
		shard.cursors.Set(uint64(decisionGroup),
			&decisionCursor{decisionGroup: uint32(decisionGroup), floorSequence: sequence, decided: roaring64.New()})
	}
	var shareUnitsByPolicy, unitsByPolicy [MaxPolicyCount]uint64
	for id, policy := range shard.policies {
		shareUnitsByPolicy[id] = accounting.ScaleUnits(policy.GetCapacityUnits(), command.UnarchivedBillionths)
		unitsByPolicy[id] = shareUnitsByPolicy[id]
		if bound != nil && policy != nil {
			unitsByPolicy[id] = accounting.AddUnits(unitsByPolicy[id], computeBoundUnits(bound, policy))
		}
	}
	chargePatient := shard.chargeGap
	if bound != nil {
		chargePatient = shard.chargeBound
		// Only the entries of version 4 can move to a record unchanged.
		for shard.hasFifthVersion() && shard.countUnmigratedSlots() > 0 {
			shard.migratePriorSpend()
		}
	}
	// A duplicate has been denied since an archived command, so it has no unarchived hold. But another token's bound may stand
	// for releases that had both, and a merge finds that overlap only in spend that both tokens have.
	exempt := shard.duplicates.Clone()
	for _, digest := range command.UnmergedDigests {
		if index, rejection := shard.findOnePatient(digest, ""); rejection == nil {
			exempt.Remove(index)
		}
	}
	for slot := range shard.iteratePatientSlots {
		if index := patient.MakeIndex(shard.id, slot); !exempt.Contains(index) {
			// The charge takes from the balance, and may displace prior spend.
			availableUnits := shard.readBalance(index) + shard.priorSpendUnits[slot]
			chargePatient(slot, unitsByPolicy[shard.policyIDs[slot]])
			chargedUnits := availableUnits - shard.readBalance(index) - shard.priorSpendUnits[slot]
			if shareUnits := shareUnitsByPolicy[shard.policyIDs[slot]]; chargedUnits < shareUnits && shard.hasFifthVersion() {
				shard.store.Set(makeUnchargedShareKey(slot), binary.AppendUvarint(nil, shard.readUnchargedShare(slot)+shareUnits-chargedUnits))
			}
		}
	}
	shard.store.Set([]byte(restoreHistoryKey), statestore.Marshal(&statev1.RestoreHistoryRecord{Restores: append(restores, &statev1.RestoreRecord{
		RestoreId: command.RestoreId, SlotCount: uint32(shard.CountSlots()), UnarchivedBillionths: command.UnarchivedBillionths,
	})}))
	if bound.GetRetiredSlotCount() > 0 {
		shard.recordGap(bound)
	}
	return &statev1.ShardResult{}
}

// endHolds settles each hold by its valid decision, or else charges it in full, and then forgets the position in each
// decision group's queue.
func (shard *Shard) endHolds(decisionsByHold map[uint64]*statev1.ShardDecision) {
	for _, held := range shard.holds.SelectAll() {
		id, decision := held.record.Id, decisionsByHold[held.getKey()]
		if decision == nil {
			decision = &statev1.ShardDecision{Sequence: id.GetSequence(), CostUnits: held.record.CostUnits}
		}
		shard.settleHolds(&statev1.Settle{
			DecisionGroup: id.GetDecisionGroup(), FirstPosition: shard.getCursor(id.GetDecisionGroup()).position,
			Decisions: []*statev1.ShardDecision{decision},
		})
	}
	for _, cursor := range shard.cursors.SelectAll() {
		shard.cursors.Delete(uint64(cursor.decisionGroup))
	}
	shard.deleteChargedKeys(func(*statev1.ChargedKeysRecord) bool { return true })
}

func computeBoundUnits(bound *statev1.StatedBound, policy *pomonav1.Policy) uint64 {
	return accounting.AddUnits(
		bound.UnitsByOrder[min(policy.Order, accounting.MaxOrder)], accounting.ScaleUnits(policy.CapacityUnits, bound.ShareBillionths))
}

// recordGap retires the slots that the lost ledger may have assigned, and stores the charge of later enrollments.
func (shard *Shard) recordGap(bound *statev1.StatedBound) {
	record := &statev1.GapRecord{
		ShareBillionths: bound.ShareBillionths, FirstRetiredSlot: uint32(shard.CountSlots()),
		RetiredSlotCount: min(bound.RetiredSlotCount, uint32(patient.MaxSlotCount-shard.CountSlots())),
	}
	for _, policy := range bound.Policies {
		record.UnitsByPolicy = append(record.UnitsByPolicy, computeBoundUnits(bound, policy))
	}
	// A lost patient may have had any policy, and so bears the highest charge of any.
	highestUnits := slices.Max(record.UnitsByPolicy)
	record.UnitsByPolicy = slices.Repeat([]uint64{highestUnits}, len(bound.Policies))
	for _, units := range bound.UnitsByOrder {
		record.UnitsByOrder = append(record.UnitsByOrder, max(units, highestUnits))
	}
	if shard.policies[0] == nil {
		shard.policies[0] = OmitCeiling(bound.Policies[0])
	}
	for range record.RetiredSlotCount {
		shard.retireNextSlot()
	}
	shard.store.Set([]byte(gapHistoryKey), statestore.Marshal(&statev1.GapHistoryRecord{Gaps: append(shard.readGaps(), record)}))
}

func (shard *Shard) readRestores() []*statev1.RestoreRecord {
	var history statev1.RestoreHistoryRecord
	if encoded, _ := shard.store.Get([]byte(restoreHistoryKey)); proto.Unmarshal(encoded, &history) != nil {
		panic(fmt.Sprintf("budget shard %d: the record at key %q is corrupt", shard.id, restoreHistoryKey))
	}
	return history.Restores
}

func makeUnchargedShareKey(slot uint32) []byte {
	return statestore.AppendIntegerKey([]byte(unchargedSharePrefix), uint64(slot))
}

func (shard *Shard) readUnchargedShare(slot uint32) uint64 {
	encoded, _ := shard.store.Get(makeUnchargedShareKey(slot))
	units, _ := binary.Uvarint(encoded)
	return units
}

// sumRestoreUnits returns the shares of the patient's restores, including what [Shard.readUnchargedShare] returns.
func (shard *Shard) sumRestoreUnits(slot uint32) (units uint64) {
	for _, restore := range shard.readRestores() {
		if slot < restore.SlotCount {
			units = accounting.AddUnits(units, accounting.ScaleUnits(shard.policies[shard.policyIDs[slot]].CapacityUnits, restore.UnarchivedBillionths))
		}
	}
	return units
}

// GetQueuePosition returns how many of a decision group's decisions the shard has applied.
func (shard *Shard) GetQueuePosition(decisionGroup uint32) uint64 {
	if cursor := shard.cursors.Get(uint64(decisionGroup)); cursor != nil {
		return cursor.position
	}
	return 0
}

// ObserveDirectHolds calls observe for each hold of a direct transaction that the shard has, for each whose key it has kept after
// the charge, and for each later one. observe must not retain its arguments.
func (shard *Shard) ObserveDirectHolds(observe func(id *statev1.HoldID, digest []byte)) {
	shard.observeHold = func(record *statev1.Reserve) {
		if len(record.TransactionDigest) == TransactionDigestSize {
			observe(record.Id, record.TransactionDigest)
		}
	}
	for _, held := range shard.holds.SelectAll() {
		shard.observeHold(held.record)
	}
	shard.visitChargedKeys(observe)
}

// References is what a shard has stored of the other groups, whose archived logs may end before its own.
type References struct {
	Holds []*statev1.HoldID
	// NextSequences has, by decision group, a sequence number above all that the shard has seen.
	NextSequences map[uint32]uint64
	Policies      []*pomonav1.Policy
	StudyNames    []string
	// Merges has each duplicate with its kept token.
	Merges []*statev1.RecordMerge
}

// ListReferences returns values that the caller must not modify.
func (shard *Shard) ListReferences() References {
	references := References{NextSequences: map[uint32]uint64{}, StudyNames: shard.ListStudyNames()}
	for _, cursor := range shard.cursors.SelectAll() {
		if references.NextSequences[cursor.decisionGroup] = cursor.floorSequence; !cursor.decided.IsEmpty() {
			references.NextSequences[cursor.decisionGroup] = cursor.decided.Maximum() + 1
		}
	}
	for _, held := range shard.holds.SelectAll() {
		id := held.record.Id
		references.Holds = append(references.Holds, id)
		references.NextSequences[id.GetDecisionGroup()] = max(references.NextSequences[id.GetDecisionGroup()], id.GetSequence()+1)
	}
	for _, policy := range shard.policies {
		if policy != nil {
			references.Policies = append(references.Policies, policy)
		}
	}
	for _, index := range shard.duplicates.ToArray() {
		digest := shard.directory.digests[patient.GetSlot(index)]
		references.Merges = append(references.Merges, &statev1.RecordMerge{KeptDigest: shard.readKeptDigest(index), DuplicateDigest: digest[:]})
	}
	return references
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

// ReadMergeState returns nil unless the token is merged.
func (shard *Shard) ReadMergeState(digest patient.Digest) *statev1.MergeState {
	if index, found := shard.findPatient(digest, ""); found {
		return shard.readPriorSpend(index).Merge
	}
	return shard.readLostPatient(digest).Merge
}
