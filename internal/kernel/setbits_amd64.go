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
	listSetBitsAVX512(positions, viewArrays[[4]byte](bitmap))
	archsimd.ClearAVXUpperBits()
	return true
}

var firstPositions = [32]uint16{
	0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15,
	16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31,
}

//go:noinline
func listSetBitsAVX512(positions []uint16, words [][4]byte) {
	candidates, step, end := archsimd.LoadUint16x32(&firstPositions), archsimd.BroadcastUint16x32(32), 0
	for index := range words {
		word := binary.LittleEndian.Uint32(words[index][:])
		candidates.Compress(archsimd.Mask16x32FromBits(word)).Store((*[32]uint16)(positions[end : end+32]))
		candidates, end = candidates.Add(step), end+bits.OnesCount32(word)
	}
}
