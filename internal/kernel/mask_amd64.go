//go:build goexperiment.simd

package kernel

import (
	"crypto/aes"
	"math/bits"
	"simd/archsimd"
)

const (
	// maskChunkLength is the number of coordinates that receive every seed's mask
	// before the next ones are read. It fits the L2 cache, and amortizes the key
	// schedule that each chunk repeats. No chunk crosses a multiple of it.
	maskChunkLength = 32768
	roundCount      = 10
	// spanBlockCount is the number of consecutive counters that differ only in their last byte.
	spanBlockCount = 256
)

// roundKeys holds each AES-128 round key four times, once for each 128-bit lane.
type roundKeys [roundCount + 1][16]uint32

// stateDifferences holds, for each value of a counter's last byte, the XOR of the state after two
// rounds with that for a last byte of zero. It is the same for every span of a chunk, whose counters
// differ only in their last two bytes. Round 1 moves these to different columns, so no S-box of
// round 2 depends on both, and the rest of that round is linear. This is counter-mode caching: the
// result is full AES, for 8 round instructions a block. Only the public counter indexes the table.
type stateDifferences [spanBlockCount * aes.BlockSize]byte

var (
	// counterLaneMask selects the last 8 bytes of each block, which hold the counter.
	counterLaneMask = [8]uint64{1: 1<<64 - 1, 3: 1<<64 - 1, 5: 1<<64 - 1, 7: 1<<64 - 1}
	// blockIndexes holds the counter blocks from 0 up. A span's first counter is a
	// multiple of spanBlockCount, so XOR with these adds without a carry.
	blockIndexes = func() (blocks [spanBlockCount * aes.BlockSize]byte) {
		for index := range spanBlockCount {
			blocks[(index+1)*aes.BlockSize-1] = byte(index)
		}
		return blocks
	}()

	// These byte shuffles are of the key schedule. An index of -1 selects zero.
	rotateLastWord = [16]int8{13, 14, 15, 12, 13, 14, 15, 12, 13, 14, 15, 12, 13, 14, 15, 12}
	shiftOneWord   = [16]int8{-1, -1, -1, -1, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}
	shiftTwoWords  = [16]int8{-1, -1, -1, -1, -1, -1, -1, -1, 0, 1, 2, 3, 4, 5, 6, 7}
	roundConstants = [roundCount]uint32{0x01, 0x02, 0x04, 0x08, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36}
)

func applyMasksSIMD(vector []uint32, offset int, seeds []byte, operation maskOperation) int {
	if activeSet == portable {
		return 0
	}
	for rest := vector; len(rest) > 0; {
		length := min(len(rest)/MaskAlignment*MaskAlignment, maskChunkLength-offset%maskChunkLength)
		if skippedCount := offset % MaskAlignment; skippedCount == 0 && length > 0 {
			applyAlignedMasks(rest[:length], offset, seeds, operation)
		} else {
			var padded [MaskAlignment]uint32
			length = copy(padded[skippedCount:], rest)
			applyAlignedMasks(padded[:], offset-skippedCount, seeds, operation)
			copy(rest, padded[skippedCount:])
		}
		rest, offset = rest[length:], offset+length
	}
	archsimd.ClearAVXUpperBits()
	return len(vector)
}

// applyAlignedMasks requires that offset and len(vector) are multiples of MaskAlignment.
func applyAlignedMasks(vector []uint32, offset int, seeds []byte, operation maskOperation) {
	var keyMemory alignedValue[roundKeys]
	var differenceMemory alignedValue[stateDifferences]
	keys, differences := keyMemory.getPointer(), differenceMemory.getPointer()
	for ; len(seeds) > 0; seeds = seeds[SeedSize:] {
		keys.expandKey((*[SeedSize]byte)(seeds))
		if activeSet == avx512VAES {
			applyMaskAVX512(vector, uint64(offset/wordsPerBlock), keys, differences, operation)
		} else {
			applyMaskAVX2(vector, uint64(offset/wordsPerBlock), keys, differences, operation)
		}
	}
}

