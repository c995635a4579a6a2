package archiver

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// A change of the locations is written to all of them, old and new, before the catalog commits it. So a restore that starts
// from any location finds every other in which a write can count. A location loses its marker before it leaves the list, so
// that no write counts there afterwards, even on a node with an old list.

const (
	// DefaultUnarchivedBillionths is 0.1% of an allowance.
	DefaultUnarchivedBillionths = archive.BillionthsPerShare / 1000
	// MaxUnarchivedShare bounds max_unarchived_share, which each restore charges to every patient.
	MaxUnarchivedShare = 0.01
)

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
		if err = archiver.addLocations(ctx, current, next, archiver.configuration.Ledger.Archive.Locations); err == nil {
			err = archiver.writeRecord(ctx, current, next, nil)
		}
		if ctx.Err() != nil {
			return
		} else if setError(); err != nil {
			delay = failureDelay
			continue
		}
		// The next iteration repeats a change that was not committed.
		_ = archiver.commitSettings(ctx, next)
	}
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
	next, removed := proto.CloneOf(current.Archive), archive.FindLocation(current.Archive, request.RemovedLocation)
	if request.MaxUnarchivedShare != nil {
		next.MaxUnarchivedBillionths = uint64(math.Round(*request.MaxUnarchivedShare * archive.BillionthsPerShare))
	}
	if removed != nil {
		next.Locations = slices.DeleteFunc(next.Locations, func(listed *pomonav1.ArchiveLocation) bool { return listed.Name == removed.Name })
		next.RemovalVersion = next.Version + 1
	}
	var addedNames []string
	if request.AddedLocation != "" && archive.FindLocation(next, request.AddedLocation) == nil {
		addedNames = []string{request.AddedLocation}
	}
	if len(addedNames) == 0 && proto.Equal(next, current.Archive) {
		return &pomonav1.UpdateArchiveResponse{Settings: next}, nil
	}
	if err := config.ValidateArchiveLocations("the list of locations", append(listNames(next), addedNames...)); err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "%v", err)
	}
	if request.IsLost {
		removed = nil
	}
	if err = archiver.addLocations(ctx, current, next, addedNames); err == nil {
		err = archiver.writeRecord(ctx, current, next, removed)
	}
	if ctx.Err() != nil {
		return nil, apierror.New(apierror.Unavailable, "the archive's locations have not finished the change: %v", flattenError(err))
	} else if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "the settings are unchanged, because a change needs every location that is not lost: %v",
			flattenError(err))
	}
	return &pomonav1.UpdateArchiveResponse{Settings: next}, archiver.commitSettings(ctx, next)
}

func listNames(settings *pomonav1.ArchiveSettings) (names []string) {
	for _, listed := range settings.Locations {
		names = append(names, listed.Name)
	}
	return names
}

func (archiver *Archiver) fetchPlacement(ctx context.Context) (*statev1.Placement, error) {
	query := &statev1.CatalogQuery{Operation: &statev1.CatalogQuery_GetPlacement{GetPlacement: &statev1.GetPlacement{}}}
	result, err := archiver.Catalog.QueryCatalog(ctx, query)
	return result.GetPlacement(), errors.Join(err, archiver.placements.MergePlacement(result.GetPlacement()))
}

func (archiver *Archiver) commitSettings(ctx context.Context, next *pomonav1.ArchiveSettings) error {
	result, err := archiver.Catalog.ProposeToCatalog(ctx, &statev1.CatalogCommand{Operation: &statev1.CatalogCommand_UpdateArchive{UpdateArchive: next}})
	if err != nil {
		return err
	}
	return archiver.placements.MergePlacement(result.Placement)
}

// addLocations checks that each of names may hold this ledger, writes its marker, and appends it to next.
func (archiver *Archiver) addLocations(ctx context.Context, current *statev1.Placement, next *pomonav1.ArchiveSettings, names []string) error {
	added := &pomonav1.ArchiveSettings{}
	for _, name := range names {
		added.Locations = append(added.Locations, &pomonav1.ArchiveLocation{Name: name, Id: rand.Uint64()})
	}
	targets, err := archiver.openLocations(added.Locations)
	if err != nil {
		return err
	}
	for _, target := range targets.Locations {
		if err := archiver.checkOwner(ctx, current, next, target); err != nil {
			return err
		}
	}
	for index, target := range targets.Locations {
		if err := targets.SelectLocation(target).WriteMarker(ctx, added.Locations[index].Id); err != nil {
			return err
		}
	}
	next.Locations = append(next.Locations, added.Locations...)
	return nil
}

