package decision

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// Recovery observes the replay of a group's archived log, and keeps two things that the group discards and a restore
// needs. It changes no state.
//
//   - A decision that a shard has confirmed. The shard's archived log may end before it settled the hold.
//   - A version that the retention rule has deleted. Models are archived after the log, so all later ones may be missing.
type Recovery struct {
	group *Group
	// readCursor returns a lower bound of the position that a shard's replay reaches in the group's queue.
	readCursor func(shard uint32) uint64
	// confirmed has, for each shard, the discarded decisions from that position on.
	confirmed [patient.MaxShardCount]shardQueue
	// firstCursors has, for each shard, the position before which the snapshot had discarded the decisions.
	firstCursors [patient.MaxShardCount]uint64
	// deletedByStudy is in order of deletion. Only its first element can have weights.
	deletedByStudy map[string][]deletedModel
}

type deletedModel struct {
	record *statev1.ModelRecord
	// weights is nil if the group had a placeholder.
	weights []byte
}

// StartRecovery must precede the replay. The shards may be replayed meanwhile: readCursor returns the position that one
// has reached so far, and affects only how much is kept.
func (group *Group) StartRecovery(readCursor func(shard uint32) uint64) *Recovery {
	group.recovery = &Recovery{group: group, readCursor: readCursor, deletedByStudy: map[string][]deletedModel{}}
	for shard := range group.queues {
		group.recovery.confirmed[shard].cursor = group.queues[shard].cursor
		group.recovery.firstCursors[shard] = group.queues[shard].cursor
	}
	return group.recovery
}

// keepDecisions precedes the removal of the shard's decisions before cursor. recovery may be nil.
func (recovery *Recovery) keepDecisions(shard uint32, cursor uint64) {
	if recovery == nil {
		return
	}
	queue, confirmed := &recovery.group.queues[shard], &recovery.confirmed[shard]
	for _, decision := range queue.decisions[:max(cursor, queue.cursor)-queue.cursor] {
		confirmed.addDecision(decision)
	}
	confirmed.advanceCursor(min(recovery.readCursor(shard), confirmed.getEnd()))
}

// keepModel precedes the deletion of model. recovery may be nil.
func (recovery *Recovery) keepModel(study *statev1.StudyRecord, model *statev1.ModelRecord) {
	if recovery == nil {
		return
	}
	group, name := recovery.group, study.Definition.Name
	deleted := recovery.deletedByStudy[name]
	switch {
	case len(deleted) > 0 && deleted[0].record.Metadata.Version > model.Metadata.Version:
		// An old version was unpinned.
	case group.hasWeights(model):
		// A version whose steps do not apply is as lost as a placeholder.
		weights, _ := ReadValue(model.Weights, model.Steps, 0, int(model.Weights.GetSizeBytes()), group.ReadChunks)
		recovery.deletedByStudy[name] = []deletedModel{{model, weights}}
	default:
		recovery.deletedByStudy[name] = append(deleted, deletedModel{record: model})
	}
}

// FindDecision returns nil if neither the replayed log nor the records have the decision on a hold that the replayed shard has.
// It must precede the RestoreGroup command.
func (recovery *Recovery) FindDecision(shard uint32, sequence uint64) *statev1.ShardDecision {
	if queued := cmp.Or(recovery.confirmed[shard].findDecision(sequence), recovery.group.queues[shard].findDecision(sequence)); queued != nil {
		return queued
	}
	return recovery.group.rebuildDecision(shard, sequence)
}

