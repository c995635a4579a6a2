package replication

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/pomona-consortium/pomona/internal/replication/replica"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// mailboxCapacity bounds the events that wait for a replica's thread, and the
// number that it handles between two flushes.
const mailboxCapacity = 1024

// runner runs one replica: its thread, which never waits for the disk, the
// network or the state machine, and a goroutine for each of its queues. It
// implements [replica.Environment].
type runner struct {
	host    *Host
	groupID uint32
	core    *replica.Replica
	mailbox chan func()
	ticks   chan struct{}
	queues  [replica.QueueCount]taskQueue

	// stopRequested is closed by stop, and stopped when the thread has ended.
	stopRequested, stopped chan struct{}
	goroutines             sync.WaitGroup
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

type task struct{ work, done func() }

// taskQueue has no limit of its own: the core bounds what it submits.
type taskQueue struct {
	wakeup chan struct{}
	mutex  sync.Mutex
	tasks  []task
}

func signalWithoutBlocking(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func startRunner(host *Host, groupID uint32, seedPeers []uint64) *runner {
	runner := &runner{
		host:          host,
		groupID:       groupID,
		mailbox:       make(chan func(), mailboxCapacity),
		ticks:         make(chan struct{}, 1),
		stopRequested: make(chan struct{}),
		stopped:       make(chan struct{}),
	}
	for index := range runner.queues {
		runner.queues[index].wakeup = make(chan struct{}, 1)
	}
	runner.core = replica.New(replica.Config{
		GroupID:     groupID,
		NodeID:      host.config.NodeID,
		Storage:     host.directory.engine,
		Environment: runner,
		Open:        host.config.GetOpenFunc(groupID),
		Limits:      host.config.Limits,
		Logger:      host.config.Logger,

		CheckpointJitterPercent: rand.Uint64N(100),
	})
	runner.core.AddSeedPeers(seedPeers)
	// A failure in any of these goroutines ends the thread, and with it the rest.
	runner.goroutines.Go(func() { _ = host.directory.runCatchingFailure(runner.runThread) })
	for index := range runner.queues {
		runner.goroutines.Go(func() {
			_ = host.directory.runCatchingFailure(func() { runner.runQueue(&runner.queues[index]) })
		})
	}
	return runner
}

func (runner *runner) stop() {
	close(runner.stopRequested)
	runner.goroutines.Wait()
	runner.readersMutex.Lock()
	defer runner.readersMutex.Unlock()
	runner.core.Close()
}

func (runner *runner) runThread() {
	defer runner.publishView(runnerView{isStopped: true})
	defer close(runner.stopped)
	for {
		select {
		case <-runner.stopRequested:
			return
		case <-runner.host.directory.failed:
			return
		case <-runner.ticks:
			runner.core.Tick()
		case event := <-runner.mailbox:
			event()
		}
		for range len(runner.mailbox) {
			(<-runner.mailbox)()
		}
		runner.core.Flush()
		runner.publishView(runnerView{
			leadership:   runner.core.GetLeadership(),
			appliedIndex: runner.core.GetAppliedIndex(),
			hasRecovered: runner.core.HasRecovered(),
		})
	}
}

func (runner *runner) runQueue(queue *taskQueue) {
	for {
		select {
		case <-runner.stopped:
			return
		case <-queue.wakeup:
		}
		queue.mutex.Lock()
		tasks := queue.tasks
		queue.tasks = nil
		queue.mutex.Unlock()
		for _, task := range tasks {
			task.work()
			if !runner.post(nil, task.done) {
				return
			}
		}
	}
}

// post queues event for the replica's thread, unless cancel is closed or the
// thread has ended. The thread can also end before it runs a queued event.
func (runner *runner) post(cancel <-chan struct{}, event func()) bool {
	if isClosed(runner.stopped) || isClosed(cancel) {
		return false
	}
	select {
	case runner.mailbox <- event:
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
	queue := &runner.queues[queueID]
	queue.mutex.Lock()
	queue.tasks = append(queue.tasks, task{work: work, done: done})
	queue.mutex.Unlock()
	signalWithoutBlocking(queue.wakeup)
}

// DrawRandom needs values that differ between processes, not secret ones. The
// operating system seeds the global generator.
func (runner *runner) DrawRandom() uint64 { return rand.Uint64() }

func (runner *runner) GetRoundTrip(nodeID uint64) time.Duration {
	return runner.host.network.GetRoundTrip(nodeID)
}

func (runner *runner) GetSyncLatency() time.Duration {
	return runner.host.syncLatency.GetEstimate(time.Now())
}

func (runner *runner) IsExcused(nodeID uint64) bool {
	_, isExcused := runner.host.excusedPeers.Load(nodeID)
	return isExcused
}
