package budget

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
)

func makeMergeUpdate(number int, state *statev1.MergeState) *statev1.ShardCommand {
	update := &statev1.UpdateMerge{TokenDigest: makeDigests([]int{number}), State: state}
	return &statev1.ShardCommand{Operation: &statev1.ShardCommand_UpdateMerge{UpdateMerge: update}}
}

func TestMergeDependsOnNeitherOrderNorCheckpoints(t *testing.T) {
	commands := []*statev1.ShardCommand{
		makeMergeUpdate(0, &statev1.MergeState{TokenCount: 2}),
		makeMergeUpdate(0, &statev1.MergeState{TokenCount: 2, Finished: true, SpendUnits: 200}),
		makeMergeUpdate(0, &statev1.MergeState{TokenCount: 3}),
		makeMergeUpdate(0, &statev1.MergeState{TokenCount: 3, Finished: true, SpendUnits: 10, OverlapUnits: 4}),
		makeMergeUpdate(0, &statev1.MergeState{TokenCount: 3, Finished: true, SpendUnits: 20, OverlapUnits: 8}),
		makeMergeUpdate(1, &statev1.MergeState{TokenCount: 2, KeptDigest: makeDigests([]int{0})}),
		makeSettle(0, 1, makeCharge(0, 30, nil)),
	}
	var first *testShard
	for seed := range uint64(100) {
		shard, random := newTestShard(t, 3), rand.New(rand.NewPCG(seed, 0))
		shard.mustApply(makeReserve(0, 90, makeSet(0, 1, 2)))
		for _, position := range random.Perm(2 * len(commands)) {
			if shard.mustApply(commands[position/2]); random.IntN(3) == 0 {
				shard.restart()
			}
		}
		shard.restart()
		shard.expectRemaining(100-30-20-4, 0, 70)
		if first == nil {
			first = shard
		} else if !reflect.DeepEqual(shard.store, first.store) {
			t.Fatalf("seed %d stores other bytes than seed 0", seed)
		}
	}
}

func TestHistogramOmitsDuplicates(t *testing.T) {
	shard := newTestShard(t, 3)
	shard.mustApply(makeRoundReserve("a", 0, 10, nil, 0, 1, 2))
	shard.mustApply(makeSettle(0, 0, makeCharge(0, 10, nil)))
	for number := 1; number <= 2; number++ {
		command := makeMergeUpdate(number, &statev1.MergeState{TokenCount: 3, KeptDigest: makeDigests([]int{0})})
		command.GetUpdateMerge().ConsentWithdrawn = number == 2
		shard.mustApply(command)
	}
	for _, study := range []string{"", "a"} {
		result := shard.getAllowanceHistogram(&pomonav1.GetAllowanceHistogramRequest{Study: study})
		actual, expectedCounts := result.AllowanceHistograms.Histograms[0], [HistogramBinCount]uint64{90: 1}
		if [HistogramBinCount]uint64(actual.PatientCounts) != expectedCounts || actual.WithdrawnCount != 0 {
			t.Errorf("study %q: histogram is %v, expected only 1 patient, with 90 units", study, actual)
		}
	}
}

// BenchmarkRoundBesideDuplicates applies rounds that name none of the shard's duplicates.
func BenchmarkRoundBesideDuplicates(b *testing.B) {
	const slotCount, cohortSize = 875_000, 187_500
	order := rand.New(rand.NewPCG(1, 2)).Perm(slotCount)
	var slots []uint32
	for _, slot := range order[:cohortSize] {
		slots = append(slots, uint32(slot))
	}
	for name, duplicateCount := range map[string]int{"none": 0, "10000": 10_000} {
		b.Run(name, func(b *testing.B) {
			shard, cohort := newTestShard(b, slotCount), makeSet(slots...)
			for _, number := range order[cohortSize:][:duplicateCount] {
				shard.mustApply(makeMergeUpdate(number, &statev1.MergeState{TokenCount: 2, KeptDigest: makeDigests(order[:1])}))
			}
			for sequence := uint64(0); b.Loop(); sequence++ {
				shard.mustApply(makeReserve(sequence, 1, cohort))
				shard.mustApply(makeSettle(sequence, sequence+1, &statev1.ShardDecision{Sequence: sequence}))
			}
		})
	}
}

func TestKeptTokenIsDeniedWithoutACostUnderItsDuplicatesPolicy(t *testing.T) {
	shard := newTestShard(t, 2)
	command := makeMergeUpdate(0, &statev1.MergeState{TokenCount: 2, Finished: true})
	command.GetUpdateMerge().DuplicatePolicyIds = []uint32{0}
	shard.mustApply(command)
	for sequence, costUnits := range [][]uint64{{0, 10}, {0, 20, 3}, {7, 5}} {
		reserve := makeReserve(uint64(sequence), 0, makeSet(0, 1))
		reserve.GetReserve().CostUnits = costUnits
		shard.mustApply(reserve)
		shard.restart()
	}
	shard.expectRemaining(100-5, 100-35)
}

func TestStatisticsAndHistogramCountAMergedPersonOnce(t *testing.T) {
	shard := newTestShard(t, 3)
	shard.mustApply(makeMergeUpdate(0, &statev1.MergeState{TokenCount: 2}))
	shard.mustApply(makeMergeUpdate(1, &statev1.MergeState{TokenCount: 2, KeptDigest: makeDigests([]int{0})}))
	for range 2 {
		statistics := shard.answerQuery(&statev1.ShardQuery{Operation: &statev1.ShardQuery_GetStatistics{}}).Statistics
		var histogramCount uint64
		for _, histogram := range shard.getAllowanceHistogram(&pomonav1.GetAllowanceHistogramRequest{}).AllowanceHistograms.Histograms {
			for _, count := range histogram.PatientCounts {
				histogramCount += count
			}
		}
		if statistics.PatientCount != 2 || histogramCount != 2 {
			t.Errorf("the statistics count %d patients and the histogram %d, expected 2", statistics.PatientCount, histogramCount)
		}
		shard.restart()
	}
}

