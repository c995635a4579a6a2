package ledgerworkload

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/coordinator"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
)

const tokensPerShard = 8

// capacityUnits is indexed by policy ID. A few transactions exhaust the second policy.
var capacityUnits = []uint64{120, 30}

// tokensByShard has tokensPerShard tokens for each shard.
var tokensByShard = func() (tokens [shardCount][]patient.Token) {
	for number, tokenCount := uint64(1), 0; tokenCount < shardCount*tokensPerShard; number++ {
		var token patient.Token
		binary.BigEndian.PutUint64(token[:], number)
		if shard := token.GetDigest().GetShard(shardCount); len(tokens[shard]) < tokensPerShard {
			tokens[shard], tokenCount = append(tokens[shard], token), tokenCount+1
		}
	}
	return tokens
}()

func (workload *workload) startHospitals() {
	for _, shard := range allShards {
		workload.enrollPatients(shard)
	}
	run := workload.run
	workload.scheduleRepeatedly([]time.Duration{60 * time.Millisecond, 200 * time.Millisecond}[run.Random.IntN(2)], func() bool {
		shard := run.Random.Uint32N(shardCount)
		patients := workload.account.shards[shard].patients
		switch choice := run.Random.IntN(100); {
		case choice < 10 || len(patients) == 0:
			workload.enrollPatients(shard)
		case choice < 12:
			workload.proposeToShard(shard, &statev1.WithdrawConsent{TokenDigest: []byte(patients[run.Random.IntN(len(patients))].digest)},
				ignoreResult)
		case choice < 60:
			workload.readBudget(patients[run.Random.IntN(1+run.Random.IntN(len(patients)))])
		default:
			// A burst makes a coordinator ask for a grant, and shares batches.
			group := run.Random.Uint32N(decisionGroupCount)
			for range []int{0, 0, 0, 1, 1, 1, 1, 4}[run.Random.IntN(8)] {
				workload.startTransaction(group)
			}
		}
		return !workload.isDraining()
	})
}

// enrollPatients often names enrolled patients again, with another policy or hospital. All state the same shared prior
// spend for a token, so it counts once. It is even, and so equals no value of priorspend.go.
func (workload *workload) enrollPatients(shard uint32) {
	random := workload.run.Random
	policyID := random.Uint32N(uint32(len(capacityUnits)))
	enroll := &statev1.Enroll{
		Hospital: fmt.Sprint("hospital-", random.IntN(2)), RequestId: workload.makeID(), MergesPriorSpend: true, SharesPriorSpend: true,
		Policy: workload.makePolicy(policyID),
	}
	for range 3 {
		number := random.IntN(tokensPerShard)
		digest := tokensByShard[shard][number].GetDigest()
		enroll.TokenDigests, enroll.PriorSpendUnits = append(enroll.TokenDigests, digest[:]...), append(enroll.PriorSpendUnits, uint64(number&^1))
	}
	workload.proposeToShard(shard, enroll, ignoreResult)
}

// startTransaction may run the same transaction through a second coordinator, at once or much later.
func (workload *workload) startTransaction(group uint32) {
	run := workload.run
	patients, costUnits := workload.drawCohort(), workload.drawCosts()
	if run.DrawChance(0.5) {
		// Only a transaction that denies nobody is answered from its presumption.
		costUnits = []uint64{1, 1}
		for _, index := range patients.ToArray() {
			enrolled := workload.account.shards[patient.GetShard(index)].patients[patient.GetSlot(index)]
			if enrolled.isWithdrawn || enrolled.getUnheldUnits() == 0 {
				patients.Remove(index)
			}
		}
	}
	cohort, isHealed := makeCohort(patients), !run.HasFaults()
	open := &statev1.OpenTransaction{
		Id: &pomonav1.TransactionID{Key: fmt.Sprint(workload.makeID())}, CostUnits: costUnits,
		Shards:    slices.Sorted(maps.Keys(cohort.PatientsByShard)),
		TimeoutMs: []uint64{300, 2000, 2000, 5000}[run.Random.IntN(4)],
	}
	if run.DrawChance(0.01) {
		open.TimeoutMs = decision.MaxTransactionTimeoutMs
	}
	coordinateTransaction := func() {
		drawn := workload.drawProcess(group)
		drawn.runTask(func(ctx context.Context) {
			group, found := drawn.findTransactionGroup(ctx, group, open.Id)
			if !found {
				return
			}
			reserveTransaction := drawn.protocol.ReserveTransaction
			// A ledger that has an archive has no node of version 2.
			if workload.loss == nil && len(open.Shards) > 0 && run.DrawChance(0.4) {
				reserveTransaction = drawn.reserveAsSecondVersion
			} else if coordinator.IsSmall(open, cohort) && run.DrawChance(0.85) {
				reserveTransaction = drawn.reserveInBatch
			}
			reserved, err := reserveTransaction(ctx, sharding.MakeDecisionGroupID(group), proto.CloneOf(open), cohort)
			if !workload.checkReservation(group, reserved, err) {
				return
			}
			// Some transactions are aborted, some committed, and for some the two race.
			choice := run.Random.IntN(10)
			if choice < 3 {
				workload.runStep(func() {
					workload.proposeDecision(group, &statev1.Abort{Subject: decision.MakeSubject(reserved.Outcome)}, ignoreResult)
				})
			}
			if choice > 0 {
				workload.commitReservation(group, reserved, func() {
					workload.hasCommitted[group] = workload.hasCommitted[group] || isHealed
				})
			}
			if run.DrawChance(0.1) {
				workload.readReservedTransaction(group, open.Id)
			}
		})
	}
	coordinateTransaction()
	if workload.drawClientFault("second_coordinator", 4) {
		run.Schedule(workload.drawStall()/time.Duration(1+run.Random.IntN(2)*100), coordinateTransaction)
	}
}

// readReservedTransaction reads a transaction whose caller has seen its admitted set.
func (workload *workload) readReservedTransaction(group uint32, id *pomonav1.TransactionID) {
	drawn := workload.drawProcess(group)
	drawn.runTask(func(ctx context.Context) {
		group, found := drawn.findTransactionGroup(ctx, group, id)
		if !found {
			return
		}
		outcome, err := drawn.protocol.GetTransaction(ctx, sharding.MakeDecisionGroupID(group), id)
		if outcome.GetState() == stateOpen || err != nil && !apierror.IsRetryable(err) {
			workload.run.Fail(fmt.Errorf("reserved transaction {%v} reads {%v}, with error %q", id, outcome, fmt.Sprint(err)))
		}
	})
}
