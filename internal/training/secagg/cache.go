package secagg

import "sync"

// secretCache holds at most 2 * capacity values derived from client keys, and
// always keeps the capacity most recently used ones. It is safe for concurrent use.
type secretCache[V any] struct {
	capacity int

	mutex             sync.Mutex // guards the fields below
	current, previous map[KeyID]V
}

func (cache *secretCache[V]) getValue(id KeyID) (V, bool) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	value, found := cache.current[id]
	if !found {
		if value, found = cache.previous[id]; found {
			cache.putValueLocked(id, value)
		}
	}
	return value, found
}

func (cache *secretCache[V]) putValue(id KeyID, value V) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.putValueLocked(id, value)
}

func (cache *secretCache[V]) putValueLocked(id KeyID, value V) {
	if cache.current == nil || len(cache.current) >= cache.capacity {
		cache.current, cache.previous = map[KeyID]V{}, cache.current
	}
	cache.current[id] = value
}
