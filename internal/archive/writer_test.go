package archive

import (
	"errors"
	"slices"
	"testing"
	"time"
)

var errTestFull = errors.New("no space left")

// writerFixture has two locations, and a clock that only the test moves.
type writerFixture struct {
	SegmentWriter
	t             *testing.T
	now           time.Time
	first, second *LocationState
}

func newWriterFixture(t *testing.T) *writerFixture {
	f := &writerFixture{t: t, now: time.Unix(1000, 0), first: &LocationState{Name: "first"}, second: &LocationState{Name: "second"}}
	f.Locations = []*LocationState{f.first, f.second}
	return f
}

// startWrite starts a segment after delay, which the locations in successes answer at once.
func (f *writerFixture) startWrite(delay time.Duration, successes ...*LocationState) *Write {
	f.now = f.now.Add(delay)
	write := f.StartWrite(true, f.now)
	for _, location := range successes {
		f.FinishAttempt(write, location, nil, f.now)
	}
	return write
}

func (f *writerFixture) checkCounted(delay time.Duration, expectedCount int) {
	f.t.Helper()
	f.now = f.now.Add(delay)
	if counted, _ := f.TakeDecided(f.now); len(counted) != expectedCount {
		f.t.Errorf("%d writes count, expected %d", len(counted), expectedCount)
	}
}

func TestHungLocationDelaysOneWriteAndIsAwaitedAgainAfterItsRecovery(t *testing.T) {
	f := newWriterFixture(t)
	hung := []*Write{f.startWrite(0, f.first)}
	missTime := f.now
	if decisionTime, _ := f.GetNextDecisionTime(); !decisionTime.Equal(f.now.Add(secondCopyTimeout)) {
		t.Errorf("the next decision is at %v, expected after secondCopyTimeout", decisionTime)
	}
	f.checkCounted(secondCopyTimeout-1, 0)
	f.checkCounted(1, 1)
	for range 10 {
		if write := f.startWrite(time.Second, f.first); write.HasTarget(f.second) {
			hung = append(hung, write)
		}
		f.checkCounted(0, 1)
	}
	if len(hung) != maxPendingCount || f.second.GetFailure(f.now) == nil || f.GetFailure(f.now) != nil || f.second.GetLag(f.now) != f.now.Sub(missTime) {
		t.Errorf("%d writes hang, with failure %v and lag %v", len(hung), f.second.GetFailure(f.now), f.second.GetLag(f.now))
	}

	for _, write := range hung {
		f.FinishAttempt(write, f.second, nil, f.now)
	}
	f.startWrite(time.Second, f.first, f.second)
	f.checkCounted(0, 1)
	for _, isComplete := range []bool{false, true} {
		if !f.second.StartBackfill() || f.second.GetLag(f.now) == 0 {
			t.Error("the skipped writes need no backfill")
		}
		f.second.FinishBackfill(isComplete)
	}
	if lag := f.second.GetLag(f.now); lag != 0 {
		t.Errorf("lag is %v after the backfill, expected 0", lag)
	}
	f.startWrite(time.Second, f.first)
	f.checkCounted(0, 0)
}

func TestWriteCountsOnlyWithASuccess(t *testing.T) {
	f := newWriterFixture(t)
	write := f.startWrite(0)
	f.FinishAttempt(write, f.first, errTestFull, f.now)
	f.checkCounted(time.Minute, 0)
	if err := f.GetFailure(f.now); !errors.Is(err, errTestFull) {
		t.Errorf("failure is %v, expected one full and one stalled location", err)
	}
	// However slow the only working location is, its write counts.
	f.FinishAttempt(write, f.second, nil, f.now)
	f.checkCounted(0, 1)

	write = f.startWrite(time.Second)
	f.FinishAttempt(write, f.first, errTestFull, f.now)
	f.FinishAttempt(write, f.second, errTestFull, f.now)
	if _, failed := f.TakeDecided(f.now); len(failed) != 1 || f.GetNextStartTime(false) != f.now.Add(retryInterval) {
		t.Errorf("%d writes have failed, and the next starts at %v", len(failed), f.GetNextStartTime(false))
	}
}

func TestWaitingCallsShareOneWriteAndOvertakeAStuckOne(t *testing.T) {
	f := newWriterFixture(t)
	f.startWrite(0)
	if startTime := f.GetNextStartTime(true); startTime != f.now.Add(FlushInterval) {
		t.Errorf("the next write starts at %v while one is in progress", startTime)
	}
	f.startWrite(FlushInterval, f.first, f.second)
	f.checkCounted(0, 1)
	if f.GetNextStartTime(true) != f.now.Add(minWriteInterval) || f.GetNextStartTime(false) != f.now.Add(FlushInterval) {
		t.Errorf("the next write starts at %v, or %v if no call waits", f.GetNextStartTime(true), f.GetNextStartTime(false))
	}
	if err := f.GetFailure(f.now.Add(time.Minute)); err != nil {
		t.Errorf("failure is %v, although the locations have answered a later write", err)
	}
}

