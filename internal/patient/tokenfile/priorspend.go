package tokenfile

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// maxQuotedLength keeps a token in the wrong column out of an error message.
const maxQuotedLength = 24

var (
	groupedThousandsPattern = regexp.MustCompile(`^\+?[1-9]\d{0,2},\d{3}$`)
	unitSymbolPattern       = regexp.MustCompile(`[%\p{Sc}]`)
)

// findPriorSpendColumn returns the index of the header's column that an enrollment reads as prior spend, or -1.
// Ignoring that column takes its exact name, because "Prior Spend ($)" and "prior_spend" are equal once normalized.
func findPriorSpendColumn(fields []string, options Options) (int, error) {
	foundIndex, ignoredCount, name := -1, 0, normalizeName(PriorSpendColumn)
	for index, field := range fields {
		isExactName := func(ignored string) bool {
			return strings.EqualFold(strings.TrimSpace(ignored), strings.TrimSpace(field))
		}
		switch {
		case options.CapacityUnits == nil || normalizeName(field) != name:
		case slices.ContainsFunc(options.IgnoredColumns, isExactName):
			ignoredCount++
		case unitSymbolPattern.MatchString(field):
			return 0, fmt.Errorf("column %d (%.24q) has a unit, but %s is a Rényi value: rename the column, %s",
				index+1, field, PriorSpendColumn, ignoreColumnRemedy)
		case foundIndex >= 0:
			return 0, fmt.Errorf("columns %d and %d are both named %s", foundIndex+1, index+1, PriorSpendColumn)
		default:
			foundIndex = index
		}
	}
	if foundIndex >= 0 && ignoredCount == 0 && slices.Contains(normalizeNames(options.IgnoredColumns), name) {
		return 0, fmt.Errorf("column %d (%.24q) is read as %s: to ignore it, pass its exact name to --ignore-column",
			foundIndex+1, fields[foundIndex], PriorSpendColumn)
	}
	return foundIndex, nil
}

// parsePriorSpend converts a Rényi value to ledger units, rounded up. An empty cell is zero.
func parsePriorSpend(text string, capacityUnits uint64) (uint64, error) {
	if text = unwrapCell(text); text == "" {
		return 0, nil
	}
	if strings.Contains(text, ",") && groupedThousandsPattern.MatchString(text) {
		return 0, fmt.Errorf("%s is %q, in which the comma may separate thousands or decimals: write a decimal point",
			PriorSpendColumn, text)
	}
	value, err := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
	var units uint64
	if err == nil {
		units, err = accounting.RoundUpToUnits(value)
	}
	if err == nil && units <= capacityUnits {
		return units, nil
	}
	capacity := accounting.RoundDownToRDP(capacityUnits)
	// The nearest float64 to the capacity's own decimal may exceed it by a few units.
	if err == nil && value <= accounting.RoundUpToRDP(capacityUnits) {
		return capacityUnits, nil
	}
	if len(text) > maxQuotedLength {
		return 0, fmt.Errorf("%s has %d characters, expected a number from 0 to the policy's capacity %v",
			PriorSpendColumn, len(text), capacity)
	}
	return 0, fmt.Errorf("%s is %q, expected a number from 0 to the policy's capacity %v", PriorSpendColumn, text, capacity)
}

// checkOtherSpends refuses a row without prior spend in which another column states some.
func (header *header) checkOtherSpends(fields []string) error {
	for _, index := range header.otherSpendIndexes {
		if hasNonzeroValue(getField(fields, index)) {
			return fmt.Errorf("%s is empty or 0, but %s is not: state the spend as a Rényi value, or remove that column %s",
				PriorSpendColumn, header.describeColumn(index), ignoreColumnRemedy)
		}
	}
	for _, column := range header.titledSpendColumns {
		field := getField(fields, column.index)
		if column.hasOwnName && hasNonzeroValue(field) || nonzeroNumberPattern.MatchString(field) || containsSpendWord(field) {
			return fmt.Errorf("%s has a value, and the text above the header suggests privacy spend: state the spend in one column whose header is %s; "+
				"if it means something else, remove that text %s",
				header.describeColumn(column.index), PriorSpendColumn, header.describeIgnoreRemedy(column.index))
		}
	}
	return nil
}

func hasNonzeroValue(field string) bool {
	text := unwrapCell(field)
	return !isMissingValue(text) && strings.Trim(text, "0.,") != ""
}
