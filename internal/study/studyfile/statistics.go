package studyfile

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/statistics"
)

// statisticFile has the keys of one [[statistics]] that a Statistic stores by column.
type statisticFile struct {
	*pomonav1.Statistic
	columns         []string
	bounds          boundsList
	centers, scales []float64
}

// boundsList is written as [0, 30] for one column, and as [[0, 30], [0, 1]] for any number.
type boundsList [][]float64

// labelList is an array of strings, numbers or booleans, each as text.
type labelList []string

// singleColumn is the key column, which is a list of at most one.
type singleColumn []string

func (statistic *statisticFile) bindKeys() []binding {
	targetsByKey := map[string]any{
		"function": &statistic.Function, "name": &statistic.Name, "where": &statistic.Where, "group_by": &statistic.GroupBy,
		"weight": &statistic.Weight, "column": (*singleColumn)(&statistic.columns), "columns": &statistic.columns,
		"per_patient": &statistic.PerPatient, "bounds": &statistic.bounds, "bins": &statistic.BinEdges,
		"categories": (*labelList)(&statistic.Categories), "quantiles": &statistic.Quantiles, "step": &statistic.Step, "event": &statistic.Event,
		"centers": &statistic.centers, "scales": &statistic.scales, "max_norm": &statistic.MaxNorm,
	}
	var bindings []binding
	for _, key := range statistics.ListKeys(statistic.Function) {
		bindings = append(bindings, binding{key, targetsByKey[key], nonzero})
	}
	return bindings
}

// parseStatistics reads the value of the key statistics.
func (file *File) parseStatistics(value any) error {
	elements, _ := value.([]any)
	if len(elements) == 0 {
		return fmt.Errorf("line %d: expected a table [[statistics]], with two pairs of brackets, for each statistic", file.linesByKey[statisticsKey])
	}
	for index, element := range elements {
		values, isTable := element.(map[string]any)
		if !isTable {
			return file.newValueError(statisticsKey, element, "tables, each with the header [[statistics]]")
		}
		statistic := &statisticFile{Statistic: &pomonav1.Statistic{}}
		if key, err := statistic.assignValues(values); err != nil {
			return fmt.Errorf("line %d: %w", file.findStatisticLine(index, key), err)
		}
		file.Settings.Statistics = append(file.Settings.Statistics, statistic.Statistic)
	}
	return nil
}

// findStatisticLine returns the line of a statistic's key, or else of the statistic.
func (file *File) findStatisticLine(index int, key string) int {
	path := fmt.Sprintf("%s.%d", statisticsKey, index)
	for _, path := range []string{path + "." + key, path} {
		if line, found := file.linesByKey[path]; found {
			return line
		}
	}
	return file.linesByKey[statisticsKey]
}

// assignValues returns an error with the key that it concerns.
func (statistic *statisticFile) assignValues(values map[string]any) (key string, err error) {
	if _, found := values["function"]; !found {
		return "", fmt.Errorf("the statistic has no function, expected %s", statistics.FunctionNames)
	}
	// The function decides which other keys are valid.
	for _, key := range append([]string{"function"}, slices.Sorted(maps.Keys(values))...) {
		bindings := statistic.bindKeys()
		index := slices.IndexFunc(bindings, func(bound binding) bool { return bound.key == key })
		if index < 0 {
			return key, fmt.Errorf("unknown key %.64q: with function %q, expected one of %s",
				key, statistics.FormatFunction(statistic.Function), strings.Join(statistics.ListKeys(statistic.Function), ", "))
		}
		if expected := bindings[index].assign(values[key]); expected != "" {
			return key, fmt.Errorf("%s is %s, expected %s", key, formatValue(values[key]), expected)
		}
	}
	for _, list := range []struct {
		key    string
		length int
	}{{"bounds", len(statistic.bounds)}, {"centers", len(statistic.centers)}, {"scales", len(statistic.scales)}} {
		if _, found := values[list.key]; found && len(statistic.columns) > 0 && list.length != len(statistic.columns) {
			return list.key, fmt.Errorf("%s has %d elements, expected one for each of the %d columns", list.key, list.length, len(statistic.columns))
		}
	}
	if slices.Contains(statistic.scales, 0) {
		return "scales", fmt.Errorf("scales has 0, expected more than 0")
	}
	for index, expression := range statistic.columns {
		column := &pomonav1.StatisticColumn{Expression: expression}
		if statistic.bounds != nil {
			column.Lower, column.Upper = statistic.bounds[index][0], statistic.bounds[index][1]
		}
		if statistic.centers != nil {
			column.Center = &statistic.centers[index]
		}
		if statistic.scales != nil {
			column.Scale = statistic.scales[index]
		}
		statistic.Columns = append(statistic.Columns, column)
	}
	return "", nil
}

