package storage

import (
	"slices"
	"sync"

	"github.com/pomona-consortium/pomona/internal/replication/valuestore"
)

// pinTracker delays the release of references until no reader can be using them.
//
// A reader pins before it looks up a reference. A release waits for the pins that
// exist at that time, but not for later ones, whose readers cannot find the
// reference any more. So overlapping readers never delay a release for good.
//
// A snapshot can stay open for hours, and cannot find a value that was written after it opened. So it holds no pin. Instead, it
// gets a reference of its own to each earlier value that is released.
type pinTracker struct {
	values *valuestore.Store

	mutex sync.Mutex // guards the fields below, and those of their elements
	// epochs is in order of creation. The first has a positive pinCount.
	epochs    []*pinEpoch
	snapshots []*snapshotReferences
}

// pinEpoch holds the pins that were taken between two releases, and the releases that followed them.
type pinEpoch struct {
	pinCount int
	released []valuestore.Reference
}

// snapshotReferences has the released values that an open snapshot may still read.
type snapshotReferences struct {
	// lastWriteEpoch is the value store's epoch when the snapshot was opened.
	lastWriteEpoch uint32
	retained       []valuestore.Reference
}

func (tracker *pinTracker) pin() *pinEpoch {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if count := len(tracker.epochs); count == 0 || len(tracker.epochs[count-1].released) > 0 {
		tracker.epochs = append(tracker.epochs, &pinEpoch{})
	}
	epoch := tracker.epochs[len(tracker.epochs)-1]
	epoch.pinCount++
	return epoch
}

func (tracker *pinTracker) unpin(epoch *pinEpoch) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	for epoch.pinCount--; len(tracker.epochs) > 0 && tracker.epochs[0].pinCount == 0; {
		tracker.releaseUnpinnedLocked(tracker.epochs[0].released)
		tracker.epochs = tracker.epochs[:copy(tracker.epochs, tracker.epochs[1:])]
	}
}

func (tracker *pinTracker) release(references ...valuestore.Reference) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if count := len(tracker.epochs); count > 0 {
		tracker.epochs[count-1].released = append(tracker.epochs[count-1].released, references...)
	} else {
		tracker.releaseUnpinnedLocked(references)
	}
}

func (tracker *pinTracker) releaseUnpinnedLocked(references []valuestore.Reference) {
	if len(references) == 0 {
		return
	}
	for _, snapshot := range tracker.snapshots {
		for _, reference := range references {
			if tracker.values.GetWriteEpoch(reference) <= snapshot.lastWriteEpoch {
				tracker.values.Retain(reference)
				snapshot.retained = append(snapshot.retained, reference)
			}
		}
	}
	tracker.values.Release(references...)
}

// openSnapshot returns the snapshot that open captures, and keeps its values until it is closed.
func (tracker *pinTracker) openSnapshot(open func() Snapshot) Snapshot {
	// The pin covers the time until the snapshot is listed. Its epoch ends after open, so it includes every value that open saw.
	defer tracker.unpin(tracker.pin())
	snapshot := open()
	references := &snapshotReferences{lastWriteEpoch: tracker.values.EndWriteEpoch()}
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.snapshots = append(tracker.snapshots, references)
	return closableReader{snapshot, func() {
		snapshot.Close()
		tracker.mutex.Lock()
		defer tracker.mutex.Unlock()
		tracker.snapshots = slices.DeleteFunc(tracker.snapshots, func(other *snapshotReferences) bool { return other == references })
		tracker.values.Release(references.retained...)
	}}
}
