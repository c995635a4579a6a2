package replica

import (
	"bytes"
	"crypto/sha256"

	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// StateHash is the SHA-256 digest of a key space after the entry at Index.
type StateHash = wire.StateHash

// hashScope selects the keys that one hash covers.
//
// A key space can hold gigabytes, so one hash reads only part of it. The keys
// with the same first byte form a table. A hash reads up to tableBytes of each
// table, and the next hash continues where it stopped.
type hashScope struct {
	// startKeys has the first key to read, for each table that is not read from its start.
	startKeys [][]byte
	// wholeTables has the first bytes of the tables that have no limit.
	wholeTables []byte
	tableBytes  uint64
}

// computeDigest also returns the startKeys of the next hash.
func (scope hashScope) computeDigest(reader statestore.Reader) (digest [sha256.Size]byte, nextKeys [][]byte) {
	hasher := sha256.New()
	var header []byte
	for _, table := range statestore.ListPrefixes(reader, nil, 1) {
		start := table
		for _, key := range scope.startKeys {
			if bytes.HasPrefix(key, table) {
				start = key
			}
		}
		isLimited := !bytes.Contains(scope.wholeTables, table)
		var readBytes uint64
		reader.Scan(start, statestore.GetPrefixEnd(table), func(key, value []byte) bool {
			if isLimited && readBytes >= scope.tableBytes {
				nextKeys = append(nextKeys, key)
				return false
			}
			header = wire.AppendIntegers(wire.AppendBytes(header[:0], key), uint64(len(value)))
			hasher.Write(header)
			hasher.Write(value)
			readBytes += uint64(len(header) + len(value))
			return true
		})
	}
	return [sha256.Size]byte(hasher.Sum(nil)), nextKeys
}
