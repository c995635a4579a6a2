//go:build goexperiment.simd

package kernel

import (
	"math"
	"simd/archsimd"
)

func sumSquaresSIMD[Value Float](lanes *[normLaneCount]float64, values []Value) int {
	if activeSet == portable {
		return 0
	}
	switch values := any(values).(type) {
	case []float32:
		if activeSet == avx2VAES {
			sumSquares32AVX2(lanes, viewArrays[[4][4]float32](values))
		} else {
			sumSquares32AVX512(lanes, viewArrays[[2][8]float32](values))
		}
	case []float64:
		if activeSet == avx2VAES {
			sumSquares64AVX2(lanes, viewArrays[[4][4]float64](values))
		} else {
			sumSquares64AVX512(lanes, viewArrays[[2][8]float64](values))
		}
	}
	archsimd.ClearAVXUpperBits()
	return len(values) / normLaneCount * normLaneCount
}

//go:noinline
func sumSquares32AVX512(lanes *[normLaneCount]float64, pairs [][2][8]float32) {
	var lowSum, highSum archsimd.Float64x8
	for index := range pairs {
		low, high := archsimd.LoadFloat32x8(&pairs[index][0]).ConvertToFloat64(),
			archsimd.LoadFloat32x8(&pairs[index][1]).ConvertToFloat64()
		lowSum, highSum = lowSum.Add(low.Mul(low)), highSum.Add(high.Mul(high))
	}
	lowSum.StoreSlice(lanes[:8])
	highSum.StoreSlice(lanes[8:])
}

//go:noinline
func sumSquares64AVX512(lanes *[normLaneCount]float64, pairs [][2][8]float64) {
	var lowSum, highSum archsimd.Float64x8
	for index := range pairs {
		low, high := archsimd.LoadFloat64x8(&pairs[index][0]), archsimd.LoadFloat64x8(&pairs[index][1])
		lowSum, highSum = lowSum.Add(low.Mul(low)), highSum.Add(high.Mul(high))
	}
	lowSum.StoreSlice(lanes[:8])
	highSum.StoreSlice(lanes[8:])
}

func addTruncatedSIMD[Value Float](sum []int64, values []Value, factor float64) int {
	if activeSet == portable {
		return 0
	}
	sum = sum[:len(sum)/8*8]
	switch values := any(values).(type) {
	case []float32:
		if activeSet == avx2VAES {
			addTruncated32AVX2(viewArrays[[4]int64](sum), viewArrays[[4]float32](values), factor)
		} else {
			addTruncated32AVX512(viewArrays[[8]int64](sum), viewArrays[[8]float32](values), factor)
		}
	case []float64:
		if activeSet == avx2VAES {
			addTruncated64AVX2(viewArrays[[4]int64](sum), viewArrays[[4]float64](values), factor)
		} else {
			addTruncated64AVX512(viewArrays[[8]int64](sum), viewArrays[[8]float64](values), factor)
		}
	}
	archsimd.ClearAVXUpperBits()
	return len(sum)
}

//go:noinline
func addTruncated32AVX512(sums [][8]int64, values [][8]float32, factor float64) {
	factors := archsimd.BroadcastFloat64x8(factor)
	for index := range sums {
		products := archsimd.LoadFloat32x8(&values[index]).ConvertToFloat64().Mul(factors)
		products.ConvertToInt64().Add(archsimd.LoadInt64x8(&sums[index])).Store(&sums[index])
	}
}

//go:noinline
func addTruncated64AVX512(sums [][8]int64, values [][8]float64, factor float64) {
	factors := archsimd.BroadcastFloat64x8(factor)
	for index := range sums {
		products := archsimd.LoadFloat64x8(&values[index]).Mul(factors)
		products.ConvertToInt64().Add(archsimd.LoadInt64x8(&sums[index])).Store(&sums[index])
	}
}

func convertFixedPointSIMD(values []float64, sum []int64, factor float64) int {
	switch activeSet {
	case portable:
		return 0
	case avx2VAES:
		convertFixedPointAVX2(viewArrays[[4]float64](values[:len(values)/8*8]), viewArrays[[4]uint64](sum), factor)
	case avx512VAES:
		convertFixedPointAVX512(viewArrays[[8]float64](values), viewArrays[[8]int64](sum), factor)
	}
	archsimd.ClearAVXUpperBits()
	return len(values) / 8 * 8
}

//go:noinline
func convertFixedPointAVX512(values [][8]float64, sums [][8]int64, factor float64) {
	factors := archsimd.BroadcastFloat64x8(factor)
	for index := range values {
		archsimd.LoadInt64x8(&sums[index]).ConvertToFloat64().Mul(factors).Store(&values[index])
	}
}

func quantizeValuesSIMD(vector []uint32, values []float64, clamp int64) int {
	switch {
	case activeSet == avx512VAES:
		quantizeValuesAVX512(viewArrays[[8]uint32](vector), viewArrays[[8]float64](values), clamp)
	case activeSet == avx2VAES && clamp <= math.MaxInt32:
		quantizeValuesAVX2(viewArrays[[4]uint32](vector[:len(vector)/8*8]), viewArrays[[4]float64](values), float64(clamp))
	default:
		return 0
	}
	archsimd.ClearAVXUpperBits()
	return len(vector) / 8 * 8
}

//go:noinline
func quantizeValuesAVX512(vectors [][8]uint32, values [][8]float64, clamp int64) {
	lower, upper := archsimd.BroadcastInt64x8(-clamp), archsimd.BroadcastInt64x8(clamp)
	for index := range vectors {
		rounded := archsimd.LoadFloat64x8(&values[index]).RoundToEvenScaled(0).ConvertToInt64()
		rounded.Max(lower).Min(upper).TruncateToInt32().AsUint32x8().Store(&vectors[index])
	}
}

func dequantizeValuesSIMD(values []float64, vector []uint32, factor float64) int {
	if activeSet < avx512VAES {
		return 0
	}
	dequantizeValuesAVX512(viewArrays[[8]float64](values), viewArrays[[8]uint32](vector), factor)
	archsimd.ClearAVXUpperBits()
	return len(values) / 8 * 8
}

//go:noinline
func dequantizeValuesAVX512(values [][8]float64, vectors [][8]uint32, factor float64) {
	factors := archsimd.BroadcastFloat64x8(factor)
	for index := range values {
		archsimd.LoadUint32x8(&vectors[index]).AsInt32x8().ConvertToFloat64().Mul(factors).Store(&values[index])
	}
}
