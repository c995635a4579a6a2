package cli

import (
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// renyiValue is an amount in ledger units. In JSON it is the exact decimal Rényi value, as a number.
type renyiValue uint64

// MarshalJSON implements [encoding/json.Marshaler].
func (units renyiValue) MarshalJSON() ([]byte, error) { return []byte(units.formatExactly()), nil }

func (units renyiValue) formatExactly() json.Number {
	text := fmt.Sprintf("%d.%015d", units/accounting.UnitsPerRDP, units%accounting.UnitsPerRDP)
	return json.Number(strings.TrimSuffix(strings.TrimRight(text, "0"), "."))
}

// formatAsSpend rounds up, and formatAsAllowance down, so that text never overstates what is left.
func (units renyiValue) formatAsSpend() string {
	return formatUpperBound(accounting.RoundUpToRDP(uint64(units)))
}

func (units renyiValue) formatAsAllowance() string {
	return formatLowerBound(accounting.RoundDownToRDP(uint64(units)))
}

// printedDigitCount is the number of significant digits in text. JSON has all of them.
const printedDigitCount = 6

func formatUpperBound(value float64) string { return formatBound(value, 1) }
func formatLowerBound(value float64) string { return formatBound(value, -1) }

// formatBound rounds a non-negative value to printedDigitCount digits, toward the sign of direction.
func formatBound(value, direction float64) string {
	text := strconv.FormatFloat(value, 'g', printedDigitCount, 64)
	if nearest, _ := strconv.ParseFloat(text, 64); (nearest-value)*direction < 0 {
		lastDigit := math.Pow10(int(math.Floor(math.Log10(max(value, nearest)))) - printedDigitCount + 1)
		text = strconv.FormatFloat(nearest+direction*lastDigit, 'g', printedDigitCount, 64)
	}
	return text
}

// formatCount returns "1 patient" or "2 patients".
func formatCount[Count int | uint32 | uint64](count Count, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return fmt.Sprintf("%d %s", count, noun)
}

// convertAll returns convert of each element. The result is never nil, so JSON has [] instead of null.
func convertAll[From, To any](elements []From, convert func(From) To) []To {
	converted := make([]To, len(elements))
	for index, element := range elements {
		converted[index] = convert(element)
	}
	return converted
}
