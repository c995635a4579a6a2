package aggregator

import (
	"strings"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

func TestCountAvailableTrusteesReturnsTheMinimumOverStudies(t *testing.T) {
	// Each field is a trustee, and each character a process that is up (+) or has failed (-).
	for states, expectedCount := range map[string]int{
		"+ + + +": 4, "- - + +": 2, "-+ +- ++ ++": 3, "+- +- ++ ++": 2, "+- ++- + +": 2, "+- -+-+ + +": 3,
	} {
		var healthByTrustee [][]*pomonav1.TrusteeProcessHealth
		for trusteeStates := range strings.FieldsSeq(states) {
			var processes []*pomonav1.TrusteeProcessHealth
			for _, state := range trusteeStates {
				processes = append(processes, &pomonav1.TrusteeProcessHealth{Error: strings.Trim(string(state), "+")})
			}
			healthByTrustee = append(healthByTrustee, processes)
		}
		if count := countAvailableTrustees(healthByTrustee); count != expectedCount {
			t.Errorf("states %q: count is %d, expected %d", states, count, expectedCount)
		}
	}
}
