package archiver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/replication"
)

const (
	// retryInterval separates two looks at a condition that no wakeup reports.
	retryInterval = 50 * time.Millisecond
	// failureDelay follows a failed step of the background work.
	failureDelay = time.Second
	// A group spends at most 1/snapshotPauseFactor of its time on periodic snapshots, however large it grows.
	snapshotPauseFactor = 20
)

var errNoLocation = errors.New("no archive location works")

// snapshotSchedule is one leader's knowledge of its group's snapshots.
type snapshotSchedule struct {
	hasListed bool
	// parent is the newest snapshot, or nil.
	parent  *statev1.ArchiveSnapshot
	dueTime time.Time
}

// takeSnapshots takes one when the gate needs it, after the removal of a location, once an upgraded group's calls wait,
// and periodically. An idle group takes them too, because that replaces its damaged objects.
func (archiver *Archiver) takeSnapshots(ctx context.Context, group *group) {
	var schedule snapshotSchedule
	for delay := time.Duration(0); sleep(ctx, delay, group.snapshotWakeups); {
		switch err := archiver.takeDueSnapshot(ctx, group, &schedule); {
		case errors.Is(err, errNoLocation) && archiver.outage.Load() == nil:
			delay = retryInterval
		case err != nil && ctx.Err() == nil && !errors.Is(err, errNoLocation):
			archiver.logger.Warn("a snapshot has failed, and will be repeated", "group", group.id, "error", flattenError(err))
			fallthrough
		default:
			delay = failureDelay
		}
	}
}

func (archiver *Archiver) takeDueSnapshot(ctx context.Context, group *group, schedule *snapshotSchedule) error {
	if !schedule.hasListed {
		if err := archiver.findParent(ctx, group, schedule); err != nil {
			return err
		}
	}
	isUrgent, precedesWaits := false, archiver.precedesWaits(group)
	archiver.updateGate(group, func() {
		group.recordSnapshot(schedule.parent)
		isUrgent = group.gate.NeedsSnapshot() || schedule.parent == nil || archiver.precedesRemovalLocked(group) ||
			group.snapshotPrecedesWaits && !precedesWaits
	})
	if !isUrgent {
		if time.Now().Before(schedule.dueTime) {
			return nil
		}
		select {
		case archiver.snapshotSlot <- struct{}{}:
			defer func() { <-archiver.snapshotSlot }()
		case <-group.snapshotWakeups:
			notify(group.snapshotWakeups)
			return nil
		case <-ctx.Done():
			return nil
		}
	}
	startTime := time.Now()
	snapshot, err := archiver.writeSnapshot(ctx, group, schedule.parent)
	if err != nil {
		return err
	}
	// The wait for the log is no work.
	workDuration := time.Since(startTime) - archive.FlushInterval
	pause := max(archiver.configuration.Ledger.Archive.GetSnapshotInterval(), snapshotPauseFactor*workDuration)
	schedule.parent, schedule.dueTime = snapshot, startTime.Add(pause)
	archiver.updateGate(group, func() {
		group.gate.RecordRestorable(snapshot.Index, 0)
		group.recordSnapshot(snapshot)
	})
	archiver.proposeMark(group)
	notify(group.snapshotWakeups)
	return nil
}

// findParent reads the group's newest snapshot, which a predecessor or a restore has written.
func (archiver *Archiver) findParent(ctx context.Context, group *group, schedule *snapshotSchedule) error {
	locations, working := archiver.listWorkingLocations()
	if len(locations) == 0 {
		return errNoLocation
	}
	namesByGroup, err := working.ListSnapshots(ctx)
	if err != nil {
		return err
	}
	if names := namesByGroup[uint32(group.id)]; len(names) > 0 {
		// A damaged or unreadable snapshot is replaced at once.
		if snapshot, err := working.ReadSnapshot(ctx, names[0]); err == nil {
			schedule.parent = snapshot
		} else if !repository.IsDamage(err) && !errors.Is(err, archive.ErrUnreadable) {
			return err
		}
	}
	if parent := schedule.parent; parent != nil {
		// The snapshot counts only if it has preceded every fence.
		if err := archiver.checkLocations(ctx, locations, working); err != nil {
			return err
		}
		interval := archiver.configuration.Ledger.Archive.GetSnapshotInterval()
		schedule.dueTime = time.Now().Add(interval - max(time.Since(time.UnixMilli(parent.TimeUnixMs)), 0))
		archiver.updateGate(group, func() {
			group.gate.RecordRestorable(parent.Index, 0)
			group.recordSnapshot(parent)
		})
	}
	schedule.hasListed = true
	return nil
}

