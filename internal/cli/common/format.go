package common

import (
	"encoding/json"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ops/health"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// RenyiValue is an amount in ledger units. In JSON it is the exact decimal Rényi value, as a number.
type RenyiValue uint64

// MarshalJSON implements [encoding/json.Marshaler].
func (units RenyiValue) MarshalJSON() ([]byte, error) { return []byte(units.FormatExactly()), nil }

func (units RenyiValue) FormatExactly() json.Number {
	text := fmt.Sprintf("%d.%015d", units/accounting.UnitsPerRDP, units%accounting.UnitsPerRDP)
	return json.Number(strings.TrimSuffix(strings.TrimRight(text, "0"), "."))
}

// FormatAsSpend rounds up, and formatAsAllowance down, so that text never overstates what is left.
func (units RenyiValue) FormatAsSpend() string {
	return FormatUpperBound(accounting.RoundUpToRDP(uint64(units)))
}

func (units RenyiValue) FormatAsAllowance() string {
	return formatLowerBound(accounting.RoundDownToRDP(uint64(units)))
}

// printedDigitCount is the number of significant digits in text. JSON has all of them.
const printedDigitCount = 6

func FormatUpperBound(value float64) string { return formatBound(value, 1) }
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

// FormatCount returns "1 patient" or "2 patients".
func FormatCount[Count int | uint32 | uint64](count Count, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return fmt.Sprintf("%d %s", count, noun)
}

// ConvertAll returns convert of each element. The result is never nil, so JSON has [] instead of null.
func ConvertAll[From, To any](elements []From, convert func(From) To) []To {
	converted := make([]To, len(elements))
	for index, element := range elements {
		converted[index] = convert(element)
	}
	return converted
}

var plainShellWordPattern = regexp.MustCompile(`^[\w./+-]+$`)

func QuoteShellWord(word string) string {
	if plainShellWordPattern.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}

func FormatOutcomeState(state pomonav1.OutcomeState) string {
	return health.FormatEnum(state, "OUTCOME_STATE_")
}

// FormatAsEntry returns a short text that an import reads as units, so that a correction to the printed value
// changes nothing. Units from the API may have no such text, and then get the exact one.
func (units RenyiValue) FormatAsEntry() string {
	// An import rounds up, so the value that it read is at most units.
	value := accounting.RoundDownToRDP(uint64(units))
	for digitCount := 12; digitCount <= 17; digitCount++ {
		text := strconv.FormatFloat(value, 'g', digitCount, 64)
		if parsed, err := ParseEntryValue(text); err == nil && parsed == uint64(units) {
			return text
		}
	}
	return string(units.FormatExactly())
}

// FormatAsTotal omits the last digits, in which the rounding of several entries adds up.
func (units RenyiValue) FormatAsTotal() string {
	return strconv.FormatFloat(float64(units)/accounting.UnitsPerRDP, 'g', 12, 64)
}

func ParseEntryValue(text string) (units uint64, err error) {
	value, err := strconv.ParseFloat(text, 64)
	if err != nil {
		return 0, err
	}
	return accounting.RoundUpToUnits(value)
}
