package statistics

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/text/unicode/norm"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/dataframe"
)

// selectedRows are the rows that one statistic reads. Its errors depend only on the columns' names and types.
type selectedRows struct {
	frame *dataframe.Frame
	// patientOfRow is -1 for a row that is not selected.
	patientOfRow []int32
	patientCount int
}

// selectWhere returns the rows for which the condition is true. An empty one selects all.
func (rows *selectedRows) selectWhere(condition string) (*selectedRows, error) {
	if condition == "" {
		return rows, nil
	}
	values, err := rows.evaluateCondition("where", condition)
	if err != nil {
		return nil, err
	}
	selected := &selectedRows{rows.frame, slices.Clone(rows.patientOfRow), rows.patientCount}
	for row, value := range values {
		if value != 1 {
			selected.patientOfRow[row] = -1
		}
	}
	return selected, nil
}

// sortByPatient returns a copy with only the selected rows, in which each patient's are adjacent and keep their order. Every
// later pass then reads and writes memory in order.
func (rows *selectedRows) sortByPatient() *selectedRows {
	nextPositions := make([]int32, rows.patientCount+1)
	for _, patient := range rows.patientOfRow {
		if patient >= 0 {
			nextPositions[patient+1]++
		}
	}
	for patient := range rows.patientCount {
		nextPositions[patient+1] += nextPositions[patient]
	}
	rowCount := int(nextPositions[rows.patientCount])
	sorted := &selectedRows{&dataframe.Frame{RowCount: rowCount, Columns: map[string]*dataframe.Column{}}, make([]int32, rowCount), rows.patientCount}
	sourceRows := make([]int32, rowCount)
	for row, patient := range rows.patientOfRow {
		if patient >= 0 {
			sourceRows[nextPositions[patient]], sorted.patientOfRow[nextPositions[patient]] = int32(row), patient
			nextPositions[patient]++
		}
	}
	var workers sync.WaitGroup
	for name, source := range rows.frame.Columns {
		column := &dataframe.Column{Type: source.Type, Texts: source.Texts}
		sorted.frame.Columns[name] = column
		workers.Go(func() {
			column.Values = make([]float64, rowCount)
			for position, row := range sourceRows {
				column.Values[position] = source.Values[row]
			}
		})
	}
	workers.Wait()
	return sorted
}

func (rows *selectedRows) evaluateCondition(key, source string) (values []float64, err error) {
	expression, err := dataframe.ParseExpression(source)
	if err == nil {
		values, err = rows.frame.EvaluateCondition(expression)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", key, err)
	}
	return values, nil
}

// evaluateColumn returns the value of an expression in each row, which must have one of the types.
func (rows *selectedRows) evaluateColumn(source string, types ...dataframe.Type) (*dataframe.Column, error) {
	expression, err := dataframe.ParseExpression(source)
	if err != nil {
		return nil, err
	}
	column, err := rows.frame.Evaluate(expression)
	if err == nil && !slices.Contains(types, column.Type) {
		return nil, fmt.Errorf("%.200q has type %s, expected one of %v", source, column.Type, types)
	}
	return column, err
}

var numericTypes = []dataframe.Type{dataframe.Number, dataframe.Boolean}

// aggregateColumn returns one value for each patient. acceptsText allows a Text result, which only some aggregates have.
func (rows *selectedRows) aggregateColumn(source string, aggregate pomonav1.PatientAggregate, acceptsText bool) (*dataframe.Column, error) {
	types := numericTypes
	if aggregate == countAggregate {
		types = dataframe.Types
	} else if acceptsText && (aggregate == firstAggregate || aggregate == lastAggregate) {
		types = append(slices.Clone(types), dataframe.Text)
	}
	column, err := rows.evaluateColumn(source, types...)
	if err != nil {
		return nil, err
	}
	result := &dataframe.Column{Type: dataframe.Number, Values: rows.aggregateValues(column.Values, aggregate)}
	if column.Type == dataframe.Text && aggregate != countAggregate {
		result.Type, result.Texts = column.Type, column.Texts
	}
	return result, nil
}

