package dataframe

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// The last row has only missing values.
var testFrame = &Frame{RowCount: 3, Columns: map[string]*Column{
	"age":      {Type: Number, Values: []float64{70, 0, Missing}},
	"died":     {Type: Boolean, Values: []float64{1, 0, Missing}},
	"code":     {Type: Text, Values: []float64{1, 0, Missing}, Texts: []string{"I21.0", "E11.9"}},
	"admitted": {Type: Date, Values: []float64{21915, 21914.5, Missing}},
}}

func evaluateSource(frame *Frame, source string) (*Column, error) {
	expression, err := ParseExpression(source)
	if err != nil {
		return nil, err
	}
	return frame.Evaluate(expression)
}

func formatColumn(column *Column) string {
	text := string(column.Type)
	for _, value := range column.Values {
		if column.Type == Text && !math.IsNaN(value) {
			text += " " + column.Texts[int(value)]
		} else {
			text += fmt.Sprint(" ", value)
		}
	}
	return text
}

var resultsBySource = map[string]string{
	"AGE >= 65":                  "boolean 1 0 NaN",
	"age != 70":                  "boolean 0 1 NaN",
	"18 <= age < 80":             "boolean 1 0 NaN",
	"not (age > 65)":             "boolean 0 1 NaN",
	"age > 65 or true":           "boolean 1 1 1",
	"age > 65 || false":          "boolean 1 0 NaN",
	"died && false":              "boolean 0 0 0",
	"!died and true":             "boolean 0 1 NaN",
	"age == nil":                 "boolean 0 0 1",
	"code != nil":                "boolean 1 1 0",
	"died == 1":                  "boolean 1 0 NaN",
	"age in [-1, 70.0]":          "boolean 1 0 NaN",
	"code not in ['I21.0', 'x']": "boolean 1 0 NaN",
	`code startsWith "E11"`:      "boolean 1 0 NaN",
	"code endsWith '.0' or code contains 'x'": "boolean 0 1 NaN",
	"code < 'F'":                            "boolean 1 0 NaN",
	"lower(code)":                           "text e11.9 i21.0 NaN",
	"code ?? 'none'":                        "text E11.9 I21.0 none",
	"age < 18 ? 'child' : code":             "text E11.9 child NaN",
	"died ?? 2":                             "number 1 0 2",
	"-age / 4 + died * 2 ** 3":              "number -9.5 0 NaN",
	"age ^ 0":                               "number 1 1 NaN",
	"age / age":                             "number 1 NaN NaN",
	"1 / age > 1e300":                       "boolean 0 1 NaN",
	"sqrt(age - 6)":                         "number 8 NaN NaN",
	"max(age, 1 / 0)":                       "number +Inf +Inf NaN",
	"floor(log(age + 1)) + abs(-ceil(0.5))": "number 5 1 NaN",
	"admitted >= '2030-01-01'":              "boolean 1 0 NaN",
	"admitted in ['2030-01-01']":            "boolean 1 0 NaN",
	"admitted + 30 - '2030-01-01'":          "number 30 29.5 NaN",
	"year(min(admitted, '2030-06-01'))":     "number 2030 2029 NaN",
	"'a\u0308' == '\u00e4'":                 "boolean 1 1 1",
	"'\u00e4\u00e4' == '//' ? '/*' : `a//`": "text a// a// a//",
	"(age > 7) ?? false":                    "boolean 1 0 0",
	"1 + max(-1, age ?? -2)":                "number 71 1 0",
	"died == 1 ? 5 : age ?? 7":              "number 5 0 NaN",
	"'a'":                                   "text a a a",
	"1 in [1]":                              "boolean 1 1 1",
}

func TestExpressionsFollowTheRulesForMissingValues(t *testing.T) {
	for source, expected := range resultsBySource {
		if column, err := evaluateSource(testFrame, source); err != nil || formatColumn(column) != expected {
			t.Errorf("%s gives %v with error %v, expected %s", source, column, err, expected)
		}
	}
}

func TestDateArithmeticIsExactAtWholeHours(t *testing.T) {
	const rowCount = 5000
	for hourCount := range 100 {
		arrived, departed := &Column{Type: Date}, &Column{Type: Date}
		for row := range rowCount {
			// The rows span 2014-11-10, on which the spacing of a Date's values doubles.
			instant := time.Date(2014, 11, 1, 0, 7*row, 0, 0, time.UTC)
			arrived.Values = append(arrived.Values, ConvertTime(instant))
			departed.Values = append(departed.Values, ConvertTime(instant.Add(time.Duration(hourCount)*time.Hour)))
		}
		frame := &Frame{RowCount: rowCount, Columns: map[string]*Column{"arrived": arrived, "departed": departed}}
		for _, format := range []string{
			"(departed - arrived) * 24 == %d", "departed - arrived == %d / 24", "arrived + %d / 24 == departed", "departed - %d / 24 == arrived",
		} {
			source := fmt.Sprintf(format, hourCount)
			if row := slices.Index(testutil.Must(evaluateSource(frame, source)).Values, 0); row >= 0 {
				t.Fatalf("%s is false in row %d, expected true in every row", source, row)
			}
		}
	}
}

