// Package kernel holds the loops that run once per coordinate: mask expansion,
// vector addition, the Hadamard transform, conversions between integers and
// floats, and the fast path of the noise sampler. It also holds the ledger's
// passes over balances, and the loops over bitmaps and lists of patients.
//
// Except for those named Prefix, each has a portable implementation, which defines its result. Built
// for amd64 with GOEXPERIMENT=simd, a function first passes its arguments to a
// vector implementation, if the CPU has one. That returns how many elements it
// handled, and the portable loop continues from there. The results have the same
// bits, NaN payloads excepted. GODEBUG=cpu.avx512f=off,cpu.avx2=off selects the
// portable path at run time. journal/vector-kernels.md has the measurements.
//
// A slice that is too short is a bug in the caller, and causes a panic.
package kernel

import "fmt"

// instructionSet is ordered: a CPU that supports one supports all lower ones.
type instructionSet int

const (
	portable instructionSet = iota
	// avx2VAES accelerates all but DequantizeValues and the passes over balances.
	avx2VAES
	// avx512VAES accelerates every function.
	avx512VAES
)

func (set instructionSet) String() string {
	return [...]string{portable: "portable", avx2VAES: "avx2-vaes", avx512VAES: "avx512-vaes"}[set]
}

// activeSet changes only in this package's tests.
var activeSet = detectInstructionSet()

// GetImplementationName returns "avx512-vaes", "avx2-vaes" or "portable".
func GetImplementationName() string { return activeSet.String() }

// AddVector adds addend to sum modulo 2^32. Their lengths must be equal.
func AddVector(sum, addend []uint32) {
	checkLength("addend", len(addend), len(sum))
	sum, addend = skipElements(addVectorSIMD(sum, addend), sum, addend)
	for index, value := range addend {
		sum[index] += value
	}
}

// skipElements drops count elements from two slices of one length, in a way that
// lets the compiler remove the bounds checks of a loop over both.
func skipElements[Output, Input any](count int, output []Output, input []Input) ([]Output, []Input) {
	input = input[count:]
	return output[count:][:len(input)], input
}

func checkLength(name string, length, expectedLength int) {
	if length != expectedLength {
		panic(fmt.Sprintf("kernel: %s has length %d, expected %d", name, length, expectedLength))
	}
}
