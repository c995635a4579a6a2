//go:build goexperiment.simd

package kernel

import (
	"math/bits"
	"simd/archsimd"
)

// This file has the AVX2 forms of the short kernels. The comments on their AVX-512 forms apply.
// Those are marked go:noinline, or the compiler may move one of their instructions ahead of the branch
// that selects them, which a CPU without AVX-512 cannot execute.

func sumSquaredDifferencesAVX2(lanes *[normLaneCount]float64, first, second [][2][8]uint32) {
	var sum0, sum1, sum2, sum3 archsimd.Float64x4
	for index := range first {
		low, high := archsimd.LoadUint32x8(&first[index][0]).AsInt32x8(), archsimd.LoadUint32x8(&first[index][1]).AsInt32x8()
		if second != nil {
			low, high = low.Sub(archsimd.LoadUint32x8(&second[index][0]).AsInt32x8()),
				high.Sub(archsimd.LoadUint32x8(&second[index][1]).AsInt32x8())
		}
		sum0, sum1 = addSquare(sum0, low.GetLo().ConvertToFloat64()), addSquare(sum1, low.GetHi().ConvertToFloat64())
		sum2, sum3 = addSquare(sum2, high.GetLo().ConvertToFloat64()), addSquare(sum3, high.GetHi().ConvertToFloat64())
	}
	storeLanes(lanes, sum0, sum1, sum2, sum3)
}

func sumSquares32AVX2(lanes *[normLaneCount]float64, groups [][4][4]float32) {
	var sum0, sum1, sum2, sum3 archsimd.Float64x4
	for index := range groups {
		group := &groups[index]
		sum0, sum1 = addSquare(sum0, archsimd.LoadFloat32x4(&group[0]).ConvertToFloat64()),
			addSquare(sum1, archsimd.LoadFloat32x4(&group[1]).ConvertToFloat64())
		sum2, sum3 = addSquare(sum2, archsimd.LoadFloat32x4(&group[2]).ConvertToFloat64()),
			addSquare(sum3, archsimd.LoadFloat32x4(&group[3]).ConvertToFloat64())
	}
	storeLanes(lanes, sum0, sum1, sum2, sum3)
}

func sumSquares64AVX2(lanes *[normLaneCount]float64, groups [][4][4]float64) {
	var sum0, sum1, sum2, sum3 archsimd.Float64x4
	for index := range groups {
		group := &groups[index]
		sum0, sum1 = addSquare(sum0, archsimd.LoadFloat64x4(&group[0])), addSquare(sum1, archsimd.LoadFloat64x4(&group[1]))
		sum2, sum3 = addSquare(sum2, archsimd.LoadFloat64x4(&group[2])), addSquare(sum3, archsimd.LoadFloat64x4(&group[3]))
	}
	storeLanes(lanes, sum0, sum1, sum2, sum3)
}

func addSquare(sum, value archsimd.Float64x4) archsimd.Float64x4 { return sum.Add(value.Mul(value)) }

func storeLanes(lanes *[normLaneCount]float64, sum0, sum1, sum2, sum3 archsimd.Float64x4) {
	sum0.StoreSlice(lanes[0:])
	sum1.StoreSlice(lanes[4:])
	sum2.StoreSlice(lanes[8:])
	sum3.StoreSlice(lanes[12:])
}

func countEqualAVX2(first, second [][8]uint32) (equalCount int) {
	for index := range first {
		equalCount += bits.OnesCount8(archsimd.LoadUint32x8(&first[index]).Equal(archsimd.LoadUint32x8(&second[index])).ToBits())
	}
	return equalCount
}

func addTruncated32AVX2(sums [][4]int64, values [][4]float32, factor float64) {
	factors, highOffset, lowOffset := archsimd.BroadcastFloat64x4(factor), archsimd.BroadcastFloat64x4(highHalfOffset),
		archsimd.BroadcastFloat64x4(lowHalfOffset)
	for index := range sums {
		products := archsimd.LoadFloat32x4(&values[index]).ConvertToFloat64().Mul(factors)
		convertToInt64AVX2(products.Trunc(), highOffset, lowOffset).Add(archsimd.LoadInt64x4(&sums[index])).Store(&sums[index])
	}
}

