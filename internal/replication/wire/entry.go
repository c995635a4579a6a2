package wire

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// Position identifies a log entry, and so the whole log up to it.
type Position struct{ Index, Term uint64 }

// GetPosition returns the position of entry.
func GetPosition(entry *raftpb.Entry) Position {
	return Position{Index: entry.GetIndex(), Term: entry.GetTerm()}
}

// IsBefore reports whether a log that ends at position is less up to date, in
// Raft's order, than one that ends at other.
func (position Position) IsBefore(other Position) bool {
	return position.Term < other.Term || position.Term == other.Term && position.Index < other.Index
}

// AppendPosition appends: Index, Term.
func AppendPosition(buffer []byte, position Position) []byte {
	return AppendIntegers(buffer, position.Index, position.Term)
}

// ReadPosition reads what [AppendPosition] wrote.
func (decoder *Decoder) ReadPosition() Position {
	return Position{Index: decoder.ReadInteger(), Term: decoder.ReadInteger()}
}

// Membership is a group's configuration. Its slices are sorted and immutable.
type Membership struct {
	// Index is the log index at which it was set, or zero if none is known.
	Index            uint64
	Voters, Learners []uint64
	// RemovedVoter is the voter that the entry at Index removed, or zero. That
	// node can still lead until the next membership, which only clears this
	// field, is committed.
	RemovedVoter uint64
	// Absent are those of Voters and RemovedVoter that are counted in no quorum. It needs cluster version 4.
	Absent []uint64
}

// absenceMarker starts the encoding of absent voters. No node has this ID.
const absenceMarker = math.MaxUint64

// HasVoter reports whether nodeID is a voter.
func (membership Membership) HasVoter(nodeID uint64) bool {
	return slices.Contains(membership.Voters, nodeID)
}

// ListPresentVoters returns the voters that are not absent.
func (membership Membership) ListPresentVoters() []uint64 {
	return slices.DeleteFunc(slices.Clone(membership.Voters), func(nodeID uint64) bool { return slices.Contains(membership.Absent, nodeID) })
}

// HasMember reports whether nodeID is a voter or a learner.
func (membership Membership) HasMember(nodeID uint64) bool {
	return membership.HasVoter(nodeID) || slices.Contains(membership.Learners, nodeID)
}

// AppendMembership appends: Index; absenceMarker and Absent, unless that is empty; RemovedVoter, Voters, Learners.
func AppendMembership(buffer []byte, membership Membership) []byte {
	buffer = AppendIntegers(buffer, membership.Index)
	if len(membership.Absent) > 0 {
		buffer = appendList(AppendIntegers(buffer, absenceMarker), membership.Absent)
	}
	buffer = AppendIntegers(buffer, membership.RemovedVoter)
	return appendList(appendList(buffer, membership.Voters), membership.Learners)
}

// ReadMembership reads what [AppendMembership] wrote.
func (decoder *Decoder) ReadMembership() Membership {
	membership := Membership{Index: decoder.ReadInteger(), RemovedVoter: decoder.ReadInteger()}
	if membership.RemovedVoter == absenceMarker {
		membership.Absent = ReadList(decoder, decoder.ReadInteger)
		membership.RemovedVoter = decoder.ReadBounded("removed voter", absenceMarker-1)
	}
	membership.Voters, membership.Learners = ReadList(decoder, decoder.ReadInteger), ReadList(decoder, decoder.ReadInteger)
	return membership
}

// DecodeMembershipChange decodes an entry of type EntryConfChange. The change's
// context is the membership that results from it.
func DecodeMembershipChange(entry *raftpb.Entry) (*raftpb.ConfChange, Membership, error) {
	change := &raftpb.ConfChange{}
	if err := proto.Unmarshal(entry.GetData(), change); err != nil {
		return nil, Membership{}, fmt.Errorf("%w: membership change: %w", ErrMalformed, err)
	}
	decoder := NewDecoder(change.GetContext())
	membership := decoder.ReadMembership()
	return change, membership, decoder.Finish()
}

