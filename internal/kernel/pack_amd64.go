//go:build goexperiment.simd

package kernel

import "simd/archsimd"

// packIndexes and unpackIndexes are the byte permutations between 16 words and their packed form, for each byteWidth.
var packIndexes, unpackIndexes = func() (pack, unpack [wordSize][64]byte) {
	for byteWidth := 2; byteWidth < wordSize; byteWidth++ {
		for packedIndex := range 16 * byteWidth {
			wordByteIndex := packedIndex/byteWidth*wordSize + wordSize - byteWidth + packedIndex%byteWidth
			pack[byteWidth][packedIndex], unpack[byteWidth][wordByteIndex] = byte(wordByteIndex), byte(packedIndex)
		}
	}
	return pack, unpack
}()

// packShuffles and unpackShuffles are the same for each half of 8 words, whose packed form starts its own lane. An index of
// -1 selects zero.
var packShuffles, unpackShuffles = func() (pack, unpack [wordSize][32]int8) {
	for byteWidth := 2; byteWidth < wordSize; byteWidth++ {
		for index := range 32 {
			pack[byteWidth][index], unpack[byteWidth][index] = int8(packIndexes[byteWidth][index%16]%16), -1
			if index%wordSize >= wordSize-byteWidth {
				unpack[byteWidth][index] = int8(unpackIndexes[byteWidth][index%16])
			}
		}
	}
	return pack, unpack
}()

func roundWordsSIMD(words, errors []uint32, droppedBitCount int) int {
	if activeSet == portable {
		return 0
	}
	roundWordsAVX2(viewArrays[[8]uint32](words), viewArrays[[8]uint32](errors), uint32(1)<<droppedBitCount)
	archsimd.ClearAVXUpperBits()
	return len(words) / 8 * 8
}

//go:noinline
func roundWordsAVX2(words, errors [][8]uint32, unit uint32) {
	units, ones := archsimd.BroadcastUint32x8(unit), archsimd.BroadcastUint32x8(1)
	belowHalf, highMask := archsimd.BroadcastUint32x8(unit/2-1), archsimd.BroadcastUint32x8(-unit)
	for index := range words {
		word := archsimd.LoadUint32x8(&words[index])
		rounded := word.Add(belowHalf).Add(word.And(units).Min(ones)).And(highMask)
		rounded.Store(&words[index])
		if errors != nil {
			rounded.Sub(word).Store(&errors[index])
		}
	}
}

// countPackedGroups returns the number of groups of 16 coordinates from whose start packed has 64 bytes.
func countPackedGroups(packed []byte, byteWidth int) int {
	if activeSet == portable || len(packed) < 64 {
		return 0
	}
	return (len(packed)-64)/(16*byteWidth) + 1
}

func packWordsSIMD(packed []byte, words []uint32, byteWidth int) int {
	groupCount := countPackedGroups(packed, byteWidth)
	switch {
	case groupCount == 0:
		return 0
	case activeSet == avx512VAES:
		packWordsAVX512(packed, viewArrays[[16]uint32](words)[:groupCount], byteWidth)
	default:
		packWordsAVX2(packed, viewArrays[[8]uint32](words)[:2*groupCount], byteWidth)
	}
	archsimd.ClearAVXUpperBits()
	return 16 * groupCount
}

// packWordsAVX2 is packWordsAVX512 with a store of 16 bytes for every 4 words.
//
//go:noinline
func packWordsAVX2(packed []byte, groups [][8]uint32, byteWidth int) {
	shuffle := archsimd.LoadInt8x32(&packShuffles[byteWidth])
	for index := range groups {
		lanes := archsimd.LoadUint32x8(&groups[index]).AsUint8x32().PermuteOrZeroGrouped(shuffle)
		lanes.GetLo().StoreSlice(packed[8*index*byteWidth:])
		lanes.GetHi().StoreSlice(packed[(8*index+4)*byteWidth:])
	}
}

// packWordsAVX512 stores 64 bytes for each group, whose end the next store replaces. If packed overlaps the
// groups, a store still ends before the next group.
//
//go:noinline
func packWordsAVX512(packed []byte, groups [][16]uint32, byteWidth int) {
	indexes := archsimd.LoadUint8x64(&packIndexes[byteWidth])
	for index := range groups {
		archsimd.LoadUint32x16(&groups[index]).AsUint8x64().Permute(indexes).StoreSlice(packed[index*16*byteWidth:])
	}
}

func unpackWordsSIMD(words []uint32, packed []byte, byteWidth int) int {
	groupCount := countPackedGroups(packed, byteWidth)
	switch {
	case groupCount == 0:
		return 0
	case activeSet == avx512VAES:
		unpackWordsAVX512(viewArrays[[16]uint32](words)[:groupCount], packed, byteWidth, ^uint32(0)<<(8*(wordSize-byteWidth)))
	default:
		unpackWordsAVX2(viewArrays[[8]uint32](words)[:2*groupCount], packed, byteWidth)
	}
	archsimd.ClearAVXUpperBits()
	return 16 * groupCount
}

//go:noinline
func unpackWordsAVX2(groups [][8]uint32, packed []byte, byteWidth int) {
	shuffle := archsimd.LoadInt8x32(&unpackShuffles[byteWidth])
	var zero archsimd.Uint8x32
	for index := range groups {
		low, high := archsimd.LoadUint8x16Slice(packed[8*index*byteWidth:]), archsimd.LoadUint8x16Slice(packed[(8*index+4)*byteWidth:])
		zero.SetLo(low).SetHi(high).PermuteOrZeroGrouped(shuffle).AsUint32x8().Store(&groups[index])
	}
}

//go:noinline
func unpackWordsAVX512(groups [][16]uint32, packed []byte, byteWidth int, highMask uint32) {
	indexes, highMasks := archsimd.LoadUint8x64(&unpackIndexes[byteWidth]), archsimd.BroadcastUint32x16(highMask)
	for index := range groups {
		archsimd.LoadUint8x64Slice(packed[index*16*byteWidth:]).Permute(indexes).AsUint32x16().And(highMasks).Store(&groups[index])
	}
}

func addPackedSIMD(sum, addend []byte, byteWidth int) int {
	if activeSet == portable || byteWidth == 3 {
		return 0
	}
	if byteWidth == wordSize {
		addVectorAVX2(viewArrays[[16]uint32](viewArrays[uint32](sum)), viewArrays[[16]uint32](viewArrays[uint32](addend)))
	} else {
		addHalvesAVX2(viewArrays[[2][16]uint16](sum), viewArrays[[2][16]uint16](addend))
	}
	archsimd.ClearAVXUpperBits()
	return len(sum) / 64 * 64
}

//go:noinline
func addHalvesAVX2(sums, addends [][2][16]uint16) {
	for index := range sums {
		sum, addend := &sums[index], &addends[index]
		archsimd.LoadUint16x16(&sum[0]).Add(archsimd.LoadUint16x16(&addend[0])).Store(&sum[0])
		archsimd.LoadUint16x16(&sum[1]).Add(archsimd.LoadUint16x16(&addend[1])).Store(&sum[1])
	}
}
