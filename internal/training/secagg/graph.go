package secagg

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"
)

// The degree decides only how often a round is refused, because the trustees
// check connectivity. journal/masking-graph.md has the measured refusal rates.
const (
	minDegree = 16
	// maxCompleteSize is the largest set of clients that is connected completely.
	maxCompleteSize = 2*minDegree + 1
	maxCycleCount   = 48
	// maxDegree bounds two sets of cycles and the edges added by raiseMinDegree.
	maxDegree = 256
	// isolationTarget bounds the expected number of isolated survivors when one
	// hospital is removed and the dropout is the highest that the study allows.
	isolationTarget = 1e-4
)

// graph lists each client's neighbors in ascending order of client index.
type graph [][]int32

// buildGraph returns the masking graph: a union of pseudo-random cycles, enough
// of them that minHonestSurvivors clients are very likely to be connected.
//
// If one hospital has most of the clients, nearly all edges touch it and its
// removal would need a degree in the hundreds. The other clients then get
// cycles of their own instead.
func buildGraph(roster *Roster, minHonestSurvivors int) graph {
	clientCount, largestSize := roster.GetClientCount(), roster.GetLargestHospitalSize()
	largestHospital := int32(slices.Index(roster.hospitalSizes, largestSize))
	var allClients, otherClients []int32
	for client, hospital := range roster.hospitals {
		allClients = append(allClients, int32(client))
		if hospital != largestHospital {
			otherClients = append(otherClients, int32(client))
		}
	}

	neighbors := make(graph, clientCount)
	if 2*largestSize <= clientCount {
		neighbors.connectClients(roster, allClients, minHonestSurvivors, 0)
	} else {
		secondSize := slices.Sorted(slices.Values(roster.hospitalSizes))[len(roster.hospitalSizes)-2]
		neighbors.connectClients(roster, allClients, minHonestSurvivors*(clientCount-secondSize)/len(otherClients), 0)
		neighbors.connectClients(roster, otherClients, minHonestSurvivors, 1)
	}
	neighbors = neighbors.sortNeighbors()
	neighbors.raiseMinDegree(min(minDegree, clientCount-1))
	return neighbors
}

// sortNeighbors returns the graph with each list ascending and without repeats.
// The graph is symmetric, so its transpose is that, with no comparison sort.
func (neighbors graph) sortNeighbors() graph {
	totalLength := 0
	for _, list := range neighbors {
		totalLength += len(list)
	}
	sorted, storage := make(graph, len(neighbors)), make([]int32, totalLength)
	for client, list := range neighbors {
		sorted[client], storage = storage[:0:len(list)], storage[len(list):]
	}
	for client, list := range neighbors {
		for _, neighbor := range list {
			if previous := sorted[neighbor]; len(previous) == 0 || previous[len(previous)-1] != int32(client) {
				sorted[neighbor] = append(previous, int32(client))
			}
		}
	}
	return sorted
}

// computeCycleCount returns the cycles that keep remainingCount of clientCount
// clients connected. Isolated clients dominate the probability of failure, and
// each cycle gives a client two chances of a remaining neighbor. The arithmetic
// has no addition to fuse, so every architecture gets the same result.
func computeCycleCount(clientCount, remainingCount int) int {
	removedFraction := float64(max(0, clientCount-remainingCount)) / float64(clientCount)
	expectedIsolated := float64(remainingCount)
	cycleCount := 0
	for cycleCount < minDegree/2 || expectedIsolated > isolationTarget && cycleCount < maxCycleCount {
		expectedIsolated *= removedFraction * removedFraction
		cycleCount++
	}
	return cycleCount
}

// connectClients adds edges among clients, possibly repeated. A client's
// position on each cycle depends only on its key ID and on stream, so most of
// its neighbors, and its cached secrets, stay the same through an epoch.
func (neighbors graph) connectClients(roster *Roster, clients []int32, remainingCount int, stream uint64) {
	if len(clients) <= maxCompleteSize {
		for index, client := range clients {
			neighbors[client] = append(append(neighbors[client], clients[:index]...), clients[index+1:]...)
		}
		return
	}
	cycleCount := computeCycleCount(len(clients), remainingCount)
	generators := make([]rand.PCG, len(clients))
	for index, client := range clients {
		id := roster.entries[client].Key.ID
		// The leading bytes of an ID order the roster, so they are not used here.
		generators[index].Seed(binary.BigEndian.Uint64(id[16:])^stream, binary.BigEndian.Uint64(id[24:]))
		neighbors[client] = slices.Grow(neighbors[client], 2*cycleCount)
	}
	// An element of cycle is a position in the high bits and a client index in the low bits.
	const indexMask = MaxClientCount - 1
	positions, cycle := make([]uint64, len(clients)), make([]uint64, len(clients))
	for range cycleCount {
		for index, client := range clients {
			positions[index] = generators[index].Uint64()&^indexMask | uint64(client)
		}
		sortCycle(cycle, positions)
		previous := int32(cycle[len(cycle)-1] & indexMask)
		for _, element := range cycle {
			client := int32(element & indexMask)
			neighbors[client] = append(neighbors[client], previous)
			neighbors[previous] = append(neighbors[previous], client)
			previous = client
		}
	}
}

// sortCycle sets sorted to positions in ascending order. They are uniform, so a
// counting sort on their high bits leaves only a few buckets to be sorted.
func sortCycle(sorted, positions []uint64) {
	bucketBits := bits.Len(uint(len(positions)))
	shift, cursors := 64-bucketBits, make([]int32, 1<<bucketBits+1)
	for _, position := range positions {
		cursors[position>>shift+1]++
	}
	for bucket := range len(cursors) - 1 {
		cursors[bucket+1] += cursors[bucket]
	}
	for _, position := range positions {
		sorted[cursors[position>>shift]] = position
		cursors[position>>shift]++
	}
	for index := 1; index < len(sorted); index++ {
		if bucket := sorted[index] >> shift; sorted[index] < sorted[index-1] {
			start := int32(0)
			if bucket > 0 {
				start = cursors[bucket-1]
			}
			slices.Sort(sorted[start:cursors[bucket]])
		}
	}
}

// raiseMinDegree connects each client that lost degree to repeated edges to
// its successors in the roster.
func (neighbors graph) raiseMinDegree(degree int) {
	for client := range neighbors {
		for distance := 1; len(neighbors[client]) < degree; distance++ {
			successor := (client + distance) % len(neighbors)
			neighbors.insertNeighbor(client, successor)
			neighbors.insertNeighbor(successor, client)
		}
	}
}

func (neighbors graph) insertNeighbor(client, neighbor int) {
	if index, found := slices.BinarySearch(neighbors[client], int32(neighbor)); !found {
		neighbors[client] = slices.Insert(neighbors[client], index, int32(neighbor))
	}
}
