// Package table reads the tables that a hospital has registered with its agent. docs/hospital/tables.md describes them.
//
// A study reads only columns that the hospital has declared, with the declared types. No error contains a token or a cell's
// value, because errors reach logs.
//
//	registry.go  the stored registrations
//	table.go     a registration, and the rows that a study reads
//	tokens.go    the order of the tokens
//	cells.go     from a cell's text to its value
//	csv.go       delimited text
//	parquet.go   Parquet
package table

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/patient/tokenfile"
	"github.com/pomona-consortium/pomona/internal/study/dataframe"
)

// MaxValueCount bounds the rows times the columns that are read at once, the token included. Each takes 8 bytes of memory.
const MaxValueCount = 500_000_000

// The default and the limits of Registration.LoadSeconds.
const (
	DefaultLoadTime          = 5 * time.Second
	minLoadTime, maxLoadTime = 100 * time.Millisecond, time.Hour
)

// Registration is what a hospital declares about one table.
type Registration struct {
	// Name is set by the Registry.
	Name string `toml:"-" json:"name"`
	// Path is absolute. The file is read again whenever it has changed.
	Path        string `toml:"path" json:"path"`
	TokenColumn string `toml:"token_column" json:"token_column"`
	// MissingValues are cells that mean a missing value, besides the standard ones.
	MissingValues []string `toml:"missing_values,omitempty" json:"missing_values,omitempty"`
	// DecimalMark is "point" or "comma". If it is empty, numbers have a point and no separators of thousands.
	DecimalMark string `toml:"decimal_mark,omitempty" json:"decimal_mark,omitempty"`
	// DateOrder is "dmy" or "mdy", for dates that do not start with the year.
	DateOrder string `toml:"date_order,omitempty" json:"date_order,omitempty"`
	// LoadSeconds is the time for which the agent hides a study's loading of the table. 0 means DefaultLoadTime.
	LoadSeconds float64 `toml:"load_seconds,omitempty" json:"load_seconds,omitempty"`
	// Columns has the only columns that a study can read. A name matches the file's in any letter case and with any punctuation.
	Columns map[string]dataframe.Type `toml:"columns" json:"columns"`
	// Headings has the file's name of each column that has a unit in it, such as "NEUT%", which a study's name cannot have.
	Headings map[string]string `toml:"headings,omitempty" json:"headings,omitempty"`
}

func (registration Registration) getHeading(name string) string {
	return cmp.Or(registration.Headings[name], name)
}

// Validate checks the declaration, and opens no file.
func (registration Registration) Validate() error {
	switch {
	case !filepath.IsAbs(registration.Path):
		return fmt.Errorf("path is %q, expected an absolute one", registration.Path)
	case registration.TokenColumn == "":
		return errors.New("token_column is missing")
	case !slices.Contains([]string{"", decimalPoint, decimalComma}, registration.DecimalMark):
		return fmt.Errorf("the decimal mark is %q, expected %s or %s", registration.DecimalMark, decimalPoint, decimalComma)
	case dateLayouts[registration.DateOrder] == nil:
		return fmt.Errorf("the date order is %q, expected dmy or mdy", registration.DateOrder)
	case registration.LoadSeconds != 0 && !(registration.LoadSeconds >= minLoadTime.Seconds() && registration.LoadSeconds <= maxLoadTime.Seconds()):
		return fmt.Errorf("the load time is %v s, expected %v to %v", registration.LoadSeconds, minLoadTime, maxLoadTime)
	}
	names := registration.ListColumns()
	var headings []string
	for _, name := range names {
		headings = append(headings, registration.getHeading(name))
		if err := dataframe.ValidateName("a column's name", name); err != nil {
			return err
		}
		if columnType := registration.Columns[name]; !slices.Contains(dataframe.Types, columnType) {
			return fmt.Errorf("column %s has type %q, expected one of %v", name, columnType, dataframe.Types)
		}
	}
	// A study could otherwise select one patient by their token.
	if _, err := tokenfile.FindColumns(append(headings, registration.TokenColumn), []string{registration.TokenColumn}); err != nil {
		return fmt.Errorf("%q is the token column, which cannot also be a column of data", registration.TokenColumn)
	}
	return nil
}

// GetLoadTime returns LoadSeconds, or its default.
func (registration Registration) GetLoadTime() time.Duration {
	return cmp.Or(time.Duration(registration.LoadSeconds*float64(time.Second)), DefaultLoadTime)
}

// ListColumns returns the names of Columns in ascending order.
func (registration Registration) ListColumns() []string {
	return slices.Sorted(maps.Keys(registration.Columns))
}

