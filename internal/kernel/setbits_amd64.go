//go:build goexperiment.simd

package kernel

import (
	"encoding/binary"
	"math/bits"
	"simd/archsimd"
)

// listSetBitsSIMD handles the whole bitmap or none of it.
func listSetBitsSIMD(positions []uint16, bitmap []byte) (isDone bool) {
	if activeSet != avx512VAES || !archsimd.X86.AVX512VBMI2() {
		return false
	}
	listSetBitsAVX512(positions, viewArrays[[8]byte](bitmap))
	archsimd.ClearAVXUpperBits()
	return true
}

var bitNumbers = func() (numbers [64]uint8) {
	for index := range numbers {
		numbers[index] = uint8(index)
	}
	return numbers
}()

//go:noinline
func listSetBitsAVX512(positions []uint16, words [][8]byte) {
	candidates, first, step, end := archsimd.LoadUint8x64(&bitNumbers), archsimd.BroadcastUint16x32(0), archsimd.BroadcastUint16x32(64), 0
	for index := range words {
		word := binary.LittleEndian.Uint64(words[index][:])
		setBits, count := candidates.Compress(archsimd.Mask8x64FromBits(word)), bits.OnesCount64(word)
		setBits.GetLo().ExtendToUint16().Add(first).Store((*[32]uint16)(positions[end : end+32]))
		if count > 32 {
			setBits.GetHi().ExtendToUint16().Add(first).Store((*[32]uint16)(positions[end+32 : end+64]))
		}
		first, end = first.Add(step), end+count
	}
}
