package aggregator

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

// The errors below become an outcome's detail, which the operator and auditors see, and researchers do not.

func countMembersByHospital(members []*member) map[string]int {
	counts := map[string]int{}
	for _, member := range members {
		counts[member.key.Principal.Hospital]++
	}
	return counts
}

// refuseRoster names the hospitals that did not join. A study does not list its hospitals, so the expected ones
// are those of this runner's last accepted roster, and before that all of the manifest.
func (runner *studyRunner) refuseRoster(attempt *attempt, joined []*member, cause error) error {
	attempt.lacksClients = len(joined) < int(attempt.definition.spec.GetClientCount())
	reason, expectedCounts, label := reasonRosterRefused, runner.rosterCounts, "missing since the last roster"
	if expectedCounts == nil {
		expectedCounts, label = map[string]int{}, "that did not join"
		for _, hospital := range runner.aggregator.identity.GetManifest().Hospitals {
			expectedCounts[hospital.Name] = 1
		}
		if attempt.id.GetRound() == 1 {
			reason = reasonAwaitingApprovals
		}
	}
	return refusal{reason, addMissingHospitals(cause, label, expectedCounts, countMembersByHospital(joined))}
}

// checkEncoding refuses a roster for which the study's settings are infeasible, unless further clients may help.
func checkEncoding(attempt *attempt, roster *secagg.Roster) error {
	_, err := quantization.DeriveParameters(attempt.getMechanism().Settings, roster.GetClientCount(), roster.GetLargestHospitalSize())
	switch {
	case err != nil && !errors.Is(err, quantization.ErrTooFewSurvivors):
		return refusal{reasonNoEncoding, err}
	case err != nil && roster.GetClientCount() == int(attempt.definition.spec.GetClientCount()):
		return refusal{reasonDropoutTooHigh, err}
	}
	return nil
}

// listSurvivors closes the uploads, and returns the members that have uploaded.
func (admission *admission) listSurvivors() []*member {
	return admission.selectMembers(admission.round.FixSurvivors())
}

func (admission *admission) selectMembers(survived []bool) (survivors []*member) {
	for clientIndex, hasSurvived := range survived {
		if hasSurvived {
			survivors = append(survivors, admission.members[clientIndex])
		}
	}
	return survivors
}

// refuseSurvivors names the hospitals whose clients joined and did not upload.
func (admission *admission) refuseSurvivors(cause error) error {
	return refusal{reasonTooManyDropouts, addMissingHospitals(
		cause, "that did not upload", countMembersByHospital(admission.members), countMembersByHospital(admission.listSurvivors()))}
}

// addMissingHospitals appends to cause each hospital that has fewer clients than expected.
func addMissingHospitals(cause error, label string, expectedCounts, actualCounts map[string]int) error {
	var entries []string
	for _, hospital := range slices.Sorted(maps.Keys(expectedCounts)) {
		switch expectedCount, actualCount := expectedCounts[hospital], actualCounts[hospital]; {
		case actualCount == 0:
			entries = append(entries, hospital)
		case actualCount < expectedCount:
			entries = append(entries, fmt.Sprintf("%s (%d of %d clients)", hospital, expectedCount-actualCount, expectedCount))
		}
	}
	if len(entries) == 0 {
		return cause
	}
	return fmt.Errorf("%w; hospitals %s (%d): %s", cause, label, len(entries), strings.Join(entries, ", "))
}
