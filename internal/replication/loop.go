package replication

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/pomona-consortium/pomona/internal/replication/raftlog"
	"github.com/pomona-consortium/pomona/internal/replication/replica"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

const (
	// mailboxCapacity bounds the events that wait for the loop, and so those of one pass.
	mailboxCapacity = 8192
	// maxBatchingDelay is the duration of a log write after which the replicas stop waiting for it.
	maxBatchingDelay = 3 * time.Millisecond
	// followerWorkerInterval is how long the followers' entries wait before each further worker starts. A round reaches all
	// shards at once, and applying it to all in parallel would leave no core for the leaders, for which callers wait.
	followerWorkerInterval = 25 * time.Millisecond
)

// event is either a function to call on the thread of runner, or messages that arrived together, for any replicas.
type event struct {
	runner   *runner
	call     func()
	messages []*wire.Message
}

// logBatch is one write of the log, and the events that report it.
type logBatch struct {
	records []raftlog.Record
	events  []event
}

// loop is the thread of all of a node's replicas. No disk, network or state machine
// can block it.
//
// Each pass handles the events that have arrived, and then flushes the replicas
// that they touched. That makes one log write, one send to each peer and one
// wake-up of the apply workers, however many groups took part. While a log write is
// in progress, the flush is left to a later pass. So what arrives during one sync is
// the next batch: an idle node answers at once, and a busy one batches by itself.
//
// Only the channels and the atomic fields are shared. Every other field belongs to the loop's goroutine.
type loop struct {
	host    *Host
	mailbox chan event
	// At most one batch is in logRequests, being written, or in logResults.
	logRequests, logResults chan logBatch
	// passRequests wakes the loop for work that has no event, such as a queued datagram.
	passRequests chan struct{}
	// stopped is closed when the goroutine has ended.
	stopped chan struct{}
	// posterCount counts the calls of [Host.RunInOnePass] in progress. isAwaitingPoster asks the next one that ends for a pass.
	posterCount      atomic.Int32
	isAwaitingPoster atomic.Bool

	runners []*runner
	// touched has the runners with an event since their last flush.
	touched   []*runner
	nextBatch logBatch
	load      loadMeter
	spread    spreadController
	// hedgeTimer runs while hedgingCount, the number of runners whose canHedge is set, is positive.
	hedgeTimer   *time.Timer
	hedgingCount int
	// writeStartTime is zero unless a batch is being written.
	writeStartTime, writeEndTime time.Time
	tickCount                    int64
}

func newLoop(host *Host) *loop {
	return &loop{
		host:         host,
		mailbox:      make(chan event, mailboxCapacity),
		logRequests:  make(chan logBatch, 1),
		logResults:   make(chan logBatch, 1),
		passRequests: make(chan struct{}, 1),
		stopped:      make(chan struct{}),
		hedgeTimer:   time.NewTimer(0),
	}
}

func (loop *loop) run() {
	ticker := time.NewTicker(replica.TickInterval)
	defer func() {
		ticker.Stop()
		loop.hedgeTimer.Stop()
		for len(loop.runners) > 0 {
			loop.removeRunner(loop.runners[0])
		}
		close(loop.stopped)
		close(loop.logRequests)
		loop.host.leaderWorkers.close()
		loop.host.followerWorkers.close()
	}()
	for {
		select {
		case <-ticker.C:
			if isClosed(loop.host.closed) || isClosed(loop.host.directory.failed) {
				return
			}
			loop.tickRunners()
		case <-loop.hedgeTimer.C:
			loop.hedgeRunners()
		case written := <-loop.logResults:
			loop.handleWrittenBatch(written)
		case event := <-loop.mailbox:
			if loop.handleEvent(event); loop.shouldAwaitPoster() {
				continue
			}
		case <-loop.passRequests:
		}
		startTime := time.Now()
		loop.drainMailbox()
		if isClosed(loop.host.directory.failed) {
			return
		}
		loop.flushRunners()
		loop.host.network.Flush()
		loop.load.passDuration += time.Since(startTime)
	}
}

// tickRunners gives each replica its first tick in the same phase, so that the heartbeats of all groups leave together.
func (loop *loop) tickRunners() {
	isInPhase := loop.tickCount%replica.HeartbeatTicks == 0
	loop.tickCount++
	for _, runner := range loop.runners {
		if runner.isTicking = runner.isTicking || isInPhase; runner.isTicking {
			runner.core.Tick()
			loop.touchRunner(runner)
		}
	}
	if !isInPhase {
		loop.host.network.SendPings(loop.getLoad())
	}
	if loop.tickCount%int64(loadInterval/replica.TickInterval) == 0 {
		loop.tickLoad()
	}
}

