package budget

import (
	"fmt"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/sequenceset"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// decisionCursor is what the shard knows of one decision group's decisions.
//
// A Reserve can be delayed for any time, and so arrive after its transaction's
// decision. The shard must refuse it, or the hold would never end. It therefore
// remembers every decided transaction: those below floorSequence as a range,
// and the rest one by one until the floor passes them.
type decisionCursor struct {
	decisionGroup uint32
	// position counts the decisions applied from the group's queue for this shard.
	position      uint64
	floorSequence uint64
	decided       *roaring64.Bitmap
}

func (cursor *decisionCursor) isDecided(sequence uint64) bool {
	return sequence < cursor.floorSequence || cursor.decided.Contains(sequence)
}

func (shard *Shard) getCursor(decisionGroup uint32) *decisionCursor {
	if cursor := shard.cursors.Get(uint64(decisionGroup)); cursor != nil {
		return cursor
	}
	return &decisionCursor{decisionGroup: decisionGroup, decided: roaring64.New()}
}

// settleHolds applies the decisions that follow the cursor, all of them or none.
func (shard *Shard) settleHolds(command *statev1.Settle) *statev1.ShardResult {
	if command.DecisionGroup >= MaxDecisionGroupCount {
		return reject(apierror.InvalidArgument, "decision_group %d is not below %d", command.DecisionGroup, MaxDecisionGroupCount)
	}
	cursor := shard.getCursor(command.DecisionGroup)
	if command.FirstPosition > cursor.position {
		return &statev1.ShardResult{Cursor: cursor.position}
	}
	decisions := command.Decisions[min(cursor.position-command.FirstPosition, uint64(len(command.Decisions))):]

	unchargedSets := make([]patient.PackedSet, len(decisions))
	for offset, decision := range decisions {
		var err error
		if unchargedSets[offset], err = shard.validateDecision(command.DecisionGroup, decision); err != nil {
			return reject(apierror.InvalidArgument, "decision on transaction %d of decision group %d: %v",
				decision.Sequence, command.DecisionGroup, err)
		}
	}

	shard.updateChargedKeys(command, decisions, cursor.position+uint64(len(decisions)))
	for offset, decision := range decisions {
		if len(decision.AbortedBitmap) > 0 {
			for sequence := range sequenceset.Iterate(decision.Sequence, decision.AbortedBitmap) {
				shard.releaseHold(shard.holds.Get(makeHoldKey(command.DecisionGroup, sequence)))
				cursor.decided.Add(sequence)
			}
			continue
		}
		key := makeHoldKey(command.DecisionGroup, decision.Sequence)
		if ended := shard.holds.Get(key); ended != nil {
			shard.refundHold(ended, decision.CostUnits, unchargedSets[offset])
			if ended.record.StoresDelta && len(decision.CostUnits) > 0 {
				shard.appendCharge(ended, decision.CostUnits, unchargedSets[offset])
			} else if ended.record.Study != "" && len(decision.CostUnits) > 0 {
				shard.recordStudyCharge(ended.record.Study, ended.admitted, decision)
			}
			shard.deleteHold(ended)
		}
		cursor.decided.Add(decision.Sequence)
	}
	cursor.position += uint64(len(decisions))
	cursor.floorSequence = max(cursor.floorSequence, command.FloorSequence)
	cursor.decided.RemoveRange(0, cursor.floorSequence)
	shard.cursors.Set(uint64(command.DecisionGroup), cursor)
	return &statev1.ShardResult{Cursor: cursor.position}
}

// releaseHold ends released, which may be nil, with no charge.
func (shard *Shard) releaseHold(released *hold) {
	if released != nil {
		shard.refundHold(released, nil, patient.PackedSet{})
		shard.deleteHold(released)
	}
}

func (shard *Shard) deleteHold(ended *hold) {
	shard.holds.Delete(ended.getKey())
	shard.holdIndex.removeHold(ended)
	if ended.record.StoresDelta {
		shard.removeRoundHold(ended)
	}
}

// validateDecision checks that a charge lies within its hold, and returns the
// uncharged patients. The decision group has checked the same, so a failure
// means lost or corrupt state; refusing leaves the allowance held, which is safe.
func (shard *Shard) validateDecision(decisionGroup uint32, decision *statev1.ShardDecision) (uncharged patient.PackedSet, err error) {
	if decision.Sequence > maxSequence {
		return uncharged, fmt.Errorf("sequence exceeds %d", uint64(maxSequence))
	}
	if len(decision.CostUnits) == 0 {
		return uncharged, nil
	}
	charged := shard.holds.Get(makeHoldKey(decisionGroup, decision.Sequence))
	if charged == nil {
		return uncharged, fmt.Errorf("shard %d has no hold to charge", shard.id)
	}
	reservedUnits := charged.record.CostUnits
	if len(decision.CostUnits) != len(reservedUnits) {
		return uncharged, fmt.Errorf("cost_units has %d values, and the hold has %d", len(decision.CostUnits), len(reservedUnits))
	}
	for policyID, costUnits := range decision.CostUnits {
		if costUnits > reservedUnits[policyID] {
			return uncharged, fmt.Errorf("cost_units[%d] is %d, above the reserved %d", policyID, costUnits, reservedUnits[policyID])
		}
	}
	if uncharged, err = patient.ParsePackedSet(decision.UnchargedPatientSet); err != nil {
		return uncharged, fmt.Errorf("uncharged_patient_set: %w", err)
	}
	if extra, found := uncharged.FindExtra(charged.admitted); found {
		return uncharged, fmt.Errorf("uncharged_patient_set has index %d, which is not held", extra)
	}
	return uncharged, nil
}
