package ledgerworkload

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/ledger/coordinator"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/machines"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/statestore/statestoretest"
	"github.com/pomona-consortium/pomona/internal/verify/simulation"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// restoredLedger is the result of a restore, without replication or faults. It is a [coordinator.Environment].
type restoredLedger struct {
	*lossWorkload
	restore  *simulation.Restore
	machines map[sharding.GroupID]statestore.StateMachine
}

func openRestoredLedger(workload *lossWorkload, restore *simulation.Restore) *restoredLedger {
	restored := &restoredLedger{workload, restore, map[sharding.GroupID]statestore.StateMachine{}}
	for id, store := range restore.Stores {
		restored.machines[id] = testutil.Must(machines.Open(id, store, func(err error) { panic(err) }))
	}
	for name, isMet := range map[string]bool{
		"done": true, "hold_charged": restore.ChargedHoldCount > 0, "hold_settled": restore.SettledHoldCount > 0,
		"round_skipped": restore.SkippedRoundCount > 0, "study_rewound": len(restore.RewoundStudies) > 0,
		"merge_unfinished": restore.UnfinishedMergeCount > 0,
	} {
		if isMet {
			workload.run.IncrementCounter("restore/" + name)
		}
	}
	return restored
}

// GetTime implements [coordinator.Environment].
func (restored *restoredLedger) GetTime() time.Time {
	return time.Unix(0, 0).Add(restored.run.GetTime())
}

// RunCalls implements [coordinator.Environment].
func (restored *restoredLedger) RunCalls(_ context.Context, calls []router.Call) {
	for index, call := range calls {
		execute := restored.machines[call.GroupID].Apply
		if call.IsQuery {
			execute = restored.machines[call.GroupID].Query
		}
		calls[index].Err = apierror.FromDetail(mustUnmarshal(execute(statestore.Marshal(call.Request)), call.Result).GetError())
	}
}

func (restored *restoredLedger) listBudgets(shard uint32) *pomonav1.ListBudgetsResponse {
	return mustUnmarshal(restored.machines[sharding.MakeShardID(shard)].Query(listBudgetsQuery), &statev1.ShardResult{}).Budgets
}

// findRemainingUnits returns false for a patient whose enrollment the restore has lost.
func (restored *restoredLedger) findRemainingUnits(enrolled *patientAccount) (units uint64, found bool) {
	remainingUnits, slot := restored.listBudgets(patient.GetShard(enrolled.index)).RemainingUnits, patient.GetSlot(enrolled.index)
	if int(slot) >= len(remainingUnits) {
		return 0, false
	}
	return remainingUnits[slot], true
}

// checkExcess requires that the restore has charged an unmerged patient at most the true spend, the share, and each hold
// of which the archive has neither the end nor the decision. A snapshot lacks a decision that the shard had confirmed.
// Damage that loses no acknowledged call may lose decisions.
func (restored *restoredLedger) checkExcess() error {
	if restored.restore.IsDamaged || restored.compareExcess(func(*hold) bool { return false }) == nil {
		return nil
	}
	// This reads the archive again for each hold, so it comes second.
	restored.run.IncrementCounter("restore/decision_only_in_snapshot")
	return restored.compareExcess(func(held *hold) bool {
		return held.endPosition != 0 && restored.run.IsOnlyInSnapshot(shardCount+held.opened.group, held.decisionPosition)
	})
}

func (restored *restoredLedger) compareExcess(isDiscarded func(*hold) bool) error {
	counts, excessUnits := restored.restore.CommandCounts, map[*patientAccount]uint64{}
	isArchived := func(position int, groupID uint32) bool { return position != 0 && position <= counts[groupID] }
	for _, held := range restored.account.holds {
		if !isArchived(held.endPosition, held.shard) && (!isArchived(held.decisionPosition, shardCount+held.opened.group) || isDiscarded(held)) {
			for _, enrolled := range held.patients {
				excessUnits[enrolled] += held.opened.reservedUnits[enrolled.policyID] - held.opened.chargedUnits[enrolled]
			}
		}
	}
	for _, enrolled := range restored.account.listPatients() {
		remainingUnits, found := restored.findRemainingUnits(enrolled)
		if !found || enrolled.isMergeProposed || len(enrolled.proposedUnits) > 0 {
			continue
		}
		capacity := capacityUnits[enrolled.policyID]
		shareUnits := capacity * restored.restore.MaxUnarchivedBillionths / archive.BillionthsPerShare
		if capacity-remainingUnits > enrolled.spentUnits+shareUnits+excessUnits[enrolled] {
			return fmt.Errorf("the restore has charged patient %#x %d units, above the spend of %d, the share of %d and the holds of %d",
				enrolled.index, capacity-remainingUnits, enrolled.spentUnits, shareUnits, excessUnits[enrolled])
		}
	}
	return nil
}

