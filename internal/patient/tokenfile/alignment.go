package tokenfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/pomona-consortium/pomona/internal/identity"
)

// This file refuses the rows in which a quote, or a missing or surplus delimiter, may hide a token, or move a prior spend or a person.

var (
	// tokenLikePattern finds a token of either encoding within other text.
	tokenLikePattern = regexp.MustCompile(`[0-9a-fA-F]{64}|[\w+/-]{43}=`)
	// unpaddedTokenPattern requires the exact length and 2 zero bits at the end, which excludes most URLs and rules of dashes.
	unpaddedTokenPattern = regexp.MustCompile(`(^|[^\w+/-])[\w+/-]{42}[AEIMQUYcgkosw048]($|[^\w+/-])`)
	wholeTokenPattern    = regexp.MustCompile(`^(([0\\][xX])?[0-9a-fA-F]{64}|[\w+/-]{43}=?)$`)
	decimalCommaPattern  = regexp.MustCompile(`^\+?\d+,\d+([eE][+-]?\d+)?$`)
	numberPattern        = regexp.MustCompile(`^\+?[\d.,]*\d\.?([eE][+-]?\d+)?$`)
)

func containsToken(text string, encoding identity.TokenEncoding) bool {
	return len(text) >= base64Length &&
		(tokenLikePattern.MatchString(text) || encoding == identity.TokenEncodingBase64 && unpaddedTokenPattern.MatchString(text))
}

func isNumber(field string) bool { return numberPattern.MatchString(unwrapCell(field)) }

// joinQuotedCells returns the cells of row. A delimiter between unescaped inner quotes, as in `"said "no, never" today"`,
// splits a cell. Its parts are joined if the row has surplus cells, only that join removes them all, and it hides no token,
// prior spend or person.
func (header *header) joinQuotedCells(row rawRow, encoding identity.TokenEncoding) []string {
	fields, surplusCount := row.fields, len(row.fields)-len(header.names)
	if surplusCount <= 0 || len(row.lines) > 1 || isBlankRow(fields[len(header.names):]) {
		return fields
	}
	var joined []string
	for start := range header.names {
		end := start + surplusCount + 1
		cell := strings.TrimSpace(strings.Join(fields[start:end], string(rune(header.delimiter))))
		if !strings.HasPrefix(cell, `"`) || !strings.HasSuffix(cell, `"`) || strings.Count(cell, `"`)%2 == 1 {
			continue
		}
		// The parts may be separate cells, and the surplus delimiters in a later one.
		skipsValue := func(index int, isValue func(string) bool) bool {
			return index >= start && slices.ContainsFunc(fields[index:index+surplusCount], isValue)
		}
		if joined != nil || containsToken(cell, encoding) ||
			skipsValue(header.tokenIndex, func(field string) bool { return containsToken(field, encoding) }) ||
			skipsValue(header.priorSpendIndex, func(field string) bool { return isNumber(field) || unwrapCell(field) == "" }) ||
			skipsValue(header.personIndex, func(field string) bool { return unwrapCell(field) != "" }) {
			return fields
		}
		joined = slices.Concat(fields[:start], []string{cell[1 : len(cell)-1]}, fields[end:])
	}
	if joined == nil {
		return fields
	}
	return joined
}

// checkRowBounds refuses a row that may contain other rows, or whose cells do not fit the header.
func (header *header) checkRowBounds(row rawRow, encoding identity.TokenEncoding) error {
	fields, delimiter := row.fields, string(rune(header.delimiter))
	multilineIndex := -1
	if row.hasQuotedField {
		multilineIndex = slices.IndexFunc(fields, func(field string) bool { return strings.Contains(field, "\n") })
	}
	if multilineIndex >= 0 || len(fields) < len(header.names) {
		for index, field := range fields {
			// If the cell's quote is literal text, another row starts at its first line end, and the row's own token may
			// follow its first delimiter.
			separators := "\n"
			if index <= header.tokenIndex {
				separators += delimiter
			}
			if start := strings.IndexAny(field, separators); start >= 0 && containsToken(field[start:], encoding) {
				return newEnclosedTokenError(index)
			}
		}
		// If two lines are complete rows, the second one's token may follow the closing quote.
		isRow := func(line string) bool { return header.hasTokenInPosition(line, encoding) }
		if multilineIndex >= 0 && isRow(row.lines[0]) && slices.ContainsFunc(row.lines[1:], isRow) {
			return newEnclosedTokenError(multilineIndex)
		}
	}
	if row.hasOpenQuote {
		return fmt.Errorf("column %d extends to the end of the file: close its quote", len(fields))
	}
	if !isBlankRow(fields[min(len(header.names), len(fields)):]) {
		return header.newSurplusError(row)
	}
	return nil
}

