package locationchange

import (
	"context"
	"errors"
	"fmt"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/identity"
)

// CompleteChange completes or cancels the pending change of current. It returns the cause of a cancellation. If ctx ends
// or the settings have changed meanwhile, the change stays pending.
func (protocol Protocol) CompleteChange(ctx context.Context, current *statev1.Placement) error {
	change := current.Archive.Change
	next := applyChange(current.Archive, change)
	failure := protocol.prepareLocations(ctx, current, next, change.AddedLocations, getRecordSettings(current.Archive))
	if failure == nil {
		return protocol.commitSuccessor(ctx, next)
	} else if ctx.Err() != nil {
		return failure
	}
	cancelled, err := protocol.UpdateSettings(ctx, func(next *pomonav1.ArchiveSettings) {
		if IsPending(next) && next.Change.Id == change.Id {
			next.Change.Error = formatError(failure)
		}
	})
	// Another leader may have completed the change, and its markers must then stay.
	if err == nil && cancelled.Change.GetId() == change.Id {
		protocol.deleteMarkers(ctx, change.AddedLocations)
	}
	return errors.Join(failure, err)
}

// AddFirstLocations commits next, with the locations of names, as the first settings of the epoch. No write counts before
// them, so they need no pending change. [Protocol.PublishRecord] supersedes the record of an attempt that fails.
func (protocol Protocol) AddFirstLocations(ctx context.Context, current *statev1.Placement, next *pomonav1.ArchiveSettings, names []string) error {
	next.Version, next.Locations = 1, newLocations(names...)
	if err := protocol.prepareLocations(ctx, current, next, next.Locations, next); err != nil {
		protocol.deleteMarkers(ctx, next.Locations)
		return err
	}
	return protocol.Ledger.CommitSettings(ctx, next)
}

// prepareLocations marks added, which end the locations of next, and writes a record with recorded to every location of
// next. It can be repeated.
func (protocol Protocol) prepareLocations(
	ctx context.Context, current *statev1.Placement, next *pomonav1.ArchiveSettings, added []*pomonav1.ArchiveLocation, recorded *pomonav1.ArchiveSettings,
) error {
	keptCount := len(next.Locations) - len(added)
	if err := protocol.checkLocations(ctx, next.Locations[:keptCount]...); err != nil {
		return err
	}
	for offset, listed := range added {
		if err := protocol.claimLocation(ctx, current, listed, next.Locations[:keptCount+offset]); err != nil {
			return err
		}
	}
	targets, err := protocol.openLocations(next.Locations...)
	if err != nil {
		return err
	}
	if err := targets.WriteRecord(ctx, protocol.Ledger.NewRecord(current.LedgerId, recorded)); err != nil {
		return err
	}
	// A restore that has fenced a location before this check may not have read the record.
	return protocol.checkLocations(ctx, next.Locations...)
}

// claimLocation writes the marker of added, unless that location belongs to another ledger or is one of others.
func (protocol Protocol) claimLocation(
	ctx context.Context, current *statev1.Placement, added *pomonav1.ArchiveLocation, others []*pomonav1.ArchiveLocation,
) error {
	target, err := protocol.openLocations(added)
	if err != nil {
		return err
	}
	if err := protocol.Ledger.CheckPath(ctx, added.Name); err != nil {
		return err
	}
	if err := checkOwner(ctx, current, target, added.Id, others); err != nil {
		return err
	}
	if err := target.WriteOwnedMarker(ctx, added.Id, current.LedgerId); err != nil {
		return err
	}
	// Of two ledgers that both write a marker and then list, at least one finds the other's.
	return checkOwner(ctx, current, target, added.Id, others)
}

// checkOwner refuses the only location of target if its objects would mix with another ledger's, or if it would count twice.
func checkOwner(ctx context.Context, current *statev1.Placement, target archive.Archive, locationID uint64, others []*pomonav1.ArchiveLocation) error {
	location := target.Locations[0]
	control, err := location.ReadControl(ctx, target.Key)
	var ledgerIDs []uint64
	for _, record := range control.Records {
		ledgerIDs = append(ledgerIDs, record.LedgerId)
	}
	if err == nil && len(ledgerIDs) == 0 {
		ledgerIDs, err = location.ListMarkerOwners(ctx, target.Key)
	}
	if errors.Is(err, repository.ErrCorrupt) {
		return fmt.Errorf("it has an archive with another key, expected an empty location: %w", err)
	} else if err != nil {
		return err
	}
	for _, ledgerID := range ledgerIDs {
		if ledgerID != current.LedgerId {
			return fmt.Errorf("archive location %s belongs to ledger %s, expected an empty location or one of ledger %s", location.Name,
				identity.LedgerID(ledgerID), identity.LedgerID(current.LedgerId))
		}
	}
	markers, err := location.CheckMarkers(ctx, target.Epoch, locationID)
	if err != nil && !errors.Is(err, archive.ErrNoMarker) {
		return err
	}
	for _, other := range others {
		if other.Removal == nil && slices.Contains(markers.LocationIDs, other.Id) {
			return fmt.Errorf("archive location %s is %s or a copy of it, expected an empty location", location.Name, other.Name)
		}
	}
	if current.Archive.GetVersion() > 0 {
		return nil
	}
	// No node writes a segment before the catalog has locations.
	hasSegments, err := target.HasSegments(ctx)
	if hasSegments {
		return fmt.Errorf("archive location %s has the log of other nodes that started from the same restore: prepare a new restore", location.Name)
	}
	return err
}

// deleteMarkers releases locations that the catalog will never list under these IDs. A marker that stays permits no write.
func (protocol Protocol) deleteMarkers(ctx context.Context, added []*pomonav1.ArchiveLocation) {
	for _, listed := range added {
		if location, err := protocol.Ledger.OpenLocation(listed.Name); err == nil {
			_ = location.DeleteMarker(ctx, protocol.Epoch.Epoch, listed.Id)
		}
	}
}

// ProbeLocations fails unless every location of settings accepts a write. It deletes what it has written.
func (protocol Protocol) ProbeLocations(ctx context.Context, settings *pomonav1.ArchiveSettings) error {
	if err := protocol.checkLocations(ctx, settings.Locations...); err != nil {
		return err
	}
	for _, listed := range settings.Locations {
		probe := newLocations(listed.Name)
		target, err := protocol.openLocations(probe...)
		if err == nil {
			err = target.WriteMarker(ctx, probe[0].Id)
		}
		if protocol.deleteMarkers(ctx, probe); err != nil {
			return err
		}
	}
	return nil
}
