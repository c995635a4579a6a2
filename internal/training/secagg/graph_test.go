package secagg

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/pomona-consortium/pomona/internal/identity"
)

var refusalTrialCount = flag.Int("refusal-trials", 0, "trials for each cell of TestMeasureRefusalRates, which is skipped if 0")

// generateRoster returns a roster whose keys have only an ID and a principal.
func generateRoster(generator *rand.Rand, hospitalSizes []int) *Roster {
	var entries []RosterEntry
	for hospital, size := range hospitalSizes {
		for index := range size {
			entries = append(entries, RosterEntry{Key: &identity.ClientKey{
				ID:        sha256.Sum256(strconv.AppendUint(nil, generator.Uint64(), 16)),
				Principal: identity.Principal{Name: strconv.Itoa(index), Hospital: strconv.Itoa(hospital)},
			}})
		}
	}
	roster, err := NewRoster(entries)
	if err != nil {
		panic(err)
	}
	return roster
}

// computeZipfSizes gives each hospital one client, and the rest by Zipf weights.
func computeZipfSizes(clientCount, hospitalCount int, exponent float64) []int {
	cumulativeWeights := make([]float64, hospitalCount+1)
	for rank := 1; rank <= hospitalCount; rank++ {
		cumulativeWeights[rank] = cumulativeWeights[rank-1] + math.Pow(float64(rank), -exponent)
	}
	scale := float64(clientCount-hospitalCount) / cumulativeWeights[hospitalCount]
	sizes := make([]int, hospitalCount)
	for index := range sizes {
		sizes[index] = 1 + int(math.Round(scale*cumulativeWeights[index+1])-math.Round(scale*cumulativeWeights[index]))
	}
	return sizes
}

func computeDefaultMinHonest(roster *Roster) int {
	return (roster.GetClientCount() - roster.GetLargestHospitalSize()) * 7 / 10
}

func drawSurvivors(generator *rand.Rand, clientCount int, dropout float64) []bool {
	survived := make([]bool, clientCount)
	for client := range survived {
		survived[client] = generator.Float64() >= dropout
	}
	return survived
}

func TestGraphIsSymmetricWithBoundedDegree(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sizes := rapid.SliceOfN(rapid.IntRange(1, 120), 3, 5).Draw(t, "hospitalSizes")
		roster := generateRoster(rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), sizes)
		neighbors := buildGraph(roster, rapid.IntRange(1, roster.GetClientCount()-slices.Max(sizes)).Draw(t, "minHonestSurvivors"))
		for client, list := range neighbors {
			if len(list) < min(minDegree, len(neighbors)-1) || len(list) > maxDegree {
				t.Fatalf("client %d of %d has degree %d", client, len(neighbors), len(list))
			}
			for index, neighbor := range list {
				if _, isSymmetric := slices.BinarySearch(neighbors[neighbor], int32(client)); !isSymmetric || int(neighbor) == client ||
					index > 0 && list[index-1] >= neighbor {
					t.Fatalf("client %d has neighbors %v, and %d has %v", client, list, neighbor, neighbors[neighbor])
				}
			}
		}
	})
}

// Parties of different builds must derive the same graph.
func TestGraphIsStable(t *testing.T) {
	hash := sha256.New()
	for _, sizes := range [][]int{{2, 2, 2}, {40, 30, 20}, {400, 30, 20}} {
		roster := generateRoster(rand.New(rand.NewPCG(1, 2)), sizes)
		fmt.Fprint(hash, roster.GetHash(), buildGraph(roster, computeDefaultMinHonest(roster)))
	}
	const expectedHash = "06946a9e24dd30d6d8b4a0be56a18a86e008d690f8bfa5d39fa3aeb1ee828106"
	if actual := fmt.Sprintf("%x", hash.Sum(nil)); actual != expectedHash {
		t.Errorf("hash of the rosters and graphs is %s, expected %s", actual, expectedHash)
	}
}

func TestNeighborsSurviveRosterChanges(t *testing.T) {
	generator := rand.New(rand.NewPCG(3, 4))
	roster := generateRoster(generator, computeZipfSizes(1000, 60, 0.6))
	smaller, err := NewRoster(slices.DeleteFunc(slices.Clone(roster.entries), func(RosterEntry) bool { return generator.Float64() < 0.05 }))
	if err != nil {
		t.Fatal(err)
	}
	oldGraph := buildGraph(roster, computeDefaultMinHonest(roster))
	edgeCount, newEdgeCount := 0, 0
	for client, list := range buildGraph(smaller, computeDefaultMinHonest(smaller)) {
		oldClient, _ := roster.FindIndex(smaller.entries[client].Key.ID)
		for _, neighbor := range list {
			edgeCount++
			if oldNeighbor, _ := roster.FindIndex(smaller.entries[neighbor].Key.ID); !slices.Contains(
				oldGraph[oldClient], int32(oldNeighbor),
			) {
				newEdgeCount++
			}
		}
	}
	if newEdgeCount*10 > edgeCount {
		t.Errorf("%d of %d edges are new after 5%% of the clients left, expected under 10%%", newEdgeCount, edgeCount)
	}
}

