//go:build goexperiment.simd

package kernel

import "simd/archsimd"

const (
	// hadamardLeafLength values fill 32 kB of the L1 cache.
	hadamardLeafLength = 4096
	// minHadamardLength is four of the widest vectors.
	minHadamardLength = 32
)

// A butterfly within a vector is value * sign + partner. The product is exact,
// so the fused operation rounds as the sum or difference does.
var (
	laneSigns    = [3][8]float64{{1, -1, 1, -1, 1, -1, 1, -1}, {1, 1, -1, -1, 1, 1, -1, -1}, {1, 1, 1, 1, -1, -1, -1, -1}}
	lanePartners = [3][8]uint64{{1, 0, 3, 2, 5, 4, 7, 6}, {2, 3, 0, 1, 6, 7, 4, 5}, {4, 5, 6, 7, 0, 1, 2, 3}}
)

func scaleWithSignsSIMD(values []float64, signs []byte, factor float64) int {
	switch activeSet {
	case avx2VAES:
		return scaleWithSignsAVX2(values, signs, factor)
	case avx512VAES:
		return scaleWithSignsAVX512(values, signs, factor)
	default:
		return 0
	}
}

func scaleWithSignsAVX512(values []float64, signs []byte, factor float64) int {
	vectors := viewArrays[[8]float64](values)
	signs = signs[:len(vectors):len(signs)]
	negative, positive := archsimd.BroadcastFloat64x8(-factor), archsimd.BroadcastFloat64x8(factor)
	for index := range vectors {
		factors := negative.Merge(positive, archsimd.Mask64x8FromBits(signs[index]))
		archsimd.LoadFloat64x8(&vectors[index]).Mul(factors).Store(&vectors[index])
	}
	archsimd.ClearAVXUpperBits()
	return 8 * len(vectors)
}

func transformHadamardSIMD(values []float64) int {
	switch {
	case activeSet == portable || len(values) < minHadamardLength:
		return 0
	case activeSet == avx512VAES:
		transformHadamardAVX512(viewArrays[[8]float64](values))
	default:
		transformHadamardAVX2(viewArrays[[4]float64](values))
	}
	archsimd.ClearAVXUpperBits()
	return len(values)
}

func finishHadamardSIMD(values []float64, stride int) int {
	if activeSet == portable || stride < minHadamardLength {
		return 0
	}
	for ; activeSet == avx512VAES && 8*stride <= len(values); stride *= 8 {
		applyThreeButterfliesAVX512(viewArrays[[8]float64](values), stride/8)
	}
	for ; stride < len(values); stride *= 4 {
		if activeSet == avx512VAES {
			applyButterfliesAVX512(viewArrays[[8]float64](values), stride/8)
		} else {
			applyButterfliesAVX2(viewArrays[[4]float64](values), stride/4)
		}
	}
	archsimd.ClearAVXUpperBits()
	return len(values)
}

// applyThreeButterfliesAVX512 applies stride, in vectors, and two and four times that, in one pass.
func applyThreeButterfliesAVX512(vectors [][8]float64, stride int) {
	for ; len(vectors) > 0; vectors = vectors[8*stride:] {
		for index := range stride {
			p0, p1, p2, p3 := &vectors[index], &vectors[index+stride], &vectors[index+2*stride], &vectors[index+3*stride]
			p4, p5, p6, p7 := &vectors[index+4*stride], &vectors[index+5*stride], &vectors[index+6*stride], &vectors[index+7*stride]
			a, b, c, d := computeButterflyAVX512(
				archsimd.LoadFloat64x8(p0), archsimd.LoadFloat64x8(p1), archsimd.LoadFloat64x8(p2), archsimd.LoadFloat64x8(p3))
			e, f, g, h := computeButterflyAVX512(
				archsimd.LoadFloat64x8(p4), archsimd.LoadFloat64x8(p5), archsimd.LoadFloat64x8(p6), archsimd.LoadFloat64x8(p7))
			a.Add(e).Store(p0)
			b.Add(f).Store(p1)
			c.Add(g).Store(p2)
			d.Add(h).Store(p3)
			a.Sub(e).Store(p4)
			b.Sub(f).Store(p5)
			c.Sub(g).Store(p6)
			d.Sub(h).Store(p7)
		}
	}
}

