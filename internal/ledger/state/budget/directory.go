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
	// A bucket is 0 if it is empty. Otherwise it has a slot in the bits of slotMask, and a nonzero tag from the digest's hash
	// in the others. The length of buckets is a power of two.
	buckets []uint32
	seed    maphash.Seed
}

const (
	slotMask = patient.MaxSlotCount - 1
	// A probe reads a digest, which misses the cache, only where the tag matches. So long probe sequences are cheap.
	maxLoadEighths = 7
)

// newDirectory indexes digests, which must be distinct.
func newDirectory(digests []patient.Digest) directory {
	indexed := directory{
		digests: digests,
		buckets: make([]uint32, 1<<bits.Len(uint(8*len(digests)/maxLoadEighths))),
		seed:    maphash.MakeSeed(),
	}
	for slot := range digests {
		indexed.insertSlot(uint32(slot))
	}
	return indexed
}

// findBucket returns the bucket that holds digest, or the empty one that would.
func (directory *directory) findBucket(digest patient.Digest) (bucket *uint32, tag uint32) {
	hash, mask := maphash.Comparable(directory.seed, digest), uint64(len(directory.buckets)-1)
	tag = max(uint32(hash>>32)&^slotMask, slotMask+1)
	for position := hash; ; position++ {
		bucket = &directory.buckets[position&mask]
		if *bucket == 0 || *bucket&^slotMask == tag && directory.digests[*bucket&slotMask] == digest {
			return bucket, tag
		}
	}
}

func (directory *directory) insertSlot(slot uint32) {
	bucket, tag := directory.findBucket(directory.digests[slot])
	*bucket = tag | slot
}

func (directory *directory) findSlot(digest patient.Digest) (slot uint32, found bool) {
	bucket, _ := directory.findBucket(digest)
	return *bucket & slotMask, *bucket != 0
}

// add assigns the next slot to digest, which must be absent.
func (directory *directory) add(digest patient.Digest) uint32 {
	slot := uint32(len(directory.digests))
	directory.digests = append(directory.digests, digest)
	if 8*len(directory.digests) > maxLoadEighths*len(directory.buckets) {
		*directory = newDirectory(directory.digests)
	} else {
		directory.insertSlot(slot)
	}
	return slot
}
