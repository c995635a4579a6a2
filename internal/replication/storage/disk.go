// Package storage stores a node's replicas: [Engine] combines the log, the value
// store and an ordered key-value store, and [BufferedStore] holds a state machine's
// writes between checkpoints. It runs unchanged on real and on simulated disks.
package storage

import (
	"fmt"

	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/valuestore"
)

// ErrCorrupt reports damage to any file of a node's storage.
var ErrCorrupt = valuestore.ErrCorrupt

// Disk is a node's key-value store. A replica cannot continue after an I/O
// error or corruption, so the methods report one by calling [Fail]. They are
// called concurrently, except in a simulation.
type Disk interface {
	statestore.Reader
	// Write applies batch atomically, and takes ownership of it. A crash loses a suffix
	// of the writes, which starts after the last one that had sync set.
	Write(batch Batch, sync bool)
	// WriteBulk is Write with sync set, for a batch that may be large, in which no two
	// operations affect the same key, none deletes a range and no key is empty.
	WriteBulk(batch Batch)
	// OpenSnapshot returns a view that later writes do not change.
	OpenSnapshot() Snapshot
}

// Snapshot is an immutable view of a [Disk].
type Snapshot interface {
	statestore.Reader
	Close()
}

// OperationKind says what an [Operation] does.
type OperationKind uint8

// The kinds of [Operation].
const (
	OperationSet OperationKind = iota
	OperationDelete
	// OperationDeleteRange deletes the keys in [Key, Value).
	OperationDeleteRange
)

// Operation is one change to a [Disk].
type Operation struct {
	Kind       OperationKind
	Key, Value []byte
	// reference, if set, replaces Value by one that is already in the value store.
	reference *valuestore.Reference
}

// Batch is a sequence of operations.
type Batch []Operation

func (batch *Batch) add(kind OperationKind, key, value []byte) {
	*batch = append(*batch, Operation{Kind: kind, Key: key, Value: value})
}

func (batch *Batch) deletePrefix(prefix []byte) {
	batch.add(OperationDeleteRange, prefix, statestore.GetPrefixEnd(prefix))
}

type failure struct{ error }

// Fail unwinds the stack to the enclosing [CatchFailure], through state machine
// code if need be, which has no way to return an error.
func Fail(format string, arguments ...any) {
	panic(failure{fmt.Errorf(format, arguments...)})
}

// CatchFailure calls function, and returns the error of a [Fail] inside it.
func CatchFailure(function func()) (err error) {
	defer func() {
		switch recovered := recover().(type) {
		case nil:
		case failure:
			err = recovered.error
		default:
			panic(recovered)
		}
	}()
	function()
	return nil
}
