//go:build goexperiment.simd

package rlwe

import (
	"simd/archsimd"
	"sync"
	"unsafe"
)

// archsimd has no 512-bit widening multiplication, so products use float64 FMA. All values are
// integers below 2^44 in magnitude, and each product is split exactly into a high and a low part.

const roundingConstant = 3 << 51

type floatVector = archsimd.Float64x8
type floatRows [Dimension][laneCount]float64

var (
	rowPool       = sync.Pool{New: func() any { return new(floatRows) }}
	floatTwiddles = func() (table [Dimension]float64) {
		for index, twiddle := range twiddles {
			table[index] = float64(twiddle.value)
		}
		return table
	}()
)

// multiplyFloats returns operand*factor modulo Modulus. reciprocal is -1/Modulus.
func multiplyFloats(operand, factor, negatedFactor, modulus, reciprocal, rounding floatVector) floatVector {
	negatedHigh := operand.Mul(negatedFactor)
	return operand.MulAdd(factor, negatedHigh).
		Sub(negatedHigh.MulAdd(reciprocal, rounding).Sub(rounding).MulAdd(modulus, negatedHigh))
}

func broadcastConstants() (modulus, reciprocal, rounding floatVector) {
	return archsimd.BroadcastFloat64x8(
			Modulus,
		), archsimd.BroadcastFloat64x8(
			-1.0 / Modulus,
		), archsimd.BroadcastFloat64x8(
			roundingConstant,
		)
}

func newGroupMaskerSIMD(secret *[Dimension]uint32, isSigned bool) (groupMasker, func()) {
	if !archsimd.X86.AVX512() {
		return nil, nil
	}
	rows := rowPool.Get().(*floatRows)
	return func(vector, public *[groupLength]uint32) {
		prefetchGroup(vector, public)
		// chunkRowCount rows fit the L1 cache.
		const chunkRowCount = 512
		for start := 0; start < Dimension; start += chunkRowCount {
			applyFirstLayer(rows, public, secret, start, start+chunkRowCount)
			for stride := 2; stride < chunkRowCount; stride *= 4 {
				applyTwoLayers(rows, start, start+chunkRowCount, stride)
			}
		}
		applyTwoLayers(rows, 0, Dimension, chunkRowCount)
		addRows(vector, rows, isSigned)
		archsimd.ClearAVXUpperBits()
	}, func() { rowPool.Put(rows) }
}

//go:noinline
func applyFirstLayer(rows *floatRows, public *[groupLength]uint32, secret *[Dimension]uint32, start, end int) {
	modulus, reciprocal, rounding := broadcastConstants()
	var zero floatVector
	inputs := (*[Dimension][laneCount]uint32)(unsafe.Pointer(public))
	for index := start; index < end; index += 2 {
		lowFactor, highFactor := archsimd.BroadcastUint32x8(secret[index]).
			ConvertToFloat64(),
			archsimd.BroadcastUint32x8(secret[index+1]).
				ConvertToFloat64()
		twiddle := archsimd.BroadcastFloat64x8(floatTwiddles[(Dimension+index)>>1])
		low := multiplyFloats(
			archsimd.LoadUint32x8(&inputs[index]).ConvertToFloat64(),
			lowFactor,
			zero.Sub(lowFactor),
			modulus,
			reciprocal,
			rounding,
		)
		high := multiplyFloats(
			archsimd.LoadUint32x8(&inputs[index+1]).ConvertToFloat64(),
			highFactor,
			zero.Sub(highFactor),
			modulus,
			reciprocal,
			rounding,
		)
		low.Add(high).Store(&rows[index])
		multiplyFloats(low.Sub(high), twiddle, zero.Sub(twiddle), modulus, reciprocal, rounding).Store(&rows[index+1])
	}
}

