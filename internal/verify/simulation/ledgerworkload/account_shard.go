package ledgerworkload

import (
	"fmt"
	"iter"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/ledger/state/sequenceset"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/statestore/statestoretest"
)

var listBudgetsQuery = statestoretest.MarshalOperation(&statev1.ShardQuery{}, &pomonav1.ListBudgetsRequest{})

func (account *account) checkShardCommand(shard uint32, encodedCommand, encodedResult []byte, machine statestore.StateMachine) (err error) {
	command, result := mustUnmarshal(encodedCommand, &statev1.ShardCommand{}), mustUnmarshal(encodedResult, &statev1.ShardResult{})
	switch {
	case command.GetReserve() != nil:
		err = account.applyReserve(shard, command.GetReserve(), result)
	case command.GetReserveBatch() != nil:
		err = account.applyReserveBatch(shard, command, result)
	case command.GetCorrectPriorSpend() != nil && slices.Contains(expectedCorrectionReasons, result.Error.GetReason()):
	case result.Error != nil:
		err = fmt.Errorf("{%v} was rejected: %v", command, result.Error)
	case command.GetEnroll() != nil:
		account.applyEnroll(shard, command.GetEnroll())
	case command.GetWithdrawConsent() != nil:
		account.shards[shard].findPatient(command.GetWithdrawConsent().TokenDigest).isWithdrawn = true
	case command.GetUpdateMerge() != nil:
		err = account.applyMergeUpdate(command.GetUpdateMerge())
	case command.GetSettle() != nil:
		err = account.applySettle(shard, command.GetSettle())
	}
	if err == nil && command.GetReserve() == nil && command.GetReserveBatch() == nil && command.GetSettle() == nil {
		err = account.readLaterSpend(shard, machine)
	}
	if err == nil {
		err = account.shards[shard].compareStatements(machine)
	}
	if err != nil {
		return err
	}
	return account.shards[shard].compareBudgets(mustUnmarshal(machine.Query(listBudgetsQuery), &statev1.ShardResult{}).Budgets)
}

func (shard *shardAccount) findPatient(digest []byte) *patientAccount {
	if slot := slices.IndexFunc(
		shard.patients, func(enrolled *patientAccount) bool { return enrolled.digest == string(digest) },
	); slot >= 0 {
		return shard.patients[slot]
	}
	return nil
}

func (shard *shardAccount) compareBudgets(budgets *pomonav1.ListBudgetsResponse) error {
	if int(budgets.PatientCount) != len(shard.patients) || int(budgets.HoldCount) != shard.holdCount {
		return fmt.Errorf("the shard has %d patients and %d holds, expected %d and %d",
			budgets.PatientCount, budgets.HoldCount, len(shard.patients), shard.holdCount)
	}
	for slot, enrolled := range shard.patients {
		if budgets.RemainingUnits[slot] != enrolled.getUnheldUnits() || budgets.HeldUnits[slot] != enrolled.heldUnits {
			return fmt.Errorf("patient %#x has remaining_units %d and held_units %d, expected %d and %d",
				enrolled.index, budgets.RemainingUnits[slot], budgets.HeldUnits[slot], enrolled.getUnheldUnits(), enrolled.heldUnits)
		}
	}
	return nil
}

func (account *account) applyEnroll(shardID uint32, command *statev1.Enroll) {
	shard := &account.shards[shardID]
	for position, priorUnits := range command.PriorSpendUnits {
		digest := command.TokenDigests[position*patient.DigestSize:][:patient.DigestSize]
		if shard.findPatient(digest) != nil {
			account.run.IncrementCounter("enroll/repeated")
			continue
		}
		shard.patients = append(shard.patients, &patientAccount{
			digest: string(digest), index: patient.MakeIndex(shardID, uint32(len(shard.patients))), policyID: command.Policy.Id,
			spentUnits: priorUnits, settledUnits: priorUnits,
		})
	}
}

// iterateReserves yields each Reserve of a shard's command, with the result that it has by itself.
func iterateReserves(command *statev1.ShardCommand, result *statev1.ShardResult) iter.Seq2[*statev1.Reserve, *statev1.ShardResult] {
	return func(yield func(*statev1.Reserve, *statev1.ShardResult) bool) {
		if command.GetReserveBatch() == nil {
			_ = command.GetReserve() != nil && yield(command.GetReserve(), result)
			return
		}
		reserves, err := budget.ExpandBatch(command.GetReserveBatch())
		if err != nil || result.Error != nil {
			panic(fmt.Sprintf("{%v} has the errors %v and %v", command, err, result.Error))
		}
		for position := range reserves {
			single := &statev1.ShardResult{AdmittedPatientSet: reserves[position].PatientSet}
			for _, exception := range result.BatchExceptions {
				if int(exception.Position) == position {
					single.Error, single.AdmittedPatientSet = exception.Error, exception.AdmittedPatientSet
				}
			}
			if !yield(&reserves[position], single) {
				return
			}
		}
	}
}

func (account *account) applyReserveBatch(shard uint32, command *statev1.ShardCommand, result *statev1.ShardResult) error {
	account.run.IncrementCounter(fmt.Sprint("reserve/batch_shared_", len(command.GetReserveBatch().Sequences) > 1))
	for reserve, single := range iterateReserves(command, result) {
		if err := account.applyReserve(shard, reserve, single); err != nil {
			return err
		}
	}
	return nil
}

