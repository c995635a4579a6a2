// Package archive stores a ledger's committed logs and snapshots in one or more locations, and reads them back.
//
// An epoch is the life of a ledger between two restores. A location has these objects, in format version 1. EPOCH is the
// ID of the restore that began the epoch, or 0 for the first.
//
//	control/record.VERSION.NONCE.EPOCH      ArchiveRecord: the ledger's ID and its list of locations
//	control/marker.LOCATION_ID.EPOCH        the epoch's nodes may write here
//	control/fence.EPOCH                     a restore has ended the epoch
//	log-EPOCH/TIME.NODE-NONCE.SEQUENCE      a [Segment]
//	snapshots-EPOCH/GROUP.INDEX-NONCE       ArchiveSnapshot
//	chunks-GROUP-EPOCH/INDEX-NONCE.DIGEST   a chunk of package repository, uploaded by that snapshot
//	models-EPOCH/STUDY_HASH.VERSION         ArchivedModel: one of a study's latest versions
//	pinned-EPOCH/STUDY_HASH.VERSION         ArchivedModel: a pinned version that a kept snapshot lacks
//	either of those, and then .PART         ArchivedModel: an earlier part of a large one
//	probes/NODE                             random bytes, which [Location.ProbeWrite] deletes at once
//
// The content of every object but a chunk or a probe is a version byte and a message, sealed with [repository.Key.SealObject].
// An object has the same name and bytes in every location, so a location catches up by copying.
//
// A write counts at a location only if [Location.CheckWritable] succeeds after it, and a restore writes its fence
// before it lists anything. So the restore reads every write that has counted or will count.
//
// Package archiver in internal/ledger runs this package on a node. [Gate] and [SegmentWriter] make its decisions, and
// have no clock, goroutine or I/O.
package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/url"
	"path"
	"regexp"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
)

const (
	formatVersion = 1
	// firstEpochName stands for the empty epoch in names.
	firstEpochName = "0"
	// parallelObjectCount bounds the objects that one operation reads or copies at a time.
	parallelObjectCount = 32
)

// Location is a directory or an S3 prefix.
type Location struct {
	Name  string
	Store objectstore.Store
}

// OpenLocations opens each of names with [objectstore.Open], which performs no I/O.
func OpenLocations(names ...string) ([]Location, error) { return OpenLocationsWithProxy(nil, names...) }

// OpenLocationsWithProxy opens each of names with [objectstore.OpenWithProxy].
func OpenLocationsWithProxy(proxyURL *url.URL, names ...string) (locations []Location, err error) {
	for _, name := range names {
		store, err := objectstore.OpenWithProxy(name, proxyURL)
		if err != nil {
			return nil, err
		}
		locations = append(locations, Location{name, store})
	}
	return locations, nil
}

func (location Location) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("archive location %s: %w", location.Name, err)
}

// Archive is one epoch in a set of locations. It is safe for concurrent use.
type Archive struct {
	Key *repository.Key
	// Epoch is the ID of the restore that began the epoch, or empty for the first.
	Epoch     string
	Locations []Location
	// IsFenced states that a restore has ended the epoch, so that nothing of it is pruned any more.
	IsFenced bool
}

// SelectLocation returns the part of archive that is in location.
func (archive Archive) SelectLocation(location Location) Archive {
	archive.Locations = []Location{location}
	return archive
}

func formatEpoch(epoch string) string { return cmp.Or(epoch, firstEpochName) }

func parseEpoch(name string) string {
	if name == firstEpochName {
		return ""
	}
	return name
}

func newNonce() string { return fmt.Sprintf("%016x", rand.Uint64()) }

// collection is a set of objects whose base names match pattern.
type collection struct {
	name    string
	pattern *regexp.Regexp
}

func (archive Archive) getCollection(kind string, pattern *regexp.Regexp) collection {
	return collection{kind + "-" + formatEpoch(archive.Epoch), pattern}
}

func (collection collection) formatName(baseName string) string {
	return path.Join(collection.name, baseName)
}

func (location Location) listNames(ctx context.Context, collection collection) ([]string, error) {
	names, err := location.Store.ListObjects(ctx, collection.name, collection.pattern)
	if errors.Is(err, fs.ErrNotExist) {
		// An absent collection is empty. No caller may take the failure of a listing for the absence of an object.
		err = fmt.Errorf("list %s: %s", collection.name, err.Error())
	}
	return names, location.wrapError(err)
}

// listNames returns the sorted base names that any location has. It fails if one location does.
func (archive Archive) listNames(ctx context.Context, collection collection) ([]string, error) {
	namesByLocation := make([][]string, len(archive.Locations))
	var listings errgroup.Group
	for index, location := range archive.Locations {
		listings.Go(func() (err error) {
			namesByLocation[index], err = location.listNames(ctx, collection)
			return err
		})
	}
	err := listings.Wait()
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(namesByLocation...)))), err
}

// newContent returns the version byte, with room for a message and its seal. Growing would copy a model twice.
func newContent(messageBytes int) []byte {
	return append(make([]byte, 0, 1+messageBytes+sha256.Size), formatVersion)
}

func (archive Archive) sealMessage(name string, message proto.Message) ([]byte, error) {
	content, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(newContent(proto.Size(message)), message)
	if err != nil {
		return nil, err
	}
	return archive.Key.SealObject(name, content)
}

// writeMessage writes an object to every location, and fails if one location does.
func (archive Archive) writeMessage(ctx context.Context, name string, message proto.Message) error {
	object, err := archive.sealMessage(name, message)
	if err != nil {
		return err
	}
	return errors.Join(runOnEach(archive.Locations, func(location Location) error { return location.Store.PutObject(ctx, name, object) })...)
}

// runOnEach calls run for all locations in parallel, and returns each one's error.
func runOnEach(locations []Location, run func(Location) error) []error {
	errs := make([]error, len(locations))
	var running errgroup.Group
	for index, location := range locations {
		running.Go(func() error {
			errs[index] = location.wrapError(run(location))
			return nil
		})
	}
	_ = running.Wait()
	return errs
}
