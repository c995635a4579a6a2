// Package liveness has the timers with which both of Pomona's client protocols detect a connection that a
// middlebox has dropped without a reset. journal/silent-connections.md has the design.
package liveness

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// The bounds of a [ProbeDelay].
const (
	MinProbeDelay = 500 * time.Millisecond
	MaxProbeDelay = 2 * time.Second
)

// ErrConnectionDropped is the result of a successful probe.
var ErrConnectionDropped = errors.New("the network dropped the connection while it was idle")

// ProbeDelay is how long a reused connection may be silent before a second one is dialed. If the server
// completes that handshake first, the network has dropped the reused connection. A slow server is no faster on
// the second one, so the delay then grows, which spares the server further handshakes.
//
// The zero value is MinProbeDelay. It is safe for concurrent use, and one of two concurrent updates may be lost.
type ProbeDelay struct{ excess atomic.Int64 }

// GetDelay returns the current delay.
func (delay *ProbeDelay) GetDelay() time.Duration {
	return MinProbeDelay + time.Duration(delay.excess.Load())
}

// RecordAnswer adapts the delay to a reused connection that has answered. isLate means after the delay.
func (delay *ProbeDelay) RecordAnswer(isLate bool) {
	if isLate {
		delay.excess.Store(int64(min(2*delay.GetDelay(), MaxProbeDelay) - MinProbeDelay))
	} else if excess := delay.excess.Load(); excess > 0 {
		delay.excess.Store(excess * 3 / 4)
	}
}

// RecordDrop resets the delay after a connection has proved to be dropped.
func (delay *ProbeDelay) RecordDrop() { delay.excess.Store(0) }

// Ticker calls a function repeatedly, and has no goroutine between the calls. Its mutex is held during each
// call, so calls never overlap, and none is running or will start once Stop has returned.
type Ticker struct {
	mutex     sync.Mutex // guards the fields below
	timer     *time.Timer
	isStopped bool
}

// Start calls handleTick after firstDelay, and then after each interval. Call it at most once.
func (ticker *Ticker) Start(firstDelay, interval time.Duration, handleTick func()) {
	ticker.mutex.Lock()
	defer ticker.mutex.Unlock()
	ticker.timer = time.AfterFunc(firstDelay, func() {
		ticker.RunUnlessStopped(func() {
			handleTick()
			ticker.timer.Reset(interval)
		})
	})
}

// RunUnlessStopped calls function with the same guarantees as a tick.
func (ticker *Ticker) RunUnlessStopped(function func()) {
	ticker.mutex.Lock()
	defer ticker.mutex.Unlock()
	if !ticker.isStopped {
		function()
	}
}

// Stop ends a started ticker. It may be called repeatedly, but not from a tick.
func (ticker *Ticker) Stop() {
	ticker.RunUnlessStopped(func() {
		ticker.isStopped = true
		ticker.timer.Stop()
	})
}
