package archive

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	// FlushInterval is the longest time between two writes while a location works.
	FlushInterval = time.Second
	// minWriteInterval bounds the objects that a node writes while calls wait.
	minWriteInterval = 10 * time.Millisecond
	// retryInterval follows the start of a write that every location has failed.
	retryInterval = 200 * time.Millisecond
	// secondCopyTimeout is how long a write that one location has waits for another.
	secondCopyTimeout = 200 * time.Millisecond
	// stallTimeout is how long a location may leave a write unanswered before it counts as failed.
	stallTimeout = 5 * time.Second
	// minBytesPerSecond, 2 Mbit/s, gives a segment the time that is added to each timeout of its write. So the copies that
	// overtake a large segment never take more of a link than that.
	minBytesPerSecond = 250_000
	// maxPendingCount bounds the unanswered writes, and so the memory and threads, of a location that hangs.
	maxPendingCount = 4
	// maxCatchUpDuration is how long after its failure a location may still lack the writes of other nodes.
	maxCatchUpDuration = 10 * time.Minute
	// If a write takes slowWriteDuration, up to overlapCount overlap while calls wait. One more can still overtake them.
	slowWriteDuration = 450 * time.Millisecond
	overlapCount      = maxPendingCount - 1
)

// SegmentWriter decides when a node writes a segment, to which locations, and when it counts. It is not safe for
// concurrent use.
//
// A write counts once two locations have it. With one, it counts when each other location has failed, is degraded, or has
// taken secondCopyTimeout longer and so becomes degraded. A degraded location still receives writes, and is awaited again
// once it answers in time. Safety never depends on the second copy: a restore fences and reads every location.
//
// A write that no location answers is overtaken by a later one with the same entries, and still counts if it succeeds.
// If even the fastest location is slow, that happens sooner, so that a call waits little longer than its own write.
type SegmentWriter struct {
	// Locations may be replaced between calls.
	Locations []*LocationState

	undecided     []*Write
	lastStartTime time.Time
	hasLastFailed bool
	// lastDuration is the time until the first copy of the latest segment that has counted, less that allowed for its transfer.
	lastDuration time.Duration
	// copySets has one element for each set of locations in which a segment has counted.
	copySets []copySet
}

// copySet has the start time of the newest segment that counted with copies in exactly these locations.
type copySet struct {
	locations []*LocationState
	startTime time.Time
}

// LocationState is what a [SegmentWriter] knows of a location.
type LocationState struct {
	Name string

	isDegraded bool
	// err is the result of the newest write that has ended, which started at answeredTime. One stuck write says nothing
	// about a location that has answered a later one.
	err          error
	answeredTime time.Time
	pending      []*Write
	// These are of the latest success, and of the latest attempt that has failed or stalled.
	successTime, failureTime time.Time
	// missTime is the start of the oldest write that the location lacks, and that no running backfill covers.
	// backfillMissTime is the same for those that it does cover.
	missTime, backfillMissTime time.Time
}

// Write is one segment, or only a check of the markers and the fence, on its way to several locations.
type Write struct {
	// Targets are the locations that must be attempted, and reported to [SegmentWriter.FinishAttempt].
	Targets []*LocationState

	hasSegment                  bool
	startTime, firstSuccessTime time.Time
	successes                   []*LocationState
	transferDuration            time.Duration
}

// AllowTransfer gives the write time for a segment of this size, and returns that time.
func (write *Write) AllowTransfer(sizeBytes int) time.Duration {
	write.transferDuration = computeTransferDuration(sizeBytes)
	return write.transferDuration
}

// GetNextStartTime returns when the next write is due. isUrgent says that a call waits.
func (writer *SegmentWriter) GetNextStartTime(isUrgent bool) time.Time {
	isAwaited := func(write *Write) bool { return write.startTime.Equal(writer.lastStartTime) }
	switch position := slices.IndexFunc(writer.undecided, isAwaited); {
	case position >= 0:
		interval := FlushInterval
		if isUrgent && writer.lastDuration >= slowWriteDuration && len(writer.undecided) < overlapCount {
			interval = min(interval, writer.lastDuration/overlapCount)
		}
		return writer.lastStartTime.Add(interval + writer.undecided[position].transferDuration)
	case !isUrgent && !writer.hasLastFailed:
		return writer.lastStartTime.Add(FlushInterval)
	case writer.hasLastFailed:
		return writer.lastStartTime.Add(retryInterval)
	}
	return writer.lastStartTime.Add(minWriteInterval)
}