func TestInvalidExpressionsNameTheCause(t *testing.T) {
	for source, expected := range map[string]string{
		"age // 10":                            "write floor(a / b)",
		"'\u00e4\u00e4' == code /* or died */": "has a comment",
		"age > 7 ?? false":                     "?? follows another operator",
		"abs(1 / age ?? 0)":                    "?? follows another operator",
		"age = 65":                             "at character 5",
		"age > 65 AND died":                    "write conditions as in",
		"":                                     "unexpected token EOF",
		"not age > 65":                         "not does not apply to number column age: put the condition after not in parentheses",
		"not died == nil":                      "not before a comparison with nil is ambiguous",
		"code == 250":                          "== does not apply to text column code and a number",
		"age in ['70']":                        "in does not apply to number column age and a text",
		"admitted > '01/02/2030'":              "a date is written as '2030-01-31'",
		"admitted > 2030-01-01":                "a date is written as '2030-01-31'",
		"age and died":                         "and does not apply",
		"age ? 1 : 2":                          "?: does not apply",
		"code + 'x'":                           "+ does not apply",
		"weight > 1":                           `column "weight" does not exist`,
		"age != NULL":                          "as in age != nil",
		"age > nil":                            "nil is valid only after == or !=",
		"age in [1, 'a']":                      "list of constants of one type",
		"age in 1..100000000":                  "list of constants",
		"code matches '(a*)*'":                 "operator matches is not supported",
		"repeat(code, 1e9)":                    `function is "repeat", expected one of abs, ceil`,
		"all(1..1000000, age > 0)":             `function is "all"`,
		"log(age, 2)":                          "log has 2 arguments, expected 1",
		"code == '\x1b[2K'":                    "has a control character",
		"$env":                                 "a column's name",
		"code[0]":                              "expected only columns",
		"let x = age; x":                       "expected only columns",
		strings.Repeat("age + ", 200) + "1":    "more than 256 operators",
		strings.Repeat("(", 5000):              "expression has 5000 bytes",
		nestComparisons(40):                    "more than 256 operators",
	} {
		if _, err := evaluateSource(testFrame, source); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%.80s has error %v, expected %q", source, err, expected)
		}
	}
}

// nestComparisons returns an expression that doubles with each level when its shared operands are expanded.
func nestComparisons(depth int) string {
	return strings.Repeat("0 < (", depth) + "age" + strings.Repeat(") < 2", depth)
}

func TestValidateRefusesValuesOutsideTheirType(t *testing.T) {
	testutil.RequireNoError(t, testFrame.Validate())
	for _, column := range []*Column{nil, {Type: "integer", Values: []float64{1}}, {Type: Number}, {Type: Boolean, Values: []float64{0.5}}, {Type: Text, Values: []float64{0}}} {
		if (&Frame{RowCount: 1, Columns: map[string]*Column{"a": column}}).Validate() == nil {
			t.Errorf("column %v is valid, expected an error", column)
		}
	}
}

// One patient's values must not decide an error, or another patient's result.
func FuzzEvaluate(f *testing.F) {
	for source := range resultsBySource {
		f.Add(source, 1e308)
	}
	f.Fuzz(func(t *testing.T, source string, number float64) {
		typesByName, changed := map[string]Type{}, &Frame{RowCount: testFrame.RowCount, Columns: map[string]*Column{}}
		for name, column := range testFrame.Columns {
			typesByName[name], changed.Columns[name] = column.Type, &Column{column.Type, slices.Clone(column.Values), column.Texts}
		}
		changed.Columns["age"].Values[2], changed.Columns["admitted"].Values[2] = number, number
		_, emptyErr := evaluateSource(NewEmptyFrame(typesByName), source)
		before, beforeErr := evaluateSource(testFrame, source)
		after, afterErr := evaluateSource(changed, source)
		if fmt.Sprint(emptyErr) != fmt.Sprint(beforeErr) || fmt.Sprint(emptyErr) != fmt.Sprint(afterErr) {
			t.Fatalf("the errors are %v, %v and %v, expected equal ones", emptyErr, beforeErr, afterErr)
		}
		if emptyErr == nil {
			testutil.RequireNoError(t, (&Frame{RowCount: changed.RowCount, Columns: map[string]*Column{"result": after}}).Validate())
			if fmt.Sprint(before.Values[:2]) != fmt.Sprint(after.Values[:2]) {
				t.Fatalf("the last row changes the others from %v to %v", before.Values, after.Values)
			}
		}
	})
}
