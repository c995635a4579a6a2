package ledgerworkload

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/coordinator"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// The product's coordinator blocks on goroutines and sockets. This file takes its steps in
// callbacks instead, with the commands that package coordinator builds.

const shardTimeout = 1500 * time.Millisecond

var allShards = []uint32{0, 1, 2}

func makeSubject(outcome *pomonav1.Outcome) *statev1.Subject {
	if attempt := outcome.GetAttempt(); attempt != nil {
		return decision.MakeAttemptSubject(attempt)
	}
	return decision.MakeTransactionSubject(outcome.GetTransaction())
}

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

// reserveCohort calls done if the opened transaction gets its admitted set.
func (workload *workload) reserveCohort(group uint32, opened *statev1.DecisionResult, cohort *patient.Set, done func(reserved *statev1.DecisionResult)) {
	if opened.GetReservation() == nil {
		return
	}
	if opened.Outcome.State == stateReserved {
		done(opened)
		return
	}
	var answers []*statev1.ShardPatients
	pendingCount, isAdmitting := 0, false
	admitAnswers := func() {
		if isAdmitting {
			return
		}
		isAdmitting = true
		slices.SortFunc(answers, func(left, right *statev1.ShardPatients) int { return cmp.Compare(left.Shard, right.Shard) })
		commands := coordinator.MakeAdmitCommands(makeSubject(opened.Outcome), answers, cohort.GetCardinality(), workload.run.Random.IntN(100))
		workload.proposeAfter(group, commands[:len(commands)-1], commands[len(commands)-1], func(result *statev1.DecisionResult) {
			if isAccepted(result) {
				coordinator.RestoreReservation(result, opened, answers)
				done(result)
			}
		})
	}
	for shard, patients := range patient.SplitSet(cohort) {
		if !slices.Contains(opened.Reservation.Shards, shard) {
			continue
		}
		pendingCount++
		workload.runStep(func() {
			workload.proposeToShard(shard, coordinator.MakeReserveCommand(sharding.MakeDecisionGroupID(group), opened, patient.PackSet(patients)), func(result *statev1.ShardResult) {
				if result != nil && result.Error == nil && !isAdmitting {
					answers = append(answers, &statev1.ShardPatients{Shard: shard, PatientSet: result.AdmittedPatientSet})
				}
				if pendingCount--; pendingCount == 0 {
					admitAnswers()
				}
			})
		})
	}
	workload.run.Schedule(shardTimeout, admitAnswers)
}

// commitReservation leaves some patients uncharged, and may lower the costs. For an attempt
// it also stages a sealed sum. It calls done if the commit is acknowledged.
func (workload *workload) commitReservation(group uint32, reserved *statev1.DecisionResult, done func()) {
	run := workload.run
	commit := &statev1.Commit{Subject: makeSubject(reserved.Outcome), RequestDigest: fmt.Append(nil, workload.makeID())}
	for _, reservedUnits := range reserved.Reservation.CostUnits {
		commit.CostUnits = append(commit.CostUnits, run.Random.Uint64N(reservedUnits+1))
	}
	uncharged := patient.NewSet()
	for _, answer := range reserved.Reservation.Admitted {
		for _, index := range decodeIndexes(answer.PatientSet) {
			if run.DrawChance(0.2) {
				uncharged.Add(index)
			}
		}
	}
	var chunks []*statev1.DecisionCommand
	if run.DrawChance(0.2) {
		commit.StagedUnchargedPatientSet = workload.addBlob(&chunks, patient.EncodeSet(uncharged))
	} else {
		commit.UnchargedPatientSet = patient.EncodeSet(uncharged)
	}
	if reserved.Outcome.GetAttempt() != nil {
		commit.Round = &statev1.RoundCommit{MaskedSum: workload.addBlob(&chunks, fmt.Append(nil, "sum ", workload.makeID()))}
	}
	workload.proposeAfter(group, chunks, commit, func(result *statev1.DecisionResult) {
		if isAccepted(result) {
			done()
		}
	})
}

func (workload *workload) readBudget(enrolled *patientAccount) {
	spentUnitsAtStart, isHealed := enrolled.spentUnits, !workload.run.HasFaults()
	workload.queryShard(patient.GetShard(enrolled.index), &statev1.GetBalance{TokenDigest: []byte(enrolled.digest)}, func(result *statev1.ShardResult) {
		if result == nil {
			return
		}
		if result.Error != nil {
			workload.run.Fail(fmt.Errorf("budget read of enrolled patient %#x failed: %v", enrolled.index, result.Error))
			return
		}
		resolutions := make([]*statev1.HoldResolution, len(result.Balance.Holds))
		queries := coordinator.ListHoldQueries(result.Balance)
		pendingCount := 1 + len(queries)
		finishQuery := func() {
			if pendingCount--; pendingCount == 0 {
				budget, _ := coordinator.SummarizeBalance(result.Balance, resolutions)
				workload.account.checkBudgetRead(enrolled, spentUnitsAtStart, budget)
				workload.hasReadBudget = workload.hasReadBudget || isHealed
			}
		}
		for _, query := range queries {
			workload.runStep(func() {
				workload.queryDecisions(query.GroupID.GetIndex(), query.Query, func(answer *statev1.DecisionResult) {
					copy(resolutions[query.FirstHoldIndex:], answer.GetResolutions())
					finishQuery()
				})
			})
		}
		finishQuery()
	})
}
