package storage

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/pomona-consortium/pomona/internal/replication/blockfile"
	"github.com/pomona-consortium/pomona/internal/replication/raftlog"
	"github.com/pomona-consortium/pomona/internal/replication/valuestore"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// ErrAlreadyInitialized reports an [Engine.InitGroups] of a group that is on disk.
var ErrAlreadyInitialized = errors.New("already initialized")

// Options sets the sizes of an [Engine]. They may differ from one start to the next.
type Options struct {
	Log raftlog.Options
	// LargeValueBytes is the size from which a value of a key space goes to the value store.
	LargeValueBytes int
	// Sleep, unless it is nil, paces the writes for which no command waits: checkpoints and spare segments.
	Sleep func(time.Duration)
}

// A burst of writes delays the log's syncs, and a disk with a throughput quota stalls them until its next interval. So a
// background write pauses after each megabyte. maxPauseCount bounds the time that this adds to a large one.
const (
	backgroundWritePause = 30 * time.Millisecond
	maxPauseCount        = 32
)

// DefaultOptions suits a real disk.
var DefaultOptions = Options{
	// The global generator is ChaCha8, which the operating system seeds.
	Log:             raftlog.Options{SegmentBytes: 8 << 20, SeparateBytes: 64 << 10, SpareCount: 32, DrawRandom: rand.Uint64},
	LargeValueBytes: 16 << 10,
}

// Engine is a node's storage. Like a [Disk], it reports errors by calling [Fail],
// and is safe for concurrent use. It has three parts:
//
//   - the log, with every group's entries and hard state;
//   - a Disk, with every group's checkpoint;
//   - the value store, with the large values of both.
//
// No write spans two parts, so their order keeps them consistent. A value is
// durable before a reference to it, an entry before a checkpoint that includes it,
// and that checkpoint before the log drops the entry. The checkpoint alone decides
// the applied index at a restart.
type Engine struct {
	Log     *raftlog.Log
	disk    Disk
	values  *valuestore.Store
	options Options

	mutex      sync.Mutex // guards groupDisks
	groupDisks map[Group]*GroupDisk
}

func requireSuccess(err error) {
	if err != nil {
		Fail("%w", err)
	}
}

// OpenEngine opens or creates the log and the value store in directory. The caller keeps ownership of disk.
func OpenEngine(disk Disk, directory blockfile.Directory, options Options) *Engine {
	values, err := valuestore.Open(directory)
	requireSuccess(err)
	log, err := raftlog.Open(directory, values, options.Log)
	requireSuccess(err)
	engine := &Engine{Log: log, disk: disk, values: values, options: options, groupDisks: map[Group]*GroupDisk{}}
	engine.verifyChains()
	engine.restoreReferences()
	engine.migrateLogs()
	return engine
}

// Close closes the log and the value store.
func (engine *Engine) Close() error { return errors.Join(engine.Log.Close(), engine.values.Close()) }

// InitGroups atomically creates groups whose logs start at index 1 and term 1.
func (engine *Engine) InitGroups(votersByGroup map[uint32][]uint64) error {
	return engine.ImportGroups(votersByGroup, func() error { return nil })
}

// ImportGroups is like [Engine.InitGroups], but first calls writeState, which durably writes the groups' key spaces
// in generation 0. After an error or a crash no group exists, and the next call deletes what writeState wrote.
func (engine *Engine) ImportGroups(votersByGroup map[uint32][]uint64, writeState func() error) error {
	var batch Batch
	for groupID, voters := range votersByGroup {
		if Group(groupID).ReadCheckpoint(engine.disk).Position.Index != 0 {
			return fmt.Errorf("group %d is %w", groupID, ErrAlreadyInitialized)
		}
		Group(groupID).SetCheckpoint(&batch, Checkpoint{
			Position:   wire.Position{Index: 1, Term: 1},
			Membership: wire.Membership{Index: 1, Voters: slices.Sorted(slices.Values(voters))},
		})
	}
	for _, groupID := range engine.ListGroups() {
		if votersByGroup[groupID] != nil {
			engine.DeleteGroup(Group(groupID))
		}
	}
	if err := writeState(); err != nil {
		return err
	}
	for _, groupID := range slices.Sorted(maps.Keys(votersByGroup)) {
		engine.GetGroupDisk(Group(groupID)).extendChain(&batch)
	}
	engine.disk.Write(batch, true)
	return nil
}

// ListGroups returns the stored groups in ascending order, including any that
// has only a part of its first snapshot, or whose deletion was interrupted.
func (engine *Engine) ListGroups() []uint32 {
	groupIDs := slices.Concat(listGroups(engine.disk, tagCheckpoint), listGroups(engine.disk, tagState), engine.Log.ListGroups())
	slices.Sort(groupIDs)
	return slices.Compact(groupIDs)
}

// DeleteGroup deletes all of a group's data.
func (engine *Engine) DeleteGroup(group Group) {
	var batch Batch
	for _, tag := range []byte{tagCheckpoint, tagDiverged, tagState} {
		batch.deletePrefix(group.makeKey(tag))
	}
	engine.GetGroupDisk(group).Write(batch, true)
	engine.WriteLog(raftlog.Record{GroupID: uint32(group)})
}

// WriteLog is [raftlog.Log.Write].
func (engine *Engine) WriteLog(records ...raftlog.Record) {
	requireSuccess(engine.Log.Write(records...))
}

// PrepareSpare is [raftlog.Log.PrepareSpare].
func (engine *Engine) PrepareSpare() { requireSuccess(engine.Log.PrepareSpare(engine.newPauseFunc())) }

// ShrinkValues is [valuestore.Store.Shrink].
func (engine *Engine) ShrinkValues() { requireSuccess(engine.values.Shrink(engine.newPauseFunc())) }

// newPauseFunc returns the function that one background write calls after each megabyte.
func (engine *Engine) newPauseFunc() func() {
	pauseCount := 0
	return func() {
		if pauseCount++; pauseCount <= maxPauseCount && engine.options.Sleep != nil {
			engine.options.Sleep(backgroundWritePause)
		}
	}
}

// ReadEntries is [raftlog.Log.ReadEntries].
func (engine *Engine) ReadEntries(group Group, previousIndex, lastIndex, maxBytes uint64) []*raftpb.Entry {
	entries, err := engine.Log.ReadEntries(uint32(group), previousIndex, lastIndex, maxBytes)
	requireSuccess(err)
	return entries
}

// LoadLog returns the state of a group's log, and the entries after its checkpoint at position.
//
// A new group, a deleted one and one that was installing a snapshot have a
// checkpoint that their log does not contain. A checkpoint is committed, so such a
// log has no entry that is needed. It is ignored, and the next write replaces it.
func (engine *Engine) LoadLog(group Group, position wire.Position) (raftlog.State, []*raftpb.Entry) {
	state := engine.Log.GetState(uint32(group))
	if state.Term < position.Term {
		state.Term, state.Vote = position.Term, 0
	}
	if stored, found := engine.Log.GetPosition(uint32(group), position.Index); found && stored == position {
		state.CommitIndex = max(state.CommitIndex, position.Index)
		return state, engine.ReadEntries(group, position.Index, state.LastIndex, math.MaxUint64)
	}
	if position.Index != 0 && position.Index < state.Previous.Index {
		Fail("%w: the log of group %d starts after index %d, and its checkpoint is at index %d",
			ErrCorrupt, group, state.Previous.Index, position.Index)
	}
	state.Previous, state.LastIndex, state.CommitIndex = position, position.Index, position.Index
	return state, nil
}
