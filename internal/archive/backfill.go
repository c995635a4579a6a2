package archive

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pomona-consortium/pomona/internal/backup/repository"
)

// UpdateTimeout is the deadline of a call that waits for a change of the locations. A removal reads the whole history. Each
// operation of a location has its own timeout, which ends the wait for a removal that makes no progress.
const UpdateTimeout = 30 * 24 * time.Hour

// BackfillSegments copies to target the segments of writerID that only the archive's locations have.
func (archive Archive) BackfillSegments(ctx context.Context, target Location, writerID string) error {
	names, err := archive.listMissingNames(ctx, target, archive.getSegments())
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, "."+writerID+".") })
	return archive.copyObjects(ctx, target, archive.getSegments(), names)
}

// Backfill copies to target every segment, snapshot and model that only the archive's locations have. It continues after
// an object without an intact copy, and then returns an error that matches [repository.ErrCorrupt].
func (archive Archive) Backfill(ctx context.Context, target Location, groupIDs []uint32) error {
	// A snapshot is listed before its chunks and copied after them, so that it never appears without them.
	snapshotNames, err := archive.listMissingNames(ctx, target, archive.getSnapshots())
	if err != nil {
		return err
	}
	collections := []collection{archive.getSegments(), archive.getModels(), archive.getPinnedModels()}
	for _, groupID := range groupIDs {
		collections = append(collections, archive.getChunks(groupID))
	}
	var damage []error
	for _, collection := range collections {
		names, err := archive.listMissingNames(ctx, target, collection)
		if err == nil {
			err = archive.copyObjects(ctx, target, collection, names)
		}
		if errors.Is(err, repository.ErrCorrupt) {
			damage = append(damage, err)
		} else if err != nil {
			return err
		}
	}
	return errors.Join(append(damage, archive.copyObjects(ctx, target, archive.getSnapshots(), snapshotNames))...)
}

func (archive Archive) listMissingNames(ctx context.Context, target Location, collection collection) ([]string, error) {
	names, err := archive.listNames(ctx, collection)
	if err != nil {
		return nil, err
	}
	storedNames, err := target.listNames(ctx, collection)
	return slices.DeleteFunc(names, func(name string) bool {
		_, isStored := slices.BinarySearch(storedNames, name)
		return isStored
	}), err
}

// copyObjects copies no damaged object. It returns the first damage unless a location fails.
func (archive Archive) copyObjects(ctx context.Context, target Location, collection collection, baseNames []string) error {
	var damage error
	var recordDamage sync.Once
	reader := archive.newReader(collection)
	if err := runForEachName(ctx, baseNames, func(ctx context.Context, baseName string) error {
		name := collection.formatName(baseName)
		object, err := readAnyCopy(archive, func(location Location) ([]byte, error) {
			object, err := reader.readCopy(ctx, location, baseName)
			if err == nil {
				_, err = archive.Key.DecryptObject(name, object)
			}
			return object, err
		})
		switch {
		case err == nil:
			return target.wrapError(target.Store.PutObject(ctx, name, object))
		case errors.Is(err, repository.ErrCorrupt):
			recordDamage.Do(func() { damage = err })
		case !errors.Is(err, fs.ErrNotExist): // It was pruned after the listing.
			return err
		}
		return nil
	}); err != nil {
		return err
	}
	return damage
}
