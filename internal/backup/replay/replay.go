// Package replay builds a restored ledger's key spaces from an archive. It changes them only through Apply.
//
// [Replay] brings each group to the end of its archived log. Those ends are different instants, in no particular
// order, so [Ledger.Restore] then gives each group what the others know, in one restore command.
//
// The package has no clock, randomness or file. With a ParallelCount of 1, its result and the order of its calls to a
// [Source] depend only on its arguments, so that the simulation can run it.
package replay

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/ledger/state/catalog"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/ledger/state/machines"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
)

const (
	// maxOpenShardCount bounds the shards that are in memory at once. Each batch of them reads the log again.
	maxOpenShardCount = 64
	// flushIntervalBytes of commands separate two flushes of a group, which release what it keeps for the next one.
	flushIntervalBytes = 256 << 20
	// publicationIntervalEntries separate two updates of a group's queuePositions or floorSequence.
	publicationIntervalEntries = 64
)

// Source is an archive. It and its stores report a failure during a command by calling [storage.Fail].
type Source interface {
	// OpenSnapshot returns a writable store that has the group's snapshot. It is called once for each group.
	OpenSnapshot(ctx context.Context, id sharding.GroupID) (statestore.Store, error)
	// ReadLogs passes to apply the commands that follow the snapshots of ids, each group's in order. Calls for different
	// groups may be concurrent.
	ReadLogs(ctx context.Context, ids []sharding.GroupID, apply func(id sharding.GroupID, commands [][]byte) error) error
	// ReplayEarlierLog passes to open the group's snapshot before that of OpenSnapshot, and to apply the readable commands
	// after it. It does nothing if there is none. It follows ReadLogs.
	ReplayEarlierLog(ctx context.Context, id sharding.GroupID, open func(statestore.Store) error, apply func(commands [][]byte) error) error
	// ReadModel returns nil if the archive has no readable copy of the version outside its snapshots and logs.
	ReadModel(ctx context.Context, study string, version uint64) (weights, optimizerState []byte, err error)
}

// group is one group's state. Only one goroutine uses it at a time.
type group struct {
	id    sharding.GroupID
	store statestore.Store
	// machine is nil while a shard is not in memory.
	machine        *versioned.Machine
	unflushedBytes int
	// entryCount counts the replayed entries.
	entryCount uint64
	// references and queuePositions are set for a shard. queuePositions is by decision group, whose replays read it concurrently.
	references     budget.References
	queuePositions []atomic.Uint64
	// recovery is set for a decision group. earlierRecovery is set only by [Ledger.recoverEarlierDecisions].
	recovery, earlierRecovery *decision.Recovery
	// floorSequence is set for a decision group. The shards' replays read it concurrently, to prune their directHolds.
	floorSequence atomic.Uint64
	directHolds   []directHold
}

// Ledger is every group's state at the end of its archived log.
type Ledger struct {
	source        Source
	layout        sharding.Layout
	parallelCount int

	catalog                *group
	shards, decisionGroups []*group
}

