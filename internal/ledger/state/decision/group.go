// Package decision is the state machine of a decision group: the single place
// where each of its rounds and direct transactions commits or aborts.
//
// # A transaction
//
// Rounds and direct transactions take the same steps. A coordinator, which is
// any ledger node, drives them and keeps no state of its own.
//
//  1. Open gives the transaction a sequence number, its reserved costs, its
//     shards and a deadline.
//  2. The coordinator reserves on the shards, outside this group.
//  3. Admit records the patients that the shards hold, before the caller sees them.
//  4. Commit, Abort or expiry decides it. All three are entries of this group's
//     log, so exactly one wins.
//  5. The decision joins the permanent history, and one queue per shard. It
//     leaves a queue when the shard has confirmed that it settled the hold.
//
// A small direct transaction takes step 2 first, and steps 1 and 3 in one command; see sequencegrant.go.
// A coordinator of version 2 shortens steps 1 to 3 to one; see presumption.go.
//
// A commit is complete once this group has it: a shard that is down
// keeps the allowance held, and can neither block nor split the charge.
//
// A round's commit also stores the masked sum, so that any aggregator can
// release the model. The group owns its studies' model versions, and the leases
// that say which aggregator runs which study.
//
// api/pomona/state/v1/decision.proto defines the commands and queries, and
// storage.go the stored format.
package decision

