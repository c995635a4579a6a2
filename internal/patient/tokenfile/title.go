package tokenfile

import (
	"regexp"
	"slices"
	"strings"
)

// A title cannot be distinguished from the upper row of a header. So the text above a column counts as part of its name,
// and an enrollment refuses a number in an unread column whose name then suggests spend.

// maxNameRowCount bounds the rows over which the two words of a name such as "privacy loss" may be spread.
const maxNameRowCount = 4

var (
	// studyNamePattern matches a "DP" that describes the study and not a quantity.
	studyNamePattern = regexp.MustCompile(`(?i)\bDP[ _-](training[ _-])?(study|trial|cohort|export|patient|token)`)
	// qualifierPattern matches a normalized name, such as a year or an order, that only qualifies the text above it.
	qualifierPattern = regexp.MustCompile(`^\PL*((order|alpha)\PL*\d\PL*)?$`)
	// nonzeroNumberPattern finds a number, range or fraction within a cell's text, but not within a date, a time or an
	// identifier. It also matches infinity and a spreadsheet's error value.
	nonzeroNumberPattern = regexp.MustCompile(
		`(?i)(^|[^\w/:.,-])(([\d.,]+[-/])?[0.,]*[1-9][\d.,]*(e[+-]?\d+)?|inf|infinity|∞|#[\w/]+[!?])($|[^\w/:.,-])`)
	// spendTextPattern finds a word that states spend among a cell's words.
	spendTextPattern = regexp.MustCompile(`(?i)(^| )(exhausted|depleted|(over)?spent|consumed|used up|eps|epsilon|ε|rdp|rho|ρ)($| )`)
)

// titledColumn is an unread column for which the text above the header suggests spend.
type titledColumn struct {
	index int
	// hasOwnName is set if that text may be the column's cell in a row of several, or is above a qualifier, and the file
	// has no prior_spend. Any value is then refused.
	hasOwnName bool
}

// findTitledSpendColumns returns the unread columns for which titleLines suggest spend.
func (header *header) findTitledSpendColumns(titleLines []string, options Options) (columns []titledColumn) {
	if options.CapacityUnits == nil {
		return nil
	}
	ignored := normalizeNames(options.IgnoredColumns)
	nameParts, ownParts := make([][]string, len(header.names)), make([][]string, len(header.names))
	for len(titleLines) > 0 {
		lineCount := countRowLines(titleLines, header.delimiter)
		fields := splitLine(strings.Join(titleLines[:lineCount], ""), header.delimiter)
		titleLines = titleLines[lineCount:]
		part, isSingleCell := "", isBlankRow(fields[1:])
		for index := range nameParts {
			// An export writes a merged cell in its first column, and leaves the others blank.
			if field := getField(fields, index); strings.TrimSpace(field) != "" {
				part = field
			}
			isRecordID := slices.Contains(header.recordIndexes, index)
			isTitle := isSingleCell && isRecordID || header.priorSpendIndex >= 0 && (isSingleCell || isRecordID)
			if part == "" || isTitle || slices.Contains(ignored, normalizeName(part)) {
				continue
			}
			name := studyNamePattern.ReplaceAllString(part, "privacy")
			nameParts[index] = append(nameParts[index], name)
			isOwnCell := len(fields) > 1 && (!isSingleCell || index == 0) || qualifierPattern.MatchString(header.names[index])
			if header.priorSpendIndex < 0 && isOwnCell {
				ownParts[index] = append(ownParts[index], name)
			}
		}
	}
	for index, name := range header.names {
		hasSameLabel := func(ignoredName string) bool {
			return getColumnLabel(ignoredName) == getColumnLabel(header.cells[index])
		}
		if index != header.tokenIndex && index != header.priorSpendIndex && !slices.ContainsFunc(options.IgnoredColumns, hasSameLabel) &&
			containsSpendName(append(nameParts[index], name)) {
			columns = append(columns, titledColumn{index, containsSpendName(append(ownParts[index], name))})
		}
	}
	return columns
}

// containsSpendName reports whether an element of parts before the last suggests spend, alone or with a later one.
func containsSpendName(parts []string) bool {
	for index, upper := range parts[:len(parts)-1] {
		completesName := func(lower string) bool { return isSpendName(upper + " " + lower) }
		if isSpendName(upper) || slices.ContainsFunc(parts[index+1:min(index+maxNameRowCount, len(parts))], completesName) {
			return true
		}
	}
	return false
}

func containsSpendWord(field string) bool {
	return spendTextPattern.MatchString(strings.Join(wordPattern.FindAllString(field, -1), " "))
}

// countRowLines returns the number of lines in the first row of lines, or 1 if its quote is never closed.
func countRowLines(lines []string, delimiter byte) int {
	for count := 1; count <= len(lines); count++ {
		if !parseRow(strings.Join(lines[:count], ""), delimiter).hasOpenQuote {
			return count
		}
	}
	return 1
}
