//go:build goexperiment.simd

package kernel

import "simd/archsimd"

func drawSamplesSIMD(table *AliasTable, samples []uint32, edgeBitmap []uint64, buckets, levels []uint8) int {
	switch activeSet {
	case portable:
		return 0
	case avx2VAES:
		drawSamplesAVX2(table, viewArrays[[4][8]uint32](samples), viewArrays[[32]uint8](buckets), viewArrays[[32]uint8](levels), edgeBitmap)
	case avx512VAES:
		drawSamplesAVX512(table, viewArrays[[4][16]uint32](samples), viewArrays[[64]uint8](buckets), viewArrays[[64]uint8](levels),
			edgeBitmap)
	}
	archsimd.ClearAVXUpperBits()
	return len(samples)
}

//go:noinline
func drawSamplesAVX512(table *AliasTable, samples [][4][16]uint32, buckets, levels [][64]uint8, edgeBitmap []uint64) {
	// ShiftAllLeft and ShiftAllRight would load their counts with an SSE instruction in every iteration.
	binShift, wordShift := archsimd.BroadcastUint32x16(uint32(table.BinBits)), archsimd.BroadcastInt32x16(31-int32(table.BinBits))
	firstEdgeBucket, firstUpperBucket := archsimd.BroadcastUint8x64(table.FirstEdgeBucket), archsimd.BroadcastUint8x64(128)
	for index := range samples {
		bucket, group := archsimd.LoadUint8x64(&buckets[index]), &samples[index]
		isUpper := bucket.GreaterEqual(firstUpperBucket)
		threshold := lookUp128(table.Thresholds[128:], bucket).Merge(lookUp128(table.Thresholds[:], bucket), isUpper)
		alias := lookUp128(table.Aliases[128:], bucket).Merge(lookUp128(table.Aliases[:], bucket), isUpper)
		bins := bucket.Merge(alias, archsimd.LoadUint8x64(&levels[index]).Less(threshold))
		storeSamplesAVX512(&group[0], bins.GetLo().GetLo(), binShift, wordShift)
		storeSamplesAVX512(&group[1], bins.GetLo().GetHi(), binShift, wordShift)
		storeSamplesAVX512(&group[2], bins.GetHi().GetLo(), binShift, wordShift)
		storeSamplesAVX512(&group[3], bins.GetHi().GetHi(), binShift, wordShift)
		edgeBitmap[index] = bucket.GreaterEqual(firstEdgeBucket).ToBits()
	}
}

// lookUp128 returns table[index % 128] for each index.
func lookUp128(table []uint8, indexes archsimd.Uint8x64) archsimd.Uint8x64 {
	return archsimd.LoadUint8x64Slice(table).ConcatPermute(archsimd.LoadUint8x64Slice(table[64:]), indexes)
}

func storeSamplesAVX512(words *[16]uint32, bins archsimd.Uint8x16, binShift archsimd.Uint32x16, wordShift archsimd.Int32x16) {
	archsimd.LoadUint32x16(words).AsInt32x16().ShiftRight(wordShift).AsUint32x16().Xor(bins.ExtendToUint32().ShiftLeft(binShift)).
		Store(words)
}

// drawSamplesAVX2 looks up each bucket in all 16 parts of a table, because AVX2 shuffles only 16 bytes.
func drawSamplesAVX2(table *AliasTable, samples [][4][8]uint32, buckets, levels [][32]uint8, edgeBitmap []uint64) {
	var parts [16]struct{ thresholds, aliases [32]uint8 }
	for half := range 2 * len(parts) {
		copy(parts[half/2].thresholds[half%2*16:][:16], table.Thresholds[half/2*16:][:16])
		copy(parts[half/2].aliases[half%2*16:][:16], table.Aliases[half/2*16:][:16])
	}
	binShift, wordShift := archsimd.BroadcastUint32x8(uint32(table.BinBits)), archsimd.BroadcastInt32x8(31-int32(table.BinBits))
	// Adding indexBias sets the top bit of an index from 16 up, for which the shuffle gives zero.
	firstEdgeBucket, partLength, indexBias := archsimd.BroadcastUint8x32(table.FirstEdgeBucket), archsimd.BroadcastUint8x32(16),
		archsimd.BroadcastUint8x32(128-16)
	var recentBits uint64
	for index := range samples {
		bucket, group := archsimd.LoadUint8x32(&buckets[index]), &samples[index]
		var threshold, alias archsimd.Uint8x32
		for part, relativeBucket := 0, bucket; part < len(parts); part, relativeBucket = part+1, relativeBucket.Sub(partLength) {
			indexes := relativeBucket.AddSaturated(indexBias).AsInt8x32()
			threshold = threshold.Or(archsimd.LoadUint8x32(&parts[part].thresholds).PermuteOrZeroGrouped(indexes))
			alias = alias.Or(archsimd.LoadUint8x32(&parts[part].aliases).PermuteOrZeroGrouped(indexes))
		}
		level := archsimd.LoadUint8x32(&levels[index])
		bins := alias.Merge(bucket, level.Max(threshold).Equal(level))
		upperBins := bins.AsUint64x4().InterleaveHiGrouped(bins.AsUint64x4()).AsUint8x32()
		storeSamplesAVX2(&group[0], bins.GetLo(), binShift, wordShift)
		storeSamplesAVX2(&group[1], upperBins.GetLo(), binShift, wordShift)
		storeSamplesAVX2(&group[2], bins.GetHi(), binShift, wordShift)
		storeSamplesAVX2(&group[3], upperBins.GetHi(), binShift, wordShift)
		recentBits = recentBits>>32 | uint64(bucket.Max(firstEdgeBucket).Equal(bucket).ToBits())<<32
		edgeBitmap[uint(index)/2] = recentBits
	}
}

func storeSamplesAVX2(words *[8]uint32, bins archsimd.Uint8x16, binShift archsimd.Uint32x8, wordShift archsimd.Int32x8) {
	archsimd.LoadUint32x8(words).AsInt32x8().ShiftRight(wordShift).AsUint32x8().Xor(bins.ExtendLo8ToUint32().ShiftLeft(binShift)).
		Store(words)
}
