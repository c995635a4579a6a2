package raftlog

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/pomona-consortium/pomona/internal/replication/blockfile"
	"github.com/pomona-consortium/pomona/internal/replication/valuestore"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// formatVersion numbers the layout of a segment, which is a sequence of frames.
// Each frame is one write, padded to whole blocks, so that no write touches a
// block that an earlier one made durable. Its fixed fields are little-endian:
//
//	checksum:4  payload length:4  segment number:8  salt:8  payload
//
// The checksum covers all that follows it. A segment reuses the file of an older
// one, so the number and the random salt tell its frames from what that file held.
//
// Payloads use the encodings of package wire. The first is the header:
//
//	formatVersion; the number and length of each older segment in use; each group's state
//
// Every other payload is a list of records:
//
//	a group's state; its last entries
//
// A state is: group, Term, Vote, CommitIndex, Previous, last index. An entry is:
// Term, Type, and either 0 and its data, or 1 and a reference into the value store.
const formatVersion = 1

const (
	frameHeaderBytes = 24
	// FileSuffix follows the segment number in a file's name.
	FileSuffix = ".raftlog"
)

func formatFileName(number uint64) string { return fmt.Sprintf("%012d%s", number, FileSuffix) }

func parseFileName(name string) (number uint64, isSegment bool) {
	number, err := strconv.ParseUint(strings.TrimSuffix(name, FileSuffix), 10, 64)
	return number, err == nil && name == formatFileName(number)
}

// frameTag identifies the segment of a frame.
type frameTag struct{ number, salt uint64 }

// sealFrame fills in the fixed fields of frame, which precede its payload.
func sealFrame(frame []byte, tag frameTag) {
	binary.LittleEndian.PutUint32(frame[4:], uint32(len(frame)-frameHeaderBytes))
	binary.LittleEndian.PutUint64(frame[8:], tag.number)
	binary.LittleEndian.PutUint64(frame[16:], tag.salt)
	binary.LittleEndian.PutUint32(frame, blockfile.ComputeChecksum(frame[4:]))
}

// parseFrame returns the frame at the start of data, if it is intact and belongs to segment number.
func parseFrame(data []byte, number uint64) (payload []byte, salt uint64, isValid bool) {
	if len(data) < frameHeaderBytes || binary.LittleEndian.Uint64(data[8:]) != number {
		return nil, 0, false
	}
	end := frameHeaderBytes + int64(binary.LittleEndian.Uint32(data[4:]))
	if end > int64(len(data)) || binary.LittleEndian.Uint32(data) != blockfile.ComputeChecksum(data[4:end]) {
		return nil, 0, false
	}
	return data[frameHeaderBytes:end], binary.LittleEndian.Uint64(data[16:]), true
}

func appendState(buffer []byte, groupID uint32, state State) []byte {
	buffer = wire.AppendIntegers(buffer, uint64(groupID), state.Term, state.Vote, state.CommitIndex)
	return wire.AppendIntegers(wire.AppendPosition(buffer, state.Previous), state.LastIndex)
}

func readState(decoder *wire.Decoder) (groupID uint32, state State) {
	return uint32(decoder.ReadBounded("group ID", math.MaxUint32)), State{
		HardState: HardState{Term: decoder.ReadInteger(), Vote: decoder.ReadInteger(), CommitIndex: decoder.ReadInteger()},
		Previous:  decoder.ReadPosition(),
		LastIndex: decoder.ReadInteger(),
	}
}

// segmentHeader holds all that a restart needs from older segments, besides their entries.
type segmentHeader struct {
	lengthsByNumber map[uint64]int64
	statesByGroup   map[uint32]State
}

func appendHeader(buffer []byte, header segmentHeader) []byte {
	buffer = wire.AppendIntegers(buffer, formatVersion, uint64(len(header.lengthsByNumber)))
	for _, number := range slices.Sorted(maps.Keys(header.lengthsByNumber)) {
		buffer = wire.AppendIntegers(buffer, number, uint64(header.lengthsByNumber[number]))
	}
	buffer = wire.AppendIntegers(buffer, uint64(len(header.statesByGroup)))
	for _, groupID := range slices.Sorted(maps.Keys(header.statesByGroup)) {
		buffer = appendState(buffer, groupID, header.statesByGroup[groupID])
	}
	return buffer
}

func decodeHeader(payload []byte) (segmentHeader, error) {
	decoder := wire.NewDecoder(payload)
	if version := decoder.ReadInteger(); version != formatVersion {
		return segmentHeader{}, fmt.Errorf("format version is %d, expected %d", version, formatVersion)
	}
	header := segmentHeader{lengthsByNumber: map[uint64]int64{}, statesByGroup: map[uint32]State{}}
	for range decoder.ReadLength() {
		number := decoder.ReadInteger()
		header.lengthsByNumber[number] = int64(decoder.ReadBounded("segment length", math.MaxInt64))
	}
	for range decoder.ReadLength() {
		groupID, state := readState(decoder)
		header.statesByGroup[groupID] = state
	}
	return header, decoder.Finish()
}

// location is where an entry's data is. It has no pointer, so the garbage collector skips the index.
type location struct {
	term uint64
	// segmentNumber is the segment that holds the entry's record.
	segmentNumber uint64
	// data is in the value store if isSeparate, and otherwise in the segment.
	data       valuestore.Reference
	entryType  raftpb.EntryType
	isSeparate bool
}

// storedRecord is a [Record] with the location of each entry.
type storedRecord struct {
	Record
	locations []location
}

// appendRecords sets the location of each entry that is not separate, relative to the start of buffer.
func appendRecords(buffer []byte, records []storedRecord) []byte {
	buffer = wire.AppendIntegers(buffer, uint64(len(records)))
	for _, record := range records {
		buffer = wire.AppendIntegers(appendState(buffer, record.GroupID, record.State), uint64(len(record.Entries)))
		for index, entry := range record.Entries {
			buffer = wire.AppendIntegers(buffer, entry.GetTerm(), uint64(entry.GetType()))
			if location := &record.locations[index]; location.isSeparate {
				buffer = valuestore.AppendReference(append(buffer, 1), location.data)
			} else {
				buffer = wire.AppendBytes(append(buffer, 0), entry.GetData())
				location.data = valuestore.MakeReference(int64(len(buffer)-len(entry.GetData())), entry.GetData())
			}
		}
	}
	return buffer
}

// decodeRecords returns records without Entries, from the payload at payloadOffset of segment number.
func decodeRecords(payload []byte, number uint64, payloadOffset int64) ([]storedRecord, error) {
	decoder := wire.NewDecoder(payload)
	var records []storedRecord
	for range decoder.ReadLength() {
		var record storedRecord
		record.GroupID, record.State = readState(decoder)
		for range decoder.ReadLength() {
			entry := location{
				segmentNumber: number,
				term:          decoder.ReadInteger(),
				entryType:     raftpb.EntryType(decoder.ReadBounded("entry type", uint64(raftpb.EntryConfChange))),
				isSeparate:    decoder.ReadBounded("data kind", 1) == 1,
			}
			if entry.isSeparate {
				entry.data = valuestore.ReadReference(decoder)
			} else {
				data := decoder.ReadBytes()
				offset := len(payload) - decoder.CountRemaining() - len(data)
				entry.data = valuestore.MakeReference(payloadOffset+int64(offset), data)
			}
			record.locations = append(record.locations, entry)
		}
		records = append(records, record)
	}
	return records, decoder.Finish()
}
