package decision

import (
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/audit/restorerecord"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// This file has the commands that a restore applies where the archived log ends. recovery.go builds them.
//
// No version number names two models. An attempt is archived before it can commit, so the only round that the lost
// ledger can have committed without a record is that of a study's undecided attempt. The restore skips that round.

const (
	// restoreIDKey holds the restore_id of the latest RestoreGroup command.
	restoreIDKey = "#restore"

	lostSumReason = "a restore lost the sum of the charged round"
)

func (group *Group) restoreChunk(chunk *statev1.StageChunk) *statev1.DecisionResult {
	if rejection := validateChunk(chunk, group.getMaxBlobSize()); rejection != nil {
		return rejection
	}
	group.store.Set(makeChunkKey(chunk.Blob, chunk.ChunkIndex), chunk.Data)
	return &statev1.DecisionResult{}
}

func (group *Group) restoreGroup(command *statev1.RestoreGroup) *statev1.DecisionResult {
	if latestID, _ := group.store.Get([]byte(restoreIDKey)); string(latestID) == command.RestoreId {
		return &statev1.DecisionResult{}
	}
	if command.FirstSequence < group.nextSequence {
		return reject(apierror.InvalidArgument, "first_sequence is %d, expected at least %d", command.FirstSequence, group.nextSequence)
	}
	for _, digest := range command.LostKeyDigests {
		if len(digest) != len(transactionDigest{}) {
			return reject(apierror.InvalidArgument, "lost_key_digests has one of %d bytes, expected %d", len(digest), len(transactionDigest{}))
		}
	}
	restoresByStudy := map[string]*statev1.StudyRestore{}
	for _, restore := range command.Studies {
		restoresByStudy[restore.Study] = restore
	}

	group.store.Set([]byte(restoreIDKey), []byte(command.RestoreId))
	// The marker is first, so that an auditor with a longer copy learns where the lost records began.
	group.appendHistory(&pomonav1.AuditRecord{Outcome: restorerecord.NewMarker(command.RestoreId)})
	undecidedByStudy := map[string]*statev1.TransactionRecord{}
	for _, study := range group.studies.SelectAll() {
		undecidedByStudy[study.Definition.Name] = group.findUndecidedAttempt(study)
	}
	group.endUndecided()
	group.addLostKeys(command.LostKeyDigests)
	for _, study := range group.studies.SelectAll() {
		restore := restoresByStudy[study.Definition.Name]
		group.skipUnknownRounds(study, undecidedByStudy[study.Definition.Name], restore)
		group.removeLostModels(study, restore)
		if command.PausesStudies && study.State == studyRunning {
			group.changeStudyState(study, studyPaused, restorerecord.MarkerReason)
		}
	}
	if command.PausesStudies {
		group.reopenGrants()
	}
	for _, name := range command.ChargingStudies {
		if group.studies.Get(name) == nil && !group.hasAttemptHistory(name) {
			group.appendHistory(&pomonav1.AuditRecord{Outcome: restorerecord.NewLostStudy(name)})
		}
	}
	for _, staged := range group.stagedBlobs.SelectAll() {
		group.stagedBlobs.Delete(staged.Blob.Id)
		group.deleteBlobs(staged.Blob)
	}
	group.resetQueues()
	clear(group.undecided)
	group.nextSequence, group.floorSequence = command.FirstSequence, command.FirstSequence
	return &statev1.DecisionResult{}
}

// endUndecided ends every transaction, grant and lease. A transaction may have been committed, which its reason says.
func (group *Group) endUndecided() {
	for _, transaction := range group.transactions.SelectAll() {
		group.endWithoutCharge(transaction, stateExpired, restorerecord.UnknownOutcomeReason)
		group.recordAccess(transaction, nil, nil)
	}
	for _, grant := range group.grants.SelectAll() {
		group.grants.Delete(grant.FirstSequence)
	}
	for _, lease := range group.leases.SelectAll() {
		group.endLease(lease.Incarnation, stateExpired, restorerecord.UnknownOutcomeReason)
	}
}

// resetQueues discards the decisions, and starts each queue at position 0, as the restored shards' cursors do.
func (group *Group) resetQueues() {
	for shard := range group.queues {
		queue := &group.queues[shard]
		queue.advanceCursor(queue.getEnd())
		group.flushQueue(uint32(shard))
		*queue = shardQueue{}
	}
}

// skipUnknownRounds fails a charged round, whose masked sum is not archived, and passes over the rounds that may have
// been charged without a record. undecided and restore may be nil.
func (group *Group) skipUnknownRounds(study *statev1.StudyRecord, undecided *statev1.TransactionRecord, restore *statev1.StudyRestore) {
	if study.CommittedRound != nil {
		group.deleteBlobs(study.CommittedRound.Survivors)
		group.endRound(study, func(outcome *pomonav1.Outcome) { outcome.State, outcome.Reason = stateFailed, lostSumReason })
	}
	roundCount, costUnits := restore.GetUnrecordedRoundCount(), restore.GetUnrecordedCostUnits()
	if undecided != nil {
		roundCount, costUnits = accounting.AddUnits(roundCount, 1), accounting.AddUnitLists(costUnits, undecided.Reservation.CostUnits)
		study.ChargedSlot = study.Slot
	}
	if roundCount = min(roundCount, study.Definition.RoundCount+1-study.CurrentRound); roundCount == 0 {
		return
	}
	lastRound := study.CurrentRound + roundCount - 1
	group.appendHistory(&pomonav1.AuditRecord{Outcome: restorerecord.NewRoundSkip(study.Definition.Name, lastRound, costUnits)})
	study.SpentUnits = accounting.AddUnitLists(study.SpentUnits, costUnits)
	group.advanceToRound(study, lastRound+1)
}

func (group *Group) advanceToRound(study *statev1.StudyRecord, round uint64) {
	if committed := study.CommittedRound; committed != nil {
		group.deleteBlobs(append(getSealedSumBlobs(committed), committed.Survivors)...)
	}
	study.CurrentRound, study.CommittedRound, study.LatestAttempt = round, nil, 0
	if round > study.Definition.RoundCount && study.State != studyStopped {
		study.State, study.StateReason = studyComplete, "a restore lost its last rounds"
	}
	group.saveStudy(study)
}

// isBlobComplete is false if a chunk is missing or a placeholder. No real chunk is empty.
func (group *Group) isBlobComplete(blob *statev1.Blob) bool {
	for chunkIndex := range countChunks(blob) {
		if chunk, _ := group.store.Get(makeChunkKey(blob, chunkIndex)); len(chunk) == 0 {
			return false
		}
	}
	return true
}

func (group *Group) hasWeights(model *statev1.ModelRecord) bool {
	return !slices.ContainsFunc(listWeightBlobs(model), func(blob *statev1.Blob) bool { return !group.isBlobComplete(blob) })
}

// removeLostModels leaves study with only the versions whose weights the group has, so that no placeholder is served.
// restore may be nil.
func (group *Group) removeLostModels(study *statev1.StudyRecord, restore *statev1.StudyRestore) {
	latest := getLatestModel(study)
	var deleted []*statev1.ModelRecord
	for _, recovered := range restore.GetRecoveredModels() {
		if _, model, _ := group.findModel(study.Definition.Name, new(recovered.Metadata.GetVersion())); model != nil {
			deleted = append(deleted, &statev1.ModelRecord{Weights: model.Weights, Steps: model.Steps})
			model.Weights, model.Steps = recovered.Weights, nil
		} else if recovered.Metadata != nil {
			study.Models = append(study.Models, recovered)
		}
	}
	study.Models = slices.DeleteFunc(study.Models, func(model *statev1.ModelRecord) bool {
		isLost := !group.hasWeights(model)
		if isLost {
			group.deleteBlobs(model.Survivors, model.EvaluationReport)
			deleted = append(deleted, model)
		}
		return isLost
	})
	group.deleteWeights(study, deleted)
	if len(study.Models) == 0 {
		study.Models = []*statev1.ModelRecord{{Metadata: &pomonav1.ModelVersion{}}}
		group.changeStudyState(study, studyStopped, "a restore lost all of its models")
	}
	// The optimizer state belongs to the latest version. Without one, the optimizer starts as it does at version 0.
	if getLatestModel(study) != latest || !group.isBlobComplete(study.OptimizerState) {
		group.deleteBlobs(study.OptimizerState)
		study.OptimizerState = restore.GetOptimizerState()
	}
	if !slices.ContainsFunc(study.Models, func(model *statev1.ModelRecord) bool {
		return model.Metadata.Version == study.NoiseCheck.GetLastGoodVersion()
	}) && study.NoiseCheck.GetEmptySumEvidence() > 0 {
		study.NoiseCheck.LastGoodVersion = getLatestModel(study).Metadata.Version
	}
	group.saveStudy(study)
}

// hasAttemptHistory is true of a study that does not exist only if it was created after a restored backup.
func (group *Group) hasAttemptHistory(study string) (found bool) {
	prefix := appendAttemptPrefix([]byte{subjectIndexPrefix}, study)
	group.store.Scan(prefix, statestore.GetPrefixEnd(prefix), func(_, _ []byte) bool {
		found = true
		return false
	})
	return found || group.readDroppedStudy(study) != nil
}
