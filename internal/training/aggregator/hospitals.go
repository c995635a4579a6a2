package aggregator

import (
	"fmt"
	"slices"

	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

const reasonTooFewHospitals = "too few hospitals have an admitted patient" +
	"; the others named none, or theirs have withdrawn, lack allowance or are on an unreachable shard"

// countHospitals returns the number of hospitals with an assigned patient. Sampled ones cannot count, because the samples
// are secret.
func countHospitals(members []*member) int {
	hospitals := map[string]bool{}
	for _, member := range members {
		if slices.ContainsFunc(member.patients.mask, func(bits byte) bool { return bits != 0 }) {
			hospitals[member.key.Principal.Hospital] = true
		}
	}
	return len(hospitals)
}

// checkHospitalCount refuses a sum over the patients of too few hospitals. The update of a client without patients is
// only noise, and hides no other.
func checkHospitalCount(members []*member) error {
	if count := countHospitals(members); count < secagg.MinHospitalCount {
		return fmt.Errorf("%d hospitals have an assigned patient, expected at least %d", count, secagg.MinHospitalCount)
	}
	return nil
}
