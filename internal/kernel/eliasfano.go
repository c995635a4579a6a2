package kernel

// The functions of this file have only a vector implementation. They code a prefix of an Elias-Fano list of 16-bit offsets,
// which can be empty, and the caller codes the rest. Each offset has lowBitCount low bits, and the others are its bucket number.

// EliasFanoPadding is the number of bytes beyond a list's encoding that the functions may address.
const EliasFanoPadding = 32

// maxVectorLowBitCount excludes only the lists of up to 128 offsets.
const maxVectorLowBitCount = 8

// PackLowBitsPrefix stores the low bits of offsets in little-endian order, and returns the number of offsets, which is a multiple
// of 8. It may clear later bytes.
func PackLowBitsPrefix(packed []byte, offsets []uint16, lowBitCount uint) int {
	if lowBitCount > maxVectorLowBitCount {
		return 0
	}
	return packLowBitsSIMD(packed, offsets, lowBitCount)
}

// PackBucketsPrefix sets bit p + bucket number of the zeroed vector for the offset at each position p, and returns the number
// of offsets. They must ascend.
func PackBucketsPrefix(vector []byte, offsets []uint16, lowBitCount uint) int {
	if lowBitCount > maxVectorLowBitCount {
		return 0
	}
	return packBucketsSIMD(vector, offsets, lowBitCount)
}

// AddLowBitsPrefix replaces the numbers of the vector's set bits by their offsets modulo 2^16. It returns how many it has
// replaced, and whether those ascend.
func AddLowBitsPrefix(setBits []uint16, packed []byte, lowBitCount uint) (count int, isAscending bool) {
	if lowBitCount > maxVectorLowBitCount {
		return 0, true
	}
	return addLowBitsSIMD(setBits, packed, lowBitCount)
}
