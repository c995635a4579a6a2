package roundwire

import (
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
)

// A client declares in its join when it will send. These times count from then. journal/round-time.md has the argument.
const (
	// PostponeDelay is when a client whose upload is still unconfirmed postpones it.
	PostponeDelay = 200 * time.Millisecond
	// RelayGracePeriod is when a relay stops holding its sum for a silent client, and reports it as overdue.
	RelayGracePeriod = 500 * time.Millisecond
	// GracePeriod is when the aggregator stops waiting for one. It outlasts a pause of 1 s and a round trip.
	GracePeriod = 1250 * time.Millisecond

	// A timer fires checkCount times in a grace period. If it is late by half of that interval, the period starts again.
	checkCount = 5
)

// UploadTracker follows the clients whose vectors an aggregator or a relay still lacks in one attempt. A client is overdue
// once its due time has passed, unless it has postponed or an upload of it is in progress. It is safe for concurrent use.
type UploadTracker struct {
	uploadDeadline time.Time
	gracePeriod    time.Duration
	onOverdue      func(clientIndex uint32)
	settled        chan struct{}

	mutex          sync.Mutex // guards the fields below, and those of each trackedClient
	clientsByIndex map[uint32]*trackedClient
	overdueCount   int
}

type trackedClient struct {
	// timer is nil until the client has a dueTime, and fires at checkTime.
	timer                              *time.Timer
	dueTime, checkTime                 time.Time
	uploadCount                        int
	isPostponed, isOverdue, wasOverdue bool
}

// NewUploadTracker returns a tracker without clients. A client gets gracePeriod to repeat an upload that has failed.
// onOverdue may be nil, and may call the tracker.
func NewUploadTracker(uploadDeadline time.Time, gracePeriod time.Duration, onOverdue func(clientIndex uint32)) *UploadTracker {
	return &UploadTracker{
		uploadDeadline: uploadDeadline,
		gracePeriod:    gracePeriod,
		onOverdue:      onOverdue,
		settled:        make(chan struct{}, 1),
		clientsByIndex: map[uint32]*trackedClient{},
	}
}

// AddClient adds a client without a due time.
func (tracker *UploadTracker) AddClient(clientIndex uint32) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.clientsByIndex[clientIndex] = &trackedClient{}
}

// StartSendDelay follows each response to a client's join, whose sendDelay may be nil.
func (tracker *UploadTracker) StartSendDelay(clientIndex uint32, sendDelay *durationpb.Duration) {
	if sendDelay != nil {
		tracker.SetDueTime(clientIndex, time.Now().Add(sendDelay.AsDuration()).Add(tracker.gracePeriod))
	}
}

// SetDueTime gives a client a due time, or a later one.
func (tracker *UploadTracker) SetDueTime(clientIndex uint32, dueTime time.Time) {
	tracker.updateClient(clientIndex, func(client *trackedClient) { tracker.extendDueTime(clientIndex, client, dueTime) })
}

// PostponeClient keeps a client from being overdue. It returns false if onOverdue has certainly not been called for it.
func (tracker *UploadTracker) PostponeClient(clientIndex uint32) (mayBeReported bool) {
	mayBeReported = true
	tracker.updateClient(clientIndex, func(client *trackedClient) {
		client.isPostponed, client.isOverdue, mayBeReported = true, false, client.wasOverdue
	})
	return mayBeReported
}

// RemoveClient records that a client's vector has arrived.
func (tracker *UploadTracker) RemoveClient(clientIndex uint32) {
	tracker.updateClient(clientIndex, func(client *trackedClient) {
		if client.isOverdue = false; client.timer != nil {
			client.timer.Stop()
		}
		delete(tracker.clientsByIndex, clientIndex)
	})
}

// StartUpload keeps some clients from being overdue until finishUpload, and for gracePeriod after it.
func (tracker *UploadTracker) StartUpload(clientIndexes []uint32) (finishUpload func()) {
	for _, clientIndex := range clientIndexes {
		tracker.updateClient(clientIndex, func(client *trackedClient) { client.uploadCount, client.isOverdue = client.uploadCount+1, false })
	}
	return func() {
		for _, clientIndex := range clientIndexes {
			tracker.updateClient(clientIndex, func(client *trackedClient) {
				if client.uploadCount--; client.timer != nil {
					tracker.extendDueTime(clientIndex, client, time.Now().Add(tracker.gracePeriod))
				}
			})
		}
	}
}

// CountClients returns the number of clients that are still expected, and of those that are overdue.
func (tracker *UploadTracker) CountClients() (expectedCount, overdueCount int) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	return len(tracker.clientsByIndex) - tracker.overdueCount, tracker.overdueCount
}

// GetSettledChannel returns a channel that has a value if, since its last receive, there was a time when no client was expected.
func (tracker *UploadTracker) GetSettledChannel() <-chan struct{} { return tracker.settled }

// updateClient calls update with the mutex, unless the client's vector has arrived.
func (tracker *UploadTracker) updateClient(clientIndex uint32, update func(*trackedClient)) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	client := tracker.clientsByIndex[clientIndex]
	if client == nil {
		return
	}
	if client.isOverdue {
		tracker.overdueCount--
	}
	if update(client); client.isOverdue {
		tracker.overdueCount++
	}
	if tracker.overdueCount == len(tracker.clientsByIndex) {
		select {
		case tracker.settled <- struct{}{}:
		default:
		}
	}
}

// extendDueTime requires mutex. No timer outlasts uploadDeadline.
func (tracker *UploadTracker) extendDueTime(clientIndex uint32, client *trackedClient, dueTime time.Time) {
	if !dueTime.After(client.dueTime) {
		return
	}
	if client.dueTime, client.isOverdue = dueTime, false; dueTime.Before(tracker.uploadDeadline) {
		tracker.scheduleCheck(clientIndex, client)
	} else {
		client.isPostponed = true
	}
}

// scheduleCheck requires mutex.
func (tracker *UploadTracker) scheduleCheck(clientIndex uint32, client *trackedClient) {
	now := time.Now()
	timeLeft := client.dueTime.Sub(now)
	delay := min(timeLeft, max(timeLeft-tracker.gracePeriod, tracker.gracePeriod/checkCount))
	if client.checkTime = now.Add(delay); client.timer == nil {
		client.timer = time.AfterFunc(delay, func() { tracker.checkDueTime(clientIndex) })
	} else {
		client.timer.Reset(delay)
	}
}

func (tracker *UploadTracker) checkDueTime(clientIndex uint32) {
	var isOverdue bool
	tracker.updateClient(clientIndex, func(client *trackedClient) {
		switch now := time.Now(); {
		case client.isPostponed || client.isOverdue || client.uploadCount > 0:
			// The end of an upload schedules the next check.
		case now.Sub(client.checkTime) > tracker.gracePeriod/checkCount/2:
			// This process was paused or starved, so the client's request may be unread.
			tracker.extendDueTime(clientIndex, client, now.Add(tracker.gracePeriod))
		case now.Before(client.dueTime):
			tracker.scheduleCheck(clientIndex, client)
		default:
			client.isOverdue, client.wasOverdue, isOverdue = true, true, true
		}
	})
	if isOverdue && tracker.onOverdue != nil {
		tracker.onOverdue(clientIndex)
	}
}
