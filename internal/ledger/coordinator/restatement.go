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

// ConfirmPriorSpend applies confirmation to every shard, and returns the first error. It can be repeated.
func (protocol *Protocol) ConfirmPriorSpend(ctx context.Context, confirmation *statev1.ConfirmPriorSpend) error {
	return protocol.runOnGroups(ctx, 0, protocol.layout.ShardCount, func(shard int) router.Call {
		return router.Call{
			GroupID: sharding.MakeShardID(uint32(shard)), Result: &statev1.ShardResult{},
			Request: &statev1.ShardCommand{Operation: &statev1.ShardCommand_ConfirmPriorSpend{ConfirmPriorSpend: confirmation}},
		}
	})
}

// moveUnrestated denies the kept token of a duplicate that hospitals have not restated, until a confirmation. It then removes
// them from the duplicate, so that a repeated merge does not undo that.
func (protocol *Protocol) moveUnrestated(ctx context.Context, duplicateDigest []byte, hospitals []string) (err error) {
	for _, removes := range []bool{false, true} {
		if err == nil && len(hospitals) > 0 {
			_, err = protocol.callKeptToken(ctx, &statev1.ShardPatient{TokenDigest: duplicateDigest}, func(token *statev1.ShardPatient, _ []patient.Index) router.Call {
				move := &statev1.MoveUnrestated{TokenDigest: token.TokenDigest, Hospitals: hospitals, Removes: removes}
				return router.Call{Request: &statev1.ShardCommand{Operation: &statev1.ShardCommand_MoveUnrestated{MoveUnrestated: move}}}
			})
		}
	}
	return err
}

// MoveUnrestatedDuplicates runs [Protocol.moveUnrestated] for the merges of a shard that preceded version 5. Call it again until
// isFinished is true.
func (protocol *Protocol) MoveUnrestatedDuplicates(ctx context.Context, shard uint32) (isFinished bool, err error) {
	query := &statev1.ShardQuery{Operation: &statev1.ShardQuery_GetMigrationProgress{GetMigrationProgress: &statev1.GetMigrationProgress{}}}
	for err == nil {
		result := &statev1.ShardResult{}
		err = protocol.runCall(ctx, router.Call{GroupID: sharding.MakeShardID(shard), IsQuery: true, Request: query, Result: result})
		progress := result.MigrationProgress
		if len(progress.GetUnrestatedDuplicateDigests()) == 0 {
			return progress.GetHasFifthVersion(), err
		}
		for batch := range slices.Chunk(slices.Collect(slices.Chunk(progress.UnrestatedDuplicateDigests, patient.DigestSize)), maxConcurrentConversionCount) {
			errs := make([]error, len(batch))
			runInParallel(len(batch), func(index int) {
				token, err := protocol.readToken(ctx, shard, &statev1.GetBalance{TokenDigest: batch[index]})
				errs[index] = cmp.Or(err, protocol.moveUnrestated(ctx, batch[index], token.balance.GetUnrestatedHospitals()))
			})
			err = cmp.Or(err, cmp.Or(errs...))
		}
	}
	return false, err
}

// withholdUnrestated shows the remainder of a person who awaits a restatement as reserved, because it may be spent already.
func (token tokenBudget) withholdUnrestated() *pomonav1.GetBudgetResponse {
	if len(token.balance.GetUnrestatedHospitals()) > 0 {
		token.PriorSpendUnrestated, token.ReservedUnits, token.RemainingUnits = true, token.ReservedUnits+token.RemainingUnits, 0
	}
	return token.GetBudgetResponse
}
