package replicatedseeds

import (
	"encoding/binary"
	"runtime"
	"sync"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/kernel"
)

// minRangeLength amortizes the key schedule that each range repeats for each seed.
const minRangeLength = 16384

// SumMasks returns a trustee's reveal: the negated sum of the masks that request assigns to it, as
// vectorLength little-endian words. heldSeeds is the trustee's committed package, which concatenates
// what each survivor sealed to it.
//
// The request selects the same seeds of every survivor, so no sequence of requests yields the masks
// of a proper subset of the survivors.
func SumMasks(request *pomonav1.RevealSharesRequest, trusteeCount, trusteeIndex int, heldSeeds []byte, vectorLength int) ([]byte, error) {
	participants, err := parseParticipants(request)
	if err != nil {
		return nil, err
	}
	isAssigned, err := assignSeeds(trusteeCount, trusteeIndex, participants)
	if err != nil {
		return nil, err
	}
	var seeds []byte
	for index := range len(heldSeeds) / kernel.SeedSize {
		if isAssigned[index%len(isAssigned)] {
			seeds = append(seeds, heldSeeds[index*kernel.SeedSize:][:kernel.SeedSize]...)
		}
	}
	sum := make([]uint32, vectorLength)
	rangeLength := max(minRangeLength, (vectorLength/runtime.GOMAXPROCS(0)/kernel.MaskAlignment+1)*kernel.MaskAlignment)
	var workers sync.WaitGroup
	for offset := 0; offset < vectorLength; offset += rangeLength {
		workers.Go(func() { kernel.SubtractMasks(sum[offset:min(offset+rangeLength, vectorLength)], offset, seeds) })
	}
	workers.Wait()
	return binary.Append(nil, binary.LittleEndian, sum)
}
