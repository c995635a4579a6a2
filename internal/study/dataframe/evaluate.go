package dataframe

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// Missing values follow SQL: an operator with a missing operand gives a missing value, except that false and anything is
// false, and true or anything is true. A result that is undefined, such as the logarithm of -1, is missing too.

var (
	numberOperators = map[string]func(left, right float64) float64{
		"+":   func(left, right float64) float64 { return left + right },
		"-":   func(left, right float64) float64 { return left - right },
		"*":   func(left, right float64) float64 { return left * right },
		"/":   func(left, right float64) float64 { return left / right },
		"**":  math.Pow,
		"min": math.Min,
		"max": math.Max,
	}
	numberFunctions = map[string]func(float64) float64{
		negateOperator: func(value float64) float64 { return -value },
		"abs":          math.Abs, "ceil": math.Ceil, "exp": math.Exp, "floor": math.Floor, "log": math.Log, "sqrt": math.Sqrt,
	}
	argumentCounts = map[string]int{
		"abs": 1, "ceil": 1, "exp": 1, "floor": 1, "log": 1, "sqrt": 1, "min": 2, "max": 2, "year": 1, "lower": 1,
	}
	// comparisons have the result for a left operand that is less than, equal to and greater than the right one.
	comparisons = map[string][]float64{
		"<": {1, 0, 0}, "<=": {1, 1, 0}, "==": {0, 1, 0}, "!=": {1, 0, 1}, ">=": {0, 1, 1}, ">": {0, 0, 1},
	}
	textOperators = map[string]func(left, right string) bool{
		"startsWith": strings.HasPrefix, "endsWith": strings.HasSuffix, "contains": strings.Contains,
	}
	logicalOperators = map[string]func(left, right float64) float64{
		"and": newLogicalOperator(0), "or": newLogicalOperator(1),
	}
)

// newLogicalOperator returns the operator whose result is decidingValue if either operand is.
func newLogicalOperator(decidingValue float64) func(left, right float64) float64 {
	return func(left, right float64) float64 {
		if left == decidingValue || right == decidingValue {
			return decidingValue
		}
		// The product is 1 for and, 0 for or, and NaN with a missing operand.
		return left * right
	}
}

// Evaluate returns the expression's value in each row. An error depends only on the columns' names and types.
func (frame *Frame) Evaluate(expression *Expression) (*Column, error) {
	result, err := frame.evaluateOperation(expression.root)
	if err != nil {
		return nil, fmt.Errorf("%.200q: %w", expression.source, err)
	}
	if result.stride == 0 {
		return &Column{result.Type, slices.Repeat(result.Values, frame.RowCount), result.Texts}, nil
	}
	return result.Column, nil
}

// EvaluateCondition is Evaluate for an expression that must be a Boolean. A row is selected if its value is 1.
func (frame *Frame) EvaluateCondition(expression *Expression) ([]float64, error) {
	column, err := frame.Evaluate(expression)
	if err != nil {
		return nil, err
	}
	if column.Type != Boolean {
		return nil, fmt.Errorf("%.200q has type %s, expected a condition such as age >= 65", expression.source, column.Type)
	}
	return column.Values, nil
}

// operand is a column, or a constant with one value and a stride of 0.
type operand struct {
	*Column
	stride int
}

func (operand operand) getValue(row int) float64 { return operand.Values[row*operand.stride] }

func (operand operand) isNumeric() bool { return operand.Type == Number || operand.Type == Boolean }

// mapValues returns a column with convert of each value, which may be missing.
func (source operand) mapValues(resultType Type, convert func(float64) float64) operand {
	values := make([]float64, len(source.Values))
	for index, value := range source.Values {
		values[index] = convert(value)
	}
	return operand{&Column{Type: resultType, Values: values}, source.stride}
}

// mapTexts is mapValues for Text. It calls convert for each element of Texts, and not for each row.
func (source operand) mapTexts(resultType Type, convert func(string) float64) operand {
	results := make([]float64, len(source.Texts))
	for index, text := range source.Texts {
		results[index] = convert(text)
	}
	return source.mapValues(resultType, func(index float64) float64 {
		if math.IsNaN(index) {
			return Missing
		}
		return results[int(index)]
	})
}

func (frame *Frame) combineValues(resultType Type, left, right operand, combine func(left, right float64) float64) operand {
	values := make([]float64, frame.RowCount)
	for row := range values {
		values[row] = combine(left.getValue(row), right.getValue(row))
	}
	return operand{&Column{Type: resultType, Values: values}, 1}
}

