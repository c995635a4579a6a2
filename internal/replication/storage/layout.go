package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// formatVersion numbers the layout below. In keys, a group is 4 and an index 8
// big-endian bytes. Values use the encodings of package wire.
//
//	'o'                       formatVersion, node ID, deployment ID
//	'c' group                 Checkpoint: Position, Membership, Generation
//	'd' group                 empty; present if the replica has diverged
//	'h' group                 HardState: Term, Vote, CommitIndex
//	'l' group index           the log entries after the checkpoint
//	's' group generation key  the state machine's key space at the checkpoint
//
// Version 2 reads version 1 unchanged. It keeps the first release away from commands that it would misread.
const formatVersion = 2

const (
	tagOwner      = 'o'
	tagCheckpoint = 'c'
	tagDiverged   = 'd'
	tagHardState  = 'h'
	tagLog        = 'l'
	tagState      = 's'
)

// GetSpanPrefix returns the prefix of the keys that change at the same rate as key: a tag, one
// group's log, or one first byte in a key space. A store that keeps spans in separate files does not
// rewrite a shard's patients along with its balances, or old log entries along with new ones.
func GetSpanPrefix(key []byte) []byte {
	length := 1
	if len(key) > 0 && key[0] == tagState {
		length += len(Group(0).makeStatePrefix(0))
	} else if len(key) > 0 && key[0] == tagLog {
		length = len(Group(0).makeKey(tagLog))
	}
	return key[:min(length, len(key))]
}

// ErrAlreadyInitialized reports an [InitGroups] of a group that is on disk.
var ErrAlreadyInitialized = errors.New("group is already initialized")

// Checkpoint describes the key space on disk.
type Checkpoint struct {
	// Position is the last applied entry, or zero if the group is not on disk.
	Position   wire.Position
	Membership wire.Membership
	// Generation, 0 or 1, selects the current key space. The other one receives
	// a snapshot, so that installing it is one small atomic write.
	Generation uint8
}

// HardState is Raft's persistent state. CommitIndex may lag.
type HardState struct{ Term, Vote, CommitIndex uint64 }

// ClaimDisk records the owner of an unused disk, and otherwise checks it. It raises an earlier
// format version, after which an earlier release refuses the disk.
func ClaimDisk(disk Disk, deploymentID string, nodeID uint64) error {
	key := []byte{tagOwner}
	value, found := disk.Get(key)
	if found {
		if err := checkOwner(value, deploymentID, nodeID); err != nil {
			return err
		}
	}
	current := wire.AppendBytes(wire.AppendIntegers(nil, formatVersion, nodeID), []byte(deploymentID))
	if !slices.Equal(value, current) {
		disk.Write(Batch{{Kind: OperationSet, Key: key, Value: current}}, true)
	}
	return nil
}

func checkOwner(value []byte, deploymentID string, nodeID uint64) error {
	decoder := wire.NewDecoder(value)
	if version := decoder.ReadInteger(); version < 1 || version > formatVersion {
		return fmt.Errorf("format version is %d, expected 1 to %d", version, formatVersion)
	}
	ownerNodeID, ownerDeploymentID := decoder.ReadInteger(), string(decoder.ReadBytes())
	if err := decoder.Finish(); err != nil {
		return fmt.Errorf("owner record: %w", err)
	}
	if ownerNodeID != nodeID || ownerDeploymentID != deploymentID {
		return fmt.Errorf("it belongs to node %d of deployment %q, not to node %d of deployment %q",
			ownerNodeID, ownerDeploymentID, nodeID, deploymentID)
	}
	return nil
}

// InitGroups atomically creates groups whose logs start at index 1 and term 1.
func InitGroups(disk Disk, votersByGroup map[uint32][]uint64) error {
	var batch Batch
	for groupID, voters := range votersByGroup {
		group := Group(groupID)
		if group.ReadCheckpoint(disk).Position.Index != 0 {
			return fmt.Errorf("group %d: %w", groupID, ErrAlreadyInitialized)
		}
		group.Delete(&batch)
		group.SetHardState(&batch, HardState{Term: 1, CommitIndex: 1})
		group.SetCheckpoint(&batch, Checkpoint{
			Position:   wire.Position{Index: 1, Term: 1},
			Membership: wire.Membership{Index: 1, Voters: slices.Sorted(slices.Values(voters))},
		})
	}
	disk.Write(batch, true)
	return nil
}

// ListGroups returns the groups on disk in ascending order, including any that
// has only a part of its first snapshot.
func ListGroups(reader statestore.Reader) []uint32 {
	var groupIDs []uint32
	for _, tag := range []byte{tagCheckpoint, tagState} {
		for next := []byte{tag}; next != nil; {
			start := next
			next = nil
			reader.Scan(start, []byte{tag + 1}, func(key, _ []byte) bool {
				groupID := binary.BigEndian.Uint32(key[1:])
				groupIDs, next = append(groupIDs, groupID), statestore.GetPrefixEnd(Group(groupID).makeKey(tag))
				return false
			})
		}
	}
	slices.Sort(groupIDs)
	return slices.Compact(groupIDs)
}

// Group is a group's ID. Its methods read and write that group's records.
type Group uint32

func (group Group) makeKey(tag byte) []byte {
	return binary.BigEndian.AppendUint32([]byte{tag}, uint32(group))
}

func (group Group) makeLogKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64(group.makeKey(tagLog), index)
}

func (group Group) makeStatePrefix(generation uint8) []byte {
	return append(group.makeKey(tagState), generation)
}

