package locationchange

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/archive/history"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
)

// progressIntervalDivisor bounds the part of a long copy that an interruption repeats.
const progressIntervalDivisor = 8

// CompleteRemoval copies all that the location locationID has to the remaining ones, ends its use, and drops it. After a
// failure, which it stores in the settings, it must be repeated.
func (protocol Protocol) CompleteRemoval(ctx context.Context, locationID uint64) error {
	// The first pass is the long one, and the location still counts meanwhile.
	failure := protocol.runRemovalStep(ctx, locationID, (*removal).copyEverything)
	for failure == nil {
		if failure = protocol.runRemovalStep(ctx, locationID, (*removal).retireLocation); failure == nil {
			return nil
		} else if isStale(failure) {
			failure = nil
		}
	}
	_, err := protocol.UpdateSettings(ctx, func(next *pomonav1.ArchiveSettings) {
		if state := findLocationByID(next.Locations, locationID).GetRemoval(); state != nil && state.Error == "" && ctx.Err() == nil {
			state.Error = formatError(failure)
		}
	})
	return errors.Join(failure, err)
}

// removal is one step of a removal, under one version of the settings.
type removal struct {
	Protocol
	settings        *pomonav1.ArchiveSettings
	removed         *pomonav1.ArchiveLocation
	source, targets archive.Archive
	// saveTime is when the progress was last saved.
	startTime, saveTime time.Time
}

// runRemovalStep calls step, unless the location is dropped already.
func (protocol Protocol) runRemovalStep(ctx context.Context, locationID uint64, step func(*removal, context.Context) error) error {
	current, err := protocol.Ledger.FetchPlacement(ctx)
	if err != nil {
		return err
	}
	state := &removal{Protocol: protocol, settings: proto.CloneOf(current.Archive), startTime: time.Now(), saveTime: time.Now()}
	if state.removed = findLocationByID(state.settings.Locations, locationID); state.removed.GetRemoval() == nil {
		return nil
	}
	var targetErr error
	state.source, err = protocol.openLocations(state.removed)
	state.targets, targetErr = protocol.openLocations(ListRemainingLocations(state.settings)...)
	if err := errors.Join(err, targetErr); err != nil {
		return err
	}
	if err := state.checkMounts(ctx); err != nil {
		return err
	}
	return step(state, ctx)
}

// checkMounts precedes and follows each copy, because an absent mount lists no objects, and accepts writes.
func (state *removal) checkMounts(ctx context.Context) error {
	return state.checkLocations(ctx, append(ListRemainingLocations(state.settings), state.removed)...)
}

func (state *removal) copyEverything(ctx context.Context) error { return state.copyObjects(ctx, true) }

// retireLocation deletes the marker, so that no write counts in the location, even on a node with old settings. It then
// copies the writes that have counted. Its commit is stale if the remaining locations have changed meanwhile.
func (state *removal) retireLocation(ctx context.Context) error {
	location := state.source.Locations[0]
	deleteErr := location.DeleteMarker(ctx, state.source.Epoch, state.removed.Id)
	// Only a listing that has the record shows that the marker is gone: a deletion also succeeds on an absent mount.
	switch markers, err := location.CheckMarkers(ctx, state.source.Epoch, state.removed.Id); {
	case err == nil:
		return errors.Join(fmt.Errorf("archive location %s still has its marker after the deletion", location.Name), deleteErr)
	case !markers.HasRecord || !errors.Is(err, archive.ErrNoMarker):
		return errors.Join(err, deleteErr)
	}
	// No later copy makes up for a listing that omits an object, so the second pass confirms the first.
	for range 2 {
		if err := state.copyObjects(ctx, false); err != nil {
			return err
		}
	}
	state.removed.Removal = &pomonav1.ArchiveRemoval{}
	dropLocation(state.settings, state.removed)
	return state.commitSuccessor(ctx, state.settings)
}

// copyObjects with readsAll reads every object of the history, because an intact index says nothing about the segments below it.
func (state *removal) copyObjects(ctx context.Context, readsAll bool) error {
	for _, target := range state.targets.Locations {
		// The snapshots that follow the removal replace a damaged object.
		if err := state.source.Backfill(ctx, target, state.Ledger.ListGroupIDs()); err != nil && !errors.Is(err, repository.ErrCorrupt) {
			return err
		}
	}
	rootsByGroup, err := state.Ledger.ListHistoryRoots(ctx)
	if err != nil {
		return err
	}
	positions := make([]uint64, len(rootsByGroup))
	copy(positions, state.removed.Removal.CheckedPositions)
	for index, roots := range rootsByGroup {
		store := history.Store{Key: state.targets.Key, DecisionGroup: uint32(index), Locations: state.targets.Locations}
		check := history.Check{Sources: state.source.Locations, ReadsAll: readsAll, Repairs: true}
		if readsAll {
			check.StartPosition = positions[index]
		}
		// A mount can return before the copy ends, and no later pass reads below an index that was copied.
		check.ReportProgress = func(position uint64) error {
			if err := state.checkMounts(ctx); err != nil || !readsAll {
				return err
			}
			positions[index] = position
			return state.saveProgress(ctx, positions)
		}
		// What no location has cannot be saved by keeping this one.
		if err := store.CheckTree(ctx, roots, check); err != nil && !errors.Is(err, history.ErrLost) {
			return err
		} else if len(roots) > 0 {
			positions[index] = roots[len(roots)-1].EndPosition
		}
	}
	return state.checkMounts(ctx)
}

// saveProgress commits positions if that is due. Each commit leaves a record, so the interval grows with the copy's duration.
func (state *removal) saveProgress(ctx context.Context, positions []uint64) error {
	if time.Since(state.saveTime) < max(state.MinProgressInterval, state.saveTime.Sub(state.startTime)/progressIntervalDivisor) {
		return nil
	}
	state.saveTime = time.Now()
	_, err := state.UpdateSettings(ctx, func(next *pomonav1.ArchiveSettings) {
		hasSameTargets := slices.EqualFunc(ListRemainingLocations(next), ListRemainingLocations(state.settings),
			func(first, second *pomonav1.ArchiveLocation) bool { return first.Id == second.Id })
		if stored := findLocationByID(next.Locations, state.removed.Id).GetRemoval(); stored != nil && hasSameTargets {
			stored.CheckedPositions = slices.Clone(positions)
		}
	})
	return err
}
