package studyspec

import pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"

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