// Payload is the data of an entry of type EntryNormal. An entry without data is
// a leader's first entry or a recovery barrier.
type Payload struct {
	// RequestsHash makes each replica hash its key space after Commands.
	RequestsHash bool
	Commands     [][]byte
	// HashStartKeys says where the hash starts in the tables that it reads in parts.
	HashStartKeys [][]byte
	// ArchivedIndex is positive in an archive mark, which needs cluster version 4 and requests no hash.
	ArchivedIndex uint64
}

// The kinds of payload, besides 0 for one with only commands.
const (
	payloadHash        = 1
	payloadArchiveMark = 2
)

// AppendPayload appends: the kind, Commands, and for that kind HashStartKeys or ArchivedIndex.
func AppendPayload(buffer []byte, payload Payload) []byte {
	size := 1 + binary.MaxVarintLen32
	for _, command := range payload.Commands {
		size += binary.MaxVarintLen32 + len(command)
	}
	kind := encodeBool(payload.RequestsHash)
	if payload.ArchivedIndex > 0 {
		kind = payloadArchiveMark
	}
	buffer = AppendIntegers(slices.Grow(buffer, size), kind, uint64(len(payload.Commands)))
	for _, command := range payload.Commands {
		buffer = AppendBytes(buffer, command)
	}
	switch kind {
	case payloadArchiveMark:
		buffer = AppendIntegers(buffer, payload.ArchivedIndex)
	case payloadHash:
		buffer = AppendIntegers(buffer, uint64(len(payload.HashStartKeys)))
		for _, key := range payload.HashStartKeys {
			buffer = AppendBytes(buffer, key)
		}
	}
	return buffer
}

// DecodePayload decodes what [AppendPayload] wrote, or an entry without data.
func DecodePayload(data []byte) (Payload, error) {
	if len(data) == 0 {
		return Payload{}, nil
	}
	decoder := NewDecoder(data)
	kind := decoder.ReadBounded("payload kind", payloadArchiveMark)
	payload := Payload{RequestsHash: kind == payloadHash, Commands: ReadList(decoder, decoder.ReadBytes)}
	switch kind {
	case payloadHash:
		payload.HashStartKeys = ReadList(decoder, decoder.ReadBytes)
	case payloadArchiveMark:
		payload.ArchivedIndex = decoder.ReadInteger()
	}
	return payload, decoder.Finish()
}

// AppendEntry appends: Term, Type, Data. The index is implied by the context.
func AppendEntry(buffer []byte, entry *raftpb.Entry) []byte {
	return AppendBytes(AppendIntegers(buffer, entry.GetTerm(), uint64(entry.GetType())), entry.GetData())
}

// ReadEntry reads what [AppendEntry] wrote for the entry at index.
func (decoder *Decoder) ReadEntry(index uint64) *raftpb.Entry {
	entry := &raftpb.Entry{
		Index: new(index),
		Term:  new(decoder.ReadInteger()),
		Type:  raftpb.EntryType(decoder.ReadBounded("entry type", uint64(raftpb.EntryConfChange))).Enum(),
		Data:  decoder.ReadBytes(),
	}
	if entry.GetType() == raftpb.EntryConfChange {
		if _, _, err := DecodeMembershipChange(entry); err != nil {
			decoder.setError("entry %d: %v", index, err)
		}
	}
	return entry
}

func appendEntries(buffer []byte, entries []*raftpb.Entry) []byte {
	buffer = AppendIntegers(buffer, uint64(len(entries)))
	for _, entry := range entries {
		buffer = AppendEntry(buffer, entry)
	}
	return buffer
}

func (decoder *Decoder) readEntries(previousIndex uint64) []*raftpb.Entry {
	return ReadList(decoder, func() *raftpb.Entry {
		previousIndex++
		return decoder.ReadEntry(previousIndex)
	})
}
