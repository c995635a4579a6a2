package coordinator

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// maxConcurrentConversionCount bounds the merges that one call converts at a time.
const maxConcurrentConversionCount = 32

// MigratePriorSpend runs both steps of budget/migration.go for a shard, which keeps the progress. Call it again until
// isFinished is true. It proposes nothing to a shard that is converted.
func (protocol *Protocol) MigratePriorSpend(ctx context.Context, shard uint32) (isFinished bool, err error) {
	callShard := func(call router.Call) (*statev1.MigrationProgress, error) {
		result := &statev1.ShardResult{}
		call.GroupID, call.Result = sharding.MakeShardID(shard), result
		err := protocol.runCall(ctx, call)
		return result.MigrationProgress, err
	}
	command := &statev1.ShardCommand{Operation: &statev1.ShardCommand_MigratePriorSpend{MigratePriorSpend: &statev1.MigratePriorSpend{}}}
	page := &statev1.GetMigrationProgress{}
	query := &statev1.ShardQuery{Operation: &statev1.ShardQuery_GetMigrationProgress{GetMigrationProgress: page}}
	var conversionErr error
	for isFinished = true; ; {
		progress, err := callShard(router.Call{IsQuery: true, Request: query})
		if err != nil {
			return false, err
		}
		if progress.RemainingSlotCount > 0 {
			for err == nil && progress.RemainingSlotCount > 0 {
				progress, err = callShard(router.Call{Request: command})
			}
			if err != nil {
				return false, err
			}
			continue
		}
		// A person whose shard is down must not delay those of later pages.
		conversionErr = cmp.Or(conversionErr, protocol.convertMerges(ctx, progress.AwaitingDigests))
		isFinished = isFinished && len(progress.AwaitingDigests) == 0
		if page.FirstSlot = progress.NextSlot; page.FirstSlot == 0 {
			return isFinished, conversionErr
		}
	}
}

// convertMerges calls [Protocol.convertMerge] for each of the concatenated keptDigests. A shard does not list a
// converted merge again, so a call that times out makes progress.
func (protocol *Protocol) convertMerges(ctx context.Context, keptDigests []byte) error {
	sorted := slices.SortedFunc(slices.Chunk(keptDigests, patient.DigestSize), bytes.Compare)
	return runInBatches(slices.CompactFunc(sorted, bytes.Equal), func(digest []byte) error { return protocol.convertMerge(ctx, digest) })
}

// convertMerge gives a merge that finished at an earlier version its duplicates' prior spend in the current format. It
// never finishes a merge.
func (protocol *Protocol) convertMerge(ctx context.Context, keptDigest []byte) error {
	person, err := protocol.getPerson(ctx, keptDigest)
	if err != nil {
		return err
	}
	tokens, err := protocol.readPerson(ctx, person)
	if apierror.GetReason(err) == apierror.UnknownPatient {
		// A restore has lost one of the tokens. The merge cannot read any spend until that token is enrolled again.
		return nil
	} else if err != nil {
		return err
	}
	state := tokens[0].balance.Merge
	if !state.GetFinished() || int(state.TokenCount) != len(tokens) ||
		slices.ContainsFunc(tokens[1:], func(token tokenBudget) bool { return token.Provisional }) {
		return apierror.New(apierror.Unavailable, "the merge of a patient with prior spend is unfinished, or its spend is not settled")
	}
	update, err := makeFinalUpdate(person, tokens, state.OverlapUnits)
	if err != nil {
		return err
	}
	return protocol.proposeMergeUpdate(ctx, update)
}