// expandKey runs the key schedule of FIPS 197 in constant time: no branch or
// address depends on seed. With one word in all four columns ShiftRows has no
// effect, so AES's last round computes SubWord and adds the round constant.
func (keys *roundKeys) expandKey(seed *[SeedSize]byte) {
	key := archsimd.LoadUint8x16(seed)
	for round := range keys {
		if round > 0 {
			substituted := key.PermuteOrZero(archsimd.LoadInt8x16(&rotateLastWord)).
				AESEncryptLastRound(archsimd.BroadcastUint32x4(roundConstants[round-1]))
			key = key.Xor(key.PermuteOrZero(archsimd.LoadInt8x16(&shiftOneWord)))
			key = key.Xor(key.PermuteOrZero(archsimd.LoadInt8x16(&shiftTwoWords))).Xor(substituted)
		}
		doubled := archsimd.Uint32x8{}.SetLo(key.AsUint32x4()).SetHi(key.AsUint32x4())
		doubled.StoreSlice(keys[round][:8])
		doubled.StoreSlice(keys[round][8:])
	}
}

func broadcastSpanStartAVX512(counter uint64) archsimd.Uint8x64 {
	return archsimd.BroadcastUint64x8(bits.ReverseBytes64(counter &^ (spanBlockCount - 1))).
		And(archsimd.LoadUint64x8Slice(counterLaneMask[:])).AsUint8x64()
}

func encryptTwoRoundsAVX512(blocks archsimd.Uint8x64, keys *roundKeys) archsimd.Uint8x64 {
	return blocks.Xor(archsimd.LoadUint32x16Slice(keys[0][:]).AsUint8x64()).
		AESEncryptOneRound(archsimd.LoadUint32x16Slice(keys[1][:])).AESEncryptOneRound(archsimd.LoadUint32x16Slice(keys[2][:]))
}

func encryptRoundAVX512(
	key archsimd.Uint32x16, s0, s1, s2, s3, s4, s5, s6, s7 archsimd.Uint8x64,
) (_, _, _, _, _, _, _, _ archsimd.Uint8x64) {
	return s0.AESEncryptOneRound(key), s1.AESEncryptOneRound(key), s2.AESEncryptOneRound(key), s3.AESEncryptOneRound(key),
		s4.AESEncryptOneRound(key), s5.AESEncryptOneRound(key), s6.AESEncryptOneRound(key), s7.AESEncryptOneRound(key)
}

