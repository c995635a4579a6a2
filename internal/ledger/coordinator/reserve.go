// Package coordinator runs the operations that span Raft groups or log entries:
// reserving on the shards, staging large values, and reading a budget. It keeps
// no state of its own, so any node can repeat what another began.
package coordinator

import (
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
	router     *router.Router
	enrollment *enrollment.Cache
	tokens     tokenCache
}

// New returns a coordinator whose background work ends with ctx.
func New(ctx context.Context, router *router.Router) *Coordinator {
	coordinator := &Coordinator{router: router}
	coordinator.enrollment = enrollment.NewCache(ctx, router.GetLayout().ShardCount, coordinator.GetEnrollment)
	return coordinator
}

// Reservation is the state of a transaction after [Coordinator.Reserve].
type Reservation struct {
	Outcome *pomonav1.Outcome
	// AdmittedPatientSet is empty once the transaction has ended.
	AdmittedPatientSet []byte
	// UnavailableShards were named and left out.
	UnavailableShards []uint32
}

// Reserve takes an opened transaction to its fixed admitted set. opened is the
// decision group's latest description of it. A shard that is down, or that does
// not answer within shardTimeout, is left out. If that is most of the cohort's
// shards, the cause is more likely load or this node, so the error is retryable.
func (coordinator *Coordinator) Reserve(ctx context.Context, id sharding.GroupID, opened *statev1.DecisionResult, cohort *Cohort, shardTimeout time.Duration) (*Reservation, error) {
	described := opened
	if opened.Outcome.GetState() == pomonav1.OutcomeState_OUTCOME_STATE_OPEN {
		answers, err := coordinator.reserveOnShards(ctx, id, opened, cohort, shardTimeout)
		if err != nil {
			return nil, err
		}
		subject := decision.MakeTransactionSubject(opened.Outcome.GetTransaction())
		if attempt := opened.Outcome.GetAttempt(); attempt != nil {
			subject = decision.MakeAttemptSubject(attempt)
		}
		// A rejection has an outcome if the transaction has ended meanwhile.
		if described, err = coordinator.admitAnswers(ctx, id, subject, answers, cohort.NamedCount); err != nil && described.Outcome == nil {
			return nil, err
		}
		RestoreReservation(described, opened, answers)
	}
	return describeReservation(described, cohort)
}

// reserveOnShards returns the answers in order of shard.
func (coordinator *Coordinator) reserveOnShards(ctx context.Context, id sharding.GroupID, opened *statev1.DecisionResult, cohort *Cohort, timeout time.Duration) ([]*statev1.ShardPatients, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	shards := slices.DeleteFunc(slices.Clone(opened.Reservation.GetShards()), func(shard uint32) bool { return cohort.PatientsByShard[shard].IsEmpty() })
	commands := make([]*statev1.ShardCommand, len(shards))
	for index, shard := range shards {
		commands[index] = MakeReserveCommand(id, opened, cohort.PatientsByShard[shard])
	}
	results, errs := coordinator.router.ProposeToShards(ctx, shards, commands)
	answers := make([]*statev1.ShardPatients, 0, len(shards))
	for index, err := range errs {
		if err == nil {
			answers = append(answers, &statev1.ShardPatients{Shard: shards[index], PatientSet: results[index].AdmittedPatientSet})
			continue
		}
		if apierror.GetReason(err) == apierror.Stale {
			// The transaction is decided, and Admit will return its outcome.
			return nil, nil
		}
		if !isShardUnavailable(err) {
			return nil, err
		}
	}
	return answers, cohort.CheckMajority(len(answers))
}

// isShardUnavailable reports whether err lets a call continue without the shard. A refusal for overload does not:
// it reaches the caller with its resource and retry delay, and no patient is denied because of it.
func isShardUnavailable(err error) bool {
	return apierror.IsRetryable(err) && apierror.GetReason(err) != apierror.Overloaded
}

// MakeReserveCommand returns the command that reserves patients, all of one shard,
// for a transaction that decision group id has opened.
func MakeReserveCommand(id sharding.GroupID, opened *statev1.DecisionResult, patients patient.PackedSet) *statev1.ShardCommand {
	return &statev1.ShardCommand{Operation: &statev1.ShardCommand_Reserve{Reserve: &statev1.Reserve{
		Id:         &statev1.HoldID{DecisionGroup: id.GetIndex(), Sequence: opened.Reservation.Sequence},
		CostUnits:  opened.Reservation.CostUnits,
		PatientSet: patients.Encode(),
		Study:      opened.Outcome.GetAttempt().GetStudy(),
	}}}
}

// MakeAdmitCommands returns the commands that record answers, each with one answer or
// at most maxBatchBytes of sets. The last is final, and must follow the others.
func MakeAdmitCommands(subject *statev1.Subject, answers []*statev1.ShardPatients, namedCount uint64, maxBatchBytes int) (commands []*statev1.DecisionCommand) {
	for _, batch := range batchAnswers(answers, maxBatchBytes) {
		commands = append(commands, &statev1.DecisionCommand{Operation: &statev1.DecisionCommand_Admit{Admit: &statev1.Admit{Subject: subject, Admitted: batch}}})
	}
	final := commands[len(commands)-1].GetAdmit()
	final.Final, final.NamedCount = true, namedCount
	for _, answer := range answers {
		final.AnsweredShards = append(final.AnsweredShards, answer.Shard)
	}
	return commands
}

// RestoreReservation completes the result of a final Admit that did not repeat answers.
func RestoreReservation(admitted, opened *statev1.DecisionResult, answers []*statev1.ShardPatients) {
	if reservation := opened.Reservation; admitted.AdmittedAsAnswered {
		admitted.Reservation = &statev1.Reservation{Sequence: reservation.Sequence, CostUnits: reservation.CostUnits, Shards: reservation.Shards, Admitted: answers}
	}
}

// admitAnswers records answers, and fixes the admitted set.
func (coordinator *Coordinator) admitAnswers(ctx context.Context, id sharding.GroupID, subject *statev1.Subject, answers []*statev1.ShardPatients, namedCount uint64) (*statev1.DecisionResult, error) {
	commands := MakeAdmitCommands(subject, answers, namedCount, decision.ChunkSize)
	earlier, final := commands[:len(commands)-1], commands[len(commands)-1]
	// If the transaction has ended, the final command says so too, with the outcome.
	if err := coordinator.proposeAll(ctx, id, earlier); err != nil && apierror.GetReason(err) != apierror.Stale {
		return &statev1.DecisionResult{}, err
	}
	if len(earlier) > 0 {
		ctx = router.WithLargeResult(ctx)
	}
	return coordinator.router.ProposeDecision(ctx, id, final)
}

// batchAnswers returns at least one batch. Each has one answer, or at most
// maxBatchBytes of sets.
func batchAnswers(answers []*statev1.ShardPatients, maxBatchBytes int) (batches [][]*statev1.ShardPatients) {
	start, sizeBytes := 0, 0
	for index, answer := range answers {
		if index > start && sizeBytes+len(answer.PatientSet) > maxBatchBytes {
			batches = append(batches, answers[start:index])
			start, sizeBytes = index, 0
		}
		sizeBytes += len(answer.PatientSet)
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
