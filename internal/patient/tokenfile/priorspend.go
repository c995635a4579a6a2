package tokenfile

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"
	"slices"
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

// spendIndex finds the tokens that are repeated with different prior spends, in 24 bytes a row. The first byte of a
// token's digest selects the bucket, which keeps each reallocation and sort small.
type spendIndex [256][]spendEntry

type spendEntry struct {
	digestPart [12]byte
	line       uint32
	units      uint64
}

func (index *spendIndex) addRow(row Row) {
	digest := row.Token.GetDigest()
	index[digest[0]] = append(index[digest[0]], spendEntry{[12]byte(digest[4:]), uint32(row.Line), row.PriorSpendUnits})
}

// checkRepeats reports each line whose prior spend differs from that of its token's first line.
func (index *spendIndex) checkRepeats() error {
	type conflict struct{ line, firstLine uint32 }
	var conflicts []conflict
	for _, entries := range index {
		slices.SortFunc(entries, func(a, b spendEntry) int {
			return cmp.Or(bytes.Compare(a.digestPart[:], b.digestPart[:]), cmp.Compare(a.line, b.line))
		})
		var first spendEntry
		for position, entry := range entries {
			if position == 0 || entry.digestPart != first.digestPart {
				first = entry
			} else if entry.units != first.units {
				conflicts = append(conflicts, conflict{entry.line, first.line})
			}
		}
	}
	slices.SortFunc(conflicts, func(a, b conflict) int { return cmp.Compare(a.line, b.line) })
	var problems Problems
	for _, found := range conflicts {
		problems.Add(int(found.line), fmt.Errorf("token repeats line %d with a different %s", found.firstLine, PriorSpendColumn))
	}
	return problems.ToError()
}
