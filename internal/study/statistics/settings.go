package statistics

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/noisedsum"
)

// Limits of a study's statistics.
const (
	MaxStatisticCount  = 256
	MaxCoordinateCount = 1 << 18
	// MaxBinCount bounds a histogram's bins, and the steps between the bounds of a quantile or a survival curve.
	MaxBinCount              = 1000
	MaxQuantileCount         = 100
	MaxCovarianceColumnCount = 64
	MaxLabelBytes            = 200
	// MaxMagnitude bounds every number of a statistic's settings, and MinMagnitude every positive one. No result can then
	// overflow.
	MaxMagnitude = 1e15
	MinMagnitude = 1e-15
)

const (
	countFunction      = pomonav1.StatisticFunction_STATISTIC_FUNCTION_COUNT
	meanFunction       = pomonav1.StatisticFunction_STATISTIC_FUNCTION_MEAN
	histogramFunction  = pomonav1.StatisticFunction_STATISTIC_FUNCTION_HISTOGRAM
	quantileFunction   = pomonav1.StatisticFunction_STATISTIC_FUNCTION_QUANTILE
	survivalFunction   = pomonav1.StatisticFunction_STATISTIC_FUNCTION_KAPLAN_MEIER
	covarianceFunction = pomonav1.StatisticFunction_STATISTIC_FUNCTION_COVARIANCE

	firstAggregate = pomonav1.PatientAggregate_PATIENT_AGGREGATE_FIRST
	lastAggregate  = pomonav1.PatientAggregate_PATIENT_AGGREGATE_LAST
	minAggregate   = pomonav1.PatientAggregate_PATIENT_AGGREGATE_MIN
	maxAggregate   = pomonav1.PatientAggregate_PATIENT_AGGREGATE_MAX
	meanAggregate  = pomonav1.PatientAggregate_PATIENT_AGGREGATE_MEAN
	sumAggregate   = pomonav1.PatientAggregate_PATIENT_AGGREGATE_SUM
	countAggregate = pomonav1.PatientAggregate_PATIENT_AGGREGATE_COUNT

	functionPrefix  = "STATISTIC_FUNCTION_"
	aggregatePrefix = "PATIENT_AGGREGATE_"

	// FunctionNames and AggregateNames complete an error's "expected".
	FunctionNames  = "count, mean, histogram, quantile, kaplan_meier or covariance"
	AggregateNames = "first, last, min, max, mean, sum or count"
)

// functionRules describe each function's settings.
var functionRules = map[pomonav1.StatisticFunction]struct {
	// keys are those of a study file, besides commonKeys.
	keys []string
	// defaultWeight is for each column. It is proportional to the noise that the function has at an equal weight, which
	// minimizes the sum of the variances.
	defaultWeight float64
	// defaultStepCount is the most steps that the default step puts between the bounds.
	defaultStepCount float64
}{
	countFunction:      {[]string{"column"}, 1, 0},
	meanFunction:       {[]string{"column", "per_patient", "bounds"}, 2, 0},
	histogramFunction:  {[]string{"column", "per_patient", "bins", "categories"}, 1, 0},
	quantileFunction:   {[]string{"column", "per_patient", "bounds", "step", "quantiles"}, 2, MaxBinCount},
	survivalFunction:   {[]string{"column", "event", "bounds", "step"}, 4, 100},
	covarianceFunction: {[]string{"columns", "per_patient", "bounds", "centers", "scales", "max_norm"}, 2, 0},
}

var commonKeys = []string{"function", "name", "where", "group_by", "weight"}

// ListKeys returns the keys that a statistic with this function may have in a study file.
func ListKeys(function pomonav1.StatisticFunction) []string {
	return slices.Concat(commonKeys, functionRules[function].keys)
}

func hasKey(settings *pomonav1.Statistic, key string) bool {
	return slices.Contains(functionRules[settings.Function].keys, key)
}

// FormatFunction returns a function's name in a study file, such as "kaplan_meier".
func FormatFunction(function pomonav1.StatisticFunction) string {
	return strings.ToLower(strings.TrimPrefix(function.String(), functionPrefix))
}

// ParseFunction is the inverse of FormatFunction, in either letter case. It returns 0 for an unknown name.
func ParseFunction(name string) pomonav1.StatisticFunction {
	return pomonav1.StatisticFunction(pomonav1.StatisticFunction_value[functionPrefix+strings.ToUpper(name)])
}

