package history

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
)

// Check says what [Store.CheckTree] does.
type Check struct {
	// Sources are further locations, which are read only for an object that the store's own locations lack.
	Sources []archive.Location
	// ReadsAll also reads what is below an index that every location has, and ReadsParts only its parts.
	ReadsAll, ReadsParts bool
	// ReadsAhead reads readAheadCount segments at a time, instead of one.
	ReadsAhead bool
	// Repairs replaces each missing, damaged or unreadable copy with an intact one.
	Repairs bool
	// ReportDamage receives a [CopyError] for each such copy, unless that location lacks its parent too.
	// It may be nil.
	ReportDamage func(error)
	// ReportLoss receives each object that has no intact copy. It may be nil.
	ReportLoss func(Loss)
	// AfterRead receives the size of each object that needed no repair, and may sleep. It may be nil.
	AfterRead func(sizeBytes int)
	// The check omits the objects that end at or before StartPosition.
	StartPosition uint64
	// ReportProgress receives the StartPosition with which a later check can continue this one. Its error ends the check.
	// It may be nil.
	ReportProgress func(position uint64) error
}

// ErrLost is in the error for an object of which no location has an intact copy.
var ErrLost = errors.New("a part of the history is lost")

// Loss is an object of which no location had an intact copy.
type Loss struct {
	// Err names the object, and the failure of each copy.
	Err error

	id objectID
	// object is nil for a part.
	object *statev1.HistoryObject
}

// GetName returns the object's name in a location.
func (loss Loss) GetName() string { return loss.id.name }

// GetFirstPosition returns the position of the first record that the object covers.
func (loss Loss) GetFirstPosition() uint64 { return loss.id.firstPosition }

// CheckTree reads each location's copy of the objects and of those below them. It continues after an object that is
// lost, and then returns an [ErrLost]. It ends at a failed repair, and at an object whose only copies are unreadable.
func (store Store) CheckTree(ctx context.Context, objects []*statev1.HistoryObject, check Check) error {
	walk := &treeWalk{store: store, Check: check}
	for _, object := range objects {
		if err := walk.checkObject(ctx, store.getID(object), object, nil); err != nil {
			return err
		}
	}
	return walk.joinLosses()
}

// CheckLoss is [Store.CheckTree] for the object of loss.
func (store Store) CheckLoss(ctx context.Context, loss Loss, check Check) error {
	walk := &treeWalk{store: store, Check: check}
	if err := walk.checkObject(ctx, loss.id, loss.object, nil); err != nil {
		return err
	}
	return walk.joinLosses()
}

type treeWalk struct {
	Check

	store  Store
	losses []error
	// copiesByName has the segments that were read ahead.
	copiesByName map[string][]objectCopy
}

// readAheadCount bounds the memory of a walk.
const readAheadCount = 8

// readSegments replaces copiesByName.
func (walk *treeWalk) readSegments(ctx context.Context, segments []*statev1.HistoryObject) {
	copies := make([][]objectCopy, len(segments))
	var reads sync.WaitGroup
	for index, segment := range segments {
		reads.Go(func() { copies[index] = walk.store.readCopies(ctx, walk.store.getID(segment)) })
	}
	reads.Wait()
	walk.copiesByName = map[string][]objectCopy{}
	for index, segment := range segments {
		walk.copiesByName[walk.store.getID(segment).name] = copies[index]
	}
}

// MaxLossCount bounds the objects that one error names.
const MaxLossCount = 20

func (walk *treeWalk) joinLosses() error {
	if len(walk.losses) > 0 {
		return errors.Join(append([]error{ErrLost}, walk.losses...)...)
	}
	return nil
}

