package hospital

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/patient/tokenfile"
)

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
func addResolvedRows(ctx context.Context, session *common.Session, selection *fileSelection) error {
	rowsByShard, err := splitRowsByShard(ctx, session, selection.input)
	if err != nil {
		return err
	}
	resolutions := make([]shardResolution, len(rowsByShard))
	var running sync.WaitGroup
	for shard, rows := range rowsByShard {
		running.Go(func() { resolutions[shard] = resolveShardRows(ctx, session, rows) })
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
					common.ResolvedRow{Token: rows[position].Token, Index: index, IsRepeated: !patients.CheckedAdd(index), Line: rows[position].Line})
			}
		}
		unknownLines = append(unknownLines, resolution.unknownLines...)
	}
	var problems tokenfile.Problems
	errUnknownPatient := session.NewUnknownPatientError()
	for _, line := range slices.Sorted(slices.Values(unknownLines)) {
		problems.Add(line, errUnknownPatient)
	}
	if err := problems.ToError(); err != nil {
		return fmt.Errorf("%s: %w", selection.input.Name, err)
	}
	slices.SortFunc(selection.rows, func(first, second common.ResolvedRow) int { return cmp.Compare(first.Line, second.Line) })
	selection.message, selection.omitted.isMajority = common.SelectPatientSet(patients), len(selection.omitted.shards) > resolvedShardCount
	return nil
}

func resolveShardRows(ctx context.Context, session *common.Session, rows []tokenfile.Row) (resolution shardResolution) {
	for batch := range slices.Chunk(rows, common.ResolveBatchLength) {
		var response *pomonav1.ResolvePatientsResponse
		if response, resolution.err = session.ResolvePatients(ctx, &pomonav1.ResolvePatientsRequest{Tokens: common.JoinRowTokens(batch)}); resolution.err != nil {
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
