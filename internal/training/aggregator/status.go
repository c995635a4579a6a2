package aggregator

import (
	"context"
	"sync"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// pollReturnTime bounds the time that a client adds to a refused poll's retry delay: its backoff, and a lookup of the holder.
const pollReturnTime = 1500 * time.Millisecond

// studyStatus is what a study's runner publishes to the clients' requests.
type studyStatus struct {
	state pomonav1.StudyState
	// attempt is nil between attempts.
	attempt *attempt
	// model is the version that the current round trains from, or nil until it is loaded.
	model *modelVersion
	// prefetchDeadline is the latest time at which a caller of AwaitModel learns of model.
	prefetchDeadline time.Time
	// isLeaseConfirmed is false while the study may have moved to another aggregator.
	isLeaseConfirmed bool
	hasRunnerStopped bool
}

// statusBroadcaster holds a study's status, wakes the clients that wait for it to change, and
// tells the runner whether any is waiting.
type statusBroadcaster struct {
	// waiterArrived has a value if waiterCount has risen since waitForClient last looked.
	waiterArrived chan struct{}

	mutex  sync.Mutex // guards the fields below
	status studyStatus
	// changed is closed and replaced when status changes.
	changed     chan struct{}
	waiterCount int
	// refusalTime is when a client's poll was last refused.
	refusalTime time.Time
}

func newStatusBroadcaster() *statusBroadcaster {
	return &statusBroadcaster{
		waiterArrived: make(chan struct{}, 1),
		status:        studyStatus{state: pomonav1.StudyState_STUDY_STATE_RUNNING, isLeaseConfirmed: true},
		changed:       make(chan struct{}),
	}
}

// getStatus returns the status, and a channel that is closed when it changes.
func (broadcaster *statusBroadcaster) getStatus() (studyStatus, <-chan struct{}) {
	broadcaster.mutex.Lock()
	defer broadcaster.mutex.Unlock()
	return broadcaster.status, broadcaster.changed
}

func (broadcaster *statusBroadcaster) updateStatus(update func(*studyStatus)) {
	broadcaster.mutex.Lock()
	defer broadcaster.mutex.Unlock()
	previous := broadcaster.status
	if update(&broadcaster.status); broadcaster.status != previous {
		close(broadcaster.changed)
		broadcaster.changed = make(chan struct{})
	}
}

func (broadcaster *statusBroadcaster) setLeaseConfirmed(isConfirmed bool) {
	broadcaster.updateStatus(func(status *studyStatus) { status.isLeaseConfirmed = isConfirmed })
}

// waitForChange counts the caller as a waiting client until changed is closed or ctx ends.
func (broadcaster *statusBroadcaster) waitForChange(ctx context.Context, changed <-chan struct{}) {
	broadcaster.addWaiters(1)
	defer broadcaster.addWaiters(-1)
	broadcaster.signalWaiter()
	select {
	case <-changed:
	case <-ctx.Done():
	}
}

// recordRefusedClient counts a client as waiting for pollReturnTime. Its next poll needs no memory if an attempt is open by then.
func (broadcaster *statusBroadcaster) recordRefusedClient() {
	broadcaster.mutex.Lock()
	defer broadcaster.mutex.Unlock()
	broadcaster.refusalTime = time.Now()
	broadcaster.signalWaiter()
}

func (broadcaster *statusBroadcaster) signalWaiter() {
	select {
	case broadcaster.waiterArrived <- struct{}{}:
	default:
	}
}

func (broadcaster *statusBroadcaster) addWaiters(delta int) (waiterCount int) {
	broadcaster.mutex.Lock()
	defer broadcaster.mutex.Unlock()
	broadcaster.waiterCount += delta
	return broadcaster.waiterCount
}

func (broadcaster *statusBroadcaster) hasClient() bool {
	broadcaster.mutex.Lock()
	defer broadcaster.mutex.Unlock()
	return broadcaster.waiterCount > 0 || time.Since(broadcaster.refusalTime) < pollReturnTime
}

// waitForClient returns once some client is in waitForChange, or has just been refused.
func (broadcaster *statusBroadcaster) waitForClient(ctx context.Context) error {
	for ctx.Err() == nil && !broadcaster.hasClient() {
		select {
		case <-broadcaster.waiterArrived:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
