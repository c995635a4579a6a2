// Package replicatedseeds masks updates with seeds that are replicated among the
// trustees, as an alternative to the pairwise masks of package secagg.
//
// With 3f + 1 trustees, a client draws one seed for each set of f trustees, and
// gives it to all the others. So any f trustees lack one of its seeds, and any
// f + 1 have them all: the same threshold as secagg's. There is no graph, and a
// dropout needs no repair. But a seed can never be revealed, because it masks one
// client alone, so trustees must expand the survivors' masks and return the sum.
//
// In the variant of the same name, secagg calls this package, and still provides
// the roster checks, sealing, signatures and commit check.
package replicatedseeds

import (
	"crypto/rand"
	"fmt"
	"math/bits"
	"slices"

	"github.com/pomona-consortium/pomona/internal/kernel"
)

// trusteeSet has bit i set if it contains the trustee with index i.
type trusteeSet uint32

func (set trusteeSet) hasTrustee(trusteeIndex int) bool { return set>>trusteeIndex&1 != 0 }

func (set trusteeSet) countTrustees() int { return bits.OnesCount32(uint32(set)) }

func (set trusteeSet) listTrustees() (trusteeIndexes []int) {
	for ; set != 0; set &= set - 1 {
		trusteeIndexes = append(trusteeIndexes, bits.TrailingZeros32(uint32(set)))
	}
	return trusteeIndexes
}

// listHolders returns, for each of a client's seeds, the 2f + 1 trustees that receive it.
func listHolders(trusteeCount int) (holdersBySeed []trusteeSet) {
	for holders := range trusteeSet(1) << trusteeCount {
		if holders.countTrustees() == trusteeCount-trusteeCount/3 {
			holdersBySeed = append(holdersBySeed, holders)
		}
	}
	return holdersBySeed
}

// CountHeldSeeds returns how many of a client's seeds one trustee receives: C(3f, f).
func CountHeldSeeds(trusteeCount int) int {
	seedCount := 1
	for factor := 1; factor <= trusteeCount/3; factor++ {
		seedCount = seedCount * (trusteeCount - factor) / factor
	}
	return seedCount
}

// DrawSeeds returns the concatenated seeds whose masks a client adds, and those that it seals to each trustee.
func DrawSeeds(trusteeCount int) (seeds []byte, seedsByTrustee [][]byte) {
	holdersBySeed := listHolders(trusteeCount)
	seeds, seedsByTrustee = make([]byte, len(holdersBySeed)*kernel.SeedSize), make([][]byte, trusteeCount)
	rand.Read(seeds)
	for trusteeIndex := range seedsByTrustee {
		heldSeeds := make([]byte, 0, len(seeds))
		for seedIndex, holders := range holdersBySeed {
			if holders.hasTrustee(trusteeIndex) {
				heldSeeds = append(heldSeeds, seeds[seedIndex*kernel.SeedSize:][:kernel.SeedSize]...)
			}
		}
		seedsByTrustee[trusteeIndex] = heldSeeds
	}
	return seeds, seedsByTrustee
}

// assignSeeds gives each seed to the least loaded of its holders among participants, so that no
// mask is expanded twice. It reports, for each seed that trusteeIndex holds, whether it is assigned to that trustee.
func assignSeeds(trusteeCount, trusteeIndex int, participants trusteeSet) (isAssigned []bool, err error) {
	assignedCounts := make([]int, trusteeCount)
	for seedIndex, holders := range listHolders(trusteeCount) {
		candidates := (holders & participants).listTrustees()
		if len(candidates) == 0 {
			return nil, fmt.Errorf("none of the participants %v holds seed %d", participants.listTrustees(), seedIndex)
		}
		assignee := slices.MinFunc(candidates, func(first, second int) int { return assignedCounts[first] - assignedCounts[second] })
		assignedCounts[assignee]++
		if holders.hasTrustee(trusteeIndex) {
			isAssigned = append(isAssigned, assignee == trusteeIndex)
		}
	}
	return isAssigned, nil
}