// aggregateValues needs the order of sortByPatient, and skips missing values. A patient who has no other gets a missing value,
// or a count of 0. A patient without a selected row always gets a missing value.
func (rows *selectedRows) aggregateValues(values []float64, aggregate pomonav1.PatientAggregate) []float64 {
	results := slices.Repeat([]float64{dataframe.Missing}, rows.patientCount)
	var result, valueCount float64
	previousPatient := int32(-1)
	for row, patient := range rows.patientOfRow {
		value := values[row]
		if patient < 0 || math.IsNaN(value) && aggregate != countAggregate {
			continue
		}
		if aggregate == countAggregate {
			value = dataframe.ConvertBoolean(!math.IsNaN(value))
		}
		switch valueCount++; {
		case patient != previousPatient:
			previousPatient, result, valueCount = patient, value, 1
		case aggregate == lastAggregate:
			result = value
		case aggregate == minAggregate:
			result = min(result, value)
		case aggregate == maxAggregate:
			result = max(result, value)
		case aggregate != firstAggregate:
			result += value
		}
		if results[patient] = result; aggregate == meanAggregate {
			results[patient] /= valueCount
		}
	}
	return results
}

// findLabelIndexes returns the index in labels of each of column's values, as [dataframe.Column.FindIndexes] does.
func findLabelIndexes(source string, column *dataframe.Column, labels []string) ([]float64, error) {
	list := &dataframe.Column{Type: column.Type}
	for index, label := range labels {
		value, err := float64(index), error(nil)
		switch {
		case column.Type == dataframe.Text:
			// A table's text is in this form.
			list.Texts = append(list.Texts, norm.NFC.String(label))
		case strings.EqualFold(label, "true") || strings.EqualFold(label, "false"):
			value = dataframe.ConvertBoolean(strings.EqualFold(label, "true"))
		default:
			value, err = strconv.ParseFloat(label, 64)
		}
		if err != nil || slices.Contains(list.Values, value) {
			return nil, fmt.Errorf("%.200q is not text, and its declared value is %q, expected a distinct number, true or false", source, label)
		}
		list.Values = append(list.Values, value)
	}
	return column.FindIndexes(list), nil
}

// assignGroups returns each patient's block in the partition of attribute, by the first selected row that has a value.
func (rows *selectedRows) assignGroups(attribute *pomonav1.GroupAttribute) ([]uint8, error) {
	blockIndexes := make([]uint8, rows.patientCount)
	if attribute == nil {
		return blockIndexes, nil
	}
	column, err := rows.aggregateColumn(attribute.Attribute, firstAggregate, true)
	var indexes []float64
	if err == nil {
		indexes, err = findLabelIndexes(attribute.Attribute, column, attribute.Values)
	}
	if err != nil {
		return nil, fmt.Errorf("group_by: %w", err)
	}
	for patient, index := range indexes {
		if blockIndexes[patient] = uint8(len(attribute.Values)); !math.IsNaN(index) {
			blockIndexes[patient] = uint8(index)
		}
	}
	return blockIndexes, nil
}

// encodeValues returns the code of each value, or missingCode.
func encodeValues(values []float64, encode func(value float64) int32) []int32 {
	codes := make([]int32, len(values))
	for patient, value := range values {
		if codes[patient] = missingCode; !math.IsNaN(value) {
			codes[patient] = encode(value)
		}
	}
	return codes
}

// encodeColumn is encodeValues for the patients' values of a statistic's only column, which must be numeric.
func (rows *selectedRows) encodeColumn(settings *pomonav1.Statistic, encode func(value float64) int32) ([]int32, error) {
	column, err := rows.aggregateColumn(settings.Columns[0].Expression, settings.PerPatient, false)
	if err != nil {
		return nil, err
	}
	return encodeValues(column.Values, encode), nil
}

func clampToBounds(value float64, column *pomonav1.StatisticColumn) float64 {
	return min(max(value, column.Lower), column.Upper)
}
