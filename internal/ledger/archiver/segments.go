package archiver

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/replication"
)

const (
	// A segment ends with the entry that takes it to maxSegmentBytes.
	maxSegmentBytes = 16 << 20
	// markInterval separates two marks of a group. It is below the flush interval, so that a periodic write is never too early.
	markInterval = archive.FlushInterval * 9 / 10
	// writeTimeout bounds one call of an attempt, beside the time for its transfer.
	writeTimeout = 30 * time.Second
	// stopTimeout bounds the wait for attempts when the node stops.
	stopTimeout = time.Second
)

// countedRun is what a group's gate learns when a segment counts.
type countedRun struct {
	group                    *group
	previousIndex, lastIndex uint64
	stated                   archive.StatedShare
	billionths               uint64
}

// segmentLoop belongs to the goroutine of [Archiver.writeSegments].
type segmentLoop struct {
	*Archiver
	sequence    uint64
	runsByWrite map[*archive.Write][]countedRun
	// hasWritten has the groups of which any segment has had entries.
	hasWritten map[sharding.GroupID]bool
	// isBehind is set if the latest segment was full.
	isBehind bool
	attempts sync.WaitGroup
}

func (archiver *Archiver) writeSegments(ctx context.Context) {
	loop := &segmentLoop{Archiver: archiver, runsByWrite: map[*archive.Write][]countedRun{}, hasWritten: map[sharding.GroupID]bool{}}
	var settings *pomonav1.ArchiveSettings
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ctx.Err() == nil {
		current, placementChanged := archiver.placements.WatchPlacement()
		isChanged := current.Archive.GetVersion() != settings.GetVersion()
		if settings = current.Archive; isChanged {
			archiver.adoptSettings(settings)
		}
		loop.countWrites()
		isUrgent := loop.expireWaiters() || loop.isBehind
		wakeTime, isDue := loop.planWrite(isUrgent)
		if isDue || isChanged {
			loop.startWrite(ctx, settings)
			continue
		}
		timer.Reset(time.Until(wakeTime))
		select {
		case <-timer.C:
		case <-archiver.wakeups:
		case <-placementChanged:
		case <-ctx.Done():
		}
	}
	stopped := make(chan struct{})
	go func() {
		loop.attempts.Wait()
		close(stopped)
	}()
	sleep(context.Background(), stopTimeout, stopped)
}

// planWrite returns whether a write is due, and otherwise when to look again.
func (loop *segmentLoop) planWrite(isUrgent bool) (wakeTime time.Time, isDue bool) {
	loop.mutex.Lock()
	defer loop.mutex.Unlock()
	wakeTime = loop.writer.GetNextStartTime(isUrgent)
	isDue = !time.Now().Before(wakeTime)
	if decisionTime, found := loop.writer.GetNextDecisionTime(); found && decisionTime.Before(wakeTime) {
		wakeTime = decisionTime
	}
	return wakeTime, isDue
}

// countWrites releases the results that the counted writes cover, and publishes whether any location works.
func (loop *segmentLoop) countWrites() {
	loop.mutex.Lock()
	now := time.Now()
	counted, failed := loop.writer.TakeDecided(now)
	outage := loop.findOutageLocked(now)
	for _, location := range loop.locations {
		if failure := location.state.GetFailure(now); failure != nil && !location.hasLoggedFailure {
			loop.logger.Error("an archive location has failed", "location", location.Name, "error", failure)
			location.hasLoggedFailure = true
		} else if failure == nil && location.hasLoggedFailure {
			loop.logger.Info("an archive location works again", "location", location.Name)
			location.hasLoggedFailure = false
		}
	}
	if outage != nil && len(loop.locations) > 0 {
		loop.host.SetImpairment(max(int(loop.refusedBytes.Load()), 1))
	} else {
		loop.host.SetImpairment(0)
	}
	loop.mutex.Unlock()
	if outage == nil {
		loop.outage.Store(nil)
	} else {
		loop.outage.Store(&outage)
	}
	for _, write := range failed {
		// An earlier write may have counted too soon after a mark to get its own.
		for _, run := range loop.runsByWrite[write] {
			loop.proposeMark(run.group)
		}
		delete(loop.runsByWrite, write)
	}
	for _, write := range counted {
		if len(loop.runsByWrite[write]) > 0 {
			loop.segmentCount.Add(1)
		}
		for _, run := range loop.runsByWrite[write] {
			loop.updateGate(run.group, func() {
				run.group.gate.CountRun(run.previousIndex, run.lastIndex, run.stated)
				run.group.countedBillionths = run.billionths
			})
			loop.proposeMark(run.group)
		}
		delete(loop.runsByWrite, write)
	}
}

