package archiver

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/ledger/archiver/locationchange"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
)

const (
	// DefaultUnarchivedBillionths is 0.1% of an allowance.
	DefaultUnarchivedBillionths = archive.BillionthsPerShare / 1000
	// MaxUnarchivedShare bounds max_unarchived_share, which each restore charges to every patient.
	MaxUnarchivedShare = 0.01
	// hungRemovalDelay follows a removal whose storage call was abandoned, and may hold a thread. A repeated command ends it.
	hungRemovalDelay = time.Hour
)

func (archiver *Archiver) newProtocol() locationchange.Protocol {
	return locationchange.Protocol{Epoch: archiver.epoch, Ledger: changeLedger{archiver}, MinProgressInterval: time.Minute}
}

// UpdateArchive implements LedgerService.UpdateArchive.
func (archiver *Archiver) UpdateArchive(ctx context.Context, request *pomonav1.UpdateArchiveRequest) (*pomonav1.UpdateArchiveResponse, error) {
	if share := request.GetMaxUnarchivedShare(); !(share >= 0 && share <= MaxUnarchivedShare) {
		return nil, apierror.New(apierror.InvalidArgument, "max_unarchived_share is %v, expected 0 to %v", share, MaxUnarchivedShare)
	}
	current, err := archiver.fetchPlacement(ctx)
	if err != nil {
		return nil, err
	} else if current.GetArchive().GetVersion() == 0 {
		return nil, apierror.New(apierror.Unavailable, "the ledger has not added the locations of its configuration yet: see 'pomona status'")
	}
	protocol, changesLocations := archiver.newProtocol(), request.AddedLocation != "" || len(locationchange.ListRemovedNames(request)) > 0
	if changesLocations || request.MaxUnarchivedShare != nil {
		// The catalog's leader does this too, but a restore that follows the answer at once must find the outcome.
		defer archiver.publishRecords(ctx, map[uint64]uint64{})
	}
	if changesLocations {
		if err := protocol.RequestChange(ctx, request); err != nil {
			return nil, err
		}
	}
	settings, err := protocol.UpdateSettings(ctx, func(next *pomonav1.ArchiveSettings) {
		if request.MaxUnarchivedShare != nil {
			next.MaxUnarchivedBillionths = uint64(math.Round(*request.MaxUnarchivedShare * archive.BillionthsPerShare))
		}
	})
	return &pomonav1.UpdateArchiveResponse{Settings: settings}, err
}

// leadSettings is the work of the catalog's leader. No loop waits for another, because a removal can take days, and a
// lost location can hang.
func (archiver *Archiver) leadSettings(ctx context.Context) {
	archiver.addFirstLocations(ctx)
	protocol, versionsByID := archiver.newProtocol(), map[uint64]uint64{}
	var running sync.WaitGroup
	startLoop := func(interval time.Duration, step func(current *statev1.Placement)) {
		running.Go(func() {
			for ctx.Err() == nil {
				current, changed := archiver.placements.WatchPlacement()
				step(current)
				sleep(ctx, interval, changed)
			}
		})
	}
	startLoop(failureDelay, func(current *statev1.Placement) {
		if locationchange.IsPending(current.Archive) {
			archiver.reportFailure(ctx, "a change of the archive's locations has failed", protocol.CompleteChange(ctx, current))
		}
	})
	startLoop(failureDelay, func(current *statev1.Placement) {
		hasHung := false
		for _, listed := range current.Archive.GetLocations() {
			if listed.Removal == nil {
				continue
			}
			// The settings keep the first error, and the status shows it.
			err := archiver.stopIfFenced(protocol.CompleteRemoval(ctx, listed.Id))
			if hasHung = hasHung || errors.Is(err, context.DeadlineExceeded); listed.Removal.Error == "" {
				archiver.reportFailure(ctx, "the removal of an archive location has failed, and will be repeated", err)
			}
		}
		if latest, changed := archiver.placements.WatchPlacement(); hasHung && latest.Version == current.Version {
			sleep(ctx, hungRemovalDelay, changed)
		}
	})
	startLoop(failureDelay, func(*statev1.Placement) { archiver.publishRecords(ctx, versionsByID) })
	isWatched := map[uint64]bool{}
	startLoop(lostCheckInterval, func(current *statev1.Placement) {
		for _, former := range current.Archive.GetFormerLocations() {
			if former.Removal == nil && !isWatched[former.Id] {
				isWatched[former.Id] = true
				running.Go(func() { archiver.watchLostLocation(ctx, former) })
			}
		}
	})
	running.Wait()
}

func (archiver *Archiver) reportFailure(ctx context.Context, message string, err error) {
	if archiver.stopIfFenced(err) != nil && ctx.Err() == nil && apierror.GetReason(err) != apierror.Stale {
		archiver.logger.Warn(message, "error", flattenError(err))
	}
}

// publishRecords writes the record of the newest settings to each location that is not known to fail, unless versionsByID
// has that version for it. It updates versionsByID. The maintenance reports a location whose record cannot be written.
func (archiver *Archiver) publishRecords(ctx context.Context, versionsByID map[uint64]uint64) {
	current := archiver.placements.GetPlacement()
	listed := current.Archive.GetLocations()
	isPublished := make([]bool, len(listed))
	var running sync.WaitGroup
	for index, entry := range listed {
		if versionsByID[entry.Id] == current.Archive.Version {
			continue
		}
		archiver.mutex.Lock()
		// The segment writer may not have adopted an added location yet.
		target := archiver.openLocation(entry)
		if position := slices.IndexFunc(archiver.locations, func(other *location) bool { return other.id == entry.Id }); position >= 0 {
			target = archiver.locations[position]
		}
		hasFailed := target.openErr != nil || target.state.GetFailure(time.Now()) != nil
		if archiver.mutex.Unlock(); !hasFailed {
			running.Go(func() {
				isPublished[index] = archiver.stopIfFenced(archiver.newProtocol().PublishRecord(ctx, current, entry, archiver.guardLocation(target))) == nil
			})
		}
	}
	running.Wait()
	for index, entry := range listed {
		if isPublished[index] {
			versionsByID[entry.Id] = current.Archive.Version
		}
	}
}

