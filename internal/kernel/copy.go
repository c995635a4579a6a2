package kernel

import "slices"

// The runtime cannot interrupt append, copy or [slices.Grow], and a collection stops every goroutine until they end. With the
// page faults of a new vector of 120 MB, that is most of a second for all other studies in the process.

// copyPartBytes is the longest copy that cannot be interrupted.
const copyPartBytes = 1 << 20

// GrowVector is [slices.Grow] for a vector that may be large. It allocates no spare capacity.
func GrowVector[Value any](vector []Value, addedLength int) []Value {
	if cap(vector)-len(vector) >= addedLength {
		return vector
	}
	// Unlike append, make clears in parts, and does not touch new pages.
	grown := make([]Value, len(vector), len(vector)+addedLength)
	copy(grown, vector)
	return grown
}

// AppendVector is append for data that may be large.
func AppendVector(buffer, data []byte) []byte {
	if len(data) <= copyPartBytes {
		return append(buffer, data...)
	}
	buffer = GrowVector(buffer, len(data))
	for part := range slices.Chunk(data, copyPartBytes) {
		buffer = appendPart(buffer, part)
	}
	return buffer
}

// appendPart is not inlined, because its prologue is where a goroutine yields.
//
//go:noinline
func appendPart(buffer, part []byte) []byte { return append(buffer, part...) }
