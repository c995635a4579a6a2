package researcher

import (
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/pomona-consortium/pomona/internal/study/statistics"
)

// This file has results with one row for each value, which is the form of a CSV file and of a data frame.

// maxGroupColumnCount is how many groups a text table has side by side.
const maxGroupColumnCount = 4

// resultKey identifies a value. Attribute and Group are empty for all patients.
type resultKey struct {
	Statistic string `json:"statistic"`
	Function  string `json:"function"`
	Attribute string `json:"attribute"`
	Group     string `json:"group"`
	Figure    string `json:"figure"`
	Item      string `json:"item"`
	OtherItem string `json:"other_item"`
}

func newResultKey(result statistics.Result) resultKey {
	return resultKey{result.Statistic, result.Function, result.Attribute, result.Group, result.Name, result.Item, result.OtherItem}
}

type resultRow struct {
	resultKey
	estimateResult
}

func newResultRow(result statistics.Result) resultRow {
	return resultRow{newResultKey(result), estimateResult{Value: result.Value, Lower: result.Lower, Upper: &result.Upper}}
}

func writeResultsCSV(output io.Writer, rows []resultRow) error {
	records := [][]string{{"statistic", "function", "attribute", "group", "figure", "item", "other_item", "value", "lower", "upper"}}
	for _, row := range rows {
		var record []string
		for _, text := range []string{row.Statistic, row.Function, row.Attribute, row.Group, row.Figure, row.Item, row.OtherItem} {
			record = append(record, escapeFormula(text))
		}
		upper := "inf"
		if row.Upper != nil {
			upper = fmt.Sprint(*row.Upper)
		}
		records = append(records, append(record, fmt.Sprint(row.Value), fmt.Sprint(row.Lower), upper))
	}
	return csv.NewWriter(output).WriteAll(records)
}

// escapeFormula keeps a spreadsheet from evaluating a researcher's text.
func escapeFormula(text string) string {
	if _, err := strconv.ParseFloat(text, 64); err != nil && strings.IndexAny(strings.TrimSpace(text), "=+-@") == 0 {
		return "'" + text
	}
	return text
}

// splitRuns returns the runs of consecutive elements that have the same key.
func splitRuns[Element any](elements []Element, getKey func(Element) string) (runs [][]Element) {
	start := 0
	for index := range elements {
		if index+1 == len(elements) || getKey(elements[index+1]) != getKey(elements[start]) {
			runs, start = append(runs, elements[start:index+1]), index+1
		}
	}
	return runs
}

func (key resultKey) formatGroup() string {
	if key.Attribute == "" {
		return "all patients"
	}
	return key.Attribute + " = " + key.Group
}

// printStatisticTables prints each statistic with a line for each figure, and a column for each group. Every group of a
// statistic has the same figures.
func printStatisticTables(writer io.Writer, rows []resultRow) {
	for _, statisticRows := range splitRuns(rows, func(row resultRow) string { return row.Statistic }) {
		fmt.Fprintf(writer, "\n%s\n", statisticRows[0].Statistic)
		for groups := range slices.Chunk(splitRuns(statisticRows, resultRow.formatGroup), maxGroupColumnCount) {
			if statisticRows[len(statisticRows)-1].Attribute != "" {
				for _, groupRows := range groups {
					fmt.Fprint(writer, "\t", groupRows[0].formatGroup())
				}
				fmt.Fprintln(writer)
			}
			for index, row := range groups[0] {
				fmt.Fprint(writer, "  ", strings.TrimSpace(row.Figure+" "+strings.TrimSuffix(row.Item+", "+row.OtherItem, ", ")))
				for _, groupRows := range groups {
					fmt.Fprint(writer, "\t", groupRows[index].formatBrackets())
				}
				fmt.Fprintln(writer)
			}
		}
	}
}