// proposeMark tells the other replicas how far the archive has come, unless they know or were told recently. A restore
// charges the share that a group's last entry was written with, so an idle group also gets a mark when the share changes.
func (archiver *Archiver) proposeMark(group *group) {
	mark, _ := archiver.lockGate(group)
	index, now := group.gate.GetRestorableIndex(), time.Now()
	hasOtherShare := index > 0 && group.countedBillionths != archiver.getSettings().GetMaxUnarchivedBillionths()
	isDue := group.isLeading && (index > mark.CoveredIndex || hasOtherShare) && now.Sub(group.markTime) >= markInterval
	if isDue {
		group.markTime = now
	}
	group.mutex.Unlock()
	if isDue {
		archiver.host.StartArchiveMark(uint32(group.id), index)
	}
}

// expireWaiters fails the results that cannot be archived in time, and reports whether any group is urgent.
func (loop *segmentLoop) expireWaiters() (isUrgent bool) {
	latestStartTime, outage := time.Now(), loop.outage.Load()
	if outage == nil {
		latestStartTime = latestStartTime.Add(-maxWaitDuration)
	}
	for _, id := range loop.listGroupIDs() {
		group := loop.groups[sharding.GroupID(id)]
		var expired []heldResult
		var needsSnapshot bool
		loop.updateGate(group, func() {
			if loop.isRequiredLocked(group) {
				expired = group.gate.TakeExpired(latestStartTime)
			}
			group.isUrgent = group.gate.IsUrgent()
			isUrgent, needsSnapshot = isUrgent || group.isUrgent, group.gate.NeedsSnapshot()
		})
		for _, held := range expired {
			switch {
			case outage != nil:
				held.fail(*outage)
			case loop.getSettings().GetVersion() == 0:
				held.fail(errors.New("the catalog's leader has not added its locations: see 'pomona status'"))
			case needsSnapshot:
				held.fail(fmt.Errorf("a snapshot of %s must be completed first", group.id))
			default:
				held.fail(fmt.Errorf("no write has counted for %v", maxWaitDuration))
			}
		}
	}
	return isUrgent
}

// startWrite writes a segment, or only checks the locations if no group has a new entry.
func (loop *segmentLoop) startWrite(ctx context.Context, settings *pomonav1.ArchiveSettings) {
	segment := archive.Segment{TimeUnixMs: time.Now().UnixMilli(), MaxUnarchivedBillionths: settings.GetMaxUnarchivedBillionths()}
	var runs []countedRun
	if loop.isBehind = false; len(settings.GetLocations()) > 0 {
		runs = loop.readRuns(ctx, &segment)
	}
	var sealed *archive.SealedSegment
	var sealErr error
	if len(runs) > 0 {
		loop.sequence++
		sealed = new(archive.SealedSegment)
		*sealed, sealErr = loop.epoch.SealSegment(archive.FormatSegmentName(segment.TimeUnixMs, loop.writerID, loop.sequence), segment)
	}
	loop.mutex.Lock()
	defer loop.mutex.Unlock()
	write := loop.writer.StartWrite(sealed != nil, time.Now())
	loop.runsByWrite[write] = runs
	sizeBytes := int(loop.refusedBytes.Load())
	if sealed != nil {
		sizeBytes = sealed.GetSize()
	} else if loop.outage.Load() == nil {
		sizeBytes = 0
	}
	timeout := writeTimeout + write.AllowTransfer(sizeBytes)
	for _, location := range loop.locations {
		if !write.HasTarget(&location.state) {
			continue
		}
		// A full or read-only location passes a check, so a node without entries would attract leaders that then fail.
		needsProbe := sealed == nil && location.state.HasFailed()
		// A location that is not known to be right gets no object, which could fill the disk under an absent mount.
		needsCheck := sealed == nil || location.state.HasFailed() || !location.hasCheckedKey.Load()
		loop.attempts.Go(func() {
			err := sealErr
			if err == nil {
				err = loop.attemptWrite(ctx, location, sealed, needsCheck, timeout)
			}
			if err == nil && needsProbe {
				err = location.calls.RunCall(ctx, location.Name, timeout, func(ctx context.Context) error {
					return location.ProbeWrite(ctx, loop.configuration.Ledger.NodeID, sizeBytes)
				})
			}
			loop.mutex.Lock()
			loop.writer.FinishAttempt(write, &location.state, err, time.Now())
			loop.mutex.Unlock()
			notify(loop.wakeups)
		})
	}
}