// SelectTypes returns the type of each named column, or an error that lists those that are not registered.
func (registration Registration) SelectTypes(names []string) (map[string]dataframe.Type, error) {
	typesByName, missingNames := map[string]dataframe.Type{}, []string(nil)
	for _, name := range names {
		if typesByName[name] = registration.Columns[name]; typesByName[name] == "" {
			missingNames = append(missingNames, name)
		}
	}
	if len(missingNames) > 0 {
		return nil, fmt.Errorf("table %q has no registered column %s: declare it with 'pomona agent table register'",
			registration.Name, strings.Join(missingNames, ", "))
	}
	return typesByName, nil
}

// CheckData returns an error if a column of data is not registered, or has a wrong type for data.where. It opens no file.
func (registration Registration) CheckData(data *pomonav1.DataSpec) error {
	typesByName, err := registration.SelectTypes(data.GetColumns())
	if err != nil {
		return err
	}
	return (&Rows{Frame: *dataframe.NewEmptyFrame(typesByName)}).keepWhere(data.GetWhere())
}

// Version identifies the content of a table's file, and is comparable with ==.
type Version struct {
	sizeBytes, modificationNanoseconds int64
}

// Stat returns the file's current version.
func (registration Registration) Stat() (Version, error) {
	return getVersion(os.Stat(registration.Path))
}

func getVersion(info os.FileInfo, err error) (Version, error) {
	if err != nil {
		return Version{}, err
	}
	if !info.Mode().IsRegular() {
		return Version{}, fmt.Errorf("%s is not a regular file", info.Name())
	}
	return Version{info.Size(), info.ModTime().UnixNano()}, nil
}

// Rows are some columns of a table, in the file's order.
type Rows struct {
	dataframe.Frame
	// Tokens has every patient of the table once, in ascending order, with or without a row that matches a where. A hospital names
	// all of them for a round, because the operator sees whom it names.
	Tokens []patient.Token
	// PatientOfRow has each row's index in Tokens.
	PatientOfRow []int32
}

// ReadRows returns data.columns of the rows that match data.where.
func (registration Registration) ReadRows(data *pomonav1.DataSpec, encoding identity.TokenEncoding) (*Rows, error) {
	if err := registration.CheckData(data); err != nil {
		return nil, err
	}
	rows, err := registration.ReadColumns(data.GetColumns(), encoding)
	if err != nil {
		return nil, err
	}
	return rows, rows.keepWhere(data.GetWhere())
}

// ReadColumns returns the named columns of every row. The file's first bytes tell Parquet from delimited text.
func (registration Registration) ReadColumns(names []string, encoding identity.TokenEncoding) (*Rows, error) {
	if _, err := registration.SelectTypes(names); err != nil {
		return nil, err
	}
	rows, err := registration.readFile(names, encoding)
	if err != nil {
		return nil, fmt.Errorf("table %q in %s: %w", registration.Name, registration.Path, err)
	}
	return rows, nil
}

