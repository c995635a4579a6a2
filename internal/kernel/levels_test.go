package kernel

import (
	"encoding/binary"
	"math"
	"testing"
)

func TestAddPackedLevelsRoundsTwiceAtEveryWidth(t *testing.T) {
	runWithEachSet(t, func(t *testing.T) {
		random := newRandom()
		for bitWidth := 1; bitWidth <= 31; bitWidth++ {
			var levels [LevelBlockLength]int32
			var values, expected FloatBlock
			scale := random.Float32()
			for index := range levels {
				levels[index] = int32(random.Uint32()) >> (32 - bitWidth)
				value := float32(drawFloat(random))
				binary.LittleEndian.PutUint32(values[4*index:], math.Float32bits(value))
				binary.LittleEndian.PutUint32(expected[4*index:], math.Float32bits(value+float32(float32(levels[index])*scale)))
			}
			AddPackedLevels(&values, AppendPackedLevels(nil, &levels, bitWidth), bitWidth, scale)
			requireIdentical(t, "bytes", values[:], expected[:])
		}
	})
}
