package model

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/bits"

	"github.com/pomona-consortium/pomona/internal/kernel"
)

// A step turns a vector of float32 values into the next one. It is:
//
//	1 byte         stepFormatVersion
//	4 bytes        the number of values, little-endian
//	3 bytes each   for each block of kernel.LevelBlockLength values: its bit width, and the high 16 bits of its float32
//	               scale, little-endian
//	the rest       each block's levels, as the kernel packs them. The last block is padded.
//
// A value becomes value + level × scale. A block of exactBitWidth has the next values themselves, and no scale.
//
// The next vector is defined as the result of applying the step. So the error of the rounding is made once, by the encoder,
// and all readers compute the same bits. The step of a model applies to the values at the end of its file.
const (
	stepFormatVersion = 1
	stepPrefixSize    = 5
	blockEntrySize    = 3
	blockLength       = kernel.LevelBlockLength
	blockSize         = float32Size * blockLength

	// maxLevelBitWidth is what roundingOffset can round.
	maxLevelBitWidth = 22
	exactBitWidth    = 32
	// Adding roundingOffset to a float32 below 2^22 leaves the nearest integer in the low bits.
	roundingOffset = 3 << 22
	// A scale and its inverse are normal numbers, and no level times a scale overflows.
	minScale, maxScale = 0x1p-100, 0x1p100

	// scalePerDeviation makes the variance of the rounding, scale² / 12, 0.1875% of the noise's variance.
	scalePerDeviation = 0.15
)

// ErrCorruptStep reports a step that the encoder cannot have produced, or that belongs to another model.
var ErrCorruptStep = errors.New("corrupt step")

func countBlocks(valueCount int) int { return (valueCount + blockLength - 1) / blockLength }

func countTableBytes(valueCount int) int {
	return stepPrefixSize + blockEntrySize*countBlocks(valueCount)
}

// encodeStep returns the step from last, which is nil for zeros, to nearly target. getDeviation returns the least standard
// deviation of the noise in target[start:end]. That determines a block's scale, and its largest change its bit width.
func encodeStep(last, target []float32, getDeviation func(start, end int) float64) []byte {
	// Pure noise takes 6 bits a value.
	encoded := appendStepPrefix(make([]byte, 0, countTableBytes(len(target))+len(target)), len(target))
	entryOffset := len(encoded)
	encoded = append(encoded, make([]byte, blockEntrySize*countBlocks(len(target)))...)
	var zeros [blockLength]float32
	var levels [blockLength]int32
	for start := 0; start < len(target); start, entryOffset = start+blockLength, entryOffset+blockEntrySize {
		end := min(start+blockLength, len(target))
		lastValues := zeros[:end-start]
		if last != nil {
			lastValues = last[start:end]
		}
		scaleBits := uint16(math.Float32bits(saturateToFloat32(scalePerDeviation*getDeviation(start, end))) >> 16)
		bitWidth := roundLevels(&levels, lastValues, target[start:end], decodeScale(scaleBits))
		if bitWidth == exactBitWidth {
			encoded = append(appendFloats(encoded, target[start:end]), make([]byte, blockSize-float32Size*(end-start))...)
			scaleBits = 0
		} else {
			encoded = kernel.AppendPackedLevels(encoded, &levels, bitWidth)
		}
		encoded[entryOffset] = byte(bitWidth)
		binary.LittleEndian.PutUint16(encoded[entryOffset+1:], scaleBits)
	}
	return encoded
}

func appendStepPrefix(encoded []byte, valueCount int) []byte {
	return binary.LittleEndian.AppendUint32(append(encoded, stepFormatVersion), uint32(valueCount))
}

// appendJoinedStep appends the step of a vector, given those of its consecutive ranges. All but the last have whole blocks.
func appendJoinedStep(encoded []byte, steps [][]byte) []byte {
	valueCount, sizeBytes := 0, 0
	tableSizes := make([]int, len(steps))
	for index, step := range steps {
		rangeLength := int(binary.LittleEndian.Uint32(step[1:]))
		valueCount, sizeBytes, tableSizes[index] = valueCount+rangeLength, sizeBytes+len(step), countTableBytes(rangeLength)
	}
	encoded = appendStepPrefix(kernel.GrowVector(encoded, sizeBytes), valueCount)
	for index, step := range steps {
		encoded = append(encoded, step[stepPrefixSize:tableSizes[index]]...)
	}
	for index, step := range steps {
		encoded = append(encoded, step[tableSizes[index]:]...)
	}
	return encoded
}

