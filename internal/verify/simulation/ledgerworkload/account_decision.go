package ledgerworkload

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/statestore/statestoretest"
)

func queryMachine(machine statestore.StateMachine, operation proto.Message) *statev1.DecisionResult {
	return mustUnmarshal(machine.Query(statestoretest.MarshalOperation(&statev1.DecisionQuery{}, operation)), &statev1.DecisionResult{})
}

func (account *account) checkDecisionCommand(
	groupIndex uint32, encodedCommand, encodedResult []byte, machine statestore.StateMachine,
) error {
	command, result := mustUnmarshal(encodedCommand, &statev1.DecisionCommand{}), mustUnmarshal(encodedResult, &statev1.DecisionResult{})
	group := &account.groups[groupIndex]
	if err := account.applyReports(group, command); err != nil {
		return err
	}
	if result.AdmittedAsAnswered {
		// The stored sets take the place of those that the result omits.
		admit := cmp.Or(command.GetAdmit(), command.GetOpenTransaction().GetGranted().GetAdmit())
		result.Reservation = queryMachine(machine, decision.MakeSubject(result.Outcome)).Reservation
		isOfShard := func(answer *statev1.ShardPatients, shard uint32) bool { return answer.Shard == shard }
		if !slices.EqualFunc(result.Reservation.GetAdmitted(), admit.AnsweredShards, isOfShard) {
			return fmt.Errorf("{%v} has admitted_as_answered, and the reservation is {%v}", command, result.Reservation)
		}
	}
	if result.Error == nil {
		if err := account.applyDecisionCommand(groupIndex, command, result); err != nil {
			return err
		}
	} else if err := account.countRejection(command, result); err != nil {
		return err
	} else if opening := command.GetOpenTransaction().GetGranted(); opening != nil && group.transactions[opening.Sequence].state == stateGranted {
		// The rejection of an opening aborts its granted number.
		group.transactions[opening.Sequence].state = stateAborted
	}
	group.unconfirmedCount = queryMachine(machine, &statev1.GetDecisionStatistics{}).Statistics.UnsettledDecisionCount
	return cmp.Or(account.checkUndecided(group, command, machine), group.study.checkGate(machine))
}

// countRejection fails for a rejection that no race or delay explains.
func (account *account) countRejection(command *statev1.DecisionCommand, result *statev1.DecisionResult) error {
	switch reason := result.Error.Reason; {
	case reason == apierror.InvalidArgument, reason == apierror.NotFound:
		return fmt.Errorf("{%v} was rejected: %v", command, result.Error)
	case command.GetAdmit() != nil && reason == apierror.Unavailable:
		account.run.IncrementCounter("rejected/admit_omits_presumed_shard")
	case command.GetOpenTransaction() != nil && reason == apierror.Unavailable && result.DecisionGroupCount > 0:
		// growth.go counts a delegated key.
	case reason == apierror.Unavailable:
		account.run.IncrementCounter("rejected/blob_expired")
	case reason == apierror.NotLeaseHolder:
		account.run.IncrementCounter("rejected/not_lease_holder")
	case command.GetCommit() != nil && reason == apierror.Conflict:
		account.run.IncrementCounter("rejected/different_commit")
	case command.GetCommit() != nil:
		account.run.IncrementCounter("rejected/commit_after_" + result.Outcome.GetState().String())
	case command.GetReleaseModel() != nil:
		account.run.IncrementCounter("rejected/release")
	}
	return nil
}

func (account *account) applyDecisionCommand(groupIndex uint32, command *statev1.DecisionCommand, result *statev1.DecisionResult) error {
	group := &account.groups[groupIndex]
	switch operation := command.Operation.(type) {
	case *statev1.DecisionCommand_AdvanceClock:
		group.advanceClock(operation.AdvanceClock.NowMs)
		account.expireGrants(group)
	case *statev1.DecisionCommand_GrantSequences:
		return account.applyGrant(groupIndex, operation.GrantSequences.SequenceCount, result.Grant)
	case *statev1.DecisionCommand_RenewLease:
		group.leaseDeadlinesMs[operation.RenewLease.Request.Incarnation] = unstartedDeadlineMs
	case *statev1.DecisionCommand_OpenTransaction:
		return account.applyOpenTransaction(groupIndex, operation.OpenTransaction, result)
	case *statev1.DecisionCommand_OpenAttempt:
		open := operation.OpenAttempt
		return account.applyOpen(
			&transaction{
				group:         groupIndex,
				reservedUnits: open.CostUnits,
				timeoutMs:     open.TimeoutMs,
				incarnation:   open.Request.Incarnation,
			},
			result,
		)
	case *statev1.DecisionCommand_Admit:
		return account.applyAdmit(group.findTransaction(operation.Admit.Subject), operation.Admit, result)
	case *statev1.DecisionCommand_Commit:
		return account.applyCommit(group.findTransaction(operation.Commit.Subject), operation.Commit)
	case *statev1.DecisionCommand_Abort:
		if aborted := group.findTransaction(operation.Abort.Subject); aborted.state == stateCommitted {
			return fmt.Errorf("an abort of %v succeeded", aborted)
		}
	case *statev1.DecisionCommand_CreateStudy:
		if group.study.weightsByVersion == nil {
			group.study.weightsByVersion = map[uint64][]byte{0: account.blobsByID[operation.CreateStudy.InitialWeights.Id]}
		}
	case *statev1.DecisionCommand_ReleaseModel:
		return account.endRound(&group.study, operation.ReleaseModel.Attempt, operation.ReleaseModel.Weights)
	case *statev1.DecisionCommand_FailRound:
		return account.endRound(&group.study, operation.FailRound.Attempt, nil)
	}
	return nil
}

