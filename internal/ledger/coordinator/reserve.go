// Package coordinator runs the operations that span Raft groups or log entries:
// reserving on the shards, staging large values, and reading a budget. It keeps
// no durable state, so any node can repeat what another began.
package coordinator

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/patient/enrollment"
)

// Coordinator is safe for concurrent use. Its errors are API errors.
type Coordinator struct {
	*Protocol
	batcher    *Batcher
	router     *router.Router
	enrollment *enrollment.Cache
	tokens     tokenCache
}

// New returns a coordinator whose background work ends with ctx.
func New(ctx context.Context, router *router.Router) *Coordinator {
	coordinator := &Coordinator{router: router}
	coordinator.Protocol = NewProtocol(nodeEnvironment{router}, router.GetLayout())
	coordinator.batcher = NewBatcher(coordinator.Protocol, nodeEnvironment{router})
	coordinator.enrollment = enrollment.NewCache(ctx, router.GetLayout().ShardCount, coordinator.fetchEnrollment)
	return coordinator
}

// Reservation is the state of a transaction after [Protocol.Reserve].
type Reservation struct {
	Outcome *pomonav1.Outcome
	// AdmittedPatientSet is empty once the transaction has ended.
	AdmittedPatientSet []byte
	// UnavailableShards were named and left out.
	UnavailableShards []uint32
}

// Reserve takes an opened transaction to its fixed admitted set. opened is the
// decision group's latest description of it. A shard that is down, or that is
// overloaded or silent for shardTimeout, is left out. If that is most of the cohort's
// shards, the cause is more likely load or this node, so the error is retryable.
func (protocol *Protocol) Reserve(
	ctx context.Context, id sharding.GroupID, opened *statev1.DecisionResult, cohort *Cohort, shardTimeout time.Duration,
) (*Reservation, error) {
	if opened.Outcome.GetState() != pomonav1.OutcomeState_OUTCOME_STATE_OPEN {
		return protocol.completeReservation(ctx, id, opened, cohort)
	}
	if opened.Outcome.GetAttempt() != nil {
		answers, exhaustion, err := protocol.reserveAttempt(ctx, id, opened, cohort, shardTimeout)
		if err != nil {
			return nil, err
		}
		return protocol.admitAnswers(ctx, id, opened, answers, exhaustion, cohort)
	}
	calls := appendReserveCalls(nil, cohort.encodeShards(opened.Reservation.Shards), shardTimeout, &statev1.Reserve{
		Id:                &statev1.HoldID{DecisionGroup: id.GetIndex(), Sequence: opened.Reservation.Sequence},
		CostUnits:         opened.Reservation.CostUnits,
		FloorUnits:        opened.Reservation.FloorUnits,
		FloorBillionths:   opened.Reservation.FloorBillionths,
		TransactionDigest: decision.HashTransactionID(opened.Outcome.GetTransaction()),
	})
	protocol.environment.RunCalls(router.WithOverloadRetry(ctx), calls)
	answers, err := collectAnswers(calls, cohort)
	if err != nil {
		return nil, err
	}
	return protocol.admitAnswers(ctx, id, opened, answers, nil, cohort)
}

// appendReserveCalls appends one call for each of parts, whose command is template with the part's patients.
func appendReserveCalls(
	calls []router.Call, parts []*statev1.ShardPatients, timeout time.Duration, template *statev1.Reserve,
) []router.Call {
	messages := make([]struct {
		command   statev1.ShardCommand
		operation statev1.ShardCommand_Reserve
		reserve   statev1.Reserve
		result    statev1.ShardResult
	}, len(parts))
	for index, part := range parts {
		current := &messages[index]
		current.reserve = statev1.Reserve{
			Id: template.Id, CostUnits: template.CostUnits, PatientSet: part.PatientSet,
			TransactionDigest: template.TransactionDigest, FloorUnits: template.FloorUnits, Speculative: template.Speculative,
			FloorBillionths: template.FloorBillionths,
		}
		current.command.Operation, current.operation.Reserve = &current.operation, &current.reserve
		calls = append(calls, router.Call{
			GroupID: sharding.MakeShardID(part.Shard), Request: &current.command, Timeout: timeout, Result: &current.result,
		})
	}
	return calls
}

// collectAnswers returns the admitted patients of each Reserve call that succeeded.
func collectAnswers(calls []router.Call, cohort *Cohort) ([]*statev1.ShardPatients, error) {
	answers := make([]*statev1.ShardPatients, 0, len(calls))
	var refusal error
	for _, call := range calls {
		switch {
		case call.Err == nil:
			result := getShardResult(call)
			answers = append(answers, &statev1.ShardPatients{
				Shard: call.GroupID.GetIndex(), PatientSet: result.AdmittedPatientSet,
				PatientSetSha256: result.AdmittedSha256,
			})
		case apierror.GetReason(call.Err) == apierror.Stale:
			// The transaction is decided, and Admit will return its outcome.
			return nil, nil
		case apierror.GetReason(call.Err) == apierror.Overloaded, router.IsUnarchived(call.Err):
			refusal = call.Err
		case !apierror.IsRetryable(call.Err):
			return nil, call.Err
		}
	}
	if err := cohort.CheckMajority(len(answers)); err != nil {
		// A refusal tells the caller its cause, and any retry delay.
		return answers, cmp.Or(refusal, err)
	}
	return answers, nil
}