// StartWrite begins a write.
func (writer *SegmentWriter) StartWrite(hasSegment bool, now time.Time) *Write {
	write := &Write{hasSegment: hasSegment, startTime: now}
	for _, location := range writer.Locations {
		if len(location.pending) < maxPendingCount {
			write.Targets, location.pending = append(write.Targets, location), append(location.pending, write)
		} else if hasSegment {
			location.RecordMiss(now)
		}
	}
	writer.undecided, writer.lastStartTime = append(writer.undecided, write), now
	return write
}

// FinishAttempt records the result of one of write's targets.
func (writer *SegmentWriter) FinishAttempt(write *Write, location *LocationState, err error, now time.Time) {
	location.pending = slices.DeleteFunc(location.pending, func(other *Write) bool { return other == write })
	if !write.startTime.Before(location.answeredTime) {
		location.err, location.answeredTime = err, write.startTime
	}
	if err != nil || now.Sub(write.startTime) >= stallTimeout+write.transferDuration {
		location.failureTime = now
	}
	if err != nil {
		if location.isDegraded = true; write.hasSegment {
			location.RecordMiss(write.startTime)
		}
		return
	}
	location.successTime = now
	if write.successes = append(write.successes, location); len(write.successes) == 1 {
		write.firstSuccessTime = now
	}
	location.isDegraded = now.Sub(write.firstSuccessTime) >= secondCopyTimeout
}

// TakeDecided removes and returns the writes that have counted, and those that never will.
func (writer *SegmentWriter) TakeDecided(now time.Time) (counted, failed []*Write) {
	writer.undecided = slices.DeleteFunc(writer.undecided, func(write *Write) bool {
		isPending, isAwaited := false, false
		for _, location := range write.Targets {
			if slices.Contains(location.pending, write) {
				isLate := len(write.successes) == 1 && now.Sub(write.firstSuccessTime) >= secondCopyTimeout
				location.isDegraded = location.isDegraded || isLate
				isPending, isAwaited = true, isAwaited || !location.isDegraded
			}
		}
		switch {
		case len(write.successes) >= 2, len(write.successes) == 1 && !isAwaited:
			counted, writer.hasLastFailed = append(counted, write), false
			if write.hasSegment {
				writer.lastDuration = write.firstSuccessTime.Sub(write.startTime) - write.transferDuration
				writer.recordCopies(write)
			}
		case len(write.successes) == 0 && !isPending:
			failed, writer.hasLastFailed = append(failed, write), true
		default:
			return false
		}
		return true
	})
	return counted, failed
}

func (writer *SegmentWriter) recordCopies(write *Write) {
	for index, set := range writer.copySets {
		if len(set.locations) == len(write.successes) && !slices.ContainsFunc(set.locations, func(location *LocationState) bool {
			return !slices.Contains(write.successes, location)
		}) {
			if write.startTime.After(set.startTime) {
				writer.copySets[index].startTime = write.startTime
			}
			return
		}
	}
	writer.copySets = append(writer.copySets, copySet{slices.Clone(write.successes), write.startTime})
}

// CanBackfill reports whether readable has a copy of each segment that has counted since the oldest write that the running
// backfill of target covers. A segment whose only locations were removed can never be copied, and is ignored.
func (writer *SegmentWriter) CanBackfill(target *LocationState, readable []*LocationState) bool {
	return !slices.ContainsFunc(writer.copySets, func(set copySet) bool {
		hasCopyIn := func(locations []*LocationState) bool {
			return slices.ContainsFunc(set.locations, func(location *LocationState) bool { return slices.Contains(locations, location) })
		}
		return !set.startTime.Before(target.backfillMissTime) && hasCopyIn(writer.Locations) && !hasCopyIn(readable)
	})
}

