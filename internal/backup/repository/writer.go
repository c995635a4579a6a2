package repository

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

const (
	meanChunkBytes = 1 << 20
	maxChunkBytes  = 8 << 20
	// parallelUploadCount applies to each group.
	parallelUploadCount = 4
)

// Writer writes one backup. Several goroutines may call WriteGroup at once, and Commit must follow all those calls.
type Writer struct {
	repository Repository
	// parentChunks maps a digest to the chunk of the parent backup that has it. It is never modified.
	parentChunks  map[string]*statev1.ChunkReference
	uploadedBytes atomic.Int64

	mutex sync.Mutex // guards index.Groups
	index *statev1.BackupIndex
}

// NewWriter returns a writer that adds groups to index. It uploads only the chunks that parent, if any, lacks.
// It must be used within [Repository.WriteLocked].
func (repository Repository) NewWriter(index, parent *statev1.BackupIndex) *Writer {
	writer := &Writer{repository: repository, index: index, parentChunks: map[string]*statev1.ChunkReference{}}
	for _, chunk := range ListChunks(parent) {
		writer.parentChunks[string(chunk.Digest)] = chunk
	}
	return writer
}

// AddPairFunc takes ownership of the next pair of a key space, whose key is not empty.
type AddPairFunc func(*statev1.KeyValuePair) error

// WriteGroup stores the pairs that scan yields, in ascending order of key. After an error, it may be called again.
//
// Whether a pair ends a chunk depends on that pair's key and size, and not on its offset. So an insertion or a deletion
// changes only the chunks around it.
func (writer *Writer) WriteGroup(ctx context.Context, groupID uint32, scan func(AddPairFunc) error) error {
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(parallelUploadCount)
	group := &statev1.GroupBackup{GroupId: groupID}
	var pairs []*statev1.KeyValuePair
	var bufferedBytes uint64
	endChunk := func() {
		if len(pairs) > 0 {
			chunk, page := &statev1.ChunkReference{FirstKey: pairs[0].Key}, &statev1.KeySpacePage{Pairs: pairs}
			group.Chunks, pairs, bufferedBytes = append(group.Chunks, chunk), nil, 0
			uploads.Go(func() error { return writer.storeChunk(ctx, chunk, page) })
		}
	}
	err := scan(func(pair *statev1.KeyValuePair) error {
		// Tables change at different rates, so no chunk spans two.
		if len(pairs) > 0 && pairs[0].Key[0] != pair.Key[0] {
			endChunk()
		}
		pairBytes := uint64(len(pair.Key) + len(pair.Value))
		pairs, bufferedBytes = append(pairs, pair), bufferedBytes+pairBytes
		if xxhash.Sum64(pair.Key)%meanChunkBytes < pairBytes || bufferedBytes >= maxChunkBytes {
			endChunk()
		}
		return ctx.Err()
	})
	if err == nil {
		endChunk()
	}
	if err := cmp.Or(uploads.Wait(), err); err != nil {
		return err
	}
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	writer.index.Groups = append(writer.index.Groups, group)
	return nil
}

// storeChunk completes chunk, and uploads page unless the parent's copy can be read back. Without that check, one
// damaged object would be inherited by every later backup, while pruning deleted the intact ones.
func (writer *Writer) storeChunk(ctx context.Context, chunk *statev1.ChunkReference, page *statev1.KeySpacePage) error {
	content := statestore.Marshal(page)
	chunk.Digest, chunk.SizeBytes = writer.repository.Key.computeDigest(chunkCollection, content), uint64(len(content))
	if stored := writer.parentChunks[string(chunk.Digest)]; stored != nil {
		storedContent, err := writer.repository.readObject(ctx, formatChunkName(stored))
		if err == nil && bytes.Equal(storedContent, content) {
			chunk.BackupId = stored.BackupId
			return nil
		}
	}
	chunk.BackupId = writer.index.Id
	storedBytes, err := writer.repository.writeObject(ctx, formatChunkName(chunk), content)
	writer.uploadedBytes.Add(int64(storedBytes))
	return err
}

// Commit checks that the store has every chunk, and writes the index. It returns the size of all uploads.
func (writer *Writer) Commit(ctx context.Context) (uploadedBytes int64, err error) {
	storedNames, err := writer.repository.listNames(ctx, chunkCollection)
	if err != nil {
		return 0, err
	}
	if chunk := findMissingChunk(writer.index, storedNames); chunk != nil {
		return 0, fmt.Errorf("object %s was deleted during the backup: repeat the command", formatChunkName(chunk))
	}
	slices.SortFunc(writer.index.Groups, func(a, b *statev1.GroupBackup) int { return cmp.Compare(a.GroupId, b.GroupId) })
	indexBytes, err := writer.repository.writeIndex(ctx, writer.index)
	return writer.uploadedBytes.Load() + int64(indexBytes), err
}
