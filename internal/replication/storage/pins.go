package storage

import (
	"sync"

	"github.com/pomona-consortium/pomona/internal/replication/valuestore"
)

// pinTracker delays the release of references until no reader can be using them.
//
// A reader pins before it looks up a reference. A release waits for the pins that
// exist at that time, but not for later ones, whose readers cannot find the
// reference any more. So overlapping readers never delay a release for good.
type pinTracker struct {
	values *valuestore.Store

	mutex sync.Mutex // guards epochs and their fields
	// epochs is in order of creation. The first has a positive pinCount.
	epochs []*pinEpoch
}

// pinEpoch holds the pins that were taken between two releases, and the releases that followed them.
type pinEpoch struct {
	pinCount int
	released []valuestore.Reference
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
		if released := tracker.epochs[0].released; len(released) > 0 {
			tracker.values.Release(released...)
		}
		tracker.epochs = tracker.epochs[:copy(tracker.epochs, tracker.epochs[1:])]
	}
}

func (tracker *pinTracker) release(references ...valuestore.Reference) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if count := len(tracker.epochs); count > 0 {
		tracker.epochs[count-1].released = append(tracker.epochs[count-1].released, references...)
	} else {
		tracker.values.Release(references...)
	}
}
