package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
)

const (
	// keptSnapshotCount lets a restore start from the older snapshot if the newer one is damaged.
	keptSnapshotCount = 2
	keptModelCount    = 2
	// pruneBatchCount segments of one writer are pruned in the time of one request, and it needs two to write one.
	pruneBatchCount = 8
	// prunedWriterCount bounds the writers whose segments are pruned at a time.
	prunedWriterCount = 8
	// clockTolerance exceeds the difference between two nodes' clocks.
	clockTolerance = 5 * time.Minute
)

// PruneLocation deletes from location what precedes its own two newest complete snapshots of each group, the pinned
// versions that both have, and all but two other models of each study. So it never depends on another location. groupIDs are all groups of the ledger.
//
// It continues after a damaged object or an unreadable segment, and then returns its error.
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
	namesByWriter := map[string][]string{}
	for _, name := range names[:max(0, len(names)-1)] {
		_, writerID, _ := SegmentName(name).parse()
		namesByWriter[writerID] = append(namesByWriter[writerID], name)
	}
	reader := archive.newReader(archive.getSegments())
	// An error explains why a segment is kept.
	checkSegment := func(name string) (isNeeded bool, err error) {
		switch segment, err := reader.readSegment(ctx, name); {
		case err == nil:
			return slices.ContainsFunc(segment.Runs, func(run Run) bool {
				return len(run.Entries) > 0 && run.GetLastIndex() > oldestIndexes[run.GroupID]
			}), nil
		case errors.Is(err, repository.ErrCorrupt):
			timeUnixMs, _, _ := SegmentName(name).parse()
			return timeUnixMs+clockTolerance.Milliseconds() > oldestTimeUnixMs, err
		default:
			return !errors.Is(err, fs.ErrNotExist), err
		}
	}
	writerIDs := slices.Sorted(maps.Keys(namesByWriter))
	errs := make([]error, len(writerIDs))
	var writers errgroup.Group
	writers.SetLimit(prunedWriterCount)
	for index, writerID := range writerIDs {
		writers.Go(func() error {
			errs[index] = archive.deleteFirstSegments(ctx, namesByWriter[writerID], checkSegment)
			return nil
		})
	}
	_ = writers.Wait()
	*damage = append(*damage, errs...)
	return ctx.Err()
}

// deleteFirstSegments deletes the names before the first one that is needed, and returns that one's error. It deletes as it
// goes, so that an interrupted call is not wasted. No binary search can replace the reads, because a needed segment of one group
// can precede an obsolete one of another.
func (archive Archive) deleteFirstSegments(ctx context.Context, names []string, checkSegment func(name string) (isNeeded bool, err error)) error {
	var deletion errgroup.Group
	var neededErr error
	for batch := range slices.Chunk(names, pruneBatchCount) {
		areNeeded, errs := make([]bool, len(batch)), make([]error, len(batch))
		var reads sync.WaitGroup
		for index, name := range batch {
			reads.Go(func() { areNeeded[index], errs[index] = checkSegment(name) })
		}
		// The previous batch is deleted meanwhile.
		if reads.Wait(); deletion.Wait() != nil {
			break
		}
		neededIndex := slices.Index(areNeeded, true)
		if neededIndex >= 0 {
			batch, neededErr = batch[:neededIndex], errs[neededIndex]
		}
		if deletion.Go(func() error { return archive.deleteObjects(ctx, archive.getSegments(), batch) }); neededIndex >= 0 {
			break
		}
	}
	return cmp.Or(deletion.Wait(), neededErr)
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