// isConnectedWithoutEachHospital is the definition, with one search for each hospital.
func isConnectedWithoutEachHospital(roster *Roster, neighbors graph, survived []bool) bool {
	for removedHospital := range roster.hospitalSizes {
		isUnvisited := make([]bool, len(survived))
		for client := range survived {
			isUnvisited[client] = survived[client] && int(roster.hospitals[client]) != removedHospital
		}
		for stack := []int32{int32(slices.Index(isUnvisited, true))}; len(stack) > 0; {
			client := stack[len(stack)-1]
			if stack = stack[:len(stack)-1]; isUnvisited[client] {
				isUnvisited[client], stack = false, append(stack, neighbors[client]...)
			}
		}
		if slices.Contains(isUnvisited, true) {
			return false
		}
	}
	return true
}

func TestConnectivityCheckMatchesDefinition(t *testing.T) {
	generator := rand.New(rand.NewPCG(5, 6))
	outcomeCounts := map[bool]int{}
	for trial := range 2000 {
		roster := generateRoster(generator, computeZipfSizes(24, 3+generator.IntN(9), 1))
		neighbors := make(graph, roster.GetClientCount())
		for range 40 + generator.IntN(120) {
			if first, second := generator.IntN(len(neighbors)), generator.IntN(len(neighbors)); first != second {
				neighbors.insertNeighbor(first, second)
				neighbors.insertNeighbor(second, first)
			}
		}
		survived := drawSurvivors(generator, len(neighbors), 0.2)
		_, err := checkSurvivors(roster, neighbors, survived, 1)
		if err != nil && !isDisconnection(err) {
			continue
		}
		if expected := isConnectedWithoutEachHospital(roster, neighbors, survived); (err == nil) != expected {
			t.Fatalf("trial %d: error %v, expected connected = %t", trial, err, expected)
		}
		outcomeCounts[err == nil]++
	}
	if outcomeCounts[true] < 300 || outcomeCounts[false] < 300 {
		t.Errorf("outcomes are %v, expected at least 300 of each", outcomeCounts)
	}
}

func isDisconnection(err error) bool {
	return err != nil && strings.Contains(err.Error(), "disconnected")
}

func TestGraphServesSkewedAndLargeRosters(t *testing.T) {
	generator := rand.New(rand.NewPCG(7, 8))
	for _, sizes := range [][]int{{1000, 2, 2}, {1800, 100, 100}, {500, 499, 2}, computeZipfSizes(20_000, 600, 1.1)} {
		roster := generateRoster(generator, sizes)
		minHonest := computeDefaultMinHonest(roster)
		survived := drawSurvivors(generator, roster.GetClientCount(), 0.25)
		for client, hospital := range roster.hospitals {
			survived[client] = survived[client] || roster.hospitalSizes[hospital] == 2
		}
		if _, err := checkSurvivors(roster, buildGraph(roster, minHonest), survived, 1); err != nil {
			t.Errorf("largest hospitals %v: %v", sizes[:3], err)
		}
	}
}

// TestMeasureRefusalRates prints the table of journal/masking-graph.md. Each cell
// counts the trials refused for too few survivors, the other trials refused as
// disconnected, and how many of those others a fixed degree of 16 would refuse.
func TestMeasureRefusalRates(t *testing.T) {
	if *refusalTrialCount == 0 {
		t.Skip("set -refusal-trials to run this measurement")
	}
	for _, shape := range [][2]int{{10, 4}, {40, 8}, {200, 60}, {2000, 3}, {2000, 60}, {20_000, 60}, {20_000, 600}} {
		for _, exponent := range []float64{0.6, 1.1} {
			t.Run(fmt.Sprint(shape, exponent), func(t *testing.T) {
				t.Parallel()
				generator := rand.New(rand.NewPCG(uint64(shape[0]), uint64(shape[1])))
				sizes := computeZipfSizes(shape[0], shape[1], exponent)
				var counts [4][3]int
				degreeSum := 0
				for range *refusalTrialCount {
					roster := generateRoster(generator, sizes)
					minHonest := computeDefaultMinHonest(roster)
					derived := buildGraph(roster, minHonest)
					// With no hospital to remove and no dropout to allow for, the degree is the minimum.
					fixed := buildGraph(&Roster{entries: roster.entries, hospitals: roster.hospitals, hospitalSizes: []int{0}}, shape[0])
					degreeSum += len(derived[0])
					for index, dropout := range []float64{0.05, 0.15, 0.25, 0.3} {
						survived := drawSurvivors(generator, shape[0], dropout)
						_, err := checkSurvivors(roster, derived, survived, minHonest)
						if isDisconnection(err) {
							counts[index][1]++
						} else if err != nil {
							counts[index][0]++
						}
						if _, err := checkSurvivors(roster, fixed, survived, minHonest); isDisconnection(err) {
							counts[index][2]++
						}
					}
				}
				t.Logf("| %d | %d | %v | %d%% | %.1f | %v",
					shape[0], shape[1], exponent, 100*slices.Max(sizes)/shape[0], float64(degreeSum)/float64(*refusalTrialCount), counts)
			})
		}
	}
}

func TestExactlyMinHonestSurvivorsSuffice(t *testing.T) {
	roster := generateRoster(rand.New(rand.NewPCG(7, 8)), []int{2, 1, 1})
	neighbors, survived := buildGraph(roster, 2), []bool{true, true, true, true}
	if honestCount, err := checkSurvivors(roster, neighbors, survived, 2); honestCount != 2 || err != nil {
		t.Errorf("honestCount is %d with error %v, expected 2", honestCount, err)
	}
	if _, err := checkSurvivors(roster, neighbors, survived, 3); err == nil {
		t.Error("2 honest survivors are accepted with minHonestSurvivors 3")
	}
}
