package enrollment

import (
	"math/bits"
	"slices"

	"github.com/pomona-consortium/pomona/internal/patient"
)

const (
	// membersPerBucket is the largest mean size of a bucket, so that most fit one cache line.
	membersPerBucket = 8
	// lookupBatchSize is the number of lookups whose cache misses may overlap.
	lookupBatchSize = 32
)

// sparseTable is an immutable set that takes about 3 bytes for each member, and
// two cache misses for a lookup. A bucket is a range of 1<<bucketShift indexes.
type sparseTable struct {
	// bucketShift is at most 16, so lowBits identifies a member within its bucket.
	bucketShift int
	firstBucket uint32
	// The members of bucket firstBucket+i are lowBits[bucketOffsets[i]:bucketOffsets[i+1]], in increasing order.
	bucketOffsets []uint32
	lowBits       []uint16
}

// newSparseTable requires a set that is not empty.
func newSparseTable(set *patient.Set) sparseTable {
	memberCount := set.GetCardinality()
	bucketWidth := (uint64(set.Maximum()-set.Minimum()) + 1) * membersPerBucket / memberCount
	bucketShift := min(bits.Len64(bucketWidth)-1, 16)
	table := sparseTable{
		bucketShift: bucketShift,
		firstBucket: set.Minimum() >> bucketShift,
		lowBits:     make([]uint16, 0, memberCount),
	}
	table.bucketOffsets = make([]uint32, table.getBucket(set.Maximum())+2)
	for batch := range patient.IterateBatches(set) {
		for _, index := range batch {
			table.bucketOffsets[table.getBucket(index)+1]++
			table.lowBits = append(table.lowBits, uint16(index))
		}
	}
	for bucket := 1; bucket < len(table.bucketOffsets); bucket++ {
		table.bucketOffsets[bucket] += table.bucketOffsets[bucket-1]
	}
	return table
}

// getBucket is negative for an index before the first bucket.
func (table *sparseTable) getBucket(index patient.Index) int64 {
	return int64(index>>table.bucketShift) - int64(table.firstBucket)
}

// appendMisses appends the indexes that are not members. Each level of the table
// is loaded in its own loop, where no branch depends on a load, so that cache misses overlap.
func (table *sparseTable) appendMisses(misses, indexes []patient.Index) []patient.Index {
	for batch := range slices.Chunk(indexes, lookupBatchSize) {
		var buckets [lookupBatchSize][]uint16
		for i, index := range batch {
			if bucket := table.getBucket(index); bucket >= 0 && bucket+1 < int64(len(table.bucketOffsets)) {
				buckets[i] = table.lowBits[table.bucketOffsets[bucket]:table.bucketOffsets[bucket+1]]
			}
		}
		var isFirstMember [lookupBatchSize]bool
		for i, index := range batch {
			isFirstMember[i] = len(buckets[i]) > 0 && buckets[i][0] == uint16(index)
		}
		for i, index := range batch {
			if isFirstMember[i] {
				continue
			}
			if _, isMember := slices.BinarySearch(buckets[i], uint16(index)); !isMember {
				misses = append(misses, index)
			}
		}
	}
	return misses
}
