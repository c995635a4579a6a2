package patient

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// HashedSet is a set with the SHA-256 that names it as the base of a delta. The zero value is the empty base.
type HashedSet struct {
	Members PackedSet
	SHA256  []byte
}

func (set HashedSet) estimateSize() int {
	const entryOverheadBytes, containerBytes = 256, 16
	return entryOverheadBytes + cap(set.Members.encoded) + containerBytes*len(set.Members.containers)
}

// SetCache keeps the most recently used sets. It is safe for concurrent use, and its zero value is empty.
type SetCache[Key comparable] struct {
	// mutex guards the other fields. sizeBytes is the sum of the sizes of sets.
	mutex     sync.Mutex
	sets      *simplelru.LRU[Key, HashedSet]
	sizeBytes int
}

func (cache *SetCache[Key]) lockSets() *simplelru.LRU[Key, HashedSet] {
	cache.mutex.Lock()
	if cache.sets == nil {
		// NewLRU fails only for a size below one.
		cache.sets, _ = simplelru.NewLRU(math.MaxInt, func(_ Key, set HashedSet) {
			cache.sizeBytes -= set.estimateSize()
		})
	}
	return cache.sets
}

// TakeSet removes and returns the set at key, or the zero value.
func (cache *SetCache[Key]) TakeSet(key Key) HashedSet {
	sets := cache.lockSets()
	defer cache.mutex.Unlock()
	set, _ := sets.Peek(key)
	sets.Remove(key)
	return set
}

// PutSet replaces the set at key, and then evicts the oldest sets until at most maxBytes remain.
func (cache *SetCache[Key]) PutSet(key Key, set HashedSet, maxBytes int) {
	sets := cache.lockSets()
	defer cache.mutex.Unlock()
	sets.Remove(key)
	sets.Add(key, set)
	for cache.sizeBytes += set.estimateSize(); cache.sizeBytes > maxBytes; {
		sets.RemoveOldest()
	}
}
