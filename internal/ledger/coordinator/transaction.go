package coordinator

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
)

const (
	// TransactionShardTimeout is how long a direct transaction waits for a shard. It covers an election.
	TransactionShardTimeout = 3 * time.Second
	// maxPresumedCount keeps an opening small enough to share a log entry. In a larger cohort somebody is
	// usually denied, and the set would be logged twice.
	maxPresumedCount = 1000
)

// hashTransactionID returns nil for a nil id.
func hashTransactionID(id *pomonav1.TransactionID) []byte {
	if id == nil {
		return nil
	}
	input := binary.AppendUvarint(make([]byte, 0, 128), uint64(len(id.Hospital)))
	hash := sha256.Sum256(append(append(input, id.Hospital...), id.Key...))
	return hash[:budget.TransactionDigestSize]
}

func makeOpenCommand(open *statev1.OpenTransaction) *statev1.DecisionCommand {
	return &statev1.DecisionCommand{Operation: &statev1.DecisionCommand_OpenTransaction{OpenTransaction: open}}
}

// ReserveTransaction opens a direct transaction in decision group id, and takes it to its fixed admitted set.
// That usually takes the time of one Raft commit; see presumption.go in package decision. It modifies open.
func (protocol *Protocol) ReserveTransaction(
	ctx context.Context, id sharding.GroupID, open *statev1.OpenTransaction, cohort *Cohort,
) (*Reservation, error) {
	open.Report = protocol.findReport(id, open.Id)
	isRetry, hasAllShards := open.Report != nil, len(open.Shards) == cohort.countShards()
	if !isRetry && hasAllShards && cohort.NamedCount > 0 && cohort.NamedCount <= maxPresumedCount {
		if sequence, found := protocol.takeSequence(id, open.Shards); found {
			return protocol.reserveWhileOpening(ctx, id, open, cohort, sequence)
		}
	}
	opened, err := protocol.proposeDecision(ctx, id, makeOpenCommand(open))
	if err != nil {
		return nil, err
	}
	return protocol.Reserve(ctx, id, opened, cohort, TransactionShardTimeout)
}

// reserveWhileOpening proposes open and the Reserve commands in parallel, under the granted sequence.
func (protocol *Protocol) reserveWhileOpening(
	ctx context.Context, id sharding.GroupID, open *statev1.OpenTransaction, cohort *Cohort, sequence uint64,
) (*Reservation, error) {
	presumed := cohort.encodeShards(open.Shards)
	open.Presumption = &statev1.Presumption{Sequence: sequence, Patients: presumed}
	calls := append(make([]router.Call, 0, 1+len(presumed)), makeDecisionCall(id, makeOpenCommand(open)))
	calls = appendReserveCalls(calls, presumed, TransactionShardTimeout, &statev1.Reserve{
		Id:        &statev1.HoldID{DecisionGroup: id.GetIndex(), Sequence: sequence},
		CostUnits: open.CostUnits, TransactionDigest: hashTransactionID(open.Id), Speculative: true,
	})
	protocol.environment.RunCalls(ctx, calls)
	opened := calls[0].Result.(*statev1.DecisionResult)
	answers, err := collectAnswers(calls[1:], cohort)

	isConfirmed := opened.OpenedAsPresumed && slices.EqualFunc(answers, presumed, hasSamePatients)
	protocol.addReport(id, open.Id, &statev1.PresumptionReport{Sequence: sequence, Confirmed: isConfirmed})
	if isConfirmed {
		outcome := opened.Outcome
		outcome.State = pomonav1.OutcomeState_OUTCOME_STATE_RESERVED
		outcome.NamedCount, outcome.AdmittedCount = cohort.NamedCount, cohort.NamedCount
		return &Reservation{Outcome: outcome, AdmittedPatientSet: cohort.encodeUnion(open.Shards)}, nil
	}
	if opened.OpenedAsPresumed {
		opened.Reservation = &statev1.Reservation{Sequence: sequence, CostUnits: open.CostUnits, Shards: open.Shards}
	}
	switch {
	case calls[0].Err != nil:
		return nil, calls[0].Err
	case opened.Reservation == nil, opened.Reservation.Sequence != sequence, apierror.GetReason(err) == apierror.Conflict:
		// Another try has opened the transaction, or has a hold that this one must replace.
		return protocol.Reserve(ctx, id, opened, cohort, TransactionShardTimeout)
	case err != nil:
		return nil, err
	}
	return protocol.admitAnswers(ctx, id, opened, answers, cohort)
}

func hasSamePatients(left, right *statev1.ShardPatients) bool {
	return bytes.Equal(left.PatientSet, right.PatientSet)
}

// resolvePresumption fixes the admitted set of a transaction whose coordinator has not reported. The shards
// repeat their first answers, so the set is the one that the caller has seen, if it has seen any.
func (protocol *Protocol) resolvePresumption(
	ctx context.Context, id sharding.GroupID, opened *statev1.DecisionResult,
) (*Reservation, error) {
	cohort := &Cohort{PatientsByShard: map[uint32]patient.PackedSet{}}
	for _, presumed := range opened.Reservation.Presumed {
		cohort.PatientsByShard[presumed.Shard] = patient.OpenPackedSet(presumed.PatientSet)
		cohort.NamedCount += cohort.PatientsByShard[presumed.Shard].CountMembers()
	}
	if protocol.findReport(id, opened.Outcome.GetTransaction()).GetConfirmed() {
		return protocol.admitAnswers(ctx, id, opened, opened.Reservation.Presumed, cohort)
	}
	return protocol.Reserve(ctx, id, opened, cohort, TransactionShardTimeout)
}

// Commit replicates the staged values, and then commits a round or a direct transaction. It modifies commit.
func (protocol *Protocol) Commit(
	ctx context.Context, id sharding.GroupID, staging *Staging, commit *statev1.Commit,
) (*pomonav1.Outcome, error) {
	transaction := commit.Subject.GetTransaction()
	commit.Report = protocol.findReport(id, transaction)
	command := &statev1.DecisionCommand{Operation: &statev1.DecisionCommand_Commit{Commit: commit}}
	result, err := protocol.ProposeStaged(ctx, id, staging, command)
	if len(result.GetReservation().GetPresumed()) > 0 {
		if _, err := protocol.resolvePresumption(ctx, id, result); err != nil {
			return nil, err
		}
		result, err = protocol.proposeDecision(ctx, id, command)
	}
	if err == nil && commit.Report != nil {
		protocol.deleteReport(id, transaction, commit.Report.Sequence)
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