func decodeScale(scaleBits uint16) float32 { return math.Float32frombits(uint32(scaleBits) << 16) }

func isValidScale(scale float32) bool { return scale >= minScale && scale <= maxScale }

// roundLevels sets levels, and returns the least bit width that holds them. That is exactBitWidth if none does, or if a
// value is so large that the rounding could make it overflow.
func roundLevels(levels *[blockLength]int32, last, target []float32, scale float32) (bitWidth int) {
	if !isValidScale(scale) {
		return exactBitWidth
	}
	inverseScale := 1 / scale
	var magnitudes, maxTargetBits uint32
	for index, value := range target {
		// The conversion of the product forbids a fused multiply-add. Out of range, the level has a high bit.
		level := int32(math.Float32bits(float32((value-last[index])*inverseScale)+roundingOffset) - math.Float32bits(roundingOffset))
		levels[index] = level
		magnitudes, maxTargetBits = magnitudes|uint32(level^level>>31), max(maxTargetBits, math.Float32bits(value)<<1)
	}
	clear(levels[len(target):])
	if bitWidth = bits.Len32(magnitudes) + 1; bitWidth > maxLevelBitWidth || maxTargetBits >= math.Float32bits(0x1p126)<<1 {
		return exactBitWidth
	}
	return bitWidth
}

// StepTable is the start of a step. It locates the levels of any range of the file, so a part of a version can be computed
// from parts of the steps that lead to it.
type StepTable struct {
	valueCount int
	entries    []byte
	// offsets has the offset in the step of each block's levels, and then the step's size.
	offsets []int
}

// BoundStepTableSize returns an upper bound on the size of the table in the step of a file.
func BoundStepTableSize(fileSize int) int { return countTableBytes(fileSize / float32Size) }

// parseStepTable reads the table at the start of prefix. The result aliases prefix.
func parseStepTable(prefix []byte) (*StepTable, error) {
	if len(prefix) < stepPrefixSize {
		return nil, fmt.Errorf("%w: size is %d bytes, expected at least %d", ErrCorruptStep, len(prefix), stepPrefixSize)
	}
	if prefix[0] != stepFormatVersion {
		return nil, fmt.Errorf("%w: format version is %d, expected %d", ErrCorruptStep, prefix[0], stepFormatVersion)
	}
	valueCount := int(min(binary.LittleEndian.Uint32(prefix[1:]), MaxEncodedSize))
	tableSize := countTableBytes(valueCount)
	if valueCount == 0 || valueCount == MaxEncodedSize || tableSize > len(prefix) {
		return nil, fmt.Errorf("%w: %d bytes do not hold a table for %d values", ErrCorruptStep, len(prefix), valueCount)
	}
	table := &StepTable{valueCount: valueCount, entries: prefix[stepPrefixSize:tableSize], offsets: make([]int, countBlocks(valueCount)+1)}
	table.offsets[0] = tableSize
	for block := range countBlocks(valueCount) {
		bitWidth, scale := table.getEntry(block)
		if bitWidth != exactBitWidth && (bitWidth < 1 || bitWidth > maxLevelBitWidth || !isValidScale(scale)) {
			return nil, fmt.Errorf("%w: block %d has bit width %d and scale %v", ErrCorruptStep, block, bitWidth, scale)
		}
		table.offsets[block+1] = table.offsets[block] + kernel.CountPackedBytes(bitWidth)
	}
	return table, nil
}

// ParseStepTable reads the table from prefix, which starts a step of stepSize bytes for a file of fileSize bytes. The result
// aliases prefix.
func ParseStepTable(prefix []byte, stepSize, fileSize int) (*StepTable, error) {
	table, err := parseStepTable(prefix)
	if err == nil && (table.getStepSize() != stepSize || float32Size*table.valueCount > fileSize) {
		return nil, fmt.Errorf("%w: it has %d bytes for a file of %d, expected %d bytes for a file of at least %d",
			ErrCorruptStep, stepSize, fileSize, table.getStepSize(), float32Size*table.valueCount)
	}
	return table, err
}

