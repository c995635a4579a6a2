package breakdown

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// minListedRate is the fewest calls a second of a method that is printed.
const minListedRate = 0.5

type tableWriter struct{ strings.Builder }

// writeRow gives each float64 three significant digits, or all digits before the point.
func (writer *tableWriter) writeRow(cells ...any) {
	for _, cell := range cells {
		if value, isFloat := cell.(float64); isFloat {
			rounded, _ := strconv.ParseFloat(fmt.Sprintf("%.3g", value), 64)
			if cell = fmt.Sprintf("%.0f", value); value < 100 {
				cell = strings.TrimSuffix(strings.TrimRight(fmt.Sprintf("%.3f", rounded), "0"), ".")
			}
		}
		fmt.Fprintf(writer, "| %v ", cell)
	}
	writer.WriteString("|\n")
}

func (writer *tableWriter) writeHeader(columns ...string) {
	fmt.Fprintf(writer, "\n| %s |\n%s|\n", strings.Join(columns, " | "), strings.Repeat("| --- ", len(columns)))
}

func (writer *tableWriter) writePhases(title string, phases []Phase) {
	writer.writeHeader(title, "Half", "90%", "The last", "Most often last")
	for _, phase := range phases {
		writer.writeRow(phase.Name, phase.Times[0], phase.Times[1], phase.Times[2], phase.LastMembers)
	}
}

// writeUsages prints each role's mean, and then its member with the highest getLoad.
func (writer *tableWriter) writeUsages(title string, columns []string, usages []Usage, getLoad func(map[string]float64) float64) {
	writer.writeHeader(slices.Concat([]string{title, "Count"}, columns)...)
	usagesByRole := map[string][]Usage{}
	for _, usage := range usages {
		usagesByRole[usage.Role] = append(usagesByRole[usage.Role], usage)
	}
	for _, role := range slices.Sorted(maps.Keys(usagesByRole)) {
		members := usagesByRole[role]
		busiest := slices.MaxFunc(members, func(a, b Usage) int { return cmp.Compare(getLoad(a.Figures), getLoad(b.Figures)) })
		meanRow, busiestRow := []any{role, len(members)}, []any{"The busiest: " + busiest.Name, ""}
		for _, column := range columns {
			meanRow = append(meanRow, describeValues("", members, func(usage Usage) float64 { return usage.Figures[column] }).Mean)
			busiestRow = append(busiestRow, busiest.Figures[column])
		}
		if writer.writeRow(meanRow...); len(members) > 1 {
			writer.writeRow(busiestRow...)
		}
	}
}

// WriteMarkdown prints the tables.
func (built *Breakdown) WriteMarkdown(output io.Writer) error {
	var writer tableWriter
	for _, group := range built.Groups {
		fmt.Fprintf(&writer, "## %d rounds of %s\n", group.Durations[0].Count, group.Name)
		writer.writeHeader("Duration, s", "p50", "p99")
		for _, duration := range group.Durations {
			writer.writeRow(duration.Name, duration.P50, duration.P99)
		}
		writer.writePhases("Finished, s after the start (median round)", group.Phases)
		writer.writeHeader("The first 90% of the clients", "Mean, s", "% of the round")
		for _, step := range group.ClientSteps {
			writer.writeRow(step.Name, step.Mean, 100*step.Mean/group.Durations[0].Mean)
		}
		writer.WriteString("\n")
	}
	writer.WriteString("## The service\n")
	writer.writePhases("Answered, s after the call (mean round)", built.FanOuts)
	writer.writeHeader("At the caller", "Count", "p50, ms", "p99, ms")
	for _, request := range built.Requests {
		writer.writeRow(request.Name, request.Count, 1000*request.P50, 1000*request.P99)
	}
	writer.writeHeader("At the server", "Calls a second", "Mean, ms", "p99 is at most, ms")
	for _, method := range built.Methods {
		var bound any = 1000 * method.P99Bound
		if method.P99Bound == 0 {
			bound = "unbounded"
		}
		if method.Rate >= minListedRate {
			writer.writeRow(method.Name, method.Rate, 1000*method.Mean, bound)
		}
	}
	writer.writeUsages("Machines", machineColumns, built.Machines, func(figures map[string]float64) float64 { return -figures["Idle %"] })
	writer.writeUsages("Processes", processColumns, built.Processes, func(figures map[string]float64) float64 {
		return figures["User cores"] + figures["Kernel cores"]
	})
	_, err := io.WriteString(output, writer.String())
	return err
}
