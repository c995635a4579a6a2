package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/ledger/service"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/patient/tokenfile"
)

var errTooManyTokens = errors.New("the file has more distinct tokens than a request holds")

// checkTokenCount fails with errTooManyTokens if the file has more than service.MaxTokenCount distinct tokens.
func (input *tokenInput) checkTokenCount(ctx context.Context) error {
	if input.rowCount <= service.MaxTokenCount {
		return nil
	}
	tokens := map[client.Token]struct{}{}
	return input.processBatches(ctx, resolveBatchLength, func(_ context.Context, rows []tokenfile.Row) error {
		for _, row := range rows {
			if tokens[row.Token] = struct{}{}; len(tokens) > service.MaxTokenCount {
				return errTooManyTokens
			}
		}
		return nil
	})
}

// omittedRows describes the rows of a file whose shards did not resolve them.
type omittedRows struct {
	shards       []uint32
	lines        []int
	patientCount uint64
	// err is the failure of the first of shards.
	err error
	// isMajority is set if shards are more than half of those that have rows. The ledger refuses such a reservation by token.
	isMajority bool
}

// shardResolution is the answer for the rows of one shard.
type shardResolution struct {
	indexes      []patient.Index
	unknownLines []int
	err          error
}

// addResolvedRows resolves all shards concurrently, so that none delays another, and omits those that are unavailable.
func (session *session) addResolvedRows(ctx context.Context, selection *fileSelection) error {
	rowsByShard, err := session.splitRowsByShard(ctx, selection.input)
	if err != nil {
		return err
	}
	resolutions := make([]shardResolution, len(rowsByShard))
	var running sync.WaitGroup
	for shard, rows := range rowsByShard {
		running.Go(func() { resolutions[shard] = session.resolveShardRows(ctx, rows) })
	}
	running.Wait()

	patients, resolvedShardCount := patient.NewSet(), 0
	var unknownLines []int
	for shard, resolution := range resolutions {
		switch rows := rowsByShard[shard]; {
		case ctx.Err() == nil && client.IsRetryable(resolution.err) &&
			client.GetErrorReason(resolution.err) != pomonav1.ErrorReason_ERROR_REASON_OVERLOADED:
			selection.omitted.addShard(uint32(shard), rows, resolution.err)
		case resolution.err != nil:
			return resolution.err
		case len(rows) > 0:
			resolvedShardCount++
			for position, index := range resolution.indexes {
				selection.rows = append(selection.rows,
					resolvedRow{token: rows[position].Token, index: index, isRepeated: !patients.CheckedAdd(index), line: rows[position].Line})
			}
		}
		unknownLines = append(unknownLines, resolution.unknownLines...)
	}
	var problems tokenfile.Problems
	errUnknownPatient := session.newUnknownPatientError()
	for _, line := range slices.Sorted(slices.Values(unknownLines)) {
		problems.Add(line, errUnknownPatient)
	}
	if err := problems.ToError(); err != nil {
		return fmt.Errorf("%s: %w", selection.input.name, err)
	}
	slices.SortFunc(selection.rows, func(first, second resolvedRow) int { return cmp.Compare(first.line, second.line) })
	selection.message, selection.omitted.isMajority = selectPatientSet(patients), len(selection.omitted.shards) > resolvedShardCount
	return nil
}

func (session *session) resolveShardRows(ctx context.Context, rows []tokenfile.Row) (resolution shardResolution) {
	for batch := range slices.Chunk(rows, resolveBatchLength) {
		var response *pomonav1.ResolvePatientsResponse
		if response, resolution.err = session.ResolvePatients(ctx, &pomonav1.ResolvePatientsRequest{Tokens: joinRowTokens(batch)}); resolution.err != nil {
			break
		}
		resolution.indexes = append(resolution.indexes, response.GetPatientIndexes()...)
		for _, position := range response.GetUnknownPositions() {
			resolution.unknownLines = append(resolution.unknownLines, batch[position].Line)
		}
	}
	return resolution
}

func (omitted *omittedRows) addShard(shard uint32, rows []tokenfile.Row, err error) {
	tokens := map[client.Token]struct{}{}
	for _, row := range rows {
		omitted.lines, tokens[row.Token] = append(omitted.lines, row.Line), struct{}{}
	}
	omitted.shards, omitted.err = append(omitted.shards, shard), cmp.Or(omitted.err, err)
	omitted.patientCount += uint64(len(tokens))
}

// addConflictHint returns any other err unchanged.
func (selection *fileSelection) addConflictHint(err error) error {
	if selection.message.GetPatientSet() == nil || client.GetErrorReason(err) != pomonav1.ErrorReason_ERROR_REASON_CONFLICT {
		return err
	}
	return fmt.Errorf("%w. A file of this size makes another request once a shard has failed or returned: "+
		"release the key, and reserve under a new one", err)
}
