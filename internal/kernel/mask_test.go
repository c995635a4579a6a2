package kernel

import (
	"crypto/aes"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"testing"
)

var testSeed = []byte{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}

func expandMask(seed []byte, offset, length int) []uint32 {
	mask := slices.Repeat([]uint32{1}, length)
	ExpandMask(mask, offset, (*[SeedSize]byte)(seed))
	return mask
}

// The expected words are from: openssl enc -aes-128-ctr -K 0001..0f -iv OFFSET/4 </dev/zero
func TestMaskMatchesKnownAnswers(t *testing.T) {
	runWithEachSet(t, func(t *testing.T) {
		for offset, expected := range map[int][]uint32{
			0:       {0x373ba1c6, 0x825b8f87, 0x62814f6f, 0x79d8c8a1, 0x95134673, 0x1eb4c095, 0xe3bd7b49, 0x0a2df465},
			3:       {0x79d8c8a1, 0x95134673},
			1 << 20: {0xa24f495c, 0xdd8a13a4, 0x7f39a594, 0xde679078},
		} {
			requireIdentical(t, fmt.Sprint("mask at offset ", offset), expandMask(testSeed, offset, len(expected)), expected)
		}
	})
}

func TestEverySeedBitChangesTheMask(t *testing.T) {
	runWithEachSet(t, func(t *testing.T) {
		original := expandMask(testSeed, 0, 64)
		for bit := range 8 * SeedSize {
			seed := slices.Clone(testSeed)
			seed[bit/8] ^= 1 << (bit % 8)
			changedBits := 0
			for index, value := range expandMask(seed, 0, len(original)) {
				changedBits += bits.OnesCount32(value ^ original[index])
			}
			// The standard deviation is 23.
			if changedBits < 900 || changedBits > 1150 {
				t.Errorf("seed bit %d changes %d of 2048 mask bits, expected about half", bit, changedBits)
			}
		}
	})
}

// addMasksByDefinition encrypts each counter block with crypto/aes.
func addMasksByDefinition(t *testing.T, vector []uint32, offset int, seeds []byte) {
	for seed := range slices.Chunk(seeds, SeedSize) {
		block, err := aes.NewCipher(seed)
		if err != nil {
			t.Fatal(err)
		}
		var counter, keystream [aes.BlockSize]byte
		for index := range vector {
			if coordinate := offset + index; index == 0 || coordinate%wordsPerBlock == 0 {
				binary.BigEndian.PutUint64(counter[8:], uint64(coordinate/wordsPerBlock))
				block.Encrypt(keystream[:], counter[:])
			}
			vector[index] += binary.LittleEndian.Uint32(keystream[(offset+index)%wordsPerBlock*wordSize:])
		}
	}
}

func TestExpandMaskMatchesDefinition(t *testing.T) {
	expected := make([]uint32, 4096)
	addMasksByDefinition(t, expected, 0, testSeed)
	runWithEachSet(t, func(t *testing.T) {
		for _, offset := range []int{0, 1, MaskAlignment} {
			for _, length := range listLengths(3000) {
				requireIdentical(t, fmt.Sprint("mask at offset ", offset), expandMask(testSeed, offset, length), expected[offset:][:length])
			}
		}
	})
}

func TestMasksMatchDefinitionAtEveryBoundary(t *testing.T) {
	const chunkLength, guardLength = 32768, MaskAlignment
	random := newRandom()
	seeds := drawSlice(3*SeedSize, func() byte { return byte(random.Uint32()) })
	original := drawSlice(2*chunkLength+2*guardLength, random.Uint32)
	// The larger offsets make the counter carry out of each of its first five bytes.
	offsets := []int{
		0,
		1,
		2,
		3,
		4,
		63,
		64,
		127,
		128,
		129,
		4<<8 - 5,
		4<<16 - 5,
		4<<24 - 5,
		min(4<<32, math.MaxInt/2) - 5,
		min(4<<40, math.MaxInt/2) - 5*MaskAlignment,
	}
	masked := make([][]uint32, len(offsets))
	for index, offset := range offsets {
		masked[index] = slices.Clone(original)
		addMasksByDefinition(t, masked[index], offset, seeds)
	}
	runWithEachSet(t, func(t *testing.T) {
		for index, offset := range offsets {
			for _, length := range append(listLengths(chunkLength), 2*chunkLength+guardLength) {
				label := fmt.Sprintf("offset %d, length %d", offset, length)
				vector := slices.Clone(original[:length+guardLength])
				if AddMasks(vector[:length], offset, seeds); !slices.Equal(vector[:length], masked[index][:length]) {
					t.Fatalf("%s: AddMasks differs from the definition", label)
				}
				requireIdentical(t, label+", past the end", vector[length:], original[length:][:guardLength])
				if SubtractMasks(vector[:length], offset, seeds); !slices.Equal(vector, original[:len(vector)]) {
					t.Fatalf("%s: SubtractMasks does not undo AddMasks", label)
				}
			}
		}
	})
}