// Replay opens each group's snapshot and applies its log. It works on parallelCount groups at a time.
func Replay(ctx context.Context, source Source, layout sharding.Layout, parallelCount int) (*Ledger, error) {
	ledger := &Ledger{source: source, layout: layout, parallelCount: parallelCount, catalog: &group{id: sharding.Catalog}}
	for index := range uint32(layout.ShardCount) {
		ledger.shards = append(ledger.shards, &group{id: sharding.MakeShardID(index), queuePositions: make([]atomic.Uint64, layout.DecisionGroupCount)})
	}
	for index := range uint32(layout.DecisionGroupCount) {
		ledger.decisionGroups = append(ledger.decisionGroups, &group{id: sharding.MakeDecisionGroupID(index)})
	}

	// The decision groups join the last batch, so that no shard's replay starts after theirs. Each then keeps only the few
	// decisions by which it is ahead of a shard.
	for remaining := ledger.shards; len(remaining) > 0; {
		shards := remaining[:min(len(remaining), maxOpenShardCount)]
		groups := shards
		if remaining = remaining[len(shards):]; len(remaining) == 0 {
			groups = slices.Concat(shards, ledger.decisionGroups, []*group{ledger.catalog})
		}
		if err := ledger.replayGroups(ctx, groups); err != nil {
			return nil, err
		}
		if err := ledger.visitGroups(ctx, shards, func(shard *group) error {
			shard.references = shard.machine.StateMachine.(*budget.Shard).ListReferences()
			if shard.publishProgress(); len(ledger.shards) > maxOpenShardCount {
				shard.closeMachine()
			}
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return ledger, ledger.visitGroups(ctx, ledger.decisionGroups, func(replayed *group) error { return ledger.recoverEarlierDecisions(ctx, replayed) })
}

// recoverEarlierDecisions replays a decision group again from its previous snapshot, if the newest one has discarded
// decisions that a shard's archived log has not settled. Their holds would otherwise be charged in full. Only the
// decisions are taken from that replay, and they are final, so it may end anywhere.
func (ledger *Ledger) recoverEarlierDecisions(ctx context.Context, replayed *group) error {
	if !slices.ContainsFunc(ledger.shards, func(shard *group) bool {
		return len(shard.references.Holds) > 0 &&
			!replayed.recovery.HasDecisionsFrom(shard.id.GetIndex(), shard.queuePositions[replayed.id.GetIndex()].Load())
	}) {
		return nil
	}
	earlier := &group{id: replayed.id}
	err := ledger.source.ReplayEarlierLog(ctx, earlier.id, func(store statestore.Store) error {
		earlier.store = store
		return ledger.startReplay(earlier)
	}, earlier.replayEntry)
	replayed.earlierRecovery = earlier.recovery
	return err
}

// startReplay opens the group's store.
func (ledger *Ledger) startReplay(opened *group) error {
	if err := opened.openMachine(); err != nil {
		return err
	}
	switch machine := opened.machine.StateMachine.(type) {
	case *budget.Shard:
		ledger.observeHolds(opened, machine)
	case *decision.Group:
		opened.recovery = machine.StartRecovery(func(shard uint32) uint64 {
			return ledger.shards[shard].queuePositions[opened.id.GetIndex()].Load()
		})
	}
	opened.publishProgress()
	return nil
}

func (ledger *Ledger) replayGroups(ctx context.Context, groups []*group) error {
	if err := ledger.visitGroups(ctx, groups, func(opened *group) (err error) {
		if opened.store, err = ledger.source.OpenSnapshot(ctx, opened.id); err != nil {
			return err
		}
		return ledger.startReplay(opened)
	}); err != nil {
		return err
	}
	var ids []sharding.GroupID
	groupsByID := map[sharding.GroupID]*group{}
	for _, opened := range groups {
		ids, groupsByID[opened.id] = append(ids, opened.id), opened
	}
	return ledger.source.ReadLogs(ctx, ids, func(id sharding.GroupID, commands [][]byte) error { return groupsByID[id].replayEntry(commands) })
}

func (group *group) replayEntry(commands [][]byte) error {
	if err := storage.CatchFailure(func() { group.applyEntry(commands) }); err != nil {
		return fmt.Errorf("%s: %w", group.id, err)
	}
	return nil
}

func (group *group) applyEntry(commands [][]byte) {
	for _, command := range commands {
		group.machine.Apply(command)
		group.unflushedBytes += len(command)
	}
	if group.unflushedBytes >= flushIntervalBytes {
		group.machine.Flush()
		group.unflushedBytes = 0
	}
	if group.entryCount++; group.entryCount%publicationIntervalEntries == 0 {
		group.publishProgress()
	}
}

// publishProgress tells the other groups' replays what they need not keep.
func (group *group) publishProgress() {
	if group.recovery != nil {
		group.floorSequence.Store(group.recovery.GetFloorSequence())
	}
	for index := range group.queuePositions {
		group.queuePositions[index].Store(group.machine.StateMachine.(*budget.Shard).GetQueuePosition(uint32(index)))
	}
}

func (ledger *Ledger) visitGroups(ctx context.Context, groups []*group, visit func(*group) error) error {
	visits, ctx := errgroup.WithContext(ctx)
	visits.SetLimit(ledger.parallelCount)
	for _, visited := range groups {
		visits.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return visited.run(visit)
		})
	}
	return visits.Wait()
}

// run returns the error of visit, or of a [storage.Fail] in it, with the group's name.
func (group *group) run(visit func(*group) error) (err error) {
	failure := storage.CatchFailure(func() { err = visit(group) })
	if err = cmp.Or(failure, err); err != nil {
		return fmt.Errorf("%s: %w", group.id, err)
	}
	return nil
}

func (group *group) openMachine() (err error) {
	if group.machine == nil {
		group.machine, err = machines.Open(group.id, group.store, func(err error) { storage.Fail("%w", err) })
	}
	return err
}

func (group *group) closeMachine() {
	group.machine.Flush()
	group.machine = nil
}

// result is the answer of any state machine.
type result interface {
	proto.Message
	GetError() *pomonav1.Error
}

// tryCommand applies a command of the current version, and returns its rejection, if any.
func (group *group) tryCommand(command proto.Message, answer result) error {
	group.machine.Apply(statestore.Marshal(&statev1.VersionCommand{EnterVersion: clusterversion.Current}))
	if err := proto.Unmarshal(group.machine.Apply(statestore.Marshal(command)), answer); err != nil || answer.GetError() == nil {
		return err
	}
	return apierror.FromDetail(answer.GetError())
}

// applyCommand is tryCommand for a command that must succeed.
func (group *group) applyCommand(command proto.Message, answer result) {
	if err := group.tryCommand(command, answer); err != nil {
		storage.Fail("%w", err)
	}
}

func (group *group) runQuery(query proto.Message, answer result) {
	if err := proto.Unmarshal(group.machine.Query(statestore.Marshal(query)), answer); err != nil {
		storage.Fail("%w", err)
	}
}

// GetCatalog returns the catalog, which the caller must not change.
func (ledger *Ledger) GetCatalog() *catalog.Catalog {
	return ledger.catalog.machine.StateMachine.(*catalog.Catalog)
}
