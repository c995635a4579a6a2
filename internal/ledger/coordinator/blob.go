package coordinator

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
)

// maxParallelProposalCount bounds the chunks that one call has in flight.
const maxParallelProposalCount = 8

// Staging collects the large values that one command refers to. Its zero value is empty.
type Staging struct{ Chunks []*statev1.DecisionCommand }

// AddBlob returns the reference to value, which is nil if value is empty.
func (staging *Staging) AddBlob(value []byte) *statev1.Blob {
	blob, chunks := decision.SplitBlob(1+rand.Uint64N(math.MaxUint64), value)
	staging.Chunks = append(staging.Chunks, chunks...)
	return blob
}

// ProposeStaged replicates the staged values, and then command.
func (protocol *Protocol) ProposeStaged(
	ctx context.Context, id sharding.GroupID, staging *Staging, command *statev1.DecisionCommand,
) (*statev1.DecisionResult, error) {
	if err := protocol.proposeAll(ctx, id, staging.Chunks); err != nil {
		return nil, err
	}
	return protocol.proposeDecision(ctx, id, command)
}

// proposeAll proposes commands in any order.
func (protocol *Protocol) proposeAll(
	ctx context.Context, id sharding.GroupID, commands []*statev1.DecisionCommand,
) error {
	for batch := range slices.Chunk(commands, maxParallelProposalCount) {
		calls := make([]router.Call, len(batch))
		for index, command := range batch {
			calls[index] = makeDecisionCall(id, command)
		}
		protocol.environment.RunCalls(ctx, calls)
		for _, call := range calls {
			if call.Err != nil {
				return call.Err
			}
		}
	}
	return nil
}
