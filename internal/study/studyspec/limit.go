package studyspec

import (
	"fmt"
	"math"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// ComputeAllowedShare returns the share of a policy's capacity that the study may charge one patient: the lower of its
// own max_allowance_share and the policy's ceiling. The study keeps the ceiling under which it was created if the
// current one is lower. created is nil for a study that does not exist yet.
func (spec *Spec) ComputeAllowedShare(policy *pomonav1.Policy, created *pomonav1.Study) float64 {
	var keptShare float64
	if shares := created.GetCeilingShares(); int(policy.GetId()) < len(shares) {
		keptShare = shares[policy.GetId()]
	} else if created != nil {
		keptShare = policy.GetInitialMaxAllowanceShare()
	}
	return min(spec.GetMaxAllowanceShare(), max(keptShare, policy.GetMaxAllowanceShare()))
}

// ComputeReservedUnits returns what the rounds up to lastRound reserve at a Rényi order. It saturates, and is the highest
// uint64 for an invalid order.
func (spec *Spec) ComputeReservedUnits(lastRound uint64, order int) (totalUnits uint64) {
	for _, rounds := range spec.SplitRounds(1, lastRound) {
		roundUnits, err := rounds.ComputeCostUnits(order)
		if err != nil {
			return math.MaxUint64
		}
		totalUnits = accounting.AddUnits(totalUnits, accounting.MultiplyUnits(roundUnits, rounds.Count))
	}
	return totalUnits
}

// ComputeGrantUnits returns what the study needs from its project, by policy ID: the cost of all rounds, up to its allowed
// share. That is zero under a policy whose limit admits no round. created is as in [Spec.ComputeAllowedShare].
func (spec *Spec) ComputeGrantUnits(policies []*pomonav1.Policy, created *pomonav1.Study) []uint64 {
	// The node that opens a round may compute a cost that differs in its last bits, and the last round must still fit.
	const marginShift = 32
	grantUnits := make([]uint64, len(policies))
	for id, policy := range policies {
		limitUnits := uint64(math.MaxUint64)
		if share := spec.ComputeAllowedShare(policy, created); share < 1 {
			limitUnits = accounting.ComputeShareUnits(policy.GetCapacityUnits(), share)
		}
		totalUnits := spec.ComputeReservedUnits(spec.GetRoundCount(), int(policy.GetOrder()))
		for _, rounds := range spec.SplitRounds(1, spec.GetRoundCount()) {
			if roundUnits, err := rounds.ComputeCostUnits(int(policy.GetOrder())); err == nil && roundUnits <= limitUnits {
				grantUnits[id] = min(accounting.AddUnits(totalUnits, totalUnits>>marginShift), limitUnits)
			}
		}
	}
	return grantUnits
}

// DeniedPercentStep is the precision with which a researcher learns how much of a cohort is depleted. A study stores only
// the rounded percentage, and the abort is decided from that, so an abort reveals no more than the percentage does.
const DeniedPercentStep = 5

// DefaultMaxDeniedPercent is the limit of a new study that states no max_denied_fraction.
const DefaultMaxDeniedPercent = 10

// ConvertDeniedFraction returns a max_denied_fraction as a percentage. Zero, which states none, is valid.
func ConvertDeniedFraction(fraction float64) (uint32, error) {
	const tolerance = 1e-9
	stepCount := math.Round(fraction * 100 / DeniedPercentStep)
	if fraction != 0 && !(stepCount >= 1 && fraction <= 1 && math.Abs(fraction-stepCount*DeniedPercentStep/100) < tolerance) {
		return 0, fmt.Errorf("max_denied_fraction is %v, expected a multiple of 0.05 from 0.05 to 1", fraction)
	}
	return uint32(stepCount) * DeniedPercentStep, nil
}