// FormatAggregate returns a value of per_patient, such as "max".
func FormatAggregate(aggregate pomonav1.PatientAggregate) string {
	return strings.ToLower(strings.TrimPrefix(aggregate.String(), aggregatePrefix))
}

// ParseAggregate is the inverse of FormatAggregate, in either letter case. It returns 0 for an unknown name.
func ParseAggregate(name string) pomonav1.PatientAggregate {
	return pomonav1.PatientAggregate(pomonav1.PatientAggregate_value[aggregatePrefix+strings.ToUpper(name)])
}

// Describe returns what a statistic computes, such as "mean(max(stay)) where age >= 65". It is also the default name.
func Describe(settings *pomonav1.Statistic) string {
	var arguments []string
	for _, column := range settings.GetColumns() {
		argument := column.GetExpression()
		if settings.GetPerPatient() > firstAggregate {
			argument = FormatAggregate(settings.GetPerPatient()) + "(" + argument + ")"
		}
		arguments = append(arguments, argument)
	}
	if settings.GetEvent() != "" {
		arguments = append(arguments, settings.GetEvent())
	}
	description := FormatFunction(settings.GetFunction())
	if len(arguments) > 0 {
		description += "(" + strings.Join(arguments, ", ") + ")"
	}
	if settings.GetWhere() != "" {
		description += " where " + settings.GetWhere()
	}
	return formatLabel(description)
}

// formatLabel puts a researcher's expression on one line, without a character that a terminal would interpret.
func formatLabel(text string) string {
	return strings.Join(strings.FieldsFunc(text, func(character rune) bool { return character == ' ' || !unicode.IsPrint(character) }), " ")
}

// ListExpressions returns every expression that a statistic evaluates.
func ListExpressions(settings *pomonav1.Statistic) (expressions []string) {
	for _, column := range settings.GetColumns() {
		expressions = append(expressions, column.GetExpression())
	}
	for _, attribute := range settings.GetGroupBy() {
		expressions = append(expressions, attribute.GetAttribute())
	}
	for _, condition := range []string{settings.GetWhere(), settings.GetEvent()} {
		if condition != "" {
			expressions = append(expressions, condition)
		}
	}
	return expressions
}

// ApplyDefaults fills the zero fields of each statistic, and sorts its attributes.
func ApplyDefaults(statistics []*pomonav1.Statistic) {
	isNameUsed := map[string]bool{}
	for _, settings := range statistics {
		isNameUsed[settings.Name] = true
	}
	for index, settings := range statistics {
		rules := functionRules[settings.Function]
		settings.Weight = cmp.Or(settings.Weight, rules.defaultWeight*float64(max(len(settings.Columns), 1)))
		noisedsum.SortGroups(settings.GroupBy)
		if hasKey(settings, "per_patient") {
			settings.PerPatient = cmp.Or(settings.PerPatient, firstAggregate)
		}
		if hasKey(settings, "quantiles") && len(settings.Quantiles) == 0 {
			settings.Quantiles = []float64{0.25, 0.5, 0.75}
		}
		if hasKey(settings, "step") && len(settings.Columns) == 1 && settings.Step == 0 {
			settings.Step = selectRoundStep((settings.Columns[0].Upper - settings.Columns[0].Lower) / rules.defaultStepCount)
		}
		if settings.Function == covarianceFunction {
			for _, column := range settings.Columns {
				column.Center = cmp.Or(column.Center, new(getMiddle(column)))
				column.Scale = cmp.Or(column.Scale, getRadius(column))
			}
		}
		if settings.Name == "" {
			if settings.Name = Describe(settings); len(settings.Name) > MaxLabelBytes-len(" #256") {
				settings.Name = FormatFunction(settings.Function)
			}
			if isNameUsed[settings.Name] {
				settings.Name += fmt.Sprintf(" #%d", index+1)
			}
			isNameUsed[settings.Name] = true
		}
	}
}

// selectRoundStep returns the least of 1, 2 and 5 times a power of ten that is at least minStep, or 0. The value is in the
// study's hash, so it uses no logarithm.
func selectRoundStep(minStep float64) float64 {
	for exponent := -15; exponent <= 15; exponent++ {
		for _, mantissa := range []int{1, 2, 5} {
			if step, _ := strconv.ParseFloat(fmt.Sprintf("%de%d", mantissa, exponent), 64); step*(1+gridTolerance/MaxBinCount/2) >= minStep {
				return step
			}
		}
	}
	return 0
}

