package replica

import (
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/pomona-consortium/pomona/internal/replication/storage"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// entryOverheadBytes is roughly the memory of an entry without its data.
const entryOverheadBytes = 160

// memoryLog holds the end of the log, with every entry that is not applied, so that
// the replica's thread never reads the disk.
// It includes entries that are not yet durable; Raft tracks
// those itself and does not read them from here.
//
// An element of entries is never overwritten, so a subslice or a copy of the
// struct stays valid on any thread.
type memoryLog struct {
	// previous precedes the first entry.
	previous wire.Position
	entries  []*raftpb.Entry
	// offsets[i] is the total size of all entries up to previous.Index+i.
	offsets []uint64
	// memberships is the one at previous, then one for each change in entries.
	memberships []wire.Membership
}

func newMemoryLog(previous wire.Position, membership wire.Membership) memoryLog {
	return memoryLog{previous: previous, offsets: []uint64{0}, memberships: []wire.Membership{membership}}
}

func (log *memoryLog) getLast() wire.Position {
	if len(log.entries) == 0 {
		return log.previous
	}
	return wire.GetPosition(log.entries[len(log.entries)-1])
}

// getPosition returns the position at index, if the log retains its term.
func (log *memoryLog) getPosition(index uint64) (wire.Position, bool) {
	if index == log.previous.Index {
		return log.previous, true
	}
	if index < log.previous.Index || index-log.previous.Index > uint64(len(log.entries)) {
		return wire.Position{}, false
	}
	return wire.GetPosition(log.entries[index-log.previous.Index-1]), true
}

func (log *memoryLog) contains(position wire.Position) bool {
	actual, found := log.getPosition(position.Index)
	return found && actual == position
}

func (log *memoryLog) getOffset(index uint64) uint64 { return log.offsets[index-log.previous.Index] }

// countBytes returns the size of the entries in (previousIndex, lastIndex].
func (log *memoryLog) countBytes(previousIndex, lastIndex uint64) uint64 {
	return log.getOffset(lastIndex) - log.getOffset(previousIndex)
}

// getEntries returns the longest prefix of (previousIndex, lastIndex] that fits
// in maxBytes, but at least one entry of a range that is not empty.
func (log *memoryLog) getEntries(previousIndex, lastIndex, maxBytes uint64) []*raftpb.Entry {
	count := sort.Search(int(lastIndex-previousIndex), func(count int) bool {
		return count > 0 && log.countBytes(previousIndex, previousIndex+uint64(count)+1) > maxBytes
	})
	return slices.Clip(log.entries[previousIndex-log.previous.Index:][:count])
}

// findTail returns the lowest index after which the entries up to lastIndex fit
// in maxBytes.
func (log *memoryLog) findTail(lastIndex, maxBytes uint64) uint64 {
	return log.previous.Index + uint64(sort.Search(int(lastIndex-log.previous.Index), func(count int) bool {
		return log.countBytes(log.previous.Index+uint64(count), lastIndex) <= maxBytes
	}))
}

func (log *memoryLog) countMemberships(lastIndex uint64) int {
	return sort.Search(len(log.memberships), func(i int) bool { return log.memberships[i].Index > lastIndex })
}

func (log *memoryLog) getMembership(index uint64) wire.Membership {
	return log.memberships[log.countMemberships(index)-1]
}

func (log *memoryLog) getLatestMembership() wire.Membership {
	return log.memberships[len(log.memberships)-1]
}

// replaceSuffix replaces the entries after previousIndex.
func (log *memoryLog) replaceSuffix(previousIndex uint64, entries []*raftpb.Entry) {
	if keptCount := int(previousIndex - log.previous.Index); keptCount < len(log.entries) {
		log.entries = slices.Clip(log.entries[:keptCount])
		log.offsets = slices.Clip(log.offsets[:keptCount+1])
		log.memberships = slices.Clip(log.memberships[:log.countMemberships(previousIndex)])
	}
	for _, entry := range entries {
		log.entries = append(log.entries, entry)
		log.offsets = append(log.offsets, log.offsets[len(log.offsets)-1]+entryOverheadBytes+uint64(len(entry.GetData())))
		if entry.GetType() == raftpb.EntryConfChange {
			_, membership := decodeMembershipChange(entry)
			log.memberships = append(log.memberships, membership)
		}
	}
}

// discardPrefix discards the entries up to index.
func (log *memoryLog) discardPrefix(index uint64) {
	if index <= log.previous.Index {
		return
	}
	count := index - log.previous.Index
	log.previous = wire.GetPosition(log.entries[count-1])
	log.entries = slices.Clone(log.entries[count:])
	log.offsets = slices.Clone(log.offsets[count:])
	log.memberships = log.memberships[log.countMemberships(index)-1:]
}

func decodeMembershipChange(entry *raftpb.Entry) (*raftpb.ConfChange, wire.Membership) {
	change, membership, err := wire.DecodeMembershipChange(entry)
	if err != nil {
		storage.Fail("log entry %d is corrupt: %w", entry.GetIndex(), err)
	}
	return change, membership
}

// raftStorage implements [raft.Storage] on a replica's memory.
type raftStorage struct{ *Replica }

func (view raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state, membership := view.hardState, view.getAppliedMembership()
	return &raftpb.HardState{Term: new(state.Term), Vote: new(state.Vote), Commit: new(state.CommitIndex)},
		raftpb.EnsureConfState(&raftpb.ConfState{Voters: membership.Voters, Learners: membership.Learners}), nil
}

func (view raftStorage) Entries(startIndex, endIndex, maxBytes uint64) ([]*raftpb.Entry, error) {
	if startIndex <= view.log.previous.Index {
		return nil, raft.ErrCompacted
	}
	return view.log.getEntries(startIndex-1, endIndex-1, maxBytes), nil
}

func (view raftStorage) Term(index uint64) (uint64, error) {
	if position, found := view.log.getPosition(index); found {
		return position.Term, nil
	}
	if index < view.log.previous.Index {
		return 0, raft.ErrCompacted
	}
	return 0, raft.ErrUnavailable
}

func (view raftStorage) FirstIndex() (uint64, error) { return view.log.previous.Index + 1, nil }

func (view raftStorage) LastIndex() (uint64, error) { return view.log.getLast().Index, nil }

// Snapshot returns only a position: a MsgSnap is a notice that makes the
// follower start a transfer.
func (view raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	previous := view.log.previous
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(previous.Index), Term: new(previous.Term)}}, nil
}