// unstartedDeadlineMs stands for the deadline of a timeout that starts at the clock's next step.
const unstartedDeadlineMs = math.MaxUint64

func (group *groupAccount) advanceClock(nowMs uint64) {
	if nowMs <= group.nowMs {
		return
	}
	group.nowMs = nowMs
	for _, opened := range group.undecided {
		opened.deadlineMs = min(opened.deadlineMs, nowMs+opened.timeoutMs)
	}
	for _, granted := range group.granted {
		if granted.state == stateGranted {
			granted.deadlineMs = min(granted.deadlineMs, nowMs+decision.GrantDurationMs)
		}
	}
	for incarnation, deadlineMs := range group.leaseDeadlinesMs {
		group.leaseDeadlinesMs[incarnation] = min(deadlineMs, nowMs+decision.LeaseDurationMs)
	}
}

func (group *groupAccount) findTransaction(subject *statev1.Subject) *transaction {
	attempt := subject.GetAttempt()
	for _, opened := range slices.Backward(group.transactions) {
		other := opened.subject.GetAttempt()
		if opened.subject.GetTransaction().GetKey() == subject.GetTransaction().GetKey() && other.GetRound() == attempt.GetRound() &&
			other.GetAttempt() == attempt.GetAttempt() {
			return opened
		}
	}
	return nil
}

func (account *account) applyOpen(opened *transaction, result *statev1.DecisionResult) error {
	group := &account.groups[opened.group]
	opened.subject, opened.state, opened.deadlineMs = decision.MakeSubject(result.Outcome), stateOpen, unstartedDeadlineMs
	if existing := group.findTransaction(opened.subject); existing != nil {
		account.run.IncrementCounter(fmt.Sprint("open/repeated_decided_", existing.isDecided()))
		if result.Outcome.State != existing.state {
			return fmt.Errorf("opening %v again gave %v", existing, result.Outcome.State)
		}
		return nil
	}
	if sequence := result.Reservation.GetSequence(); int(sequence) != len(group.transactions) {
		return fmt.Errorf("%v has sequence %d, expected %d", opened, sequence, len(group.transactions))
	}
	group.transactions, group.undecided = append(group.transactions, opened), append(group.undecided, opened)
	account.transactions = append(account.transactions, opened)
	return nil
}

func (account *account) applyAdmit(opened *transaction, command *statev1.Admit, result *statev1.DecisionResult) error {
	if opened.isDecided() {
		return fmt.Errorf("an admit for %v succeeded", opened)
	}
	if opened.state == stateOpen {
		for _, answer := range command.Admitted {
			opened.isAdmitted[answer.Shard] = true
		}
	}
	if !command.Final {
		account.run.IncrementCounter("admit/partial")
		return nil
	}
	// Whether a caller has seen the presumed set is unknown to the group, so the rule does not depend on that.
	for _, part := range opened.presumed {
		if !opened.isAdmitted[part.Shard] {
			return fmt.Errorf("%v was admitted without shard %d of its presumption", opened, part.Shard)
		}
	}
	opened.state = stateReserved
	var isReported [shardCount]bool
	for _, answer := range result.Reservation.Admitted {
		isReported[answer.Shard] = true
		if err := opened.holds[answer.Shard].comparePatients(account.getAdmittedSet(answer)); err != nil {
			return err
		}
	}
	if isReported != opened.isAdmitted {
		return fmt.Errorf("%v reports the admitted shards %v, expected %v", opened, isReported, opened.isAdmitted)
	}
	return opened.checkAnswer(opened.listAdmitted())
}

