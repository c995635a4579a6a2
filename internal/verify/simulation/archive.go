package simulation

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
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
	// isBridge marks the snapshots that no earlier one and its log can replace, by [formatSnapshotPrefix].
	isBridge map[string]bool
	// operationStops ends the coroutines of the operations in progress.
	operationStops map[*error]func()
}

func (simulation *Simulation) createArchive() {
	state := &archiveState{ArchiveConfig: simulation.config.Archive, isBridge: map[string]bool{}, operationStops: map[*error]func(){}}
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

func (state *archiveState) findGroup(id sharding.GroupID) int {
	return slices.Index(state.GroupIDs, id)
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
	// IsDamaged is set if every copy of one object was unreadable, and the restore has not refused.
	IsDamaged bool
	// ChargedBillionths is the share that the restore has charged, and MaxUnarchivedBillionths the highest that has been configured.
	ChargedBillionths, MaxUnarchivedBillionths uint64
}

// RestoreArchive fences each location in turn, restores the ledger, and passes the result to done. That is nil if a group
// has no snapshot yet, or if the restore has refused an archive that this call has damaged. The nodes run on, as an old majority that never stops, until [Simulation.RemoveFences].
func (simulation *Simulation) RestoreArchive(done func(*Restore)) {
	var delay time.Duration
	for _, fenced := range simulation.archive.stored.Locations {
		simulation.Schedule(delay, func() { simulation.Fail(fenced.WriteFence(context.Background(), "")) })
		delay += simulation.DrawDuration(0, 100*time.Millisecond)
	}
	simulation.Schedule(delay, func() {
		isDamaged, mayRefuse, repair := simulation.damageObject()
		restore, err := simulation.replayArchive(context.Background())
		if repair(); mayRefuse && (errors.Is(err, archive.ErrIncomplete) || repository.IsDamage(err)) {
			simulation.IncrementCounter("restore/damage_refused")
			restore, err = nil, nil
		} else if isDamaged && restore != nil {
			simulation.IncrementCounter("restore/damage_tolerated")
			restore.IsDamaged = true
		}
		simulation.logger.Info("restored", "error", err)
		if simulation.Fail(err); err == nil {
			done(restore)
		}
	})
}

// damageObject may overwrite a late segment or a snapshot, in some locations, until repair is called. isDamaged is set if
// no copy is left, and mayRefuse if other objects need not make up for it.
func (simulation *Simulation) damageObject() (isDamaged, mayRefuse bool, repair func()) {
	collection, locations := drawElement(simulation, []string{"log-0", "log-0", "snapshots-0"}), simulation.archive.locations
	names := slices.Sorted(maps.Keys(drawElement(simulation, locations).objectsByCollection[collection]))
	if len(names) == 0 || simulation.DrawChance(0.6) {
		return false, false, func() {}
	}
	name, originals := drawElement(simulation, names[max(0, len(names)-15):]), map[*location][]byte{}
	isDamaged = true
	for _, damaged := range locations {
		if object := damaged.objectsByCollection[collection][name]; object != nil && simulation.DrawChance(0.8) {
			originals[damaged], damaged.objectsByCollection[collection][name] = object, object[:len(object)-1]
		} else if object != nil {
			isDamaged = false
		}
	}
	prefix, _, _ := strings.Cut(name, "-")
	return isDamaged, isDamaged && (collection == "log-0" || simulation.archive.isBridge[prefix]), func() {
		for damaged, object := range originals {
			damaged.objectsByCollection[collection][name] = object
		}
	}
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
	source := &checkedSource{simulation: simulation, commandCounts: make([]int, len(state.GroupIDs))}
	var err error
	if source.ArchiveSource, err = replay.NewArchiveSource(ctx, state.stored, nil, replay.LoadInMemory); err != nil {
		return nil, err
	}
	ledger, err := replay.Replay(ctx, source, state.Layout, 1)
	coverage := source.GetCoverage()
	if err := errors.Join(append(coverage.Missing, err)...); err != nil {
		return nil, fmt.Errorf("the restore has failed: %w", err)
	}
	result, err := ledger.Restore(ctx, replay.Plan{RestoreID: "restored", UnarchivedBillionths: coverage.UnarchivedBillionths, Secret: make([]byte, 32)})
	return &Restore{
		Result: result, CommandCounts: source.commandCounts, ChargedBillionths: coverage.UnarchivedBillionths, MaxUnarchivedBillionths: state.maxBillionths,
	}, err
}

// checkedSource removes the checker's additions from snapshots and logs, and requires them to be a prefix of the history.
type checkedSource struct {
	*replay.ArchiveSource
	simulation    *Simulation
	commandCounts []int
}

// takeCommandCount removes the checker's key from a snapshot.
func takeCommandCount(store statestore.Store) int {
	count, found := store.Get(countKey)
	if store.Delete(countKey); !found {
		return 0
	}
	return int(binary.BigEndian.Uint64(count))
}

func (source *checkedSource) OpenSnapshot(ctx context.Context, id sharding.GroupID) (statestore.Store, error) {
	store, err := source.ArchiveSource.OpenSnapshot(ctx, id)
	if err == nil {
		source.commandCounts[source.simulation.archive.findGroup(id)] = takeCommandCount(store)
	}
	return store, err
}

func (source *checkedSource) ReadLogs(ctx context.Context, ids []sharding.GroupID, apply func(sharding.GroupID, [][]byte) error) error {
	return source.ArchiveSource.ReadLogs(ctx, ids, func(id sharding.GroupID, commands [][]byte) error {
		replayed, err := source.checkCommands(id, commands, &source.commandCounts[source.simulation.archive.findGroup(id)])
		return cmp.Or(err, apply(id, replayed))
	})
}

func (source *checkedSource) ReplayEarlierLog(ctx context.Context, id sharding.GroupID, open func(statestore.Store) error, apply func([][]byte) error) error {
	commandCount := 0
	return source.ArchiveSource.ReplayEarlierLog(ctx, id, func(store statestore.Store) error {
		commandCount = takeCommandCount(store)
		source.simulation.IncrementCounter("restore/earlier_snapshot")
		return open(store)
	}, func(commands [][]byte) error {
		replayed, err := source.checkCommands(id, commands, &commandCount)
		return cmp.Or(err, apply(replayed))
	})
}

// checkCommands requires that commands follow the first commandCount of the history, and returns them without their IDs.
func (source *checkedSource) checkCommands(id sharding.GroupID, commands [][]byte, commandCount *int) (replayed [][]byte, err error) {
	history := source.simulation.groups[source.simulation.archive.findGroup(id)].checker.history
	for _, command := range commands {
		if proposalID := binary.BigEndian.Uint64(command); *commandCount == len(history) || history[*commandCount].id != proposalID {
			return nil, fmt.Errorf("the archive has proposal %d as command %d of %s, and the history has not", proposalID, *commandCount+1, id)
		}
		*commandCount, replayed = *commandCount+1, append(replayed, command[proposalIDBytes:])
	}
	return replayed, nil
}

// IsOnlyInSnapshot reports whether an archived command, whose position counts from 1, is missing from the logs that follow
// the group's two newest snapshots.
func (simulation *Simulation) IsOnlyInSnapshot(groupID uint32, position int) bool {
	state, ctx := simulation.archive, context.Background()
	id := uint32(state.GroupIDs[groupID])
	names := slices.CompactFunc(testutil.Must(state.stored.ListSnapshots(ctx))[id], func(first, second archive.SnapshotName) bool { return first.Index == second.Index })
	isInLog := false
	for _, name := range names[:min(2, len(names))] {
		// The log after the previous snapshot may have a hole.
		_, _ = state.stored.ReplayLog(ctx, map[uint32]uint64{id: name.Index}, func(_ uint32, entry archive.Entry) error {
			isInLog = isInLog || slices.ContainsFunc(entry.Commands, func(command []byte) bool {
				return binary.BigEndian.Uint64(command) == simulation.groups[groupID].checker.history[position-1].id
			})
			return nil
		})
	}
	return !isInLog
}
