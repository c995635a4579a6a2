// Package statestore defines the contract between a replicated state machine
// and the layer that replicates it. Neither side imports the other.
//
// A state machine reads no clock, file or socket. Its durable state is a
// private, ordered key space that it reaches only through a [Store]. The
// replication layer buffers the writes, and persists them atomically with the
// applied log index at each checkpoint. A snapshot is a copy of the key space
// at a checkpoint.
package statestore

import "bytes"

// Reader reads a state machine's key space, buffered writes included.
//
// Reads return no error because a state machine cannot continue
// deterministically after one: on an I/O error or corruption, the
// implementation stops the process.
type Reader interface {
	// Get returns the value of key. The caller may retain value and must not
	// modify it.
	Get(key []byte) (value []byte, found bool)
	// Scan calls visit for each key in [start, end) in ascending order, until
	// visit returns false. A nil end is unbounded. visit may retain its
	// arguments, and must not modify them or write to the store.
	Scan(start, end []byte, visit func(key, value []byte) bool)
}

// Store reads and writes a state machine's key space.
type Store interface {
	Reader
	// Set stores value under key, and takes ownership of both slices.
	Set(key, value []byte)
	// Delete removes key if it is present, and takes ownership of the slice.
	Delete(key []byte)
}

// StateMachine is a deterministic function of its commands.
//
// Apply runs exclusively. Query calls may run concurrently with each other,
// and never with Apply or Flush.
type StateMachine interface {
	// Apply executes one committed command, and returns the result for its
	// proposer. A rejected or malformed command changes nothing, and its result
	// says why. Apply may retain command and must not modify it.
	Apply(command []byte) (result []byte)
	// Query answers a read without changing any state.
	Query(query []byte) (result []byte)
	// Flush writes to the store all state that was held only in memory, so that
	// an [OpenFunc] on the store reproduces the state machine exactly.
	Flush()
}

// LazyStore is a [Store] that can encode a value after the Flush that set it, while commands are applied.
type LazyStore interface {
	// SetLazily is like Set for the sizeBytes bytes that encode returns. Any goroutine may call encode, at most once.
	SetLazily(key []byte, sizeBytes int, encode func() []byte)
}

// SetLazily stores the sizeBytes bytes that appendValue appends to an empty buffer. It calls appendValue at once, unless
// store is a [LazyStore].
func SetLazily(store Store, key []byte, sizeBytes int, appendValue func(buffer []byte) []byte) {
	encode := func() []byte { return appendValue(make([]byte, 0, sizeBytes)) }
	if lazyStore, isLazy := store.(LazyStore); isLazy {
		lazyStore.SetLazily(key, sizeBytes, encode)
	} else {
		store.Set(key, encode())
	}
}

// CriticalTableLister is a [StateMachine] with large tables that every comparison
// of its replicas must read whole. A table is the keys with one first byte.
type CriticalTableLister interface {
	ListCriticalTables() (firstBytes []byte)
}

// OpenFunc builds a state machine from its key space, which is empty for a new
// group. It fails if the stored format is unknown or corrupt.
type OpenFunc func(store Store) (StateMachine, error)

// GetPrefixEnd returns the end of the Scan range that holds exactly the keys
// with prefix.
func GetPrefixEnd(prefix []byte) []byte {
	for length := len(prefix); length > 0; length-- {
		if lastByte := prefix[length-1]; lastByte != 0xff {
			return append(prefix[:length-1:length-1], lastByte+1)
		}
	}
	return nil
}

// ListPrefixes returns the distinct first length bytes of the keys that start with commonPrefix, in
// ascending order. It reads one key for each. None of those keys may be shorter than length.
func ListPrefixes(reader Reader, commonPrefix []byte, length int) (prefixes [][]byte) {
	start, end := commonPrefix, GetPrefixEnd(commonPrefix)
	for {
		var next []byte
		reader.Scan(start, end, func(key, _ []byte) bool {
			prefixes, next = append(prefixes, key[:length:length]), GetPrefixEnd(key[:length])
			return false
		})
		if next == nil || bytes.Equal(next, end) {
			return prefixes
		}
		start = next
	}
}
