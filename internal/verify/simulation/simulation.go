// Package simulation runs replicated groups on a simulated clock, network and
// disk, in one goroutine. The replicas are the production code of package
// replica, and the state machines are the caller's. Everything that happens
// follows from one seed.
//
// A run has two phases. In the first, faults are injected (faults.go) and an
// operator moves replicas between nodes (operator.go), while a [Workload] sends
// requests (client.go). In the second, the faults stop, and the workload must
// finish and every group converge. Safety is checked in both (checker.go).
// A ledger's groups can also write an archive, and be restored from it (archive.go).
package simulation

import (
	"container/heap"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/pomona-consortium/pomona/internal/replication/replica"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
)

const (
	// spareNodeCount nodes, besides the voters, receive moved replicas.
	spareNodeCount = 2
	// progressTimeout is how long the second phase may take.
	progressTimeout = 3 * time.Minute
	// maxEventCount turns an endless run into a failure that names its seed.
	maxEventCount = 20_000_000
)

// Config describes one run.
type Config struct {
	Seed uint64
	// Groups holds the state machine of each group. A group's ID is its index.
	Groups   []statestore.OpenFunc
	Workload Workload
	// FaultDuration is the length of the first phase, in simulated time.
	FaultDuration time.Duration
	// HasCleanStops makes half of the faults clean stops.
	HasCleanStops bool
	// HasOutages makes the replicas record absent voters often, gives most nodes boot records, and adds faults aimed at both.
	HasOutages bool
	// Stall, if set, replaces the random faults.
	Stall *Stall
	// Archive is nil for groups without one.
	Archive *ArchiveConfig
	// Log, if set, receives the faults and the replicas' events.
	Log io.Writer
}

// Workload is the clients of a run. It must take all of its randomness and time
// from the [Simulation].
type Workload interface {
	// Start schedules the clients.
	Start(simulation *Simulation)
	// CheckCommand is called once for each committed command, in log order.
	// machine has just applied it, and suffers no faults.
	CheckCommand(groupID uint32, command, result []byte, machine statestore.StateMachine) error
	// IsFinished is polled after the faults stop. Once it returns true, the
	// clients must propose nothing more.
	IsFinished() bool
}

// Report describes a run.
type Report struct {
	// Counters counts the faults, and the paths that the replicas took.
	Counters map[string]uint64
	// TraceChecksum covers every message and its time.
	TraceChecksum uint32
}

// Simulation is a run in progress.
type Simulation struct {
	// Random is the run's only source of randomness.
	Random *rand.Rand

	config    Config
	logger    *slog.Logger
	limits    replica.Limits
	now       time.Duration
	events    eventQueue
	nodes     []*node
	groups    []*group
	network   networkState
	faultPlan faultPlan
	archive   *archiveState
	outages   outageState
	// voterCount is the size of every group, except during a move.
	voterCount int
	isHealed   bool
	report     Report
	err        error
}

// Run executes one run. Its error names the seed, and reports a violation of
// safety, a lack of progress, or a panic.
func Run(config Config) (report Report, err error) {
	if len(config.Groups) == 0 || config.Workload == nil {
		return Report{}, fmt.Errorf("config has %d Groups and Workload %v, expected at least one group and a workload",
			len(config.Groups), config.Workload)
	}
	simulation := &Simulation{
		Random: rand.New(rand.NewPCG(config.Seed, 0)),
		config: config,
		logger: slog.New(slog.DiscardHandler),
		report: Report{Counters: map[string]uint64{}},
	}
	if config.Log != nil {
		simulation.logger = slog.New(slog.NewTextHandler(config.Log, &slog.HandlerOptions{
			ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
				if attribute.Key == slog.TimeKey {
					return slog.Duration(slog.TimeKey, simulation.now)
				}
				return attribute
			},
		}))
	}
	defer func() {
		if recovered := recover(); recovered != nil {
			err = errors.Join(simulation.err, fmt.Errorf("panic: %v\n%s", recovered, debug.Stack()))
		}
		if report = simulation.report; err != nil {
			err = fmt.Errorf("seed %d at %v: %w", config.Seed, simulation.now, err)
		}
	}()
	err = storage.CatchFailure(simulation.runPhases)
	return simulation.report, errors.Join(simulation.err, err)
}

