package backup

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pomona-consortium/pomona/internal/backup/replay"
	"github.com/pomona-consortium/pomona/internal/replication"
	"github.com/pomona-consortium/pomona/internal/replication/pebbledisk"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
)

// runWithScratchSpace calls run with a function that loads key spaces into a temporary directory, so that a ledger's
// history may be larger than memory. It deletes the directory afterwards.
func runWithScratchSpace(ctx context.Context, run func(context.Context, replay.LoadFunc) error) error {
	directory, err := os.MkdirTemp("", "pomona-restore-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// After a failure of the disk, a write may block for good.
	results := make(chan error, 1)
	reportResult := func(err error) {
		select {
		case results <- err:
		default:
		}
	}
	disk, err := pebbledisk.Open(vfs.Default, directory, slog.Default(), func(err error) {
		reportResult(fmt.Errorf("temporary directory %s: %w; set TMPDIR to one with room for the ledger", directory, err))
	})
	if err != nil {
		return err
	}
	var storeCount atomic.Uint32
	go func() {
		err := run(ctx, func(snapshot replay.Snapshot) (statestore.Store, error) {
			store := scratchStore{disk, binary.BigEndian.AppendUint32(nil, storeCount.Add(1))}
			return store, importChunks(snapshot.Group.GetChunks(), snapshot.ReadChunk, store.writePairs)
		})
		reportResult(cmp.Or(err, disk.Close()))
	}()
	return <-results
}

// scratchStore is a [statestore.Store] of the keys of disk that have prefix.
type scratchStore struct {
	disk   storage.Disk
	prefix []byte
}

func (store scratchStore) makeKey(key []byte) []byte { return slices.Concat(store.prefix, key) }

func (store scratchStore) writePairs(pairs []replication.Pair) error {
	batch := make(storage.Batch, len(pairs))
	for position, pair := range pairs {
		batch[position] = storage.Operation{Key: store.makeKey(pair.Key), Value: pair.Value}
	}
	return storage.CatchFailure(func() { store.disk.WriteBulk(batch) })
}

func (store scratchStore) Get(key []byte) ([]byte, bool) { return store.disk.Get(store.makeKey(key)) }

func (store scratchStore) Scan(start, end []byte, visit func(key, value []byte) bool) {
	diskEnd := statestore.GetPrefixEnd(store.prefix)
	if end != nil {
		diskEnd = store.makeKey(end)
	}
	store.disk.Scan(store.makeKey(start), diskEnd, func(key, value []byte) bool { return visit(key[len(store.prefix):], value) })
}

func (store scratchStore) Set(key, value []byte) {
	store.disk.Write(storage.Batch{{Key: store.makeKey(key), Value: value}}, false)
}

func (store scratchStore) Delete(key []byte) {
	store.disk.Write(storage.Batch{{Kind: storage.OperationDelete, Key: store.makeKey(key)}}, false)
}
