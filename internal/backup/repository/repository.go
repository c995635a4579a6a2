// Package repository stores encrypted, incremental copies of key spaces, without interpreting them.
//
// A repository has these objects, in format version 2. See [Key] for their encryption.
//
//	indexes/ID         HMAC-SHA256:32, BackupIndex
//	chunks/ID.DIGEST   KeySpacePage, uploaded by backup ID
//	locks/ID           marker: the writer of ID is running
//	locks/ID.TIME      marker: it was running at TIME, which has the form of an ID
//	applied/ID.NAME    Placement with the first nodes: NAME has applied the prepared restore ID, or backed up its ledger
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
	"regexp"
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

// idPattern matches a result of [NewID], also with lockedIDSuffix.
const idPattern = `[0-9]{8}-[0-9]{9}-[a-z0-9]{6}`

// namePatterns match the base names that a repository writes, by collection. Every other object is ignored.
var namePatterns = map[string]*regexp.Regexp{
	indexCollection:   regexp.MustCompile(`^` + idPattern + `$`),
	chunkCollection:   regexp.MustCompile(`^` + idPattern + `\.[0-9a-f]{64}$`),
	lockCollection:    regexp.MustCompile(`^` + idPattern + `(\.` + idPattern + `)?$`),
	appliedCollection: regexp.MustCompile(`^` + idPattern + `\.[a-z0-9-]+$`),
}

// markerContent is the content of an object of which only the name matters. Some S3 servers mishandle an empty one.
var markerContent = []byte{'\n'}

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

// parseIDTime returns the zero time unless id is a result of [NewID].
func parseIDTime(id string) time.Time {
	const secondsLength, timeLength = len("20060102-150405"), len("20060102-150405000")
	if len(id) < timeLength {
		return time.Time{}
	}
	parsed, _ := time.Parse("20060102-150405.000", id[:secondsLength]+"."+id[secondsLength:timeLength])
	return parsed
}

func (repository Repository) listNames(ctx context.Context, collection string) ([]string, error) {
	return repository.Store.ListObjects(ctx, collection, namePatterns[collection])
}

// ListIDs returns the IDs of the complete backups, oldest first.
func (repository Repository) ListIDs(ctx context.Context) ([]string, error) {
	return repository.listNames(ctx, indexCollection)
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
	return repository.Key.DecryptObject(name, object)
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

// CanDecryptChunks reports whether the key decrypts any of the newest chunks. It distinguishes a damaged index from
// a wrong key.
func (repository Repository) CanDecryptChunks(ctx context.Context) (bool, error) {
	const maxChunkCount = 8
	names, err := repository.listNames(ctx, chunkCollection)
	for _, name := range names[max(0, len(names)-maxChunkCount):] {
		if _, err := repository.readObject(ctx, path.Join(chunkCollection, name)); !IsDamage(err) {
			return err == nil, err
		}
	}
	return false, err
}

// ListChunks returns the chunks of every group of index, which may be nil.
func ListChunks(index *statev1.BackupIndex) (chunks []*statev1.ChunkReference) {
	for _, group := range index.GetGroups() {
		chunks = append(chunks, group.Chunks...)
	}
	return chunks
}
