package table

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/pomona-consortium/pomona/internal/patient/tokenfile"
	"github.com/pomona-consortium/pomona/internal/study/dataframe"
)

const (
	decimalPoint = "point"
	decimalComma = "comma"
	// maxCachedCellCount bounds the memory for a column whose cells rarely repeat.
	maxCachedCellCount = 1 << 16
)

var (
	// Databases write these for NULL in a column of any type.
	nullCells = []string{"", `\N`, "NULL"}
	// These are in lower case. In a column of text they may be real values, such as "None" for no medication.
	missingMarkers = []string{"na", "n/a", "#n/a", "<na>", "nan", "nat", "null", "none", "."}

	booleansByCell = map[string]float64{"true": 1, "t": 1, "yes": 1, "y": 1, "false": 0, "f": 0, "no": 0, "n": 0}

	// groupedNumberPatterns match a number whose thousands are separated, by decimal mark.
	groupedNumberPatterns = map[string]*regexp.Regexp{
		decimalPoint: regexp.MustCompile(`^[-+]?[1-9]\d{0,2}([,'’\p{Zs}]\d{3})+(\.\d*)?$`),
		decimalComma: regexp.MustCompile(`^[-+]?[1-9]\d{0,2}([.'’\p{Zs}]\d{3})+(,\d*)?$`),
	}

	separatedDigitsPattern = regexp.MustCompile(`^[-+]?[\d,.'’\p{Zs}]*\d$`)

	// dateLayouts has the accepted layouts by DateOrder. A year has four digits, because its century is not declared.
	dateLayouts = map[string][]string{
		"":    listDateLayouts(),
		"dmy": listDateLayouts("2/1/2006", "2.1.2006", "2-1-2006"),
		"mdy": listDateLayouts("1/2/2006", "1.2.2006", "1-2-2006"),
	}
)

func listDateLayouts(orderedDates ...string) (layouts []string) {
	dates := append(orderedDates, "2006-1-2", "2006/1/2", "20060102", "2-Jan-2006", "2 Jan 2006", "02Jan2006", "2 January 2006", "Jan 2, 2006", "January 2, 2006")
	for _, timeOfDay := range []string{
		"", " 15:04:05", "T15:04:05", " 15:04", "T15:04", " 3:04:05 PM", " 3:04 PM",
		"T15:04:05Z07:00", " 15:04:05Z07:00", " 15:04:05Z07", "T15:04:05Z0700", " 15:04:05 Z07:00", " 15:04:05 UTC",
	} {
		for _, date := range dates {
			layouts = append(layouts, date+timeOfDay)
		}
	}
	return layouts
}

// columnBuilder converts cells to the values of one column.
type columnBuilder struct {
	*dataframe.Column
	name, heading string
	decimalMark   string
	// isPointAmbiguous refuses 1.234 in a file with semicolons, which spreadsheets write where the decimal mark is a comma.
	isPointAmbiguous bool
	missingCells     []string
	missingNumbers   []float64
	// dateLayouts starts with the layout that matched last.
	dateLayouts  []string
	valuesByCell map[string]float64
}

func newColumnBuilder(registration Registration, name string) *columnBuilder {
	builder := &columnBuilder{
		Column: &dataframe.Column{Type: registration.Columns[name]}, name: name, heading: registration.getHeading(name),
		decimalMark:  registration.DecimalMark,
		missingCells: slices.Concat(nullCells, registration.MissingValues),
		dateLayouts:  slices.Clone(dateLayouts[registration.DateOrder]), valuesByCell: map[string]float64{},
	}
	for _, cell := range registration.MissingValues {
		if number, isNumber := builder.parseNumber(cell); isNumber {
			builder.missingNumbers = append(builder.missingNumbers, number)
		}
	}
	return builder
}

// addNumber adds a value of a Number column. A declared missing value such as -999 also matches -999.0.
func (builder *columnBuilder) addNumber(number float64) {
	if slices.Contains(builder.missingNumbers, number) {
		number = dataframe.Missing
	}
	builder.Values = append(builder.Values, number)
}

