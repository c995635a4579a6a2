// Package noise draws the secret randomness of the privacy mechanism: exact
// discrete Gaussian noise and Poisson sampling coins. Each call keys its own
// AES-CTR stream from crypto/rand; no caller can supply or read a seed.
//
// The Gaussian sampler covers the curve with strips of equal area, and draws a
// sign, a strip and one of its integer cells, all equally likely. The cell is
// accepted with probability equal to the fraction of it that lies under the
// curve, and its column is the sample. Three tests decide, each exact where it
// applies: a table lookup for the inner strips, which lie wholly under the curve;
// float64 at two precisions for the cells of edge strips that are clearly on one
// side; and integer interval arithmetic for the rest.
// The tail is not truncated. The running time depends on the values drawn.
package noise

import (
	"fmt"
	"math"
	"math/bits"
	"slices"
	"sync"
	"unsafe"

	"github.com/pomona-consortium/pomona/internal/kernel"
)

// The range of sigma. From MinSigma up, a sum of discrete Gaussians is
// indistinguishable from one discrete Gaussian; see docs/privacy-officer/privacy.md.
const (
	MinSigma = 16
	MaxSigma = 1 << 28
)

// AddGaussian adds to each element of vector, modulo 2^32, an independent
// integer x drawn with probability proportional to exp(-x²/(2 sigma²)). It is
// safe for concurrent use. On error, vector is unchanged.
func AddGaussian(vector []uint32, sigma uint32) error {
	if sigma < MinSigma || sigma > MaxSigma {
		return fmt.Errorf("sigma is %d, expected %d to %d", sigma, MinSigma, MaxSigma)
	}
	sampler := samplerPool.Get().(*sampler)
	defer samplerPool.Put(sampler)
	sampler.stream.replaceKey()
	sampler.addSamples(vector, getTable(sigma))
	return nil
}

const (
	// maxBatchLength draws take 24 kB of keystream, half of the L1 cache.
	maxBatchLength = 4096
	// batchAlignment makes the keystream of a batch a multiple of kernel.MaskAlignment.
	batchAlignment = 2 * kernel.MaskAlignment
)

// sampler holds the buffers for one batch of draws.
type sampler struct {
	// keystream holds a word for each draw, then a bucket for each, then a level for each.
	keystream   [maxBatchLength * 3 / 2]uint32
	stream      stream
	edgeBitmap  [maxBatchLength / kernel.DrawGroupLength]uint64
	edgeIndexes [maxBatchLength + indexSlackCount]uint16
}

var samplerPool = sync.Pool{New: func() any { return new(sampler) }}

func (sampler *sampler) addSamples(vector []uint32, table *table) {
	for len(vector) > 0 {
		// The surplus usually covers the rejected draws.
		drawCount := min(maxBatchLength, ((len(vector)+len(vector)/32)/batchAlignment+1)*batchAlignment)
		samples := sampler.drawBatch(drawCount, table)
		addedCount := min(len(samples), len(vector))
		kernel.AddVector(vector[:addedCount], samples[:addedCount])
		vector = vector[addedCount:]
	}
}

// drawBatch returns the accepted samples of drawCount draws. The last sample replaces each rejected
// one. That order depends only on which draws were accepted, so the samples stay independent.
func (sampler *sampler) drawBatch(drawCount int, table *table) []uint32 {
	sampler.stream.fillWords(sampler.keystream[:drawCount*3/2])
	samples, edgeBitmap := sampler.keystream[:drawCount], sampler.edgeBitmap[:drawCount/kernel.DrawGroupLength]
	selectors := unsafe.Slice((*uint8)(unsafe.Pointer(&sampler.keystream[drawCount])), 2*drawCount)
	buckets, levels := selectors[:drawCount], selectors[drawCount:]
	table.innerStrips.DrawSamples(samples, edgeBitmap, buckets, levels)

	acceptedCount := drawCount
	for _, index := range slices.Backward(listSetBits(sampler.edgeIndexes[:], edgeBitmap)) {
		strip := table.edgeStrips[int(buckets[index]-table.innerStrips.FirstEdgeBucket)*levelCount+int(levels[index])]
		sample, isAccepted := table.drawFromStrip(strip, samples[index], &sampler.stream)
		var rejectedBit uint32 // Not a branch, which would be mispredicted half of the time.
		if !isAccepted {
			rejectedBit = 1
		}
		samples[index] = sample ^ (sample^samples[acceptedCount-1])&-rejectedBit
		acceptedCount -= int(rejectedBit)
	}
	return samples[:acceptedCount]
}