// hasTokenInPosition reports whether line, read without regard to quotes, is a complete row with a token.
func (header *header) hasTokenInPosition(line string, encoding identity.TokenEncoding) bool {
	cells, end := strings.Split(line, string(rune(header.delimiter))), header.tokenIndex+1
	if len(cells) < len(header.names) {
		return false
	}
	if header.tokenIndex > 0 {
		// Each surplus delimiter may precede the token.
		end += len(cells) - len(header.names)
	}
	return slices.ContainsFunc(cells[header.tokenIndex:end], func(cell string) bool { return containsToken(cell, encoding) })
}

// checkTokenPosition refuses a row in which a hash of another column may have moved to the token's cell.
func (header *header) checkTokenPosition(row rawRow, encoding identity.TokenEncoding) error {
	fields, index := row.fields, header.tokenIndex
	hasToken := func(field string) bool { return containsToken(field, encoding) }
	// An unquoted delimiter moves the token to a later cell. That takes a column of text and one of hashes before it.
	if surplusCount := len(fields) - header.fieldCount; surplusCount > 0 && index >= 2 &&
		slices.ContainsFunc(fields[index+1:index+1+surplusCount], hasToken) {
		return header.newSurplusError(row)
	}
	if !row.hasQuotedField {
		return nil
	}
	joinedIndex := slices.IndexFunc(fields, header.containsDelimiter)
	if joinedIndex < 0 {
		return nil
	}
	// A literal quote that joins cells moves the token to an earlier one, or hides the surplus cell of an unquoted delimiter.
	mayBeEarlier := joinedIndex < index && slices.ContainsFunc(fields[joinedIndex+1:index], hasToken)
	mayBeLater := index >= 2 && slices.ContainsFunc(fields[index+1:], hasToken)
	if (mayBeEarlier || mayBeLater) && !header.isCompleteAndValid(row) {
		return fmt.Errorf("the token is ambiguous, because column %d may join several cells: write every cell as in RFC 4180", joinedIndex+1)
	}
	return nil
}

func (header *header) containsDelimiter(field string) bool {
	return strings.IndexByte(field, header.delimiter) >= 0
}

// isCompleteAndValid reports whether row has a cell for each column, and is valid RFC 4180.
func (header *header) isCompleteAndValid(row rawRow) bool {
	return len(row.fields) >= len(header.names) && isValidRow(row, header.delimiter)
}

// checkJoinedRows refuses two rows that lack the line end between them. They have only blank surplus cells if the second
// one ends with blank cells. A second column of hashes looks the same, but then every row has surplus cells.
func (header *header) checkJoinedRows(row rawRow, encoding identity.TokenEncoding) error {
	if len(row.fields) <= header.fieldCount {
		line := header.secondTokenLine
		if header.hasRowWithoutSurplus, header.secondTokenLine = true, 0; line > 0 {
			return fmt.Errorf("row has fewer columns than line %d, which has a second token: end that line after its first row, "+
				"or remove its surplus delimiters", line)
		}
		return nil
	}
	for index, field := range row.fields {
		if index == header.tokenIndex || !containsToken(field, encoding) {
			continue
		}
		if header.hasRowWithoutSurplus || !wholeTokenPattern.MatchString(unwrapCell(field)) {
			return header.newSurplusError(row)
		}
		header.secondTokenLine = row.firstLine
	}
	return nil
}

