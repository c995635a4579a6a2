package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// Snapshot is one group's key space at a log index, in the archive or in a backup.
type Snapshot struct {
	*statev1.ArchiveSnapshot
	ReadChunk repository.ChunkReader
}

// LoadFunc returns a new store with the pairs of snapshot. It returns the first error of snapshot.ReadChunk.
type LoadFunc func(snapshot Snapshot) (statestore.Store, error)

// LoadInMemory is a [LoadFunc] for small key spaces.
func LoadInMemory(snapshot Snapshot) (statestore.Store, error) {
	store := statestore.MemoryStore{}
	for _, chunk := range snapshot.Group.GetChunks() {
		pairs, err := snapshot.ReadChunk(chunk)
		if err != nil {
			return nil, err
		}
		for _, pair := range pairs {
			store.Set(pair.Key, pair.Value)
		}
	}
	return store, nil
}

// ArchiveSource is the [Source] of one epoch. It replays as much as it can read, and records what is missing.
type ArchiveSource struct {
	archive       archive.Archive
	load          LoadFunc
	snapshotNames map[uint32][]archive.SnapshotName
	backups       []Snapshot
	models        archive.ModelReader

	mutex sync.Mutex // guards the fields below
	// snapshots has the opened snapshot of each group.
	snapshots map[uint32]*statev1.ArchiveSnapshot
	coverage  Coverage
}

// Coverage describes what an [ArchiveSource] has read.
type Coverage struct {
	// UnarchivedBillionths is for [Plan].
	UnarchivedBillionths uint64
	// EndTimesUnixMs has the time of each group's last entry, or of its snapshot.
	EndTimesUnixMs map[sharding.GroupID]int64
	// EndIndexes has the log index that each group has reached.
	EndIndexes map[sharding.GroupID]uint64
	// ArchiveEndIndexes has the highest index that the archive itself shows. A backup may be ahead of it.
	ArchiveEndIndexes map[sharding.GroupID]uint64
	// HasRun is set if a snapshot is later than the start of the epoch.
	HasRun bool
	// Missing describes what the ledger has acknowledged and the archive lacks. A restore then needs a [Bound].
	Missing []error
	// Damage names the snapshots that were passed over for an older one.
	Damage []error
	// LostModels names the versions whose objects have no intact copy. It is complete only after [Ledger.Restore].
	LostModels []error
}

// NewArchiveSource lists the snapshots of stored. backups are further snapshots of the same epoch.
func NewArchiveSource(ctx context.Context, stored archive.Archive, backups []Snapshot, load LoadFunc) (*ArchiveSource, error) {
	snapshotNames, err := stored.ListSnapshots(ctx)
	return &ArchiveSource{
		archive: stored, load: load, snapshotNames: snapshotNames, backups: backups, models: stored.NewModelReader(),
		snapshots: map[uint32]*statev1.ArchiveSnapshot{},
		coverage: Coverage{
			EndTimesUnixMs: map[sharding.GroupID]int64{}, EndIndexes: map[sharding.GroupID]uint64{}, ArchiveEndIndexes: map[sharding.GroupID]uint64{},
		},
	}, err
}

// GetEarliestShardEnd returns the value for [Plan].
func (coverage Coverage) GetEarliestShardEnd() (timeUnixMs int64) {
	timeUnixMs = math.MaxInt64
	for id, endUnixMs := range coverage.EndTimesUnixMs {
		if id.GetKind() == pomonav1.GroupKind_GROUP_KIND_BUDGET_SHARD {
			timeUnixMs = min(timeUnixMs, endUnixMs)
		}
	}
	return timeUnixMs
}

// GetCoverage must follow [Replay].
func (source *ArchiveSource) GetCoverage() Coverage { return source.coverage }

// OpenSnapshot implements [Source], with the newest snapshot that has no damage. It passes over none that is unreadable.
func (source *ArchiveSource) OpenSnapshot(ctx context.Context, id sharding.GroupID) (statestore.Store, error) {
	type candidate struct {
		Snapshot
		index uint64
		err   error
	}
	var candidates []candidate
	for _, name := range source.snapshotNames[uint32(id)] {
		snapshot, err := source.readSnapshot(ctx, name)
		candidates = append(candidates, candidate{snapshot, name.Index, err})
	}
	newest := slices.IndexFunc(candidates, func(listed candidate) bool { return listed.err == nil })
	precedesWaits := newest >= 0 && candidates[newest].PrecedesWaits
	for _, backup := range source.backups {
		if backup.Group.GroupId == uint32(id) {
			candidates = append(candidates, candidate{backup, backup.Index, nil})
		}
	}
	slices.SortStableFunc(candidates, func(first, second candidate) int { return cmp.Compare(second.index, first.index) })
	var damage []error
	for _, candidate := range candidates {
		var store statestore.Store
		err := candidate.err
		if err == nil {
			store, err = source.load(candidate.Snapshot)
		}
		if repository.IsDamage(err) {
			damage = append(damage, fmt.Errorf("the snapshot of %s at index %d is damaged: %w", id, candidate.index, err))
			continue
		} else if err != nil {
			return nil, err
		}
		source.mutex.Lock()
		defer source.mutex.Unlock()
		source.snapshots[uint32(id)], source.coverage.Damage = candidate.ArchiveSnapshot, append(source.coverage.Damage, damage...)
		if len(source.snapshotNames[uint32(id)]) == 0 {
			// No call waits for the archive before the group's first snapshot, and its absence hides any hole.
			source.coverage.Missing = append(source.coverage.Missing, fmt.Errorf("%s has a backup, and no snapshot in the archive", id))
		} else if precedesWaits {
			source.coverage.Missing = append(source.coverage.Missing,
				fmt.Errorf("the archive of %s ends during the upgrade, before its calls waited for the archive", id))
		}
		return store, nil
	}
	return nil, errors.Join(append([]error{errors.New("no location has a readable snapshot")}, damage...)...)
}