// checkPromises compares the restored ledger with all that the original one has done, also since the fence. It then
// continues on the restored one.
func (restored *restoredLedger) checkPromises() error {
	for _, check := range []func() error{
		restored.checkOwners,
		restored.checkAnswers, restored.checkShare, restored.checkStudies, restored.checkPersons, restored.checkTransactions,
	} {
		if err := check(); err != nil {
			return fmt.Errorf("after a restore of %v commands: %w", restored.restore.CommandCounts, err)
		}
	}
	return nil
}

func (restored *restoredLedger) checkAnswers() error {
	for _, promised := range restored.promisedCommands {
		if position := restored.positionsByCommand[promised]; position > restored.restore.CommandCounts[promised.groupID] {
			return fmt.Errorf("acknowledged command %d of group %d is lost: {%v}",
				position, promised.groupID, mustUnmarshal([]byte(promised.command), getCommandType(promised.groupID)))
		}
	}
	for _, known := range restored.knownPatients {
		query := statestoretest.MarshalOperation(&statev1.ShardQuery{}, &statev1.Resolve{TokenDigests: []byte(known.digest)})
		result := mustUnmarshal(restored.machines[sharding.MakeShardID(patient.GetShard(known.index))].Query(query), &statev1.ShardResult{})
		if resolved := result.GetResolution(); len(resolved.GetUnknownPositions()) > 0 || !slices.Equal(resolved.GetPatientIndexes(), []uint32{known.index}) {
			return fmt.Errorf("a caller has index %#x, and its token resolves to {%v}", known.index, result)
		}
	}
	return nil
}

// checkShare requires that the charged share covers the answered admissions that the archive lacks: the holds on each patient, and
// the admissions of all decision groups together. A commit never waits, so each may become a charge. The check of the balances
// alone would rarely find a violation, because the holds that a restore charges in full hide it.
func (restored *restoredLedger) checkShare() error {
	for policyID, capacity := range capacityUnits {
		var unitsByGroup [shardCount + 1]uint64
		unitsByPatient := map[patient.Index]uint64{}
		for id, made := range restored.admissionsByID {
			if !made.isAnswered || made.position <= restored.restore.CommandCounts[id.groupID] {
				continue
			}
			if id.groupID >= shardCount {
				unitsByGroup[shardCount] += id.opened.reservedUnits[policyID]
			}
			for _, index := range made.patients {
				unitsByPatient[index] += id.opened.reservedUnits[policyID]
				unitsByGroup[id.groupID] = max(unitsByGroup[id.groupID], unitsByPatient[index])
			}
		}
		if shareUnits := capacity * restored.restore.ChargedBillionths / archive.BillionthsPerShare; slices.Max(unitsByGroup[:]) > shareUnits {
			return fmt.Errorf("each shard's most charged patient and then the decision groups have answered unarchived costs of %v under policy %d, and the share is %d",
				unitsByGroup, policyID, shareUnits)
		}
	}
	return nil
}

// checkStudies requires that no version can get a second model, and that the latest model is a released one.
func (restored *restoredLedger) checkStudies() error {
	for index := range restored.account.groups {
		study, machine := &restored.account.groups[index].study, restored.machines[sharding.MakeDecisionGroupID(uint32(index))]
		studies := queryMachine(machine, &pomonav1.GetStudyRequest{Study: studyName}).Studies
		if len(studies) == 0 && len(study.commitsByRound) == 0 {
			continue
		} else if len(studies) == 0 || study.commitsByRound[studies[0].CurrentRound] != nil || studies[0].ReleasePending {
			return fmt.Errorf("the study of group %d is %v, and the original ledger has charged %d rounds", index, studies, len(study.commitsByRound))
		} else if err := study.checkModel(queryMachine(machine, &pomonav1.GetModelRequest{Study: studyName}), 0); err != nil {
			return err
		}
	}
	return nil
}