func (registration Registration) readFile(names []string, encoding identity.TokenEncoding) (*Rows, error) {
	// Opening a named pipe would block.
	if _, err := registration.Stat(); err != nil {
		return nil, err
	}
	file, err := os.Open(registration.Path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	version, err := getVersion(file.Stat())
	if err != nil {
		return nil, err
	}
	rows, err := registration.decodeTable(io.NewSectionReader(file, 0, version.sizeBytes), names, encoding)
	if laterVersion, _ := getVersion(file.Stat()); laterVersion != version {
		return nil, errors.New("the file changed while it was read: write a new export under another name, and then rename it")
	}
	return rows, err
}

func (registration Registration) decodeTable(input *io.SectionReader, names []string, encoding identity.TokenEncoding) (rows *Rows, err error) {
	builder := newRowsBuilder(registration, names, encoding)
	magic := make([]byte, len(parquetMagic))
	// A shorter file is not Parquet.
	if _, _ = input.ReadAt(magic, 0); bytes.Equal(magic, []byte(parquetMagic)) {
		err = builder.readParquet(input)
	} else {
		err = builder.readDelimitedText(input)
	}
	if err != nil {
		return nil, err
	}
	builder.rows.RowCount = len(builder.rows.PatientOfRow)
	builder.rows.sortTokens()
	return builder.rows, nil
}

// rowsBuilder collects Rows. The tokens and each column may be added by a goroutine of their own.
type rowsBuilder struct {
	rows            *Rows
	tokenColumn     string
	encoding        identity.TokenEncoding
	columns         []*columnBuilder
	patientsByToken map[patient.Token]int32
}

func newRowsBuilder(registration Registration, names []string, encoding identity.TokenEncoding) *rowsBuilder {
	builder := &rowsBuilder{
		rows:        &Rows{Frame: dataframe.Frame{Columns: map[string]*dataframe.Column{}}},
		tokenColumn: registration.TokenColumn, encoding: encoding, patientsByToken: map[patient.Token]int32{},
	}
	for _, name := range names {
		column := newColumnBuilder(registration, name)
		builder.columns, builder.rows.Columns[name] = append(builder.columns, column), column.Column
	}
	return builder
}

func (builder *rowsBuilder) listColumnNames() (names []string) {
	for _, column := range builder.columns {
		names = append(names, column.heading)
	}
	return names
}

func (builder *rowsBuilder) checkRowCount(rowCount int64) error {
	if columnCount := len(builder.columns) + 1; rowCount > int64(MaxValueCount/columnCount) {
		return fmt.Errorf("the table has more than %d rows, which is the limit for %d columns", MaxValueCount/columnCount, columnCount)
	}
	return nil
}

// reserveRows saves the copies of growing slices. It must precede the first row, and rowCount may be wrong.
func (builder *rowsBuilder) reserveRows(rowCount int64) {
	rowCount = min(rowCount, int64(MaxValueCount/(len(builder.columns)+1)))
	builder.rows.PatientOfRow = make([]int32, 0, rowCount)
	// A table may have far fewer patients than rows.
	const maxReservedPatientCount = 1 << 20
	patientCount := min(rowCount, maxReservedPatientCount)
	builder.patientsByToken, builder.rows.Tokens = make(map[patient.Token]int32, patientCount), make([]patient.Token, 0, patientCount)
	for _, column := range builder.columns {
		column.Values = make([]float64, 0, rowCount)
	}
}

func (builder *rowsBuilder) addToken(token patient.Token) {
	rows := builder.rows
	index, found := builder.patientsByToken[token]
	if !found {
		index = int32(len(rows.Tokens))
		builder.patientsByToken[token], rows.Tokens = index, append(rows.Tokens, token)
	}
	rows.PatientOfRow = append(rows.PatientOfRow, index)
}

// keepWhere deletes the rows for which condition is not true. An empty one keeps all.
func (rows *Rows) keepWhere(condition string) error {
	if condition == "" {
		return nil
	}
	expression, err := dataframe.ParseExpression(condition)
	var isKept []float64
	if err == nil {
		isKept, err = rows.EvaluateCondition(expression)
	}
	if err != nil {
		return fmt.Errorf("data.where: %w", err)
	}
	for _, column := range rows.Columns {
		column.Values = keepElements(column.Values, isKept)
	}
	rows.PatientOfRow = keepElements(rows.PatientOfRow, isKept)
	rows.RowCount = len(rows.PatientOfRow)
	return nil
}

// keepElements returns a new slice, because isKept may be one of the columns.
func keepElements[Element any](elements []Element, isKept []float64) (kept []Element) {
	for row, element := range elements {
		if isKept[row] == 1 {
			kept = append(kept, element)
		}
	}
	return kept
}

// WriteCSV writes RFC 4180 with the header "token" and the columns in ascending order. A missing value is an empty cell, a
// boolean is 0 or 1, and a date is in ISO 8601.
func (rows *Rows) WriteCSV(output io.Writer, encoding identity.TokenEncoding) error {
	names, writer := slices.Sorted(maps.Keys(rows.Columns)), csv.NewWriter(output)
	record := append([]string{tokenfile.DefaultTokenColumn}, names...)
	err := writer.Write(record)
	for row := 0; row < rows.RowCount && err == nil; row++ {
		record[0] = tokenfile.FormatToken(rows.Tokens[rows.PatientOfRow[row]], encoding)
		for index, name := range names {
			record[1+index] = formatCell(rows.Columns[name], row)
		}
		err = writer.Write(record)
	}
	writer.Flush()
	return writer.Error()
}

func formatCell(column *dataframe.Column, row int) string {
	switch value := column.Values[row]; {
	case math.IsNaN(value):
		return ""
	case column.Type == dataframe.Text:
		return column.Texts[int(value)]
	case column.Type == dataframe.Date:
		return formatDate(value)
	default:
		return strconv.FormatFloat(value, 'g', -1, 64)
	}
}

func formatDate(days float64) string {
	if days == math.Floor(days) {
		return dataframe.ConvertDays(days).Format(time.DateOnly)
	}
	return dataframe.ConvertDays(days).Format("2006-01-02T15:04:05.999")
}
