package replication

import (
	"slices"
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

// event is a message for a replica, or a function to call on its thread.
type event struct {
	runner  *runner
	message *wire.Message
	call    func()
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
// the next batch: an idle node answers at once, and a busy one batches by itself. While the cores
// are busy, a [pacer] also spaces the passes by a few milliseconds.
//
// Only the channels are shared. Every other field belongs to the loop's goroutine.
type loop struct {
	host    *Host
	mailbox chan event
	// At most one batch is in logRequests, being written, or in logResults.
	logRequests, logResults chan logBatch
	// passRequests wakes the loop for work that has no event, such as a queued datagram.
	passRequests chan struct{}
	// stopped is closed when the goroutine has ended.
	stopped chan struct{}

	runners []*runner
	// touched has the runners with an event since their last flush.
	touched   []*runner
	nextBatch logBatch
	// writeStartTime is zero unless a batch is being written.
	writeStartTime time.Time
}

func newLoop(host *Host) *loop {
	return &loop{
		host:         host,
		mailbox:      make(chan event, mailboxCapacity),
		logRequests:  make(chan logBatch, 1),
		logResults:   make(chan logBatch, 1),
		passRequests: make(chan struct{}, 1),
		stopped:      make(chan struct{}),
	}
}

func (loop *loop) run() {
	ticker := time.NewTicker(replica.TickInterval)
	defer func() {
		ticker.Stop()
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
			for _, runner := range loop.runners {
				loop.handleEvent(event{runner: runner, call: runner.core.Tick})
			}
		case written := <-loop.logResults:
			loop.handleWrittenBatch(written)
		case event := <-loop.mailbox:
			loop.handleEvent(event)
		case <-loop.passRequests:
		}
		startTime := time.Now()
		loop.drainMailbox()
		if isClosed(loop.host.directory.failed) {
			return
		}
		loop.flushRunners()
		if interval := loop.host.pacer.getPassInterval(); interval > 0 {
			loop.finishPacedPass(startTime.Add(interval))
		} else {
			loop.host.network.Flush()
		}
	}
}

func (loop *loop) requestPass() {
	select {
	case loop.passRequests <- struct{}{}:
	default:
	}
}

// finishPacedPass returns at endTime. It sends after the log write, so that the acknowledgements share the pass's one send.
func (loop *loop) finishPacedPass(endTime time.Time) {
	if !loop.writeStartTime.IsZero() {
		select {
		case written := <-loop.logResults:
			loop.handleWrittenBatch(written)
		case <-time.After(time.Until(endTime)):
		}
		loop.drainMailbox()
		loop.wakeWorkers()
	}
	if isClosed(loop.host.directory.failed) {
		return
	}
	loop.host.network.Flush()
	time.Sleep(time.Until(endTime))
	if len(loop.touched) > 0 || len(loop.nextBatch.records) > 0 {
		loop.requestPass()
	}
}

func (loop *loop) handleWrittenBatch(written logBatch) {
	loop.writeStartTime = time.Time{}
	for _, event := range written.events {
		loop.handleEvent(event)
	}
}

func (loop *loop) drainMailbox() {
	for range len(loop.mailbox) {
		loop.handleEvent(<-loop.mailbox)
	}
}

func (loop *loop) wakeWorkers() {
	loop.host.leaderWorkers.wakeIfQueued(0)
	loop.host.followerWorkers.wakeIfQueued(followerWorkerInterval)
}

func (loop *loop) handleEvent(event event) {
	loop.host.pacer.eventCount.Add(1)
	runner := event.runner
	switch {
	case runner.isRemoved:
		return
	case event.message != nil:
		runner.core.Step(event.message)
	default:
		event.call()
	}
	if !runner.isTouched {
		runner.isTouched, loop.touched = true, append(loop.touched, runner)
	}
}

// flushRunners starts the work that the pass's events made possible, except for sending.
func (loop *loop) flushRunners() {
	if loop.writeStartTime.IsZero() || time.Since(loop.writeStartTime) > maxBatchingDelay {
		for _, runner := range loop.touched {
			if runner.isTouched = false; !runner.isRemoved {
				runner.flush()
			}
		}
		clear(loop.touched)
		loop.touched = loop.touched[:0]
	}
	loop.wakeWorkers()
	if loop.writeStartTime.IsZero() && len(loop.nextBatch.records) > 0 {
		loop.writeStartTime = time.Now()
		// The write counts as a task of each replica, so that [runner.stop] waits for it.
		for _, event := range loop.nextBatch.events {
			event.runner.scheduledQueues.Add(1)
		}
		loop.logRequests <- loop.nextBatch
		loop.nextBatch = logBatch{}
	}
}

func (loop *loop) writeLog() {
	for batch := range loop.logRequests {
		loop.host.writeMeasuredBatch(batch)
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
	removed.isRemoved = true
	close(removed.stopped)
	removed.publishView(runnerView{isStopped: true})
}