// CountStepValues reads and checks the table of a step of stepSize bytes, and returns the number of values that it changes.
func CountStepValues(step io.Reader, stepSize int) (int, error) {
	prefix := make([]byte, min(stepPrefixSize, stepSize))
	_, err := io.ReadFull(step, prefix)
	if err == nil && len(prefix) == stepPrefixSize {
		tableSize := countTableBytes(int(min(binary.LittleEndian.Uint32(prefix[1:]), MaxEncodedSize)))
		prefix = append(prefix, make([]byte, min(tableSize, stepSize)-stepPrefixSize)...)
		_, err = io.ReadFull(step, prefix[stepPrefixSize:])
	}
	if err != nil {
		return 0, err
	}
	table, err := ParseStepTable(prefix, stepSize, MaxEncodedSize)
	if err != nil {
		return 0, err
	}
	return table.valueCount, nil
}

func (table *StepTable) getEntry(block int) (bitWidth int, scale float32) {
	entry := table.entries[blockEntrySize*block:]
	return int(entry[0]), decodeScale(binary.LittleEndian.Uint16(entry[1:]))
}

func (table *StepTable) getStepSize() int { return table.offsets[len(table.offsets)-1] }

// GetValueCount returns the number of values that the step changes.
func (table *StepTable) GetValueCount() int { return table.valueCount }

// Range is the bytes [Start, End) of a file or a step.
type Range struct{ Start, End int }

// findBlocks returns the offset of the file's first value, and the blocks that overlap part.
func (table *StepTable) findBlocks(fileSize int, part Range) (dataOffset, firstBlock, endBlock int) {
	dataOffset = fileSize - float32Size*table.valueCount
	return dataOffset, max(part.Start-dataOffset, 0) / blockSize, (max(part.End-dataOffset, 0) + blockSize - 1) / blockSize
}

// AlignRange returns the least range of the file that contains part and splits no block.
func (table *StepTable) AlignRange(fileSize int, part Range) Range {
	dataOffset, firstBlock, endBlock := table.findBlocks(fileSize, part)
	aligned := Range{min(part.Start, dataOffset+firstBlock*blockSize), part.End}
	if endBlock > 0 {
		aligned.End = min(dataOffset+endBlock*blockSize, fileSize)
	}
	return aligned
}

// FindLevels returns the range of the step that changes part of the file.
func (table *StepTable) FindLevels(fileSize int, part Range) Range {
	_, firstBlock, endBlock := table.findBlocks(fileSize, part)
	return Range{table.offsets[firstBlock], table.offsets[endBlock]}
}

// ApplyLevels changes data, the file's bytes from start on, to those of the next version. They must be a range that AlignRange
// returns, and levels that range's part of the step.
func (table *StepTable) ApplyLevels(fileSize, start int, data, levels []byte) {
	dataOffset, firstBlock, endBlock := table.findBlocks(fileSize, Range{start, start + len(data)})
	for block := firstBlock; block < endBlock; block++ {
		bitWidth, scale := table.getEntry(block)
		values, packed := data[dataOffset+block*blockSize-start:], levels[:kernel.CountPackedBytes(bitWidth)]
		switch levels = levels[len(packed):]; {
		case bitWidth == exactBitWidth:
			copy(values, packed)
		case len(values) >= blockSize:
			kernel.AddPackedLevels((*kernel.FloatBlock)(values), packed, bitWidth, scale)
		default:
			var padded kernel.FloatBlock
			copy(padded[:], values)
			kernel.AddPackedLevels(&padded, packed, bitWidth, scale)
			copy(values, padded[:])
		}
	}
}

// applyWhole changes file in place. step must start with the table.
func (table *StepTable) applyWhole(file, step []byte) {
	table.ApplyLevels(len(file), 0, file, step[table.offsets[0]:])
}

// ApplyStep returns the file that follows file by step. The caller must verify its hash: a step does not name its file.
func ApplyStep(file, step []byte) ([]byte, error) {
	table, err := ParseStepTable(step, len(step), len(file))
	if err != nil {
		return nil, err
	}
	next := kernel.AppendVector(nil, file)
	table.applyWhole(next, step)
	return next, nil
}
