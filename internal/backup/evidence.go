package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup/replay"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/ledger"
	"github.com/pomona-consortium/pomona/internal/ledger/keyspaceexport"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// An older copy of the archive is consistent, and so is a location that the ledger has replaced. Only what is outside them
// shows that they lack the newest log: the settings that a node has, the marks of a disk or a backup, or the time.

const (
	// maxUnconfirmedAge exceeds the default time between two snapshots, which an idle ledger takes too.
	maxUnconfirmedAge = 15 * time.Minute
	// lossTimeTolerance covers the clocks' offset and the precision of the operator's statement.
	lossTimeTolerance = time.Minute
)

// knownPlacement is a placement from outside the archive's records.
type knownPlacement struct {
	*statev1.Placement
	epoch string
	// source names it in an error.
	source string
	// archivedIndexes has the marks of a data directory, by group ID.
	archivedIndexes map[uint32]uint64
}

func (known knownPlacement) hasMark() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(known.archivedIndexes)), func(index uint64) bool { return index > 0 })
}

// findKnownPlacements returns that of the configured node's data directory, and those of the running nodes of the view's epoch.
// configuration may be nil, or of any role. The archive's log must be read afterwards, because a running ledger's marks rise.
func findKnownPlacements(ctx context.Context, configuration *config.Config, view *epochView) (known []knownPlacement) {
	if configuration == nil || configuration.Ledger == nil {
		return nil
	}
	nodes := ledger.ListKnownNodes(configuration)
	for index, fetched := range (keyspaceexport.Client{Dialer: configuration.NewDialer(), RestoreID: view.Epoch}).FetchPlacements(ctx, nodes) {
		// A running ledger is about to write the record of a pending change.
		if change := fetched.GetArchive().GetChange(); fetched.GetLedgerId() != 0 && (change == nil || change.Error != "") {
			known = append(known, knownPlacement{Placement: fetched, epoch: view.Epoch, source: fmt.Sprintf("the running node %d", nodes[index].Id)})
		}
	}
	cached, restoreID := ledger.ReadKnownPlacement(configuration)
	stored := knownPlacement{Placement: cached, epoch: restoreID, source: "data_directory " + configuration.Server.DataDirectory}
	if restoreID >= view.Epoch {
		var err error
		if stored.archivedIndexes, err = ledger.ReadArchivedIndexes(configuration); err != nil {
			slog.Warn("the archive is compared only with the readable part of data_directory", "error", err)
		}
	}
	if cached.GetLedgerId() == 0 {
		if !stored.hasMark() {
			return known
		}
		// The placement cache is missing or damaged. Assuming the archive's ledger can only cause a refusal.
		stored.Placement = &statev1.Placement{LedgerId: view.record.LedgerId}
	}
	return append([]knownPlacement{stored}, known...)
}

// findServedEpoch returns the latest epoch that can have served, compared with what the nodes of configuration know.
func (origin *Origin) findServedEpoch(ctx context.Context, configuration *config.Config) (*epochView, error) {
	view, err := origin.findEpoch(ctx, (*epochView).selectServed)
	if err != nil {
		return nil, err
	}
	if origin.knownPlacements = findKnownPlacements(ctx, configuration, view); len(origin.knownPlacements) == 0 {
		return view, nil
	}
	// The ledger may have changed its locations since the first view.
	return origin.findEpoch(ctx, (*epochView).selectServed)
}

// comparePlacement adds to the view's failures each location of known that its older record does not lead to.
func (view *epochView) comparePlacement(known knownPlacement) {
	settings, recorded := known.GetArchive(), view.record.GetSettings()
	switch {
	case known.GetLedgerId() != view.record.LedgerId || settings.GetVersion() == 0 && !known.hasMark() || known.epoch < view.Epoch:
		return
	case known.epoch > view.Epoch:
		view.missing = append(view.missing, fmt.Errorf("%s belongs to the later restore %s, of which the archive has nothing", known.source, known.epoch))
		return
	case settings.GetVersion() <= recorded.GetVersion():
		return
	}
	for _, listed := range settings.Locations {
		// The record of a backup or of a restore has no IDs.
		if !slices.ContainsFunc(recorded.GetLocations(), func(other *pomonav1.ArchiveLocation) bool {
			return other.Name == listed.Name && (other.Id == listed.Id || other.Id == 0)
		}) {
			view.failures[listed.Name] = fmt.Errorf("archive location %s: %s has it in version %d of the archive's settings, but the "+
				"locations that were read end at version %d, and lack the later log. Put it in ledger.archive.locations, or pass it as --repository",
				listed.Name, known.source, settings.Version, recorded.GetVersion())
		}
	}
}

