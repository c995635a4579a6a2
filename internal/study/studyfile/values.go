package studyfile

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// assignValue stores a decoded TOML value in target. On failure it returns what was expected.
func assignValue(target, value any) (expected string) {
	number, isNumber := value.(float64)
	if integer, isInteger := value.(int64); isInteger {
		number, isNumber = float64(integer), true
	}
	isWhole := isNumber && number >= 0 && number == math.Trunc(number)
	text, isText := value.(string)

	switch target := target.(type) {
	case *string:
		// A file from Windows has the same hash.
		if *target = strings.ReplaceAll(text, "\r\n", "\n"); !isText {
			return "a string in quotes"
		}
	case *bool:
		isTrue, isBoolean := value.(bool)
		if *target = isTrue; !isBoolean {
			return "true or false without quotes"
		}
	case *float64:
		// Or turns -0 into 0, so that both have one hash.
		if *target = cmp.Or(number); !isNumber {
			return "a number without quotes"
		}
	case **float64:
		*target = new(float64)
		return assignValue(*target, value)
	case *uint32:
		if *target = uint32(number); !isWhole || number > math.MaxUint32 {
			return "a positive 32-bit integer without quotes"
		}
	case *uint64:
		if *target = uint64(number); !isWhole || number > 1<<53 {
			return "a positive integer of at most 2^53 without quotes"
		}
	case **durationpb.Duration:
		duration, err := time.ParseDuration(text)
		if *target = durationpb.New(duration); err != nil {
			return `a duration in quotes with a unit of ms, s, m or h, such as "30s"`
		}
	case **timestamppb.Timestamp:
		instant, isInstant := value.(time.Time)
		if !isInstant && instant.UnmarshalText([]byte(text)) != nil {
			return "a date and time with an offset from UTC, such as 2030-01-31T09:00:00Z"
		}
		*target = timestamppb.New(instant)
	case *pomonav1.EvaluationTask:
		if *target = evaluation.ParseTask(text); *target == 0 {
			return `"binary", "multiclass" or "regression"`
		}
	case *pomonav1.ScoreScale:
		if *target = evaluation.ParseScoreScale(text); *target == 0 {
			return `"logit" or "probability"`
		}
	case *pomonav1.LearningRateSchedule:
		var isValid bool
		if *target, isValid = studyspec.ParseSchedule(text); !isValid {
			return `"constant", "linear" or "cosine"`
		}
	case *map[string]string:
		return assignPaths(target, value)
	case *optionalNumber:
		return assignValue((*float64)(target), value)
	case *optionalCount:
		return assignValue((*uint32)(target), value)
	case *optionalText:
		return assignValue((*string)(target), value)
	case *[]string:
		if !assignArray(target, value) {
			return "an array of strings in quotes"
		}
	case *[]float64:
		if !assignArray(target, value) {
			return "an array of numbers without quotes"
		}
	case *[]*pomonav1.GroupAttribute:
		var isValid bool
		if *target, isValid = convertGroups(value); !isValid {
			return `a table of arrays, such as { sex = ["F", "M"] }`
		}
	default:
		return assignStatisticValue(target, value)
	}
	return ""
}

// assignArray reports whether value is an array of at least one valid Element.
func assignArray[Element any](target *[]Element, value any) bool {
	elements, _ := value.([]any)
	*target = make([]Element, len(elements))
	for index, element := range elements {
		if assignValue(&(*target)[index], element) != "" {
			return false
		}
	}
	return len(elements) > 0
}

// loadArray is the inverse of assignArray. An infinity becomes text, which JSON can represent.
func loadArray[Element any](values []Element) any {
	if len(values) == 0 {
		return nil
	}
	elements := make([]any, len(values))
	for index := range values {
		elements[index] = loadValue(&values[index])
		if number, _ := elements[index].(float64); math.IsInf(number, 0) {
			elements[index] = formatValue(number)
		}
	}
	return elements
}

// A specification lacks a setting of these types if it is zero.
type (
	optionalNumber float64
	optionalCount  uint32
	optionalText   string
)

func loadOptional[Value comparable](value Value) any {
	var zero Value
	if value == zero {
		return nil
	}
	return value
}

// GroupValues has the declared values of each attribute of group_by.
type GroupValues map[string][]string