func getMiddle(column *pomonav1.StatisticColumn) float64 { return (column.Lower + column.Upper) / 2 }

func getRadius(column *pomonav1.StatisticColumn) float64 { return (column.Upper - column.Lower) / 2 }

// SettingError is an invalid statistic.
type SettingError struct {
	// Index counts from 0.
	Index int
	Cause error
}

// Error implements error.
func (err *SettingError) Error() string {
	return fmt.Sprintf("statistic %d: %v", err.Index+1, err.Cause)
}

// ValidateSpec checks the statistics of a specification, except for their expressions.
func ValidateSpec(spec *pomonav1.StudySpec) error {
	if count := len(spec.GetStatistics()); count > MaxStatisticCount {
		return fmt.Errorf("the study has %d statistics, expected at most %d", count, MaxStatisticCount)
	}
	isNameUsed := map[string]bool{}
	for index, settings := range spec.GetStatistics() {
		if err := validateStatistic(settings); err != nil {
			return &SettingError{index, err}
		} else if isNameUsed[settings.Name] {
			return &SettingError{index, fmt.Errorf("name is %q, which an earlier statistic has", settings.Name)}
		}
		isNameUsed[settings.Name] = true
	}
	if length := NewLayout(spec).CountCoordinates(); length > MaxCoordinateCount {
		return fmt.Errorf("the statistics need %d sums, expected at most %d: use fewer groups, bins or columns, or a longer step",
			length, MaxCoordinateCount)
	}
	return nil
}

func validateStatistic(settings *pomonav1.Statistic) error {
	if _, found := functionRules[settings.Function]; !found {
		return fmt.Errorf("function is %s, expected %s", FormatFunction(settings.Function), FunctionNames)
	}
	err := cmp.Or(
		validateUnusedKeys(settings), validateColumns(settings), validateLabels("name", settings.Name),
		validatePositive("weight", settings.Weight), noisedsum.ValidateGroups(settings.GroupBy),
	)
	if err != nil {
		return err
	}
	for _, attribute := range settings.GroupBy {
		if err := validateLabels("a value of group_by", attribute.Values...); err != nil {
			return err
		}
	}
	if hasKey(settings, "per_patient") && (settings.PerPatient < firstAggregate || settings.PerPatient > countAggregate) {
		return fmt.Errorf("per_patient is %s, expected %s", FormatAggregate(settings.PerPatient), AggregateNames)
	}
	switch settings.Function {
	case histogramFunction:
		return validateBins(settings)
	case quantileFunction:
		return cmp.Or(validateQuantiles(settings.Quantiles), validateStep(settings))
	case survivalFunction:
		if settings.Event == "" {
			return errors.New(`event is missing: state a condition such as "died" or "status == 'dead'"`)
		}
		return validateStep(settings)
	case covarianceFunction:
		if settings.MaxNorm != 0 {
			return validatePositive("max_norm", settings.MaxNorm)
		}
	}
	return nil
}

// validateUnusedKeys refuses a setting that the function would ignore.
func validateUnusedKeys(settings *pomonav1.Statistic) error {
	isSetInColumns := func(isSet func(*pomonav1.StatisticColumn) bool) bool {
		return slices.ContainsFunc(settings.Columns, isSet)
	}
	for _, setting := range []struct {
		key   string
		isSet bool
	}{
		{"per_patient", settings.PerPatient != 0}, {"bins", len(settings.BinEdges) > 0}, {"categories", len(settings.Categories) > 0},
		{"quantiles", len(settings.Quantiles) > 0}, {"step", settings.Step != 0}, {"event", settings.Event != ""}, {"max_norm", settings.MaxNorm != 0},
		{"bounds", isSetInColumns(func(column *pomonav1.StatisticColumn) bool { return column.Lower != 0 || column.Upper != 0 })},
		{"centers", isSetInColumns(func(column *pomonav1.StatisticColumn) bool { return column.Center != nil })},
		{"scales", isSetInColumns(func(column *pomonav1.StatisticColumn) bool { return column.Scale != 0 })},
	} {
		if setting.isSet && !hasKey(settings, setting.key) {
			return fmt.Errorf("%s does not apply to function %s", setting.key, FormatFunction(settings.Function))
		}
	}
	return nil
}