// rebuildDecision returns what [Group.recordDecision] has queued for a direct transaction, or nil unless the group has its
// access and audit records. A round has no access record, and its audit record has only a hash of the uncharged patients.
func (group *Group) rebuildDecision(shard uint32, sequence uint64) *statev1.ShardDecision {
	var access statev1.TransactionAccessRecord
	encoded, found := group.store.Get(makeAccessKey(sequence))
	if !found || access.UnmarshalVT(encoded) != nil || access.HistoryPosition < group.sealed.DroppedPosition {
		return nil
	}
	outcome, admitted := group.decodeRecord(group.readRecord(access.HistoryPosition)).Outcome, patient.OpenPackedSet(access.AdmittedPatientSet)
	decision := &statev1.ShardDecision{Sequence: sequence}
	if !IsCharged(outcome.State) {
		return decision
	} else if admitted.CountMembers() != outcome.AdmittedCount {
		// A shard's set was admitted by its hash.
		return nil
	}
	for admittedShard := range admitted.SplitByShard() {
		if admittedShard == shard {
			decision.CostUnits = outcome.CostUnits
		}
	}
	for unchargedShard, uncharged := range patient.OpenPackedSet(access.UnchargedPatientSet).SplitByShard() {
		if unchargedShard == shard {
			decision.UnchargedPatientSet = uncharged.Encode()
		}
	}
	return decision
}

// BoundRoundDecision returns a decision on a round's hold that charges at least what the discarded one did, or nil. It is exact
// unless the round committed with uncharged patients, of whom its audit record has only a hash, or earlier lacks its admitted shards.
// earlier is a replay of the same group that has ended while the round was undecided, and so has its sequence number.
func (recovery *Recovery) BoundRoundDecision(earlier *Recovery, shard uint32, sequence uint64) *statev1.ShardDecision {
	opened := earlier.group.transactions.Select(func(transaction *statev1.TransactionRecord) bool {
		return transaction.Reservation.Sequence == sequence && transaction.Outcome.GetAttempt() != nil
	})
	if len(opened) == 0 {
		return nil
	}
	encoded, found := recovery.group.findRecord(opened[0].Outcome)
	if !found {
		return nil
	}
	outcome, decision := recovery.group.decodeRecord(encoded).Outcome, &statev1.ShardDecision{Sequence: sequence}
	_, isAdmitted := findShardPatients(opened[0].Reservation.Admitted, shard)
	if IsCharged(outcome.State) && (isAdmitted || opened[0].Outcome.State != stateReserved) {
		decision.CostUnits = outcome.CostUnits
	}
	return decision
}

// ListDroppedCharges returns each decision with a cost, from position on in the shard's queue, whose audit or access record has been
// dropped. Only version 4 dropped records before every shard had confirmed them. It must precede the RestoreGroup command.
func (recovery *Recovery) ListDroppedCharges(shard uint32, position uint64) (charges []*statev1.ShardDecision) {
	group, queue := recovery.group, &recovery.group.queues[shard]
	for offset, decision := range queue.decisions {
		if queue.cursor+uint64(offset) < position || len(decision.CostUnits) == 0 {
			continue
		}
		var access statev1.TransactionAccessRecord
		encoded, found := group.store.Get(makeAccessKey(decision.Sequence))
		if decision.Sequence < group.sealed.DroppedSequence ||
			found && access.UnmarshalVT(encoded) == nil && access.HistoryPosition < group.sealed.DroppedPosition {
			charges = append(charges, decision)
		}
	}
	return charges
}

// HasDecisionsFrom reports whether the replay has seen every decision from position on in the shard's queue. If not, the
// group's snapshot was taken after the shard had confirmed more than its archived log has.
func (recovery *Recovery) HasDecisionsFrom(shard uint32, position uint64) bool {
	return recovery.firstCursors[shard] <= position
}

// GetNextSequence returns the lowest sequence number that the replayed log has not used.
func (recovery *Recovery) GetNextSequence() uint64 { return recovery.group.nextSequence }

// GetFloorSequence returns the lowest sequence number that the replayed log has not decided.
func (recovery *Recovery) GetFloorSequence() uint64 { return recovery.group.floorSequence }

// IsUnopened reports whether the replayed log has neither opened nor aborted sequence. It must precede the RestoreGroup command.
func (recovery *Recovery) IsUnopened(sequence uint64) bool {
	return sequence >= recovery.group.nextSequence || recovery.group.findGrant(sequence) != nil
}

// CountDecisionsFrom returns how many decisions the shard's queue has had from position on.
func (recovery *Recovery) CountDecisionsFrom(shard uint32, position uint64) uint64 {
	return max(recovery.group.queues[shard].getEnd(), position) - position
}

