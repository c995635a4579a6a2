package grants

import (
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// spendStepCount makes each step 5%.
const spendStepCount = 20

// roundSpentUnits returns what an ended study costs its project: its spend, rounded up to a step of what its charged rounds
// reserved. A round is charged less than it reserved by an amount that depends on the number of clients that dropped out,
// which a researcher must not read from the project's remainder.
func roundSpentUnits(spec *studyspec.Spec, study *pomonav1.Study, policies []*pomonav1.Policy) []uint64 {
	lastRound := study.CurrentRound - 1
	if study.ReleasePending {
		lastRound++
	}
	roundedUnits := make([]uint64, len(study.SpentUnits))
	for id, spentUnits := range study.SpentUnits {
		if roundedUnits[id] = spentUnits; id >= len(policies) {
			continue
		}
		reservedUnits := spec.ComputeReservedUnits(lastRound, int(policies[id].Order))
		for step := range uint64(spendStepCount + 1) {
			if units := accounting.ScaleUnits(reservedUnits, step*accounting.ShareDenominator/spendStepCount); units >= spentUnits {
				roundedUnits[id] = units
				break
			}
		}
	}
	return roundedUnits
}
