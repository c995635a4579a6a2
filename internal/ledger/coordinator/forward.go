package coordinator

import (
	"cmp"
	"context"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// A shard answers a withdrawal or a declaration that names duplicates with their kept tokens. This file continues
// such calls there, with one command for each shard, and again for the kept tokens that have become duplicates.

// splitDigests returns one element for each shard that has some of digests. positions is nil or has one for each.
func (protocol *Protocol) splitDigests(digests []byte, positions []uint32) []shardTokens {
	parts := make([]shardTokens, protocol.layout.ShardCount)
	for offset := range len(digests) / patient.DigestSize {
		digest := digests[offset*patient.DigestSize:][:patient.DigestSize]
		shard := protocol.findShard(digest)
		part := &parts[shard]
		if part.shard, part.digests = shard, append(part.digests, digest...); positions != nil {
			part.positions = append(part.positions, positions[offset])
		}
	}
	return slices.DeleteFunc(parts, func(part shardTokens) bool { return len(part.digests) == 0 })
}

// proposeToShards proposes one command for each of parts concurrently, and returns the results in the same order.
func (protocol *Protocol) proposeToShards(
	ctx context.Context, parts []shardTokens, makeCommand func(shardTokens) *statev1.ShardCommand,
) (results []*statev1.ShardResult, err error) {
	calls := make([]router.Call, len(parts))
	for index, part := range parts {
		results = append(results, &statev1.ShardResult{})
		calls[index] = router.Call{GroupID: sharding.MakeShardID(part.shard), Request: makeCommand(part), Result: results[index]}
	}
	protocol.environment.RunCalls(ctx, calls)
	for _, call := range calls {
		err = cmp.Or(err, call.Err)
	}
	return results, err
}

// declareBatch proposes enroll, which has the tokens of batch, and then forwards the values of its duplicates. The
// response's positions are those of the request, and its patient indexes are those of batch.
func (protocol *Protocol) declareBatch(
	ctx context.Context, batch shardTokens, enroll *statev1.Enroll, priorSpendUnits []uint64,
) (*pomonav1.EnrollPatientsResponse, error) {
	makeCommand := func(shardTokens) *statev1.ShardCommand {
		return &statev1.ShardCommand{Operation: &statev1.ShardCommand_Enroll{Enroll: enroll}}
	}
	response := &pomonav1.EnrollPatientsResponse{}
	var unconvertedDigests []byte
	var enrollResult *statev1.ShardResult
	for parts, forwardCount := []shardTokens{batch}, uint64(1); len(parts) > 0; forwardCount++ {
		results, err := protocol.proposeToShards(ctx, parts, makeCommand)
		if err != nil {
			return nil, err
		}
		enrollResult = cmp.Or(enrollResult, results[0])
		var forwarded shardTokens
		namedIndexes := map[uint32]patient.Index{}
		for index, result := range results {
			part, answer := parts[index], result.Enrollment
			response.PatientIndexes = append(response.PatientIndexes, answer.GetPatientIndexes()...)
			response.DuplicateCounts = append(response.DuplicateCounts, answer.GetDuplicateCounts()...)
			response.EnrolledCount += answer.GetEnrolledCount()
			response.RaisedPriorSpendCount += answer.GetRaisedPriorSpendCount()
			response.ConflictPositions = appendSelected(response.ConflictPositions, part.positions, answer.GetConflictPositions())
			response.UnboundedPositions = appendSelected(response.UnboundedPositions, part.positions, answer.GetUnboundedPositions())
			response.ReplacedPositions = appendSelected(response.ReplacedPositions, part.positions, answer.GetReplacedPositions())
			forwarded.positions = appendSelected(forwarded.positions, part.positions, result.ForwardedPositions)
			for number, namedIndex := range result.ForwardedNamedIndexes {
				namedIndexes[part.positions[result.ForwardedPositions[number]]] = namedIndex
			}
			forwarded.digests = append(forwarded.digests, result.ForwardedDigests...)
			unconvertedDigests = append(unconvertedDigests, result.KeptDigests...)
		}
		// The IDs of a request's Enroll commands differ only by their first positions, which are below 2^32.
		parts, makeCommand = protocol.splitDigests(forwarded.digests, forwarded.positions), func(part shardTokens) *statev1.ShardCommand {
			declaration := &statev1.DeclarePriorSpend{
				Hospital: enroll.Hospital, Order: enroll.Policy.Order, SharesPriorSpend: enroll.SharesPriorSpend, SpendId: enroll.SpendId,
				TokenDigests: part.digests, PriorSpendUnits: appendSelected(nil, priorSpendUnits, part.positions),
				RequestId: enroll.RequestId + forwardCount<<32,
			}
			for _, position := range part.positions {
				// A shard below version 4 gives no index.
				if namedIndex, found := namedIndexes[position]; found {
					declaration.NamedIndexes = append(declaration.NamedIndexes, namedIndex)
				}
			}
			return &statev1.ShardCommand{Operation: &statev1.ShardCommand_DeclarePriorSpend{DeclarePriorSpend: declaration}}
		}
	}
	return response, cmp.Or(protocol.convertMerges(ctx, unconvertedDigests), protocol.restateDuplicates(ctx, enroll, enrollResult))
}

// appendSelected appends the elements of source at offsets.
func appendSelected[Element any](destination, source []Element, offsets []uint32) []Element {
	for _, offset := range offsets {
		destination = append(destination, source[offset])
	}
	return destination
}

// WithdrawTokens withdraws tokens, enrolled or not, and the kept tokens of those that are duplicates. It returns the
// ascending positions of the tokens that hospital has not enrolled.
func (coordinator *Coordinator) WithdrawTokens(
	ctx context.Context, caller *statev1.Caller, hospital string, tokens []patient.Token,
) ([]uint32, error) {
	parts := coordinator.splitTokens(tokens)
	unknown, errs := make([][]uint32, len(parts)), make([]error, len(parts))
	runInParallel(len(parts), func(index int) {
		var unarchivedErr error
		err := parts[index].visitBatches(func(batch shardTokens) error {
			offsets, err := coordinator.withdrawBatch(ctx, caller, hospital, batch)
			unknown[index] = appendSelected(unknown[index], batch.positions, offsets)
			return deferUnarchived(err, &unarchivedErr)
		})
		errs[index] = cmp.Or(err, unarchivedErr)
	})
	return slices.Sorted(slices.Values(slices.Concat(unknown...))), cmp.Or(errs...)
}

// deferUnarchived returns err, unless only the archive has failed: that error goes to deferred. A withdrawal so takes effect
// on all of its tokens while no location works, and is still not acknowledged.
func deferUnarchived(err error, deferred *error) error {
	if !router.IsUnarchived(err) {
		return err
	}
	*deferred = err
	return nil
}

// withdrawBatch returns the offsets in batch of the tokens that hospital has not enrolled.
func (protocol *Protocol) withdrawBatch(
	ctx context.Context, caller *statev1.Caller, hospital string, batch shardTokens,
) (unknownOffsets []uint32, unarchivedErr error) {
	makeCommand := func(part shardTokens) *statev1.ShardCommand {
		withdrawal := &statev1.WithdrawPatients{Hospital: hospital, TokenDigests: part.digests, Caller: caller}
		return &statev1.ShardCommand{Operation: &statev1.ShardCommand_WithdrawPatients{WithdrawPatients: withdrawal}}
	}
	for parts, isForwarded := []shardTokens{batch}, false; len(parts) > 0; isForwarded = true {
		results, err := protocol.proposeToShards(ctx, parts, makeCommand)
		if err := deferUnarchived(err, &unarchivedErr); err != nil {
			return nil, err
		}
		if !isForwarded {
			unknownOffsets = results[0].UnknownPositions
		}
		var keptDigests []byte
		for _, result := range results {
			keptDigests = append(keptDigests, result.KeptDigests...)
		}
		parts = protocol.splitDigests(keptDigests, nil)
	}
	return unknownOffsets, unarchivedErr
}
