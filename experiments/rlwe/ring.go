// Package rlwe is a prototype of key-homomorphic masks in Z_q[X]/(X^n + 1). It was rejected, and is not
// secure: its share keys are public. journal/key-homomorphic-masks.md has the measurements.
//
// The secret and the public polynomials are sampled in the NTT domain, so one block costs a
// pointwise product and one inverse NTT. The factor 1/n is omitted, because the secret is uniform.
// Blocks are interleaved in groups of laneCount: coefficient j of block b in group g is
// coordinate g*groupLength + j*laneCount + b.
package rlwe

import (
	"crypto/sha256"
	"math/bits"
	"slices"

	"github.com/pomona-consortium/pomona/internal/kernel"
)

const (
	// Modulus is the prime q = 2^32 - 12287, which is 1 modulo 2*Dimension.
	Modulus      = 1<<32 - 12287
	logDimension = 11
	// Dimension is the ring dimension n.
	Dimension   = 1 << logDimension
	laneCount   = 8
	groupLength = laneCount * Dimension
)

// multiplier holds a residue and its Shoup quotient floor(value * 2^64 / Modulus).
type multiplier struct{ value, quotient uint64 }

// newMultiplier uses a hardware division, whose latency may depend on value.
func newMultiplier(value uint64) multiplier {
	quotient, _ := bits.Div64(value, 0, Modulus)
	return multiplier{value, quotient}
}

// multiplyOperand returns operand * factor.value modulo Modulus, in [0, 2*Modulus).
func (factor multiplier) multiplyOperand(operand uint64) uint64 {
	quotient, _ := bits.Mul64(operand, factor.quotient)
	return operand*factor.value - quotient*Modulus
}

func computePower(base, exponent uint64) uint64 {
	result := uint64(1)
	for ; exponent > 0; exponent, base = exponent>>1, base*base%Modulus {
		if exponent&1 == 1 {
			result = result * base % Modulus
		}
	}
	return result
}

// findRootOfUnity returns a residue of order 2*Dimension.
func findRootOfUnity() uint64 {
	for base := uint64(2); ; base++ {
		if root := computePower(base, (Modulus-1)/(2*Dimension)); computePower(root, Dimension) == Modulus-1 {
			return root
		}
	}
}

func reverseIndex(index int) uint64 { return bits.Reverse64(uint64(index)) >> (64 - logDimension) }

var twiddles = func() (table [Dimension]multiplier) {
	inverseRoot := computePower(findRootOfUnity(), Modulus-2)
	for index := range table {
		table[index] = newMultiplier(computePower(inverseRoot, reverseIndex(index)))
	}
	return table
}()

// ExpandPublicPolynomials returns uniform residues for vectorLength coordinates, by rejection sampling.
func ExpandPublicPolynomials(label string, vectorLength int) []uint32 {
	hash := sha256.Sum256([]byte("pomona rlwe public polynomials v1 " + label))
	length := (vectorLength + groupLength - 1) / groupLength * groupLength
	words := make([]uint32, length+groupLength)
	kernel.ExpandMask(words, 0, (*[kernel.SeedSize]byte)(hash[:]))
	return slices.Clip(slices.DeleteFunc(words, func(word uint32) bool { return word >= Modulus }))[:length]
}

// ApplyMask adds public*secret to vector. If isSigned, the input elements are int32 values in
// two's complement and the outputs are in [0, Modulus). Otherwise the inputs are residues and
// the outputs are centered int32 values.
func ApplyMask(vector, public []uint32, secret *[Dimension]uint32, isSigned bool) {
	maskGroup, releaseBuffer := newGroupMaskerSIMD(secret, isSigned)
	if maskGroup == nil {
		maskGroup, releaseBuffer = newGroupMasker(secret, isSigned), func() {}
	}
	defer releaseBuffer()
	for ; len(vector) >= groupLength; vector, public = vector[groupLength:], public[groupLength:] {
		maskGroup((*[groupLength]uint32)(vector), (*[groupLength]uint32)(public))
	}
	if len(vector) > 0 {
		// Coordinates beyond len(vector) have no noise, and must not be transmitted.
		padded := new([groupLength]uint32)
		copy(padded[:], vector)
		maskGroup(padded, (*[groupLength]uint32)(public))
		copy(vector, padded[:])
	}
}

type groupMasker func(vector, public *[groupLength]uint32)

func newGroupMasker(secret *[Dimension]uint32, isSigned bool) groupMasker {
	factors, rows := new([Dimension]multiplier), new([Dimension][laneCount]uint64)
	for index, value := range secret {
		factors[index] = newMultiplier(uint64(value))
	}
	return func(vector, public *[groupLength]uint32) {
		for index := range rows {
			row, factor := &rows[index], factors[index]
			for lane, value := range (*[laneCount]uint32)(public[index*laneCount:]) {
				row[lane] = factor.multiplyOperand(uint64(value))
			}
		}
		for stride := 1; stride < Dimension; stride *= 2 {
			twiddleIndex := Dimension / (2 * stride)
			for start := 0; start < Dimension; start, twiddleIndex = start+2*stride, twiddleIndex+1 {
				applyButterflies(rows[start:start+stride], rows[start+stride:], twiddles[twiddleIndex])
			}
		}
		for index := range rows {
			output := (*[laneCount]uint32)(vector[index*laneCount:])
			for lane, value := range &rows[index] {
				if isSigned {
					output[lane] = uint32((value + uint64(int64(int32(output[lane]))+Modulus)) % Modulus)
				} else {
					output[lane] = uint32((value+uint64(output[lane])+Modulus/2)%Modulus - Modulus/2)
				}
			}
		}
	}
}

func applyButterflies(lowRows, highRows [][laneCount]uint64, twiddle multiplier) {
	// Values double in each layer from 2*Modulus, so they stay below offset.
	const offset = Modulus << (logDimension + 1)
	highRows = highRows[:len(lowRows)]
	for index := range lowRows {
		low, high := &lowRows[index], &highRows[index]
		low[0], high[0] = low[0]+high[0], twiddle.multiplyOperand(low[0]+offset-high[0])
		low[1], high[1] = low[1]+high[1], twiddle.multiplyOperand(low[1]+offset-high[1])
		low[2], high[2] = low[2]+high[2], twiddle.multiplyOperand(low[2]+offset-high[2])
		low[3], high[3] = low[3]+high[3], twiddle.multiplyOperand(low[3]+offset-high[3])
		low[4], high[4] = low[4]+high[4], twiddle.multiplyOperand(low[4]+offset-high[4])
		low[5], high[5] = low[5]+high[5], twiddle.multiplyOperand(low[5]+offset-high[5])
		low[6], high[6] = low[6]+high[6], twiddle.multiplyOperand(low[6]+offset-high[6])
		low[7], high[7] = low[7]+high[7], twiddle.multiplyOperand(low[7]+offset-high[7])
	}
}

// AddResidues adds addend to sum modulo Modulus. Elements of sum must be below Modulus; those of
// addend may have any value.
func AddResidues(sum, addend []uint32) {
	count := addResiduesSIMD(sum, addend)
	addend = addend[count:]
	sum = sum[count:][:len(addend)]
	for index, value := range addend {
		total := uint64(sum[index]) + uint64(min(value, value-Modulus))
		sum[index] = uint32(min(total, total-Modulus))
	}
}