// combinePresentValues is combineValues with a missing result if either operand is missing.
func (frame *Frame) combinePresentValues(resultType Type, left, right operand, combine func(left, right float64) float64) operand {
	return frame.combineValues(resultType, left, right, func(left, right float64) float64 {
		if math.IsNaN(left) || math.IsNaN(right) {
			return Missing
		}
		return combine(left, right)
	})
}

func (frame *Frame) evaluateOperation(operation *operation) (result operand, err error) {
	operands := make([]operand, len(operation.operands))
	for index := range operands {
		if operands[index], err = frame.evaluateOperation(operation.operands[index]); err != nil {
			return operand{}, err
		}
	}
	switch operator := operation.operator; {
	case operator == constantOperator:
		return operand{operation.constant, 0}, nil
	case operator == columnOperator:
		if result = (operand{frame.Columns[operation.name], 1}); result.Column == nil {
			return operand{}, fmt.Errorf("column %q does not exist", operation.name)
		}
	case operator == "in":
		operands = append(operands, operand{operation.constant, 0})
		result = testMembership(operands[0], operands[1])
	case operator == conditionalOperator:
		if operands[0].Type == Boolean {
			result = frame.selectValues(operands[0], operands[1], operands[2])
		}
	case len(operands) == 1:
		result = applyUnaryOperator(operator, operands[0])
	default:
		result = frame.applyBinaryOperator(operator, operands[0], operands[1])
	}
	if result.Column == nil {
		return operand{}, newTypeError(operation, operands)
	}
	return result, nil
}

func newTypeError(operation *operation, operands []operand) error {
	descriptions := make([]string, len(operands))
	for index, operand := range operands {
		descriptions[index] = "a " + string(operand.Type)
		if index < len(operation.operands) && operation.operands[index].operator == columnOperator {
			descriptions[index] = fmt.Sprintf("%s column %s", operand.Type, operation.operands[index].name)
		}
	}
	var remedy string
	switch {
	case operation.operator == "not":
		remedy = ": put the condition after not in parentheses"
	case slices.ContainsFunc(operands, func(operand operand) bool { return operand.Type == Date }):
		remedy = ": a date is written as '2030-01-31'"
	}
	return fmt.Errorf("%s does not apply to %s%s", operation.operator, strings.Join(descriptions, " and "), remedy)
}

// The functions below return the zero operand if the operator does not apply to the types.

func applyUnaryOperator(operator string, source operand) operand {
	switch {
	case operator == isMissingOperator:
		return source.mapValues(Boolean, func(value float64) float64 { return ConvertBoolean(math.IsNaN(value)) })
	case operator == "not" && source.Type == Boolean:
		return source.mapValues(Boolean, func(value float64) float64 { return 1 - value })
	case numberFunctions[operator] != nil && source.isNumeric():
		return source.mapValues(Number, numberFunctions[operator])
	case operator == "year" && source.Type == Date:
		return source.mapValues(Number, func(days float64) float64 {
			const maxDayCount = 1e7
			if !(math.Abs(days) < maxDayCount) {
				return Missing
			}
			return float64(ConvertDays(days).Year())
		})
	case operator == "lower" && source.Type == Text:
		texts := make([]string, len(source.Texts))
		for index, text := range source.Texts {
			texts[index] = strings.ToLower(text)
		}
		return operand{&Column{Text, source.Values, texts}, source.stride}
	}
	return operand{}
}

func (frame *Frame) applyBinaryOperator(operator string, left, right operand) operand {
	left, right = convertDateConstant(left, right.Type), convertDateConstant(right, left.Type)
	areNumeric, areTexts := left.isNumeric() && right.isNumeric(), left.Type == Text && right.Type == Text
	comparison, textOperator := comparisons[operator], textOperators[operator]
	switch {
	case operator == "??":
		return frame.selectValues(applyUnaryOperator(isMissingOperator, left), right, left)
	case logicalOperators[operator] != nil && left.Type == Boolean && right.Type == Boolean:
		return frame.combineValues(Boolean, left, right, logicalOperators[operator])
	case comparison != nil && areTexts:
		return frame.compareTexts(left, right, func(left, right string) bool { return comparison[1+strings.Compare(left, right)] == 1 })
	case comparison != nil && (areNumeric || left.Type == right.Type):
		return frame.combinePresentValues(Boolean, left, right, func(left, right float64) float64 { return comparison[1+cmp.Compare(left, right)] })
	case textOperator != nil && areTexts:
		return frame.compareTexts(left, right, textOperator)
	case numberOperators[operator] != nil && areNumeric:
		return frame.combinePresentValues(Number, left, right, numberOperators[operator])
	case left.Type == Date && right.Type == Date && operator == "-":
		return frame.combinePresentValues(Number, left, right, numberOperators[operator]).mapValues(Number, roundToMillisecond)
	case left.Type == Date && right.Type == Number && (operator == "+" || operator == "-"):
		return frame.combinePresentValues(Date, left, right, numberOperators[operator]).mapValues(Date, roundToMillisecond)
	case left.Type == Date && right.Type == Date && (operator == "min" || operator == "max"):
		return frame.combinePresentValues(Date, left, right, numberOperators[operator])
	}
	return operand{}
}

