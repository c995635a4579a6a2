package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/archive/history"
	"github.com/pomona-consortium/pomona/internal/backup/replay"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// Verification describes an archive from which every group can be restored.
type Verification struct {
	Locations []string `json:"locations"`
	// EndTime is when the latest entry was archived.
	EndTime      time.Time `json:"end_time"`
	PatientCount uint64    `json:"patient_count"`
	// PinnedVersionsAwaitingSnapshot has, by study, the pinned versions that a restore would lose. It is set only below cluster
	// version 5, because version 4 archives them with its next snapshot.
	PinnedVersionsAwaitingSnapshot map[string][]uint64 `json:"pinned_versions_awaiting_snapshot,omitempty"`
}

// VerifyArchive performs a restore without writing to any location, and checks each location's own copy of every object
// that the restore needs. The ledger may be running. The error names each missing or damaged object with its location.
// It comes with a result if a restore would still lose nothing. configuration may be nil, and lossTime is as in [Options].
func (origin *Origin) VerifyArchive(ctx context.Context, configuration *config.Config, lossTime time.Time) (*Verification, error) {
	view, err := origin.findServedEpoch(ctx, configuration)
	if err != nil {
		return nil, err
	}
	var verification *Verification
	err = view.repeatIfPruned(ctx, func() (err error) {
		verification, err = origin.verifyEpoch(ctx, view, configuration, lossTime)
		return err
	})
	return verification, err
}

func (origin *Origin) verifyEpoch(ctx context.Context, view *epochView, configuration *config.Config, lossTime time.Time) (*Verification, error) {
	// maxDamageCount bounds the error of a location that fails during the verification.
	const maxDamageCount = 1000
	startTime := time.Now()
	damage, err := view.FindDamage(ctx)
	if err != nil {
		return nil, err
	}
	if err := origin.checkNotRemoved(ctx, view); err != nil {
		damage = append(damage, err)
	}
	var verification *Verification
	err = runWithScratchSpace(ctx, func(ctx context.Context, load replay.LoadFunc) error {
		replayed, err := origin.replayEpoch(ctx, view, load)
		if err != nil {
			return err
		}
		result, err := replayed.Restore(ctx, replay.Plan{RestoreID: "verification", Secret: make([]byte, decision.SaltKeySize)})
		if err != nil {
			return err
		}
		coverage := replayed.GetCoverage()
		verification = &Verification{Locations: listLocationNames(view.Locations), EndTime: getLatestEndTime(coverage), PatientCount: result.PatientCount}
		damage = append(damage, coverage.Damage...)
		roots, err := readSealedRoots(result.Stores)
		loss, checkErr := roots.checkHistory(ctx, view.Archive, history.Check{ReadsAll: true, ReportDamage: func(err error) {
			if len(damage) < maxDamageCount {
				damage = append(damage, err)
			}
		}})
		endErr := checkEndTime(coverage, configuration, lossTime, startTime)
		var pinErr error
		if lost := result.LostPlacement; lost != nil && lost.ClusterVersion < clusterversion.Fifth {
			verification.PinnedVersionsAwaitingSnapshot = result.LostPinnedVersions
		} else {
			pinErr = checkPinnedVersions(ctx, view, result, !view.IsFenced && startTime.Sub(verification.EndTime) < lossTimeTolerance)
		}
		return errors.Join(slices.Concat(replayed.missing, coverage.LostModels, []error{endErr, pinErr, err, loss, checkErr})...)
	})
	damage = damage[:min(len(damage), maxDamageCount)]
	if err != nil {
		return nil, errors.Join(append(damage, err)...)
	}
	return verification, errors.Join(damage...)
}

// checkNotRemoved fails if the origin is a former location, which has only led to the current ones.
func (origin *Origin) checkNotRemoved(ctx context.Context, view *epochView) error {
	if origin.isListed(view.record, origin.location.Name) || !hasRun(view.record) {
		return nil
	}
	// It may be a current one under another path.
	for _, listed := range view.record.Settings.Locations {
		if err := origin.location.CheckWritable(ctx, view.Epoch, listed.Id); !errors.Is(err, archive.ErrNoMarker) {
			return nil
		}
	}
	return fmt.Errorf("archive location %s was removed, and is no longer written: change ledger.archive.locations to %q",
		origin.location.Name, listLocationNames(view.Locations))
}

// checkPinnedVersions names the pinned versions that result has lost, and that the archive still lacks. A running ledger
// writes a version's weights after its pin, so it waits for them if mayBeRunning is set.
func checkPinnedVersions(ctx context.Context, view *epochView, result *replay.Result, mayBeRunning bool) error {
	const maxAttemptCount, delay = 15, time.Second
	for attemptCount := 1; ; attemptCount++ {
		var losses []error
		for id, latestVersions := range result.LatestVersions {
			for _, study := range slices.Sorted(maps.Keys(result.LostPinnedVersions)) {
				if _, isOwner := latestVersions[study]; !isOwner {
					continue
				}
				stored, err := view.ReadPinnedModels(ctx, uint32(id))
				if err != nil {
					return err
				}
				for _, version := range result.LostPinnedVersions[study] {
					if !stored.HasVersion(study, version) {
						losses = append(losses, fmt.Errorf("no location has the pinned version %d of study %q", version, study))
					}
				}
			}
		}
		if len(losses) == 0 || !mayBeRunning || attemptCount == maxAttemptCount {
			return errors.Join(losses...)
		} else if err := transport.Sleep(ctx, delay); err != nil {
			return err
		}
	}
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