// FindFirstRecentRound returns at most the first of the study's last maxCount charged rounds that opened at or after sinceUnixMs.
// It returns math.MaxUint64 if there is none.
func (recovery *Recovery) FindFirstRecentRound(study string, sinceUnixMs int64, maxCount uint64) uint64 {
	group := recovery.group
	var rounds []uint64
	if dropped := group.readDroppedStudy(study); dropped != nil && dropped.LatestChargeTimeUnixMs >= sinceUnixMs {
		// This stands for every dropped round.
		rounds = append(rounds, 1)
	}
	group.scanAttemptRecords(&pomonav1.AttemptID{Study: study}, func(encoded []byte) bool {
		if outcome := group.decodeRecord(encoded).Outcome; outcome.ChargedCount > 0 && outcome.OpenTimeUnixMs >= sinceUnixMs {
			rounds = append(rounds, outcome.GetAttempt().GetRound())
		}
		return true
	})
	count := int(min(maxCount, uint64(len(rounds))))
	return append(rounds, math.MaxUint64)[len(rounds)-count]
}

// ListPolicies returns the policies that the group requires.
func (recovery *Recovery) ListPolicies() []*pomonav1.Policy {
	return recovery.group.requiredPolicies.Policies
}

// ReadModelFunc returns a version's weights and optimizer state from the archive, or nil if it lacks them.
type ReadModelFunc func(version uint64) (weights, optimizerState []byte)

// RecoverModels passes to apply the RestoreChunk commands that store the versions for which the study has placeholders, and returns the
// study's part of the RestoreGroup command. It accepts only weights with the hash that their release recorded.
func (recovery *Recovery) RecoverModels(
	studyName string, readModel ReadModelFunc, apply func(*statev1.DecisionCommand),
) *statev1.StudyRestore {
	group, study := recovery.group, recovery.group.studies.Get(studyName)
	// A placeholder can belong to several versions, and have another size than their files. So each value gets a new blob.
	storeBlob := func(model *statev1.ModelRecord, purpose string, value []byte) *statev1.Blob {
		name := fmt.Appendf(nil, "%s %q %d %x %d", purpose, studyName, model.Metadata.Version, model.Weights.GetId(), group.historyLength)
		hash := sha256.Sum256(name)
		blob, commands := SplitBlob(max(binary.BigEndian.Uint64(hash[:]), 1), value)
		for _, command := range commands {
			apply(&statev1.DecisionCommand{Operation: &statev1.DecisionCommand_RestoreChunk{
				RestoreChunk: &statev1.RestoreChunk{Chunk: command.GetStageChunk()},
			}})
		}
		return blob
	}
	restore := &statev1.StudyRestore{Study: studyName}
	// newest is the latest readable version so far.
	var newest *statev1.ModelRecord
	var newestOptimizerState []byte
	recoverModel := func(model *statev1.ModelRecord, weights []byte) bool {
		var optimizerState []byte
		if weights == nil {
			weights, optimizerState = readModel(model.Metadata.Version)
			if hash := sha256.Sum256(weights); !bytes.Equal(hash[:], model.Metadata.Sha256) {
				return false
			}
		}
		restore.RecoveredModels = append(restore.RecoveredModels,
			&statev1.ModelRecord{Metadata: model.Metadata, Weights: storeBlob(model, "weights", weights)})
		newest, newestOptimizerState = model, optimizerState
		return true
	}
	for _, model := range study.Models {
		if group.hasWeights(model) {
			newest, newestOptimizerState = model, nil
		} else {
			recoverModel(model, nil)
		}
	}
	for _, deleted := range slices.Backward(recovery.deletedByStudy[studyName]) {
		if (newest == nil || deleted.record.Metadata.Version > newest.Metadata.Version) && recoverModel(deleted.record, deleted.weights) {
			break
		}
	}
	if len(newestOptimizerState) > 0 && (newest != getLatestModel(study) || !group.isBlobComplete(study.OptimizerState)) {
		restore.OptimizerState = storeBlob(newest, "optimizer state", newestOptimizerState)
	}
	return restore
}
