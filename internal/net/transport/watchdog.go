package transport

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/pomona-consortium/pomona/internal/net/liveness"
)

const (
	watchdogInterval = liveness.MinProbeDelay / 2
	// vectorSilenceTimeout exceeds the time for which a receiver keeps a stalled upload, which would delay the retry.
	vectorSilenceTimeout = 4 * time.Second
)

var errServerSilent = fmt.Errorf("server has been silent for %s", vectorSilenceTimeout)

// watchdog fails a vectorExchange that waits for its server and receives no byte. Sent bytes prove nothing,
// because a proxy can discard them. It measures time in ticks, so a pause of this process does not count
// against the server. An exchange that ends before the first tick pays only for one timer.
type watchdog struct {
	// isCallerBusy is set while the caller has the response and is not reading it.
	isCallerBusy atomic.Bool

	// ticker's mutex guards the fields below, which are immutable once it has stopped.
	ticker liveness.Ticker
	phase  exchangePhase
	// earlyResult is nil unless a goroutine has begun to read the response during phaseWriting.
	earlyResult        chan responseResult
	isWriteInterrupted bool
	// readCount is the socket's at the last tick.
	readCount       uint64
	silenceDuration time.Duration
	// isUnconfirmed means that the connection is reused, and that no byte has arrived on it since.
	isUnconfirmed bool
	// cancelProbe is nil until the probe has started.
	cancelProbe context.CancelFunc
	// err is why the watchdog has closed the connection.
	err error
}

type exchangePhase int

const (
	phaseWriting exchangePhase = iota
	phaseAwaitingHeader
	phaseReadingBody
)

type responseResult struct {
	response *http.Response
	err      error
}

func (exchange *vectorExchange) startWatchdog(mayProbe bool) {
	watchdog := &exchange.watchdog
	watchdog.readCount, watchdog.isUnconfirmed = exchange.conn.socket.readCount.Load(), mayProbe
	watchdog.ticker.Start(watchdogInterval, watchdogInterval, exchange.checkProgress)
}

// stopWatchdog returns why the watchdog has closed the connection, or nil.
func (exchange *vectorExchange) stopWatchdog() error {
	watchdog := &exchange.watchdog
	watchdog.ticker.Stop()
	exchange.recordProgress()
	if watchdog.cancelProbe != nil {
		watchdog.cancelProbe()
	}
	return watchdog.err
}

func (watchdog *watchdog) setPhase(phase exchangePhase) {
	watchdog.ticker.RunUnlessStopped(func() { watchdog.phase = phase })
}

// recordProgress reports whether a byte has arrived since its last call.
func (exchange *vectorExchange) recordProgress() bool {
	watchdog, readCount := &exchange.watchdog, exchange.conn.socket.readCount.Load()
	if readCount == watchdog.readCount {
		return false
	}
	if watchdog.isUnconfirmed {
		exchange.conn.queue.probeDelay.RecordAnswer(watchdog.cancelProbe != nil)
	}
	watchdog.readCount, watchdog.silenceDuration, watchdog.isUnconfirmed = readCount, 0, false
	return true
}

// checkProgress handles one tick.
func (exchange *vectorExchange) checkProgress() {
	watchdog, queue := &exchange.watchdog, exchange.conn.queue
	if watchdog.phase == phaseWriting && watchdog.earlyResult == nil {
		watchdog.earlyResult = make(chan responseResult, 1)
		go exchange.readDuringWrite()
	}
	if exchange.recordProgress() || watchdog.isCallerBusy.Load() {
		return
	}
	watchdog.silenceDuration += watchdogInterval
	isProbeDue := watchdog.isUnconfirmed && watchdog.silenceDuration >= queue.probeDelay.GetDelay()
	if watchdog.silenceDuration >= vectorSilenceTimeout {
		exchange.failConn(errServerSilent)
	} else if isProbeDue && watchdog.cancelProbe == nil {
		var ctx context.Context
		ctx, watchdog.cancelProbe = context.WithCancel(exchange.request.Context())
		go exchange.probeServer(ctx, exchange.conn.generation)
	}
}

// failConn also invalidates the idle connections to the address, which the network has probably dropped too.
// It requires the ticker's mutex.
func (exchange *vectorExchange) failConn(err error) {
	if conn := exchange.conn; exchange.watchdog.err == nil {
		exchange.watchdog.err = err
		conn.queue.generation.CompareAndSwap(conn.generation, conn.generation+1)
		conn.closeSocket()
	}
}

// readDuringWrite receives the heartbeats of a slow upload, and interrupts it when the server has answered.
func (exchange *vectorExchange) readDuringWrite() {
	watchdog := &exchange.watchdog
	result := exchange.readResponse()
	watchdog.ticker.RunUnlessStopped(func() {
		if watchdog.isWriteInterrupted = watchdog.phase == phaseWriting; watchdog.isWriteInterrupted {
			// This fails only on a closed connection, and so does the write.
			_ = exchange.conn.SetWriteDeadline(time.Unix(1, 0))
		}
	})
	watchdog.earlyResult <- result
}

// probeServer fails the exchange if the server completes a new handshake before it answers on the reused
// connection, or if that has happened to another connection of the same generation.
func (exchange *vectorExchange) probeServer(ctx context.Context, generation uint64) {
	queue := exchange.conn.queue
	select {
	case queue.dialSemaphore <- struct{}{}:
		defer func() { <-queue.dialSemaphore }()
	case <-ctx.Done():
		return
	}
	var replacement *vectorConn
	if queue.generation.Load() == generation {
		var err error
		if replacement, err = exchange.transport.dialConn(ctx, exchange.conn.address); err != nil {
			return
		}
	}
	isDropped := false
	exchange.watchdog.ticker.RunUnlessStopped(func() {
		if isDropped = !exchange.recordProgress() && exchange.watchdog.isUnconfirmed; isDropped {
			queue.probeDelay.RecordDrop()
			exchange.failConn(liveness.ErrConnectionDropped)
		}
	})
	if replacement != nil && isDropped {
		exchange.transport.addIdleConn(replacement)
	} else if replacement != nil {
		replacement.closeSocket()
	}
}