// recordSnapshot notes the group's newest snapshot, which may be nil. The group must be locked.
func (group *group) recordSnapshot(snapshot *statev1.ArchiveSnapshot) {
	group.snapshotSettingsVersion, group.snapshotPrecedesWaits = snapshot.GetSettingsVersion(), snapshot.GetPrecedesWaits()
}

// precedesRemovalLocked reports whether the group's newest snapshot can be only in a location that was removed.
func (archiver *Archiver) precedesRemovalLocked(group *group) bool {
	return group.snapshotSettingsVersion < archiver.getSettings().GetRemovalVersion()
}

// precedesWaits reports whether a later leader of an upgraded group could answer without waiting. Any leader that has applied
// a mark waits, so a snapshot after the first mark has every call that has not.
func (archiver *Archiver) precedesWaits(group *group) bool {
	mark, _, _ := archiver.host.GetArchiveState(uint32(group.id))
	return mark.Index == 0 && !archiver.getSettings().GetIsRequired() && !archiver.isAdded(group.id)
}

// waitForLog waits until the segments have reached index, unless only a snapshot can. Segments continue after the newest
// snapshot, so one that was ahead of them would leave a hole in the log that follows its predecessor.
func (archiver *Archiver) waitForLog(ctx context.Context, group *group, index uint64) error {
	ctx, cancel := context.WithTimeout(ctx, maxWaitDuration)
	defer cancel()
	for {
		archiver.lockGate(group)
		isReached := group.gate.NeedsSnapshot() || group.gate.GetRestorableIndex() >= index
		if group.mutex.Unlock(); isReached {
			return nil
		} else if !sleep(ctx, retryInterval, nil) {
			return fmt.Errorf("the archived log has not reached index %d: %w", index, ctx.Err())
		}
	}
}

// writeSnapshot returns a snapshot that counts in at least one location.
func (archiver *Archiver) writeSnapshot(ctx context.Context, group *group, parent *statev1.ArchiveSnapshot) (*statev1.ArchiveSnapshot, error) {
	// A location without the first snapshot could restore nothing until its backfill, and would show no error.
	if parent == nil && archiver.awaitsFirstCheck() {
		return nil, errNoLocation
	}
	settings := archiver.getSettings()
	locations, working := archiver.listWorkingLocations()
	locations = slices.DeleteFunc(locations, func(location *location) bool {
		// The segment writer may not have adopted a removal yet.
		return archive.FindLocation(settings, location.Name).GetId() != location.id
	})
	if len(locations) == 0 || len(locations) != len(working.Locations) {
		return nil, errNoLocation
	}
	snapshot := &statev1.ArchiveSnapshot{
		Group: &statev1.GroupBackup{GroupId: uint32(group.id)}, TimeUnixMs: time.Now().UnixMilli(), SettingsVersion: settings.Version,
		PrecedesWaits: archiver.precedesWaits(group),
	}
	if group.id.GetKind() == pomonav1.GroupKind_GROUP_KIND_DECISION {
		// This precedes the export, so the snapshot has at least these versions.
		snapshot.CoveredVersions = map[string]uint64{}
		for _, latest := range archiver.listLatestModels(group.id) {
			snapshot.CoveredVersions[latest.Study] = latest.Version
		}
	}
	var completed []archive.Location
	err := archiver.host.RunExport(ctx, uint32(group.id), func(index uint64, scan func(func([]replication.Pair) error) error) (err error) {
		archiver.updateGate(group, func() {
			snapshot.Index, snapshot.MaxUnarchivedBillionths = index, max(settings.MaxUnarchivedBillionths, group.gate.GetBillionths())
		})
		if err := archiver.waitForLog(ctx, group, index); err != nil {
			return err
		}
		completed, err = working.WriteSnapshot(ctx, snapshot, parent, func(addPair repository.AddPairFunc) error {
			return scan(func(page []replication.Pair) error {
				for _, pair := range page {
					if err := addPair(&statev1.KeyValuePair{Key: pair.Key, Value: pair.Value}); err != nil {
						return err
					}
				}
				return nil
			})
		})
		return err
	})
	isCounted := false
	for index, location := range locations {
		if !slices.ContainsFunc(completed, func(other archive.Location) bool { return other.Name == location.Name }) {
			continue
		}
		checkErr := archiver.checkLocation(ctx, location, working.Locations[index])
		isCounted, err = isCounted || checkErr == nil, errors.Join(err, checkErr)
	}
	if !isCounted {
		return nil, err
	} else if err != nil {
		archiver.logger.Warn("a location lacks a snapshot until its backfill", "group", group.id, "error", flattenError(err))
	}
	return snapshot, nil
}