func transformHadamardAVX512(vectors [][8]float64) {
	// Depth first, so that only the last passes leave the L1 cache.
	if len(vectors)*8 > hadamardLeafLength {
		partLength := len(vectors) / min(4, len(vectors)*8/hadamardLeafLength)
		for start := 0; start < len(vectors); start += partLength {
			transformHadamardAVX512(vectors[start:][:partLength])
		}
		applyButterfliesAVX512(vectors, partLength)
		return
	}
	applyLaneButterfliesAVX512(vectors)
	for stride := 4; stride < len(vectors); stride *= 4 {
		applyButterfliesAVX512(vectors, stride)
	}
}

// computeButterflyAVX512 is computeButterfly in each lane.
func computeButterflyAVX512(a, b, c, d archsimd.Float64x8) (_, _, _, _ archsimd.Float64x8) {
	a, b, c, d = a.Add(b), a.Sub(b), c.Add(d), c.Sub(d)
	return a.Add(c), b.Add(d), a.Sub(c), b.Sub(d)
}

// applyButterfliesAVX512 applies stride, in vectors, and twice that if vectors is long enough.
func applyButterfliesAVX512(vectors [][8]float64, stride int) {
	if len(vectors) == 2*stride {
		first, second := vectors[:stride], vectors[stride:][:stride]
		for index := range first {
			a, b := archsimd.LoadFloat64x8(&first[index]), archsimd.LoadFloat64x8(&second[index])
			a.Add(b).Store(&first[index])
			a.Sub(b).Store(&second[index])
		}
		return
	}
	for ; len(vectors) > 0; vectors = vectors[4*stride:] {
		first, second, third, fourth := vectors[:stride], vectors[stride:][:stride], vectors[2*stride:][:stride], vectors[3*stride:][:stride]
		for index := range first {
			a, b, c, d := computeButterflyAVX512(archsimd.LoadFloat64x8(&first[index]), archsimd.LoadFloat64x8(&second[index]),
				archsimd.LoadFloat64x8(&third[index]), archsimd.LoadFloat64x8(&fourth[index]))
			a.Store(&first[index])
			b.Store(&second[index])
			c.Store(&third[index])
			d.Store(&fourth[index])
		}
	}
}

// applyLaneButterfliesAVX512 applies the strides within a vector, then those of 1 and 2 vectors.
func applyLaneButterfliesAVX512(vectors [][8]float64) {
	signs1, partners1 := archsimd.LoadFloat64x8(&laneSigns[0]), archsimd.LoadUint64x8(&lanePartners[0])
	signs2, partners2 := archsimd.LoadFloat64x8(&laneSigns[1]), archsimd.LoadUint64x8(&lanePartners[1])
	signs4, partners4 := archsimd.LoadFloat64x8(&laneSigns[2]), archsimd.LoadUint64x8(&lanePartners[2])
	for ; len(vectors) >= 4; vectors = vectors[4:] {
		a, b, c, d := archsimd.LoadFloat64x8(&vectors[0]), archsimd.LoadFloat64x8(&vectors[1]), archsimd.LoadFloat64x8(&vectors[2]),
			archsimd.LoadFloat64x8(&vectors[3])
		a, b = a.MulAdd(signs1, a.Permute(partners1)), b.MulAdd(signs1, b.Permute(partners1))
		c, d = c.MulAdd(signs1, c.Permute(partners1)), d.MulAdd(signs1, d.Permute(partners1))
		a, b = a.MulAdd(signs2, a.Permute(partners2)), b.MulAdd(signs2, b.Permute(partners2))
		c, d = c.MulAdd(signs2, c.Permute(partners2)), d.MulAdd(signs2, d.Permute(partners2))
		a, b = a.MulAdd(signs4, a.Permute(partners4)), b.MulAdd(signs4, b.Permute(partners4))
		c, d = c.MulAdd(signs4, c.Permute(partners4)), d.MulAdd(signs4, d.Permute(partners4))
		a, b, c, d = computeButterflyAVX512(a, b, c, d)
		a.Store(&vectors[0])
		b.Store(&vectors[1])
		c.Store(&vectors[2])
		d.Store(&vectors[3])
	}
}

