package tokenfile

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// maxQuotedLength keeps a token in the wrong column out of an error message.
const maxQuotedLength = 24

var groupedThousandsPattern = regexp.MustCompile(`^\+?[1-9]\d{0,2},\d{3}$`)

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