// shouldAwaitPoster reports whether a caller is still posting events, and will request a pass when it has finished.
func (loop *loop) shouldAwaitPoster() bool {
	loop.isAwaitingPoster.Store(true)
	if loop.posterCount.Load() > 0 {
		return true
	}
	loop.isAwaitingPoster.Store(false)
	return false
}

// setHedging stops the timer once no replica waits, so that it does not wake the loop after a prompt commit.
func (loop *loop) setHedging(runner *runner, canHedge bool) {
	switch {
	case canHedge == runner.canHedge:
	case canHedge:
		if loop.hedgingCount++; loop.hedgingCount == 1 {
			loop.hedgeTimer.Reset(replica.HedgeInterval)
		}
	default:
		if loop.hedgingCount--; loop.hedgingCount == 0 {
			loop.hedgeTimer.Stop()
		}
	}
	runner.canHedge = canHedge
}

func (loop *loop) hedgeRunners() {
	for _, runner := range loop.runners {
		if runner.canHedge {
			runner.core.HedgeRequests()
			loop.touchRunner(runner)
		}
	}
	if loop.hedgingCount > 0 {
		loop.hedgeTimer.Reset(replica.HedgeInterval)
	}
}

func (loop *loop) requestPass() {
	select {
	case loop.passRequests <- struct{}{}:
	default:
	}
}

func (loop *loop) handleWrittenBatch(written logBatch) {
	loop.writeStartTime, loop.writeEndTime = time.Time{}, time.Now()
	for _, event := range written.events {
		loop.handleEvent(event)
	}
}

func (loop *loop) drainMailbox() {
	for range len(loop.mailbox) {
		loop.handleEvent(<-loop.mailbox)
	}
}

func (loop *loop) handleEvent(event event) {
	if event.runner != nil && !event.runner.isRemoved {
		event.call()
		loop.touchRunner(event.runner)
	}
	for _, message := range event.messages {
		if runner, err := loop.host.getRunner(message.GroupID); err == nil && !runner.isRemoved {
			runner.core.Step(message)
			loop.touchRunner(runner)
		}
	}
}

func (loop *loop) touchRunner(runner *runner) {
	if !runner.isTouched {
		runner.isTouched, loop.touched = true, append(loop.touched, runner)
	}
}

// flushRunners starts the work that the pass's events made possible, except for sending.
func (loop *loop) flushRunners() {
	now := time.Now()
	if loop.writeStartTime.IsZero() || now.Sub(loop.writeStartTime) > maxBatchingDelay {
		for _, runner := range loop.touched {
			if runner.isTouched = false; !runner.isRemoved {
				runner.flush()
				loop.setHedging(runner, runner.core.CanHedge())
			}
		}
		clear(loop.touched)
		loop.touched = loop.touched[:0]
	}
	loop.host.leaderWorkers.wakeIfQueued(0)
	loop.host.followerWorkers.wakeIfQueued(followerWorkerInterval)
	if loop.shouldWriteLog(now) {
		loop.writeStartTime = now
		// The write counts as a task of each replica, so that [runner.stop] waits for it.
		for _, event := range loop.nextBatch.events {
			event.runner.scheduledQueues.Add(1)
		}
		loop.logRequests <- loop.nextBatch
		loop.nextBatch = logBatch{}
	}
}

func (loop *loop) shouldWriteLog(now time.Time) bool {
	return loop.writeStartTime.IsZero() && (len(loop.nextBatch.records) > 0 || now.Sub(loop.writeEndTime) >= syncProbeInterval)
}

func (loop *loop) writeLog() {
	for batch := range loop.logRequests {
		loop.host.syncs.startWrite(time.Now())
		loop.host.directory.engine.WriteLog(batch.records...)
		loop.host.syncs.finishWrite(time.Now())
		for _, event := range batch.events {
			event.runner.scheduledQueues.Done()
		}
		loop.logResults <- batch
	}
}

// removeRunner discards the replica's unwritten record, which could otherwise follow the deletion of its log.
func (loop *loop) removeRunner(removed *runner) {
	batch := &loop.nextBatch
	batch.records = slices.DeleteFunc(batch.records, func(record raftlog.Record) bool {
		return record.GroupID == removed.groupID
	})
	batch.events = slices.DeleteFunc(batch.events, func(event event) bool { return event.runner == removed })
	loop.runners = slices.DeleteFunc(loop.runners, func(other *runner) bool { return other == removed })
	loop.setHedging(removed, false)
	removed.isRemoved = true
	close(removed.stopped)
	removed.publishView(runnerView{isStopped: true})
}