func validateColumns(settings *pomonav1.Statistic) error {
	switch count := len(settings.Columns); {
	case settings.Function == covarianceFunction && (count < 1 || count > MaxCovarianceColumnCount):
		return fmt.Errorf("columns has %d elements, expected 1 to %d", count, MaxCovarianceColumnCount)
	case settings.Function != covarianceFunction && count > 1:
		return fmt.Errorf("function %s has %d columns, expected one", FormatFunction(settings.Function), count)
	case settings.Function != countFunction && count == 0:
		return errors.New("column is missing")
	case !hasKey(settings, "bounds"):
		return nil
	}
	for index, column := range settings.Columns {
		isSame := func(other *pomonav1.StatisticColumn) bool {
			return formatLabel(other.Expression) == formatLabel(column.Expression)
		}
		switch {
		case slices.ContainsFunc(settings.Columns[:index], isSame):
			return fmt.Errorf("columns has %.64q twice", column.Expression)
		case column.Lower == 0 && column.Upper == 0:
			return errors.New("bounds is missing: state the range to which values are clamped, such as [0, 30]")
		case !(column.Lower >= -MaxMagnitude && column.Upper <= MaxMagnitude && column.Upper-column.Lower >= MinMagnitude):
			return fmt.Errorf("bounds is [%v, %v], expected ascending numbers from %v to %v", column.Lower, column.Upper, -MaxMagnitude, MaxMagnitude)
		case settings.Function != covarianceFunction:
		case column.Center == nil || !(*column.Center >= column.Lower && *column.Center <= column.Upper):
			return fmt.Errorf("centers has %v for %.64q, expected a value within its bounds", column.GetCenter(), column.Expression)
		default:
			if err := validatePositive("an element of scales", column.Scale); err != nil {
				return err
			}
		}
	}
	return nil
}

func validateBins(settings *pomonav1.Statistic) error {
	edges, categories := settings.BinEdges, settings.Categories
	switch {
	case (len(edges) == 0) == (len(categories) == 0):
		return errors.New(`expected either bins, such as [0, 18, 65, 120], or categories, such as ["F", "M"]`)
	case max(len(edges)-1, len(categories)) > MaxBinCount:
		return fmt.Errorf("the histogram has %d bins, expected at most %d", max(len(edges)-1, len(categories)), MaxBinCount)
	case len(edges) == 1 || !isAscending(edges):
		return errors.New("bins must have at least two edges, in ascending order")
	}
	return validateLabels("an element of categories", categories...)
}

func validateQuantiles(quantiles []float64) error {
	if count := len(quantiles); count < 1 || count > MaxQuantileCount || !isAscending(quantiles) || !(quantiles[0] > 0 && quantiles[count-1] < 1) {
		return fmt.Errorf("quantiles must have 1 to %d ascending values, each above 0 and below 1", MaxQuantileCount)
	}
	return nil
}

func validateStep(settings *pomonav1.Statistic) error {
	if err := validatePositive("step", settings.Step); err != nil {
		return err
	}
	if stepCount := countSteps(settings); stepCount > MaxBinCount {
		return fmt.Errorf("step is %v, which puts %v steps between the bounds, expected at most %d", settings.Step, stepCount, MaxBinCount)
	}
	return nil
}

// isAscending is false with a duplicate, and with a NaN next to any value.
func isAscending(values []float64) bool {
	for index := 1; index < len(values); index++ {
		if !(values[index] > values[index-1]) {
			return false
		}
	}
	return true
}

func validatePositive(key string, value float64) error {
	if math.IsNaN(value) || value < MinMagnitude || value > MaxMagnitude {
		return fmt.Errorf("%s is %v, expected %v to %v", key, value, MinMagnitude, MaxMagnitude)
	}
	return nil
}

func validateLabels(key string, labels ...string) error {
	isUsed := map[string]bool{Other: true}
	for _, label := range labels {
		if label == "" || len(label) > MaxLabelBytes || strings.ContainsFunc(label, unicode.IsControl) || isUsed[label] {
			return fmt.Errorf("%s is %.64q, expected 1 to %d bytes of printable text, with no duplicate and other than %q", key, label, MaxLabelBytes, Other)
		}
		isUsed[label] = true
	}
	return nil
}