// addFirstLocations is the work of the catalog's leader until the catalog has locations: it adds those of its configuration.
func (archiver *Archiver) addFirstLocations(ctx context.Context) {
	var err error
	setError := func() {
		archiver.mutex.Lock()
		defer archiver.mutex.Unlock()
		if err != nil && archiver.setupErr == nil {
			archiver.logger.Error("cannot add the archive's locations", "error", err)
		}
		archiver.setupErr = flattenError(err)
	}
	defer func() {
		err = nil
		setError()
	}()
	for delay := retryInterval; archiver.getSettings().GetVersion() == 0 && sleep(ctx, delay, nil); {
		current, fetchErr := archiver.fetchPlacement(ctx)
		if fetchErr != nil || current.GetArchive().GetVersion() > 0 || current.GetLedgerId() == 0 || current.ClusterVersion < clusterversion.Fourth {
			continue
		}
		next := &pomonav1.ArchiveSettings{MaxUnarchivedBillionths: DefaultUnarchivedBillionths, IsRequired: current.Archive.GetIsRequired()}
		next.AddedGroupCount = current.Archive.GetAddedGroupCount()
		if next.IsRequired {
			// The ledger is new or restored, and so has started with a share.
			next.MaxUnarchivedBillionths = current.Archive.MaxUnarchivedBillionths
		}
		err = archiver.stopIfFenced(archiver.newProtocol().AddFirstLocations(ctx, current, next, archiver.configuration.Ledger.Archive.Locations))
		// An error of the catalog is none of the locations. The next iteration repeats a change that was not committed.
		if ctx.Err() != nil || apierror.GetDetail(err) != nil {
			continue
		} else if setError(); err != nil {
			delay = failureDelay
		}
	}
}

func (archiver *Archiver) fetchPlacement(ctx context.Context) (*statev1.Placement, error) {
	query := &statev1.CatalogQuery{Operation: &statev1.CatalogQuery_GetPlacement{GetPlacement: &statev1.GetPlacement{}}}
	result, err := archiver.Catalog.QueryCatalog(ctx, query)
	return result.GetPlacement(), errors.Join(err, archiver.placements.MergePlacement(result.GetPlacement()))
}

// changeLedger implements [locationchange.Ledger].
type changeLedger struct{ archiver *Archiver }

func (ledger changeLedger) FetchPlacement(ctx context.Context) (*statev1.Placement, error) {
	return ledger.archiver.fetchPlacement(ctx)
}

func (ledger changeLedger) CommitSettings(ctx context.Context, next *pomonav1.ArchiveSettings) error {
	command := &statev1.CatalogCommand{Operation: &statev1.CatalogCommand_UpdateArchive{UpdateArchive: next}}
	result, err := ledger.archiver.Catalog.ProposeToCatalog(ctx, command)
	if err != nil {
		return err
	}
	return ledger.archiver.placements.MergePlacement(result.Placement)
}

func (ledger changeLedger) WaitForSettings(ctx context.Context, version uint64) {
	if current, changed := ledger.archiver.placements.WatchPlacement(); current.Archive.GetVersion() <= version {
		sleep(ctx, archive.FlushInterval/4, changed)
	}
}

func (ledger changeLedger) OpenLocation(name string) (archive.Location, error) {
	opened := ledger.archiver.openLocation(&pomonav1.ArchiveLocation{Name: name})
	return ledger.archiver.guardLocation(opened), opened.openErr
}

func (ledger changeLedger) CheckPath(ctx context.Context, name string) error {
	_, err := runGuarded(ctx, guardedStore{getFailure: func() error { return nil }}, func(context.Context) (any, error) {
		return nil, ledger.archiver.checkPath(name)
	})
	return err
}

func (ledger changeLedger) NewRecord(ledgerID uint64, settings *pomonav1.ArchiveSettings) *statev1.ArchiveRecord {
	configuration := ledger.archiver.configuration
	return &statev1.ArchiveRecord{
		Epoch: ledger.archiver.epoch.Epoch, DeploymentId: configuration.Identity.GetManifest().DeploymentID.String(), LedgerId: ledgerID,
		ShardCount: uint32(configuration.Ledger.ShardCount), DecisionGroupCount: uint32(configuration.Ledger.DecisionGroupCount), Settings: settings,
	}
}

func (ledger changeLedger) ListGroupIDs() []uint32 { return ledger.archiver.listGroupIDs() }

func (ledger changeLedger) ListHistoryRoots(ctx context.Context) (rootsByGroup [][]*statev1.HistoryObject, err error) {
	for index := range uint32(ledger.archiver.placements.GetLayout().DecisionGroupCount) {
		result, err := ledger.archiver.Decisions.QueryDecisions(ctx, sharding.MakeDecisionGroupID(index), newHistoryQuery())
		if err != nil {
			return nil, err
		}
		rootsByGroup = append(rootsByGroup, result.GetHistoryPage().GetSealed().GetRoots())
	}
	return rootsByGroup, nil
}