func (source *ArchiveSource) readSnapshot(ctx context.Context, name archive.SnapshotName) (Snapshot, error) {
	snapshot, err := source.archive.ReadSnapshot(ctx, name)
	return Snapshot{snapshot, func(chunk *statev1.ChunkReference) ([]*statev1.KeyValuePair, error) {
		return source.archive.ReadChunk(ctx, name.GroupID, chunk)
	}}, err
}

// ReplayEarlierLog implements [Source]. Damage and holes here only raise the restore's charge, and so are no error.
func (source *ArchiveSource) ReplayEarlierLog(
	ctx context.Context, id sharding.GroupID, open func(statestore.Store) error, apply func(commands [][]byte) error,
) error {
	names := source.snapshotNames[uint32(id)]
	position := slices.IndexFunc(names, func(name archive.SnapshotName) bool { return name.Index < source.snapshots[uint32(id)].Index })
	if position < 0 {
		return nil
	}
	var store statestore.Store
	snapshot, err := source.readSnapshot(ctx, names[position])
	if err == nil {
		store, err = source.load(snapshot)
	}
	if err == nil {
		err = open(store)
	}
	if err == nil {
		_, err = source.archive.ReplayLog(ctx, map[uint32]uint64{uint32(id): snapshot.Index}, func(_ uint32, entry archive.Entry) error {
			return apply(entry.Commands)
		})
	}
	if repository.IsDamage(err) || errors.Is(err, archive.ErrIncomplete) {
		return nil
	}
	return err
}

// ReadLogs implements [Source].
func (source *ArchiveSource) ReadLogs(ctx context.Context, ids []sharding.GroupID, apply func(sharding.GroupID, [][]byte) error) error {
	afterIndexes := map[uint32]uint64{}
	for _, id := range ids {
		afterIndexes[uint32(id)] = source.snapshots[uint32(id)].Index
	}
	ends, err := source.archive.ReplayLog(ctx, afterIndexes, func(groupID uint32, entry archive.Entry) error {
		return apply(sharding.GroupID(groupID), entry.Commands)
	})
	coverage := &source.coverage
	if errors.Is(err, archive.ErrIncomplete) {
		coverage.Missing = append(coverage.Missing, err)
	} else if err != nil {
		return err
	}
	for groupID, end := range ends {
		// A leader uses a share only after a write that states it, so the group's last write has the one in force.
		snapshot, billionths := source.snapshots[groupID], end.MaxUnarchivedBillionths
		if end.Index == snapshot.Index {
			billionths = max(billionths, snapshot.MaxUnarchivedBillionths)
		}
		coverage.UnarchivedBillionths = max(coverage.UnarchivedBillionths, billionths)
		coverage.HasRun = coverage.HasRun || snapshot.Index > archive.ImportedIndex
		coverage.EndIndexes[sharding.GroupID(groupID)], coverage.ArchiveEndIndexes[sharding.GroupID(groupID)] = end.Index, end.KnownIndex
		coverage.EndTimesUnixMs[sharding.GroupID(groupID)] = max(end.TimeUnixMs, snapshot.TimeUnixMs)
	}
	return nil
}

// ReadModel implements [Source].
func (source *ArchiveSource) ReadModel(ctx context.Context, study string, version uint64) (weights, optimizerState []byte, err error) {
	model, err := source.models.ReadModel(ctx, study, version)
	if errors.Is(err, repository.ErrCorrupt) {
		source.mutex.Lock()
		defer source.mutex.Unlock()
		source.coverage.LostModels = append(source.coverage.LostModels, fmt.Errorf("version %d of study %q is lost: %w", version, study, err))
	}
	if repository.IsDamage(err) {
		return nil, nil, nil
	}
	return model.GetWeights(), model.GetOptimizerState(), err
}
