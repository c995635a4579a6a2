package archiver

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
)

// historyCopies is what a decision group's leader knows of the locations that have its sealed history.
// Archiver.mutex guards it.
type historyCopies struct {
	startTime time.Time
	// missTimes has zero for a location that has the history, and the time of its failure for one that has failed since.
	missTimes map[*location]time.Time
}

// getMissTime returns since when location may lack a part of the history, or zero.
func (copies *historyCopies) getMissTime(location *location) time.Time {
	if missTime, isKnown := copies.missTimes[location]; isKnown {
		return missTime
	} else if location.openTime.After(copies.startTime) {
		return location.openTime
	}
	return copies.startTime
}

// getHistoryLagLocked returns the longest time for which location may have lacked the history of a group that this node leads.
func (archiver *Archiver) getHistoryLagLocked(location *location, now time.Time) (lag time.Duration) {
	for copies := range maps.Values(archiver.historyCopiesByGroup) {
		if missTime := copies.getMissTime(location); !missTime.IsZero() {
			lag = max(lag, now.Sub(missTime))
		}
	}
	return lag
}

// repeatCopy calls copyHistory periodically, at a wakeup, and while a working location may lack the history, until ctx ends.
func (archiver *Archiver) repeatCopy(ctx context.Context, id sharding.GroupID, wakeups <-chan struct{}, copyHistory func() error) {
	copies := &historyCopies{time.Now(), map[*location]time.Time{}}
	archiver.mutex.Lock()
	archiver.historyCopiesByGroup[id] = copies
	archiver.mutex.Unlock()
	defer func() {
		archiver.mutex.Lock()
		defer archiver.mutex.Unlock()
		maps.DeleteFunc(archiver.historyCopiesByGroup, func(_ sharding.GroupID, other *historyCopies) bool { return other == copies })
	}()
	interval, passTime := archiver.configuration.Ledger.Archive.GetSnapshotInterval()/passesPerSnapshot, time.Now()
	for pause := time.Duration(0); sleep(ctx, pause, nil); {
		working, _ := archiver.listWorkingLocations()
		startTime := time.Now()
		archiver.mutex.Lock()
		for location, missTime := range copies.missTimes {
			if missTime.IsZero() && !slices.Contains(working, location) {
				copies.missTimes[location] = startTime
			}
		}
		isDue := slices.ContainsFunc(working, func(location *location) bool { return !copies.getMissTime(location).IsZero() })
		archiver.mutex.Unlock()
		select {
		case <-wakeups:
			isDue = true
		default:
		}
		if pause = archive.FlushInterval; !isDue && startTime.Sub(passTime) < interval {
			continue
		}
		err := copyHistory()
		if passTime = time.Now(); err != nil {
			pause = getMaintenancePause(startTime)
			continue
		}
		archiver.mutex.Lock()
		for _, location := range working {
			copies.missTimes[location] = time.Time{}
		}
		archiver.mutex.Unlock()
	}
}