func TestJoinOfMergeStatesKeepsTheLaterOneInEitherOrder(t *testing.T) {
	makeState := func(spendUnits uint64, duplicates ...*statev1.TokenPriorSpend) *statev1.MergeState {
		return &statev1.MergeState{TokenCount: 2, Finished: true, SpendUnits: spendUnits, Duplicates: duplicates}
	}
	states := []*statev1.MergeState{
		makeState(35),
		makeState(5, &statev1.TokenPriorSpend{UnattributedUnits: 30}),
		makeState(5, &statev1.TokenPriorSpend{UnattributedUnits: 30, RequiresEqualValue: true}),
	}
	for position, later := range states {
		for _, earlier := range states[:position] {
			if first, second := joinMergeStates(earlier, later), joinMergeStates(later, earlier); !proto.Equal(first, later) || !proto.Equal(second, later) {
				t.Errorf("the joins with %v are %v and %v, expected %v", earlier, first, second, later)
			}
		}
	}
}

func TestMergedPersonHasTheLowestCapacityOfItsTokens(t *testing.T) {
	var duplicates []*statev1.Balance
	for _, capacityUnits := range []uint64{70, 40, 150} {
		duplicates = append(duplicates, &statev1.Balance{
			Policy: &pomonav1.Policy{CapacityUnits: capacityUnits}, Statement: &pomonav1.Statement{}, PriorSpend: &statev1.TokenPriorSpend{},
		})
	}
	shard := newTestShard(t, 1)
	shard.mustApply(makeMergeUpdate(0, DescribeDuplicates(testPolicy, duplicates)))
	shard.expectRemaining(40)
}

func TestKeptTokenIsDeniedIfTheCostsEndBeforeItsDuplicatesPolicy(t *testing.T) {
	shard := newTestShard(t, 2)
	command := makeMergeUpdate(0, &statev1.MergeState{TokenCount: 3, Finished: true})
	command.GetUpdateMerge().DuplicatePolicyIds = []uint32{testPolicy.Id, testPolicy.Id + 1}
	shard.mustApply(command)
	shard.mustApply(makeReserve(0, 10, makeSet(0, 1)))
	shard.expectRemaining(100, 90)
}

// The ledger verifies a round's patients against this set, so a duplicate must not take the last slot out of it.
func TestEnrollmentOfAllHospitalsHasEverySlotAfterAMerge(t *testing.T) {
	shard := newTestShard(t, 3)
	shard.mustApply(makeMergeUpdate(0, &statev1.MergeState{TokenCount: 2}))
	shard.mustApply(makeMergeUpdate(1, &statev1.MergeState{TokenCount: 2, KeptDigest: makeDigests([]int{0})}))
	if slotCount := shard.getEnrollment(&pomonav1.GetEnrollmentRequest{}).EnrolledPatients.PatientCount; slotCount != 3 {
		t.Errorf("the enrollment has %d slots, expected 3", slotCount)
	}
}

func TestKeptTokenKeepsItsDuplicatesFloor(t *testing.T) {
	for _, testCase := range []struct{ withheldUnits, costUnits, expectedUnits uint64 }{{0, 50, 50}, {0, 51, 100}, {60, 20, 20}, {60, 21, 40}} {
		shard := newTestShard(t, 2)
		update := makeMergeUpdate(0, &statev1.MergeState{TokenCount: 2, Finished: true, WithheldUnits: testCase.withheldUnits})
		update.GetUpdateMerge().DuplicatePolicyIds = []uint32{0}
		shard.mustApply(update)
		versioned.WriteVersion(shard.store, clusterversion.Current)
		shard.restart()
		// The duplicate's policy has a far larger capacity, and a floor of half of it.
		command := makeReserve(0, testCase.costUnits, makeSet(0, 1))
		reserve := command.GetReserve()
		reserve.CostUnits[0], reserve.FloorUnits, reserve.FloorBillionths = 1, []uint64{5000}, []uint64{500_000_000}
		shard.mustApply(command)
		shard.expectRemaining(testCase.expectedUnits, 100-testCase.costUnits)
	}
}

func TestOwnFloorOfAKeptTokenIsAShareOfTheMergedCapacity(t *testing.T) {
	for costUnits, expectedUnits := range map[uint64]uint64{20: 20, 21: 40} {
		shard := newTestShard(t, 2)
		update := makeMergeUpdate(0, &statev1.MergeState{TokenCount: 2, Finished: true, WithheldUnits: 60})
		update.GetUpdateMerge().DuplicatePolicyIds = []uint32{0}
		shard.mustApply(update)
		versioned.WriteVersion(shard.store, clusterversion.Current)
		shard.restart()
		command := makeReserve(0, costUnits, makeSet(0, 1))
		reserve := command.GetReserve()
		reserve.CostUnits[0], reserve.FloorUnits, reserve.FloorBillionths = 1, []uint64{0, 50}, []uint64{0, 500_000_000}
		shard.mustApply(command)
		shard.expectRemaining(expectedUnits, 100-costUnits)
	}
}
