package kernel

// DrawGroupLength is the number of draws for each element of an edge bitmap.
const DrawGroupLength = 64

// AliasTable is the fast path of package noise: Walker's alias method, which
// maps two random bytes, a bucket and a level, to a bin of 2^BinBits integers.
type AliasTable struct {
	// The bin is the bucket if the level is below Thresholds[bucket], and otherwise Aliases[bucket].
	Thresholds, Aliases [256]uint8
	// FirstEdgeBucket and the buckets above it are left to the caller.
	FirstEdgeBucket uint8
	// BinBits is at most 23.
	BinBits uint8
}

// DrawSamples replaces each random word in samples by an integer x that is
// uniform in the bin that buckets[i] and levels[i] select, or by -1 - x if the
// word's top bit is set. Bit i of edgeBitmap reports whether buckets[i] is at least
// FirstEdgeBucket. The other slices have DrawGroupLength * len(edgeBitmap) elements.
func (table *AliasTable) DrawSamples(samples []uint32, edgeBitmap []uint64, buckets, levels []uint8) {
	checkLength("samples", len(samples), DrawGroupLength*len(edgeBitmap))
	checkLength("buckets", len(buckets), len(samples))
	checkLength("levels", len(levels), len(samples))
	for start := drawSamplesSIMD(table, samples, edgeBitmap, buckets, levels); start < len(samples); start += DrawGroupLength {
		edgeBitmap[start/DrawGroupLength] = table.drawGroup((*[DrawGroupLength]uint32)(samples[start:]),
			(*[DrawGroupLength]uint8)(buckets[start:]), (*[DrawGroupLength]uint8)(levels[start:]))
	}
}

// drawGroup takes each comparison from the sign of a difference, because a branch would be mispredicted.
func (table *AliasTable) drawGroup(samples *[DrawGroupLength]uint32, buckets, levels *[DrawGroupLength]uint8) (edgeBits uint64) {
	binWidth, wordShift, lastInnerBucket := int32(1)<<table.BinBits, (31-table.BinBits)%32, uint64(table.FirstEdgeBucket)-1
	for index, bucket := range buckets {
		alias, isBelowMask := table.Aliases[bucket], (int32(levels[index])-int32(table.Thresholds[bucket]))>>31
		bin := int32(alias) ^ int32(alias^bucket)&isBelowMask
		samples[index] = uint32(int32(samples[index])>>wordShift ^ bin*binWidth)
		edgeBits = edgeBits>>1 | (lastInnerBucket-uint64(bucket))&(1<<63)
	}
	return edgeBits
}
