package report

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/population"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// timelineRow describes the work that was scheduled in one interval.
type timelineRow struct {
	rounds                                  onTimeCount
	overheads, transactionTimes, readTimes  []float64
	failedTransactionCount, failedReadCount int
}

// WriteTimeline writes one row for each interval of the run, inside fault windows too. It shows when a run's tail arose.
func WriteTimeline(writer io.Writer, definition *workload.Workload, record *history.History, interval time.Duration) error {
	rows := make([]timelineRow, (definition.Duration.ToDuration()+interval-1)/interval)
	getRow := func(instant time.Duration) *timelineRow { return &rows[min(int(instant/interval), len(rows)-1)] }
	for _, round := range ListRounds(definition, record, population.ListModels(definition)) {
		row := getRow(round.Start)
		if row.rounds.addRound(round); round.ReadableTime != 0 {
			row.overheads = append(row.overheads, round.Overhead.Seconds())
		}
	}
	for index := range record.Transactions {
		transaction := &record.Transactions[index]
		if row := getRow(transaction.ScheduledTime); transaction.IsDecidedForOwner() {
			row.transactionTimes = append(row.transactionTimes, convertToMillis(transaction.FinishTime-transaction.ScheduledTime))
		} else if !transaction.IsAbandoned {
			row.failedTransactionCount++
		}
	}
	for _, read := range record.Reads {
		row := getRow(read.BeginTime)
		row.readTimes = append(row.readTimes, convertToMillis(read.EndTime-read.BeginTime))
	}
	for _, beginTime := range record.FailedReadTimes {
		getRow(beginTime).failedReadCount++
	}
	formatQuantiles := func(format string, values []float64) string {
		return FormatFigure(format, ComputeQuantile(values, 0.5)) + "\t" + FormatFigure(format, ComputeQuantile(values, 0.99))
	}
	table := tabwriter.NewWriter(writer, 0, 0, 1, ' ', 0)
	fmt.Fprintln(table, "\t\toverhead, s\t\ttransactions, ms\t\t\treads, ms")
	fmt.Fprintln(table, "start, s\tlate rounds\tp50\tp99\tp50\tp99\tfailed\tp50\tp99\tfailed")
	for index, row := range rows {
		fmt.Fprintf(table, "%g\t%d of %d\t%s\t%s\t%d\t%s\t%d\n", (time.Duration(index) * interval).Seconds(),
			row.rounds.required-row.rounds.onTime, row.rounds.required, formatQuantiles("%.2f", row.overheads),
			formatQuantiles("%.0f", row.transactionTimes), row.failedTransactionCount, formatQuantiles("%.0f", row.readTimes), row.failedReadCount)
	}
	return table.Flush()
}
