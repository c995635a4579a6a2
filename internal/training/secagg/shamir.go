package secagg

import (
	"crypto/rand"
	"encoding/binary"
	"slices"
)

// Shamir's scheme over GF(2^8) with the AES polynomial, applied to each byte of
// a secret independently. Trustee i holds the value at x = i + 1. Secret bytes
// are only ever multiplied by public scalars, eight at a time, with no branch or
// table index that depends on them. journal/shamir-field.md gives the reasons.

// multiplyBytes multiplies each byte of word by scalar.
func multiplyBytes(word uint64, scalar byte) (product uint64) {
	const highBits = 0x8080808080808080
	for ; scalar != 0; scalar >>= 1 {
		if scalar&1 != 0 {
			product ^= word
		}
		word = (word&^highBits)<<1 ^ (word&highBits)>>7*0x1b
	}
	return product
}

func multiplyScalars(first, second byte) byte { return byte(multiplyBytes(uint64(first), second)) }

// invertScalar returns scalar^254, the inverse of a nonzero scalar.
func invertScalar(scalar byte) byte {
	inverse := byte(1)
	for range 7 {
		scalar = multiplyScalars(scalar, scalar)
		inverse = multiplyScalars(inverse, scalar)
	}
	return inverse
}

// addMultiple adds scalar times addend to sum. Their length is a multiple of 8.
func addMultiple(sum, addend []byte, scalar byte) {
	for index := 0; index < len(sum); index += 8 {
		product := multiplyBytes(binary.LittleEndian.Uint64(addend[index:]), scalar)
		binary.LittleEndian.PutUint64(sum[index:], binary.LittleEndian.Uint64(sum[index:])^product)
	}
}

// splitSeeds returns each trustee's shares of the concatenated seeds.
func splitSeeds(seeds []byte, trusteeCount int) [][]byte {
	coefficients := make([]byte, (computeThreshold(trusteeCount)-1)*len(seeds))
	rand.Read(coefficients)
	shares := make([][]byte, trusteeCount)
	for trusteeIndex := range shares {
		shares[trusteeIndex] = slices.Clone(seeds)
		power := byte(1)
		for coefficient := range slices.Chunk(coefficients, len(seeds)) {
			power = multiplyScalars(power, byte(trusteeIndex+1))
			addMultiple(shares[trusteeIndex], coefficient, power)
		}
	}
	return shares
}

// reconstructSeeds interpolates at zero from the shares of trusteeIndexes,
// which must be distinct and have shares of one length.
func reconstructSeeds(shares map[int][]byte, trusteeIndexes []int) []byte {
	seeds := make([]byte, len(shares[trusteeIndexes[0]]))
	for _, trusteeIndex := range trusteeIndexes {
		weight := byte(1)
		for _, otherIndex := range trusteeIndexes {
			if x, otherX := byte(trusteeIndex+1), byte(otherIndex+1); x != otherX {
				weight = multiplyScalars(weight, multiplyScalars(otherX, invertScalar(x^otherX)))
			}
		}
		addMultiple(seeds, shares[trusteeIndex], weight)
	}
	return seeds
}