func TestLargeSegmentHasTimeForItsTransfer(t *testing.T) {
	f := newWriterFixture(t)
	write := f.startWrite(0)
	transferDuration := write.AllowTransfer(4_000_000)
	// This is its time at 10 Mbit/s, beside two other uploads of its size.
	if linkDuration := 3 * 3200 * time.Millisecond; f.GetNextStartTime(true).Sub(f.now) < linkDuration || f.GetFailure(f.now.Add(linkDuration)) != nil {
		t.Errorf("the write is overtaken at %v or has failed with %v, expected neither within %v",
			f.GetNextStartTime(true).Sub(f.now), f.GetFailure(f.now.Add(linkDuration)), linkDuration)
	}
	if f.GetFailure(f.now.Add(stallTimeout+transferDuration)) == nil {
		t.Error("no location has failed after the transfer's time")
	}
	f.FinishAttempt(write, f.first, nil, f.now)
	f.checkCounted(secondCopyTimeout, 1)
	if delay := f.GetNextStartTime(true).Sub(f.now); delay > 0 {
		t.Errorf("the next write waits %v for the slower location", delay)
	}
}

func TestBackfillNeedsAFailedLocationOnlyForItsOwnSegments(t *testing.T) {
	f := newWriterFixture(t)
	third := &LocationState{Name: "third"}
	f.Locations = append(f.Locations, third)
	countWrite := func(successes ...*LocationState) {
		write := f.startWrite(time.Second, successes...)
		for _, location := range f.Locations {
			if !slices.Contains(successes, location) {
				f.FinishAttempt(write, location, errTestFull, f.now)
			}
		}
		f.checkCounted(0, 1)
	}
	checkBackfill := func(expected bool, readable ...*LocationState) {
		t.Helper()
		f.second.StartBackfill()
		canBackfill := f.CanBackfill(f.second, readable)
		if f.second.FinishBackfill(canBackfill); canBackfill != expected {
			t.Errorf("CanBackfill is %v with %d readable locations, expected %v", canBackfill, len(readable), expected)
		}
	}
	countWrite(f.first, third)
	checkBackfill(false, f.second)
	checkBackfill(true, f.second, third)
	countWrite(f.first)
	checkBackfill(false, f.second, third)
	checkBackfill(true, f.second, f.first)
	// The first location's own segment precedes this miss.
	countWrite(third)
	checkBackfill(true, f.second, third)
	countWrite(f.first)
	f.Locations = f.Locations[1:]
	checkBackfill(true, f.second, third)
}

func TestWaitingCallDoesNotQueueBehindTheWriteOfASlowLocation(t *testing.T) {
	const writeDuration = 900 * time.Millisecond
	f := newWriterFixture(t)
	startWrite := func(delay time.Duration) *Write {
		write := f.startWrite(delay)
		f.FinishAttempt(write, f.first, errTestFull, f.now)
		return write
	}
	checkDelay := func(isUrgent bool, expected time.Duration) {
		t.Helper()
		if delay := f.GetNextStartTime(isUrgent).Sub(f.now); delay != expected {
			t.Errorf("the next write starts after %v with isUrgent %v, expected %v", delay, isUrgent, expected)
		}
	}
	f.FinishAttempt(startWrite(0), f.second, nil, f.now.Add(writeDuration))
	f.checkCounted(writeDuration, 1)

	writes := []*Write{startWrite(0)}
	checkDelay(false, FlushInterval)
	for range overlapCount - 1 {
		checkDelay(true, writeDuration/overlapCount)
		writes = append(writes, startWrite(writeDuration/overlapCount))
	}
	// The last pending write is kept for a location that hangs.
	checkDelay(true, FlushInterval)
	f.FinishAttempt(writes[0], f.second, nil, f.now.Add(writeDuration/overlapCount))
	f.checkCounted(writeDuration/overlapCount, 1)
	checkDelay(true, 0)

	// A location that is quick again gets one write at a time.
	f.FinishAttempt(startWrite(0), f.second, nil, f.now)
	f.checkCounted(0, 1)
	f.FinishAttempt(writes[1], f.second, errTestFull, f.now)
	f.checkCounted(0, 0)
	startWrite(0)
	checkDelay(true, FlushInterval)
}

func TestComparisonNeedsALocationThatOutlivedTheFailedOne(t *testing.T) {
	f := newWriterFixture(t)
	checkComparison := func(expected bool) {
		t.Helper()
		if canCompare := f.CanCompare([]*LocationState{f.second}); canCompare != expected || !f.CanCompare(f.Locations) {
			t.Errorf("CanCompare is %v without the first location, expected %v, and true with both", canCompare, expected)
		}
	}
	f.startWrite(0, f.second)
	checkComparison(false)
	f.startWrite(time.Second, f.first, f.second)
	checkComparison(true)
	f.FinishAttempt(f.startWrite(time.Second, f.first), f.second, errTestFull, f.now)
	f.startWrite(time.Second, f.first, f.second)
	checkComparison(false)
	f.startWrite(maxCatchUpDuration, f.second)
	checkComparison(false)
	f.startWrite(0, f.first, f.second)
	checkComparison(true)
}

func TestWriteThatPassesAsAProbeDoesNotStall(t *testing.T) {
	for _, sizeBytes := range []int{1, 4 << 20} {
		f := newWriterFixture(t)
		f.startWrite(0).AllowTransfer(sizeBytes)
		timeout := ComputeProbeTimeout(sizeBytes)
		if failure := f.GetFailure(f.now.Add(timeout + time.Second)); failure != nil || f.GetFailure(f.now.Add(timeout+stallTimeout)) == nil {
			t.Errorf("a write of %d bytes has the failure %v a second after %v, expected one only later", sizeBytes, failure, timeout)
		}
	}
}
