package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/pomona-consortium/pomona/internal/archive"
)

// maxReplayCount bounds the reads of an archive whose running ledger prunes faster than it can be read.
const maxReplayCount = 3

// repeatIfPruned calls read again if it has failed, and the running ledger has meanwhile pruned a snapshot that was a group's
// newest. The log after that snapshot is then gone too, and neither is damage.
func (view *epochView) repeatIfPruned(ctx context.Context, read func() error) error {
	if view.IsFenced {
		return read()
	}
	for replayCount := 1; ; replayCount++ {
		before, err := view.ListSnapshots(ctx)
		if err != nil {
			return err
		} else if err = read(); err == nil {
			return nil
		}
		if after, listErr := view.ListSnapshots(ctx); listErr != nil || !hasPrunedNewestSnapshot(before, after) {
			return err
		} else if replayCount == maxReplayCount {
			return fmt.Errorf("the running ledger has pruned its snapshots during each of %d reads, which can cause the following errors in an "+
				"intact archive: raise ledger.archive.snapshot_interval_s above the duration of a read, and repeat the command: %w", maxReplayCount, err)
		}
	}
}

func hasPrunedNewestSnapshot(before, after map[uint32][]archive.SnapshotName) bool {
	for groupID, names := range before {
		// An idle group's snapshots have equal indexes, so only a new name shows that the group is being written.
		hasNewName := slices.ContainsFunc(after[groupID], func(name archive.SnapshotName) bool { return !slices.Contains(names, name) })
		if hasNewName && !slices.Contains(after[groupID], names[0]) {
			return true
		}
	}
	return false
}
