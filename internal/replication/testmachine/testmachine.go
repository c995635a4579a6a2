// Package testmachine is a small state machine for tests of replication. It
// keeps part of its state in the store and part in memory, as real ones do.
//
// The command "key=value" sets a key and "key" deletes it; the result is the
// number of commands applied so far, in decimal. The empty query returns that
// number too, and any other query the value of that key.
package testmachine

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"

	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

var (
	summaryKey  = []byte("summary")
	valuePrefix = []byte("value/")
)

type machine struct {
	store        statestore.Store
	commandCount uint64
	// checksum covers every command and the value that it replaced, so that a
	// lost, repeated or reordered command or a wrong read changes it for good.
	checksum uint32
}

// Open is a [statestore.OpenFunc].
func Open(store statestore.Store) (statestore.StateMachine, error) {
	summary, found := store.Get(summaryKey)
	if !found {
		return &machine{store: store}, nil
	}
	if len(summary) != 12 {
		return nil, fmt.Errorf("summary has %d bytes, expected 12", len(summary))
	}
	return &machine{store: store, commandCount: binary.BigEndian.Uint64(summary), checksum: binary.BigEndian.Uint32(summary[8:])}, nil
}

func (machine *machine) Apply(command []byte) []byte {
	name, value, isSet := bytes.Cut(command, []byte("="))
	key := slices.Concat(valuePrefix, name)
	previous, _ := machine.store.Get(key)
	machine.checksum = crc32.Update(crc32.Update(machine.checksum, crc32.IEEETable, previous), crc32.IEEETable, command)
	machine.commandCount++
	if isSet {
		machine.store.Set(key, value)
	} else {
		machine.store.Delete(key)
	}
	return machine.Query(nil)
}

func (machine *machine) Query(query []byte) []byte {
	if len(query) == 0 {
		return strconv.AppendUint(nil, machine.commandCount, 10)
	}
	value, _ := machine.store.Get(slices.Concat(valuePrefix, query))
	return value
}

func (machine *machine) Flush() {
	summary := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, machine.commandCount), machine.checksum)
	machine.store.Set(slices.Clone(summaryKey), summary)
}