// applyMaskAVX512 keeps eight vectors in flight: two AES units with a latency of four cycles.
// A loop over the rounds is a tenth slower when two threads share a core.
func applyMaskAVX512(vector []uint32, counter uint64, keys *roundKeys, differences *stateDifferences, operation maskOperation) {
	spanState := encryptTwoRoundsAVX512(broadcastSpanStartAVX512(counter), keys)
	differenceVectors := viewArrays[[64]byte](differences[:])
	for index, spanStart := 0, broadcastSpanStartAVX512(counter); index < len(differenceVectors); index++ {
		encryptTwoRoundsAVX512(spanStart.Xor(archsimd.LoadUint8x64Slice(blockIndexes[index*64:])),
			keys).Xor(spanState).Store(&differenceVectors[index])
	}

	const groupBlockCount = 32
	groups, differenceGroups := viewArrays[[8][16]uint32](vector), viewArrays[[8][64]byte](differences[:])
	for index := range groups {
		if counter%spanBlockCount == 0 {
			spanState = encryptTwoRoundsAVX512(broadcastSpanStartAVX512(counter), keys)
		}
		group, difference := &groups[index], &differenceGroups[counter%spanBlockCount/groupBlockCount]
		counter += groupBlockCount
		s0, s1 := spanState.Xor(archsimd.LoadUint8x64(&difference[0])), spanState.Xor(archsimd.LoadUint8x64(&difference[1]))
		s2, s3 := spanState.Xor(archsimd.LoadUint8x64(&difference[2])), spanState.Xor(archsimd.LoadUint8x64(&difference[3]))
		s4, s5 := spanState.Xor(archsimd.LoadUint8x64(&difference[4])), spanState.Xor(archsimd.LoadUint8x64(&difference[5]))
		s6, s7 := spanState.Xor(archsimd.LoadUint8x64(&difference[6])), spanState.Xor(archsimd.LoadUint8x64(&difference[7]))
		s0, s1, s2, s3, s4, s5, s6, s7 = encryptRoundAVX512(archsimd.LoadUint32x16Slice(keys[3][:]), s0, s1, s2, s3, s4, s5, s6, s7)
		s0, s1, s2, s3, s4, s5, s6, s7 = encryptRoundAVX512(archsimd.LoadUint32x16Slice(keys[4][:]), s0, s1, s2, s3, s4, s5, s6, s7)
		s0, s1, s2, s3, s4, s5, s6, s7 = encryptRoundAVX512(archsimd.LoadUint32x16Slice(keys[5][:]), s0, s1, s2, s3, s4, s5, s6, s7)
		s0, s1, s2, s3, s4, s5, s6, s7 = encryptRoundAVX512(archsimd.LoadUint32x16Slice(keys[6][:]), s0, s1, s2, s3, s4, s5, s6, s7)
		s0, s1, s2, s3, s4, s5, s6, s7 = encryptRoundAVX512(archsimd.LoadUint32x16Slice(keys[7][:]), s0, s1, s2, s3, s4, s5, s6, s7)
		s0, s1, s2, s3, s4, s5, s6, s7 = encryptRoundAVX512(archsimd.LoadUint32x16Slice(keys[8][:]), s0, s1, s2, s3, s4, s5, s6, s7)
		s0, s1, s2, s3, s4, s5, s6, s7 = encryptRoundAVX512(archsimd.LoadUint32x16Slice(keys[9][:]), s0, s1, s2, s3, s4, s5, s6, s7)
		key := archsimd.LoadUint32x16Slice(keys[roundCount][:])
		s0, s1, s2, s3 = s0.AESEncryptLastRound(key), s1.AESEncryptLastRound(key), s2.AESEncryptLastRound(key), s3.AESEncryptLastRound(key)
		s4, s5, s6, s7 = s4.AESEncryptLastRound(key), s5.AESEncryptLastRound(key), s6.AESEncryptLastRound(key), s7.AESEncryptLastRound(key)
		switch operation {
		case addition:
			archsimd.LoadUint32x16(&group[0]).Add(s0.AsUint32x16()).Store(&group[0])
			archsimd.LoadUint32x16(&group[1]).Add(s1.AsUint32x16()).Store(&group[1])
			archsimd.LoadUint32x16(&group[2]).Add(s2.AsUint32x16()).Store(&group[2])
			archsimd.LoadUint32x16(&group[3]).Add(s3.AsUint32x16()).Store(&group[3])
			archsimd.LoadUint32x16(&group[4]).Add(s4.AsUint32x16()).Store(&group[4])
			archsimd.LoadUint32x16(&group[5]).Add(s5.AsUint32x16()).Store(&group[5])
			archsimd.LoadUint32x16(&group[6]).Add(s6.AsUint32x16()).Store(&group[6])
			archsimd.LoadUint32x16(&group[7]).Add(s7.AsUint32x16()).Store(&group[7])
		case subtraction:
			archsimd.LoadUint32x16(&group[0]).Sub(s0.AsUint32x16()).Store(&group[0])
			archsimd.LoadUint32x16(&group[1]).Sub(s1.AsUint32x16()).Store(&group[1])
			archsimd.LoadUint32x16(&group[2]).Sub(s2.AsUint32x16()).Store(&group[2])
			archsimd.LoadUint32x16(&group[3]).Sub(s3.AsUint32x16()).Store(&group[3])
			archsimd.LoadUint32x16(&group[4]).Sub(s4.AsUint32x16()).Store(&group[4])
			archsimd.LoadUint32x16(&group[5]).Sub(s5.AsUint32x16()).Store(&group[5])
			archsimd.LoadUint32x16(&group[6]).Sub(s6.AsUint32x16()).Store(&group[6])
			archsimd.LoadUint32x16(&group[7]).Sub(s7.AsUint32x16()).Store(&group[7])
		case assignment:
			s0.AsUint32x16().Store(&group[0])
			s1.AsUint32x16().Store(&group[1])
			s2.AsUint32x16().Store(&group[2])
			s3.AsUint32x16().Store(&group[3])
			s4.AsUint32x16().Store(&group[4])
			s5.AsUint32x16().Store(&group[5])
			s6.AsUint32x16().Store(&group[6])
			s7.AsUint32x16().Store(&group[7])
		}
	}
}

