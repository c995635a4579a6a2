//go:build goexperiment.simd

package kernel

import "simd/archsimd"

// addPackedLevelsSIMD returns a number of rows. Memory bounds its speed, so it has no AVX-512 version.
func addPackedLevelsSIMD(values *FloatBlock, packed []byte, bitWidth int, scale float32) int {
	if activeSet == portable {
		return 0
	}
	addPackedLevelsAVX2(viewArrays[[2][32]byte](values[:]), packed, bitWidth, scale)
	archsimd.ClearAVXUpperBits()
	return levelRowCount
}

//go:noinline
func addPackedLevelsAVX2(rows [][2][32]byte, packed []byte, bitWidth int, scale float32) {
	scales, unusedBitCounts := archsimd.BroadcastFloat32x8(scale), archsimd.BroadcastUint32x8(uint32(32-bitWidth))
	widths, wordBitCounts, shiftMask := archsimd.BroadcastUint32x8(uint32(bitWidth)), archsimd.BroadcastUint32x8(32),
		archsimd.BroadcastUint32x8(31)
	var shifts archsimd.Uint32x8
	for row := range rows {
		low, high, _ := findRowWords(packed, row, bitWidth)
		for half := range 2 {
			words := archsimd.LoadUint8x32Slice(low[32*half:]).AsUint32x8().ShiftRight(shifts).
				Or(archsimd.LoadUint8x32Slice(high[32*half:]).AsUint32x8().ShiftLeft(wordBitCounts.Sub(shifts)))
			levels := words.ShiftLeft(unusedBitCounts).AsInt32x8().ShiftRight(unusedBitCounts.AsInt32x8())
			values := archsimd.LoadUint8x32(&rows[row][half]).AsFloat32x8()
			values.Add(levels.ConvertToFloat32().Mul(scales)).AsUint8x32().Store(&rows[row][half])
		}
		shifts = shifts.Add(widths).And(shiftMask)
	}
}
