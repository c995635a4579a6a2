// Package dataframe holds a table's columns in memory, and evaluates a study's expressions over them. It reads no file.
//
//	dataframe.go   columns and their types
//	expression.go  the syntax that a study may use
//	evaluate.go    types, missing values and the operators
package dataframe

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"
)

// Type is the declared type of a column, or the type of an expression.
type Type string

// The types, with their representation in [Column.Values].
const (
	Number Type = "number"
	// Boolean is 0 or 1.
	Boolean Type = "boolean"
	// Date is the number of days since 1970-01-01, with the time of day as a fraction.
	Date Type = "date"
	// Text is an index in [Column.Texts].
	Text Type = "text"
)

// Types lists every Type.
var Types = []Type{Number, Text, Boolean, Date}

// MaxNameBytes bounds the name of a table or a column.
const MaxNameBytes = 64

const secondsPerDay = 24 * 60 * 60

// Missing represents a missing value of any type. Test for it with [math.IsNaN].
var Missing = math.NaN()

// Column has one value for each row. It must not be modified once it is in a Frame.
type Column struct {
	Type   Type
	Values []float64
	// Texts may have duplicates and unused elements.
	Texts []string
}

// Frame is a set of columns with RowCount values each. It is safe for concurrent use.
type Frame struct {
	RowCount int
	Columns  map[string]*Column
}

// NewEmptyFrame returns a frame without rows. An expression has the same type and errors over it as over any other frame
// with these columns, so a study is checked without reading a record.
func NewEmptyFrame(typesByName map[string]Type) *Frame {
	frame := &Frame{Columns: map[string]*Column{}}
	for name, columnType := range typesByName {
		frame.Columns[name] = &Column{Type: columnType}
	}
	return frame
}

// Validate checks a frame that a caller has built. Its errors contain no value.
func (frame *Frame) Validate() error {
	for name, column := range frame.Columns {
		if column == nil || !slices.Contains(Types, column.Type) || len(column.Values) != frame.RowCount {
			return fmt.Errorf("column %q needs one of the types %v, and RowCount %d values", name, Types, frame.RowCount)
		}
		limit := map[Type]int{Boolean: 2, Text: len(column.Texts)}[column.Type]
		isInvalid := func(value float64) bool { return value < 0 || value >= float64(limit) || value > math.Floor(value) }
		if (column.Type == Boolean || column.Type == Text) && slices.ContainsFunc(column.Values, isInvalid) {
			return fmt.Errorf("%s column %q has a value that is neither NaN nor an integer from 0 to below %d", column.Type, name, limit)
		}
	}
	return nil
}

var (
	namePattern = regexp.MustCompile(`^[\p{Ll}\p{Lo}_][\p{Ll}\p{Lo}\p{Nd}_]*$`)
	// reservedNames are the words that an expression cannot use as a column's name.
	reservedNames = strings.Fields("and or not in if else let true false nil matches contains")
	// missingValueNames are what SQL and Python call nil. An expression would read them as columns.
	missingValueNames = strings.Fields("null none nan")
)

// ValidateName checks the name of a table or a column. A valid name needs no escaping in an expression or a file name.
func ValidateName(field, name string) error {
	if len(name) > MaxNameBytes || !namePattern.MatchString(name) {
		return fmt.Errorf("%s is %.64q, expected 1 to %d bytes of lower-case letters, digits and underscores, with no leading digit",
			field, name, MaxNameBytes)
	}
	if slices.Contains(missingValueNames, name) {
		return fmt.Errorf("%s is %q, which is reserved: an expression writes a missing value as nil, as in age != nil", field, name)
	}
	if slices.Contains(reservedNames, name) {
		return fmt.Errorf("%s is %q, which is a keyword of expressions", field, name)
	}
	return nil
}

// ConvertTime returns the value of instant in a Date column.
func ConvertTime(instant time.Time) float64 {
	return (float64(instant.Unix()) + float64(instant.Nanosecond())/1e9) / secondsPerDay
}

// ConvertDays is the inverse of ConvertTime, in UTC and to the millisecond.
func ConvertDays(days float64) time.Time {
	return time.UnixMilli(int64(math.Round(days * secondsPerDay * 1000))).UTC()
}

// ConvertBoolean returns the value of isTrue in a Boolean column.
func ConvertBoolean(isTrue bool) float64 {
	if isTrue {
		return 1
	}
	return 0
}