func (group Group) finishRecord(decoder *wire.Decoder, recordName string) {
	if err := decoder.Finish(); err != nil {
		Fail("%s of group %d is corrupt: %w", recordName, group, err)
	}
}

// ReadCheckpoint returns the checkpoint, which is zero if there is none.
func (group Group) ReadCheckpoint(reader statestore.Reader) Checkpoint {
	value, found := reader.Get(group.makeKey(tagCheckpoint))
	if !found {
		return Checkpoint{}
	}
	decoder := wire.NewDecoder(value)
	defer group.finishRecord(decoder, "checkpoint")
	return Checkpoint{
		Position:   decoder.ReadPosition(),
		Membership: decoder.ReadMembership(),
		Generation: uint8(decoder.ReadBounded("generation", 1)),
	}
}

// SetCheckpoint stores checkpoint.
func (group Group) SetCheckpoint(batch *Batch, checkpoint Checkpoint) {
	value := wire.AppendMembership(wire.AppendPosition(nil, checkpoint.Position), checkpoint.Membership)
	batch.add(OperationSet, group.makeKey(tagCheckpoint), wire.AppendIntegers(value, uint64(checkpoint.Generation)))
}

// MarkDiverged records that the replica's state differs from its group's.
func (group Group) MarkDiverged(batch *Batch) {
	batch.add(OperationSet, group.makeKey(tagDiverged), nil)
}

// IsDiverged reports whether [Group.MarkDiverged] was written.
func (group Group) IsDiverged(reader statestore.Reader) bool {
	return hasKey(reader, group.makeKey(tagDiverged))
}

// ReadHardState returns the hard state, which is zero if there is none.
func (group Group) ReadHardState(reader statestore.Reader) HardState {
	value, found := reader.Get(group.makeKey(tagHardState))
	if !found {
		return HardState{}
	}
	decoder := wire.NewDecoder(value)
	defer group.finishRecord(decoder, "hard state")
	return HardState{Term: decoder.ReadInteger(), Vote: decoder.ReadInteger(), CommitIndex: decoder.ReadInteger()}
}

// SetHardState stores state.
func (group Group) SetHardState(batch *Batch, state HardState) {
	batch.add(OperationSet, group.makeKey(tagHardState), wire.AppendIntegers(nil, state.Term, state.Vote, state.CommitIndex))
}

// ReadEntries returns the log after previousIndex.
func (group Group) ReadEntries(reader statestore.Reader, previousIndex uint64) []*raftpb.Entry {
	var entries []*raftpb.Entry
	reader.Scan(group.makeLogKey(previousIndex+1), group.makeLogKey(math.MaxUint64), func(key, value []byte) bool {
		index := previousIndex + 1 + uint64(len(entries))
		if !slices.Equal(key, group.makeLogKey(index)) {
			Fail("log of group %d is corrupt: entry %d is missing", group, index)
		}
		decoder := wire.NewDecoder(value)
		entries = append(entries, decoder.ReadEntry(index))
		group.finishRecord(decoder, "log")
		return true
	})
	return entries
}

// SetEntries stores entries, over any with the same indexes.
func (group Group) SetEntries(batch *Batch, entries []*raftpb.Entry) {
	for _, entry := range entries {
		batch.add(OperationSet, group.makeLogKey(entry.GetIndex()), wire.AppendEntry(nil, entry))
	}
}

// DeleteEntries deletes the entries in (previousIndex, lastIndex].
func (group Group) DeleteEntries(batch *Batch, previousIndex, lastIndex uint64) {
	if previousIndex < lastIndex {
		batch.add(OperationDeleteRange, group.makeLogKey(previousIndex+1), group.makeLogKey(lastIndex+1))
	}
}

// SetPairs stores pairs in a key space.
func (group Group) SetPairs(batch *Batch, generation uint8, pairs []wire.Pair) {
	prefix := group.makeStatePrefix(generation)
	for _, pair := range pairs {
		batch.add(OperationSet, slices.Concat(prefix, pair.Key), pair.Value)
	}
}

// DeleteKeySpace deletes every key of a key space.
func (group Group) DeleteKeySpace(batch *Batch, generation uint8) {
	batch.deletePrefix(group.makeStatePrefix(generation))
}

// Delete deletes all of the group's records.
func (group Group) Delete(batch *Batch) {
	for _, tag := range []byte{tagCheckpoint, tagDiverged, tagHardState, tagLog, tagState} {
		batch.deletePrefix(group.makeKey(tag))
	}
}

// KeySpace is a [statestore.Reader] of one generation of a group's state.
type KeySpace struct {
	reader statestore.Reader
	prefix []byte
}

// OpenKeySpace returns a view of a key space in reader.
func (group Group) OpenKeySpace(reader statestore.Reader, generation uint8) KeySpace {
	return KeySpace{reader: reader, prefix: group.makeStatePrefix(generation)}
}

// Get implements [statestore.Reader].
func (space KeySpace) Get(key []byte) ([]byte, bool) {
	return space.reader.Get(slices.Concat(space.prefix, key))
}

// Scan implements [statestore.Reader].
func (space KeySpace) Scan(start, end []byte, visit func(key, value []byte) bool) {
	prefixedEnd := statestore.GetPrefixEnd(space.prefix)
	if end != nil {
		prefixedEnd = slices.Concat(space.prefix, end)
	}
	space.reader.Scan(slices.Concat(space.prefix, start), prefixedEnd, func(key, value []byte) bool {
		return visit(key[len(space.prefix):], value)
	})
}
