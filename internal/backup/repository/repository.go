// Package repository stores encrypted, incremental copies of key spaces, without interpreting them.
//
// A repository has these objects, in format version 2. See [Key] for their encryption.
//
//	indexes/ID         HMAC-SHA256:32, BackupIndex
//	chunks/ID.DIGEST   KeySpacePage, uploaded by backup ID
//
// An index is written after all of its chunks, so an interrupted backup is never listed. No object is overwritten.
package repository

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

const (
	formatVersion = 2

	indexCollection = "indexes"
	chunkCollection = "chunks"
)

// ErrCorrupt reports an object that fails decryption or authentication.
var ErrCorrupt = errors.New("failed verification")

// Repository is safe for concurrent use.
type Repository struct {
	Store objectstore.Store
	Key   *Key
}

// NewID returns a unique ID for a backup that starts at startTime. IDs sort by time.
func NewID(startTime time.Time) string {
	return strings.ReplaceAll(startTime.UTC().Format("20060102-150405.000-"), ".", "") + strings.ToLower(rand.Text()[:6])
}

// ListIDs returns the IDs of the complete backups, oldest first.
func (repository Repository) ListIDs(ctx context.Context) ([]string, error) {
	return repository.Store.ListObjects(ctx, indexCollection)
}

// ReadIndex reads and authenticates the index of a backup.
func (repository Repository) ReadIndex(ctx context.Context, id string) (*statev1.BackupIndex, error) {
	name := path.Join(indexCollection, path.Base(id))
	content, err := repository.readObject(ctx, name)
	if err != nil {
		return nil, err
	}
	index := new(statev1.BackupIndex)
	digestSize := min(len(content), sha256.Size)
	digest, encoded := content[:digestSize], content[digestSize:]
	isAuthentic := hmac.Equal(digest, repository.Key.computeDigest(indexCollection, encoded))
	if !isAuthentic || proto.Unmarshal(encoded, index) != nil || index.Id != id {
		return nil, fmt.Errorf("object %s %w: it is not the index of backup %s", name, ErrCorrupt, id)
	}
	if index.FormatVersion != formatVersion {
		return nil, fmt.Errorf("backup %s has format version %d, and this release reads %d",
			id, index.FormatVersion, formatVersion)
	}
	return index, nil
}

func (repository Repository) writeIndex(ctx context.Context, index *statev1.BackupIndex) (int, error) {
	index.FormatVersion = formatVersion
	encoded := statestore.Marshal(index)
	content := append(repository.Key.computeDigest(indexCollection, encoded), encoded...)
	return repository.writeObject(ctx, path.Join(indexCollection, index.Id), content)
}

func formatChunkName(chunk *statev1.ChunkReference) string {
	return fmt.Sprintf("%s/%s.%x", chunkCollection, chunk.BackupId, chunk.Digest)
}

// ReadChunk reads and authenticates one chunk.
func (repository Repository) ReadChunk(
	ctx context.Context, chunk *statev1.ChunkReference,
) ([]*statev1.KeyValuePair, error) {
	content, err := repository.readObject(ctx, formatChunkName(chunk))
	if err != nil {
		return nil, err
	}
	var page statev1.KeySpacePage
	isAuthentic := hmac.Equal(chunk.Digest, repository.Key.computeDigest(chunkCollection, content))
	if !isAuthentic || proto.Unmarshal(content, &page) != nil {
		return nil, fmt.Errorf("object %s %w: its content does not match its digest", formatChunkName(chunk), ErrCorrupt)
	}
	return page.Pairs, nil
}

func (repository Repository) readObject(ctx context.Context, name string) ([]byte, error) {
	object, err := repository.Store.GetObject(ctx, name)
	if err != nil {
		return nil, err
	}
	content, err := repository.Key.decryptObject(object)
	if err != nil {
		return nil, fmt.Errorf("object %s %w: %w", name, ErrCorrupt, err)
	}
	return content, nil
}

// writeObject returns the stored size in bytes.
func (repository Repository) writeObject(ctx context.Context, name string, content []byte) (int, error) {
	object, err := repository.Key.encryptObject(content)
	if err != nil {
		return 0, err
	}
	if sizeBytes := max(len(content), len(object)); sizeBytes > objectstore.MaxObjectBytes {
		return 0, fmt.Errorf("object %s has %d bytes, expected at most %d", name, sizeBytes, objectstore.MaxObjectBytes)
	}
	return len(object), repository.Store.PutObject(ctx, name, object)
}

// PruneBackups deletes all but the newest keptCount backups, and the chunks that only they use. keptCount must be
// positive. It returns the number of deleted backups.
//
// It keeps every chunk that is newer than the oldest remaining backup, since a backup in progress may have uploaded it.
func (repository Repository) PruneBackups(ctx context.Context, keptCount int) (int, error) {
	ids, err := repository.ListIDs(ctx)
	if err != nil || len(ids) == 0 {
		return 0, err
	}
	deletedCount := max(0, len(ids)-keptCount)
	isReferenced := map[string]bool{}
	for _, id := range ids[deletedCount:] {
		index, err := repository.ReadIndex(ctx, id)
		if err != nil {
			return 0, err
		}
		for _, chunk := range ListChunks(index) {
			isReferenced[formatChunkName(chunk)] = true
		}
	}
	chunkNames, err := repository.Store.ListObjects(ctx, chunkCollection)
	if err != nil {
		return 0, err
	}
	// The indexes are first, so that an interruption leaves no backup without its chunks.
	var deletedNames []string
	for _, id := range ids[:deletedCount] {
		deletedNames = append(deletedNames, path.Join(indexCollection, id))
	}
	olderCount, _ := slices.BinarySearch(chunkNames, ids[deletedCount])
	for _, baseName := range chunkNames[:olderCount] {
		if name := path.Join(chunkCollection, baseName); !isReferenced[name] {
			deletedNames = append(deletedNames, name)
		}
	}
	for _, name := range deletedNames {
		if err := repository.Store.DeleteObject(ctx, name); err != nil {
			return 0, err
		}
	}
	return deletedCount, nil
}

// ListChunks returns the chunks of every group of index, which may be nil.
func ListChunks(index *statev1.BackupIndex) (chunks []*statev1.ChunkReference) {
	for _, group := range index.GetGroups() {
		chunks = append(chunks, group.Chunks...)
	}
	return chunks
}
