package coordinator

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// ChargeErasedHolds repairs a settlement that shard rejects because version 4 has released a committed hold. The transaction's
// access record still has its patients. They are charged through an entry of prior spend, because their allowance may be spent
// by now, or belong to a kept token. That can be repeated.
//
// It returns settle with those decisions as releases, or nil if no hold is missing.
func (protocol *Protocol) ChargeErasedHolds(ctx context.Context, shard uint32, settle *statev1.Settle) (*statev1.Settle, error) {
	erased, err := protocol.queryShard(ctx, shard, &statev1.ShardQuery{Operation: &statev1.ShardQuery_FindErasedHolds{FindErasedHolds: settle}})
	if err != nil || len(erased.ErasedSequences) == 0 {
		return nil, err
	}
	repaired := proto.CloneOf(settle)
	for offset, decided := range settle.Decisions {
		if len(decided.CostUnits) > 0 && slices.Contains(erased.ErasedSequences, decided.Sequence) {
			if err := protocol.chargeErasedHold(ctx, shard, settle.DecisionGroup, decided); err != nil {
				return nil, fmt.Errorf("charge the erased hold of transaction %d: %w", decided.Sequence, err)
			}
			repaired.Decisions[offset] = &statev1.ShardDecision{Sequence: decided.Sequence}
		}
	}
	return repaired, nil
}

func (protocol *Protocol) queryShard(ctx context.Context, shard uint32, query *statev1.ShardQuery) (*statev1.ShardResult, error) {
	result := &statev1.ShardResult{}
	return result, protocol.runCall(router.WithLargeResult(ctx), router.Call{GroupID: sharding.MakeShardID(shard), IsQuery: true, Request: query, Result: result})
}

func (protocol *Protocol) chargeErasedHold(ctx context.Context, shard, decisionGroup uint32, decided *statev1.ShardDecision) error {
	record, err := protocol.readCommitRecord(ctx, decisionGroup, decided)
	if err != nil {
		return err
	}
	charged := patient.OpenPackedSet(record.PatientSet).Unpack()
	charged.AndNot(patient.OpenPackedSet(decided.UnchargedPatientSet).Unpack())
	indexes := slices.DeleteFunc(charged.ToArray(), func(index patient.Index) bool { return patient.GetShard(index) != shard })
	for batch := range slices.Chunk(indexes, maxDigestCount) {
		query := &statev1.DescribeCharge{PatientIndexes: batch, CostUnits: decided.CostUnits}
		described, err := protocol.queryShard(ctx, shard, &statev1.ShardQuery{Operation: &statev1.ShardQuery_DescribeCharge{DescribeCharge: query}})
		for _, declaration := range described.Declarations {
			// No hospital has such a name. With a spend ID, a merge would count two tokens' charges once.
			if declaration.Hospital = fmt.Sprintf("erased-hold/%d/%d", decisionGroup, decided.Sequence); err == nil {
				err = protocol.declareForPersons(ctx, declaration)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readCommitRecord returns the access record of the transaction that decided charges. A record lacks its sequence, and a page
// starts at the next one that exists, so the record is that transaction's only if the page after its sequence omits it.
func (protocol *Protocol) readCommitRecord(ctx context.Context, decisionGroup uint32, decided *statev1.ShardDecision) (*pomonav1.AccessRecord, error) {
	var firstRecords [2]*pomonav1.AccessRecord
	for offset := range firstRecords {
		listing := &statev1.ListAccessRecords{Cursor: decision.EncodeAccessCursor(decided.Sequence + uint64(offset))}
		result, err := protocol.queryDecisions(router.WithLargeResult(ctx), sharding.MakeDecisionGroupID(decisionGroup),
			&statev1.DecisionQuery{Operation: &statev1.DecisionQuery_ListAccessRecords{ListAccessRecords: listing}})
		if err != nil {
			return nil, err
		}
		if records := result.AccessRecords.GetRecords(); len(records) > 0 {
			firstRecords[offset] = records[0]
		}
	}
	if outcome := firstRecords[0].GetTransaction(); outcome.GetState() != pomonav1.OutcomeState_OUTCOME_STATE_COMMITTED ||
		!slices.Equal(outcome.CostUnits, decided.CostUnits) || proto.Equal(firstRecords[0], firstRecords[1]) {
		return nil, fmt.Errorf("decision group %d has no access record of that commit", decisionGroup)
	}
	return firstRecords[0], nil
}

// declareForPersons applies declaration to its tokens, and to the kept tokens of those that are duplicates.
func (protocol *Protocol) declareForPersons(ctx context.Context, declaration *statev1.DeclarePriorSpend) error {
	makeCommand := func(part shardTokens) *statev1.ShardCommand {
		return &statev1.ShardCommand{Operation: &statev1.ShardCommand_DeclarePriorSpend{DeclarePriorSpend: &statev1.DeclarePriorSpend{
			Hospital: declaration.Hospital, Order: declaration.Order, TokenDigests: part.digests,
			PriorSpendUnits: appendSelected(nil, declaration.PriorSpendUnits, part.positions),
			NamedIndexes:    appendSelected(nil, declaration.NamedIndexes, part.positions),
		}}}
	}
	pending := shardTokens{digests: declaration.TokenDigests}
	for position := range uint32(len(declaration.NamedIndexes)) {
		pending.positions = append(pending.positions, position)
	}
	for len(pending.positions) > 0 {
		parts := protocol.splitDigests(pending.digests, pending.positions)
		results, err := protocol.proposeToShards(ctx, parts, makeCommand)
		if err != nil {
			return err
		}
		pending = shardTokens{}
		for index, result := range results {
			pending.positions = appendSelected(pending.positions, parts[index].positions, result.ForwardedPositions)
			pending.digests = append(pending.digests, result.ForwardedDigests...)
		}
	}
	return nil
}