import (
	"slices"
	"unicode/utf8"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/protocodec"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// Group implements [statestore.StateMachine].
type Group struct {
	id    uint32
	store statestore.Store
	// nowMs is the logical clock.
	nowMs        uint64
	versionCache versioned.VersionCache

	// transactions holds the undecided transactions by subject key, and
	// undecided holds their sequence numbers and the unopened ones of grants.
	// floorSequence is the lowest of those, or nextSequence if there is none.
	grants        *statestore.Table[uint64, *statev1.SequenceGrant]
	transactions  *statestore.Table[string, *statev1.TransactionRecord]
	undecided     map[uint64]struct{}
	floorSequence uint64
	nextSequence  uint64
	// undecidedCountsByHospital counts the direct transactions in transactions.
	undecidedCountsByHospital map[string]int

	queues [patient.MaxShardCount]shardQueue

	historyLength     uint64
	historyHeadSHA256 []byte
	recentSubjects    recentSubjects
	// salt is nil until the first SetSaltKey. See salt.go.
	salt *statev1.SaltRecord
	// sealed is never nil. See sealed.go.
	sealed *statev1.SealedHistory
	// requiredPolicies is never nil. See policy.go.
	requiredPolicies *statev1.RequirePolicies
	// delegation is never nil. See delegation.go.
	delegation *statev1.DelegationRecord
	// groupCountsByLostKey is never nil. See lostkey.go.
	groupCountsByLostKey map[transactionDigest]uint32

	studies     *statestore.Table[string, *statev1.StudyRecord]
	leases      *statestore.Table[uint64, *statev1.LeaseRecord]
	stagedBlobs *statestore.Table[uint64, *statev1.StagedBlobRecord]

	// recovery is nil except in the replay of a restore. It observes commands, and affects none.
	recovery *Recovery
}

// Apply executes a marshalled DecisionCommand and returns a marshalled DecisionResult.
func (group *Group) Apply(encodedCommand []byte) []byte {
	var command statev1.DecisionCommand
	chunks, encodedOperation, err := splitAttachedChunks(encodedCommand)
	if err != nil || decodeOperation(encodedOperation, &command) != nil {
		return protocodec.MustMarshal(reject(apierror.InvalidArgument, "decision command of %d bytes is malformed", len(encodedCommand)))
	}
	for _, chunk := range chunks {
		if result := group.stageChunk(chunk); result.Error != nil {
			return protocodec.MustMarshal(result)
		}
	}
	return group.marshalResult(group.executeCommand(&command))
}

// marshalResult tells every caller of the groups that were added, so that one with a stale placement omits none.
func (group *Group) marshalResult(result *statev1.DecisionResult) []byte {
	result.DecisionGroupCount = group.getGroupCount()
	return protocodec.MustMarshal(result)
}

// isStorable checks what the group keeps of the frequent commands. It is false for any other.
func isStorable(command *statev1.DecisionCommand) bool {
	switch operation := command.Operation.(type) {
	case *statev1.DecisionCommand_OpenTransaction:
		id := operation.OpenTransaction.Id
		return hasValidStrings(MakeTransactionSubject(id)) && !protocodec.HasUnknownFields(id) &&
			utf8.ValidString(operation.OpenTransaction.Actor) &&
			!slices.ContainsFunc(operation.OpenTransaction.Presumption.GetPatients(), protocodec.HasUnknownFields) &&
			!slices.ContainsFunc(operation.OpenTransaction.Granted.GetAdmit().GetAdmitted(), protocodec.HasUnknownFields)
	case *statev1.DecisionCommand_Admit:
		return hasValidStrings(operation.Admit.Subject) && !slices.ContainsFunc(operation.Admit.Admitted, protocodec.HasUnknownFields)
	case *statev1.DecisionCommand_Commit:
		return hasValidStrings(operation.Commit.Subject) && operation.Commit.Round == nil &&
			utf8.ValidString(operation.Commit.Actor)
	default:
		return false
	}
}

func hasValidStrings(named *statev1.Subject) bool {
	id := named.GetTransaction()
	return utf8.ValidString(id.GetHospital()) && utf8.ValidString(id.GetKey()) && utf8.ValidString(named.GetAttempt().GetStudy())
}

func (group *Group) executeCommand(command *statev1.DecisionCommand) *statev1.DecisionResult {
	if command.GetOpenTransaction().GetGranted() != nil {
		return group.openGranted(command)
	}
	if rejection := group.checkPolicyVersion(command); rejection != nil {
		return rejection
	}
	switch operation := command.Operation.(type) {
	case *statev1.DecisionCommand_AdvanceClock:
		return group.advanceClock(operation.AdvanceClock)
	case *statev1.DecisionCommand_StageChunk:
		return group.stageChunk(operation.StageChunk)
	case *statev1.DecisionCommand_OpenTransaction:
		return group.openTransaction(operation.OpenTransaction)
	case *statev1.DecisionCommand_OpenAttempt:
		return group.openAttempt(operation.OpenAttempt)
	case *statev1.DecisionCommand_Admit:
		return group.admitPatients(operation.Admit)
	case *statev1.DecisionCommand_GrantSequences:
		return group.grantSequences(operation.GrantSequences)
	case *statev1.DecisionCommand_ReportPresumptions:
		return group.reportPresumptions(operation.ReportPresumptions)
	case *statev1.DecisionCommand_SetSaltKey:
		return group.setSaltKey(operation.SetSaltKey)
	case *statev1.DecisionCommand_RequireManifest:
		return group.requireManifest(operation.RequireManifest)
	case *statev1.DecisionCommand_RequirePolicies:
		return group.requirePolicies(operation.RequirePolicies)
	case *statev1.DecisionCommand_Commit:
		return group.commitTransaction(operation.Commit)
	case *statev1.DecisionCommand_Abort:
		if operation.Abort.GetSkipsRound() {
			return group.skipRound(operation.Abort)
		}
		return group.abortTransaction(operation.Abort)
	case *statev1.DecisionCommand_ConfirmSettlement:
		return group.confirmSettlement(operation.ConfirmSettlement)
	case *statev1.DecisionCommand_RenewLease:
		return group.renewLease(operation.RenewLease)
	case *statev1.DecisionCommand_CreateStudy:
		return group.createStudy(operation.CreateStudy)
	case *statev1.DecisionCommand_SetStudyState:
		return group.setStudyState(operation.SetStudyState)
	case *statev1.DecisionCommand_UpdateStudy:
		return group.updateStudy(operation.UpdateStudy)
	case *statev1.DecisionCommand_ReleaseModel:
		return group.releaseModel(operation.ReleaseModel)
	case *statev1.DecisionCommand_FailRound:
		return group.failRound(operation.FailRound)
	case *statev1.DecisionCommand_PinModel:
		return group.pinModel(operation.PinModel)
	case *statev1.DecisionCommand_UpdateGrant:
		return group.updateGrant(operation.UpdateGrant)
	case *statev1.DecisionCommand_CloseGrant:
		return group.closeGrant(operation.CloseGrant)
	case *statev1.DecisionCommand_RecordProjectChanges:
		return group.recordProjectChanges(operation.RecordProjectChanges)
	case *statev1.DecisionCommand_DelegateNames:
		return group.delegateNames(operation.DelegateNames)
	case *statev1.DecisionCommand_RestoreChunk:
		return group.restoreChunk(operation.RestoreChunk.GetChunk())
	case *statev1.DecisionCommand_RestoreGroup:
		return group.restoreGroup(operation.RestoreGroup)
	case *statev1.DecisionCommand_SealHistory:
		return group.sealHistory(operation.SealHistory.GetRoot())
	case *statev1.DecisionCommand_DropHistory:
		return group.dropHistory(operation.DropHistory)
	case *statev1.DecisionCommand_UnsealHistory:
		return group.unsealHistory(operation.UnsealHistory.GetRoot())
	case *statev1.DecisionCommand_RememberKeys:
		return group.rememberKeys(operation.RememberKeys)
	default:
		return reject(apierror.InvalidArgument, "decision command has no known operation")
	}
}

// Query answers a marshalled DecisionQuery with a marshalled DecisionResult.
func (group *Group) Query(encodedQuery []byte) []byte {
	var query statev1.DecisionQuery
	if err := protocodec.Unmarshal(encodedQuery, &query, isCheckedQuery); err != nil {
		return protocodec.MustMarshal(reject(apierror.InvalidArgument, "decision query of %d bytes is malformed", len(encodedQuery)))
	}
	return group.marshalResult(group.answerQuery(&query))
}

// isCheckedQuery checks the strings of the frequent queries, which an error can repeat. It is false for any other.
func isCheckedQuery(query *statev1.DecisionQuery) bool {
	return query.GetResolveHolds() != nil || query.GetGetOutcome() != nil && hasValidStrings(query.GetGetOutcome())
}

func (group *Group) answerQuery(query *statev1.DecisionQuery) *statev1.DecisionResult {
	switch operation := query.Operation.(type) {
	case *statev1.DecisionQuery_GetOutcome:
		return group.getOutcome(operation.GetOutcome, query.FindsDroppedKey)
	case *statev1.DecisionQuery_ResolveHolds:
		return group.resolveHolds(operation.ResolveHolds)
	case *statev1.DecisionQuery_GetSettlements:
		return group.getSettlements(operation.GetSettlements)
	case *statev1.DecisionQuery_GetStudy:
		return group.getStudy(operation.GetStudy)
	case *statev1.DecisionQuery_GetBundle:
		return group.getBundle(operation.GetBundle)
	case *statev1.DecisionQuery_ListStudies:
		return group.listStudies(query.StudyPage)
	case *statev1.DecisionQuery_ListAttempts:
		return group.listAttempts(operation.ListAttempts, query.IgnoresSealed)
	case *statev1.DecisionQuery_GetModel:
		return group.getModel(operation.GetModel)
	case *statev1.DecisionQuery_ReadChunk:
		return group.readChunk(operation.ReadChunk)
	case *statev1.DecisionQuery_ListModels:
		return group.listModels(operation.ListModels)
	case *statev1.DecisionQuery_GetCommittedRound:
		return group.getCommittedRound(operation.GetCommittedRound)
	case *statev1.DecisionQuery_ListAuditRecords:
		return group.listAuditRecords(operation.ListAuditRecords, 0)
	case *statev1.DecisionQuery_ListUnrestrictedRecords:
		return group.listUnrestrictedRecords(operation.ListUnrestrictedRecords.Request)
	case *statev1.DecisionQuery_ListAccessRecords:
		return group.listAccessRecords(operation.ListAccessRecords, query.IgnoresSealed)
	case *statev1.DecisionQuery_ReadHistory:
		return group.readHistoryPage(operation.ReadHistory)
	case *statev1.DecisionQuery_DeriveSalts:
		return group.deriveSalts(operation.DeriveSalts)
	case *statev1.DecisionQuery_GetReleaseRecord:
		return group.getReleaseRecord(operation.GetReleaseRecord)
	case *statev1.DecisionQuery_ListRequiredPolicies:
		return &statev1.DecisionResult{RequiredPolicies: group.requiredPolicies}
	case *statev1.DecisionQuery_ListOpenStudies:
		return group.listOpenStudies()
	case *statev1.DecisionQuery_FindOwner:
		return group.findOwner(operation.FindOwner)
	case *statev1.DecisionQuery_GetStatistics:
		return group.getStatistics()
	default:
		return reject(apierror.InvalidArgument, "decision query has no known operation")
	}
}

func (group *Group) getStatistics() *statev1.DecisionResult {
	statistics := &statev1.DecisionStatistics{NowMs: group.nowMs, UndecidedCount: uint64(group.transactions.Len())}
	for shard := range group.queues {
		statistics.UnsettledDecisionCount += uint64(len(group.queues[shard].decisions))
		if group.queues[shard].stallDurationMs >= maxStallDurationMs {
			statistics.BlockedShards = append(statistics.BlockedShards, uint32(shard))
		}
	}
	for transaction := range group.transactions.IterateUnordered() {
		statistics.OldestUndecidedAgeMs = max(statistics.OldestUndecidedAgeMs, group.nowMs-transaction.OpenMs)
	}
	for _, lease := range group.leases.SelectAll() {
		statistics.Aggregators = append(statistics.Aggregators, lease.AggregatorName)
		statistics.AggregatorAddresses = append(statistics.AggregatorAddresses, lease.Address)
	}
	return &statev1.DecisionResult{Statistics: statistics}
}

// GetNowMs returns the logical clock, from which a new leader continues.
func (group *Group) GetNowMs() uint64 { return group.nowMs }

func reject(reason pomonav1.ErrorReason, format string, arguments ...any) *statev1.DecisionResult {
	return &statev1.DecisionResult{Error: apierror.NewDetail(reason, format, arguments...)}
}
