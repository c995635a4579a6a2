package raftlog

import (
	"bytes"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/pomona-consortium/pomona/internal/replication/blockfile"
	"github.com/pomona-consortium/pomona/internal/replication/valuestore"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// A segment interleaves the entries of all groups. One read of it covers at most maxSpanBlocks, unless a single entry is
// longer, and ends before a gap of maxGapBlocks, which takes about as long to read as another request.
const (
	maxSpanBlocks = 64
	maxGapBlocks  = 8
)

// getIndex returns a group's index, which is empty for an absent group. The caller holds mutex.
func (log *Log) getIndex(groupID uint32) *groupIndex {
	if group := log.groups[groupID]; group != nil {
		return group
	}
	return &groupIndex{}
}

// getLocations returns those of the entries after previousIndex, or nil if the next entry is not in the log.
func (group *groupIndex) getLocations(previousIndex uint64) []location {
	if previousIndex < group.state.Previous.Index || previousIndex >= group.state.LastIndex {
		return nil
	}
	return group.locations[previousIndex-group.state.Previous.Index:]
}

// GetState returns a group's durable state. Like GetPosition and FindSeparateData, it never waits for the disk.
func (log *Log) GetState(groupID uint32) State {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.getIndex(groupID).state
}

// GetPosition returns the position at index, if the log retains its term.
func (log *Log) GetPosition(groupID uint32, index uint64) (position wire.Position, found bool) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	group := log.getIndex(groupID)
	if locations := group.getLocations(index - 1); locations != nil {
		return wire.Position{Index: index, Term: locations[0].term}, true
	}
	return group.state.Previous, index == group.state.Previous.Index
}

// FindSeparateData returns the reference to an entry's data, if that is in the value store.
// The reference stays retained while the log holds the entry.
func (log *Log) FindSeparateData(groupID uint32, index uint64) (reference valuestore.Reference, found bool) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if locations := log.getIndex(groupID).getLocations(index - 1); locations != nil {
		return locations[0].data, locations[0].isSeparate
	}
	return valuestore.Reference{}, false
}

// ReadEntries returns the longest prefix of (previousIndex, lastIndex] whose data fits in maxBytes, but at least
// one entry. It returns none if the entry after previousIndex is not in the log.
func (log *Log) ReadEntries(groupID uint32, previousIndex, lastIndex, maxBytes uint64) ([]*raftpb.Entry, error) {
	read := log.startRead(groupID, previousIndex, lastIndex, maxBytes)
	defer func() {
		log.mutex.Lock()
		defer log.mutex.Unlock()
		log.releaseLocations(read.locations)
	}()
	entries := make([]*raftpb.Entry, len(read.locations))
	for position, location := range read.locations {
		index := previousIndex + 1 + uint64(position)
		data, err := log.readData(read, position)
		if err != nil {
			return nil, fmt.Errorf("read entry %d of group %d: %w", index, groupID, err)
		}
		entries[position] = &raftpb.Entry{Index: &index, Term: new(location.term), Type: new(location.entryType), Data: data}
	}
	return entries, nil
}

// entryRead is a read in progress. It holds a reference to each of its locations.
type entryRead struct {
	locations     []location
	replayedData  [][]byte
	filesByNumber map[uint64]blockfile.File
	// span was read at spanOffset of segment spanNumber.
	span       []byte
	spanOffset int64
	spanNumber uint64
}

func (log *Log) startRead(groupID uint32, previousIndex, lastIndex, maxBytes uint64) *entryRead {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	group, read := log.getIndex(groupID), &entryRead{filesByNumber: map[uint64]blockfile.File{}}
	var totalBytes uint64
	for position, location := range group.getLocations(previousIndex) {
		totalBytes += uint64(location.data.Length)
		if previousIndex+uint64(position) >= lastIndex || position > 0 && totalBytes > maxBytes {
			break
		}
		segment := log.segments[location.segmentNumber]
		if segment.referenceCount++; location.isSeparate {
			log.values.Retain(location.data)
		}
		read.locations, read.filesByNumber[segment.number] = append(read.locations, location), segment.file
	}
	if len(group.replayedData) > 0 && len(read.locations) > 0 {
		read.replayedData = group.replayedData[previousIndex-group.state.Previous.Index:]
	}
	group.replayedData = nil
	return read
}

func (log *Log) readData(read *entryRead, position int) (data []byte, err error) {
	current := read.locations[position]
	switch {
	case current.isSeparate:
		return log.values.Read(current.data)
	case current.data.Length == 0:
		return nil, nil
	case read.replayedData != nil:
		return read.replayedData[position], nil
	case current.segmentNumber != read.spanNumber || current.data.GetEnd() > read.spanOffset+int64(len(read.span)):
		if err := read.readSpan(position, log.directory.GetBlockBytes()); err != nil {
			return nil, err
		}
	}
	data, err = current.data.Extract(read.span, read.spanOffset)
	return bytes.Clone(data), err
}

// readSpan reads the entry at position, and the following ones that are near it, into the buffer of the previous span.
func (read *entryRead) readSpan(position, blockBytes int) (err error) {
	first := read.locations[position]
	start, end := first.data.Offset-first.data.Offset%int64(blockBytes), first.data.GetEnd()
	for later := range slices.Values(read.locations[position+1:]) {
		if later.isSeparate || later.data.Length == 0 {
			continue
		}
		if later.segmentNumber != first.segmentNumber || later.data.Offset-end > int64(maxGapBlocks*blockBytes) ||
			later.data.GetEnd()-start > int64(maxSpanBlocks*blockBytes) {
			break
		}
		end = later.data.GetEnd()
	}
	if read.span == nil {
		read.span = blockfile.Allocate(maxSpanBlocks * blockBytes)
	}
	read.spanNumber = first.segmentNumber
	read.span, read.spanOffset, err = blockfile.ReadRange(read.filesByNumber[first.segmentNumber], blockBytes, start, end, read.span)
	return err
}
