package quantization

import (
	"crypto/sha3"
	"math"

	"github.com/pomona-consortium/pomona/internal/kernel"
)

// SeedSize is the length in bytes of the public rotation seed.
const SeedSize = 32

// rotation is an orthogonal map that spreads a vector evenly over its
// coordinates: a randomized Hadamard transform of the first blockLength
// coordinates and then one of the last blockLength. The two blocks overlap and
// cover the vector, so no padding is needed.
type rotation struct {
	blockLength int
	// firstSigns and lastSigns hold one bit per coordinate, least significant first; 1 negates.
	firstSigns, lastSigns []byte
}

// newRotation reads firstSigns and then lastSigns from SHAKE128(label || seed).
func newRotation(vectorLength int, seed [SeedSize]byte) rotation {
	blockLength := computeBlockLength(vectorLength)
	signByteCount := (blockLength + 7) / 8
	signs := sha3.SumSHAKE128(append([]byte("pomona rotation v1"), seed[:]...), 2*signByteCount)
	return rotation{blockLength: blockLength, firstSigns: signs[:signByteCount], lastSigns: signs[signByteCount:]}
}

// partLength values fill half of a core's L2 cache.
const partLength = 65536

// transformBlock is one of the two steps of the rotation, with firstSigns or lastSigns. fillPart first sets the part of block
// that begins at start. All but the last pass then work on that part while it is in the cache.
func transformBlock(block []float64, signs []byte, fillPart func(part []float64, start int)) {
	length := min(len(block), partLength)
	for start := 0; start < len(block); start += length {
		part := block[start:][:length]
		fillPart(part, start)
		kernel.ScaleWithSigns(part, signs[start/8:], 1/math.Sqrt(float64(len(block))))
		kernel.TransformHadamard(part)
	}
	kernel.FinishHadamard(block, length)
}

func (rotation rotation) applyInverse(values []float64) {
	first, last := values[:rotation.blockLength], values[len(values)-rotation.blockLength:]
	normalization := 1 / math.Sqrt(float64(rotation.blockLength))
	kernel.TransformHadamard(last)
	kernel.ScaleWithSigns(last, rotation.lastSigns, normalization)
	kernel.TransformHadamard(first)
	kernel.ScaleWithSigns(first, rotation.firstSigns, normalization)
}
