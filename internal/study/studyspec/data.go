package studyspec

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/dataframe"
	"github.com/pomona-consortium/pomona/internal/study/statistics"
)

// This file has what a hospital reviews: a study's description, and the data that it reads.
//
// data.columns of a valid specification has every column that the study can read, so an approval needs no other list.

// Limits of a study's description and data.
const (
	MaxDescriptionBytes = 4096
	MaxColumnCount      = 4096
	// MaxExpressionCount bounds the agent's memory for each patient, and MaxOperationCount its time for each row.
	MaxExpressionCount = 1024
	MaxOperationCount  = 8192
)

// listNamedColumns returns the columns that the study's expressions read, in ascending order.
func listNamedColumns(spec *pomonav1.StudySpec) (names []string, err error) {
	var expressionCount, operationCount int
	addNames := func(source string) error {
		expression, err := dataframe.ParseExpression(source)
		if err != nil {
			return err
		}
		names, expressionCount, operationCount = append(names, expression.ListColumns()...), expressionCount+1, operationCount+expression.OperationCount
		if expressionCount > MaxExpressionCount || operationCount > MaxOperationCount {
			return fmt.Errorf("the study has more than %d expressions, or more than %d operators and operands in them: split it",
				MaxExpressionCount, MaxOperationCount)
		}
		return nil
	}
	if where := spec.GetData().GetWhere(); where != "" {
		if err := addNames(where); err != nil {
			return nil, fmt.Errorf("data.where: %w", err)
		}
	}
	for index, settings := range spec.GetStatistics() {
		for _, source := range statistics.ListExpressions(settings) {
			if err := addNames(source); err != nil {
				return nil, &statistics.SettingError{Index: index, Cause: err}
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// EstimateExpressionCost sums [dataframe.Expression.EstimateCost] over data.where and the statistics.
func (spec *Spec) EstimateExpressionCost() (cost int) {
	sources := []string{spec.GetData().GetWhere()}
	for _, settings := range spec.GetStatistics() {
		sources = append(sources, statistics.ListExpressions(settings)...)
	}
	for _, source := range sources {
		// Only an empty where is invalid.
		if expression, err := dataframe.ParseExpression(source); err == nil {
			cost += expression.EstimateCost()
		}
	}
	return cost
}

// applyDataDefaults requires spec.Data.
func applyDataDefaults(spec *pomonav1.StudySpec) {
	data := spec.Data
	if len(data.Columns) == 0 && len(spec.Statistics) > 0 {
		// Parse reports an invalid expression.
		data.Columns, _ = listNamedColumns(spec)
	}
	data.Table = strings.ToLower(data.Table)
	for index, name := range data.Columns {
		data.Columns[index] = strings.ToLower(name)
	}
	slices.Sort(data.Columns)
}

func (spec *Spec) validateData() error {
	data := spec.GetData()
	if data == nil {
		return nil
	}
	if count := len(data.Columns); count > MaxColumnCount || count == 0 && !spec.IsStatistics() {
		return fmt.Errorf("data.columns has %d names, expected 1 to %d", count, MaxColumnCount)
	}
	for index, name := range data.Columns {
		if err := dataframe.ValidateName("a name in data.columns", name); err != nil {
			return err
		}
		if index > 0 && name <= data.Columns[index-1] {
			return fmt.Errorf("data.columns has %q twice or out of order", name)
		}
	}
	namedColumns, err := listNamedColumns(spec.StudySpec)
	for _, name := range namedColumns {
		if _, found := slices.BinarySearch(data.Columns, name); !found {
			return fmt.Errorf("data.columns lacks %q, which an expression reads", name)
		}
	}
	return cmp.Or(err, dataframe.ValidateName("data.table", data.Table), checkKnownFields("data", data))
}

func validateDescription(description string) error {
	if len(description) > MaxDescriptionBytes {
		return fmt.Errorf("description has %d bytes, expected at most %d", len(description), MaxDescriptionBytes)
	}
	if dataframe.HasControlCharacter(description) {
		return errors.New("description has a control character, expected printable text and line ends")
	}
	return nil
}
