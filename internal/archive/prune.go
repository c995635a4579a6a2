package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
)

const (
	// keptSnapshotCount lets a restore start from the older snapshot if the newer one is damaged.
	keptSnapshotCount = 2
	keptModelCount    = 2
	// clockTolerance exceeds the difference between two nodes' clocks.
	clockTolerance = 5 * time.Minute
)

// PruneLocation deletes from location what precedes its own two newest complete snapshots of each group, the pinned
// versions that both have, and all but two other models of each study. So it never depends on another location. groupIDs are all groups of the ledger.
//
// It continues after damage, and then returns an error that matches [repository.ErrCorrupt].
func (archive Archive) PruneLocation(ctx context.Context, location Location, groupIDs []uint32) error {
	archive = archive.SelectLocation(location)
	namesByGroup, err := archive.ListSnapshots(ctx)
	if err != nil {
		return err
	}
	var damage []error
	oldestIndexes, oldestTimeUnixMs := map[uint32]uint64{}, int64(math.MaxInt64)
	coveredVersions := map[string]uint64{}
	for _, groupID := range groupIDs {
		oldest, err := archive.pruneSnapshots(ctx, groupID, namesByGroup[groupID], &damage)
		if err != nil {
			return err
		}
		oldestIndexes[groupID], oldestTimeUnixMs = oldest.GetIndex(), min(oldestTimeUnixMs, oldest.GetTimeUnixMs())
		for study, version := range oldest.GetCoveredVersions() {
			coveredVersions[formatModelPrefix(study)] = version
		}
	}
	if err := archive.pruneSegments(ctx, oldestIndexes, oldestTimeUnixMs, &damage); err != nil {
		return err
	}
	return errors.Join(append(damage, archive.pruneModels(ctx), archive.prunePinnedModels(ctx, coveredVersions))...)
}

// pruneSnapshots returns the oldest complete snapshot that it keeps, or nil.
//
// A snapshot in progress shares chunks only with the newest complete one, and its own have a higher index than the oldest
// kept one. So no lock is needed.
func (archive Archive) pruneSnapshots(
	ctx context.Context, groupID uint32, names []SnapshotName, damage *[]error,
) (oldest *statev1.ArchiveSnapshot, err error) {
	chunkNames, err := archive.listNames(ctx, archive.getChunks(groupID))
	if err != nil {
		return nil, err
	}
	isReferenced, completeCount := map[string]bool{}, 0
	var obsoleteNames []string
	for _, name := range names {
		if completeCount == keptSnapshotCount {
			obsoleteNames = append(obsoleteNames, name.baseName)
			continue
		}
		snapshot, err := archive.ReadSnapshot(ctx, name)
		if repository.IsDamage(err) {
			*damage = append(*damage, err)
			continue
		} else if err != nil {
			return nil, err
		}
		isComplete := true
		for _, chunk := range snapshot.Group.GetChunks() {
			chunkName := fmt.Sprintf("%s.%x", chunk.BackupId, chunk.Digest)
			_, isStored := slices.BinarySearch(chunkNames, chunkName)
			isReferenced[chunkName], isComplete = true, isComplete && isStored
		}
		if isComplete {
			oldest, completeCount = snapshot, completeCount+1
		}
	}
	if err := archive.deleteObjects(ctx, archive.getSnapshots(), obsoleteNames); err != nil {
		return nil, err
	}
	chunkNames = slices.DeleteFunc(chunkNames, func(name string) bool { return isReferenced[name] || parseUploadIndex(name) >= oldest.GetIndex() })
	return oldest, archive.deleteObjects(ctx, archive.getChunks(groupID), chunkNames)
}

// pruneSegments deletes each writer's first segments, as long as they have no entry after oldestIndexes. A damaged segment
// is judged by its time. The newest one stays, so that a restore can tell an idle ledger from a location that has lost its log.
func (archive Archive) pruneSegments(ctx context.Context, oldestIndexes map[uint32]uint64, oldestTimeUnixMs int64, damage *[]error) error {
	names, err := archive.listNames(ctx, archive.getSegments())
	if err != nil {
		return err
	}
	reader, isFinished := archive.newReader(archive.getSegments()), map[string]bool{}
	var obsoleteNames []string
	for _, name := range names[:max(0, len(names)-1)] {
		timeUnixMs, writerID, _ := SegmentName(name).parse()
		if isFinished[writerID] {
			continue
		}
		switch segment, err := reader.readSegment(ctx, name); {
		case err == nil:
			isFinished[writerID] = slices.ContainsFunc(segment.Runs, func(run Run) bool {
				return len(run.Entries) > 0 && run.GetLastIndex() > oldestIndexes[run.GroupID]
			})
		case errors.Is(err, repository.ErrCorrupt):
			if isFinished[writerID] = timeUnixMs+clockTolerance.Milliseconds() > oldestTimeUnixMs; isFinished[writerID] {
				*damage = append(*damage, err)
			}
		case !errors.Is(err, fs.ErrNotExist):
			return err
		}
		if !isFinished[writerID] {
			obsoleteNames = append(obsoleteNames, name)
		}
	}
	return archive.deleteObjects(ctx, archive.getSegments(), obsoleteNames)
}

// pruneModels keeps each study's newest complete versions, and the parts of a later one, which may be in progress.
func (archive Archive) pruneModels(ctx context.Context) error {
	names, err := archive.listNames(ctx, archive.getModels())
	if err != nil {
		return err
	}
	keptByStudy, newestByStudy := map[string][]uint64{}, map[string]uint64{}
	for _, name := range slices.Backward(names) {
		prefix, version, isPart := parseModelName(name)
		if newestByStudy[prefix] = max(newestByStudy[prefix], version); !isPart && len(keptByStudy[prefix]) < keptModelCount {
			keptByStudy[prefix] = append(keptByStudy[prefix], version)
		}
	}
	return archive.deleteObjects(ctx, archive.getModels(), slices.DeleteFunc(names, func(name string) bool {
		prefix, version, _ := parseModelName(name)
		return version == newestByStudy[prefix] || slices.Contains(keptByStudy[prefix], version)
	}))
}

// prunePinnedModels takes the covered versions by the result of formatModelPrefix.
func (archive Archive) prunePinnedModels(ctx context.Context, coveredVersions map[string]uint64) error {
	names, err := archive.listNames(ctx, archive.getPinnedModels())
	if err != nil {
		return err
	}
	return archive.deleteObjects(ctx, archive.getPinnedModels(), slices.DeleteFunc(names, func(name string) bool {
		prefix, version, _ := parseModelName(name)
		return version > coveredVersions[prefix]
	}))
}

// deleteObjects deletes from the archive's only location.
func (archive Archive) deleteObjects(ctx context.Context, collection collection, baseNames []string) error {
	location := archive.Locations[0]
	return runForEachName(ctx, baseNames, func(ctx context.Context, baseName string) error {
		return location.wrapError(location.Store.DeleteObject(ctx, collection.formatName(baseName)))
	})
}

// runForEachName calls run in parallel, until a call fails.
func runForEachName(ctx context.Context, names []string, run func(ctx context.Context, name string) error) error {
	running, runCtx := errgroup.WithContext(ctx)
	running.SetLimit(parallelObjectCount / 4)
	for _, name := range names {
		if runCtx.Err() == nil {
			running.Go(func() error { return run(runCtx, name) })
		}
	}
	return errors.Join(running.Wait(), ctx.Err())
}
