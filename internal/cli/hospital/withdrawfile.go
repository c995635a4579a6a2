package hospital

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"sync"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/patient/tokenfile"
)

type withdrawalResult struct {
	RowCount int `json:"row_count"`
	// UnenrolledCount counts the rows whose token the caller has not enrolled. UnenrolledLines has the first of them.
	UnenrolledCount int   `json:"unenrolled_count"`
	UnenrolledLines []int `json:"unenrolled_lines"`
}

// withdrawalOutcome describes the rows of one shard, or of the whole file.
type withdrawalOutcome struct {
	// unenrolledLines have a token that the caller has not enrolled. failedLines were not confirmed, because of err.
	unenrolledLines, failedLines []int
	err                          error
}

func (app *application) withdrawTokenFile(ctx context.Context, session *common.Session, path, column string, includesUnenrolled bool) error {
	input, err := session.OpenTokenColumn(ctx, path, column)
	if err != nil {
		return fmt.Errorf("no patient was withdrawn: %w", err)
	}
	defer input.CloseFile()
	layout, err := session.GetLayout(ctx, &pomonav1.GetLayoutRequest{})
	if err != nil {
		return fmt.Errorf("no patient was withdrawn: %w", err)
	}
	rowsByShard, err := splitRowsByShard(ctx, session, input)
	if err != nil {
		return fmt.Errorf("no patient was withdrawn: %w", err)
	}
	hospital := session.Principal.Hospital
	skipsUnenrolled := hospital != "" && !includesUnenrolled
	outcome := withdrawShards(ctx, session, layout, rowsByShard, skipsUnenrolled)

	var errs []error
	remainingCount := len(outcome.failedLines)
	if outcome.err != nil {
		errs = append(errs, fmt.Errorf("repeat the command for %s that may not be withdrawn (%s): %w",
			common.FormatCount(remainingCount, "row"), formatLines(outcome.failedLines), outcome.err))
	}
	if count := len(outcome.unenrolledLines); skipsUnenrolled && count > 0 {
		remainingCount += count
		errs = append(errs, fmt.Errorf("skipped %s whose token hospital %q has not enrolled (%s). These may be other hospitals' patients. "+
			"If the file is right, pass --include-unenrolled to withdraw them too, permanently and at all hospitals",
			common.FormatCount(count, "row"), hospital, formatLines(outcome.unenrolledLines)))
	}
	if len(errs) > 0 {
		return fmt.Errorf("%s: withdrew %d of %s:\n%w",
			input.Name, input.RowCount-remainingCount, common.FormatCount(input.RowCount, "row"), errors.Join(errs...))
	}
	result := withdrawalResult{RowCount: input.RowCount, UnenrolledCount: len(outcome.unenrolledLines)}
	result.UnenrolledLines = append([]int{}, outcome.unenrolledLines[:min(result.UnenrolledCount, common.MaxListedConflictCount)]...)
	return app.PrintResult(result, func(writer io.Writer) {
		fmt.Fprintf(writer, "Rows withdrawn:\t%d\nOf those, not enrolled by %s:\t%d\n",
			result.RowCount, cmp.Or(hospital, "any hospital"), result.UnenrolledCount)
	})
}

func splitRowsByShard(ctx context.Context, session *common.Session, input *common.TokenInput) ([][]tokenfile.Row, error) {
	layout, err := session.GetLayout(ctx, &pomonav1.GetLayoutRequest{})
	if err != nil {
		return nil, err
	}
	rowsByShard := make([][]tokenfile.Row, layout.GetShardCount())
	err = input.ProcessBatches(ctx, common.ResolveBatchLength, func(_ context.Context, rows []tokenfile.Row) error {
		for _, row := range rows {
			shard := row.Token.GetDigest().GetShard(len(rowsByShard))
			rowsByShard[shard] = append(rowsByShard[shard], row)
		}
		return nil
	})
	return rowsByShard, err
}

