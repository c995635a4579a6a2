package repository

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sort"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
)

const cachedChunkCount = 32

// KeySpace is a [github.com/pomona-consortium/pomona/internal/replication/statestore.Store] over one group of a
// backup. It reads chunks on demand and keeps writes in memory, so the group may be larger than memory. It reports a
// failed read by calling [storage.Fail], and is not safe for concurrent use.
type KeySpace struct {
	readPairs ChunkReader
	chunks    []*statev1.ChunkReference
	cache     *simplelru.LRU[int, []*statev1.KeyValuePair]
	// writes has nil for a deleted key.
	writes map[string]*statev1.KeyValuePair
}

// OpenKeySpace returns the key space of group. ctx applies to all of its reads.
func (repository Repository) OpenKeySpace(ctx context.Context, group *statev1.GroupBackup) *KeySpace {
	return NewKeySpace(group, func(chunk *statev1.ChunkReference) ([]*statev1.KeyValuePair, error) {
		return repository.ReadChunk(ctx, chunk)
	})
}

// ChunkReader returns the authenticated pairs of a chunk.
type ChunkReader func(*statev1.ChunkReference) ([]*statev1.KeyValuePair, error)

// NewKeySpace returns the key space of group, whose chunks readPairs supplies.
func NewKeySpace(group *statev1.GroupBackup, readPairs ChunkReader) *KeySpace {
	// NewLRU fails only for a size below 1.
	cache, _ := simplelru.NewLRU[int, []*statev1.KeyValuePair](cachedChunkCount, nil)
	return &KeySpace{readPairs, group.Chunks, cache, map[string]*statev1.KeyValuePair{}}
}

// Set stores value under key.
func (space *KeySpace) Set(key, value []byte) {
	space.writes[string(key)] = &statev1.KeyValuePair{Key: key, Value: value}
}

// Delete removes key.
func (space *KeySpace) Delete(key []byte) { space.writes[string(key)] = nil }

// Get returns the value of key.
func (space *KeySpace) Get(key []byte) (value []byte, found bool) {
	if written, isWritten := space.writes[string(key)]; isWritten {
		return written.GetValue(), written != nil
	}
	space.scanChunks(key, append(slices.Clip(key), 0), func(pair *statev1.KeyValuePair) bool {
		value, found = pair.Value, true
		return false
	})
	return value, found
}

// Scan visits the keys in [start, end) in ascending order. A nil end is unbounded.
func (space *KeySpace) Scan(start, end []byte, visit func(key, value []byte) bool) {
	writtenKeys := slices.DeleteFunc(slices.Collect(maps.Keys(space.writes)), func(key string) bool {
		return key < string(start) || end != nil && key >= string(end)
	})
	slices.Sort(writtenKeys)
	visitWritesBefore := func(limit []byte) bool {
		for ; len(writtenKeys) > 0 && (limit == nil || writtenKeys[0] < string(limit)); writtenKeys = writtenKeys[1:] {
			if written := space.writes[writtenKeys[0]]; written != nil && !visit(written.Key, written.Value) {
				return false
			}
		}
		return true
	}
	isComplete := space.scanChunks(start, end, func(pair *statev1.KeyValuePair) bool {
		_, isReplaced := space.writes[string(pair.Key)]
		return visitWritesBefore(pair.Key) && (isReplaced || visit(pair.Key, pair.Value))
	})
	if isComplete {
		visitWritesBefore(nil)
	}
}

// scanChunks visits the stored pairs in [start, end), and reports whether visit returned true for all of them.
func (space *KeySpace) scanChunks(start, end []byte, visit func(*statev1.KeyValuePair) bool) bool {
	isBeforeEnd := func(key []byte) bool { return end == nil || bytes.Compare(key, end) < 0 }
	chunks := space.chunks
	nextIndex := sort.Search(len(chunks), func(index int) bool { return bytes.Compare(chunks[index].FirstKey, start) > 0 })
	for index := max(0, nextIndex-1); index < len(chunks) && isBeforeEnd(chunks[index].FirstKey); index++ {
		pairs := space.readChunk(index)
		firstOffset := sort.Search(len(pairs), func(offset int) bool { return bytes.Compare(pairs[offset].Key, start) >= 0 })
		for _, pair := range pairs[firstOffset:] {
			if !isBeforeEnd(pair.Key) {
				return true
			}
			if !visit(pair) {
				return false
			}
		}
	}
	return true
}

func (space *KeySpace) readChunk(index int) []*statev1.KeyValuePair {
	pairs, found := space.cache.Get(index)
	if !found {
		var err error
		if pairs, err = space.readPairs(space.chunks[index]); err != nil {
			storage.Fail("%w", err)
		}
		space.cache.Add(index, pairs)
	}
	return pairs
}

// CopyPairs passes every pair to addPair. It is an argument for [Writer.WriteGroup].
func (space *KeySpace) CopyPairs(addPair AddPairFunc) error { return CopyPairs(space, addPair) }

// CopyPairs passes every pair of reader to addPair.
func CopyPairs(reader statestore.Reader, addPair AddPairFunc) error {
	return storage.CatchFailure(func() {
		reader.Scan(nil, nil, func(key, value []byte) bool {
			if err := addPair(&statev1.KeyValuePair{Key: key, Value: value}); err != nil {
				storage.Fail("%w", err)
			}
			return true
		})
	})
}