// indexSlackCount is the number of elements that listSetBits may overwrite past its result.
const indexSlackCount = 4

// listSetBits returns the ascending indexes of the set bits, in buffer. It writes four at a
// time, because the exit of a loop over single bits would be mispredicted for most words.
func listSetBits(buffer []uint16, bitmap []uint64) []uint16 {
	count := 0
	for wordIndex, word := range bitmap {
		end, base := count+bits.OnesCount64(word), 64*wordIndex
		for isFirst := true; isFirst || word != 0; isFirst, count = false, count+indexSlackCount {
			indexes := (*[indexSlackCount]uint16)(buffer[count:])
			indexes[0], word = uint16(base+bits.TrailingZeros64(word)), word&(word-1)
			indexes[1], word = uint16(base+bits.TrailingZeros64(word)), word&(word-1)
			indexes[2], word = uint16(base+bits.TrailingZeros64(word)), word&(word-1)
			indexes[3], word = uint16(base+bits.TrailingZeros64(word)), word&(word-1)
		}
		count = end
	}
	return buffer[:count]
}

// drawFromStrip draws a row of strip and returns the cell's sample, modulo 2^32.
// signedOffset selects the sign and the column, and is the sample that they would give in bin 0.
func (table *table) drawFromStrip(strip strip, signedOffset uint32, stream *stream) (sample uint32, isAccepted bool) {
	bin, heightShift := int(strip.bin), 0
	if bin >= table.bodyBinCount {
		block := stream.readGeometric()
		bin, heightShift = bin+block*table.tailBinCount, block+1
	}
	signBit := signedOffset >> 31
	column := uint64(bin)<<table.innerStrips.BinBits + uint64(signedOffset^-signBit)
	row := uint64(strip.height)<<rowBits + uint64(stream.readUint32())
	return uint32(column) ^ -signBit, table.acceptCell(column+uint64(signBit), row, heightShift, stream)
}

// acceptCell reports whether row + U < 2^heightShift * peak * exp(-magnitude²/2σ²)
// for U uniform in [0, 1).
func (table *table) acceptCell(magnitude, row uint64, heightShift int, stream *stream) bool {
	if heightShift == 0 {
		// The unpredictable comparison sets a flag, so that it is no branch.
		if distance := table.estimateCurve(magnitude) - float64(int64(row)); math.Abs(distance) > table.estimateError {
			return distance > 0
		}
	}
	height := math.Ldexp(float64(table.peak)*math.Exp(-table.computeExponent(magnitude)), heightShift)
	switch {
	case float64(row+1) < height*(1-floatMargin):
		return true
	case float64(row) > height*(1+floatMargin): // Strict, so that an underflow never rejects row 0.
		return false
	default:
		return table.acceptCellExactly(magnitude, row, heightShift, stream)
	}
}

// computeExponent returns magnitude²/2σ².
func (table *table) computeExponent(magnitude uint64) float64 {
	deviations := float64(magnitude) / float64(table.sigma)
	return deviations * deviations / 2
}

// estimateCurve returns the height of the curve to within estimateError, for a magnitude up to the start of the tail.
func (table *table) estimateCurve(magnitude uint64) float64 {
	binBits := table.innerStrips.BinBits % 32
	coefficients, offset := &table.taylorCoefficients[magnitude>>binBits], float64(uint32(magnitude)&(1<<binBits-1))
	return coefficients[0] + offset*(coefficients[1]+offset*coefficients[2])
}