// withdrawShards calls all shards concurrently, so that none delays another. The result's lines are in ascending order.
func withdrawShards(
	ctx context.Context, session *common.Session, layout *pomonav1.GetLayoutResponse, rowsByShard [][]tokenfile.Row, skipsUnenrolled bool,
) (total withdrawalOutcome) {
	outcomes := make([]withdrawalOutcome, len(rowsByShard))
	var running sync.WaitGroup
	for shard, rows := range rowsByShard {
		running.Go(func() { outcomes[shard] = withdrawShardRows(ctx, session, layout, rows, skipsUnenrolled) })
	}
	running.Wait()
	for _, outcome := range outcomes {
		total.unenrolledLines = append(total.unenrolledLines, outcome.unenrolledLines...)
		total.failedLines = append(total.failedLines, outcome.failedLines...)
		total.err = cmp.Or(total.err, outcome.err)
	}
	slices.Sort(total.unenrolledLines)
	slices.Sort(total.failedLines)
	return total
}

// withdrawShardRows stops if ResolvePatients fails, which needs only the shard of rows. It continues if
// WithdrawPatients fails, which also needs the shard of each merged duplicate's kept token.
func withdrawShardRows(
	ctx context.Context, session *common.Session, layout *pomonav1.GetLayoutResponse, rows []tokenfile.Row, skipsUnenrolled bool,
) (outcome withdrawalOutcome) {
	recordFailure := func(failedRows []tokenfile.Row, err error) {
		outcome.failedLines = append(outcome.failedLines, common.ConvertAll(failedRows, func(row tokenfile.Row) int { return row.Line })...)
		outcome.err = cmp.Or(outcome.err, err)
	}
	for start := 0; start < len(rows); start += common.ResolveBatchLength {
		batch := rows[start:min(start+common.ResolveBatchLength, len(rows))]
		if skipsUnenrolled {
			// Indexes could wait for the archive, and a withdrawal must take effect during its outage.
			response, err := session.ResolvePatients(ctx, &pomonav1.ResolvePatientsRequest{
				Tokens: common.JoinRowTokens(batch), OmitsIndexes: layout.ClusterVersion >= clusterversion.Fifth,
			})
			if err != nil {
				recordFailure(rows[start:], err)
				break
			}
			if batch = outcome.removeUnenrolled(batch, response.GetUnknownPositions()); len(batch) == 0 {
				continue
			}
		}
		response, err := session.WithdrawPatients(ctx, &pomonav1.WithdrawPatientsRequest{Tokens: common.JoinRowTokens(batch)})
		if err != nil {
			recordFailure(batch, err)
		} else if !skipsUnenrolled {
			outcome.removeUnenrolled(batch, response.GetUnknownPositions())
		}
	}
	return outcome
}

// removeUnenrolled records the lines of the rows at unknownPositions, which are in ascending order, and returns the other rows.
func (outcome *withdrawalOutcome) removeUnenrolled(rows []tokenfile.Row, unknownPositions []uint32) (enrolledRows []tokenfile.Row) {
	for position, row := range rows {
		if _, isUnknown := slices.BinarySearch(unknownPositions, uint32(position)); isUnknown {
			outcome.unenrolledLines = append(outcome.unenrolledLines, row.Line)
		} else {
			enrolledRows = append(enrolledRows, row)
		}
	}
	return enrolledRows
}

// formatLines lists all of lines, which are in ascending order, with consecutive ones as a range.
func formatLines(lines []int) string {
	var ranges []string
	for start, end := 0, 1; start < len(lines); start, end = end, end+1 {
		for end < len(lines) && lines[end] == lines[end-1]+1 {
			end++
		}
		formatted := strconv.Itoa(lines[start])
		if end-start > 1 {
			formatted += "-" + strconv.Itoa(lines[end-1])
		}
		ranges = append(ranges, formatted)
	}
	return fmt.Sprintf("lines %v", ranges)
}
