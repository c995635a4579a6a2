package tokenfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/pomona-consortium/pomona/internal/identity"
)

// This file refuses the rows in which a quote, or a missing or surplus delimiter, may hide a token or move a prior spend.

var (
	// tokenLikePattern finds a token of either encoding within other text.
	tokenLikePattern = regexp.MustCompile(`[0-9a-fA-F]{64}|[\w+/-]{43}=`)
	// unpaddedTokenPattern requires the exact length and 2 zero bits at the end, which excludes most URLs and rules of dashes.
	unpaddedTokenPattern = regexp.MustCompile(`(^|[^\w+/-])[\w+/-]{42}[AEIMQUYcgkosw048]($|[^\w+/-])`)
	numberPattern        = regexp.MustCompile(`^\+?[\d.,]*\d\.?([eE][+-]?\d+)?$`)
)

func containsToken(text string, encoding identity.TokenEncoding) bool {
	return len(text) >= base64Length &&
		(tokenLikePattern.MatchString(text) || encoding == identity.TokenEncodingBase64 && unpaddedTokenPattern.MatchString(text))
}

func isNumber(field string) bool { return numberPattern.MatchString(unwrapCell(field)) }

// checkRowBounds refuses a row that may contain other rows, or whose cells do not fit the header.
func (header *header) checkRowBounds(row rawRow, encoding identity.TokenEncoding) error {
	fields, delimiter := row.fields, string(rune(header.delimiter))
	multilineIndex := slices.IndexFunc(fields, func(field string) bool { return strings.Contains(field, "\n") })
	if multilineIndex >= 0 || len(fields) < len(header.names) {
		delimiterCount := len(fields) - 1
		for index, field := range fields {
			// If the cell's quote is literal text, another cell starts at its first delimiter or line end.
			if start := strings.IndexAny(field, "\n"+delimiter); start >= 0 && containsToken(field[start:], encoding) {
				return newEnclosedTokenError(index)
			}
			delimiterCount += strings.Count(field, delimiter)
		}
		// With the delimiters of two rows, the second one's token may follow the closing quote.
		if multilineIndex >= 0 && delimiterCount >= 2*(len(header.names)-1) && header.hasSecondToken(fields, encoding) {
			return newEnclosedTokenError(multilineIndex)
		}
	}
	if row.hasOpenQuote {
		return fmt.Errorf("column %d extends to the end of the file: close its quote", len(fields))
	}
	// Two joined rows have only blank surplus cells if the second one ends with blank cells.
	if !isBlankRow(fields[min(len(header.names), len(fields)):]) || len(fields) > header.fieldCount && header.hasSecondToken(fields, encoding) {
		return header.newSurplusError(row)
	}
	return nil
}

func (header *header) hasSecondToken(fields []string, encoding identity.TokenEncoding) bool {
	for index, field := range fields {
		if index != header.tokenIndex && containsToken(field, encoding) {
			return true
		}
	}
	return false
}

func newEnclosedTokenError(index int) error {
	return fmt.Errorf("column %d extends over rows with other tokens: close its quote", index+1)
}

// checkPriorSpendPosition refuses a row whose prior spend may be in another cell than the header states. It
// requires a valid token, which shows that the cells up to the token are in position.
func (header *header) checkPriorSpendPosition(row rawRow) error {
	fields, index := row.fields, header.priorSpendIndex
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
	if len(fields) <= index && !row.hasLineEnd ||
		strings.TrimSpace(getField(fields, index)) == "" && slices.ContainsFunc(precedingFields, isNumber) ||
		slices.ContainsFunc(precedingFields, func(field string) bool { return strings.IndexByte(field, header.delimiter) >= 0 }) {
		return fmt.Errorf("row has %d columns, expected %d, so its %s is ambiguous: write every cell, also an empty one",
			len(fields), len(header.names), PriorSpendColumn)
	}
	return nil
}

func (header *header) newSurplusError(row rawRow) error {
	return fmt.Errorf("row has %d columns, expected %d: quote each value that contains %q, and remove surplus delimiters",
		len(row.fields), len(header.names), header.delimiter)
}
