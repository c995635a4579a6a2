package statestore

import (
	"maps"
	"slices"
)

// MemoryStore is a [Store] without persistence, for tests and simulations.
type MemoryStore map[string][]byte

// Get implements [Reader].
func (store MemoryStore) Get(key []byte) ([]byte, bool) {
	value, found := store[string(key)]
	return value, found
}

// Scan implements [Reader].
func (store MemoryStore) Scan(start, end []byte, visit func(key, value []byte) bool) {
	var keys []string
	for key := range store {
		if key >= string(start) && (end == nil || key < string(end)) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		if !visit([]byte(key), store[key]) {
			return
		}
	}
}

// Set implements [Store].
func (store MemoryStore) Set(key, value []byte) { store[string(key)] = value }

// Delete implements [Store].
func (store MemoryStore) Delete(key []byte) { delete(store, string(key)) }

// Clone returns an independent store with the same contents.
func (store MemoryStore) Clone() MemoryStore { return maps.Clone(store) }
