package simulation

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/backup/replay"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// ArchiveConfig makes the groups a ledger's: their results wait for an archive (archiver.go) in one or two locations
// (location.go), from which [Simulation.RestoreArchive] restores them.
type ArchiveConfig struct {
	Layout sharding.Layout
	// GroupIDs is indexed like [Config.Groups].
	GroupIDs []sharding.GroupID
	Policies []*pomonav1.Policy
}

var getArchiveKey = sync.OnceValue(func() *repository.Key {
	return testutil.Must(repository.ParseKey(testutil.Must(repository.GenerateKey())))
})

// archiveState is what all nodes share of the archive.
type archiveState struct {
	*ArchiveConfig
	locations []*location
	// stored reaches every location at once, as a restore does after the operator has reconnected them.
	stored archive.Archive
	// billionths is max_unarchived_share, and maxBillionths its highest value so far.
	billionths, maxBillionths uint64
	snapshotInterval          time.Duration
	// operationStops ends the coroutines of the operations in progress.
	operationStops map[*error]func()
}

func (simulation *Simulation) createArchive() {
	state := &archiveState{ArchiveConfig: simulation.config.Archive, operationStops: map[*error]func(){}}
	simulation.archive, state.stored.Key = state, getArchiveKey()
	state.snapshotInterval = drawElement(simulation, []time.Duration{4 * time.Second, time.Hour})
	for id := range drawElement(simulation, []uint64{1, 2, 2}) {
		added := &location{simulation: simulation, id: id, objectsByCollection: map[string]map[string][]byte{}}
		state.locations, state.stored.Locations = append(state.locations, added), append(state.stored.Locations, added.open())
		simulation.Fail(state.stored.SelectLocation(added.open()).WriteMarker(context.Background(), id))
	}
	changeShare := func() {
		state.billionths = drawElement(simulation, []uint64{0, 1, 2, 2, 4}) * archive.BillionthsPerShare / 10
		state.maxBillionths = max(state.maxBillionths, state.billionths)
	}
	if changeShare(); simulation.DrawChance(0.3) {
		simulation.repeatDuringFaults(2*time.Second, changeShare)
	}
	simulation.repeatDuringFaults(drawElement(simulation, []time.Duration{time.Second, 4 * time.Second}), func() {
		drawElement(simulation, state.locations).injectFault()
	})
	simulation.repeatDuringFaults(6*time.Second, simulation.maintainLocation)
}

func (state *archiveState) stopOperations() {
	for _, stop := range state.operationStops {
		stop()
	}
}

// maintainLocation prunes or backfills one location, as the catalog's leader does.
func (simulation *Simulation) maintainLocation() {
	state, ctx := simulation.archive, context.Background()
	target := drawElement(simulation, state.locations)
	var groupIDs []uint32
	for _, id := range state.GroupIDs {
		groupIDs = append(groupIDs, uint32(id))
	}
	if simulation.DrawChance(0.7) {
		simulation.IncrementCounter("archive/pruned")
		simulation.Fail(state.stored.PruneLocation(ctx, target.open(), groupIDs))
	} else {
		simulation.IncrementCounter("archive/backfilled")
		simulation.Fail(state.stored.Backfill(ctx, target.open(), groupIDs))
	}
}

// Restore is a ledger that was restored from the archive.
type Restore struct {
	*replay.Result
	// CommandCounts has, for each group, how many of its committed commands the archive had.
	CommandCounts []int
	// SnapshotCommandCounts has how many of those were in the snapshot from which the replay started.
	SnapshotCommandCounts []int
	// MaxUnarchivedBillionths is the highest share that has been configured.
	MaxUnarchivedBillionths uint64
}

// RestoreArchive fences each location in turn, restores the ledger, and passes the result to done. That is nil if a group
// has no snapshot yet. The nodes run on, as an old majority that never stops, until [Simulation.RemoveFences].
func (simulation *Simulation) RestoreArchive(done func(*Restore)) {
	var delay time.Duration
	for _, fenced := range simulation.archive.stored.Locations {
		simulation.Schedule(delay, func() { simulation.Fail(fenced.WriteFence(context.Background(), "")) })
		delay += simulation.DrawDuration(0, 100*time.Millisecond)
	}
	simulation.Schedule(delay, func() {
		restore, err := simulation.replayArchive(context.Background())
		simulation.logger.Info("restored", "error", err)
		if simulation.Fail(err); err == nil {
			done(restore)
		}
	})
}

// RemoveFences lets the run continue on the original ledger, for which the restore was then an outage of every location.
func (simulation *Simulation) RemoveFences() {
	for _, fenced := range simulation.archive.locations {
		simulation.Fail(fenced.DeleteObject(context.Background(), "control/fence.0"))
	}
}

func (simulation *Simulation) replayArchive(ctx context.Context) (*Restore, error) {
	state := simulation.archive
	if namesByGroup, err := state.stored.ListSnapshots(ctx); err != nil || len(namesByGroup) < len(state.GroupIDs) {
		return nil, err
	}
	source := &checkedSource{simulation: simulation, commandCounts: make([]int, len(state.GroupIDs)), snapshotCommandCounts: make([]int, len(state.GroupIDs))}
	var err error
	if source.ArchiveSource, err = replay.NewArchiveSource(ctx, state.stored, nil, source.loadSnapshot); err != nil {
		return nil, err
	}
	ledger, err := replay.Replay(ctx, source, state.Layout, 1)
	coverage := source.GetCoverage()
	if err := errors.Join(append(coverage.Missing, err)...); err != nil {
		return nil, fmt.Errorf("the restore of an intact archive has failed: %w", err)
	}
	result, err := ledger.Restore(ctx, replay.Plan{RestoreID: "restored", UnarchivedBillionths: coverage.UnarchivedBillionths, Secret: make([]byte, 32)})
	return &Restore{result, source.commandCounts, source.snapshotCommandCounts, state.maxBillionths}, err
}

// checkedSource removes the checker's additions from snapshots and logs, and requires them to be a prefix of the history.
type checkedSource struct {
	*replay.ArchiveSource
	simulation    *Simulation
	commandCounts, snapshotCommandCounts []int
}

func (source *checkedSource) loadSnapshot(snapshot replay.Snapshot) (statestore.Store, error) {
	store, err := replay.LoadInMemory(snapshot)
	if err != nil {
		return nil, err
	}
	index := slices.Index(source.simulation.archive.GroupIDs, sharding.GroupID(snapshot.Group.GroupId))
	source.commandCounts[index] = 0
	if count, found := store.Get(countKey); found {
		source.commandCounts[index] = int(binary.BigEndian.Uint64(count))
		store.Delete(countKey)
	}
	source.snapshotCommandCounts[index] = source.commandCounts[index]
	return store, nil
}

func (source *checkedSource) ReadLogs(ctx context.Context, ids []sharding.GroupID, apply func(sharding.GroupID, [][]byte) error) error {
	return source.ArchiveSource.ReadLogs(ctx, ids, func(id sharding.GroupID, commands [][]byte) error {
		index := slices.Index(source.simulation.archive.GroupIDs, id)
		history, replayed := source.simulation.groups[index].checker.history, make([][]byte, len(commands))
		for position, command := range commands {
			count := source.commandCounts[index]
			if proposalID := binary.BigEndian.Uint64(command); count == len(history) || history[count].id != proposalID {
				return fmt.Errorf("the archive has proposal %d as command %d of group %d, and the history has not", proposalID, count+1, index)
			}
			source.commandCounts[index], replayed[position] = count+1, command[proposalIDBytes:]
		}
		return apply(id, replayed)
	})
}