func broadcastSpanStartAVX2(counter uint64) archsimd.Uint8x32 {
	return archsimd.BroadcastUint64x4(bits.ReverseBytes64(counter &^ (spanBlockCount - 1))).
		And(archsimd.LoadUint64x4Slice(counterLaneMask[:])).AsUint8x32()
}

func encryptTwoRoundsAVX2(blocks archsimd.Uint8x32, keys *roundKeys) archsimd.Uint8x32 {
	return blocks.Xor(archsimd.LoadUint32x8Slice(keys[0][:]).AsUint8x32()).
		AESEncryptOneRound(archsimd.LoadUint32x8Slice(keys[1][:])).AESEncryptOneRound(archsimd.LoadUint32x8Slice(keys[2][:]))
}

func encryptRoundAVX2(key archsimd.Uint32x8, s0, s1, s2, s3, s4, s5, s6, s7 archsimd.Uint8x32) (_, _, _, _, _, _, _, _ archsimd.Uint8x32) {
	return s0.AESEncryptOneRound(key), s1.AESEncryptOneRound(key), s2.AESEncryptOneRound(key), s3.AESEncryptOneRound(key),
		s4.AESEncryptOneRound(key), s5.AESEncryptOneRound(key), s6.AESEncryptOneRound(key), s7.AESEncryptOneRound(key)
}

