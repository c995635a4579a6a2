package coordinator

import (
	"context"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// maxSmallPatientCount keeps the admitted set of a small transaction within one command of about 100 kB.
const maxSmallPatientCount = 4096

// IsSmall reports whether a [Batcher] can reserve the transaction. The results of a sampled one wait for the archive,
// and so would those of its batch.
func IsSmall(open *statev1.OpenTransaction, cohort *Cohort) bool {
	return cohort.NamedCount <= maxSmallPatientCount && len(open.Shards) > 0 && !open.Sampled
}

// ReserveTransaction is [Protocol.ReserveTransaction] for a transaction that [IsSmall] accepts. It reserves on the shards
// first, under a granted sequence number. One command then opens the transaction and records the admitted set, which is
// durable before the caller sees it.
//
// Without a granted number, or after any irregular answer, the command only opens the transaction. That binds its key to
// one sequence number, under which [Protocol.Reserve] continues. It may modify open. searchedRecordCount is zero, or a
// result of [decision.Group.SearchTransaction] that did not find the transaction.
func (batcher *Batcher) ReserveTransaction(
	ctx context.Context, id sharding.GroupID, open *statev1.OpenTransaction, cohort *Cohort, searchedRecordCount uint64,
) (*Reservation, error) {
	protocol := batcher.protocol
	var answers []*statev1.ShardPatients
	var reserveErr error
	reportOpening := func() {}
	if sequence, found := batcher.pools[id.GetIndex()].takeSequence(open.Shards, protocol.environment.GetTime()); found {
		calls := appendReserveCalls(nil, cohort.encodeShards(open.Shards), TransactionShardTimeout, &statev1.Reserve{
			Id:        &statev1.HoldID{DecisionGroup: id.GetIndex(), Sequence: sequence},
			CostUnits: open.CostUnits, FloorUnits: open.FloorUnits, TransactionDigest: decision.HashTransactionID(open.Id), Speculative: true,
			FloorBillionths: open.FloorBillionths,
		})
		reportOpening = batcher.runReserves(ctx, calls)
		open.Granted = &statev1.GrantedOpening{Sequence: sequence, SearchedRecordCount: searchedRecordCount}
		if answers, reserveErr = collectAnswers(calls, cohort); reserveErr == nil && len(answers) > 0 {
			cohort.addTokenPrefixes(answers)
			open.Granted.Admit = makeFinalAdmit(answers, answers, cohort.NamedCount)
		}
		// The holds exist, so a full queue must not leave them to the grant's expiry.
		ctx = router.WithOverloadRetry(ctx)
	}
	opened, err := batcher.proposeOpening(router.WithPacingHook(ctx, reportOpening), id, open)
	switch {
	case err != nil:
		return nil, err
	case opened.AdmittedAsAnswered:
		opened.Reservation = &statev1.Reservation{Admitted: answers}
	case apierror.IsRetryable(reserveErr) && opened.Outcome.GetState() == pomonav1.OutcomeState_OUTCOME_STATE_OPEN:
		// The shards have had their timeout.
		return nil, reserveErr
	}
	return protocol.Reserve(ctx, id, opened, cohort, TransactionShardTimeout)
}

// proposeOpening also refills the group's pool of sequence numbers, with a command that shares the opening's log entry.
func (batcher *Batcher) proposeOpening(
	ctx context.Context, id sharding.GroupID, open *statev1.OpenTransaction,
) (*statev1.DecisionResult, error) {
	protocol, pool := batcher.protocol, &batcher.pools[id.GetIndex()]
	calls := []router.Call{makeDecisionCall(id, makeOpenCommand(open))}
	if sequenceCount := pool.startRequest(); sequenceCount > 0 {
		request := &statev1.GrantSequences{SequenceCount: sequenceCount, ShardCount: uint32(protocol.layout.ShardCount)}
		call := makeDecisionCall(id, &statev1.DecisionCommand{Operation: &statev1.DecisionCommand_GrantSequences{GrantSequences: request}})
		calls = append(calls, call)
		requestTime := protocol.environment.GetTime()
		defer func() { pool.finishRequest(call.Result.(*statev1.DecisionResult).Grant, requestTime) }()
	}
	protocol.environment.RunCalls(ctx, calls)
	return calls[0].Result.(*statev1.DecisionResult), calls[0].Err
}

// ReserveDirectTransaction is [Protocol.ReserveTransaction], through the [Batcher] if the transaction is small and new.
func (coordinator *Coordinator) ReserveDirectTransaction(
	ctx context.Context, id sharding.GroupID, open *statev1.OpenTransaction, cohort *Cohort, clusterVersion uint32,
) (*Reservation, error) {
	var searchedRecordCount uint64
	var isNew bool
	if clusterVersion >= clusterversion.Fourth && IsSmall(open, cohort) && !coordinator.router.IsDown(id) {
		// A retry that reserves first is correct too, but its holds could deny other transactions until they are released.
		coordinator.router.ReadReplica(id, func(machine statestore.StateMachine) {
			recordCount, found := versioned.Unwrap(machine).(*decision.Group).SearchTransaction(open.Id)
			if isNew = !found; clusterVersion >= clusterversion.Fifth {
				searchedRecordCount = recordCount
			}
		})
	}
	if !isNew {
		return coordinator.ReserveTransaction(ctx, id, open, cohort)
	}
	coordinator.router.GetPacer().RecordArrival()
	return coordinator.batcher.ReserveTransaction(ctx, id, open, cohort, searchedRecordCount)
}
