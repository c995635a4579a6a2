package tokenfile

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// Names of the columns that are read.
const (
	DefaultTokenColumn = "token"
	PriorSpendColumn   = "prior_spend"
)

const (
	// maxHeaderLine bounds the title and blank lines above the header.
	maxHeaderLine = 100
	delimiters    = ",;\t|"
	// maxRecordColumnCount bounds the memory of Validate, which indexes each such column.
	maxRecordColumnCount = 8
)

// header describes the rows of a file.
type header struct {
	delimiter byte
	// fieldCount includes the unnamed cells at the end of the header line.
	fieldCount int
	// names are normalized. A file without a header line has the token column alone.
	names []string
	// cells are the header's fields as the file spells them.
	cells      []string
	tokenIndex int
	// priorSpendIndex is -1 without that column, and outside an enrollment.
	priorSpendIndex int
	// An enrollment checks the columns that may state spend in another form, that identify a person's record, and
	// that name the linkage rule which derived the token.
	otherSpendIndexes, recordIndexes, ruleIndexes []int
	titledSpendColumns                            []titledColumn
	// hasRowWithoutSurplus and secondTokenLine are the state of checkJoinedRows.
	hasRowWithoutSurplus bool
	secondTokenLine      int
}

// findHeader reads past any title, and returns the number and text of the line at which the table starts.
func findHeader(reader *bufio.Reader, options Options) (_ *header, line int, text string, err error) {
	tokenName := normalizeName(options.TokenColumn)
	isBlank := true
	var titleLines []string
	for line = 1; line <= maxHeaderLine && err == nil; line++ {
		if text, err = reader.ReadString('\n'); err != nil && !errors.Is(err, io.EOF) {
			return nil, 0, "", fmt.Errorf("line %d: %w", line, err)
		}
		if strings.ContainsRune(text, 0) || strings.HasPrefix(text, "PK\x03\x04") {
			return nil, 0, "", fmt.Errorf(
				"line %d is binary data, such as a workbook, an archive or UTF-16 without a byte-order mark: save the file as CSV in UTF-8",
				line,
			)
		}
		for _, delimiter := range []byte(delimiters) {
			fields := splitLine(text, delimiter)
			if len(fields) == 1 && isBlank {
				if _, err := ParseToken(fields[0], options.Encoding); err == nil {
					return &header{delimiter: delimiter, fieldCount: 1, names: []string{tokenName}, priorSpendIndex: -1}, line, text, nil
				}
			}
			start := findRowStart(titleLines, text, delimiter)
			rowText := strings.Join(titleLines[start:], "") + text
			if start < len(titleLines) {
				fields = append(fields, splitLine(rowText, delimiter)...)
			}
			if names := normalizeNames(fields); slices.Contains(names, tokenName) &&
				(len(names) > 1 || !strings.ContainsAny(text, delimiters)) {
				line, text = start+1, rowText
				var found *header
				if text, err = readRowEnd(reader, text, delimiter, options); err == nil {
					found, err = newHeader(splitLine(text, delimiter), delimiter, options)
				}
				if err != nil {
					return nil, 0, "", fmt.Errorf("line %d: %w", line, err)
				}
				found.titledSpendColumns = found.findTitledSpendColumns(titleLines[:start], options)
				return found, line, text, nil
			}
		}
		if containsToken(text, options.Encoding) {
			return nil, 0, "", fmt.Errorf(
				"line %d has a token, but no header above it has a column named %q: add a header, or name the column with --column",
				line, options.TokenColumn,
			)
		}
		titleLines = append(titleLines, text)
		isBlank = isBlank && strings.TrimSpace(text) == ""
	}
	if isBlank && err != nil {
		return nil, 0, "", errors.New("the file is empty")
	}
	return nil, 0, "", fmt.Errorf("no header in the first %d lines has a column named %q: add a header, or name the column with --column",
		maxHeaderLine, options.TokenColumn)
}

// escapedQuotePattern matches a doubled quote, and one that MySQL has escaped inside a cell.
var escapedQuotePattern = regexp.MustCompile(`""|\\"[^"\n` + delimiters + `]`)

// findRowStart returns the index in titleLines at which the row that includes text starts, or len(titleLines). Earlier
// lines belong to it if the first unpaired quote of text closes a cell that they open.
func findRowStart(titleLines []string, text string, delimiter byte) int {
	_, rest, hasQuote := strings.Cut(escapedQuotePattern.ReplaceAllString(text, ""), `"`)
	if rest = strings.TrimLeft(rest, " "); !hasQuote || strings.TrimSpace(rest) != "" && rest[0] != delimiter {
		return len(titleLines)
	}
	for start := len(titleLines) - 1; start >= 0; start-- {
		if strings.Contains(escapedQuotePattern.ReplaceAllString(titleLines[start], ""), `"`) {
			if start = findRowStart(titleLines[:start], titleLines[start], delimiter); parseRow(strings.Join(titleLines[start:], ""), delimiter).hasOpenQuote {
				return start
			}
			break
		}
	}
	return len(titleLines)
}