// addCell takes a cell without surrounding white space, and keeps no reference to it.
func (builder *columnBuilder) addCell(cell string) error {
	if builder.Type == dataframe.Number {
		if number, isNumber := builder.parseNumber(cell); isNumber {
			builder.addNumber(number)
			return nil
		}
	}
	value, found := builder.valuesByCell[cell]
	if !found {
		var isValid bool
		cell = strings.Clone(cell)
		if value, isValid = builder.parseCell(cell); !isValid {
			return builder.newCellError(cell)
		}
		if len(builder.valuesByCell) < maxCachedCellCount {
			builder.valuesByCell[cell] = value
		}
	}
	builder.Values = append(builder.Values, value)
	return nil
}

func (builder *columnBuilder) parseCell(cell string) (value float64, isValid bool) {
	// A spreadsheet keeps the leading zeros of ="007".
	if formula, found := strings.CutPrefix(cell, `="`); found {
		cell = strings.TrimSuffix(formula, `"`)
	}
	cell = strings.TrimSpace(tokenfile.DecodeText(cell))
	lowerCaseCell := strings.ToLower(cell)
	switch {
	case slices.Contains(builder.missingCells, cell):
		return dataframe.Missing, true
	case builder.Type == dataframe.Text:
		builder.Texts = append(builder.Texts, cell)
		return float64(len(builder.Texts) - 1), true
	case slices.Contains(missingMarkers, lowerCaseCell):
		return dataframe.Missing, true
	case builder.Type == dataframe.Date:
		return builder.parseDate(cell)
	}
	if value, isValid = booleansByCell[lowerCaseCell]; isValid && builder.Type == dataframe.Boolean {
		return value, true
	}
	if value, isValid = builder.parseNumber(strings.Replace(cell, "−", "-", 1)); slices.Contains(builder.missingNumbers, value) {
		return dataframe.Missing, isValid
	}
	return value, isValid && (builder.Type == dataframe.Number || value == 0 || value == 1)
}

func (builder *columnBuilder) parseNumber(cell string) (number float64, isValid bool) {
	// ParseFloat allocates its error, and most cells that are not numbers are empty.
	if cell == "" || builder.isPointAmbiguous && len(cell) > 4 && cell[len(cell)-4] == '.' && groupedNumberPatterns[decimalComma].MatchString(cell) {
		return 0, false
	}
	if builder.decimalMark != decimalComma || !strings.Contains(cell, ".") {
		text := cell
		if builder.decimalMark == decimalComma {
			text = strings.Replace(cell, ",", ".", 1)
		}
		// A number beyond the range becomes an infinity, which the bounds clamp.
		if number, err := strconv.ParseFloat(text, 64); err == nil || errors.Is(err, strconv.ErrRange) {
			return number, true
		}
	}
	if pattern := groupedNumberPatterns[builder.decimalMark]; pattern == nil || !pattern.MatchString(cell) {
		return 0, false
	}
	mark := map[string]rune{decimalPoint: '.', decimalComma: ','}[builder.decimalMark]
	number, _ = strconv.ParseFloat(strings.Map(func(character rune) rune {
		switch {
		case character == mark:
			return '.'
		case character == '-' || unicode.IsDigit(character):
			return character
		}
		return -1
	}, cell), 64)
	return number, true
}

func (builder *columnBuilder) parseDate(cell string) (days float64, isValid bool) {
	layouts := builder.dateLayouts
	for index, layout := range layouts {
		if instant, err := time.Parse(layout, cell); err == nil {
			layouts[0], layouts[index] = layout, layouts[0]
			return dataframe.ConvertTime(instant), true
		}
	}
	return math.NaN(), false
}

// newCellError shows the cell's form, with 9 for a digit and a for a letter, because its value is a patient's.
func (builder *columnBuilder) newCellError(cell string) error {
	form := strings.Map(func(character rune) rune {
		switch {
		case unicode.IsDigit(character):
			return '9'
		case unicode.IsLetter(character):
			return 'a'
		}
		return character
	}, cell)
	remedy := "declare it with --missing if it means no value, or register the column with --text"
	switch hasDigit := strings.Contains(form, "9"); {
	case builder.Type == dataframe.Number && separatedDigitsPattern.MatchString(cell):
		remedy = "state the file's decimal mark with --decimal comma or --decimal point"
	case builder.Type == dataframe.Number && hasDigit:
		remedy = "export it as a plain number such as -1234.5, without units, brackets or a formula's error"
	case builder.Type == dataframe.Date && hasDigit:
		remedy = "write it as 2030-01-31, or with a year of four digits and --date-order dmy or mdy"
	}
	return fmt.Errorf("column %s has a cell of the form %.24q, expected a %s: %s", builder.name, form, builder.Type, remedy)
}
