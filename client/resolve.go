package client

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// ResolveTokens returns the index of each of any number of tokens. It fails with
// ERROR_REASON_UNKNOWN_PATIENT if the caller's hospital has not enrolled them all.
func (ledger *Ledger) ResolveTokens(ctx context.Context, tokens []Token) ([]PatientIndex, error) {
	patients := make([]PatientIndex, len(tokens))
	err := processTokenBatches(ctx, tokens, func(ctx context.Context, start, end int) error {
		indexes, err := ledger.resolveBatch(ctx, tokens[start:end], func(offset int) int { return start + offset })
		copy(patients[start:], indexes)
		return err
	})
	if err == nil {
		err = ledger.tokenAccount.recordTokens(ctx, tokens, patients)
	}
	if err != nil {
		return nil, err
	}
	return patients, nil
}

// ResolveAvailableTokens is [Ledger.ResolveTokens], but omits the tokens of each shard that does not answer within
// 30 s, or by the deadline of ctx. Like a round, it needs half of the tokens' shards. With fewer, it returns their
// indexes and a retryable error.
func (ledger *Ledger) ResolveAvailableTokens(ctx context.Context, tokens []Token) (map[Token]PatientIndex, error) {
	if err := checkTokens(tokens); err != nil {
		return nil, err
	}
	layout, err := ledger.GetLayout(ctx, &pomonav1.GetLayoutRequest{})
	if err != nil {
		return nil, err
	}
	positionsByShard := make([][]int, min(max(layout.GetShardCount(), 1), patient.MaxShardCount))
	for position, token := range tokens {
		shard := token.GetDigest().GetShard(len(positionsByShard))
		positionsByShard[shard] = append(positionsByShard[shard], position)
	}
	results := make([]shardResolution, len(positionsByShard))
	batchLength := min(tokenBatchLength, tokenBatchLength*parallelBatchCount/len(results))
	group, groupCtx := errgroup.WithContext(ctx)
	for shard, positions := range positionsByShard {
		group.Go(func() error {
			if results[shard] = ledger.resolveShard(groupCtx, tokens, positions, batchLength); apierror.IsRetryable(results[shard].err) {
				return nil
			}
			return results[shard].err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	var total shardResolution
	var availableCount, unavailableCount int
	for _, result := range results {
		if result.err != nil {
			unavailableCount++
		} else if len(result.tokens) > 0 {
			availableCount++
		}
		total = shardResolution{append(total.tokens, result.tokens...), append(total.indexes, result.indexes...), cmp.Or(total.err, result.err)}
	}
	if ctx.Err() != nil {
		ctx = context.WithoutCancel(ctx)
	}
	if err := ledger.tokenAccount.recordTokens(ctx, total.tokens, total.indexes); err != nil {
		return nil, err
	}
	indexes := make(map[Token]PatientIndex, len(total.tokens))
	for position, token := range total.tokens {
		indexes[token] = total.indexes[position]
	}
	if availableCount < unavailableCount {
		return indexes, total.err
	}
	return indexes, nil
}

// shardResolution has the tokens that were resolved before err.
type shardResolution struct {
	tokens  []Token
	indexes []PatientIndex
	err     error
}

func (ledger *Ledger) resolveShard(ctx context.Context, tokens []Token, positions []int, batchLength int) (result shardResolution) {
	for batchPositions := range slices.Chunk(positions, batchLength) {
		batch := make([]Token, len(batchPositions))
		for offset, position := range batchPositions {
			batch[offset] = tokens[position]
		}
		indexes, err := ledger.resolveBatch(ctx, batch, func(offset int) int { return batchPositions[offset] })
		if result.err = err; err != nil {
			break
		}
		result.tokens, result.indexes = append(result.tokens, batch...), append(result.indexes, indexes...)
	}
	return result
}

// resolveBatch names an unknown token by getPosition of its offset in batch.
func (ledger *Ledger) resolveBatch(ctx context.Context, batch []Token, getPosition func(offset int) int) ([]PatientIndex, error) {
	response, err := ledger.ResolvePatients(ctx, &pomonav1.ResolvePatientsRequest{Tokens: patient.JoinTokens(batch)})
	if err != nil {
		return nil, err
	}
	if unknown := response.GetUnknownPositions(); len(unknown) > 0 {
		return nil, apierror.New(apierror.UnknownPatient,
			"the token at position %d is not enrolled by the caller's hospital", getPosition(min(int(unknown[0]), len(batch)-1)))
	}
	indexes := make([]PatientIndex, len(batch))
	return indexes, copyIndexes(indexes, response.GetPatientIndexes())
}