// attemptWrite checks the location in a call of its own, so that a probe that never returns holds no segment.
func (archiver *Archiver) attemptWrite(ctx context.Context, location *location, sealed *archive.SealedSegment, needsCheck bool, timeout time.Duration) error {
	if needsCheck || archiver.checkAlias(location) != nil {
		if err := location.calls.RunCall(ctx, location.Name, writeTimeout, func(ctx context.Context) error {
			return archiver.checkLocation(ctx, location, location.Location)
		}); err != nil || sealed == nil {
			return err
		}
	}
	return location.calls.RunCall(ctx, location.Name, timeout, func(ctx context.Context) error {
		err := location.WriteSegment(ctx, archiver.epoch.Epoch, location.id, *sealed)
		if err != nil && ctx.Err() == nil {
			archiver.refusedBytes.Store(int64(sealed.GetSize()))
		}
		return archiver.stopIfFenced(err)
	})
}

// pendingRun is a run whose entries have not been read.
type pendingRun struct {
	group        *group
	run          archive.Run
	stated       archive.StatedShare
	isLeading    bool
	awaitedIndex uint64
	// read is valid only if hasEntries is set.
	hasEntries bool
	read       replication.LogRead
}

// readRuns adds the new entries of every group to segment, and returns the runs that have any.
func (loop *segmentLoop) readRuns(ctx context.Context, segment *archive.Segment) (runs []countedRun) {
	remainingBytes, groupIDs := maxSegmentBytes, loop.listGroupIDs()
	pendingRuns := make([]pendingRun, len(groupIDs))
	// A random first group keeps a full segment from always leaving out the same ones.
	for offset, first := 0, rand.IntN(len(groupIDs)); offset < len(groupIDs); offset++ {
		group := loop.groups[sharding.GroupID(groupIDs[(first+offset)%len(groupIDs)])]
		pendingRuns[offset] = loop.startRun(ctx, group, segment.MaxUnarchivedBillionths)
	}
	for _, pending := range pendingRuns {
		group, run := pending.group, loop.finishRun(ctx, pending, &remainingBytes)
		if len(run.Entries) > 0 {
			counted := countedRun{group, run.PreviousIndex, run.GetLastIndex(), pending.stated, segment.MaxUnarchivedBillionths}
			runs, loop.hasWritten[group.id] = append(runs, counted), true
		} else {
			loop.proposeMark(group)
		}
		if loop.hasWritten[group.id] {
			segment.Runs = append(segment.Runs, run)
		}
	}
	loop.isBehind = remainingBytes <= 0
	return runs
}

// startRun starts the read of a group's new entries, if this node leads the group or has results that await them.
func (loop *segmentLoop) startRun(ctx context.Context, group *group, billionths uint64) pendingRun {
	appliedIndex := loop.host.GetAppliedIndex(uint32(group.id))
	loop.lockGate(group)
	stated := group.gate.StartRun(billionths)
	run := archive.Run{GroupID: uint32(group.id), RestorableIndex: group.gate.GetRestorableIndex(), PreviousIndex: group.gate.GetWrittenIndex()}
	pending := pendingRun{group: group, run: run, stated: stated, isLeading: group.isLeading, awaitedIndex: group.gate.GetAwaitedIndex()}
	group.mutex.Unlock()
	if pending.awaitedIndex > run.PreviousIndex || pending.isLeading && appliedIndex > run.PreviousIndex {
		pending.hasEntries, pending.read = true, loop.host.StartLogRead(ctx, run.GroupID, run.PreviousIndex)
	}
	return pending
}

// finishRun reads all new entries of a group that this node leads. A former leader reads only those that its results await.
func (loop *segmentLoop) finishRun(ctx context.Context, pending pendingRun, remainingBytes *int) archive.Run {
	group, run := pending.group, pending.run
	if !pending.hasEntries || *remainingBytes <= 0 {
		return run
	}
	isDecisionGroup := group.id.GetKind() == pomonav1.GroupKind_GROUP_KIND_DECISION
	// After an error the replica has stopped, and the entries that were read are committed all the same.
	appliedIndex, isDropped, _ := pending.read.VisitEntries(ctx, func(commands [][]byte) bool {
		archived := make([][]byte, len(commands))
		for index, command := range commands {
			if archived[index] = command; isDecisionGroup {
				archived[index], _ = decision.OmitLargeValues(command)
			}
			*remainingBytes -= len(archived[index])
		}
		run.Entries = append(run.Entries, archived)
		return *remainingBytes > 0 && (pending.isLeading || run.GetLastIndex() < pending.awaitedIndex)
	})
	if isDropped {
		run.Entries = nil
		loop.updateGate(group, func() { group.gate.SkipEntries(appliedIndex) })
		notify(group.snapshotWakeups)
	}
	return run
}
