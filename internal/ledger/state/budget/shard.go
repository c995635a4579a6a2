// Package budget is the state machine of a budget shard: the balances of the
// patients whose token digests map to the shard, and the holds on them.
//
// # Escrow invariant
//
// A patient's balance is one unsigned integer, the remaining allowance:
//
//	remaining = capacity - committed - held
//
// Only Reserve and prior spend lower it, and never below zero, so
// committed + held <= capacity after every command. A hold is one set of
// patients with one cost per policy. No per-patient lock or record exists, and
// a patient in every study costs no more than any other.
//
// # Ending a hold
//
// A shard has no clock and never ends a hold by itself. It follows one queue
// of decisions from each decision group, with a cursor that makes each
// decision take effect exactly once. See settle.go.
//
// api/pomona/state/v1/shard.proto defines the commands and queries, and
// storage.go the stored format.
package budget

import (
	"unicode/utf8"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/net/protocodec"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// MaxPolicyCount is the number of policies that a patient's policy byte can name.
const MaxPolicyCount = 256

// Shard implements [statestore.StateMachine].
type Shard struct {
	// AdviseColumns, if set before the first command, receives the columns that a debit reads, once after each
	// reallocation. It may tune their paging, and must neither block nor access their elements.
	AdviseColumns   func(balances []uint64, policyIDs []uint8)
	advisedCapacity int
	// MinDeferredCount is the number of a debit's patients in one block from which it uses a prepayment. It affects only
	// speed, so it may differ between replicas.
	MinDeferredCount uint64

	id           uint32
	store        statestore.Store
	versionCache versioned.VersionCache

	// The columns are indexed by slot, and have the directory's length.
	directory       directory
	policyIDs       []uint8
	priorSpendUnits []uint64
	remainingUnits  []uint64
	// prepayments has, for each block, the part of its balances that is not in remainingUnits. See prepayment.go.
	prepayments [patient.MaxSlotCount / blockSlotCount]*prepayment

	policies          [MaxPolicyCount]*pomonav1.Policy
	withdrawn         *patient.Set
	recentEnrollments []*statev1.RecentEnrollment
	hospitals         *statestore.Table[string, *hospital]
	holds             *statestore.Table[uint64, *hold]
	studies           *statestore.Table[string, *statev1.ChargingStudyRecord]
	cursors           *statestore.Table[uint64, *decisionCursor]
	chargedKeys       *statestore.Table[uint64, *statev1.ChargedKeysRecord]
	holdIndex         holdIndex
	// holdsByStudy indexes the holds that have stores_delta. latestSets is as in roundset.go.
	holdsByStudy map[string][]*hold
	latestSets   patient.SetCache[string]

	// itemized and withExcess are as in priorspend.go, and entryColumn as in entrycolumn.go.
	itemized, withExcess *patient.Set
	entryColumn          entryColumn
	// withUnboundedEntry and withPossibleRepeat have the persons to review. See correction.go.
	withUnboundedEntry, withPossibleRepeat *patient.Set
	// unrestated is as in restatement.go, and withUnrestated is the union of its rows.
	unrestated     *statestore.Table[string, *hospital]
	withUnrestated *patient.Set
	// migratedSlotCount is as in ShardRecord. awaitingEntries has the kept tokens whose finished merge is pending.
	migratedSlotCount uint32
	awaitingEntries   *patient.Set
	// Until the migration, declarers has the patients whose prior spend each hospital has declared, and sharers those for
	// which it has declared it as shared. Neither applies to itemized patients.
	declarers, sharers *statestore.Table[string, *hospital]
	// duplicates has the tokens that are merged into another. It is derived from their records.
	duplicates *patient.Set
	// tokenCounts has the MergeState.TokenCount of each of duplicates.
	tokenCounts map[patient.Index]uint8
	// keptByDuplicatePolicy has the kept tokens that have a duplicate under another policy, by that policy's ID.
	keptByDuplicatePolicy map[uint8]*patient.Set
	// earlierHolds has the holds that may be older than some patient's excess. Nil stands for all holds.
	earlierHolds map[*hold]bool

	// snapshots has, for each block, those that may still share memory with a column. See pages.go.
	snapshots [patient.MaxSlotCount / blockSlotCount][]*columnSnapshot
	// These three locate the column pages that differ from the store.
	flushedPatientCount int
	dirtyPatientPages   [patient.MaxSlotCount / pageSlotCount]bool
	dirtyPages          [patient.MaxSlotCount / pageSlotCount]bool

	// observeHold is nil except in the replay of a restore. It affects no command.
	observeHold func(*statev1.Reserve)

	// Commands reuse these buffers.
	batchBuffer, deniedBuffer []patient.Index
	offsetBuffer              []uint16
	bitmapBuffer              patient.Bitmap
}

// Apply executes a marshalled ShardCommand and returns a marshalled ShardResult.
func (shard *Shard) Apply(encodedCommand []byte) []byte {
	var command statev1.ShardCommand
	if err := protocodec.Unmarshal(encodedCommand, &command, isStorable); err != nil {
		return protocodec.MustMarshal(reject(apierror.InvalidArgument, "shard command of %d bytes is malformed", len(encodedCommand)))
	}
	return protocodec.MustMarshal(shard.executeCommand(&command))
}

// isStorable checks what the shard keeps of the frequent commands, which reserve or settle. It is false for any other.
func isStorable(command *statev1.ShardCommand) bool {
	if reserve := command.GetReserve(); reserve != nil {
		return utf8.ValidString(reserve.Study) && !protocodec.HasUnknownFields(reserve) && !protocodec.HasUnknownFields(reserve.Id)
	}
	return command.GetSettle() != nil || command.GetReserveBatch() != nil
}

func (shard *Shard) executeCommand(command *statev1.ShardCommand) *statev1.ShardResult {
	switch operation := command.Operation.(type) {
	case *statev1.ShardCommand_Enroll:
		return shard.enrollPatients(operation.Enroll)
	case *statev1.ShardCommand_WithdrawConsent:
		return shard.withdrawConsent(operation.WithdrawConsent)
	case *statev1.ShardCommand_Reserve:
		return shard.reserveBudget(operation.Reserve)
	case *statev1.ShardCommand_ReserveBatch:
		return shard.reserveBatch(operation.ReserveBatch)
	case *statev1.ShardCommand_Settle:
		return shard.settleHolds(operation.Settle)
	case *statev1.ShardCommand_RecordStatementRead:
		return shard.recordStatementRead(operation.RecordStatementRead)
	case *statev1.ShardCommand_UpdateMerge:
		return shard.updateMerge(operation.UpdateMerge)
	case *statev1.ShardCommand_WithdrawPatients:
		return shard.withdrawPatients(operation.WithdrawPatients)
	case *statev1.ShardCommand_DeclarePriorSpend:
		if !shard.hasFourthVersion() {
			return shard.declareForKeptTokens(operation.DeclarePriorSpend)
		}
		return shard.declareForwardedEntries(operation.DeclarePriorSpend)
	case *statev1.ShardCommand_CorrectPriorSpend:
		return shard.correctPriorSpend(operation.CorrectPriorSpend)
	case *statev1.ShardCommand_ConfirmPriorSpend:
		return shard.confirmPriorSpend(operation.ConfirmPriorSpend)
	case *statev1.ShardCommand_MoveUnrestated:
		return shard.moveUnrestated(operation.MoveUnrestated)
	case *statev1.ShardCommand_ClearUnrestated:
		return shard.clearUnrestated(operation.ClearUnrestated)
	case *statev1.ShardCommand_MigratePriorSpend:
		return shard.migratePriorSpend()
	case *statev1.ShardCommand_RestoreShard:
		return shard.restoreShard(operation.RestoreShard)
	default:
		return reject(apierror.InvalidArgument, "shard command has no known operation")
	}
}

// Query answers a marshalled ShardQuery with a marshalled ShardResult.
func (shard *Shard) Query(encodedQuery []byte) []byte {
	var query statev1.ShardQuery
	if err := protocodec.Unmarshal(encodedQuery, &query, isCheckedQuery); err != nil {
		return protocodec.MustMarshal(reject(apierror.InvalidArgument, "shard query of %d bytes is malformed", len(encodedQuery)))
	}
	return protocodec.MustMarshal(shard.answerQuery(&query))
}

// isCheckedQuery checks the strings of the frequent queries, which an error can repeat. It is false for any other.
func isCheckedQuery(query *statev1.ShardQuery) bool {
	resolve, balance := query.GetResolve(), query.GetGetBalance()
	return resolve != nil && utf8.ValidString(resolve.Hospital) || balance != nil && utf8.ValidString(balance.Hospital)
}

func (shard *Shard) answerQuery(query *statev1.ShardQuery) *statev1.ShardResult {
	switch operation := query.Operation.(type) {
	case *statev1.ShardQuery_Resolve:
		return shard.resolveDigests(operation.Resolve)
	case *statev1.ShardQuery_GetBalance:
		result := shard.getBalance(operation.GetBalance)
		shard.addMergeState(result.Balance)
		return result
	case *statev1.ShardQuery_GetStudySpends:
		return shard.getStudySpends(operation.GetStudySpends)
	case *statev1.ShardQuery_GetPriorSpend:
		return shard.getPriorSpend(operation.GetPriorSpend)
	case *statev1.ShardQuery_ListPriorSpendReviews:
		return shard.listPriorSpendReviews(operation.ListPriorSpendReviews)
	case *statev1.ShardQuery_GetMigrationProgress:
		return shard.getMigrationProgress(operation.GetMigrationProgress)
	case *statev1.ShardQuery_CountWithdrawn:
		return shard.countWithdrawn(operation.CountWithdrawn)
	case *statev1.ShardQuery_FindErasedHolds:
		return shard.findErasedHolds(operation.FindErasedHolds)
	case *statev1.ShardQuery_DescribeCharge:
		return shard.describeCharge(operation.DescribeCharge)
	case *statev1.ShardQuery_GetHold:
		return shard.getHold(operation.GetHold)
	case *statev1.ShardQuery_ListBudgets:
		return shard.listBudgets(operation.ListBudgets)
	case *statev1.ShardQuery_ListHospitalBudgets:
		return shard.listHospitalBudgets(operation.ListHospitalBudgets)
	case *statev1.ShardQuery_GetPatientPolicies:
		return shard.getPatientPolicies(operation.GetPatientPolicies)
	case *statev1.ShardQuery_GetAllowanceHistogram:
		return shard.getAllowanceHistogram(operation.GetAllowanceHistogram)
	case *statev1.ShardQuery_GetEnrollment:
		return shard.getEnrollment(operation.GetEnrollment)
	case *statev1.ShardQuery_ListAccessRecords:
		return shard.listAccessRecords(operation.ListAccessRecords)
	case *statev1.ShardQuery_GetStatistics:
		return &statev1.ShardResult{Statistics: &statev1.ShardStatistics{
			PatientCount:    shard.CountPatients(),
			HoldCount:       uint64(shard.holds.Len()),
			UnrestatedCount: uint64(shard.countUnrestated(shard.withUnrestated)),
		}}
	default:
		return reject(apierror.InvalidArgument, "shard query has no known operation")
	}
}

func (shard *Shard) hasThirdVersion() bool {
	return shard.versionCache.HasEntered(shard.store, clusterversion.Third)
}

func (shard *Shard) hasFourthVersion() bool {
	return shard.versionCache.HasEntered(shard.store, clusterversion.Fourth)
}

// hasFifthVersion reports whether commands have the logic of cluster version 5.
func (shard *Shard) hasFifthVersion() bool {
	return shard.versionCache.HasEntered(shard.store, clusterversion.Fifth)
}

func reject(reason pomonav1.ErrorReason, format string, arguments ...any) *statev1.ShardResult {
	return &statev1.ShardResult{Error: apierror.NewDetail(reason, format, arguments...)}
}
