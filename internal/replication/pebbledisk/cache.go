package pebbledisk

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble subtracts its memtables, usually two or three, from the cache's capacity.
const (
	initialCacheBytes = 16 << 20
	maxCacheBytes     = 296 << 20
	cacheStepBytes    = 4 << 20
)

// blockCache is a Pebble cache whose capacity grows by the bytes that lookups miss, up to maxCacheBytes.
//
// Lookups need the bloom filters and the indexes in memory. But Pebble also caches every block that a scan reads, and
// the comparison of replicas scans the whole history in turn. With a fixed capacity, a node's heap would therefore
// grow with its history until the cache was full of blocks that are read once. journal/soak-growth.md has the figures.
//
// It is safe for concurrent use.
type blockCache struct {
	*pebble.Cache
	missedBytes atomic.Uint64
	// Each of releaseFunctions adds cacheStepBytes to the capacity. The lookup that completes its step calls it.
	releaseFunctions []func()
}

// newBlockCache returns a cache with one reference.
func newBlockCache() *blockCache {
	cache := &blockCache{Cache: pebble.NewCache(maxCacheBytes)}
	for range (maxCacheBytes - initialCacheBytes) / cacheStepBytes {
		cache.releaseFunctions = append(cache.releaseFunctions, cache.Reserve(cacheStepBytes))
	}
	return cache
}

// recordLookup adds what iterator had to read from files to the capacity.
func (cache *blockCache) recordLookup(iterator *pebble.Iterator) {
	statistics := iterator.Stats().InternalStats
	missedBytes := statistics.BlockBytes - statistics.BlockBytesInCache
	if missedBytes == 0 {
		return
	}
	totalBytes := cache.missedBytes.Add(missedBytes)
	endStep := min(totalBytes/cacheStepBytes, uint64(len(cache.releaseFunctions)))
	for step := (totalBytes - missedBytes) / cacheStepBytes; step < endStep; step++ {
		cache.releaseFunctions[step]()
	}
}
