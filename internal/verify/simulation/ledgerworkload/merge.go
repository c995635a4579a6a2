package ledgerworkload

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/coordinator"
	"github.com/pomona-consortium/pomona/internal/ledger/state/catalog"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/verify/simulation"
)

const catalogGroupID = shardCount + decisionGroupCount

// MakeMergeConfig is [MakeConfig] with the catalog, and an operator who merges patients and corrects prior spend.
func MakeMergeConfig(seed uint64) simulation.Config {
	config := MakeConfig(seed)
	config.Workload = mergeWorkload{config.Workload.(*workload)}
	addGroup(&config, func(store statestore.Store) (statestore.StateMachine, error) {
		return catalog.Open(store)
	})
	return config
}

type mergeWorkload struct{ *workload }

func (workload mergeWorkload) CheckCommand(id uint32, command, result []byte, machine statestore.StateMachine) error {
	if id == catalogGroupID {
		return nil
	}
	return workload.workload.CheckCommand(id, command, result, machine)
}

func (workload mergeWorkload) Start(run *simulation.Simulation) {
	workload.workload.Start(run)
	workload.startPriorSpend()
	workload.scheduleRepeatedly(time.Second, func() bool {
		if patients := workload.account.listPatients(); len(patients) > 1 && !workload.isDraining() {
			positions := run.Random.Perm(len(patients))
			kept, duplicate := patients[positions[0]], patients[positions[1]]
			workload.mergePatients(kept, duplicate)
			if run.DrawChance(0.2) {
				workload.mergePatients(duplicate, kept)
			}
			if run.DrawChance(0.2) {
				run.Schedule(run.DrawDuration(0, time.Second), func() { workload.withdrawPerson(duplicate) })
			}
		}
		return !workload.isDraining()
	})
}

// mergePatients repeats a merge until it is finished, unless its coordinator crashes, and sometimes afterwards.
func (workload mergeWorkload) mergePatients(kept, duplicate *patientAccount) {
	run := workload.run
	kept.isMergeProposed, duplicate.isMergeProposed = true, true
	workload.startTask(0, func(ctx context.Context, protocol *coordinator.Protocol) {
		isFinished, err := protocol.MergePatients(ctx, coordinator.Merge{
			KeptDigest: []byte(kept.digest), DuplicateDigest: []byte(duplicate.digest), AssumesUnsampled: true,
		})
		switch reason := apierror.GetReason(err); {
		case isFinished:
			if run.IncrementCounter("merge/acknowledged"); workload.loss != nil {
				workload.loss.mergedPairs = append(workload.loss.mergedPairs, [2]*patientAccount{kept, duplicate})
			}
			if duplicate.kept == nil || duplicate.findKept() != kept.findKept() {
				run.Fail(fmt.Errorf("patients %#x and %#x are two persons after their merge", kept.index, duplicate.index))
			}
		case reason == apierror.Conflict:
			run.IncrementCounter("merge/refused")
			return
		case err == nil:
			run.IncrementCounter("merge/waited")
		case !apierror.IsRetryable(err) && reason != apierror.NotFound:
			// Every group has a study of the same name, and the one that the name hashes to may not exist yet.
			run.Fail(fmt.Errorf("a merge failed permanently: %w", err))
		}
		if !workload.isDraining() && (!isFinished || run.DrawChance(0.3)) {
			run.Schedule(run.DrawDuration(0, time.Second), func() { workload.mergePatients(kept, duplicate) })
		}
	})
}

func (workload mergeWorkload) withdrawPerson(named *patientAccount) {
	makeCommand := func(_ string, digest []byte) *statev1.ShardCommand {
		if string(digest) != named.digest {
			workload.run.IncrementCounter("merge/withdrawal_forwarded")
		}
		withdrawal := &statev1.WithdrawConsent{TokenDigest: digest}
		return &statev1.ShardCommand{Operation: &statev1.ShardCommand_WithdrawConsent{WithdrawConsent: withdrawal}}
	}
	workload.startTask(0, func(ctx context.Context, protocol *coordinator.Protocol) {
		if protocol.ProposeToPerson(ctx, "", []byte(named.digest), makeCommand) == nil {
			named.hasAcknowledgedWithdrawal = true
			workload.run.Fail(workload.account.checkPersonWithdrawal(named.findKept()))
		}
	})
}

// mergeAccount is a token's part in a merge.
type mergeAccount struct {
	// kept is set for a duplicate, and may have become a duplicate itself.
	kept                                                   *patientAccount
	tokenCount                                             uint32
	isMergeProposed, isFinished, hasAcknowledgedWithdrawal bool
	// The overlap is the coordinator's bound, and the other amounts are the account's own.
	duplicateUnits, withheldUnits, overlapUnits uint64
	// duplicatePolicyIDs are the policies whose ceilings also bind a kept token.
	duplicatePolicyIDs []uint32
	laterSpendAccount
}

func (merged *mergeAccount) getMergedUnits() uint64 {
	if merged.tokenCount > 0 && !merged.isFinished {
		return math.MaxUint64
	}
	return merged.duplicateUnits + merged.withheldUnits + merged.overlapUnits + merged.laterUnits
}