func (account *account) applyCommit(opened *transaction, command *statev1.Commit) error {
	if opened.state == stateCommitted && bytes.Equal(command.RequestDigest, opened.commitDigest) {
		account.run.IncrementCounter("commit/repeated")
		return nil
	}
	if opened.state != stateReserved {
		return fmt.Errorf("a commit of %v succeeded", opened)
	}
	if attempt := opened.subject.GetAttempt(); attempt != nil {
		commitsByRound := account.groups[opened.group].study.commitsByRound
		if earlier := commitsByRound[attempt.Round]; earlier != nil {
			return fmt.Errorf("round %d is charged twice: by %v and by %v", attempt.Round, earlier, opened)
		}
		commitsByRound[attempt.Round], opened.maskedSum = opened, account.blobsByID[command.Round.MaskedSum.Id]
		account.run.IncrementCounter(fmt.Sprint("commit/round_retried_", attempt.Attempt > 1))
	} else {
		account.run.IncrementCounter("commit/direct")
	}
	uncharged := decodeIndexes(command.UnchargedPatientSet)
	if staged := command.StagedUnchargedPatientSet; staged != nil {
		uncharged = decodeIndexes(account.blobsByID[staged.Id])
		account.run.IncrementCounter("commit/staged_uncharged_set")
	}
	opened.state, opened.commitDigest, opened.chargedUnits = stateCommitted, command.RequestDigest, map[*patientAccount]uint64{}
	for shard, held := range opened.holds {
		if !opened.isAdmitted[shard] {
			continue
		}
		for _, enrolled := range held.patients {
			if slices.Contains(uncharged, enrolled.index) {
				continue
			}
			opened.chargedUnits[enrolled] = cmp.Or(command.CostUnits[enrolled.policyID], opened.reservedUnits[enrolled.policyID])
			account.run.IncrementCounter("patient/charged")
			if enrolled.spentUnits += opened.chargedUnits[enrolled]; enrolled.spentUnits > capacityUnits[enrolled.policyID] {
				return fmt.Errorf("patient %#x has spent %d units, above the allowance of %d",
					enrolled.index, enrolled.spentUnits, capacityUnits[enrolled.policyID])
			}
			if err := account.checkMergedCharge(enrolled); err != nil {
				return err
			}
		}
	}
	return nil
}

// endRound applies a release, or a failure if weights is nil.
func (account *account) endRound(study *studyAccount, attempt *pomonav1.AttemptID, weights *statev1.Blob) error {
	switch committed := study.commitsByRound[attempt.Round]; {
	case committed == nil || !proto.Equal(committed.subject.GetAttempt(), attempt):
		return fmt.Errorf("attempt {%v} is released or failed before its commit", attempt)
	case attempt.Round <= study.endedRound:
		account.run.IncrementCounter("round/ended_again")
	case weights == nil:
		study.endedRound = attempt.Round
		account.run.IncrementCounter("round/failed")
	default:
		study.endedRound, study.latestVersion = attempt.Round, attempt.Round
		study.weightsByVersion[attempt.Round] = account.blobsByID[weights.Id]
		account.run.IncrementCounter("round/released")
	}
	return nil
}

// checkUndecided learns which transactions command ended without a charge. Expiry must come
// exactly at the deadline or the end of the lease.
func (account *account) checkUndecided(group *groupAccount, command *statev1.DecisionCommand, machine statestore.StateMachine) error {
	for _, opened := range group.undecided {
		deadlineMs, cause := opened.deadlineMs, "deadline"
		if leaseDeadlineMs := group.leaseDeadlinesMs[opened.incarnation]; opened.incarnation != 0 && leaseDeadlineMs < deadlineMs {
			deadlineMs, cause = leaseDeadlineMs, "lease"
		}
		switch state := queryMachine(machine, opened.subject).Outcome.GetState(); {
		case (state == stateExpired) != (deadlineMs <= group.nowMs):
			return fmt.Errorf("%v reads %v at %d ms, and its %s ends at %d ms", opened, state, group.nowMs, cause, deadlineMs)
		case state == stateExpired:
			opened.state = state
			account.run.IncrementCounter("expired/" + cause)
		case state == stateAborted && !opened.isDecided() && (opened.incarnation != 0 || proto.Equal(command.GetAbort().GetSubject(), opened.subject)):
			opened.state = state
			account.run.IncrementCounter(fmt.Sprint("aborted/superseded_", command.GetOpenAttempt() != nil))
		case state != opened.state:
			return fmt.Errorf("%v reads %v", opened, state)
		}
	}
	group.undecided = slices.DeleteFunc(group.undecided, (*transaction).isDecided)
	return nil
}

// checkGate checks that the current round's sum is readable exactly from its commit on, and
// that the latest model is the latest release.
func (study *studyAccount) checkGate(machine statestore.StateMachine) error {
	if study.weightsByVersion == nil {
		return nil
	}
	round := study.endedRound + 1
	if result := queryMachine(machine, makeCommittedRoundQuery(round)); result.Error == nil {
		if err := study.checkSealedSum(result.CommittedRound); err != nil {
			return err
		}
	} else if committed := study.commitsByRound[round]; committed != nil {
		return fmt.Errorf("the sum of %v is unreadable: %v", committed, result.Error)
	}
	return study.checkModel(queryMachine(machine, &pomonav1.GetModelRequest{Study: studyName}), study.latestVersion)
}