// assignStatisticValue is assignValue for the types that only statistics have.
func assignStatisticValue(target, value any) (expected string) {
	text, isText := value.(string)
	switch target := target.(type) {
	case *pomonav1.StatisticFunction:
		if *target = statistics.ParseFunction(text); *target == 0 {
			return statistics.FunctionNames + ", in quotes"
		}
	case *pomonav1.PatientAggregate:
		if *target = statistics.ParseAggregate(text); *target == 0 {
			return statistics.AggregateNames + ", in quotes"
		}
	case *singleColumn:
		if *target = []string{text}; !isText {
			return "one column's name or an expression, in quotes"
		}
	case *labelList:
		var isValid bool
		if *target, isValid = convertLabels(value); !isValid {
			return `an array such as ["F", "M"] or [1, 2, 3]`
		}
	case *boundsList:
		var pair []float64
		if assignArray(&pair, value) {
			*target = boundsList{pair}
		} else if !assignArray((*[][]float64)(target), value) {
			*target = nil
		}
		if *target == nil || slices.ContainsFunc(*target, func(pair []float64) bool { return len(pair) != 2 }) {
			return "a lower and an upper bound such as [0, 30], or an array of those with several columns"
		}
	default:
		panic(fmt.Sprintf("setting has unsupported type %T", target))
	}
	return ""
}

func convertLabels(value any) (labels []string, isValid bool) {
	elements, isValid := value.([]any)
	for _, element := range elements {
		switch element := element.(type) {
		case string:
			labels = append(labels, element)
		case bool, int64, float64:
			labels = append(labels, formatValue(element))
		default:
			return nil, false
		}
	}
	return labels, isValid
}

// StatisticSettings has one statistic's keys as a study file states them, defaults included.
type StatisticSettings map[string]any

// String returns an inline table of TOML, with the keys in documented order.
func (settings StatisticSettings) String() string {
	var entries []string
	for _, key := range statistics.ListKeys(statistics.ParseFunction(settings["function"].(string))) {
		if value, found := settings[key]; found {
			entries = append(entries, key+" = "+formatInlineValue(value))
		}
	}
	return "{ " + strings.Join(entries, ", ") + " }"
}

func formatInlineValue(value any) string {
	switch value := value.(type) {
	case string:
		return strconv.Quote(value)
	case []any:
		elements := make([]string, len(value))
		for index, element := range value {
			elements[index] = formatInlineValue(element)
		}
		return "[" + strings.Join(elements, ", ") + "]"
	default:
		return fmt.Sprint(value)
	}
}

// ListStatisticSettings returns the settings of a valid statistic.
func ListStatisticSettings(settings *pomonav1.Statistic) StatisticSettings {
	statistic := &statisticFile{Statistic: settings}
	for _, column := range settings.Columns {
		statistic.columns, statistic.bounds = append(statistic.columns, column.Expression), append(statistic.bounds, []float64{column.Lower, column.Upper})
		statistic.centers, statistic.scales = append(statistic.centers, column.GetCenter()), append(statistic.scales, column.Scale)
	}
	result := StatisticSettings{}
	for _, bound := range statistic.bindKeys() {
		if value := loadValue(bound.target); value != nil && value != "" && value != 0.0 {
			result[bound.key] = value
		}
	}
	return result
}

// loadStatisticValue is the inverse of assignStatisticValue.
func loadStatisticValue(target any) any {
	switch target := target.(type) {
	case *pomonav1.StatisticFunction:
		return statistics.FormatFunction(*target)
	case *pomonav1.PatientAggregate:
		return statistics.FormatAggregate(*target)
	case *singleColumn:
		return strings.Join(*target, "")
	case *labelList:
		return loadArray(*target)
	case *boundsList:
		if len(*target) == 1 {
			return loadArray((*target)[0])
		}
		return loadArray(*target)
	default:
		panic(fmt.Sprintf("setting has unsupported type %T", target))
	}
}
