package statestore

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
)

// Codec converts the rows of a [Table] to and from their stored form.
type Codec[Key cmp.Ordered, Value any] struct {
	// Prefix is the first byte of every stored key.
	Prefix byte
	// AppendKey appends the rest of the stored key to buffer.
	AppendKey func(buffer []byte, key Key) []byte
	Encode    func(value Value) []byte
	// Decode recovers both the key and the value from an Encode result.
	Decode func(encoded []byte) (Key, Value, error)
}

// Table is a map that lives in memory and writes its changed rows to a [Store]
// when it is flushed. A row that is deleted before a flush is never encoded,
// which is the common case for holds and undecided transactions.
type Table[Key cmp.Ordered, Value any] struct {
	store Store
	codec Codec[Key, Value]
	rows  map[Key]row[Value]
}

type row[Value any] struct {
	value    Value
	isDirty  bool
	isStored bool
}

// OpenTable loads the rows that store holds under codec.Prefix.
func OpenTable[Key cmp.Ordered, Value any](store Store, codec Codec[Key, Value]) (*Table[Key, Value], error) {
	table := &Table[Key, Value]{store: store, codec: codec, rows: map[Key]row[Value]{}}
	prefix := []byte{codec.Prefix}
	var scanError error
	store.Scan(prefix, GetPrefixEnd(prefix), func(storedKey, encoded []byte) bool {
		key, value, err := codec.Decode(encoded)
		if err != nil {
			scanError = fmt.Errorf("decode the row at key %q: %w", storedKey, err)
			return false
		}
		table.rows[key] = row[Value]{value: value, isStored: true}
		return true
	})
	return table, scanError
}

// Len returns the number of rows.
func (table *Table[Key, Value]) Len() int { return len(table.rows) }

// Get returns the row at key, or the zero Value. A caller that modifies the
// row must pass it to Set afterwards.
func (table *Table[Key, Value]) Get(key Key) Value { return table.rows[key].value }

// Set inserts or replaces the row at key.
func (table *Table[Key, Value]) Set(key Key, value Value) {
	table.rows[key] = row[Value]{value: value, isDirty: true, isStored: table.rows[key].isStored}
}

// Delete removes the row at key if there is one.
func (table *Table[Key, Value]) Delete(key Key) {
	if table.rows[key].isStored {
		table.store.Delete(table.makeStoredKey(key))
	}
	delete(table.rows, key)
}

// Select returns the rows that match, in order of key. The order makes it the
// only safe way for a state machine to act on several rows.
func (table *Table[Key, Value]) Select(matches func(Value) bool) []Value {
	var keys []Key
	for key, row := range table.rows {
		if matches(row.value) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	values := make([]Value, len(keys))
	for index, key := range keys {
		values[index] = table.rows[key].value
	}
	return values
}

// SelectAll returns every row, in order of key.
func (table *Table[Key, Value]) SelectAll() []Value {
	return table.Select(func(Value) bool { return true })
}

// IterateUnordered yields every row, in an order that differs between replicas.
func (table *Table[Key, Value]) IterateUnordered() iter.Seq[Value] {
	return func(yield func(Value) bool) {
		for row := range maps.Values(table.rows) {
			if !yield(row.value) {
				return
			}
		}
	}
}

// Flush writes the rows that changed since the previous flush.
func (table *Table[Key, Value]) Flush() {
	for key, changed := range table.rows {
		if changed.isDirty {
			table.store.Set(table.makeStoredKey(key), table.codec.Encode(changed.value))
			table.rows[key] = row[Value]{value: changed.value, isStored: true}
		}
	}
}

func (table *Table[Key, Value]) makeStoredKey(key Key) []byte {
	return table.codec.AppendKey([]byte{table.codec.Prefix}, key)
}