// makeAdmitCommands returns the commands that record answers, each with one answer or
// at most maxBatchBytes of sets. The last is final, and must follow the others.
func makeAdmitCommands(
	subject *statev1.Subject, answers []*statev1.ShardPatients, namedCount uint64, maxBatchBytes int,
) (commands []*statev1.DecisionCommand) {
	batches := batchAnswers(answers, maxBatchBytes)
	for index, batch := range batches {
		admit := &statev1.Admit{Admitted: batch}
		if index == len(batches)-1 {
			admit = makeFinalAdmit(batch, answers, namedCount)
		}
		admit.Subject = subject
		commands = append(commands, &statev1.DecisionCommand{Operation: &statev1.DecisionCommand_Admit{Admit: admit}})
	}
	return commands
}

// makeFinalAdmit returns the command, without a subject, that records lastBatch and fixes answers as the admitted set.
func makeFinalAdmit(lastBatch, answers []*statev1.ShardPatients, namedCount uint64) *statev1.Admit {
	final := &statev1.Admit{Admitted: lastBatch, Final: true, NamedCount: namedCount, AnsweredShards: make([]uint32, len(answers))}
	for index, answer := range answers {
		final.AnsweredShards[index] = answer.Shard
	}
	return final
}

// admitAnswers records answers, which are in order of shard, and fixes the admitted set. exhaustion may be nil.
func (protocol *Protocol) admitAnswers(
	ctx context.Context, id sharding.GroupID, opened *statev1.DecisionResult, answers []*statev1.ShardPatients,
	exhaustion *statev1.Exhaustion, cohort *Cohort,
) (*Reservation, error) {
	cohort.addTokenPrefixes(answers)
	subject, recorded := decision.MakeSubject(opened.Outcome), omitHashedSets(answers)
	commands := makeAdmitCommands(subject, recorded, cohort.NamedCount, protocol.MaxAdmitBytes)
	earlier, final := commands[:len(commands)-1], commands[len(commands)-1]
	final.GetAdmit().Exhaustion = exhaustion
	// If the transaction has ended, the final command says so too, with the outcome.
	if err := protocol.proposeAll(ctx, id, earlier); err != nil && apierror.GetReason(err) != apierror.Stale {
		return nil, err
	}
	if len(earlier) > 0 {
		ctx = router.WithLargeResult(ctx)
	}
	admitted, err := protocol.proposeDecision(ctx, id, final)
	// A rejection has an outcome if the transaction has ended meanwhile.
	if err != nil && admitted.Outcome == nil {
		return nil, err
	}
	if admitted.AdmittedAsAnswered {
		admitted.Reservation = &statev1.Reservation{Admitted: answers}
	}
	return protocol.completeReservation(ctx, id, admitted, cohort)
}

// batchAnswers returns at least one batch. Each has one answer, or at most
// maxBatchBytes of sets.
func batchAnswers(answers []*statev1.ShardPatients, maxBatchBytes int) (batches [][]*statev1.ShardPatients) {
	start, sizeBytes := 0, 0
	for index, answer := range answers {
		answerBytes := len(answer.PatientSet) + 8*len(answer.TokenPrefixes)
		if index > start && sizeBytes+answerBytes > maxBatchBytes {
			batches = append(batches, answers[start:index])
			start, sizeBytes = index, 0
		}
		sizeBytes += answerBytes
	}
	return append(batches, answers[start:])
}

func describeReservation(described *statev1.DecisionResult, cohort *Cohort) (*Reservation, error) {
	reservation := &Reservation{Outcome: described.Outcome}
	if described.Reservation == nil {
		return reservation, nil
	}
	answers := described.Reservation.Admitted
	admittedSets := make([]patient.PackedSet, len(answers))
	for position, answer := range answers {
		// The decision group has validated the set.
		admittedSets[position] = patient.OpenPackedSet(answer.PatientSet)
		named, isNamed := cohort.PatientsByShard[answer.Shard]
		if !isNamed {
			// The call that reserved on the shard has confirmed them.
			named, isNamed = cohort.unconfirmedByShard[answer.Shard]
		}
		if !isNamed && slices.Contains(cohort.UnavailableShards, answer.Shard) {
			return nil, apierror.New(apierror.Unavailable, "shard %d is in the reservation, and is now unreachable", answer.Shard)
		}
		if _, hasExtra := admittedSets[position].FindExtra(named); hasExtra || !isNamed {
			return nil, newOtherPatientsError(described.Outcome)
		}
	}
	if described.Outcome.NamedCount != cohort.NamedCount {
		return nil, newOtherPatientsError(described.Outcome)
	}
	reservation.AdmittedPatientSet = patient.EncodeUnion(admittedSets...)
	for _, shard := range cohort.listNamedShards() {
		if !slices.ContainsFunc(answers, func(answer *statev1.ShardPatients) bool { return answer.Shard == shard }) {
			reservation.UnavailableShards = append(reservation.UnavailableShards, shard)
		}
	}
	return reservation, nil
}

func newOtherPatientsError(outcome *pomonav1.Outcome) error {
	return apierror.New(apierror.Conflict, "patient_set differs from the set of %d patients that was reserved first", outcome.NamedCount)
}

// runInParallel calls run with each index below count, and waits for all calls.
func runInParallel(count int, run func(index int)) {
	var running sync.WaitGroup
	for index := 1; index < count; index++ {
		running.Go(func() { run(index) })
	}
	if count > 0 {
		run(0)
	}
	running.Wait()
}
