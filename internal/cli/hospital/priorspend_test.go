package hospital

import (
	"strconv"
	"testing"

	"pgregory.net/rapid"

	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestPrintedEntryParsesToTheSameUnits(t *testing.T) {
	for _, text := range []string{"0", "0.1", "0.65", "3.5", "120", "0.001"} {
		if printed := common.RenyiValue(testutil.Must(common.ParseEntryValue(text))).FormatAsEntry(); printed != text {
			t.Errorf("%s is printed as %s", text, printed)
		}
	}
	rapid.Check(t, func(t *rapid.T) {
		value := float64(rapid.Uint64Range(0, 1<<60).Draw(t, "numerator")) / (1 << 60) * rapid.Float64Range(0, 1000).Draw(t, "scale")
		units := testutil.Must(common.ParseEntryValue(strconv.FormatFloat(value, 'g', -1, 64)))
		if printed := common.RenyiValue(units).FormatAsEntry(); testutil.Must(common.ParseEntryValue(printed)) != units {
			t.Fatalf("%d units are printed as %s, which parses to other units", units, printed)
		}
	})
}
