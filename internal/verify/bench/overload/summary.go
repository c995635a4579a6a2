package overload

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/pomona-consortium/pomona/internal/verify/bench/report"
)

// WriteSummary writes the report for a person, with the figures and the verdict last.
func (result *Report) WriteSummary(writer io.Writer) error {
	const maxLateRoundCount = 10
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	lateRounds := result.Bystanders.LateRounds
	for _, line := range lateRounds[:min(len(lateRounds), maxLateRoundCount)] {
		fmt.Fprintf(table, "late round\t%s\n", line)
	}
	for _, line := range result.Violations {
		fmt.Fprintf(table, "VIOLATION\t%s\n", line)
	}
	fmt.Fprintf(table, "failed operations\t%v\n", result.OperationErrorCounts)
	fmt.Fprintf(table, "bystanders' failed requests\t%v\n\n", result.Bystanders.RequestErrorCounts)

	fmt.Fprintln(table, "step\toffered/s\tgoodput/s\tp99 ms\tbystanders on time\ttheir p99 ms\tmemory MiB\tledger CPU")
	for _, step := range result.Steps {
		fmt.Fprintf(table, "%s\t%.1f\t%.1f\t%s\t%s\t%s\t%d\t%s\n", step.Kind, step.OfferedPerSecond, step.GoodputPerSecond,
			report.FormatFigure("%.0f", step.P99Millis), report.FormatFigure("%.3f", step.BystanderOnTimeFraction),
			report.FormatFigure("%.0f", step.BystanderDirectP99Millis), step.PeakServiceMemoryBytes>>20,
			report.FormatFigure("%.2f", step.LedgerCPURate))
	}
	fmt.Fprintf(table, "\njob\t%s, %d ledger cores, steps of %v\n",
		result.Job, result.LedgerCoreCount, result.StepDuration)
	if !result.isBatch() {
		fmt.Fprintf(table, "goodput fractions\t%.2f of %.1f a second\n", result.GoodputFractions, result.CapacityPerSecond)
		fmt.Fprintf(table, "memory ratio\t%s\n", report.FormatFigure("%.2f", result.MemoryRatio))
		fmt.Fprintf(table, "recovery\t%s\n", report.FormatFigure("%.1f s", result.RecoverySeconds))
	}
	fmt.Fprintf(table, "bystanders admitted\t%s\n", report.FormatFigure("%.4f", result.Bystanders.AdmissionFraction))
	fmt.Fprintf(table, "longest orphan reservation\t%.1f s\n", result.MaxOrphanSeconds)
	for _, line := range result.UnmetCriteria {
		fmt.Fprintf(table, "UNMET\t%s\n", line)
	}
	if result.Passed {
		fmt.Fprintln(table, "PASSED")
	} else {
		fmt.Fprintf(table, "FAILED: %d violations, %d unmet criteria\n", len(result.Violations), len(result.UnmetCriteria))
	}
	return table.Flush()
}
