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
	passTime, isCompared := time.Now(), map[*location]bool{}
	for pause := archive.FlushInterval; sleep(ctx, pause, nil); {
		catalog.mutex.Lock()
		leadsCatalog, startTime := catalog.isLeading, time.Now()
		catalog.mutex.Unlock()
		isFullPass := leadsCatalog && startTime.Sub(passTime) >= passInterval
		locations, working, areAll := archiver.listWorkingLocations()
		if !leadsCatalog {
			clear(isCompared)
		}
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
		for index, location := range locations {
			archiver.mutex.Lock()
			// A new leader does not know what a location lacks, so it shows a lag until it has compared them.
			if leadsCatalog && !isCompared[location] {
				isCompared[location] = true
				location.state.RecordMiss(startTime)
			}
			isNeeded := location.state.StartBackfill()
			archiver.mutex.Unlock()
			var err error
			if isNeeded || isFullPass {
				err = archiver.backfillLocation(ctx, working, index, leadsCatalog)
			}
			archiver.mutex.Lock()
			// A location that does not work may have the only copy. A damaged object is reported, and cannot be copied.
			location.state.FinishBackfill(areAll && (err == nil || errors.Is(err, repository.ErrCorrupt)))
			if isNeeded || isFullPass || !leadsCatalog {
				location.maintenanceErr = errors.Join(errs[index], err)
			}
			archiver.mutex.Unlock()
		}
		pause = max(archive.FlushInterval, min(maintenancePauseFactor*time.Since(startTime), maxMaintenancePause))
	}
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

func (archiver *Archiver) backfillLocation(ctx context.Context, working archive.Archive, targetIndex int, copiesAll bool) error {
	target := working.Locations[targetIndex]
	switch working.Locations = slices.Delete(slices.Clone(working.Locations), targetIndex, targetIndex+1); {
	case len(working.Locations) == 0:
		return nil
	case copiesAll:
		return working.Backfill(ctx, target, archiver.listGroupIDs())
	}
	return working.BackfillSegments(ctx, target, archiver.writerID)
}
