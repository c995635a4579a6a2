package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
)

// ImportedIndex is the log index of a new or restored group's initial key space.
const ImportedIndex = 1

var (
	snapshotPattern = regexp.MustCompile(`^\d{1,9}\.\d{19}-[0-9a-f]{16}$`)
	chunkPattern    = regexp.MustCompile(`^\d{19}-[0-9a-f]{16}\.[0-9a-f]{64}$`)
)

// SnapshotName names a snapshot.
type SnapshotName struct {
	GroupID uint32
	Index   uint64

	baseName string
}

func (archive Archive) getSnapshots() collection {
	return archive.getCollection("snapshots", snapshotPattern)
}

func (archive Archive) getChunks(groupID uint32) collection {
	return archive.getCollection(fmt.Sprintf("chunks-%d", groupID), chunkPattern)
}

// parseUploadIndex returns the index in "INDEX-NONCE", which may have a suffix.
func parseUploadIndex(name string) uint64 {
	digits, _, _ := strings.Cut(name, "-")
	index, _ := strconv.ParseUint(digits, 10, 64)
	return index
}

// ListSnapshots returns each group's snapshots in any location, newest first.
func (archive Archive) ListSnapshots(ctx context.Context) (map[uint32][]SnapshotName, error) {
	baseNames, err := archive.listNames(ctx, archive.getSnapshots())
	namesByGroup := map[uint32][]SnapshotName{}
	for _, baseName := range slices.Backward(baseNames) {
		groupDigits, uploaderID, _ := strings.Cut(baseName, ".")
		groupID, _ := strconv.ParseUint(groupDigits, 10, 32)
		name := SnapshotName{uint32(groupID), parseUploadIndex(uploaderID), baseName}
		namesByGroup[name.GroupID] = append(namesByGroup[name.GroupID], name)
	}
	return namesByGroup, err
}

// ReadSnapshot reads a snapshot's list of chunks.
func (archive Archive) ReadSnapshot(ctx context.Context, name SnapshotName) (*statev1.ArchiveSnapshot, error) {
	snapshot := &statev1.ArchiveSnapshot{}
	return snapshot, archive.newReader(archive.getSnapshots()).readMessage(ctx, name.baseName, snapshot)
}

// ReadChunk reads any intact copy of a chunk of a group's snapshot.
func (archive Archive) ReadChunk(ctx context.Context, groupID uint32, chunk *statev1.ChunkReference) ([]*statev1.KeyValuePair, error) {
	reader := archive.newReader(archive.getChunks(groupID))
	return readAnyCopy(archive, func(location Location) ([]*statev1.KeyValuePair, error) {
		return repository.Repository{Store: chunkReader{reader: reader, location: location}, Key: archive.Key}.ReadChunk(ctx, chunk)
	})
}

// OpenKeySpace returns the key space of snapshot. ctx applies to all of its reads.
func (archive Archive) OpenKeySpace(ctx context.Context, snapshot *statev1.ArchiveSnapshot) *repository.KeySpace {
	return repository.NewKeySpace(snapshot.Group, func(chunk *statev1.ChunkReference) ([]*statev1.KeyValuePair, error) {
		return archive.ReadChunk(ctx, snapshot.Group.GroupId, chunk)
	})
}

// WriteSnapshot stores the pairs that scan yields, in ascending order of key, and sets the chunks of snapshot, whose other
// fields the caller has set. It uploads a chunk unless every location has an intact copy from parent, which may be nil.
//
// A location that fails takes no further part, and gets no list of chunks. completed has the others, and err has the
// failures: both are set if some locations have the snapshot.
func (archive Archive) WriteSnapshot(
	ctx context.Context, snapshot, parent *statev1.ArchiveSnapshot, scan func(repository.AddPairFunc) error,
) (completed []Location, err error) {
	groupID := snapshot.Group.GetGroupId()
	store := &mirroredStore{collection: archive.getChunks(groupID), locations: slices.Clone(archive.Locations)}
	// The time in the nonce orders two snapshots of an idle group.
	nonce := uint64(snapshot.TimeUnixMs)<<20 | rand.Uint64N(1<<20)
	index, parentIndex := &statev1.BackupIndex{Id: fmt.Sprintf("%019d-%016x", snapshot.Index, nonce)}, &statev1.BackupIndex{}
	if parent != nil {
		parentIndex.Groups = []*statev1.GroupBackup{parent.Group}
	}
	writer := repository.Repository{Store: store, Key: archive.Key}.NewWriter(index, parentIndex)
	if err := writer.WriteGroup(ctx, groupID, scan); err != nil {
		return nil, err
	}
	snapshot.Group, store.collection = index.Groups[0], archive.getSnapshots()
	name := store.collection.formatName(fmt.Sprintf("%d.%s", groupID, index.Id))
	object, err := archive.sealMessage(name, snapshot)
	if err == nil {
		err = store.PutObject(ctx, name, object)
	}
	if err != nil {
		return nil, err
	}
	return store.locations, errors.Join(store.failures...)
}

// chunkReader presents one collection of a location as a repository's chunks. It has only GetObject.
type chunkReader struct {
	objectstore.Store
	reader   collectionReader
	location Location
}

func (store chunkReader) GetObject(ctx context.Context, name string) ([]byte, error) {
	return store.reader.readCopy(ctx, store.location, path.Base(name))
}

// mirroredStore presents one collection of several locations as a repository's chunks. It has only the methods that
// [repository.Writer.WriteGroup] calls.
type mirroredStore struct {
	objectstore.Store
	collection collection

	mutex sync.Mutex // guards the fields below
	// locations have stored every write so far.
	locations []Location
	failures  []error
}

func (store *mirroredStore) listLocations() []Location {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	return slices.Clone(store.locations)
}

// PutObject fails only if no location is left.
func (store *mirroredStore) PutObject(ctx context.Context, name string, data []byte) error {
	locations := store.listLocations()
	errs := runOnEach(locations, func(location Location) error {
		return location.Store.PutObject(ctx, store.collection.formatName(path.Base(name)), data)
	})
	store.mutex.Lock()
	defer store.mutex.Unlock()
	for index, err := range errs {
		position := slices.IndexFunc(store.locations, func(other Location) bool { return other.Name == locations[index].Name })
		if err != nil && position >= 0 {
			store.locations, store.failures = slices.Delete(store.locations, position, position+1), append(store.failures, err)
		}
	}
	if len(store.locations) == 0 {
		return errors.Join(append(store.failures, errors.New("no archive location has stored the snapshot"))...)
	}
	return nil
}

// GetObject succeeds only if all copies are equal, so that the caller's verification of one covers all.
func (store *mirroredStore) GetObject(ctx context.Context, name string) (object []byte, err error) {
	for index, location := range store.listLocations() {
		stored, err := location.Store.GetObject(ctx, store.collection.formatName(path.Base(name)))
		if err != nil {
			return nil, err
		} else if index > 0 && !bytes.Equal(stored, object) {
			return nil, fmt.Errorf("object %s %w: its copies differ", name, repository.ErrCorrupt)
		}
		object = stored
	}
	return object, nil
}