// applyMaskAVX2 is applyMaskAVX512 at half the width.
func applyMaskAVX2(vector []uint32, counter uint64, keys *roundKeys, differences *stateDifferences, operation maskOperation) {
	spanState := encryptTwoRoundsAVX2(broadcastSpanStartAVX2(counter), keys)
	differenceVectors := viewArrays[[32]byte](differences[:])
	for index, spanStart := 0, broadcastSpanStartAVX2(counter); index < len(differenceVectors); index++ {
		encryptTwoRoundsAVX2(spanStart.Xor(archsimd.LoadUint8x32Slice(blockIndexes[index*32:])),
			keys).Xor(spanState).Store(&differenceVectors[index])
	}

	const groupBlockCount = 16
	groups, differenceGroups := viewArrays[[8][8]uint32](vector), viewArrays[[8][32]byte](differences[:])
	for index := range groups {
		if counter%spanBlockCount == 0 {
			spanState = encryptTwoRoundsAVX2(broadcastSpanStartAVX2(counter), keys)
		}
		group, difference := &groups[index], &differenceGroups[counter%spanBlockCount/groupBlockCount]
		counter += groupBlockCount
		s0, s1 := spanState.Xor(archsimd.LoadUint8x32(&difference[0])), spanState.Xor(archsimd.LoadUint8x32(&difference[1]))
		s2, s3 := spanState.Xor(archsimd.LoadUint8x32(&difference[2])), spanState.Xor(archsimd.LoadUint8x32(&difference[3]))
		s4, s5 := spanState.Xor(archsimd.LoadUint8x32(&difference[4])), spanState.Xor(archsimd.LoadUint8x32(&difference[5]))
		s6, s7 := spanState.Xor(archsimd.LoadUint8x32(&difference[6])), spanState.Xor(archsimd.LoadUint8x32(&difference[7]))
		s0, s1, s2, s3, s4, s5, s6, s7 = encryptRoundAVX2(archsimd.LoadUint32x8Slice(keys[3][:]), s0, s1, s2, s3, s4, s5, s6, s7)
		s0, s1, s2, s3, s4, s5, s6, s7 = encryptRoundAVX2(archsimd.LoadUint32x8Slice(keys[4][:]), s0, s1, s2, s3, s4, s5, s6, s7)
		s0, s1, s2, s3, s4, s5, s6, s7 = encryptRoundAVX2(archsimd.LoadUint32x8Slice(keys[5][:]), s0, s1, s2, s3, s4, s5, s6, s7)
		s0, s1, s2, s3, s4, s5, s6, s7 = encryptRoundAVX2(archsimd.LoadUint32x8Slice(keys[6][:]), s0, s1, s2, s3, s4, s5, s6, s7)
		s0, s1, s2, s3, s4, s5, s6, s7 = encryptRoundAVX2(archsimd.LoadUint32x8Slice(keys[7][:]), s0, s1, s2, s3, s4, s5, s6, s7)
		s0, s1, s2, s3, s4, s5, s6, s7 = encryptRoundAVX2(archsimd.LoadUint32x8Slice(keys[8][:]), s0, s1, s2, s3, s4, s5, s6, s7)
		s0, s1, s2, s3, s4, s5, s6, s7 = encryptRoundAVX2(archsimd.LoadUint32x8Slice(keys[9][:]), s0, s1, s2, s3, s4, s5, s6, s7)
		key := archsimd.LoadUint32x8Slice(keys[roundCount][:])
		s0, s1, s2, s3 = s0.AESEncryptLastRound(key), s1.AESEncryptLastRound(key), s2.AESEncryptLastRound(key), s3.AESEncryptLastRound(key)
		s4, s5, s6, s7 = s4.AESEncryptLastRound(key), s5.AESEncryptLastRound(key), s6.AESEncryptLastRound(key), s7.AESEncryptLastRound(key)
		switch operation {
		case addition:
			archsimd.LoadUint32x8(&group[0]).Add(s0.AsUint32x8()).Store(&group[0])
			archsimd.LoadUint32x8(&group[1]).Add(s1.AsUint32x8()).Store(&group[1])
			archsimd.LoadUint32x8(&group[2]).Add(s2.AsUint32x8()).Store(&group[2])
			archsimd.LoadUint32x8(&group[3]).Add(s3.AsUint32x8()).Store(&group[3])
			archsimd.LoadUint32x8(&group[4]).Add(s4.AsUint32x8()).Store(&group[4])
			archsimd.LoadUint32x8(&group[5]).Add(s5.AsUint32x8()).Store(&group[5])
			archsimd.LoadUint32x8(&group[6]).Add(s6.AsUint32x8()).Store(&group[6])
			archsimd.LoadUint32x8(&group[7]).Add(s7.AsUint32x8()).Store(&group[7])
		case subtraction:
			archsimd.LoadUint32x8(&group[0]).Sub(s0.AsUint32x8()).Store(&group[0])
			archsimd.LoadUint32x8(&group[1]).Sub(s1.AsUint32x8()).Store(&group[1])
			archsimd.LoadUint32x8(&group[2]).Sub(s2.AsUint32x8()).Store(&group[2])
			archsimd.LoadUint32x8(&group[3]).Sub(s3.AsUint32x8()).Store(&group[3])
			archsimd.LoadUint32x8(&group[4]).Sub(s4.AsUint32x8()).Store(&group[4])
			archsimd.LoadUint32x8(&group[5]).Sub(s5.AsUint32x8()).Store(&group[5])
			archsimd.LoadUint32x8(&group[6]).Sub(s6.AsUint32x8()).Store(&group[6])
			archsimd.LoadUint32x8(&group[7]).Sub(s7.AsUint32x8()).Store(&group[7])
		case assignment:
			s0.AsUint32x8().Store(&group[0])
			s1.AsUint32x8().Store(&group[1])
			s2.AsUint32x8().Store(&group[2])
			s3.AsUint32x8().Store(&group[3])
			s4.AsUint32x8().Store(&group[4])
			s5.AsUint32x8().Store(&group[5])
			s6.AsUint32x8().Store(&group[6])
			s7.AsUint32x8().Store(&group[7])
		}
	}
}
