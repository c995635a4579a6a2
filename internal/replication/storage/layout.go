package storage

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// formatVersion numbers the layout below. In keys, a group is 4 big-endian bytes.
// Values use the encodings of package wire.
//
//	'o'                       formatVersion, node ID, deployment ID
//	'c' group                 Checkpoint: Position, Membership, Generation
//	'd' group                 empty; present if the replica has diverged
//	's' group generation key  the state machine's key space at the checkpoint; a
//	                          large value is referencePrefix and its reference
//	'v' group generation key  each such reference again, so that a restart finds them all
//	'w' group sequence        empty; the links of the write chain (chain.go), with 8 big-endian bytes
//
// migration.go has the records of version 1.
const formatVersion = 2

const (
	tagOwner      = 'o'
	tagCheckpoint = 'c'
	tagDiverged   = 'd'
	tagState      = 's'
	tagReference  = 'v'
	tagChain      = 'w'
)

// GetSpanPrefix returns the prefix of the keys that change at the same rate as key: a tag, one
// group's references, or one first byte in a key space. A store that keeps spans in separate files
// does not rewrite the audit log along with the undecided transactions.
func GetSpanPrefix(key []byte) []byte {
	length := 1
	if len(key) > 0 && key[0] == tagState {
		length += len(Group(0).makeStatePrefix(0))
	} else if len(key) > 0 && key[0] == tagReference {
		length = len(Group(0).makeKey(tagReference))
	}
	return key[:min(length, len(key))]
}

// Checkpoint describes the key space on disk.
type Checkpoint struct {
	// Position is the last applied entry, or zero if the group is not on disk.
	Position   wire.Position
	Membership wire.Membership
	// Generation, 0 or 1, selects the current key space. The other one receives
	// a snapshot, so that installing it is one small atomic write.
	Generation uint8
}

// ClaimDisk records the owner of an unused disk, and otherwise checks it. It raises an earlier
// format version, after which an earlier release refuses the disk.
func ClaimDisk(disk Disk, deploymentID string, nodeID uint64) error {
	key := []byte{tagOwner}
	value, found := disk.Get(key)
	if found {
		if err := checkOwner(value, deploymentID, nodeID); err != nil {
			return err
		}
	} else if len(statestore.ListPrefixes(disk, nil, 1)) > 0 {
		return fmt.Errorf("%w: it has records, but no owner record", ErrCorrupt)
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

// listGroups returns the groups that have a key with tag, in ascending order.
func listGroups(reader statestore.Reader, tag byte) (groupIDs []uint32) {
	for _, prefix := range statestore.ListPrefixes(reader, []byte{tag}, len(Group(0).makeKey(tag))) {
		groupIDs = append(groupIDs, binary.BigEndian.Uint32(prefix[1:]))
	}
	return groupIDs
}

// ListCheckpointGroups returns the groups that have a checkpoint in reader, in ascending order.
func ListCheckpointGroups(reader statestore.Reader) []uint32 {
	return listGroups(reader, tagCheckpoint)
}

// Group is a group's ID. Its methods read and write that group's records.
type Group uint32

func (group Group) makeKey(tag byte) []byte {
	return binary.BigEndian.AppendUint32([]byte{tag}, uint32(group))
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
