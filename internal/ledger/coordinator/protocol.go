package coordinator

import (
	"context"
	"sync/atomic"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// Environment is all that a [Protocol] uses of the network, the clock and the scheduler.
type Environment interface {
	// RunCalls is [router.Router.RunCalls].
	RunCalls(ctx context.Context, calls []router.Call)
	// GetTime reads a monotonic clock.
	GetTime() time.Time
}

// Protocol has the coordinator's steps of the escrow protocol. It blocks only in its environment's RunCalls,
// holds no lock there, and starts no goroutine, so that the deterministic simulation can run it. It is safe for
// concurrent use, and its errors are API errors.
type Protocol struct {
	// MaxAdmitBytes bounds the patient sets of one Admit command. It must not change after the first call.
	MaxAdmitBytes int

	environment Environment
	layout      sharding.Layout
	// bases has the set that each shard last admitted for each study through this process.
	bases patient.SetCache[baseKey]
	// remembersAllKeys is indexed by decision group, and is true once the group is known to refuse every dropped key by itself.
	remembersAllKeys [budget.MaxDecisionGroupCount]atomic.Bool
}

// NewProtocol returns the protocol of one process.
func NewProtocol(environment Environment, layout sharding.Layout) *Protocol {
	return &Protocol{MaxAdmitBytes: 2 * decision.ChunkSize, environment: environment, layout: layout}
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

// nodeEnvironment is the [Environment] of a ledger node.
type nodeEnvironment struct{ *router.Router }

func (nodeEnvironment) GetTime() time.Time { return time.Now() }
