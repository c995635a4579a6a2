//go:build goexperiment.simd

package kernel

import "simd/archsimd"

type narrowRow = [16]uint16

func narrowGroupsSIMD(narrow, wide []byte, bitWidth int) int {
	if activeSet == portable {
		return 0
	}
	narrowGroupsAVX2(viewArrays[narrowRow](narrow), viewArrays[[rowCount]narrowRow](wide), bitWidth)
	archsimd.ClearAVXUpperBits()
	return len(wide) / wideGroupSize
}

//go:noinline
func narrowGroupsAVX2(outputs []narrowRow, groups [][rowCount]narrowRow, bitWidth int) {
	// The high half of a product with 2 is the top bit. For a shift, the compiler would load the count with an SSE instruction
	// in each iteration, which takes 100 ns between AVX instructions on some CPUs.
	slicedMask, twos := archsimd.BroadcastUint16x16(computeSlicedMask(bitWidth)), archsimd.BroadcastUint16x16(2)
	for groupIndex := range groups {
		group, rows := &groups[groupIndex], outputs[groupIndex*bitWidth:][:bitWidth]
		// slicedMask removes the bits of a row that is loaded in place of an absent one.
		first, second := archsimd.LoadUint16x16(&group[bitWidth]), archsimd.LoadUint16x16(&group[(bitWidth+1)%rowCount])
		third, fourth := archsimd.LoadUint16x16(&group[(bitWidth+2)%rowCount]), archsimd.LoadUint16x16(&group[(bitWidth+3)%rowCount])
		for row := bitWidth - 1; row >= 0; row-- {
			lowBits := fourth.MulHigh(twos)
			lowBits = lowBits.Add(lowBits).Or(third.MulHigh(twos))
			lowBits = lowBits.Add(lowBits).Or(second.MulHigh(twos))
			lowBits = lowBits.Add(lowBits).Or(first.MulHigh(twos))
			lanes := archsimd.LoadUint16x16(&group[row])
			lanes.Xor(lanes.Xor(lowBits).And(slicedMask)).Store(&rows[row])
			first, second, third, fourth = first.Add(first), second.Add(second), third.Add(third), fourth.Add(fourth)
		}
	}
}

func addNarrowSIMD(sum, addend []byte, bitWidth int) int {
	if activeSet == portable {
		return 0
	}
	addNarrowAVX2(viewArrays[narrowRow](sum), viewArrays[narrowRow](addend), bitWidth)
	archsimd.ClearAVXUpperBits()
	return len(sum) / (bitWidth * NarrowRowSize)
}

//go:noinline
func addNarrowAVX2(sums, addends []narrowRow, bitWidth int) {
	slicedMask, highMask := archsimd.BroadcastUint16x16(computeSlicedMask(bitWidth)), archsimd.BroadcastUint16x16(^computeSlicedMask(bitWidth))
	for start := 0; start < len(sums); start += bitWidth {
		sumRows, addendRows := sums[start:][:bitWidth], addends[start:][:bitWidth]
		carries := slicedMask.And(highMask)
		for row := range sumRows {
			left, right := archsimd.LoadUint16x16(&sumRows[row]), archsimd.LoadUint16x16(&addendRows[row])
			differences := left.Xor(right)
			left.And(highMask).Add(right.And(highMask)).Or(differences.Xor(carries).And(slicedMask)).Store(&sumRows[row])
			carries = left.And(right).Or(differences.And(carries))
		}
	}
}