// compareMarks returns an error for each disk or backup with a mark past the archive's end. A mark states that the archive
// has had those entries. The end of a log would prove nothing, because its last entries may not have been acknowledged.
func (origin *Origin) compareMarks(view *epochView, coverage replay.Coverage) (errs []error) {
	compare := func(source string, ledgerID uint64, epoch string, archivedIndexes map[uint32]uint64) {
		if ledgerID != view.record.LedgerId || epoch != view.Epoch || len(view.Locations) == 0 {
			return
		}
		for _, id := range slices.Sorted(maps.Keys(coverage.ArchiveEndIndexes)) {
			if archivedIndex, endIndex := archivedIndexes[uint32(id)], coverage.ArchiveEndIndexes[id]; archivedIndex > endIndex {
				errs = append(errs, fmt.Errorf("%s shows that the log of %s was archived up to index %d, but the locations that were read "+
					"end at index %d. They are older copies, or have lost their newest log", source, id, archivedIndex, endIndex))
				return
			}
		}
	}
	for _, known := range origin.knownPlacements {
		compare(known.source, known.GetLedgerId(), known.epoch, known.archivedIndexes)
	}
	// Marks only rise, so the newest backup has the highest.
	if len(origin.backups) > 0 {
		reference := origin.backups[0].Archive
		compare("backup "+origin.backups[0].Id, reference.LedgerId, reference.Epoch, reference.ArchivedIndexes)
	}
	return errs
}

func getLatestEndTime(coverage replay.Coverage) time.Time {
	return time.UnixMilli(slices.Max(slices.Collect(maps.Values(coverage.EndTimesUnixMs)))).UTC()
}

// errUnconfirmedEnd is in the result of checkEndTime that only the time of the loss can settle.
var errUnconfirmedEnd = errors.New("nothing confirms that the ledger did no more")

// checkEndTime returns nil if the archive reaches lossTime or, if that is zero, is as recent at startTime as a running ledger's.
func checkEndTime(coverage replay.Coverage, configuration *config.Config, lossTime, startTime time.Time) error {
	endTime, maxAge := getLatestEndTime(coverage), maxUnconfirmedAge
	if configuration != nil && configuration.Ledger != nil && configuration.Ledger.Archive != nil {
		maxAge = max(maxAge, configuration.Ledger.Archive.GetSnapshotInterval()*3/2)
	}
	switch {
	case lossTime.IsZero() && startTime.Sub(endTime) <= maxAge:
		return nil
	case lossTime.IsZero():
		return fmt.Errorf("the archive ends at %s, %v ago, and %w. A location may be an older copy, or one that was replaced. "+
			"Take the time of the loss from monitoring or the nodes' logs, and pass it as --lost-at",
			endTime.Format(time.RFC3339), startTime.Sub(endTime).Round(time.Second), errUnconfirmedEnd)
	case lossTime.Sub(endTime) > lossTimeTolerance:
		return fmt.Errorf("the archive ends at %s, %v before --lost-at. Unless the ledger was idle in that time, every location lacks the newest log",
			endTime.Format(time.RFC3339), lossTime.Sub(endTime).Round(time.Second))
	}
	return nil
}

// checkSkippedBackups refuses to restore any group to a state before a backup that the operator takes for intact, because
// the operator's bound starts at that backup.
func (origin *Origin) checkSkippedBackups(view *epochView, coverage replay.Coverage, options Options) error {
	// The ID of an index that cannot be read still has its time. An earlier one may only have another key.
	earliestID := repository.NewID(time.UnixMilli(slices.Min(slices.Collect(maps.Values(coverage.EndTimesUnixMs))) + 1))
	errsByID := maps.Clone(origin.damagedBackups)
	maps.DeleteFunc(errsByID, func(id string, _ error) bool { return id < earliestID })
	for _, index := range origin.backups {
		for groupID, logIndex := range index.Archive.LogIndexes {
			if index.Archive.Epoch == view.Epoch && coverage.EndIndexes[sharding.GroupID(groupID)] < logIndex {
				errsByID[index.Id] = errors.Join(coverage.Damage...)
			}
		}
	}
	for _, id := range slices.Backward(slices.Sorted(maps.Keys(errsByID))) {
		if !slices.Contains(options.DamagedBackups, id) {
			return fmt.Errorf("backup %s is damaged or unreadable, and nothing else has all that it had: %w\nThe readable log of each group ends at:%s\n"+
				"Recover it, or pass --damaged-backup %s, and bound what the ledger did after those times", id, errsByID[id], formatEndTimes(coverage), id)
		}
	}
	return nil
}
