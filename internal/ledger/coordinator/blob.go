package coordinator

import (
	"context"
	"math"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
)

// maxParallelProposalCount bounds the chunks that one call has in flight.
const maxParallelProposalCount = 8

// Staging collects the large values that one command refers to. Its zero value is empty.
type Staging struct{ chunks []*statev1.DecisionCommand }

// AddBlob returns the reference to value, which is nil if value is empty.
func (staging *Staging) AddBlob(value []byte) *statev1.Blob {
	blob, chunks := decision.SplitBlob(1+rand.Uint64N(math.MaxUint64), value)
	staging.chunks = append(staging.chunks, chunks...)
	return blob
}

// ProposeStaged replicates the staged values, and then command.
func (coordinator *Coordinator) ProposeStaged(ctx context.Context, id sharding.GroupID, staging *Staging, command *statev1.DecisionCommand) (*statev1.DecisionResult, error) {
	if err := coordinator.proposeAll(ctx, id, staging.chunks); err != nil {
		return nil, err
	}
	return coordinator.router.ProposeDecision(ctx, id, command)
}

// proposeAll proposes commands in any order.
func (coordinator *Coordinator) proposeAll(ctx context.Context, id sharding.GroupID, commands []*statev1.DecisionCommand) error {
	if len(commands) == 0 {
		return nil
	}
	running, ctx := errgroup.WithContext(ctx)
	running.SetLimit(maxParallelProposalCount)
	for _, command := range commands {
		running.Go(func() error {
			_, err := coordinator.router.ProposeDecision(ctx, id, command)
			return err
		})
	}
	return running.Wait()
}