func (enrolled *patientAccount) findKept() *patientAccount {
	for range shardCount * tokensPerShard {
		if enrolled.kept == nil {
			return enrolled
		}
		enrolled = enrolled.kept
	}
	panic("the merges form a cycle")
}

func (account *account) listPatients() (patients []*patientAccount) {
	for _, shard := range account.shards {
		patients = append(patients, shard.patients...)
	}
	return patients
}

func (account *account) listTokens(kept *patientAccount) []*patientAccount {
	return slices.DeleteFunc(account.listPatients(), func(other *patientAccount) bool { return other.findKept() != kept })
}

// computePersonSpend returns the true spend, in which a release with k tokens counts k² times, and the true allowance.
func (account *account) computePersonSpend(kept *patientAccount) (spentUnits, allowanceUnits uint64) {
	return account.computeSpend(account.listTokens(kept))
}

func (account *account) computeSpend(tokens []*patientAccount) (spentUnits, allowanceUnits uint64) {
	allowanceUnits = math.MaxUint64
	for position, token := range tokens {
		spentUnits, allowanceUnits = spentUnits+token.spentUnits, min(allowanceUnits, capacityUnits[token.policyID])
		for _, other := range tokens[:position] {
			for _, opened := range account.transactions {
				spentUnits += 2 * min(opened.chargedUnits[token], opened.chargedUnits[other])
			}
		}
	}
	return spentUnits, allowanceUnits
}

func (account *account) applyMergeUpdate(command *statev1.UpdateMerge) error {
	findPatient := func(digest []byte) *patientAccount {
		return account.shards[patient.Digest(digest).GetShard(shardCount)].findPatient(digest)
	}
	named, state := findPatient(command.TokenDigest), command.State
	if command.ConsentWithdrawn && !named.isWithdrawn {
		account.run.IncrementCounter("merge/withdrawal_copied")
		named.isWithdrawn = true
	}
	for _, policyID := range command.DuplicatePolicyIds {
		if !slices.ContainsFunc(account.listTokens(named.findKept()), func(token *patientAccount) bool { return token.policyID == policyID }) {
			return fmt.Errorf("{%v} names policy %d, which no token of the person has", command, policyID)
		}
		named.duplicatePolicyIDs = append(named.duplicatePolicyIDs, policyID)
	}
	if state.TokenCount > named.tokenCount {
		if named.tokenCount, named.isFinished = state.TokenCount, false; state.KeptDigest != nil {
			named.kept = findPatient(state.KeptDigest)
		}
	}
	if state.TokenCount < named.tokenCount || !state.Finished {
		return nil
	}
	if !named.isFinished {
		named.isFinished, named.overlapUnits, named.duplicateUnits = true, state.OverlapUnits, 0
		for _, token := range account.listTokens(named) {
			if token != named {
				named.duplicateUnits += token.spentUnits
				named.duplicatePolicyIDs = append(named.duplicatePolicyIDs, token.policyID)
			}
		}
	}
	spentUnits, allowanceUnits := account.computePersonSpend(named)
	named.overlapUnits = min(named.overlapUnits, state.OverlapUnits)
	named.withheldUnits = capacityUnits[named.policyID] - allowanceUnits
	account.run.IncrementCounter(fmt.Sprint("merge/token_count_", min(state.TokenCount, 3)))
	if spentUnits > allowanceUnits {
		account.run.IncrementCounter("merge/overspend")
	}
	if chargedUnits := named.spentUnits + named.duplicateUnits + named.overlapUnits; chargedUnits < spentUnits {
		return fmt.Errorf("{%v} charges %d units, and the person has spent %d", command, chargedUnits, spentUnits)
	}
	return account.checkPersonWithdrawal(named)
}

func (account *account) checkPersonWithdrawal(kept *patientAccount) error {
	for _, token := range account.listTokens(kept) {
		if token.hasAcknowledgedWithdrawal && kept.isFinished && !kept.isWithdrawn {
			return fmt.Errorf("patient %#x lacks the withdrawal of its duplicate %#x", kept.index, token.index)
		}
	}
	return nil
}

// checkMergedCharge follows a commit. Once a merge is finished, only the kept token may be charged.
func (account *account) checkMergedCharge(charged *patientAccount) error {
	kept := charged.findKept()
	if !kept.isFinished {
		return nil
	}
	account.run.IncrementCounter("merge/charged_afterwards")
	if spentUnits, allowanceUnits := account.computePersonSpend(kept); charged != kept || spentUnits > allowanceUnits {
		return fmt.Errorf("patient %#x is charged after the merge into %#x, and the person has spent %d of %d units",
			charged.index, kept.index, spentUnits, allowanceUnits)
	}
	return nil
}

// boundPersonRemaining returns the most that a read of a merged token may show, if it starts now.
func (account *account) boundPersonRemaining(named *patientAccount) uint64 {
	if named.tokenCount == 0 {
		return math.MaxUint64
	}
	spentUnits, allowanceUnits := account.computePersonSpend(named.findKept())
	return allowanceUnits - min(allowanceUnits, spentUnits)
}
