package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// FormatFigure formats a figure, which is nil if it has no samples.
func FormatFigure(format string, value *float64) string {
	if value == nil {
		return "n/a"
	}
	return fmt.Sprintf(format, *value)
}

func formatFigures(format string, values []*float64) string {
	var texts []string
	for _, value := range values {
		texts = append(texts, FormatFigure(format, value))
	}
	return strings.Join(texts, ", ")
}

// WriteSummary writes the report for a person, with the lists first and the figures and the verdict last.
func (report *Report) WriteSummary(writer io.Writer) error {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	for _, name := range slices.Sorted(maps.Keys(report.RequestErrorCounts)) {
		fmt.Fprintf(table, "failed requests\t%d %s\n", report.RequestErrorCounts[name], name)
	}
	for _, section := range []struct {
		label string
		lines []string
	}{
		{"omitted", report.Omissions}, {"late round", report.LateRounds},
		{"VIOLATION", report.Violations}, {"UNMET", report.UnmetCriteria},
	} {
		for _, line := range section.lines {
			fmt.Fprintf(table, "%s\t%s\n", section.label, line)
		}
	}
	var processTimes []string
	for _, name := range slices.Sorted(maps.Keys(report.ProcessCPUSeconds)) {
		processTimes = append(processTimes, fmt.Sprintf("%s %.1f", name, report.ProcessCPUSeconds[name]))
	}
	fmt.Fprintf(table, "CPU s by process\t%s\n", strings.Join(processTimes, ", "))
	fmt.Fprintf(table, "rounds\t%d scheduled, %d required, %d released\n",
		report.ScheduledRoundCount, report.RequiredRoundCount, report.ReleasedRoundCount)
	fmt.Fprintf(table, "releases\tlongest interval without one %s, fewest of a study %d\n",
		FormatFigure("%.1f s", report.MaxReleaseGapSeconds), report.MinStudyReleaseCount)
	fmt.Fprintf(table, "on time\t%s\n", FormatFigure("%.4f", report.OnTimeFraction))
	fmt.Fprintf(table, "admitted\t%s\n", FormatFigure("%.4f", report.AdmissionFraction))
	fmt.Fprintf(table, "round time\tp50 %s, p99 %s, with %s survivors; %d ready clients omitted in all\n",
		FormatFigure("%.2f s", report.P50RoundSeconds), FormatFigure("%.2f s", report.P99RoundSeconds),
		FormatFigure("%.2f", report.SurvivorsPerRound), report.OmittedClientCount)
	fmt.Fprintf(table, "overhead\tp50 %s, p99 %s\n",
		FormatFigure("%.3f s", report.P50OverheadSeconds), FormatFigure("%.3f s", report.P99OverheadSeconds))
	fmt.Fprintf(table, "direct transactions\t%d, p99 %s\n",
		report.TransactionCount, FormatFigure("%.1f ms", report.DirectP99Millis))
	fmt.Fprintf(table, "budget reads\t%d, p99 %s\n",
		report.BudgetReadCount, FormatFigure("%.1f ms", report.BudgetReadP99Millis))
	fmt.Fprintf(table, "joins\tp99 %s\n", FormatFigure("%.3f s", report.JoinP99Seconds))
	fmt.Fprintf(table, "replays\t%d\n", report.ReplayCount)
	if len(report.FaultOnTimeFractions) > 0 {
		fmt.Fprintf(table, "on time in fault windows\t%s\n", formatFigures("%.3f", report.FaultOnTimeFractions))
		fmt.Fprintf(table, "longest gaps in fault windows\treleases %s; transactions %s\n",
			formatFigures("%.1f s", report.FaultReleaseGapsSeconds), formatFigures("%.1f s", report.FaultTransactionGapsSeconds))
		fmt.Fprintf(table, "overhead in fault windows\tp99 %s, %d rounds interrupted\n",
			FormatFigure("%.3f s", report.FaultP99OverheadSeconds), report.InterruptedRoundCount)
	}
	fmt.Fprintf(table, "longest orphan reservation\t%.1f s\n", report.MaxOrphanSeconds)
	fmt.Fprintf(table, "service CPU\t%s a round, %s patients a second\n",
		FormatFigure("%.3f s", report.ServiceCPUSecondsPerRound), FormatFigure("%.0f", report.PatientsPerServiceCPUSecond))
	var roleTimes []string
	for _, role := range slices.Sorted(maps.Keys(report.RoleCPUSecondsPerRound)) {
		roleTimes = append(roleTimes, fmt.Sprintf("%s %.3f", role, report.RoleCPUSecondsPerRound[role]))
	}
	fmt.Fprintf(table, "CPU s a round by role\t%s\n", strings.Join(roleTimes, ", "))
	fmt.Fprintf(table, "ledger CPU\t%s a transaction\n", FormatFigure("%.2f ms", report.LedgerCPUMillisPerTransaction))
	for _, count := range []struct {
		label           string
		total, perRound *float64
	}{
		{"peer messages", report.PeerMessageCount, report.PeerMessagesPerRound},
		{"syncs", report.SyncCount, report.SyncsPerRound},
		{"log entries", report.LogEntryCount, report.LogEntriesPerRound},
	} {
		fmt.Fprintf(table, "%s\t%s, %s a round\n", count.label, FormatFigure("%.0f", count.total), FormatFigure("%.1f", count.perRound))
	}
	fmt.Fprintf(table, "disk writes\t%s a round\n", FormatFigure("%.0f bytes", report.DiskBytesPerRound))
	fmt.Fprintf(table, "service memory, disk writes\t%d MiB, %d MiB\n",
		report.PeakServiceMemoryBytes>>20, report.DiskBytesWritten>>20)
	if report.Soak != nil {
		memory, disk := report.Soak.MemoryBytes, report.Soak.DiskBytes
		fmt.Fprintf(table, "mean use by third\tmemory %d, %d, %d MiB; disk %d, %d, %d MiB\n",
			memory[0]>>20, memory[1]>>20, memory[2]>>20, disk[0]>>20, disk[1]>>20, disk[2]>>20)
	}
	fmt.Fprintf(table, "WAN traffic\t%s a round; uploads %s, models %s\n",
		FormatFigure("%.0f bytes", report.WANBytesPerRound),
		FormatFigure("%.0f", report.WANUploadBytesPerRound), FormatFigure("%.0f", report.WANModelBytesPerRound))
	if report.RelayCPUSeconds > 0 {
		fmt.Fprintf(table, "relays\t%.1f CPU s\n", report.RelayCPUSeconds)
	}
	fmt.Fprintf(table, "generator\t%.1f CPU s, p99 lag %.1f ms\n",
		report.GeneratorCPUSeconds, report.SchedulingLagP99Millis)
	fmt.Fprintf(table, "steal time\t%.1f s, %s of the machine\n", report.StealSeconds, FormatFigure("%.3f", report.StealFraction))
	for _, rule := range slices.Sorted(maps.Keys(report.UncheckedCounts)) {
		fmt.Fprintf(table, "unchecked\t%d %s\n", report.UncheckedCounts[rule], rule)
	}
	if report.Passed {
		fmt.Fprintln(table, "PASSED")
	} else {
		fmt.Fprintf(table, "FAILED: %d violations, %d unmet criteria\n", report.ViolationCount, len(report.UnmetCriteria))
	}
	return table.Flush()
}
