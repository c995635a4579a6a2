package decision

import (
	"cmp"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

const (
	// MaxTransactionTimeoutMs is the longest that a direct transaction holds allowance.
	MaxTransactionTimeoutMs = 30_000
	// MaxUndecidedCount bounds the memory of abandoned direct transactions.
	MaxUndecidedCount = 100_000
)

func (group *Group) openTransaction(command *statev1.OpenTransaction) *statev1.DecisionResult {
	group.applyReport(MakeTransactionSubject(command.Id), command.Report)
	if command.Presumption != nil {
		if rejection := validatePresumption(command); rejection != nil {
			return rejection
		}
		// Otherwise the command is repeated, or its grant has expired and it gets a new sequence number.
		if group.claimSequence(command.Presumption.Sequence) {
			return group.openPresumed(command)
		}
	}
	if result := group.checkOpening(command); result != nil {
		return result
	}
	return describeTransaction(group.addDirectTransaction(command, group.newReservation(command.Shards)))
}

// checkOpening returns the result of a command that opens no transaction, or nil.
func (group *Group) checkOpening(command *statev1.OpenTransaction) *statev1.DecisionResult {
	named := MakeTransactionSubject(command.Id)
	if command.Id.GetKey() == "" {
		return reject(apierror.InvalidArgument, "key is empty")
	}
	if !group.isKnownToBeNew(named, command.Granted.GetSearchedRecordCount()) {
		if existing, found := group.findTransaction(named); found {
			return group.repeatOpening(command, existing)
		} else if group.isKeyRemembered(command.Id) {
			return reject(apierror.Stale, "%s has ended, before the ledger's window of keys: read its outcome, or reserve under a new key",
				describeSubject(named))
		}
	}
	if rejection := cmp.Or(group.checkKeyOwner(command.Id), group.checkKeyAge(command.Id.Key), group.checkLostKey(command.Id)); rejection != nil {
		return rejection
	}
	if command.TimeoutMs == 0 || command.TimeoutMs > MaxTransactionTimeoutMs {
		return reject(apierror.InvalidArgument, "timeout is %d ms, expected 1 to %d", command.TimeoutMs, MaxTransactionTimeoutMs)
	}
	if group.transactions.Len() >= MaxUndecidedCount {
		return reject(apierror.Overloaded, "decision group %d has %d undecided transactions", group.id, group.transactions.Len())
	}
	if rejection := group.checkTransactionShare(command.Id.Hospital); rejection != nil {
		return rejection
	}
	if rejection := validateShards(command.Shards); rejection != nil {
		return rejection
	}
	return group.checkQueueRoom(command)
}

// repeatOpening answers a command whose key is that of existing.
func (group *Group) repeatOpening(command *statev1.OpenTransaction, existing *statev1.TransactionRecord) *statev1.DecisionResult {
	switch {
	case group.matchesDigest(MakeTransactionSubject(command.Id), existing.RequestDigest, command.RequestDigest):
		return describeTransaction(existing)
	case hasTokenForm(command.Id.Key):
		return reject(apierror.Conflict, "key was already used with a different request")
	default:
		return reject(apierror.Conflict, "key %q was already used with a different request", command.Id.Key)
	}
}

// checkQueueRoom rejects an opening that would fix fewer shards than any retry needs for its reservation.
func (group *Group) checkQueueRoom(command *statev1.OpenTransaction) *statev1.DecisionResult {
	shardCount := uint32(len(command.Shards))
	for _, shard := range command.Shards {
		if !group.queues[shard].isFull() {
			continue
		}
		if shardCount--; shardCount < command.MinShardCount {
			return reject(apierror.Unavailable, "shard %d has yet to settle %d decisions of decision group %d", shard, MaxQueueLength, group.id)
		}
	}
	return nil
}

func (group *Group) addDirectTransaction(
	command *statev1.OpenTransaction, reservation *statev1.Reservation,
) *statev1.TransactionRecord {
	transaction := group.addTransaction(&pomonav1.Outcome{
		Subject:        &pomonav1.Outcome_Transaction{Transaction: command.Id},
		OpenTimeUnixMs: command.WallTimeUnixMs,
		CostUnits:      command.CostUnits,
	}, command.RequestDigest, reservation, command.TimeoutMs)
	transaction.Actor, transaction.Sampled, reservation.FloorUnits = command.Actor, command.Sampled, command.FloorUnits
	reservation.FloorBillionths = command.FloorBillionths
	return transaction
}

// openAttempt starts the next attempt of a study's current round, and aborts
// the previous one if it is undecided. So at most one attempt of a study is
// undecided at any time, and at most one attempt of a round commits.
func (group *Group) openAttempt(command *statev1.OpenAttempt) *statev1.DecisionResult {
	request := command.Request
	study, rejection := group.findStudy(request.GetStudy())
	if rejection == nil {
		rejection = validateShards(command.Shards)
	}
	switch {
	case rejection != nil:
		return rejection
	case study.State != studyRunning:
		return rejectNotRunning(study)
	case study.Incarnation == 0 || study.Incarnation != request.GetIncarnation():
		return reject(apierror.NotLeaseHolder, "incarnation %#x does not hold the lease of study %q",
			request.GetIncarnation(), request.GetStudy())
	case study.CommittedRound != nil:
		return reject(apierror.Stale, "round %d of study %q is charged and must be released first", study.CurrentRound, request.Study)
	case request.Slot != 0 && request.Slot == study.ChargedSlot:
		return reject(apierror.Stale, "slot %d of study %q already has a charged round", request.Slot, request.Study)
	}

	transaction := group.findUndecidedAttempt(study)
	if transaction == nil || study.OpenRequestId != request.RequestId {
		if slices.Contains(study.RecentOpenRequestIds, request.RequestId) {
			return reject(apierror.Stale, "the attempt that request_id %#x opened has ended", request.RequestId)
		}
		group.abortUndecidedAttempt(study, stateAborted, "a newer attempt was opened")
		costUnits, isExhausted := applySpendLimits(selectRoundCost(study, command), study.SpentUnits,
			applyGrant(study, command.SpendLimitUnits, len(command.CostUnits)))
		if isExhausted {
			group.changeStudyState(study, studyPaused, explainExhaustedLimits(study, command))
			return rejectNotRunning(study)
		}
		study.LatestAttempt++
		study.OpenRequestId, study.Epoch, study.Slot = request.RequestId, command.Epoch, request.Slot
		study.RecentOpenRequestIds = appendRequestID(study.RecentOpenRequestIds, request.RequestId)
		group.saveStudy(study)
		transaction = group.addTransaction(&pomonav1.Outcome{
			Subject:        &pomonav1.Outcome_Attempt{Attempt: getLatestAttemptID(study)},
			OpenTimeUnixMs: command.WallTimeUnixMs,
			CostUnits:      costUnits,
		}, nil, group.newReservation(command.Shards), command.TimeoutMs)
		transaction.Reservation.CountsExhausted = command.CountsExhausted
	}
	result := describeTransaction(transaction)
	result.OpenedAttempt = &pomonav1.OpenAttemptResponse{
		Attempt: transaction.Outcome.GetAttempt(),
		Epoch:   study.Epoch,
		Model:   getLatestModel(study).Metadata,
	}
	return result
}

// explainExhaustedLimits names the grant if the ceilings alone would admit the round, since only the project can help then.
func explainExhaustedLimits(study *statev1.StudyRecord, command *statev1.OpenAttempt) string {
	if _, isExhausted := applySpendLimits(selectRoundCost(study, command), study.SpentUnits, command.SpendLimitUnits); isExhausted {
		return "another round would exceed max_allowance_share under every policy"
	}
	return "another round would exceed its grant, which grows only when its project and the pool can pay up to the study's new limit"
}

// selectRoundCost returns the cost of the study's current round.
func selectRoundCost(study *statev1.StudyRecord, command *statev1.OpenAttempt) []uint64 {
	if interval := study.Definition.EvaluationInterval; interval != 0 && study.CurrentRound%interval == 0 {
		return command.EvaluationCostUnits
	}
	return command.CostUnits
}

// applySpendLimits zeroes the cost, which denies the patients, of each policy
// under which the study would pass its limit. isExhausted reports that the
// limits deny every policy.
func applySpendLimits(costUnits, spentUnits, limitUnits []uint64) (limitedUnits []uint64, isExhausted bool) {
	if len(limitUnits) == 0 {
		return costUnits, false
	}
	limitedUnits = make([]uint64, len(costUnits))
	isExhausted = true
	for policyID, cost := range costUnits {
		limit, spent := accounting.GetUnits(limitUnits, policyID), accounting.GetUnits(spentUnits, policyID)
		if spent <= limit && cost <= limit-spent {
			limitedUnits[policyID] = cost
			isExhausted = false
		}
	}
	return limitedUnits, isExhausted
}

func validateShards(shards []uint32) *statev1.DecisionResult {
	for position, shard := range shards {
		if shard >= patient.MaxShardCount || position > 0 && shard <= shards[position-1] {
			return reject(apierror.InvalidArgument, "shards[%d] is %d, expected ascending values below %d",
				position, shard, patient.MaxShardCount)
		}
	}
	return nil
}

// newReservation has a new sequence number, and those of shards whose queue is not full.
// Leaving a shard out bounds its queue however long it is down.
func (group *Group) newReservation(shards []uint32) *statev1.Reservation {
	reservation := &statev1.Reservation{Sequence: group.allocateSequence()}
	for _, shard := range shards {
		if !group.queues[shard].isFull() {
			reservation.Shards = append(reservation.Shards, shard)
		}
	}
	return reservation
}

func (group *Group) addTransaction(
	outcome *pomonav1.Outcome, requestDigest []byte, reservation *statev1.Reservation, timeoutMs uint64,
) *statev1.TransactionRecord {
	outcome.State, reservation.CostUnits = stateOpen, outcome.CostUnits
	transaction := &statev1.TransactionRecord{
		Outcome:       outcome,
		Reservation:   reservation,
		RequestDigest: requestDigest,
		OpenMs:        group.nowMs,
		DeadlineMs:    group.nowMs + timeoutMs,
		AwaitsClock:   group.hasThirdVersion(),
	}
	group.transactions.Set(makeSubjectKey(outcome), transaction)
	group.addUndecidedCount(outcome, 1)
	return transaction
}