// roundToMillisecond gives equal durations, and equal instants, the same value. A time of day is not exact in binary, so a stay
// of exactly 4 hours would otherwise be above or below 4 / 24, depending on when it began.
func roundToMillisecond(days float64) float64 {
	const millisecondsPerDay = secondsPerDay * 1000
	return math.Round(days*millisecondsPerDay) / millisecondsPerDay
}

func (frame *Frame) compareTexts(left, right operand, compare func(left, right string) bool) operand {
	if right.stride == 0 {
		return left.mapTexts(Boolean, func(text string) float64 { return ConvertBoolean(compare(text, right.Texts[0])) })
	}
	return frame.combinePresentValues(Boolean, left, right, func(leftIndex, rightIndex float64) float64 {
		return ConvertBoolean(compare(left.Texts[int(leftIndex)], right.Texts[int(rightIndex)]))
	})
}

// convertDateConstant reads a text constant as a date if the other operand is one.
func convertDateConstant(source operand, otherType Type) operand {
	if source.Type != Text || source.stride != 0 || otherType != Date {
		return source
	}
	dates := &Column{Type: Date}
	for _, text := range source.Texts {
		instant, err := time.Parse(time.DateOnly, text)
		if err != nil {
			return source
		}
		dates.Values = append(dates.Values, ConvertTime(instant))
	}
	return operand{dates, 0}
}

func testMembership(source, list operand) operand {
	if list = convertDateConstant(list, source.Type); source.Type != list.Type && (!source.isNumeric() || !list.isNumeric()) {
		return operand{}
	}
	indexes := source.FindIndexes(list.Column)
	result := operand{&Column{Type: Boolean, Values: make([]float64, len(indexes))}, source.stride}
	for row, index := range indexes {
		if result.Values[row] = index; !math.IsNaN(index) {
			result.Values[row] = ConvertBoolean(int(index) < len(list.Values))
		}
	}
	return result
}

// FindIndexes returns the index in list of each of the column's values, or the list's length for a value that it lacks. A
// missing value stays missing. list must be Text exactly if the column is, and then has its elements in Texts, in order.
func (column *Column) FindIndexes(list *Column) []float64 {
	if column.Type == Text {
		return operand{column, 1}.mapTexts(Number, newIndexFinder(list.Texts)).Values
	}
	findIndex := newIndexFinder(list.Values)
	return operand{column, 1}.mapValues(Number, func(value float64) float64 {
		if math.IsNaN(value) {
			return Missing
		}
		return findIndex(value)
	}).Values
}

func newIndexFinder[Value comparable](list []Value) func(Value) float64 {
	indexesByValue := map[Value]int{}
	for index, value := range list {
		indexesByValue[value] = index
	}
	return func(value Value) float64 {
		if index, found := indexesByValue[value]; found {
			return float64(index)
		}
		return float64(len(list))
	}
}

func (frame *Frame) selectValues(condition, ifTrue, ifFalse operand) operand {
	ifTrue, ifFalse = convertDateConstant(ifTrue, ifFalse.Type), convertDateConstant(ifFalse, ifTrue.Type)
	result := &Column{Type: ifTrue.Type, Values: make([]float64, frame.RowCount), Texts: slices.Concat(ifTrue.Texts, ifFalse.Texts)}
	if ifTrue.Type != ifFalse.Type {
		if result.Type = Number; !ifTrue.isNumeric() || !ifFalse.isNumeric() {
			return operand{}
		}
	}
	for row := range result.Values {
		switch condition.getValue(row) {
		case 1:
			result.Values[row] = ifTrue.getValue(row)
		case 0:
			result.Values[row] = ifFalse.getValue(row) + float64(len(ifTrue.Texts))
		default:
			result.Values[row] = Missing
		}
	}
	return operand{result, 1}
}
