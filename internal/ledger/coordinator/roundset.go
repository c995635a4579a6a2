package coordinator

import (
	"context"
	"crypto/sha256"
	"maps"
	"slices"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/ops/monitoring"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// This file has the steps that are particular to an attempt. Its set goes to each shard as a delta from the set that
// the shard last admitted for the study. Only the shards store the admitted sets; the decision group has their hashes.

// maxBaseBytes bounds Protocol.bases. It holds the sets of 200 studies of 3M among 14M patients.
const maxBaseBytes = 384 << 20

type baseKey struct {
	study string
	shard uint32
}

// reserveAttempt returns the shards' answers, each with its set and that set's hash. The exhaustion is nil unless the attempt
// counts it.
func (protocol *Protocol) reserveAttempt(
	ctx context.Context, id sharding.GroupID, opened *statev1.DecisionResult, cohort *Cohort, shardTimeout time.Duration,
) ([]*statev1.ShardPatients, *statev1.Exhaustion, error) {
	study := opened.Outcome.GetAttempt().GetStudy()
	makeCall := func(shard uint32, base patient.HashedSet) router.Call {
		reserve := encodeReserve(base, cohort.PatientsByShard[shard])
		reserve.Id, reserve.CostUnits, reserve.Study = makeHoldID(id, opened), opened.Reservation.CostUnits, study
		reserve.CountsExhausted = opened.Reservation.CountsExhausted
		return router.Call{
			GroupID: sharding.MakeShardID(shard), Timeout: shardTimeout, Result: &statev1.ShardResult{},
			Request: &statev1.ShardCommand{Operation: &statev1.ShardCommand_Reserve{Reserve: reserve}},
		}
	}
	var calls, repeatedCalls []router.Call
	for _, shard := range opened.Reservation.Shards {
		if !cohort.PatientsByShard[shard].IsEmpty() {
			calls = append(calls, makeCall(shard, protocol.bases.TakeSet(baseKey{study, shard})))
		}
	}
	ctx = router.WithOverloadRetry(ctx)
	if cohort.NamedCount > maxBatchedPatientCount*uint64(len(calls)) {
		ctx = router.WithLargeResult(ctx)
	}
	startTime := protocol.environment.GetTime()
	protocol.environment.RunCalls(ctx, calls)

	var repeatedIndexes []int
	for index, call := range calls {
		if call.Err == nil && getShardResult(call).BaseMissing {
			repeatedIndexes = append(repeatedIndexes, index)
			repeatedCalls = append(repeatedCalls, makeCall(call.GroupID.GetIndex(), patient.HashedSet{}))
		}
	}
	protocol.environment.RunCalls(ctx, repeatedCalls)
	for position, index := range repeatedIndexes {
		calls[index] = repeatedCalls[position]
	}

	observeShardReplies(calls, startTime)
	answers, err := collectAnswers(calls, cohort)
	for _, answer := range answers {
		base := patient.HashedSet{Members: patient.OpenPackedSet(answer.PatientSet), SHA256: answer.PatientSetSha256}
		protocol.bases.PutSet(baseKey{study, answer.Shard}, base, maxBaseBytes)
	}
	if !opened.Reservation.CountsExhausted {
		return answers, nil, err
	}
	exhaustion, reportedByShard := sumExhaustion(calls, cohort)
	// Within the first step, a lower count changes nothing.
	if err == nil && 100*(exhaustion.ExhaustedCount+exhaustion.HeldCount) > studyspec.DeniedPercentStep*exhaustion.NamedCount {
		exhaustion.ExhaustedCount -= protocol.countWithdrawn(ctx, reportedByShard, shardTimeout)
	}
	return answers, exhaustion, err
}

func observeShardReplies(calls []router.Call, startTime time.Time) {
	var replies []monitoring.Reply
	for _, call := range calls {
		if !call.AnswerTime.IsZero() {
			replies = append(replies, monitoring.Reply{MemberIndex: int(call.GroupID.GetIndex()), Delay: call.AnswerTime.Sub(startTime)})
		}
	}
	monitoring.ObserveFanOut("shard_reserve", replies)
}

// sumExhaustion leaves a shard that has not answered out of both sums, so that it moves the fraction in neither direction.
// reportedByShard has the part of cohort.Exhausted that is in the sums.
func sumExhaustion(calls []router.Call, cohort *Cohort) (exhaustion *statev1.Exhaustion, reportedByShard map[uint32]patient.PackedSet) {
	reportedByShard = map[uint32]patient.PackedSet{}
	exhaustion = &statev1.Exhaustion{NamedCount: cohort.PostponedCount, HeldCount: cohort.HeldCount, IsComplete: cohort.HasAllOmissions}
	var hasAnswered [patient.MaxShardCount]bool
	for _, call := range calls {
		if shard := call.GroupID.GetIndex(); call.Err == nil {
			hasAnswered[shard] = true
			exhaustion.ExhaustedCount += getShardResult(call).ExhaustedCount
			exhaustion.HeldCount += getShardResult(call).HeldCount
			exhaustion.NamedCount += cohort.PatientsByShard[shard].CountMembers()
		}
	}
	for shard, omitted := range cohort.Exhausted.SplitByShard() {
		if hasAnswered[shard] || cohort.PatientsByShard[shard].IsEmpty() {
			exhaustion.ExhaustedCount += omitted.CountMembers()
			exhaustion.NamedCount += omitted.CountMembers()
			reportedByShard[shard] = omitted
		}
	}
	// Nobody has checked the allowance of the postponed patients who are not held. They must not hide more than one step of the fraction.
	if 100*(cohort.PostponedCount-cohort.HeldCount) > studyspec.DeniedPercentStep*exhaustion.NamedCount {
		exhaustion.IsComplete = false
	}
	return exhaustion, reportedByShard
}

// countWithdrawn returns how many of the patients whom agents report as exhausted have withdrawn, which no account knows. A shard
// that does not answer adds nothing, so an error can only overstate the denied fraction.
func (protocol *Protocol) countWithdrawn(ctx context.Context, reportedByShard map[uint32]patient.PackedSet, shardTimeout time.Duration) (count uint64) {
	var calls []router.Call
	for _, shard := range slices.Sorted(maps.Keys(reportedByShard)) {
		calls = append(calls, router.Call{
			GroupID: sharding.MakeShardID(shard), IsQuery: true, Timeout: shardTimeout, Result: &statev1.ShardResult{},
			Request: &statev1.ShardQuery{Operation: &statev1.ShardQuery_CountWithdrawn{CountWithdrawn: reportedByShard[shard].Encode()}},
		})
	}
	protocol.environment.RunCalls(ctx, calls)
	for _, call := range calls {
		if call.Err == nil {
			count += getShardResult(call).WithdrawnCount
		}
	}
	return count
}

// maxBatchedPatientCount is the most patients of one shard whose admitted set may return in a batch of small calls.
const maxBatchedPatientCount = 8 << 10

// encodeReserve uses a delta if that saves at least an eighth of the bytes.
func encodeReserve(base patient.HashedSet, named patient.PackedSet) *statev1.Reserve {
	if delta := patient.EncodeDelta(base.Members, named); 8*len(delta) <= 7*named.EstimateEncodedSize() {
		return &statev1.Reserve{StoresDelta: true, PatientSetDelta: delta, BaseSha256: base.SHA256}
	}
	return &statev1.Reserve{StoresDelta: true, PatientSet: named.Encode()}
}

func makeHoldID(id sharding.GroupID, described *statev1.DecisionResult) *statev1.HoldID {
	return &statev1.HoldID{DecisionGroup: id.GetIndex(), Sequence: described.Reservation.GetSequence()}
}

func getShardResult(call router.Call) *statev1.ShardResult { return call.Result.(*statev1.ShardResult) }

// omitHashedSets returns answers as the decision group records them.
func omitHashedSets(answers []*statev1.ShardPatients) []*statev1.ShardPatients {
	recorded := slices.Clone(answers)
	for position, answer := range answers {
		if decision.IsAdmittedByHash(answer) {
			recorded[position] = &statev1.ShardPatients{
				Shard: answer.Shard, PatientSetSha256: answer.PatientSetSha256,
				PatientCount: patient.OpenPackedSet(answer.PatientSet).CountMembers(),
			}
		}
	}
	return recorded
}

// readAdmittedSets fills in the sets of answers that have only a hash, from the holds of the described attempt.
// The error is Stale if the attempt has ended.
func (protocol *Protocol) readAdmittedSets(
	ctx context.Context, id sharding.GroupID, described *statev1.DecisionResult, answers []*statev1.ShardPatients,
) error {
	var calls []router.Call
	var incomplete []*statev1.ShardPatients
	for _, answer := range answers {
		if answer.PatientCount > 0 && len(answer.PatientSet) == 0 {
			incomplete, calls = append(incomplete, answer), append(calls, router.Call{
				GroupID: sharding.MakeShardID(answer.Shard), IsQuery: true, Result: &statev1.ShardResult{},
				Request: &statev1.ShardQuery{Operation: &statev1.ShardQuery_GetHold{GetHold: makeHoldID(id, described)}},
			})
		}
	}
	if len(calls) > 0 {
		protocol.environment.RunCalls(router.WithLargeResult(ctx), calls)
	}
	for index, call := range calls {
		if call.Err != nil {
			return call.Err
		}
		incomplete[index].PatientSet = getShardResult(call).AdmittedPatientSet
	}
	return nil
}

// completeReservation is describeReservation for a result that may have hashes instead of sets.
func (protocol *Protocol) completeReservation(
	ctx context.Context, id sharding.GroupID, described *statev1.DecisionResult, cohort *Cohort,
) (*Reservation, error) {
	if err := protocol.readAdmittedSets(ctx, id, described, described.Reservation.GetAdmitted()); err != nil {
		return nil, err
	}
	return describeReservation(described, cohort)
}

// CheckUncharged checks that uncharged is within admitted, and returns the checked_sets of the attempt's Commit
// command, with which the decision group verifies admitted. An empty admitted is read from the shards.
func (protocol *Protocol) CheckUncharged(
	ctx context.Context, id sharding.GroupID, attempt *pomonav1.AttemptID, admitted, uncharged patient.PackedSet,
) (checkedSets []*statev1.ShardPatients, err error) {
	admittedByShard := maps.Collect(admitted.SplitByShard())
	if admitted.IsEmpty() && !uncharged.IsEmpty() {
		admittedByShard, err = protocol.readAdmittedShards(ctx, id, attempt, maps.Collect(uncharged.SplitByShard()))
		if apierror.GetReason(err) == apierror.Stale {
			// The decision group answers the commit of an attempt that is not reserved without checking it.
			return nil, nil
		} else if err != nil {
			return nil, err
		}
	}
	for shard, patients := range uncharged.SplitByShard() {
		if extra, found := patients.FindExtra(admittedByShard[shard]); found {
			return nil, apierror.New(apierror.InvalidArgument,
				"uncharged patients include index %d, which was not admitted", extra)
		}
		hash := sha256.Sum256(admittedByShard[shard].Encode())
		checkedSets = append(checkedSets, &statev1.ShardPatients{Shard: shard, PatientSetSha256: hash[:]})
	}
	return checkedSets, nil
}

// readAdmittedShards returns the attempt's admitted sets on the shards that are keys of selected.
// The error is Stale if the attempt is not reserved.
func (protocol *Protocol) readAdmittedShards(
	ctx context.Context, id sharding.GroupID, attempt *pomonav1.AttemptID, selected map[uint32]patient.PackedSet,
) (map[uint32]patient.PackedSet, error) {
	described := &statev1.DecisionResult{}
	query := &statev1.DecisionQuery_GetOutcome{GetOutcome: decision.MakeAttemptSubject(attempt)}
	call := router.Call{GroupID: id, IsQuery: true, Request: &statev1.DecisionQuery{Operation: query}, Result: described}
	if err := protocol.runCall(ctx, call); err != nil {
		return nil, err
	}
	if state := described.Outcome.GetState(); state != pomonav1.OutcomeState_OUTCOME_STATE_RESERVED {
		return nil, apierror.New(apierror.Stale, "the attempt has state %v", state)
	}
	answers := slices.DeleteFunc(described.Reservation.Admitted, func(answer *statev1.ShardPatients) bool {
		return selected[answer.Shard].IsEmpty()
	})
	err := protocol.readAdmittedSets(ctx, id, described, answers)
	admittedByShard := map[uint32]patient.PackedSet{}
	for _, answer := range answers {
		admittedByShard[answer.Shard] = patient.OpenPackedSet(answer.PatientSet)
	}
	return admittedByShard, err
}

// readUnreadStudies completes the statement of balance.
func (protocol *Protocol) readUnreadStudies(ctx context.Context, balance *statev1.Balance) error {
	for len(balance.UnreadStudies) > 0 {
		query := &statev1.GetStudySpends{PatientIndex: balance.PatientIndex, Studies: balance.UnreadStudies}
		call := router.Call{
			GroupID: sharding.MakeShardID(patient.GetShard(balance.PatientIndex)), IsQuery: true,
			Result:  &statev1.ShardResult{},
			Request: &statev1.ShardQuery{Operation: &statev1.ShardQuery_GetStudySpends{GetStudySpends: query}},
		}
		if err := protocol.runCall(ctx, call); err != nil {
			return err
		}
		continued := getShardResult(call).Balance
		balance.Statement.Studies = append(balance.Statement.Studies, continued.Statement.Studies...)
		balance.UnreadStudies = continued.UnreadStudies
	}
	return nil
}