// String returns an inline table of TOML.
func (groups GroupValues) String() string {
	var entries []string
	for _, attribute := range slices.Sorted(maps.Keys(groups)) {
		var values []string
		for _, value := range groups[attribute] {
			values = append(values, strconv.Quote(value))
		}
		entries = append(entries, fmt.Sprintf("%q = [%s]", attribute, strings.Join(values, ", ")))
	}
	return "{ " + strings.Join(entries, ", ") + " }"
}

func convertGroups(value any) (attributes []*pomonav1.GroupAttribute, isValid bool) {
	table, isValid := value.(map[string]any)
	for name, entry := range table {
		labels, isArray := convertLabels(entry)
		attributes, isValid = append(attributes, &pomonav1.GroupAttribute{Attribute: name, Values: labels}), isValid && isArray
	}
	return attributes, isValid
}

// loadValue is the inverse of assignValue. It returns nil for a setting that the specification lacks.
func loadValue(target any) any {
	switch target := target.(type) {
	case *string:
		return *target
	case *float64:
		return *target
	case **float64:
		if *target == nil {
			return nil
		}
		return **target
	case *uint32:
		return *target
	case *uint64:
		return *target
	case **durationpb.Duration:
		return (*target).AsDuration().String()
	case **timestamppb.Timestamp:
		if *target == nil {
			return nil
		}
		return (*target).AsTime().Format(time.RFC3339Nano)
	case *pomonav1.EvaluationTask:
		return evaluation.FormatTask(*target)
	case *pomonav1.ScoreScale:
		if *target == 0 {
			return nil
		}
		return evaluation.FormatScoreScale(*target)
	case *pomonav1.LearningRateSchedule:
		return studyspec.FormatSchedule(*target)
	case *optionalNumber:
		return loadOptional(float64(*target))
	case *optionalCount:
		return loadOptional(uint32(*target))
	case *optionalText:
		return loadOptional(string(*target))
	case *[]string:
		return loadArray(*target)
	case *[]float64:
		return loadArray(*target)
	case *[]*pomonav1.GroupAttribute:
		if len(*target) == 0 {
			return nil
		}
		groups := GroupValues{}
		for _, attribute := range *target {
			groups[attribute.GetAttribute()] = attribute.GetValues()
		}
		return groups
	default:
		return loadStatisticValue(target)
	}
}

func formatValue(value any) string {
	switch value := value.(type) {
	case string:
		return fmt.Sprintf("%.64q", value)
	case []any:
		return "an array"
	case map[string]any:
		return "a table"
	case float64:
		return strconv.FormatFloat(value, 'g', -1, 64)
	case toml.LocalDateTime:
		return value.String() + " in an unknown time zone"
	default:
		return fmt.Sprint(value)
	}
}

// indexKeyLines returns the line of each dotted key of a valid TOML document. The tables of an array are numbered from 0, as
// in "statistics.0.column".
func indexKeyLines(document []byte) map[string]int {
	lines := map[string]int{}
	var parser unstable.Parser
	var indexNode func(prefix string, node *unstable.Node) string
	indexNode = func(path string, node *unstable.Node) string {
		const maxPathLength = 256
		for parts := node.Key(); parts.Next() && len(path) < maxPathLength; {
			path += string(parts.Node().Data)
			if _, found := lines[path]; !found {
				lines[path] = parser.Shape(parts.Node().Raw).Start.Line
			}
			path += "."
		}
		if node.Kind == unstable.KeyValue && node.Value().Kind == unstable.InlineTable {
			for children := node.Value().Children(); children.Next(); {
				indexNode(path, children.Node())
			}
		}
		return path
	}
	tablePath, tableCounts := "", map[string]int{}
	for parser.Reset(document); parser.NextExpression(); {
		if node := parser.Expression(); node.Kind == unstable.KeyValue {
			indexNode(tablePath, node)
		} else if tablePath = indexNode("", node); node.Kind == unstable.ArrayTable {
			keys, arrayPath := node.Key(), tablePath
			keys.Next()
			tablePath += strconv.Itoa(tableCounts[arrayPath])
			lines[tablePath] = parser.Shape(keys.Node().Raw).Start.Line
			tablePath += "."
			tableCounts[arrayPath]++
		}
	}
	return lines
}
