package coordinator

import (
	"context"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// Environment is all that a [Protocol] uses of the network, the clock and the scheduler.
type Environment interface {
	// RunCalls is [router.Router.RunCalls].
	RunCalls(ctx context.Context, calls []router.Call)
	// GetTime reads a monotonic clock.
	GetTime() time.Time
	// ScheduleTask runs task after delay, concurrently with the caller.
	ScheduleTask(delay time.Duration, task func(context.Context))
}

// Protocol has the coordinator's steps of the escrow protocol. It blocks only in its environment's RunCalls,
// holds no lock there, and starts no goroutine, so that the deterministic simulation can run it. It is safe for
// concurrent use, and its errors are API errors.
type Protocol struct {
	// MaxAdmitBytes bounds the patient sets of one Admit command. It must not change after the first call.
	MaxAdmitBytes int

	environment Environment
	layout      sharding.Layout
	// grants and reports are indexed by decision group.
	grants  []grantCache
	reports []reportQueue
	// bases has the set that each shard last admitted for each study through this process.
	bases patient.SetCache[baseKey]
}

// NewProtocol returns the protocol of one process.
func NewProtocol(environment Environment, layout sharding.Layout) *Protocol {
	return &Protocol{
		MaxAdmitBytes: 2 * decision.ChunkSize, environment: environment, layout: layout,
		grants: make([]grantCache, layout.DecisionGroupCount), reports: make([]reportQueue, layout.DecisionGroupCount),
	}
}

func (protocol *Protocol) runCall(ctx context.Context, call router.Call) error {
	calls := []router.Call{call}
	protocol.environment.RunCalls(ctx, calls)
	return calls[0].Err
}

func makeDecisionCall(id sharding.GroupID, command *statev1.DecisionCommand) router.Call {
	return router.Call{GroupID: id, Request: command, Result: &statev1.DecisionResult{}}
}

func (protocol *Protocol) proposeDecision(
	ctx context.Context, id sharding.GroupID, command *statev1.DecisionCommand,
) (*statev1.DecisionResult, error) {
	call := makeDecisionCall(id, command)
	return call.Result.(*statev1.DecisionResult), protocol.runCall(ctx, call)
}

// taskTimeout bounds a task of [nodeEnvironment.ScheduleTask].
const taskTimeout = 5 * time.Second

// nodeEnvironment is the [Environment] of a ledger node. Its tasks end with ctx.
type nodeEnvironment struct {
	*router.Router
	ctx context.Context
}

func (nodeEnvironment) GetTime() time.Time { return time.Now() }

func (environment nodeEnvironment) ScheduleTask(delay time.Duration, task func(context.Context)) {
	time.AfterFunc(delay, func() {
		ctx, cancel := context.WithTimeout(environment.ctx, taskTimeout)
		defer cancel()
		if ctx.Err() == nil {
			task(ctx)
		}
	})
}
