package secagg

import (
	"errors"
	"fmt"
	"slices"
)

// ErrUnsafeSurvivors means that a survivor set has too few hospitals or too few
// clients, or is disconnected, so that unmasking it could reveal more than one
// sufficiently noised sum.
var ErrUnsafeSurvivors = errors.New("unsafe survivor set")

// checkSurvivors checks that the survivors come from at least MinHospitalCount
// hospitals and that, without any one hospital's clients, they are connected
// and number at least minHonestSurvivors. It returns h', the number of
// survivors outside the largest surviving hospital.
func checkSurvivors(roster *Roster, neighbors graph, survived []bool, minHonestSurvivors int) (int, error) {
	search := connectivitySearch{hospitals: roster.hospitals, survivorCounts: make([]int, len(roster.hospitalSizes))}
	hospitalCount := 0
	for client, hospital := range roster.hospitals {
		if survived[client] {
			if search.survivorCounts[hospital] == 0 {
				hospitalCount++
			}
			search.survivorCounts[hospital]++
			search.survivorCount++
		}
	}
	if hospitalCount < MinHospitalCount {
		return 0, fmt.Errorf("survivors come from %d hospitals, expected at least %d: %w",
			hospitalCount, MinHospitalCount, ErrUnsafeSurvivors)
	}
	honestCount := search.survivorCount - slices.Max(search.survivorCounts)
	if honestCount < minHonestSurvivors {
		return 0, fmt.Errorf("%d survivors are outside the largest hospital, expected at least %d: %w",
			honestCount, minHonestSurvivors, ErrUnsafeSurvivors)
	}

	var edges []edge
	for client, clientNeighbors := range neighbors {
		for _, neighbor := range clientNeighbors {
			if int(neighbor) > client && survived[client] && survived[neighbor] {
				edges = append(edges, edge{int32(client), neighbor})
			}
		}
	}
	search.attachedStamps = make([]int32, len(neighbors))
	search.components = newDisjointSets(len(neighbors))
	if hospital, found := search.findCutHospital(0, int32(len(roster.hospitalSizes)), edges); found {
		name := roster.entries[slices.Index(roster.hospitals, hospital)].Key.Principal.Hospital
		return 0, fmt.Errorf("survivors are disconnected without hospital %q: %w", name, ErrUnsafeSurvivors)
	}
	return honestCount, nil
}

type edge struct{ first, second int32 }

// connectivitySearch tests the removal of every hospital by bisection, so that
// an edge is visited O(log hospitals) times instead of once for each hospital.
type connectivitySearch struct {
	hospitals      []int32
	survivorCounts []int
	survivorCount  int
	components     *disjointSets
	// attachedStamps[client] equals stamp once the current range has counted client.
	attachedStamps []int32
	stamp          int32
}

// findCutHospital returns a hospital in [low, high) whose removal disconnects
// the survivors. Every edge that is not in edges is already merged, and touches
// no hospital in the range. It reorders edges.
func (search *connectivitySearch) findCutHospital(low, high int32, edges []edge) (int32, bool) {
	defer search.components.undoMerges(len(search.components.mergedRoots))
	search.stamp++
	touchingCount, attachedCount := 0, 0
	for index, current := range edges {
		first, second := search.hospitals[current.first], search.hospitals[current.second]
		isFirstInside, isSecondInside := low <= first && first < high, low <= second && second < high
		if !isFirstInside && !isSecondInside {
			search.components.mergeSets(current.first, current.second)
			continue
		}
		edges[index], edges[touchingCount] = edges[touchingCount], current
		touchingCount++
		insideClient := current.first
		if isSecondInside {
			insideClient = current.second
		}
		if isFirstInside != isSecondInside && search.attachedStamps[insideClient] != search.stamp {
			search.attachedStamps[insideClient] = search.stamp
			attachedCount++
		}
	}
	insideCount := 0
	for _, count := range search.survivorCounts[low:high] {
		insideCount += count
	}
	isOutsideConnected := len(search.components.mergedRoots) == search.survivorCount-insideCount-1
	if high-low == 1 {
		return low, !isOutsideConnected
	}
	// If every survivor inside has a neighbor in the connected outside, no removal
	// inside can disconnect anything. Most rounds end here for both top halves.
	if isOutsideConnected && attachedCount == insideCount {
		return 0, false
	}
	middle := (low + high) / 2
	if hospital, found := search.findCutHospital(low, middle, edges[:touchingCount]); found {
		return hospital, true
	}
	return search.findCutHospital(middle, high, edges[:touchingCount])
}

// disjointSets is a union-find structure with union by size and without path
// compression, so that merges can be undone.
type disjointSets struct {
	parents, sizes []int32
	// mergedRoots lists the elements that stopped being roots, oldest first.
	mergedRoots []int32
}

func newDisjointSets(elementCount int) *disjointSets {
	sets := &disjointSets{parents: make([]int32, elementCount), sizes: slices.Repeat([]int32{1}, elementCount)}
	for element := range sets.parents {
		sets.parents[element] = int32(element)
	}
	return sets
}

func (sets *disjointSets) findRoot(element int32) int32 {
	for sets.parents[element] != element {
		element = sets.parents[element]
	}
	return element
}

func (sets *disjointSets) mergeSets(first, second int32) {
	larger, smaller := sets.findRoot(first), sets.findRoot(second)
	if larger == smaller {
		return
	}
	if sets.sizes[larger] < sets.sizes[smaller] {
		larger, smaller = smaller, larger
	}
	sets.parents[smaller] = larger
	sets.sizes[larger] += sets.sizes[smaller]
	sets.mergedRoots = append(sets.mergedRoots, smaller)
}

// undoMerges undoes all but the first keptCount merges.
func (sets *disjointSets) undoMerges(keptCount int) {
	for _, root := range slices.Backward(sets.mergedRoots[keptCount:]) {
		sets.sizes[sets.parents[root]] -= sets.sizes[root]
		sets.parents[root] = root
	}
	sets.mergedRoots = sets.mergedRoots[:keptCount]
}
