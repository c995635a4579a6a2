package budget

import (
	"hash/maphash"
	"math/bits"

	"github.com/pomona-consortium/pomona/internal/patient"
)

// directory maps token digests to slots. It is an open-addressing index into
// the digest column, because a Go map would store every digest a second time.
// The hash seed differs between replicas, and affects no result.
type directory struct {
	// digests is indexed by slot.
	digests []patient.Digest
	// buckets holds slot + 1, or 0 where it is empty. Its length is a power of
	// two, and at least twice len(digests).
	buckets []uint32
	seed    maphash.Seed
}

// newDirectory indexes digests, which must be distinct.
func newDirectory(digests []patient.Digest) directory {
	indexed := directory{
		digests: digests,
		buckets: make([]uint32, 2<<bits.Len(uint(len(digests)))),
		seed:    maphash.MakeSeed(),
	}
	for slot, digest := range digests {
		*indexed.findBucket(digest) = uint32(slot) + 1
	}
	return indexed
}

// findBucket returns the bucket that holds digest, or the empty one that would.
func (directory *directory) findBucket(digest patient.Digest) *uint32 {
	mask := uint64(len(directory.buckets) - 1)
	for position := maphash.Comparable(directory.seed, digest); ; position++ {
		bucket := &directory.buckets[position&mask]
		if *bucket == 0 || directory.digests[*bucket-1] == digest {
			return bucket
		}
	}
}

func (directory *directory) findSlot(digest patient.Digest) (slot uint32, found bool) {
	bucket := *directory.findBucket(digest)
	return bucket - 1, bucket != 0
}

// add assigns the next slot to digest, which must be absent.
func (directory *directory) add(digest patient.Digest) uint32 {
	slot := uint32(len(directory.digests))
	directory.digests = append(directory.digests, digest)
	if 2*len(directory.digests) > len(directory.buckets) {
		*directory = newDirectory(directory.digests)
	} else {
		*directory.findBucket(digest) = slot + 1
	}
	return slot
}