// checkOwner refuses a location whose objects would mix with this ledger's.
func (archiver *Archiver) checkOwner(ctx context.Context, current *statev1.Placement, next *pomonav1.ArchiveSettings, target archive.Location) error {
	control, err := target.ReadControl(ctx, archiver.epoch.Key)
	if errors.Is(err, repository.ErrCorrupt) {
		return fmt.Errorf("it has an archive with another key, expected an empty location: %w", err)
	} else if err != nil {
		return err
	}
	for _, record := range control.Records {
		if record.LedgerId != current.LedgerId {
			return fmt.Errorf("archive location %s belongs to ledger %s, expected an empty location or one of ledger %s", target.Name,
				identity.LedgerID(record.LedgerId), identity.LedgerID(current.LedgerId))
		}
	}
	if slices.Contains(control.FencedEpochs, archiver.epoch.Epoch) {
		return archiver.stopIfFenced(fmt.Errorf("archive location %s: %w", target.Name, archive.ErrFenced))
	}
	for _, listed := range next.Locations {
		if target.CheckWritable(ctx, archiver.epoch.Epoch, listed.Id) == nil {
			return fmt.Errorf("archive location %s is %s or a copy of it, expected an empty location", target.Name, listed.Name)
		}
	}
	if current.Archive.GetVersion() > 0 {
		return nil
	}
	// No node writes a segment before the catalog has locations.
	hasSegments, err := archiver.epoch.SelectLocation(target).HasSegments(ctx)
	if hasSegments {
		return fmt.Errorf("archive location %s has the log of other nodes that started from the same restore: prepare a new restore", target.Name)
	}
	return err
}

// openLocations returns the epoch in locations that need not be in the catalog.
func (archiver *Archiver) openLocations(listed []*pomonav1.ArchiveLocation) (archive.Archive, error) {
	opened := archiver.epoch
	for _, entry := range listed {
		location := archiver.openLocation(entry)
		if location.openErr != nil {
			return opened, location.openErr
		}
		opened.Locations = append(opened.Locations, archiver.guardLocation(location))
	}
	return opened, nil
}

func (archiver *Archiver) newRecord(ledgerID uint64, settings *pomonav1.ArchiveSettings) *statev1.ArchiveRecord {
	layout := archiver.configuration.Ledger
	return &statev1.ArchiveRecord{
		Epoch: archiver.epoch.Epoch, DeploymentId: archiver.configuration.Identity.GetManifest().DeploymentID.String(), LedgerId: ledgerID,
		ShardCount: uint32(layout.ShardCount), DecisionGroupCount: uint32(layout.DecisionGroupCount), Settings: settings,
	}
}

// writeRecord gives next its version, and writes it to its locations. removed, unless it is nil, is emptied into them first.
func (archiver *Archiver) writeRecord(
	ctx context.Context, current *statev1.Placement, next *pomonav1.ArchiveSettings, removed *pomonav1.ArchiveLocation,
) error {
	next.Version = current.Archive.GetVersion() + 1
	record := archiver.newRecord(current.LedgerId, next)
	targets, err := archiver.openLocations(next.Locations)
	if err != nil {
		return err
	}
	checkTargets := func() (err error) {
		for index, target := range targets.Locations {
			err = errors.Join(err, archiver.stopIfFenced(target.CheckWritable(ctx, archiver.epoch.Epoch, next.Locations[index].Id)))
		}
		return err
	}
	if err := checkTargets(); err != nil {
		return err
	}
	if removed != nil {
		if err := archiver.retireLocation(ctx, removed, targets, record); err != nil {
			return err
		}
	}
	if err := targets.WriteRecord(ctx, record); err != nil {
		return err
	}
	// A restore that has fenced a location before this check may not have read the record.
	return checkTargets()
}

// retireLocation copies all that removed has to targets, and ends its use. It can be repeated.
func (archiver *Archiver) retireLocation(ctx context.Context, removed *pomonav1.ArchiveLocation, targets archive.Archive, record *statev1.ArchiveRecord) error {
	source, err := archiver.openLocations([]*pomonav1.ArchiveLocation{removed})
	if err != nil {
		return err
	}
	// An absent mount has no record. The marker is no evidence, because an interrupted call deletes it.
	if control, err := source.Locations[0].ReadControl(ctx, source.Key); err != nil {
		return err
	} else if control.Records[source.Epoch] == nil {
		return fmt.Errorf("archive location %s: %w", removed.Name, archive.ErrNoMarker)
	}
	copyObjects := func(readsAll bool) error {
		for _, target := range targets.Locations {
			// The snapshots that follow the removal replace a damaged object.
			if err := source.Backfill(ctx, target, archiver.listGroupIDs()); err != nil && !errors.Is(err, repository.ErrCorrupt) {
				return err
			}
		}
		return archiver.copyHistory(ctx, source, targets, readsAll)
	}
	// The first pass is the long one, and the location still counts meanwhile.
	if err := copyObjects(true); err != nil {
		return err
	}
	if err := source.Locations[0].DeleteMarker(ctx, source.Epoch, removed.Id); err != nil {
		return err
	}
	if err := copyObjects(false); err != nil {
		return err
	}
	return source.WriteRecord(ctx, record)
}
