package backup

import (
	"context"
	"errors"
	"time"

	"github.com/pomona-consortium/pomona/internal/archive/history"
	"github.com/pomona-consortium/pomona/internal/backup/replay"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
)

// Verification describes an archive from which every group can be restored.
type Verification struct {
	Locations []string `json:"locations"`
	// EndTime is when the latest entry was archived.
	EndTime      time.Time `json:"end_time"`
	PatientCount uint64    `json:"patient_count"`
}

// VerifyArchive performs a restore without writing to any location, and checks each location's own copy of every object
// that the restore needs. The ledger may be running. The error names each missing or damaged object with its location.
// It comes with a result if a restore would still lose nothing.
func (origin *Origin) VerifyArchive(ctx context.Context) (*Verification, error) {
	view, err := origin.findEpoch(ctx, (*epochView).selectServed)
	if err != nil {
		return nil, err
	}
	damage, err := view.FindDamage(ctx)
	if err != nil {
		return nil, err
	}
	var verification *Verification
	err = runWithScratchSpace(ctx, func(ctx context.Context, load replay.LoadFunc) error {
		ledger, coverage, err := origin.replayEpoch(ctx, view, load)
		if err != nil {
			return err
		}
		result, err := ledger.Restore(ctx, replay.Plan{RestoreID: "verification", Secret: make([]byte, decision.SaltKeySize)})
		if err != nil {
			return err
		}
		verification = &Verification{listLocationNames(view.Locations), getEndTime(coverage), result.PatientCount}
		roots, err := readSealedRoots(result.Stores)
		loss, checkErr := roots.checkHistory(ctx, view.Archive, history.Check{ReadsAll: true, ReportDamage: func(err error) { damage = append(damage, err) }})
		return errors.Join(append(append(view.listFailures(), coverage.Missing...), err, loss, checkErr)...)
	})
	if err != nil {
		return nil, errors.Join(append(damage, err)...)
	}
	return verification, errors.Join(damage...)
}

// Epoch describes the life of a ledger between two restores.
type Epoch struct {
	// RestoreID is empty for the first.
	RestoreID string `json:"restore_id"`
	// State is "prepared", "current" or "fenced".
	State     string   `json:"state"`
	Locations []string `json:"locations"`
	// LatestWriteTime is zero if the ledger has archived no log in the epoch.
	LatestWriteTime time.Time `json:"latest_write_time,omitzero"`
}

// ListEpochs returns the epochs of the archive, oldest first, or none if the origin is not one of its locations.
func (origin *Origin) ListEpochs(ctx context.Context) (epochs []Epoch, err error) {
	if !origin.IsArchiveLocation() {
		return []Epoch{}, nil
	}
	view, err := origin.findEpoch(ctx, (*epochView).selectNewest)
	if err != nil {
		return nil, err
	}
	for _, name := range view.listEpochs() {
		record, epoch, stored := view.records[name], Epoch{RestoreID: name, State: "prepared"}, view.Archive
		if view.isFenced[name] {
			epoch.State = "fenced"
		} else if hasRun(record) {
			epoch.State = "current"
		}
		for _, location := range record.GetSettings().GetLocations() {
			epoch.Locations = append(epoch.Locations, location.Name)
		}
		stored.Epoch = name
		if epoch.LatestWriteTime, err = stored.FindLatestWrite(ctx); err != nil {
			return nil, err
		}
		epochs = append(epochs, epoch)
	}
	return epochs, nil
}
