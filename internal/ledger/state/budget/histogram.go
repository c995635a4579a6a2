package budget

import (
	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// HistogramBinCount is the length of AllowanceHistogram.patient_counts.
const HistogramBinCount = 100

// policyTally counts the patients of one policy.
type policyTally struct {
	binUnits, thresholdUnits, belowThresholdCount uint64
	patientCounts                                 [HistogramBinCount]uint64
}

// getAllowanceHistogram makes one pass over the balances.
func (shard *Shard) getAllowanceHistogram(query *pomonav1.GetAllowanceHistogramRequest) *statev1.ShardResult {
	var tallies [MaxPolicyCount]*policyTally
	for id, policy := range shard.policies {
		if policy == nil {
			continue
		}
		// Rounding the width up never puts a patient in too high a bin.
		tallies[id] = &policyTally{binUnits: max(1, (policy.CapacityUnits+HistogramBinCount-1)/HistogramBinCount)}
		if id < len(query.ThresholdUnits) {
			tallies[id].thresholdUnits = query.ThresholdUnits[id]
		}
	}
	for slot, units := range shard.remainingUnits {
		tally := tallies[shard.policyIDs[slot]]
		tally.patientCounts[min(units/tally.binUnits, HistogramBinCount-1)]++
		var isBelow uint64
		if units < tally.thresholdUnits {
			isBelow = 1
		}
		tally.belowThresholdCount += isBelow
	}
	response := &pomonav1.GetAllowanceHistogramResponse{}
	for id, tally := range tallies {
		if tally != nil {
			response.Histograms = append(response.Histograms, &pomonav1.AllowanceHistogram{PolicyId: uint32(id), PatientCounts: tally.patientCounts[:], BelowThresholdCount: tally.belowThresholdCount})
		}
	}
	return &statev1.ShardResult{AllowanceHistograms: response}
}
