package archiver

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
)

const (
	// passesPerSnapshot is how often the catalog's leader prunes and compares the locations in one snapshot interval.
	passesPerSnapshot = 10
	// A pause of maintenancePauseFactor times the last pass, up to maxMaintenancePause, keeps a location that is always slow
	// from causing continuous listings.
	maintenancePauseFactor = 10
	maxMaintenancePause    = 10 * time.Second
	// sweepInterval separates two searches for temporary files, and exceeds the duration of any write.
	sweepInterval = 15 * time.Minute
)

// runMaintenance copies to each location the segments of this node that it has missed. The catalog's leader copies every
// object instead, also periodically, because a node that has restarted does not know what it missed. It also prunes.
func (archiver *Archiver) runMaintenance(ctx context.Context) {
	catalog, passInterval := archiver.groups[sharding.Catalog], archiver.configuration.Ledger.Archive.GetSnapshotInterval()/passesPerSnapshot
	passTime := time.Now()
	var compared []*location
	for pause := archive.FlushInterval; sleep(ctx, pause, nil); {
		catalog.mutex.Lock()
		leadsCatalog, startTime := catalog.isLeading, time.Now()
		catalog.mutex.Unlock()
		isFullPass := leadsCatalog && startTime.Sub(passTime) >= passInterval
		locations, working := archiver.listWorkingLocations()
		errs := make([]error, len(locations))
		if isFullPass {
			// Pruning comes first, so that the backfill copies nothing obsolete.
			var pruning sync.WaitGroup
			for index, location := range locations {
				pruning.Go(func() { errs[index] = archiver.maintainLocation(ctx, location, working.Locations[index]) })
			}
			pruning.Wait()
			passTime = time.Now()
		}
		archiver.mutex.Lock()
		// A new leader does not know what a location lacks, or what one that returns has alone. So each shows a lag until it is compared.
		hasNewSource := slices.ContainsFunc(locations, func(location *location) bool { return !slices.Contains(compared, location) })
		for _, location := range locations {
			if leadsCatalog && hasNewSource {
				location.awaitsComparison = true
				location.state.RecordMiss(startTime)
			}
		}
		if compared = nil; leadsCatalog {
			compared = locations
		}
		targets := archiver.locations
		archiver.mutex.Unlock()
		// A location that is filled for minutes must not keep the others from catching up meanwhile.
		firstBackfillsEnded, cancel := context.WithCancel(ctx)
		var firstBackfills, backfills sync.WaitGroup
		for _, target := range targets {
			var pruningErr error
			if index := slices.Index(locations, target); index >= 0 {
				pruningErr = errs[index]
			}
			firstBackfills.Add(1)
			backfills.Go(func() {
				backfillTime := time.Now()
				archiver.backfillLocation(ctx, target, leadsCatalog, isFullPass, pruningErr)
				for firstBackfills.Done(); sleep(firstBackfillsEnded, getMaintenancePause(backfillTime), nil); {
					backfillTime = time.Now()
					archiver.backfillLocation(ctx, target, leadsCatalog, false, nil)
				}
			})
		}
		firstBackfills.Wait()
		cancel()
		backfills.Wait()
		pause = getMaintenancePause(startTime)
	}
}

func getMaintenancePause(startTime time.Time) time.Duration {
	return max(archive.FlushInterval, min(maintenancePauseFactor*time.Since(startTime), maxMaintenancePause))
}

// maintainLocation prunes a location, and checks that a restore could read its records.
func (archiver *Archiver) maintainLocation(ctx context.Context, location *location, target archive.Location) error {
	current := archiver.placements.GetPlacement()
	if err := archiver.checkLocation(ctx, location, target); err != nil {
		return err
	}
	var err error
	// A repair could restore the marker that a removal deletes.
	if listed := archive.FindLocation(current.Archive, location.Name); listed.GetId() == location.id && listed.Removal == nil {
		err = errors.Join(archiver.epoch.RepairMarker(ctx, target, location.id), archiver.newProtocol().PublishRecord(ctx, current, listed, target))
	}
	if time.Since(location.sweepTime) >= sweepInterval {
		var sweepErr error
		location.temporaryNames, sweepErr = archiver.epoch.DeleteTemporaryFiles(ctx, target, archiver.listGroupIDs(), location.temporaryNames)
		location.sweepTime, err = time.Now(), errors.Join(err, sweepErr)
	}
	return errors.Join(err, archiver.epoch.PruneLocation(ctx, target, archiver.listGroupIDs()))
}

// backfillLocation copies to a working location from the others, if it has a recorded miss or isForced is set. The status then shows
// its error, and pruningErr.
func (archiver *Archiver) backfillLocation(ctx context.Context, location *location, copiesAll, isForced bool, pruningErr error) {
	locations, working := archiver.listWorkingLocations()
	targetIndex := slices.Index(locations, location)
	if targetIndex < 0 {
		return
	}
	target, startTime := working.Locations[targetIndex], time.Now()
	target.Store = pacedStore{target.Store.(guardedStore), &archiver.backfillPacer}
	working.Locations = slices.Delete(slices.Clone(working.Locations), targetIndex, targetIndex+1)
	archiver.mutex.Lock()
	isNeeded := location.state.StartBackfill() || isForced
	archiver.mutex.Unlock()
	var err error
	switch {
	case !isNeeded || len(working.Locations) == 0:
	case copiesAll:
		err = working.Backfill(ctx, target, archiver.listGroupIDs())
	default:
		err = working.BackfillSegments(ctx, target, archiver.writerID)
	}
	archiver.mutex.Lock()
	defer archiver.mutex.Unlock()
	var states []*archive.LocationState
	for _, other := range locations {
		states = append(states, &other.state)
	}
	// A damaged object is reported, and cannot be copied.
	hasFailed := err != nil && !errors.Is(err, repository.ErrCorrupt)
	location.awaitsComparison = location.awaitsComparison && copiesAll && (hasFailed || !archiver.writer.CanCompare(states))
	location.state.FinishBackfill(!hasFailed && !location.awaitsComparison && archiver.writer.CanBackfill(&location.state, states))
	if hasFailed {
		location.state.RecordMiss(startTime)
		// The location that has failed reports its own error, which is not the target's.
		if slices.ContainsFunc(states, func(state *archive.LocationState) bool { return state.GetFailure(time.Now()) != nil }) {
			return
		}
	}
	if isNeeded || !copiesAll {
		location.maintenanceErr = errors.Join(pruningErr, err)
	}
}