// checkObject takes a nil object for a part. incomplete names the locations that lack the object's parent.
func (walk *treeWalk) checkObject(ctx context.Context, id objectID, object *statev1.HistoryObject, incomplete []string) error {
	if object != nil && object.EndPosition <= walk.StartPosition {
		return nil
	} else if object != nil && walk.ReportProgress != nil {
		if err := walk.ReportProgress(max(object.FirstPosition, walk.StartPosition)); err != nil {
			return err
		}
	}
	var intact objectCopy
	var damaged []objectCopy
	var absences []string
	copies, isRead := walk.copiesByName[id.name]
	if !isRead {
		copies = walk.store.readCopies(ctx, id)
	}
	for _, read := range copies {
		if read.err == nil {
			intact = read
			continue
		} else if ctx.Err() != nil {
			return read.err
		}
		if damaged = append(damaged, read); errors.Is(read.err, fs.ErrNotExist) {
			absences = append(absences, read.location.Name)
		}
		// The repair of an unreadable copy shows whether it or its location has failed.
		if repository.IsDamage(read.err) || !walk.Repairs {
			walk.reportDamage(read, incomplete)
		}
	}
	if intact.stored == nil {
		var failures []error
		if intact, failures = (Store{Key: walk.store.Key, Locations: walk.Sources}).readAnyCopy(ctx, id); intact.err != nil {
			intact, failures = walk.confirmLoss(ctx, id)
		}
		if intact.err != nil {
			return walk.recordLoss(Loss{intact.err, id, object}, failures)
		}
	}
	if len(damaged) == 0 && walk.AfterRead != nil {
		walk.AfterRead(len(intact.stored))
	}
	if readsChildren := walk.ReadsAll || len(damaged) > 0; object.GetLevel() > 0 && (readsChildren || walk.ReadsParts) {
		if err := walk.checkIndex(ctx, object, intact, absences, readsChildren); err != nil {
			return err
		}
	}
	for _, read := range damaged {
		if !walk.Repairs {
			break
		} else if err := walk.store.writeCopy(ctx, read.location, id, intact.stored).err; err != nil {
			return err
		} else if !repository.IsDamage(read.err) {
			walk.reportDamage(read, incomplete)
		}
	}
	return ctx.Err()
}

func (walk *treeWalk) reportDamage(read objectCopy, incomplete []string) {
	if walk.ReportDamage != nil && !slices.Contains(incomplete, read.location.Name) {
		walk.ReportDamage(read.err)
	}
}

// confirmLoss reads every copy again, and takes one for missing only if its location does not list it.
func (walk *treeWalk) confirmLoss(ctx context.Context, id objectID) (intact objectCopy, failures []error) {
	confirming := Store{Key: walk.store.Key}
	for _, location := range slices.Concat(walk.store.Locations, walk.Sources) {
		if !slices.ContainsFunc(confirming.Locations, func(other archive.Location) bool { return other.Name == location.Name }) {
			confirming.Locations = append(confirming.Locations, archive.Location{Name: location.Name, Store: confirmingStore{location.Store, location}})
		}
	}
	return confirming.readAnyCopy(ctx, id)
}

type confirmingStore struct {
	objectstore.Store
	location archive.Location
}

func (store confirmingStore) GetObject(ctx context.Context, name string) ([]byte, error) {
	return store.location.ReadCopy(ctx, name)
}

// recordLoss returns the failure of a copy that may be intact, if there is one.
func (walk *treeWalk) recordLoss(loss Loss, failures []error) error {
	if index := slices.IndexFunc(failures, func(err error) bool { return !repository.IsDamage(err) }); index >= 0 {
		return fmt.Errorf("%w: %w", archive.ErrUnreadable, failures[index])
	}
	if walk.ReportLoss != nil {
		walk.ReportLoss(loss)
	}
	if len(walk.losses) < MaxLossCount {
		walk.losses = append(walk.losses, loss.Err)
	}
	return nil
}

func (walk *treeWalk) checkIndex(ctx context.Context, object *statev1.HistoryObject, intact objectCopy, incomplete []string, readsChildren bool) error {
	index, err := decodeCopy(walk.store.getID(object), intact, decodeIndex)
	if err != nil {
		return err
	}
	if !readsChildren {
		index.Children = nil
	}
	for position, child := range index.Children {
		if walk.ReadsAhead && child.GetLevel() == 0 && position%readAheadCount == 0 {
			walk.readSegments(ctx, index.Children[position:min(position+readAheadCount, len(index.Children))])
		}
		if err := walk.checkObject(ctx, walk.store.getID(child), child, incomplete); err != nil {
			return err
		}
	}
	for _, part := range index.Parts {
		if err := walk.checkObject(ctx, walk.store.getPartID(object, part), nil, incomplete); err != nil {
			return err
		}
	}
	return nil
}