func transformHadamardAVX2(vectors [][4]float64) {
	// Depth first, so that only the last passes leave the L1 cache.
	if len(vectors)*4 > hadamardLeafLength {
		partLength := len(vectors) / min(4, len(vectors)*4/hadamardLeafLength)
		for start := 0; start < len(vectors); start += partLength {
			transformHadamardAVX2(vectors[start:][:partLength])
		}
		applyButterfliesAVX2(vectors, partLength)
		return
	}
	applyLaneButterfliesAVX2(vectors)
	for stride := 4; stride < len(vectors); stride *= 4 {
		applyButterfliesAVX2(vectors, stride)
	}
}

// computeButterflyAVX2 is computeButterfly in each lane.
func computeButterflyAVX2(a, b, c, d archsimd.Float64x4) (_, _, _, _ archsimd.Float64x4) {
	a, b, c, d = a.Add(b), a.Sub(b), c.Add(d), c.Sub(d)
	return a.Add(c), b.Add(d), a.Sub(c), b.Sub(d)
}

// applyButterfliesAVX2 applies stride, in vectors, and twice that if vectors is long enough.
func applyButterfliesAVX2(vectors [][4]float64, stride int) {
	if len(vectors) == 2*stride {
		first, second := vectors[:stride], vectors[stride:][:stride]
		for index := range first {
			a, b := archsimd.LoadFloat64x4(&first[index]), archsimd.LoadFloat64x4(&second[index])
			a.Add(b).Store(&first[index])
			a.Sub(b).Store(&second[index])
		}
		return
	}
	for ; len(vectors) > 0; vectors = vectors[4*stride:] {
		first, second, third, fourth := vectors[:stride], vectors[stride:][:stride], vectors[2*stride:][:stride], vectors[3*stride:][:stride]
		for index := range first {
			a, b, c, d := computeButterflyAVX2(archsimd.LoadFloat64x4(&first[index]), archsimd.LoadFloat64x4(&second[index]),
				archsimd.LoadFloat64x4(&third[index]), archsimd.LoadFloat64x4(&fourth[index]))
			a.Store(&first[index])
			b.Store(&second[index])
			c.Store(&third[index])
			d.Store(&fourth[index])
		}
	}
}

// applyLaneButterfliesAVX2 applies the strides within a vector, then those of 1 and 2 vectors.
func applyLaneButterfliesAVX2(vectors [][4]float64) {
	signs1 := archsimd.LoadFloat64x4Slice(laneSigns[0][:])
	signs2 := archsimd.LoadFloat64x4Slice(laneSigns[1][:])
	for ; len(vectors) >= 4; vectors = vectors[4:] {
		a, b, c, d := archsimd.LoadFloat64x4(&vectors[0]), archsimd.LoadFloat64x4(&vectors[1]), archsimd.LoadFloat64x4(&vectors[2]),
			archsimd.LoadFloat64x4(&vectors[3])
		a, b = a.MulAdd(signs1, a.SelectFromPairGrouped(1, 0, a)), b.MulAdd(signs1, b.SelectFromPairGrouped(1, 0, b))
		c, d = c.MulAdd(signs1, c.SelectFromPairGrouped(1, 0, c)), d.MulAdd(signs1, d.SelectFromPairGrouped(1, 0, d))
		a, b = a.MulAdd(signs2, a.Select128FromPair(1, 0, a)), b.MulAdd(signs2, b.Select128FromPair(1, 0, b))
		c, d = c.MulAdd(signs2, c.Select128FromPair(1, 0, c)), d.MulAdd(signs2, d.Select128FromPair(1, 0, d))
		a, b, c, d = computeButterflyAVX2(a, b, c, d)
		a.Store(&vectors[0])
		b.Store(&vectors[1])
		c.Store(&vectors[2])
		d.Store(&vectors[3])
	}
}
