package tokenfile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/unicode/norm"

	"github.com/pomona-consortium/pomona/internal/identity"
)

// In an enrollment, every column that holds data is the token, the prior spend, or one that the user has declared as the
// person's or as ignored. No other name is interpreted: any column may be a prior spend, and dropping one grants spent
// allowance again.

// Names of the columns that are read.
const (
	DefaultTokenColumn = "token"
	PriorSpendColumn   = "prior_spend"
)

var (
	// blankNamePattern also matches invisible characters, and the quotes that encode an empty cell.
	blankNamePattern = regexp.MustCompile(`^[\pC\pZ='"]*$`)
	// labelWordPattern matches text that needs no escaping in a list of names or between a shell's single quotes.
	labelWordPattern = regexp.MustCompile(`_*[\pL\p{Nd}\p{Sc}%][\pL\pM\p{Nd}\p{Sc}%_.-]*`)
)

// newHeader assigns each of fields its role. The result's firstLine is line.
func newHeader(fields []string, delimiter byte, line int, options Options) (*header, error) {
	found := &header{
		delimiter: delimiter, firstLine: line, fieldCount: len(fields), names: fields, tokenIndex: -1, priorSpendIndex: -1, personIndex: -1,
	}
	for blankNamePattern.MatchString(found.names[len(found.names)-1]) {
		found.names = found.names[:len(found.names)-1]
	}
	tokenName, ignoredNames := normalizeName(options.TokenColumn), normalizeNames(options.IgnoredColumns)
	for index, name := range normalizeNames(found.names) {
		label := normalizeName(found.formatLabel(index))
		isSpelledAs := func(ignored string) bool {
			// A trailing comma in --ignore-columns must not select every unnamed column.
			return strings.TrimSpace(ignored) != "" && strings.EqualFold(strings.TrimSpace(ignored), strings.TrimSpace(fields[index]))
		}
		switch {
		case name == tokenName && found.tokenIndex >= 0:
			return nil, fmt.Errorf("line %d: columns %d and %d are both the token column", line, found.tokenIndex+1, index+1)
		case name == tokenName:
			found.tokenIndex = index
		case label == normalizeName(options.PersonColumn) && name != normalizeName(PriorSpendColumn) && found.personIndex < 0:
			found.personIndex = index
		case options.CapacityUnits == nil || slices.ContainsFunc(options.IgnoredColumns, isSpelledAs):
		case name != normalizeName(PriorSpendColumn):
			if !slices.Contains(ignoredNames, label) {
				found.undeclaredIndexes = append(found.undeclaredIndexes, index)
			}
		case slices.Contains(ignoredNames, name):
			return nil, fmt.Errorf("line %d: column %d (%.24q) is read as %s: to ignore it, pass its exact name to --ignore-columns",
				line, index+1, fields[index], PriorSpendColumn)
		case found.priorSpendIndex >= 0:
			return nil, fmt.Errorf("line %d: columns %d and %d are both named %s", line, found.priorSpendIndex+1, index+1, PriorSpendColumn)
		default:
			found.priorSpendIndex = index
		}
	}
	if options.PersonColumn != "" && found.personIndex < 0 {
		return nil, fmt.Errorf("line %d: --person-column is %.24q, expected a column other than the token and %s",
			line, options.PersonColumn, PriorSpendColumn)
	}
	return found, nil
}

// formatLabel returns the name by which --ignore-columns selects a column. That is its position if the header's cell has
// no word, or has a token, which must stay out of errors.
func (header *header) formatLabel(index int) string {
	name := header.names[index]
	if containsToken(name, identity.TokenEncodingBase64) {
		name = ""
	}
	return cmp.Or(strings.Join(labelWordPattern.FindAllString(decodeName(name), -1), " "), fmt.Sprintf("column-%d", index+1))
}

// newUndeclaredError describes the columns at indexes, which hold data.
func (header *header) newUndeclaredError(indexes []int) error {
	var labels []string
	for _, index := range indexes {
		labels = append(labels, header.formatLabel(index))
	}
	return fmt.Errorf("line %d: the file has data in columns other than the token and %s: %s\n"+
		"If one states privacy spend, name it %s, with Rényi values ('pomona privacy cost') and not epsilons.\n"+
		"If one identifies the person, such as a record number, pass its name to --person-column, which refuses a person with two tokens.\n"+
		"If none states spend, and the file has one token for each person, add: --ignore-columns '%s'",
		header.firstLine, PriorSpendColumn, strings.Join(labels, ", "), PriorSpendColumn, strings.Join(labels, ","))
}

// decodeName returns name in UTF-8 and NFC. Spreadsheets on Windows save Windows-1252.
func decodeName(name string) string {
	if !utf8.ValidString(name) {
		name, _ = charmap.Windows1252.NewDecoder().String(name)
	}
	return norm.NFC.String(name)
}

// normalizeName keeps only case-folded letters, digits and units. So "Prior Spend" equals "prior_spend", and
// "Prior Spend ($)" does not.
func normalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.In(character, unicode.Letter, unicode.Digit, unicode.Sc) || character == '%' {
			return character
		}
		return -1
	}, cases.Fold().String(decodeName(name)))
}

func normalizeNames(fields []string) []string {
	names := make([]string, len(fields))
	for index, field := range fields {
		names[index] = normalizeName(field)
	}
	return names
}
