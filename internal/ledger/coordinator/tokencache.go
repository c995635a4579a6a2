package coordinator

import (
	"sync"

	"github.com/pomona-consortium/pomona/internal/patient"
)

// tokenCacheCapacity keeps the cache below about 20 MB, and above the number of patients that most transactions share.
const tokenCacheCapacity = 1 << 17

// tokenCache remembers what shards have resolved, which saves most small
// transactions a query on each of their shards. An entry cannot become wrong:
// an index never changes, and a hospital never loses a patient. It is emptied when full.
type tokenCache struct {
	mutex   sync.RWMutex // guards indexes
	indexes map[tokenCacheKey]patient.Index
}

type tokenCacheKey struct {
	hospital string
	digest   patient.Digest
}

func makeTokenCacheKey(hospital string, batch shardTokens, offset int) tokenCacheKey {
	return tokenCacheKey{hospital, patient.Digest(batch.digests[offset*patient.DigestSize:])}
}

// findIndexes sets the element of resolution for each of tokens that the cache has.
func (cache *tokenCache) findIndexes(hospital string, tokens []patient.Token, resolution *Resolution) {
	cache.mutex.RLock()
	defer cache.mutex.RUnlock()
	for position := range tokens {
		key := tokenCacheKey{hospital, tokens[position].GetDigest()}
		resolution.Indexes[position], resolution.IsResolved[position] = cache.indexes[key]
	}
}

// addIndexes takes one index for each token of batch.
func (cache *tokenCache) addIndexes(hospital string, batch shardTokens, indexes []patient.Index) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.indexes == nil || len(cache.indexes)+len(indexes) > tokenCacheCapacity {
		cache.indexes = map[tokenCacheKey]patient.Index{}
	}
	for offset, index := range indexes {
		cache.indexes[makeTokenCacheKey(hospital, batch, offset)] = index
	}
}
