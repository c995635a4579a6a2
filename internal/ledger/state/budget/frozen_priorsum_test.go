package budget

import (
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
)

func TestPriorSpendOfMergedTokens(t *testing.T) {
	type (
		tokens = []*statev1.TokenPriorSpend
		values = []*statev1.PriorSpendValue
	)
	sources := []string{"", "north", "south"}
	for name, testCase := range map[string]struct {
		tokens        tokens
		expectedUnits uint64
	}{
		"total includes a duplicate's lost total": {tokens{
			{Values: values{{Hospital: "north", Units: 40, DuplicateCount: 1}}}, {MinTotalUnits: 30},
		}, 40},
		"duplicate repeats its unattributed value": {tokens{
			{Values: values{{Hospital: "west", Units: 1}}},
			{UnattributedUnits: 30, SourceHospitals: sources, Values: values{{Hospital: "north", Units: 30}}},
		}, 31},
		"total repeats an unattributed value": {tokens{
			{Values: values{{Hospital: "north", Units: 5}, {Hospital: "north", Units: 30, DuplicateCount: 1}}},
			{UnattributedUnits: 30, SourceHospitals: sources},
		}, 35},
		"higher totals identify no source": {tokens{
			{Values: values{{Hospital: "north", Units: 31, DuplicateCount: 1}, {Hospital: "south", Units: 32, DuplicateCount: 1}}},
			{UnattributedUnits: 30, SourceHospitals: sources},
		}, 93},
		"unshared total equals a shared value": {tokens{
			{Values: values{{Hospital: "north", Units: 10, DuplicateCount: 1}}},
			{Values: values{{Hospital: "north", Units: 10, Shared: true}, {Hospital: "south", Units: 10}}},
		}, 20},
	} {
		if units := sumPersonPriorSpend(testCase.tokens, 0).units; units != testCase.expectedUnits {
			t.Errorf("%s: prior spend is %d, expected %d", name, units, testCase.expectedUnits)
		}
	}
}
