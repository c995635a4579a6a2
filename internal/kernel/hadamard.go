package kernel

import (
	"fmt"
	"math/bits"
)

// ScaleWithSigns multiplies each value by factor, and negates it if its bit in
// signs is 1. The least significant bit of a byte is first.
func ScaleWithSigns(values []float64, signs []byte, factor float64) {
	factors := [2]float64{factor, -factor}
	for index := scaleWithSignsSIMD(values, signs, factor); index < len(values); index++ {
		values[index] *= factors[signs[uint(index)/8]>>(uint(index)%8)&1]
	}
}

// TransformHadamard applies the unnormalized Walsh-Hadamard transform in place.
// len(values) is a power of two. The rounding is that of radix-2 butterflies at
// strides 1, 2, 4 and so on, in that order; an implementation may merge strides
// into one pass. It is fastest if values is aligned to 64 bytes.
func TransformHadamard(values []float64) {
	if bits.OnesCount(uint(len(values))) != 1 {
		panic(fmt.Sprintf("kernel: values has length %d, expected a power of two", len(values)))
	}
	if transformHadamardSIMD(values) == len(values) {
		return
	}
	stride := 1
	if len(values) >= 4 {
		for rest := values; len(rest) >= 4; rest = rest[4:] {
			rest[0], rest[1], rest[2], rest[3] = computeButterfly(rest[0], rest[1], rest[2], rest[3])
		}
		stride = 4
	}
	FinishHadamard(values, stride)
}

// FinishHadamard completes TransformHadamard of values, whose consecutive parts of stride elements are already transformed.
func FinishHadamard(values []float64, stride int) {
	if finishHadamardSIMD(values, stride) == len(values) {
		return
	}
	for ; 4*stride <= len(values); stride *= 4 {
		for rest := values; len(rest) > 0; rest = rest[4*stride:] {
			a, b, c, d := rest[:stride], rest[stride:][:stride], rest[2*stride:][:stride], rest[3*stride:][:stride]
			for index := range a {
				a[index], b[index], c[index], d[index] = computeButterfly(a[index], b[index], c[index], d[index])
			}
		}
	}
	if stride < len(values) {
		a, b := values[:stride], values[stride:][:stride]
		for index := range a {
			a[index], b[index] = a[index]+b[index], a[index]-b[index]
		}
	}
}

// computeButterfly returns the Hadamard transform of length 4.
func computeButterfly(a, b, c, d float64) (float64, float64, float64, float64) {
	a, b, c, d = a+b, a-b, c+d, c-d
	return a + c, b + d, a - c, b - d
}
