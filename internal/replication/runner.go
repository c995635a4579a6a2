package replication

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/pomona-consortium/pomona/internal/replication/raftlog"
	"github.com/pomona-consortium/pomona/internal/replication/replica"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// runner connects one replica to the node's loop, which is its thread, and to the
// goroutines that run its tasks. It implements [replica.Environment].
type runner struct {
	host    *Host
	groupID uint32
	core    *replica.Replica
	queues  [replica.QueueCount]taskQueue
	// bootFile is nil unless the host has a SameBootDirectory.
	bootFile *bootFile
	// These flags belong to the loop.
	isTouched, isTicking, canHedge, isRemoved bool

	// stopped is closed when the loop has made its last call to core.
	stopped         chan struct{}
	scheduledQueues sync.WaitGroup
	// readersMutex is read-locked by readers of the state machine, so that stop
	// can wait for them before the store is closed.
	readersMutex sync.RWMutex

	// viewMutex guards the fields below, which publish the core's state. Each
	// channel is created on demand and closed at the next change.
	viewMutex                         sync.Mutex
	view                              runnerView
	leadershipChanged, appliedChanged chan struct{}
}

type runnerView struct {
	leadership              Leadership
	appliedIndex            uint64
	hasRecovered, isStopped bool
}

func startRunner(host *Host, groupID uint32, seedPeers []uint64) *runner {
	runner := &runner{host: host, groupID: groupID, stopped: make(chan struct{})}
	for index := range runner.queues {
		// A task that replica.New submits must not finish before the loop has the runner.
		runner.queues[index] = taskQueue{runner: runner, isScheduled: true}
	}
	var isBarrier func([]byte) bool
	if host.config.GetBarrierFunc != nil {
		isBarrier = host.config.GetBarrierFunc(groupID)
	}
	runner.core = replica.New(replica.Config{
		GroupID:     groupID,
		NodeID:      host.config.NodeID,
		Storage:     host.directory.engine,
		Environment: runner,
		Open:        host.config.GetOpenFunc(groupID),
		IsBarrier:   isBarrier,
		OnLongApply: host.leaderWorkers.addWorker,
		Limits:      host.config.Limits,
		Logger:      host.config.Logger,

		CheckpointJitterPercent: rand.Uint64N(100),
		RetentionTotal:          &host.retentionTotal,
		TransferBudget:          host.transferBudget,
		BootStore:               runner.openBootStore(),
	})
	runner.core.SetSeedPeers(seedPeers)
	added := make(chan struct{})
	runner.post(nil, func() {
		host.loop.runners = append(host.loop.runners, runner)
		for index := range runner.queues {
			runner.scheduledQueues.Add(1)
			go runner.queues[index].runTasks()
		}
		close(added)
	})
	select {
	case <-added:
	case <-host.loop.stopped:
		storage.Fail("start the replica of group %d: %w", groupID, errClosed)
	}
	return runner
}

func (runner *runner) stop() {
	runner.post(nil, func() { runner.host.loop.removeRunner(runner) })
	<-runner.stopped
	runner.scheduledQueues.Wait()
	runner.readersMutex.Lock()
	defer runner.readersMutex.Unlock()
	runner.core.Close()
	runner.bootFile.close()
}

func (runner *runner) flush() {
	runner.core.Flush()
	runner.publishView(runnerView{
		leadership:   runner.core.GetLeadership(),
		appliedIndex: runner.core.GetAppliedIndex(),
		hasRecovered: runner.core.HasRecovered(),
	})
}

// post queues call for the replica's thread, unless cancel is closed or the
// replica has stopped. It can also stop before a queued call runs.
func (runner *runner) post(cancel <-chan struct{}, call func()) bool {
	event := event{runner: runner, call: call}
	if isClosed(runner.stopped) || isClosed(cancel) {
		return false
	}
	// A select with one case locks only that channel.
	select {
	case runner.host.loop.mailbox <- event:
		return true
	default:
	}
	select {
	case runner.host.loop.mailbox <- event:
		return true
	case <-runner.stopped:
	case <-cancel:
	}
	return false
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func (runner *runner) publishView(view runnerView) {
	runner.viewMutex.Lock()
	defer runner.viewMutex.Unlock()
	notify := func(channel *chan struct{}, isChanged bool) {
		if *channel != nil && (isChanged || view.isStopped) {
			close(*channel)
			*channel = nil
		}
	}
	notify(&runner.leadershipChanged, view.leadership != runner.view.leadership)
	notify(&runner.appliedChanged, view.appliedIndex != runner.view.appliedIndex ||
		view.hasRecovered != runner.view.hasRecovered)
	runner.view = view
}

func (runner *runner) getView() runnerView {
	runner.viewMutex.Lock()
	defer runner.viewMutex.Unlock()
	return runner.view
}

// watchView returns the view and channel, one of the runner's own fields.
func (runner *runner) watchView(channel *chan struct{}) (runnerView, <-chan struct{}, error) {
	runner.viewMutex.Lock()
	defer runner.viewMutex.Unlock()
	if runner.view.isStopped {
		return runnerView{}, nil, newNoReplicaError(runner.groupID)
	}
	if *channel == nil {
		*channel = make(chan struct{})
	}
	return runner.view, *channel, nil
}

func (runner *runner) Send(message *wire.Message) { runner.host.network.Send(message) }

func (runner *runner) Submit(queueID replica.Queue, work, done func()) {
	if queueID == replica.QueueLog {
		work = runner.host.writes.wrapWrite(work)
	}
	switch queue := &runner.queues[queueID]; {
	case !queue.add(task{work: work, done: done}):
	case queueID == replica.QueueApply && runner.view.leadership.IsLeader:
		// Callers wait for these, so they do not queue behind a follower's batch.
		runner.host.leaderWorkers.addQueue(queue)
	case queueID == replica.QueueApply:
		runner.host.followerWorkers.addQueue(queue)
	default:
		go queue.runTasks()
	}
}

func (runner *runner) WriteLog(record raftlog.Record, done func()) {
	batch := &runner.host.loop.nextBatch
	batch.records, batch.events = append(batch.records, record), append(batch.events, event{runner: runner, call: done})
}

// DrawRandom needs values that differ between processes, not secret ones. The
// operating system seeds the global generator.
func (runner *runner) DrawRandom() uint64 { return rand.Uint64() }

func (runner *runner) GetRoundTrip(nodeID uint64) time.Duration {
	return runner.host.network.GetRoundTrip(nodeID)
}

func (runner *runner) GetSyncLatency() time.Duration { return runner.host.GetSyncLatency() }

func (runner *runner) IsStopped(nodeID uint64) bool { return runner.host.network.IsStopped(nodeID) }

func (runner *runner) GetClusterVersion() uint32 { return runner.host.config.GetClusterVersion() }

func (runner *runner) IsExcused(nodeID uint64) bool { return runner.host.IsExcused(nodeID) }
