package replica

import (
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// This file lets the caller copy the committed log to an archive.
//
// The leader reads the log, and now and then commits a mark: the index up to which the archive has it. Every replica keeps
// the entries after the last mark, within the bounds of its retention. So a new leader, also after a restart of all nodes,
// continues where the archive ends, without asking it.

// ArchiveMarkKey holds the last mark in the key space, so that checkpoints and snapshots carry it. Its value is two
// unsigned varints: [ArchiveMark.Index] and [ArchiveMark.CoveredIndex]. An export omits it.
const ArchiveMarkKey = "#archived"

// archiveSegmentFactor, a multiple of CheckpointSegmentCount, bounds the node's log segments that unarchived entries keep in use.
const archiveSegmentFactor = 4

// ArchiveMark is zero until the group's first mark.
type ArchiveMark struct {
	// Index is the index up to which the archive has the log.
	Index uint64
	// CoveredIndex is Index + 1 if that entry is the mark itself, and otherwise Index. So an idle group keeps no entry,
	// and needs no further mark.
	CoveredIndex uint64
}

// archiveState is written by QueueApply, under the applier's lock. Any thread may read it.
type archiveState struct {
	mark atomic.Pointer[ArchiveMark]
	// barrierIndex is at least the index of the last applied command that satisfies Config.IsBarrier.
	barrierIndex atomic.Uint64
}

// GetArchiveMark returns the last applied mark. Any thread may call it.
func (replica *Replica) GetArchiveMark() ArchiveMark {
	if mark := replica.applier.archive.mark.Load(); mark != nil {
		return *mark
	}
	return ArchiveMark{}
}

// GetBarrierIndex returns an applied index after which no command that a finished read has seen satisfies Config.IsBarrier.
// Any thread may call it.
func (replica *Replica) GetBarrierIndex() uint64 { return replica.applier.archive.barrierIndex.Load() }

// GetAppliedPosition returns the index and the term of the last applied entry.
func (replica *Replica) GetAppliedPosition() wire.Position { return replica.applied }

// ReadArchiveMark returns the mark in a key space of group. It reports damage by calling [storage.Fail].
func ReadArchiveMark(group storage.Group, space statestore.Reader) (mark ArchiveMark) {
	if encoded, found := space.Get([]byte(ArchiveMarkKey)); found {
		decoder := wire.NewDecoder(encoded)
		if mark.Index, mark.CoveredIndex = decoder.ReadInteger(), decoder.ReadInteger(); decoder.Finish() != nil {
			storage.Fail("%w: archive mark of group %d: %w", storage.ErrCorrupt, group, decoder.Finish())
		}
	}
	return mark
}

// loadArchiveState follows the opening of a checkpoint, whose commands are unknown.
func (applier *applier) loadArchiveState() {
	applier.archive.mark.Store(new(ReadArchiveMark(applier.group, applier.store)))
	applier.archive.barrierIndex.Store(applier.applied.Index)
}

func (applier *applier) applyArchiveMark(entryIndex uint64, payload wire.Payload) {
	if payload.ArchivedIndex <= applier.archive.mark.Load().Index {
		return
	}
	mark := &ArchiveMark{payload.ArchivedIndex, payload.ArchivedIndex}
	if entryIndex == mark.Index+1 && len(payload.Commands) == 0 {
		mark.CoveredIndex = entryIndex
	}
	applier.store.Set([]byte(ArchiveMarkKey), wire.AppendIntegers(nil, mark.Index, mark.CoveredIndex))
	applier.archive.mark.Store(mark)
}

// ProposeArchiveMark is like [Replica.ProposeUrgently], for a mark. Every replica must be at cluster version 4 or later.
func (replica *Replica) ProposeArchiveMark(archivedIndex uint64, done func(Outcome)) {
	replica.enqueueProposal(proposal{kind: proposalArchiveMark, archivedIndex: archivedIndex, done: done, isUrgent: true})
}

// LogReader reads the entries that a replica had applied when it was opened. Any thread may use it, until the replica is closed.
type LogReader struct {
	engine *storage.Engine
	group  storage.Group
	log    memoryLog
	mark   ArchiveMark
	// AppliedIndex is the last index that can be read.
	AppliedIndex uint64
}

// OpenLogReader returns a reader. A leader then keeps the entries after afterIndex in memory, within its limit.
func (replica *Replica) OpenLogReader(afterIndex uint64) LogReader {
	replica.retention.archiveReadIndex = afterIndex
	return LogReader{replica.storage, replica.group, replica.log, replica.GetArchiveMark(), replica.applied.Index}
}

// ReadCommands returns the commands of each of the first entries after afterIndex, which must be below AppliedIndex: about
// maxBytes, and at least one entry. It returns none if the log has dropped the next entry. The caller must not modify them.
func (reader LogReader) ReadCommands(afterIndex, maxBytes uint64) (commandsByEntry [][][]byte) {
	var entries []*raftpb.Entry
	switch memoryStart := reader.log.previous.Index; {
	case afterIndex >= memoryStart:
		entries = reader.log.getEntries(afterIndex, reader.AppliedIndex, maxBytes)
	case afterIndex == reader.mark.Index && reader.mark.CoveredIndex > afterIndex:
		return [][][]byte{nil}
	default:
		entries = reader.engine.ReadEntries(reader.group, afterIndex, min(memoryStart, reader.AppliedIndex), maxBytes)
	}
	commandsByEntry = make([][][]byte, len(entries))
	for position, entry := range entries {
		commandsByEntry[position] = decodePayload(reader.group, entry).Commands
	}
	return commandsByEntry
}
