package coordinator

import (
	"context"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// TransactionShardTimeout is how long a direct transaction waits for a shard. It covers an election.
const TransactionShardTimeout = 3 * time.Second

func makeOpenCommand(open *statev1.OpenTransaction) *statev1.DecisionCommand {
	return &statev1.DecisionCommand{Operation: &statev1.DecisionCommand_OpenTransaction{OpenTransaction: open}}
}

// ReserveTransaction opens a direct transaction in decision group id, and takes it to its fixed admitted set.
// The set is durable in that group before the caller sees it, so its commit needs no shard and no coordinator.
func (protocol *Protocol) ReserveTransaction(
	ctx context.Context, id sharding.GroupID, open *statev1.OpenTransaction, cohort *Cohort,
) (*Reservation, error) {
	opened, err := protocol.proposeDecision(ctx, id, makeOpenCommand(open))
	if err != nil {
		return nil, err
	}
	return protocol.Reserve(ctx, id, opened, cohort, TransactionShardTimeout)
}

// resolvePresumption fixes the admitted set of a transaction whose coordinator of version 2 has not reported. The
// shards repeat their first answers, so the set is the one that the caller has seen, if it has seen any.
func (protocol *Protocol) resolvePresumption(
	ctx context.Context, id sharding.GroupID, opened *statev1.DecisionResult,
) (*Reservation, error) {
	cohort := &Cohort{PatientsByShard: map[uint32]patient.PackedSet{}}
	for _, presumed := range opened.Reservation.Presumed {
		cohort.PatientsByShard[presumed.Shard] = patient.OpenPackedSet(presumed.PatientSet)
		cohort.NamedCount += cohort.PatientsByShard[presumed.Shard].CountMembers()
	}
	return protocol.Reserve(ctx, id, opened, cohort, TransactionShardTimeout)
}

// Commit replicates the staged values, and then commits a round or a direct transaction.
func (protocol *Protocol) Commit(
	ctx context.Context, id sharding.GroupID, staging *Staging, commit *statev1.Commit,
) (*pomonav1.Outcome, error) {
	command := &statev1.DecisionCommand{Operation: &statev1.DecisionCommand_Commit{Commit: commit}}
	result, err := protocol.ProposeStaged(ctx, id, staging, command)
	if len(result.GetReservation().GetPresumed()) > 0 {
		if _, err := protocol.resolvePresumption(ctx, id, result); err != nil {
			return nil, err
		}
		result, err = protocol.proposeDecision(ctx, id, command)
	}
	return result.GetOutcome(), err
}

// GetTransaction returns the outcome of a direct transaction. It is not OPEN once a caller has seen it RESERVED.
func (protocol *Protocol) GetTransaction(
	ctx context.Context, id sharding.GroupID, transaction *pomonav1.TransactionID,
) (*pomonav1.Outcome, error) {
	operation := &statev1.DecisionQuery_GetOutcome{GetOutcome: decision.MakeTransactionSubject(transaction)}
	result := &statev1.DecisionResult{}
	call := router.Call{GroupID: id, IsQuery: true, Request: &statev1.DecisionQuery{Operation: operation}, Result: result}
	if err := protocol.runCall(router.WithLargeResult(ctx), call); len(result.Reservation.GetPresumed()) == 0 {
		return result.Outcome, err
	}
	reservation, err := protocol.resolvePresumption(ctx, id, result)
	if err != nil {
		return nil, err
	}
	return reservation.Outcome, nil
}
