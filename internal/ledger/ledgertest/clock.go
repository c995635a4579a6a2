package ledgertest

import (
	"sync"
	"time"
)

// Clock follows real time, except while it is paused. Its zero value is running.
type Clock struct {
	mutex          sync.Mutex
	pauseCount     int
	pauseTime      time.Time
	pausedDuration time.Duration
}

// ReadTime returns the real time minus the duration of all pauses.
func (clock *Clock) ReadTime() time.Time {
	clock.mutex.Lock()
	defer clock.mutex.Unlock()
	if clock.pauseCount > 0 {
		return clock.pauseTime.Add(-clock.pausedDuration)
	}
	return time.Now().Add(-clock.pausedDuration)
}

// PauseTime stops the clock until the resumeTime of every call has been called.
func (clock *Clock) PauseTime() (resumeTime func()) {
	clock.mutex.Lock()
	defer clock.mutex.Unlock()
	if clock.pauseCount++; clock.pauseCount == 1 {
		clock.pauseTime = time.Now()
	}
	return sync.OnceFunc(func() {
		clock.mutex.Lock()
		defer clock.mutex.Unlock()
		if clock.pauseCount--; clock.pauseCount == 0 {
			clock.pausedDuration += time.Since(clock.pauseTime)
		}
	})
}

// AdvanceTime adds duration to the time, also while it is paused.
func (clock *Clock) AdvanceTime(duration time.Duration) {
	clock.mutex.Lock()
	defer clock.mutex.Unlock()
	clock.pausedDuration -= duration
}