// CanCompare reports whether readable can be expected to have the other nodes' segments too. If it omits locations, one of its
// own must have worked for maxCatchUpDuration, or since this writer's start, when each of those was last seen to work.
func (writer *SegmentWriter) CanCompare(readable []*LocationState) bool {
	return slices.ContainsFunc(readable, func(source *LocationState) bool {
		return !slices.ContainsFunc(writer.Locations, func(other *LocationState) bool {
			return !slices.Contains(readable, other) && (other.successTime.IsZero() || other.successTime.Sub(source.failureTime) < maxCatchUpDuration)
		})
	})
}

// GetNextDecisionTime returns when [SegmentWriter.TakeDecided] must be called even if no attempt ends.
func (writer *SegmentWriter) GetNextDecisionTime() (decisionTime time.Time, found bool) {
	for _, write := range writer.undecided {
		if timeout := write.firstSuccessTime.Add(secondCopyTimeout); len(write.successes) > 0 && (!found || timeout.Before(decisionTime)) {
			decisionTime, found = timeout, true
		}
	}
	return decisionTime, found
}

// GetFailure returns each location's failure if all have one, and otherwise nil.
func (writer *SegmentWriter) GetFailure(now time.Time) error {
	var failures []error
	for _, location := range writer.Locations {
		failure := location.GetFailure(now)
		if failure == nil {
			return nil
		}
		failures = append(failures, failure)
	}
	return errors.Join(failures...)
}

// GetFailure returns nil if the location works.
func (location *LocationState) GetFailure(now time.Time) error {
	if location.err == nil && slices.ContainsFunc(location.pending, func(write *Write) bool {
		return write.startTime.After(location.answeredTime) && now.Sub(write.startTime) >= stallTimeout+write.transferDuration
	}) {
		return fmt.Errorf("archive location %s: a write has had no answer for more than %v", location.Name, stallTimeout)
	}
	return location.err
}

// IsDegraded reports whether the location's latest write has failed, or was late for the second copy.
func (location *LocationState) IsDegraded() bool { return location.isDegraded }

// HasFailed reports whether the newest write that has ended was a failure.
func (location *LocationState) HasFailed() bool { return location.err != nil }

// GetLag returns the age of the oldest segment that the location lacks, or zero.
func (location *LocationState) GetLag(now time.Time) (lag time.Duration) {
	for _, missTime := range []time.Time{location.missTime, location.backfillMissTime} {
		if !missTime.IsZero() {
			lag = max(lag, now.Sub(missTime))
		}
	}
	if position := slices.IndexFunc(location.pending, func(write *Write) bool { return write.hasSegment }); position >= 0 {
		lag = max(lag, now.Sub(location.pending[position].startTime))
	}
	return lag
}

// RecordMiss records that the location lacks an object that was written at writeTime.
func (location *LocationState) RecordMiss(writeTime time.Time) {
	if location.missTime.IsZero() || writeTime.Before(location.missTime) {
		location.missTime = writeTime
	}
}

// StartBackfill reports whether the location lacks an object. [LocationState.FinishBackfill] must follow in either case.
func (location *LocationState) StartBackfill() (isNeeded bool) {
	location.missTime, location.backfillMissTime = time.Time{}, location.missTime
	return !location.backfillMissTime.IsZero()
}

// FinishBackfill ends a backfill. isComplete says that it has copied all that the location lacked at its start.
func (location *LocationState) FinishBackfill(isComplete bool) {
	if !isComplete && !location.backfillMissTime.IsZero() {
		location.RecordMiss(location.backfillMissTime)
	}
	location.backfillMissTime = time.Time{}
}

// HasTarget reports whether location is among the write's targets.
func (write *Write) HasTarget(location *LocationState) bool {
	return slices.Contains(write.Targets, location)
}

func computeTransferDuration(sizeBytes int) time.Duration {
	return time.Duration(sizeBytes) * time.Second / minBytesPerSecond
}

// ComputeProbeTimeout returns the time within which a write of sizeBytes shows that a location is clearly not stalled.
func ComputeProbeTimeout(sizeBytes int) time.Duration {
	return stallTimeout/2 + computeTransferDuration(sizeBytes)
}