func (account *account) applyReserve(shard uint32, command *statev1.Reserve, result *statev1.ShardResult) error {
	opened := account.groups[command.Id.DecisionGroup].transactions[command.Id.Sequence]
	if opened.digest == "" && len(command.TransactionDigest) > 0 {
		opened.digest = string(command.TransactionDigest)
		account.triesByDigest[opened.digest] = append(account.triesByDigest[opened.digest], opened)
	}
	if opened.subject == nil {
		opened.reservedUnits = command.CostUnits
	}
	otherTry := account.findOtherTry(shard, opened)
	switch {
	case result.Error.GetReason() == apierror.Conflict && otherTry != nil && command.Speculative:
		account.run.IncrementCounter("reserve/other_try_refused")
		return nil
	case result.Error.GetReason() == apierror.Stale && opened.isDecided():
		account.run.IncrementCounter("reserve/late_refused")
		return nil
	case result.Error != nil:
		return fmt.Errorf("a reserve for %v was rejected: %v", opened, result.Error)
	case result.BaseMissing:
		account.run.IncrementCounter("reserve/base_missing")
		return nil
	case opened.isDelivered[shard]:
		return fmt.Errorf("a late reserve for %v was accepted, and no decision will end its hold", opened)
	case opened.holds[shard] != nil:
		account.run.IncrementCounter("reserve/repeated")
	case otherTry != nil && opened.subject == nil:
		return fmt.Errorf("a reserve without an opening was accepted beside the hold of %v", otherTry)
	default:
		if otherTry != nil {
			account.run.IncrementCounter("reserve/other_try_superseded")
			account.endHold(shard, otherTry)
		}
		opened.holds[shard] = account.addHold(shard, opened, account.decodeNamed(command))
	}
	if command.StoresDelta {
		account.setsBySHA256[string(result.AdmittedSha256)] = result.AdmittedPatientSet
	}
	return opened.holds[shard].comparePatients(result.AdmittedPatientSet)
}

func (account *account) addHold(shard uint32, opened *transaction, named []patient.Index) *hold {
	if opened.isDecided() {
		account.run.IncrementCounter("reserve/between_decision_and_delivery")
	}
	added := &hold{startTime: account.run.GetTime(), opened: opened, shard: shard}
	account.holds = append(account.holds, added)
	account.shards[shard].holdCount++
	for _, index := range named {
		enrolled := account.shards[shard].patients[patient.GetSlot(index)]
		switch costUnits := opened.reservedUnits[enrolled.policyID]; {
		case enrolled.isWithdrawn:
			account.run.IncrementCounter("patient/denied_withdrawn")
		case costUnits == 0 || slices.ContainsFunc(enrolled.duplicatePolicyIDs, func(id uint32) bool { return opened.reservedUnits[id] == 0 }):
			account.run.IncrementCounter("patient/denied_policy")
		case costUnits > enrolled.getUnheldUnits():
			account.run.IncrementCounter("patient/denied_exhausted")
		default:
			enrolled.heldUnits += costUnits
			added.patients = append(added.patients, enrolled)
		}
	}
	return added
}

func (held *hold) comparePatients(encodedSet []byte) error {
	if held == nil {
		return fmt.Errorf("the patients %#x are admitted without a hold", decodeIndexes(encodedSet))
	}
	var expected []patient.Index
	for _, enrolled := range held.patients {
		expected = append(expected, enrolled.index)
	}
	if actual := decodeIndexes(encodedSet); !slices.Equal(actual, expected) {
		return fmt.Errorf("the admitted patients are %#x, expected %#x", actual, expected)
	}
	return nil
}

// applySettle takes only the sequence numbers from command, and the charges from the account.
func (account *account) applySettle(shard uint32, command *statev1.Settle) error {
	var sequences []uint64
	for _, delivered := range command.Decisions {
		if len(delivered.AbortedBitmap) == 0 {
			sequences = append(sequences, delivered.Sequence)
		}
		sequences = slices.AppendSeq(sequences, sequenceset.Iterate(delivered.Sequence, delivered.AbortedBitmap))
	}
	for _, sequence := range sequences {
		decided := account.groups[command.DecisionGroup].transactions[sequence]
		if !decided.isDecided() {
			return fmt.Errorf("%v is settled before its decision", decided)
		}
		if decided.isDelivered[shard] {
			account.run.IncrementCounter("settle/repeated")
			continue
		}
		decided.isDelivered[shard] = true
		if decided.holds[shard] == nil {
			continue
		}
		if decided.state == stateCommitted && !decided.isAdmitted[shard] {
			account.run.IncrementCounter("settle/shard_left_out")
		}
		account.endHold(shard, decided)
	}
	return nil
}

func (account *account) endHold(shard uint32, ended *transaction) {
	for _, enrolled := range ended.holds[shard].patients {
		enrolled.heldUnits -= ended.reservedUnits[enrolled.policyID]
		enrolled.settledUnits += ended.chargedUnits[enrolled]
		if units := ended.chargedUnits[enrolled]; units > 0 && ended.subject.GetAttempt() != nil {
			enrolled.studyUnits, enrolled.roundCount = enrolled.studyUnits+units, enrolled.roundCount+1
			account.shards[shard].hasUncheckedRound = true
		}
	}
	ended.holds[shard] = nil
	account.shards[shard].holdCount--
}
