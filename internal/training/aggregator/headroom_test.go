package aggregator

import (
	"slices"
	"testing"
	"time"
)

// simulateBalancing starts with 60 equal studies on each aggregator, and returns each one's highest study count
// after the first five minutes of an hour. At each release, a study moves by the decision group's rule.
func simulateBalancing(capacities []float64) (highestCounts []uint64, moveCount int) {
	const studyLoad, initialCount, intervalsPerPeriod = 1000, 60, 10
	sets, holders := make([]*leaseSet, len(capacities)), []int{}
	for index := range sets {
		sets[index], holders = newLeaseSet(), append(holders, slices.Repeat([]int{index}, initialCount)...)
		sets[index].recordRenewal(0, initialCount*studyLoad, false)
	}
	highestCounts = make([]uint64, len(sets))
	for interval := range int(time.Hour / headroomInterval) {
		for study := interval % intervalsPerPeriod; study < len(holders); study += intervalsPerPeriod {
			totals := make([]uint64, len(sets))
			for index, set := range sets {
				totals[index], _ = set.describeOthers(1)
			}
			source, target := holders[study], slices.Index(totals, slices.Min(totals))
			if totals[target]+studyLoad < totals[source] {
				sets[source].recordRenewal(0, sets[source].totalLoad-studyLoad, false)
				sets[target].recordRenewal(0, sets[target].totalLoad+studyLoad, false)
				holders[study], moveCount = target, moveCount+1
			}
		}
		for index, set := range sets {
			studyCount := set.totalLoad / studyLoad
			set.recordUtilization(min(float64(studyCount)/capacities[index], 1))
			if interval >= int(5*time.Minute/headroomInterval) {
				highestCounts[index] = max(highestCounts[index], studyCount)
			}
		}
	}
	return highestCounts, moveCount
}

func TestStudiesLeaveAnAggregatorWithoutHeadroom(t *testing.T) {
	for _, capacities := range [][]float64{{40, 150}, {25, 100, 100, 100}, {30, 45, 120, 120}} {
		highestCounts, moveCount := simulateBalancing(capacities)
		t.Logf("capacities %v: highest study counts %v, moveCount %d", capacities, highestCounts, moveCount)
		for index, capacity := range capacities {
			if count := float64(highestCounts[index]); count > capacity || count < capacity/2 {
				t.Errorf("highest study counts are %v, expected from half to all of capacities %v", highestCounts, capacities)
			}
		}
	}
}

func TestNoStudyMovesIfAllOrNoAggregatorsHaveHeadroom(t *testing.T) {
	for _, capacities := range [][]float64{{75, 500}, {30, 30, 30}} {
		if _, moveCount := simulateBalancing(capacities); moveCount != 0 {
			t.Errorf("moveCount is %d with capacities %v, expected 0", moveCount, capacities)
		}
	}
}