func (simulation *Simulation) runPhases() {
	simulation.voterCount = drawElement(simulation, []int{3, 3, 5})
	if simulation.config.Stall != nil {
		simulation.voterCount = simulation.config.Stall.VoterCount
	}
	simulation.limits = replica.Limits{
		CheckpointBytes:        drawElement(simulation, []uint64{1 << 10, 4 << 10, 64 << 10}),
		CheckpointEntryCount:   drawElement(simulation, []uint64{10, 1000}),
		CheckpointSegmentCount: 16,
		PendingBytes:           drawElement(simulation, []uint64{2 << 10, 1 << 20}),
		MessageBytes:           drawElement(simulation, []uint64{256, 1 << 10, 64 << 10}),
		HashInterval:           3 * time.Second,
		HashTableBytes:         512,
	}
	simulation.createNodes()
	simulation.createGroups()
	simulation.prepareOutages()
	if simulation.config.Archive != nil {
		simulation.createArchive()
		defer simulation.archive.stopOperations()
	}
	for _, node := range simulation.nodes {
		node.start()
	}
	if simulation.config.Stall != nil {
		simulation.startStall()
	} else {
		simulation.startFaults()
	}
	simulation.config.Workload.Start(simulation)
	simulation.runUntil(simulation.config.FaultDuration, func() bool { return false })

	simulation.healFaults()
	deadline := simulation.now + progressTimeout
	if !simulation.runUntil(deadline, simulation.config.Workload.IsFinished) {
		simulation.Fail(fmt.Errorf("the workload did not finish after the faults stopped:\n%s", simulation.describeReplicas()))
	}
	for _, group := range simulation.groups {
		if !simulation.runUntil(deadline, group.checkConvergence) {
			simulation.Fail(fmt.Errorf("group %d did not converge after the faults stopped:\n%s", group.id, simulation.describeReplicas()))
		}
	}
	for _, node := range simulation.nodes {
		node.stop()
	}
}

// runUntil runs events until condition holds, which it polls every 100 ms.
func (simulation *Simulation) runUntil(deadline time.Duration, condition func() bool) bool {
	for simulation.err == nil && simulation.now < deadline {
		if condition() {
			return true
		}
		pollTime := simulation.now + 100*time.Millisecond
		for simulation.err == nil && len(simulation.events.events) > 0 && simulation.events.events[0].time <= pollTime {
			event := heap.Pop(&simulation.events).(*event)
			simulation.now = event.time
			event.run()
		}
		if simulation.err == nil {
			simulation.now = pollTime
		}
	}
	return false
}

// GetTime returns the simulated time since the start of the run.
func (simulation *Simulation) GetTime() time.Duration { return simulation.now }

// HasFaults reports whether the run is in its first phase.
func (simulation *Simulation) HasFaults() bool { return !simulation.isHealed }

// Schedule calls function after delay. Functions with the same time run in the
// order in which they were scheduled.
func (simulation *Simulation) Schedule(delay time.Duration, function func()) {
	if simulation.events.lastSequence++; simulation.events.lastSequence == maxEventCount {
		simulation.Fail(fmt.Errorf("the run has scheduled its limit of %d events", maxEventCount))
	}
	heap.Push(&simulation.events, &event{time: simulation.now + delay, sequence: simulation.events.lastSequence, run: function})
}

// Fail ends the run with err, unless it has already failed.
func (simulation *Simulation) Fail(err error) {
	if simulation.err == nil {
		simulation.err = err
	}
}

// IncrementCounter adds one to a counter of the report.
func (simulation *Simulation) IncrementCounter(name string) { simulation.report.Counters[name]++ }

// DrawDuration returns a duration in [minimum, maximum].
func (simulation *Simulation) DrawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(simulation.Random.Int64N(int64(maximum-minimum)+1))
}

// DrawChance returns true with the given probability.
func (simulation *Simulation) DrawChance(probability float64) bool {
	return probability > 0 && simulation.Random.Float64() < probability
}

func drawElement[Element any](simulation *Simulation, elements []Element) Element {
	return elements[simulation.Random.IntN(len(elements))]
}

type event struct {
	time     time.Duration
	sequence uint64
	run      func()
}

// eventQueue implements [heap.Interface].
type eventQueue struct {
	events       []*event
	lastSequence uint64
}

func (queue *eventQueue) Len() int { return len(queue.events) }

func (queue *eventQueue) Less(i, j int) bool {
	left, right := queue.events[i], queue.events[j]
	return left.time < right.time || left.time == right.time && left.sequence < right.sequence
}

func (queue *eventQueue) Swap(i, j int) {
	queue.events[i], queue.events[j] = queue.events[j], queue.events[i]
}

func (queue *eventQueue) Push(value any) { queue.events = append(queue.events, value.(*event)) }

func (queue *eventQueue) Pop() any {
	last := queue.events[len(queue.events)-1]
	queue.events = queue.events[:len(queue.events)-1]
	return last
}