//go:noinline
func applyTwoLayers(rows *floatRows, start, end, stride int) {
	modulus, reciprocal, rounding := broadcastConstants()
	var zero floatVector
	twiddleIndex := (Dimension + start) / (4 * stride)
	for ; start < end; start, twiddleIndex = start+4*stride, twiddleIndex+1 {
		low, high := archsimd.BroadcastFloat64x8(
			floatTwiddles[2*twiddleIndex],
		), archsimd.BroadcastFloat64x8(
			floatTwiddles[2*twiddleIndex+1],
		)
		outer := archsimd.BroadcastFloat64x8(floatTwiddles[twiddleIndex])
		negatedLow, negatedHigh, negatedOuter := zero.Sub(low), zero.Sub(high), zero.Sub(outer)
		for index := start; index < start+stride; index++ {
			const indexMask = Dimension - 1
			row0, row1 := &rows[index&indexMask], &rows[(index+stride)&indexMask]
			row2, row3 := &rows[(index+2*stride)&indexMask], &rows[(index+3*stride)&indexMask]
			x0, x1, x2, x3 := archsimd.LoadFloat64x8(
				row0,
			), archsimd.LoadFloat64x8(
				row1,
			), archsimd.LoadFloat64x8(
				row2,
			), archsimd.LoadFloat64x8(
				row3,
			)
			x0, x1 = x0.Add(x1), multiplyFloats(x0.Sub(x1), low, negatedLow, modulus, reciprocal, rounding)
			x2, x3 = x2.Add(x3), multiplyFloats(x2.Sub(x3), high, negatedHigh, modulus, reciprocal, rounding)
			x0.Add(x2).Store(row0)
			x1.Add(x3).Store(row1)
			multiplyFloats(x0.Sub(x2), outer, negatedOuter, modulus, reciprocal, rounding).Store(row2)
			multiplyFloats(x1.Sub(x3), outer, negatedOuter, modulus, reciprocal, rounding).Store(row3)
		}
	}
}

//go:noinline
func addRows(vector *[groupLength]uint32, rows *floatRows, isSigned bool) {
	modulus, reciprocal, rounding := broadcastConstants()
	integerModulus, halfModulus := archsimd.BroadcastUint64x8(Modulus), archsimd.BroadcastUint32x8(Modulus/2)
	outputs := (*[Dimension][laneCount]uint32)(unsafe.Pointer(vector))
	for index := range rows {
		total, input := archsimd.LoadFloat64x8(&rows[index]), archsimd.LoadUint32x8(&outputs[index])
		if isSigned {
			total = total.Add(input.AsInt32x8().ConvertToFloat64())
		} else {
			total = total.Add(input.ConvertToFloat64()).Add(halfModulus.ConvertToFloat64())
		}
		remainder := total.MulAdd(reciprocal, rounding).
			Sub(rounding).
			MulAdd(modulus, total).
			ConvertToInt64().
			AsUint64x8()
		output := remainder.Min(remainder.Add(integerModulus)).TruncateToUint32()
		if !isSigned {
			output = output.Sub(halfModulus)
		}
		output.Store(&outputs[index])
	}
}

func addResiduesSIMD(sum, addend []uint32) int {
	if !archsimd.X86.AVX512() {
		return 0
	}
	return addResiduesAVX512(sum[:len(addend)], addend)
}

//go:noinline
func addResiduesAVX512(sum, addend []uint32) int {
	modulus := archsimd.BroadcastUint32x16(Modulus)
	count := len(addend) / 16 * 16
	for index := 0; index < count; index += 16 {
		output := (*[16]uint32)(sum[index:])
		value, total := archsimd.LoadUint32x16Slice(addend[index:]), archsimd.LoadUint32x16(output)
		value = value.Min(value.Sub(modulus))
		complement := modulus.Sub(value)
		total.Add(value).Merge(total.Sub(complement), total.Less(complement)).Store(output)
	}
	archsimd.ClearAVXUpperBits()
	return count
}

// prefetchGroup loads one word of each cache line, so that the cache misses overlap.
//
//go:noinline
func prefetchGroup(vector, public *[groupLength]uint32) (checksum uint32) {
	for index := 0; index < groupLength; index += 16 {
		checksum += vector[index] + public[index]
	}
	return checksum
}
