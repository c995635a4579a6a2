package backup

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"

	"github.com/pomona-consortium/pomona/internal/backup/replay"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/replication"
	"github.com/pomona-consortium/pomona/internal/replication/pebbledisk"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
)

// runWithScratchSpace calls run with a function that loads key spaces into a temporary directory, so that a ledger's
// history may be larger than memory. It deletes the directory afterwards.
func runWithScratchSpace(ctx context.Context, run func(context.Context, replay.LoadFunc) error) error {
	return runOnFileSystem(ctx, vfs.Default, run)
}

func runOnFileSystem(ctx context.Context, fileSystem vfs.FS, run func(context.Context, replay.LoadFunc) error) error {
	directory, lock, err := createScratchDirectory()
	if err != nil {
		return err
	}
	defer lock.Close()
	defer os.RemoveAll(directory)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// After a failure of the disk, Open or a write may block for good.
	results := make(chan error, 1)
	reportResult := func(err error) {
		select {
		case results <- err:
		default:
		}
	}
	reportDiskFailure := func(err error) {
		reportResult(fmt.Errorf("temporary directory %s: %w; set TMPDIR to one with room for the ledger", directory, err))
	}
	go func() {
		disk, err := pebbledisk.Open(fileSystem, directory, slog.Default(), reportDiskFailure)
		if err != nil {
			reportDiskFailure(err)
			return
		}
		var storeCount atomic.Uint32
		err = run(ctx, func(snapshot replay.Snapshot) (statestore.Store, error) {
			store := &scratchStore{disk: disk, prefix: binary.BigEndian.AppendUint32(nil, storeCount.Add(1))}
			return store, importChunks(snapshot.Group.GetChunks(), snapshot.ReadChunk, store.writePairs)
		})
		reportResult(cmp.Or(err, disk.Close()))
	}()
	return <-results
}

// createScratchDirectory returns a directory that is locked until the process ends. It first deletes the unlocked ones, which
// killed commands of this user have left. An empty one may be about to be locked.
func createScratchDirectory() (directory string, lock io.Closer, err error) {
	const prefix = "pomona-scratch-"
	entries, _ := os.ReadDir(os.TempDir())
	for _, entry := range entries {
		info, err := entry.Info()
		if !strings.HasPrefix(entry.Name(), prefix) || err != nil || !info.IsDir() || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
			continue
		}
		path := filepath.Join(os.TempDir(), entry.Name())
		if files, _ := os.ReadDir(path); len(files) > 0 {
			earlier := flock.New(path, flock.SetFlag(os.O_RDONLY))
			if isLocked, _ := earlier.TryLock(); isLocked {
				_ = errors.Join(os.RemoveAll(path), earlier.Close())
			}
		}
	}
	if directory, err = os.MkdirTemp("", prefix); err != nil {
		return "", nil, err
	}
	lock, err = config.LockDirectory(directory)
	return directory, lock, err
}

// maxBufferedBytes bounds the writes that one store keeps in memory.
const maxBufferedBytes = 16 << 20

// scratchStore is a [statestore.Store] of the keys of disk that have prefix. It is not safe for concurrent use.
type scratchStore struct {
	disk   storage.Disk
	prefix []byte
	// buffers has the writes that disk lacks, by the first byte of their key, so that a scan writes only its own tables.
	buffers [256]map[string]storage.Operation
	// bufferedBytes counts the writes since all buffers were last empty.
	bufferedBytes int
}

func (store *scratchStore) makeKey(key []byte) []byte { return slices.Concat(store.prefix, key) }

func (store *scratchStore) writePairs(pairs []replication.Pair) error {
	batch := make(storage.Batch, len(pairs))
	for position, pair := range pairs {
		batch[position] = storage.Operation{Key: store.makeKey(pair.Key), Value: pair.Value}
	}
	return storage.CatchFailure(func() { store.disk.WriteBulk(batch) })
}

func (store *scratchStore) Get(key []byte) ([]byte, bool) {
	if operation, found := store.buffers[key[0]][string(key)]; found {
		return operation.Value, operation.Kind == storage.OperationSet
	}
	return store.disk.Get(store.makeKey(key))
}

func (store *scratchStore) Scan(start, end []byte, visit func(key, value []byte) bool) {
	diskEnd, buffers := statestore.GetPrefixEnd(store.prefix), store.buffers[:]
	if len(end) > 0 {
		diskEnd, buffers = store.makeKey(end), buffers[:int(end[0])+1]
	}
	if len(start) > 0 {
		buffers = buffers[min(int(start[0]), len(buffers)):]
	}
	if batch := takeWrites(buffers); len(batch) > 0 {
		store.disk.Write(batch, false)
	}
	store.disk.Scan(store.makeKey(start), diskEnd, func(key, value []byte) bool { return visit(key[len(store.prefix):], value) })
}

func (store *scratchStore) Set(key, value []byte) {
	store.bufferWrite(storage.Operation{Key: key, Value: value})
}

func (store *scratchStore) Delete(key []byte) {
	store.bufferWrite(storage.Operation{Kind: storage.OperationDelete, Key: key})
}

func (store *scratchStore) bufferWrite(operation storage.Operation) {
	const overheadBytes = 128
	key := operation.Key
	if store.buffers[key[0]] == nil {
		store.buffers[key[0]] = map[string]storage.Operation{}
	}
	operation.Key = store.makeKey(key)
	store.buffers[key[0]][string(key)] = operation
	if store.bufferedBytes += overheadBytes + 2*len(key) + len(operation.Value); store.bufferedBytes < maxBufferedBytes {
		return
	}
	// Each table is written by itself, so that its file overlaps no other table's.
	for table := range store.buffers {
		if batch := takeWrites(store.buffers[table : table+1]); len(batch) > 0 {
			store.disk.WriteBulk(batch)
		}
	}
	store.bufferedBytes = 0
}

// takeWrites empties buffers.
func takeWrites(buffers []map[string]storage.Operation) (batch storage.Batch) {
	for _, buffer := range buffers {
		batch = slices.AppendSeq(batch, maps.Values(buffer))
		clear(buffer)
	}
	return batch
}
