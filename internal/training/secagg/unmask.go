package secagg

import (
	"errors"
	"fmt"
	"iter"
	"runtime"
	"slices"
	"sync"

	"github.com/pomona-consortium/pomona/internal/kernel"
)

var (
	// ErrTooFewShares means that fewer trustees than the threshold have revealed
	// shares of the right size.
	ErrTooFewShares = errors.New("too few trustees' shares")
	// ErrCheckFailed means that the check coordinates are not zero with any subset
	// of the given shares. It is final only once every signer has revealed.
	ErrCheckFailed = errors.New("check coordinates do not unmask to zero")
)

// minRangeLength amortizes the key schedule that each range repeats for each seed.
const minRangeLength = 16384

// rangeAlignment is a multiple of both alignments, which are powers of two.
const rangeAlignment = max(BlockAlignment, kernel.MaskAlignment)

// Unmask returns the sum of the survivors' vectors and of their rounding errors, without check coordinates.
// shares maps a trustee index to what it revealed. No argument is modified.
//
// Each subset of threshold trustees is tried on the check coordinates alone, so
// wrong shares cost no pass over the vector.
func Unmask(record *Record, maskedSum Vector, shares map[int][]byte) ([]uint32, error) {
	context := &record.Context
	if err := maskedSum.checkLength("maskedSum", context.GetMaskedLength()); err != nil {
		return nil, err
	}
	shareSize := record.seedCounts.getShareSize()
	candidates := slices.DeleteFunc(context.ListTrustees(), func(trusteeIndex int) bool { return len(shares[trusteeIndex]) != shareSize })
	threshold := computeThreshold(len(context.TrusteeNonces))
	if len(candidates) < threshold {
		return nil, fmt.Errorf("trustees %v revealed %d bytes, expected %d such trustees: %w",
			candidates, shareSize, threshold, ErrTooFewShares)
	}

	vectorLength := context.Parameters.GetVectorLength()
	for subset := range enumerateSubsets(candidates, threshold) {
		seeds := reconstructSeeds(shares, subset)
		removeMasks := func(vector []uint32, offset int) {
			kernel.SubtractMasks(vector, offset, seeds[:int(record.seedCounts.added)*seedSize])
			kernel.AddMasks(vector, offset, seeds[int(record.seedCounts.added)*seedSize:])
		}
		var checkCoordinates [CheckCoordinateCount]uint32
		kernel.UnpackWords(checkCoordinates[:], maskedSum.getCheckBytes(), wordSize)
		if removeMasks(checkCoordinates[:], vectorLength); checkCoordinates != [CheckCoordinateCount]uint32{} {
			continue
		}
		sum := make([]uint32, vectorLength)
		rangeLength := max(minRangeLength, (vectorLength/runtime.GOMAXPROCS(0)/rangeAlignment+1)*rangeAlignment)
		var workers sync.WaitGroup
		for offset := 0; offset < vectorLength; offset += rangeLength {
			workers.Go(func() {
				end := min(offset+rangeLength, vectorLength)
				maskedSum.unpackBlock(offset, sum[offset:end])
				removeMasks(sum[offset:end], offset)
			})
		}
		workers.Wait()
		return sum, nil
	}
	return nil, fmt.Errorf("study %q, round %d, shares of trustees %v: %w", context.Study.Name, context.Round, candidates, ErrCheckFailed)
}

// enumerateSubsets yields each subset of elements that has the given size.
func enumerateSubsets(elements []int, size int) iter.Seq[[]int] {
	return func(yield func([]int) bool) {
		if size == 0 {
			yield(nil)
			return
		}
		for index := size - 1; index < len(elements); index++ {
			for subset := range enumerateSubsets(elements[:index], size-1) {
				if !yield(append(subset, elements[index])) {
					return
				}
			}
		}
	}
}
