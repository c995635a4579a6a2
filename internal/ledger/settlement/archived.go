package settlement

import (
	"context"

	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
)

// archiveProgress translates the archived part of a group's log into positions of the shards' queues. Both slices are by shard.
type archiveProgress struct {
	// Every decision before archivedPositions is archived. Those before awaitedPositions are, once awaitedIndex is.
	archivedPositions, awaitedPositions []uint64
	awaitedIndex                        uint64
}

func newArchiveProgress(shardCount int) *archiveProgress {
	return &archiveProgress{archivedPositions: make([]uint64, shardCount), awaitedPositions: make([]uint64, shardCount)}
}

// advanceProgress takes the next sample once the previous one is archived.
func (replica Replica) advanceProgress(ctx context.Context, progress *archiveProgress) {
	if !replica.IsArchived(replica.ID, progress.awaitedIndex) {
		return
	}
	progress.archivedPositions = progress.awaitedPositions
	positions := make([]uint64, len(progress.archivedPositions))
	replica.readState(func(group *decision.Group) {
		for shard := range positions {
			positions[shard] = group.GetQueueEnd(uint32(shard))
		}
	})
	// The index is read second, so that it includes every entry that the positions do.
	if index, _, err := replica.Host.ReadAppliedPosition(ctx, uint32(replica.ID)); err == nil {
		progress.awaitedPositions, progress.awaitedIndex = positions, index
	}
}