func newEnclosedTokenError(index int) error {
	return fmt.Errorf("column %d extends over rows with other tokens: close its quote", index+1)
}

// checkPriorSpendPosition refuses a row whose prior spend may be in another cell than the header states. It
// requires a valid token, which shows that the cells up to the token are in position.
func (header *header) checkPriorSpendPosition(row rawRow, capacityUnits uint64) error {
	fields, index := row.fields, header.priorSpendIndex
	if header.mayHideDecimalComma(row) {
		return fmt.Errorf("%s may be split at a decimal comma, because a quote may join other cells: "+
			"write a decimal point, and every cell as in RFC 4180", PriorSpendColumn)
	}
	if index < header.tokenIndex {
		return nil
	}
	// An unquoted delimiter shifts the later columns, or splits a number at its decimal comma.
	if len(fields) > header.fieldCount && (index > header.tokenIndex+1 || isNumber(fields[index+1])) {
		return header.newSurplusError(row)
	}
	if len(fields) >= len(header.names) {
		return nil
	}
	// Some writers omit the blank cells at the end of a row. The row may also be truncated, or lack an earlier cell.
	precedingFields := fields[header.tokenIndex+1 : min(index, len(fields))]
	isPossibleSpend := func(field string) bool {
		_, err := parsePriorSpend(field, capacityUnits)
		return isNumber(field) && err == nil
	}
	if len(fields) <= index && !row.hasLineEnd || slices.ContainsFunc(precedingFields, isPossibleSpend) ||
		strings.TrimSpace(getField(fields, index)) == "" && slices.ContainsFunc(precedingFields, isNumber) ||
		slices.ContainsFunc(precedingFields, header.containsDelimiter) {
		return fmt.Errorf("row has %d columns, expected %d, so its %s is ambiguous: write every cell, also an empty one",
			len(fields), len(header.names), PriorSpendColumn)
	}
	return nil
}

// checkPersonPosition is checkPriorSpendPosition for the person's cell. Any text can be a person, so each cell to which the
// row's surplus or missing cells could have moved it must be blank.
func (header *header) checkPersonPosition(row rawRow) error {
	fields, index := row.fields, header.personIndex
	if index < header.tokenIndex {
		return nil
	}
	if surplusCount := len(fields) - header.fieldCount; surplusCount > 0 && !isBlankRow(fields[index+1:index+1+surplusCount]) {
		return header.newSurplusError(row)
	}
	missingCount := len(header.names) - len(fields)
	if missingCount > 0 && !isBlankRow(fields[max(header.tokenIndex+1, index-missingCount):min(index, len(fields))]) {
		return fmt.Errorf("row has %d columns, expected %d, so its person is ambiguous: write every cell, also an empty one",
			len(fields), len(header.names))
	}
	return nil
}

// mayHideDecimalComma reports whether the prior spend and an adjacent cell may be one number, whose surplus cell is
// hidden by a literal quote that joins other cells. A complete row that is valid RFC 4180 is read as such.
func (header *header) mayHideDecimalComma(row rawRow) bool {
	if header.delimiter != ',' || !slices.ContainsFunc(row.fields, header.containsDelimiter) {
		return false
	}
	text := strings.Join(row.lines, "\n")
	isSplitAfter := func(index int) bool {
		if index < 0 || index+1 >= len(row.fields) {
			return false
		}
		number := row.fields[index] + "," + row.fields[index+1]
		return decimalCommaPattern.MatchString(number) && strings.Contains(text, number)
	}
	return (isSplitAfter(header.priorSpendIndex-1) || isSplitAfter(header.priorSpendIndex)) && !header.isCompleteAndValid(row)
}

func (header *header) newSurplusError(row rawRow) error {
	return fmt.Errorf("row has %d columns, expected %d: quote each value that contains %q, remove surplus delimiters, and name every column",
		len(row.fields), len(header.names), header.delimiter)
}
