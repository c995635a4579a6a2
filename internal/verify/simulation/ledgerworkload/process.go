package ledgerworkload

import (
	"context"
	"errors"
	"iter"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/coordinator"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/verify/simulation"
)

// callTimeout stands for the deadline of a call's context.
const callTimeout = 25 * time.Second

// errTaskStopped unwinds the stack of a task that will never be resumed.
var errTaskStopped = errors.New("the task is stopped")

// process is the [coordinator.Environment] of one incarnation of a ledger node. It runs each blocking call of
// the product's protocol as a task: a coroutine that simulation events resume. Only one coroutine or event runs
// at a time, so the seed determines the run.
type process struct {
	*workload
	protocol *coordinator.Protocol
	batcher  *coordinator.Batcher
	// owners is set at its first use.
	owners     *router.OwnerFinder
	hasCrashed bool
}

type task struct {
	resume func() (struct{}, bool)
	stop   func()
	yield  func(struct{}) bool
}

type taskKey struct{}

func (workload *workload) newProcess() *process {
	created := &process{workload: workload}
	created.protocol = coordinator.NewProtocol(created, layout)
	if workload.growth != nil {
		created.protocol = coordinator.NewProtocol(created, firstLayout)
	}
	created.protocol.MaxAdmitBytes = workload.run.Random.IntN(100)
	created.batcher = coordinator.NewBatcher(created.protocol, created)
	return created
}

// drawProcess usually returns the same process for a group, as a client that follows the leader does. A crash
// loses the process's tasks.
func (workload *workload) drawProcess(group uint32) *process {
	index := int(group)
	if workload.run.DrawChance(0.25) {
		index = workload.run.Random.IntN(len(workload.processes))
	}
	if current := workload.processes[index]; current == nil {
		workload.processes[index] = workload.newProcess()
	} else if workload.drawClientFault("coordinator_crash", 0.25) {
		current.hasCrashed, workload.processes[index] = true, workload.newProcess()
	}
	return workload.processes[index]
}

// startTask runs steps on a process until it first blocks.
func (workload *workload) startTask(group uint32, steps func(context.Context, *coordinator.Protocol)) {
	drawn := workload.drawProcess(group)
	drawn.runTask(func(ctx context.Context) { steps(ctx, drawn.protocol) })
}

func (process *process) runTask(steps func(context.Context)) {
	running := &task{}
	running.resume, running.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			delete(process.tasks, running)
			if recovered := recover(); recovered != nil && recovered != any(errTaskStopped) {
				panic(recovered)
			}
		}()
		running.yield = yield
		steps(context.WithValue(context.Background(), taskKey{}, running))
	})
	process.tasks[running] = struct{}{}
	process.resumeTask(running)
}

func (process *process) resumeTask(waiting *task) {
	if process.hasCrashed || process.hasFinished {
		waiting.stop()
	} else {
		waiting.resume()
	}
}

// GetTime implements [coordinator.Environment].
func (process *process) GetTime() time.Time { return time.Unix(0, 0).Add(process.run.GetTime()) }

// RunCalls implements [coordinator.Environment]. Each call may be lost, delayed past its timeout, or repeated.
func (process *process) RunCalls(ctx context.Context, calls []router.Call) {
	if pendingCount := len(calls); pendingCount > 0 {
		process.RunAndWait(ctx, func(done func()) {
			process.StartCalls(calls, func(int) {
				if pendingCount--; pendingCount == 0 {
					done()
				}
			})
		})
	}
}

// RunAndWait implements [coordinator.BatchEnvironment]. start's argument must be called in a later event.
func (process *process) RunAndWait(ctx context.Context, start func(done func())) {
	waiting := ctx.Value(taskKey{}).(*task)
	start(func() { process.resumeTask(waiting) })
	if !waiting.yield(struct{}{}) {
		panic(errTaskStopped)
	}
}

// StartCalls implements [coordinator.BatchEnvironment].
func (process *process) StartCalls(calls []router.Call, done func(index int)) {
	for index := range calls {
		process.startCall(&calls[index], func() { done(index) })
	}
}

// AddTask implements [coordinator.BatchEnvironment]. The workload's transactions are few, so a batch needs a long wait.
func (process *process) AddTask(task func()) {
	process.run.Schedule(process.run.DrawDuration(0, 200*time.Millisecond), task)
}

// StartPacedCalls implements [coordinator.BatchEnvironment]. No simulated call is paced.
func (*process) StartPacedCalls() {}

// startCall calls done once, in a later event.
func (process *process) startCall(call *router.Call, done func()) {
	isDone := false
	finish := func(result []byte, err error) {
		if isDone {
			return
		}
		if isDone = true; err != nil {
			call.Err = apierror.New(apierror.Unavailable, "%v", err)
		} else {
			call.Err = apierror.FromDetail(mustUnmarshal(result, call.Result).GetError())
		}
		done()
	}
	send, groupID, timeout := process.proposeCommand, call.GroupID.GetIndex(), callTimeout
	if call.IsQuery {
		send = process.run.Query
	}
	if call.GroupID == sharding.MakeDecisionGroupID(groupID) {
		groupID += shardCount
	} else if call.GroupID == sharding.Catalog {
		groupID = catalogGroupID
	}
	if call.Timeout != 0 {
		timeout = call.Timeout
	}
	process.run.Schedule(timeout, func() { finish(nil, context.DeadlineExceeded) })
	request := statestore.Marshal(call.Request)
	sendRequest := func() { process.sendRequest(send, groupID, request, finish) }
	if command, _ := call.Request.(*statev1.DecisionCommand); command.GetOpenTransaction().GetGranted() != nil &&
		process.drawClientFault("late_opening", 4) {
		// An ordinary stall is too short for the opening to race with the expiry of its sequence grant.
		process.run.Schedule(process.run.DrawDuration(0, 3*decision.GrantDurationMs*time.Millisecond/2), sendRequest)
		return
	}
	process.runStep(sendRequest)
}

// reserveInBatch searches the replica with the shortest history, like a coordinator on a follower that lags. Unlike a
// node, it uses the batcher for a transaction that it finds too.
func (process *process) reserveInBatch(
	ctx context.Context, id sharding.GroupID, open *statev1.OpenTransaction, cohort *coordinator.Cohort,
) (*coordinator.Reservation, error) {
	var searchedRecordCount uint64
	process.run.ReadReplicas(shardCount+id.GetIndex(), func(_ simulation.ReplicaView, machine statestore.StateMachine) {
		recordCount, found := versioned.Unwrap(machine).(*decision.Group).SearchTransaction(open.Id)
		if !found && (searchedRecordCount == 0 || recordCount < searchedRecordCount) {
			searchedRecordCount = recordCount
		}
	})
	return process.batcher.ReserveTransaction(ctx, id, open, cohort, searchedRecordCount)
}
