package budget

import (
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

func TestHistogramCountsBothSidesOfEachEdge(t *testing.T) {
	shard := &Shard{
		remainingUnits: []uint64{0, 9, 10, 989, 990, 1000, 0, accounting.MaxCapacityUnits},
		policyIDs:      []uint8{0, 0, 0, 0, 0, 0, 2, 2},
	}
	shard.policies[0], shard.policies[2] = &pomonav1.Policy{CapacityUnits: 1000}, &pomonav1.Policy{Id: 2, CapacityUnits: accounting.MaxCapacityUnits}
	query := &statev1.ShardQuery_GetAllowanceHistogram{GetAllowanceHistogram: &pomonav1.GetAllowanceHistogramRequest{ThresholdUnits: []uint64{10}}}
	histograms := shard.answer(&statev1.ShardQuery{Operation: query}).AllowanceHistograms.GetHistograms()
	if len(histograms) != 2 {
		t.Fatalf("histograms are %v, expected 2", histograms)
	}
	for index, expected := range []struct {
		policyID            uint32
		patientCounts       [HistogramBinCount]uint64
		belowThresholdCount uint64
	}{
		{0, [HistogramBinCount]uint64{0: 2, 1: 1, 98: 1, 99: 2}, 2},
		{2, [HistogramBinCount]uint64{0: 1, 99: 1}, 0},
	} {
		actual := histograms[index]
		if actual.PolicyId != expected.policyID || [HistogramBinCount]uint64(actual.PatientCounts) != expected.patientCounts || actual.BelowThresholdCount != expected.belowThresholdCount {
			t.Errorf("histogram is %v, expected %v", actual, expected)
		}
	}
}

func BenchmarkHistogramOfMillionPatients(b *testing.B) {
	const patientCount = 1_000_000
	shard := &Shard{remainingUnits: make([]uint64, patientCount), policyIDs: make([]uint8, patientCount)}
	shard.policies[0] = &pomonav1.Policy{CapacityUnits: 5 * accounting.UnitsPerRDP}
	for slot := range shard.remainingUnits {
		shard.remainingUnits[slot] = uint64(slot) * 0x9e3779b97f4a7c15 % shard.policies[0].CapacityUnits
	}
	for b.Loop() {
		shard.getAllowanceHistogram(&pomonav1.GetAllowanceHistogramRequest{})
	}
}
