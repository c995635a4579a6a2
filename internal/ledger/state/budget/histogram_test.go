package budget

import (
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

func TestHistogramCountsBothSidesOfEachEdge(t *testing.T) {
	shard := &Shard{store: statestore.MemoryStore{},
		remainingUnits: []uint64{0, 9, 10, 989, 990, 1000, 0, accounting.MaxCapacityUnits, 5, 500},
		policyIDs:      []uint8{0, 0, 0, 0, 0, 0, 2, 2, 0, 0},
		withdrawn:      patient.NewSet(8, 9),
		duplicates:     patient.NewSet(),
		withUnrestated: patient.NewSet(),
	}
	shard.policies[0], shard.policies[2] = &pomonav1.Policy{
		CapacityUnits: 1000,
	}, &pomonav1.Policy{
		Id:            2,
		CapacityUnits: accounting.MaxCapacityUnits,
	}
	query := &statev1.ShardQuery_GetAllowanceHistogram{
		GetAllowanceHistogram: &pomonav1.GetAllowanceHistogramRequest{ThresholdUnits: []uint64{10}},
	}
	histograms := shard.answerQuery(&statev1.ShardQuery{Operation: query}).AllowanceHistograms.GetHistograms()
	if len(histograms) != 2 {
		t.Fatalf("histograms are %v, expected 2", histograms)
	}
	for index, expected := range []struct {
		policyID            uint32
		patientCounts       [HistogramBinCount]uint64
		belowThresholdCount uint64
		withdrawnCount      uint64
	}{
		{0, [HistogramBinCount]uint64{0: 2, 1: 1, 98: 1, 99: 2}, 2, 2},
		{2, [HistogramBinCount]uint64{0: 1, 99: 1}, 0, 0},
	} {
		actual := histograms[index]
		if actual.PolicyId != expected.policyID || [HistogramBinCount]uint64(actual.PatientCounts) != expected.patientCounts ||
			actual.BelowThresholdCount != expected.belowThresholdCount || actual.WithdrawnCount != expected.withdrawnCount {
			t.Errorf("histogram is %v, expected %v", actual, expected)
		}
	}
}

func TestHistogramOfStudyCountsItsLatestCohort(t *testing.T) {
	shard := &testShard{t: t, store: statestore.MemoryStore{}}
	shard.open()
	shard.mustApply(makeEnroll("", &pomonav1.Policy{Id: 1, CapacityUnits: 1 << 60}, makeRange(blockSlotCount+2), nil))
	for sequence := range uint64(foldInterval + 2) {
		slot := uint32(sequence % 2)
		reserve := makeReserve(sequence, 1, makeSet(slot, blockSlotCount+slot))
		reserve.GetReserve().Study = "heart"
		shard.mustApply(reserve)
		shard.mustApply(makeSettle(sequence, sequence, makeCharge(sequence, 1, makeSet())))
		expectedCounts := map[string]uint64{"heart": 2, "unknown": 0}
		if sequence == foldInterval-1 {
			expectedCounts["heart"]++ // Block 0 was just folded, so both of its patients count.
		}
		for study, expectedCount := range expectedCounts {
			result := shard.getAllowanceHistogram(&pomonav1.GetAllowanceHistogramRequest{Study: study})
			count := result.AllowanceHistograms.Histograms[0].PatientCounts[HistogramBinCount-1]
			if count != expectedCount {
				t.Errorf("sequence %d, study %q: count is %d, expected %d", sequence, study, count, expectedCount)
			}
		}
	}
}

func BenchmarkHistogramOfMillionPatients(b *testing.B) {
	const patientCount = 1_000_000
	shard := &Shard{store: statestore.MemoryStore{}, remainingUnits: make([]uint64, patientCount), policyIDs: make([]uint8, patientCount)}
	shard.withdrawn, shard.withExcess = patient.NewSet(), patient.NewSet()
	shard.policies[0] = &pomonav1.Policy{CapacityUnits: 5 * accounting.UnitsPerRDP}
	for slot := range shard.remainingUnits {
		shard.remainingUnits[slot] = uint64(slot) * 0x9e3779b97f4a7c15 % shard.policies[0].CapacityUnits
	}
	for b.Loop() {
		shard.getAllowanceHistogram(&pomonav1.GetAllowanceHistogramRequest{})
	}
}
