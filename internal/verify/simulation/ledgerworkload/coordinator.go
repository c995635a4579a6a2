package ledgerworkload

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/coordinator"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
)

const shardTimeout = 1500 * time.Millisecond

var allShards = []uint32{0, 1, 2}

// drawCohort names each shard's first patient most often, which makes it a hot key.
func (workload *workload) drawCohort() *patient.Set {
	cohort := patient.NewSet()
	for shard := range workload.account.shards {
		for slot, enrolled := range workload.account.shards[shard].patients {
			if workload.run.DrawChance(0.3) || slot == 0 && workload.run.DrawChance(0.8) {
				cohort.Add(enrolled.index)
			}
		}
	}
	return cohort
}

// drawCosts returns a cost for each policy. Zero denies the policy's patients.
func (workload *workload) drawCosts() []uint64 {
	return []uint64{1 + workload.run.Random.Uint64N(12), workload.run.Random.Uint64N(12)}
}

func makeCohort(patients *patient.Set) *coordinator.Cohort {
	byShard := maps.Collect(patient.PackSet(patients).SplitByShard())
	return &coordinator.Cohort{PatientsByShard: byShard, NamedCount: patients.GetCardinality()}
}

// reserveCohort calls done if the opened attempt gets its admitted set.
func (workload *workload) reserveCohort(
	group uint32, opened *statev1.DecisionResult, patients *patient.Set, done func(*coordinator.Reservation),
) {
	if opened.GetReservation() == nil {
		return
	}
	workload.startTask(group, func(ctx context.Context, protocol *coordinator.Protocol) {
		id := sharding.MakeDecisionGroupID(group)
		reserved, err := protocol.Reserve(ctx, id, opened, makeCohort(patients), shardTimeout)
		if apierror.GetReason(err) == apierror.Stale &&
			workload.account.groups[group].transactions[opened.Reservation.Sequence].isDecided() {
			return
		}
		if workload.checkReservation(group, reserved, err) {
			done(reserved)
		}
	})
}

// checkReservation checks a coordinator's answer, and reports whether it has an admitted set.
func (workload *workload) checkReservation(group uint32, reserved *coordinator.Reservation, err error) bool {
	if err != nil && !apierror.IsRetryable(err) {
		workload.run.Fail(fmt.Errorf("a reservation failed permanently: %w", err))
	}
	if err != nil || reserved.Outcome.State != stateReserved {
		return false
	}
	opened := workload.account.groups[group].findTransaction(decision.MakeSubject(reserved.Outcome))
	workload.run.Fail(opened.checkAnswer(decodeIndexes(reserved.AdmittedPatientSet)))
	return true
}

// commitReservation leaves some patients uncharged, and may lower the costs. For an attempt
// it also stages a sealed sum. It calls done if the commit is acknowledged.
func (workload *workload) commitReservation(group uint32, reserved *coordinator.Reservation, done func()) {
	run := workload.run
	commit := &statev1.Commit{Subject: decision.MakeSubject(reserved.Outcome), RequestDigest: fmt.Append(nil, workload.makeID())}
	for _, reservedUnits := range reserved.Outcome.CostUnits {
		commit.CostUnits = append(commit.CostUnits, run.Random.Uint64N(reservedUnits+1))
	}
	uncharged := patient.NewSet()
	for _, index := range decodeIndexes(reserved.AdmittedPatientSet) {
		if run.DrawChance(0.2) {
			uncharged.Add(index)
		}
	}
	var staging coordinator.Staging
	if run.DrawChance(0.2) {
		commit.StagedUnchargedPatientSet = workload.addBlob(&staging.Chunks, patient.EncodeSet(uncharged))
	} else {
		commit.UnchargedPatientSet = patient.EncodeSet(uncharged)
	}
	if reserved.Outcome.GetAttempt() != nil {
		sum := fmt.Append(nil, "sum ", workload.makeID())
		commit.Round = &statev1.RoundCommit{MaskedSum: workload.addOmittedBlob(&staging.Chunks, sum, statev1.BlobKind_BLOB_KIND_SEALED_SUM)}
	}
	workload.startTask(group, func(ctx context.Context, protocol *coordinator.Protocol) {
		if commit.Round != nil && !workload.checkUncharged(ctx, protocol, group, commit, reserved, uncharged) {
			return
		}
		outcome, err := protocol.Commit(ctx, sharding.MakeDecisionGroupID(group), &staging, commit)
		if err == nil {
			done()
		} else if apierror.GetReason(err) == apierror.Stale && cmp.Or(outcome.GetState(), stateOpen) == stateOpen {
			run.Fail(fmt.Errorf("the commit of an answered reservation failed: %w", err))
		}
	})
}

// checkUncharged sets the checked_sets of an attempt's commit, and reports whether it could.
func (workload *workload) checkUncharged(
	ctx context.Context, protocol *coordinator.Protocol, group uint32, commit *statev1.Commit,
	reserved *coordinator.Reservation, uncharged *patient.Set,
) bool {
	id, admitted := sharding.MakeDecisionGroupID(group), patient.OpenPackedSet(reserved.AdmittedPatientSet)
	if workload.run.DrawChance(0.2) {
		admitted = patient.PackedSet{}
	}
	attempt := commit.Subject.GetAttempt()
	checkedSets, err := protocol.CheckUncharged(ctx, id, attempt, admitted, patient.PackSet(uncharged))
	if err != nil && !apierror.IsRetryable(err) {
		workload.run.Fail(fmt.Errorf("the check of admitted patients failed permanently: %w", err))
	}
	commit.CheckedSets = checkedSets
	return err == nil
}

func (workload *workload) readBudget(enrolled *patientAccount) {
	spentUnitsAtStart, isHealed := enrolled.spentUnits, !workload.run.HasFaults()
	maxRemainingUnits := workload.account.boundPersonRemaining(enrolled)
	workload.startTask(0, func(ctx context.Context, protocol *coordinator.Protocol) {
		read := workload.account.startRead(enrolled)
		defer workload.account.endRead(read)
		query := &statev1.GetBalance{TokenDigest: []byte(enrolled.digest)}
		if budget, err := protocol.ReadBalance(ctx, patient.GetShard(enrolled.index), query); err == nil {
			if budget.RemainingUnits > maxRemainingUnits {
				workload.run.Fail(fmt.Errorf("patient %#x reads {%v}, above %d", enrolled.index, budget, maxRemainingUnits))
			} else if budget.Merge == nil && len(enrolled.proposedUnits) == 0 {
				workload.account.checkBudgetRead(enrolled, spentUnitsAtStart, budget)
				workload.run.Fail(read.checkAnswer(budget))
			}
			workload.hasReadBudget = workload.hasReadBudget || isHealed
		} else if !apierror.IsRetryable(err) {
			workload.run.Fail(fmt.Errorf("budget read of enrolled patient %#x failed: %w", enrolled.index, err))
		}
	})
}