func addTruncated64AVX2(sums [][4]int64, values [][4]float64, factor float64) {
	factors, highOffset, lowOffset := archsimd.BroadcastFloat64x4(factor), archsimd.BroadcastFloat64x4(highHalfOffset),
		archsimd.BroadcastFloat64x4(lowHalfOffset)
	for index := range sums {
		products := archsimd.LoadFloat64x4(&values[index]).Mul(factors)
		convertToInt64AVX2(products.Trunc(), highOffset, lowOffset).Add(archsimd.LoadInt64x4(&sums[index])).Store(&sums[index])
	}
}

// Adding one of these rounds a value to a multiple of 2^32 or of 1, and leaves that multiple in the low bits.
const highHalfOffset, lowHalfOffset = 0x1.8p84, 0x1.8p52

// convertToInt64AVX2 converts whole numbers exactly, as a multiple of 2^32 plus a signed remainder.
func convertToInt64AVX2(values, highOffset, lowOffset archsimd.Float64x4) archsimd.Int64x4 {
	high := values.Add(highOffset)
	low := values.Sub(high.Sub(highOffset)).Add(lowOffset)
	return high.AsInt64x4().ShiftAllLeft(32).Add(low.AsInt64x4().Sub(lowOffset.AsInt64x4()))
}

// convertFixedPointAVX2 has no conversion from int64. It puts each half of the integer in the mantissa
// of a power of two and subtracts the offsets, which is exact, so only the last addition rounds.
func convertFixedPointAVX2(values [][4]float64, sums [][4]uint64, factor float64) {
	factors, offsets := archsimd.BroadcastFloat64x4(factor), archsimd.BroadcastFloat64x4(0x1p84+0x1p63+0x1p52)
	lowMask, halfBits := archsimd.BroadcastUint64x4(1<<32-1), archsimd.BroadcastUint64x4(32)
	lowExponent, highExponent := archsimd.BroadcastFloat64x4(0x1p52).AsUint64x4(), archsimd.BroadcastFloat64x4(0x1p84+0x1p63).AsUint64x4()
	for index := range values {
		sum := archsimd.LoadUint64x4(&sums[index])
		low, high := sum.And(lowMask).Or(lowExponent).AsFloat64x4(), sum.ShiftRight(halfBits).Xor(highExponent).AsFloat64x4()
		high.Sub(offsets).Add(low).Mul(factors).Store(&values[index])
	}
}

// quantizeValuesAVX2 requires a clamp in the range of int32.
func quantizeValuesAVX2(vectors [][4]uint32, values [][4]float64, clamp float64) {
	lower, upper := archsimd.BroadcastFloat64x4(-clamp), archsimd.BroadcastFloat64x4(clamp)
	for index := range vectors {
		archsimd.LoadFloat64x4(&values[index]).RoundToEven().Max(lower).Min(upper).ConvertToInt32().AsUint32x4().Store(&vectors[index])
	}
}

func scaleWithSignsAVX2(values []float64, signs []byte, factor float64) int {
	var factorsBySigns [16][4]float64
	for nibble := range factorsBySigns {
		for lane := range 4 {
			factorsBySigns[nibble][lane] = [2]float64{factor, -factor}[nibble>>lane&1]
		}
	}
	pairs := viewArrays[[2][4]float64](values)
	for index, eightSigns := range signs[:len(pairs):len(signs)] {
		pair := &pairs[index]
		archsimd.LoadFloat64x4(&pair[0]).Mul(archsimd.LoadFloat64x4(&factorsBySigns[eightSigns%16])).Store(&pair[0])
		archsimd.LoadFloat64x4(&pair[1]).Mul(archsimd.LoadFloat64x4(&factorsBySigns[eightSigns/16])).Store(&pair[1])
	}
	archsimd.ClearAVXUpperBits()
	return 8 * len(pairs)
}
