package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pomona-consortium/pomona/internal/backup/repository"
)

// maxCopyDelay exceeds the time for which a working location lacks a segment that another one has.
const maxCopyDelay = time.Minute

// FindLatestWrite returns the time of the newest segment in any location, by its writer's clock, or zero if there is none.
func (archive Archive) FindLatestWrite(ctx context.Context) (time.Time, error) {
	names, err := archive.listNames(ctx, archive.getSegments())
	if len(names) == 0 {
		return time.Time{}, err
	}
	timeUnixMs, _, _ := SegmentName(names[len(names)-1]).parse()
	return time.UnixMilli(timeUnixMs).UTC(), err
}

// FindDamage reads each location's own copy of its records, markers, newest snapshots, segments and models.
// It returns an error for each object that is damaged or unreadable, or that a location lacks and should have. The ledger may be running.
func (archive Archive) FindDamage(ctx context.Context) (damage []error, err error) {
	// A location that is listed later has had more time to copy.
	segmentNames, segmentErr := archive.listNames(ctx, archive.getSegments())
	snapshotNames, snapshotErr := archive.ListSnapshots(ctx)
	if err := errors.Join(segmentErr, snapshotErr); err != nil {
		return nil, err
	}
	for _, location := range archive.Locations {
		check := &locationCheck{all: archive, own: archive.SelectLocation(location), snapshotIndexes: map[uint32]uint64{}}
		if err := check.checkSnapshots(ctx, slices.Sorted(maps.Keys(snapshotNames))); err != nil {
			return nil, err
		}
		if err := errors.Join(check.checkControl(ctx), check.checkSegments(ctx, segmentNames), check.checkObjects(ctx, archive.getModels()),
			check.checkObjects(ctx, archive.getPinnedModels())); err != nil {
			return nil, err
		}
		damage = append(damage, check.damage...)
	}
	return damage, nil
}

// locationCheck finds the damage in the only location of own.
type locationCheck struct {
	all, own Archive
	// snapshotIndexes has the index of each group's newest snapshot.
	snapshotIndexes map[uint32]uint64

	mutex  sync.Mutex // guards damage
	damage []error
}

// recordDamage returns err unless it is the failure of one object.
func (check *locationCheck) recordDamage(err error) error {
	if !repository.IsDamage(err) && !errors.Is(err, ErrUnreadable) {
		return err
	}
	check.mutex.Lock()
	defer check.mutex.Unlock()
	check.damage = append(check.damage, err)
	return nil
}

func (check *locationCheck) checkSnapshots(ctx context.Context, groupIDs []uint32) error {
	namesByGroup, err := check.own.ListSnapshots(ctx)
	if err != nil {
		return err
	}
	for _, groupID := range groupIDs {
		if len(namesByGroup[groupID]) == 0 {
			_ = check.recordDamage(check.own.Locations[0].wrapError(fmt.Errorf("a snapshot of group %d: %w", groupID, fs.ErrNotExist)))
			continue
		}
		name := namesByGroup[groupID][0]
		check.snapshotIndexes[groupID] = name.Index
		snapshot, err := check.own.ReadSnapshot(ctx, name)
		if err := check.recordDamage(err); err != nil {
			return err
		}
		var chunkNames []string
		positionsByName := map[string]int{}
		for position, chunk := range snapshot.Group.GetChunks() {
			chunkNames, positionsByName[string(chunk.Digest)] = append(chunkNames, string(chunk.Digest)), position
		}
		if err := runForEachName(ctx, chunkNames, func(ctx context.Context, name string) error {
			chunk := snapshot.Group.Chunks[positionsByName[name]]
			if _, err := check.own.ReadChunk(ctx, groupID, chunk); err != nil {
				return check.recordDamage(fmt.Errorf("a chunk in %s: %w", check.own.getChunks(groupID).name, err))
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// checkSegments takes the segments of all locations. A missing one may be pruned, or about to be copied.
func (check *locationCheck) checkSegments(ctx context.Context, names []string) error {
	ownNames, err := check.own.listNames(ctx, check.own.getSegments())
	if err != nil {
		return err
	}
	lastSequences := map[string]uint64{}
	for _, name := range ownNames {
		_, writerID, sequence := SegmentName(name).parse()
		lastSequences[writerID] = max(lastSequences[writerID], sequence)
	}
	ownReader, allReader := check.own.newReader(check.own.getSegments()), check.all.newReader(check.all.getSegments())
	return runForEachName(ctx, names, func(ctx context.Context, name string) error {
		_, err := ownReader.readSegment(ctx, name)
		if errors.Is(err, fs.ErrNotExist) {
			timeUnixMs, writerID, sequence := SegmentName(name).parse()
			isOverdue := sequence < lastSequences[writerID] || time.Since(time.UnixMilli(timeUnixMs)) > maxCopyDelay
			segment, _ := allReader.readSegment(ctx, name)
			if !isOverdue || !slices.ContainsFunc(segment.Runs, func(run Run) bool {
				return len(run.Entries) > 0 && run.GetLastIndex() > check.snapshotIndexes[run.GroupID]
			}) {
				return nil
			}
		}
		return check.recordDamage(err)
	})
}

// checkControl reads the epoch's markers and newest record. Nothing reads or repairs an earlier epoch's.
func (check *locationCheck) checkControl(ctx context.Context) error {
	control, err := check.own.Locations[0].ReadControl(ctx, check.own.Key)
	if err != nil && len(control.DamagedRecords) == 0 {
		return err
	}
	for _, record := range control.DamagedRecords {
		if record.Epoch == check.own.Epoch {
			_ = check.recordDamage(record.Err)
		}
	}
	names, err := check.own.listNames(ctx, controlCollection)
	if err != nil {
		return err
	}
	return check.checkNames(ctx, controlCollection, slices.DeleteFunc(names, func(name string) bool {
		return !strings.HasPrefix(name, "marker.") || !strings.HasSuffix(name, "."+formatEpoch(check.own.Epoch))
	}))
}

func (check *locationCheck) checkObjects(ctx context.Context, collection collection) error {
	names, err := check.own.listNames(ctx, collection)
	if err != nil {
		return err
	}
	return check.checkNames(ctx, collection, names)
}

// checkNames takes names that the location has listed.
func (check *locationCheck) checkNames(ctx context.Context, collection collection, names []string) error {
	reader := check.own.newReader(collection)
	return runForEachName(ctx, names, func(ctx context.Context, name string) error {
		if _, err := reader.readContent(ctx, name); !errors.Is(err, fs.ErrNotExist) {
			return check.recordDamage(err)
		}
		return nil
	})
}