// checkPersons checks the remaining allowance of each person, and again after each of several merges.
func (restored *restoredLedger) checkPersons() error {
	patients, protocol := restored.account.listPatients(), coordinator.NewProtocol(restored, layout)
	tokensByPatient := map[*patientAccount][]*patientAccount{}
	for _, enrolled := range patients {
		tokensByPatient[enrolled] = []*patientAccount{enrolled}
	}
	joinPersons := func(first, second *patientAccount) {
		if joined := slices.Concat(tokensByPatient[first], tokensByPatient[second]); !slices.Contains(tokensByPatient[first], second) {
			for _, token := range joined {
				tokensByPatient[token] = joined
			}
		}
	}
	for _, pair := range restored.mergedPairs {
		joinPersons(pair[0], pair[1])
	}
	for _, enrolled := range patients {
		if err := restored.checkPerson(tokensByPatient[enrolled]); err != nil {
			return err
		}
	}
	for positions := range slices.Chunk(restored.run.Random.Perm(len(patients))[len(patients)%2:], 2) {
		kept, duplicate := patients[positions[0]], patients[positions[1]]
		merge := coordinator.Merge{KeptDigest: []byte(kept.digest), DuplicateDigest: []byte(duplicate.digest), AssumesUnsampled: true}
		// The ledger refuses a token that it lacks, or that is a duplicate already.
		if isFinished, _ := protocol.MergePatients(context.Background(), merge); isFinished {
			restored.run.IncrementCounter("restore/merged_afterwards")
			joinPersons(kept, duplicate)
			if err := restored.checkPerson(tokensByPatient[kept]); err != nil {
				return fmt.Errorf("after a further merge: %w", err)
			}
		}
	}
	return nil
}

func (restored *restoredLedger) checkPerson(tokens []*patientAccount) error {
	spentUnits, allowanceUnits := restored.account.computeSpend(tokens)
	var remainingUnits uint64
	var indexes []patient.Index
	unitsByID, isWithdrawn, hasConsent := map[string]uint64{}, false, false
	for _, token := range tokens {
		units, found := restored.findRemainingUnits(token)
		if !found && token.hasTransactionCharge(restored.account) {
			return fmt.Errorf("patient %#x was charged, and its enrollment is lost", token.index)
		}
		withdrawn := decodeIndexes(restored.listBudgets(patient.GetShard(token.index)).WithdrawnPatientSet)
		isWithdrawn, hasConsent = isWithdrawn || token.hasAcknowledgedWithdrawal, hasConsent || units > 0 && !slices.Contains(withdrawn, token.index)
		remainingUnits, indexes = remainingUnits+units, append(indexes, token.index)
		for id, units := range token.acknowledgedUnits {
			unitsByID[id] = max(unitsByID[id], units)
		}
	}
	for id, units := range unitsByID {
		// A correction may have reached the entry through any token of a merge that has no answer.
		if !slices.ContainsFunc(restored.account.listPatients(), func(other *patientAccount) bool { return slices.Contains(other.correctedIDs, id) }) {
			spentUnits += units
		}
	}
	if remainingUnits > allowanceUnits-min(allowanceUnits, spentUnits) || isWithdrawn && hasConsent {
		return fmt.Errorf("patients %#x have %d remaining units and hasConsent %t; they have spent %d of %d, and isWithdrawn is %t",
			indexes, remainingUnits, hasConsent, spentUnits, allowanceUnits, isWithdrawn)
	}
	return nil
}

func (enrolled *patientAccount) hasTransactionCharge(account *account) bool {
	return slices.ContainsFunc(account.transactions, func(opened *transaction) bool { return opened.chargedUnits[enrolled] > 0 })
}

// checkTransactions requires that no hold is left, and that every shard accepts the next sequence number of every group.
func (restored *restoredLedger) checkTransactions() error {
	for _, shard := range allShards {
		if holdCount := restored.listBudgets(shard).HoldCount; holdCount > 0 {
			return fmt.Errorf("shard %d has %d holds", shard, holdCount)
		}
	}
	for group := range uint32(decisionGroupCount) {
		key := "restored"
		for grownLayout.HashName(key).GetIndex() != group {
			key += "+"
		}
		open := &statev1.OpenTransaction{Id: &pomonav1.TransactionID{Key: key}, CostUnits: []uint64{1, 1}, Shards: allShards, TimeoutMs: 1000}
		machine := restored.machines[sharding.MakeDecisionGroupID(group)]
		opened := mustUnmarshal(machine.Apply(statestoretest.MarshalOperation(&statev1.DecisionCommand{}, open)), &statev1.DecisionResult{})
		for _, shard := range allShards {
			reserve := &statev1.Reserve{Id: &statev1.HoldID{DecisionGroup: group, Sequence: opened.Reservation.GetSequence()}, CostUnits: open.CostUnits}
			encoded := restored.machines[sharding.MakeShardID(shard)].Apply(statestoretest.MarshalOperation(&statev1.ShardCommand{}, reserve))
			if failure := cmp.Or(opened.Error, mustUnmarshal(encoded, &statev1.ShardResult{}).Error); failure != nil {
				return fmt.Errorf("{%v} has failed on shard %d: %v", reserve, shard, failure)
			}
		}
	}
	return nil
}