// readRowEnd appends lines to text until the quotes of its last cell are closed.
func readRowEnd(reader *bufio.Reader, text string, delimiter byte, options Options) (string, error) {
	for lineCount := 0; parseRow(text, delimiter).hasOpenQuote; lineCount++ {
		next, err := reader.ReadString('\n')
		if err != nil && !errors.Is(err, io.EOF) {
			return "", err
		}
		if next == "" || lineCount == maxHeaderLine || containsToken(next, options.Encoding) {
			return "", errors.New("a quote in the header is not closed")
		}
		text += next
	}
	return text, nil
}

func newHeader(fields []string, delimiter byte, options Options) (*header, error) {
	names, ignored := normalizeNames(fields), normalizeNames(options.IgnoredColumns)
	tokenName, priorSpendName := normalizeName(options.TokenColumn), normalizeName(PriorSpendColumn)
	if !slices.Contains(names, tokenName) {
		return nil, fmt.Errorf("%q is only a part of a quoted cell of the header: name the column with --column", options.TokenColumn)
	}
	priorSpendIndex, err := findPriorSpendColumn(fields, options)
	if err != nil {
		return nil, err
	}
	found := &header{
		delimiter: delimiter, fieldCount: len(fields), names: names, cells: fields,
		tokenIndex: slices.Index(names, tokenName), priorSpendIndex: priorSpendIndex,
	}
	for index, name := range names {
		switch {
		case name == tokenName && index != found.tokenIndex:
			return nil, fmt.Errorf("columns %d and %d are both the token column", found.tokenIndex+1, index+1)
		case name == tokenName || name == priorSpendName || options.CapacityUnits == nil || slices.Contains(ignored, name):
		case isSpendName(fields[index]):
			// Ignoring the column would grant allowance that is already spent.
			if found.priorSpendIndex < 0 {
				return nil, fmt.Errorf("%s would be ignored: state privacy spend in a column named %s, as a Rényi value "+
					"('pomona privacy cost') and not as an epsilon; if the column means something else, remove it %s",
					found.describeColumn(index), PriorSpendColumn, ignoreColumnRemedy)
			}
			found.otherSpendIndexes = append(found.otherSpendIndexes, index)
		case recordNamePattern.MatchString(name):
			found.recordIndexes = append(found.recordIndexes, index)
		case ruleNamePattern.MatchString(name):
			found.ruleIndexes = append(found.ruleIndexes, index)
		}
	}
	if count := len(found.recordIndexes); count > maxRecordColumnCount {
		return nil, fmt.Errorf("%d columns identify a record, expected at most %d", count, maxRecordColumnCount)
	}
	// Delimiters at the end of the header add no column. Of the symbols, only "#" and "%" name one: others may encode a blank cell.
	for last := len(names) - 1; names[last] == "" && !strings.ContainsAny(fields[last], "#%"); last-- {
		found.names = names[:last]
	}
	return found, nil
}

func (header *header) describeColumn(index int) string {
	return fmt.Sprintf("column %d (%.20q)", index+1, getColumnLabel(header.cells[index]))
}

// getColumnLabel returns the normalized name, or the symbols of a name such as "#" that has no letter or digit.
func getColumnLabel(name string) string {
	return cmp.Or(normalizeName(name), unwrapCell(name))
}

// describeIgnoreRemedy accounts for the command line, which refuses a flag value that is blank or starts with "--".
func (header *header) describeIgnoreRemedy(index int) string {
	if label := getColumnLabel(header.cells[index]); label == "" || strings.HasPrefix(label, "--") {
		return "or give the column a name and pass that to --ignore-column"
	}
	return ignoreColumnRemedy
}

// isRepeatedBy reports whether fields are the header itself, which recurs in concatenated exports.
func (header *header) isRepeatedBy(fields []string) bool {
	count := len(header.names)
	return len(fields) >= count && slices.Equal(normalizeNames(fields[:count]), header.names) && isBlankRow(fields[count:])
}

// normalizeName keeps only letters and digits, in lower case, so "Prior Spend" equals "prior_spend".
func normalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, name)
}

func normalizeNames(fields []string) []string {
	names := make([]string, len(fields))
	for index, field := range fields {
		names[index] = normalizeName(field)
	}
	return names
}
