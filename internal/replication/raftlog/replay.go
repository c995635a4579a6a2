package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/pomona-consortium/pomona/internal/replication/blockfile"
	"github.com/pomona-consortium/pomona/internal/replication/valuestore"
)

// Open reads the log in directory, which may have none, and restores its references into values.
// It writes no value, so the caller may restore further references afterwards.
//
// Only the last frame of the last segment may be torn by a crash. Any other damage is a
// [valuestore.ErrCorrupt].
func Open(directory blockfile.Directory, values *valuestore.Store, options Options) (*Log, error) {
	log := &Log{
		directory: directory, values: values, options: options, pendingBatch: 1,
		active: &segment{}, segments: map[uint64]*segment{}, groups: map[uint32]*groupIndex{},
	}
	if err := log.replay(); err != nil {
		return nil, errors.Join(fmt.Errorf("open the log: %w", err), log.Close())
	}
	return log, nil
}

// segmentContents is what a segment's file holds.
type segmentContents struct {
	segment
	data    []byte
	header  segmentHeader
	records []storedRecord
}

func (log *Log) replay() error {
	names, err := log.directory.ListFiles()
	if err != nil {
		return err
	}
	for _, name := range names {
		if number, isSegment := parseFileName(name); isSegment {
			log.spareNumbers = append(log.spareNumbers, number)
		}
	}
	slices.Sort(log.spareNumbers)
	for _, number := range slices.Backward(log.spareNumbers) {
		last, err := log.readSegment(number, nil)
		if err != nil {
			return err
		}
		if last.length > 0 {
			return log.replayFrom(last)
		}
	}
	return log.startSegment()
}

// replayFrom rebuilds the index from the last segment, and the older ones that it lists.
func (log *Log) replayFrom(last *segmentContents) error {
	states := last.header.statesByGroup
	for _, record := range last.records {
		states[record.GroupID] = record.State
	}
	totalBytes := last.length
	for _, length := range last.header.lengthsByNumber {
		totalBytes += length
	}
	for groupID, state := range states {
		entryCount := state.LastIndex - state.Previous.Index
		if state.LastIndex < state.Previous.Index || entryCount > uint64(totalBytes) {
			return fmt.Errorf("%w: group %d has the state %+v", valuestore.ErrCorrupt, groupID, state)
		}
		if state != (State{}) {
			log.groups[groupID] = &groupIndex{state, make([]location, entryCount), make([][]byte, entryCount)}
		}
	}
	if err := log.indexSegment(last); err != nil {
		return err
	}
	for _, number := range slices.Backward(slices.Sorted(maps.Keys(last.header.lengthsByNumber))) {
		older, err := log.readSegment(number, last.data)
		if expected := last.header.lengthsByNumber[number]; err == nil && older.length != expected {
			err = fmt.Errorf("%w: %s has %d valid bytes, expected %d",
				valuestore.ErrCorrupt, formatFileName(number), older.length, expected)
		}
		if err == nil {
			err = log.indexSegment(older)
		}
		if err != nil {
			return err
		}
	}
	for groupID, group := range log.groups {
		if position := slices.Index(group.locations, location{}); position >= 0 {
			return fmt.Errorf("%w: entry %d of group %d is missing",
				valuestore.ErrCorrupt, group.state.Previous.Index+1+uint64(position), groupID)
		}
	}
	log.active = log.segments[last.number]
	log.spareNumbers = slices.DeleteFunc(log.spareNumbers, func(number uint64) bool { return log.segments[number] != nil })
	// The process may have ended between a write and its sync.
	return log.active.file.Sync()
}

// indexSegment adds the entries that no later record has replaced. Call it from the newest segment to the oldest.
func (log *Log) indexSegment(contents *segmentContents) error {
	for _, record := range slices.Backward(contents.records) {
		group := log.groups[record.GroupID]
		if group == nil {
			continue
		}
		for offset, entry := range record.locations {
			// An index before the group's range wraps around to a large position.
			position := record.State.LastIndex - uint64(len(record.locations)-offset) - group.state.Previous.Index
			if position >= uint64(len(group.locations)) || group.locations[position] != (location{}) {
				continue
			}
			group.locations[position] = entry
			log.segments[contents.number].referenceCount++
			if !entry.isSeparate {
				group.replayedData[position] = bytes.Clone(contents.data[entry.data.Offset:entry.data.GetEnd()])
			} else if err := log.values.Restore(entry.data); err != nil {
				return err
			}
		}
	}
	return nil
}

// readSegment reads a file, and adds it to the log's segments if it has a header. It may overwrite buffer.
func (log *Log) readSegment(number uint64, buffer []byte) (*segmentContents, error) {
	file, err := log.directory.OpenFile(formatFileName(number))
	if err != nil {
		return nil, err
	}
	contents, blockBytes := &segmentContents{}, log.directory.GetBlockBytes()
	contents.number, contents.file = number, file
	size, err := file.GetSize()
	if err == nil {
		contents.data, _, err = blockfile.ReadRange(file, blockBytes, 0, size-size%int64(blockBytes), buffer)
	}
	if err == nil {
		err = contents.parseFrames(blockBytes)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", formatFileName(number), err), file.Close())
	}
	if contents.length == 0 {
		return contents, file.Close()
	}
	log.segments[number] = new(contents.segment)
	return contents, nil
}

// parseFrames examines every block, since a valid frame after an invalid one shows corruption.
func (contents *segmentContents) parseFrames(blockBytes int) (err error) {
	for offset := int64(0); offset < int64(len(contents.data)); {
		payload, salt, isValid := parseFrame(contents.data[offset:], contents.number)
		switch {
		case !isValid || contents.length > 0 && salt != contents.salt:
			offset += int64(blockBytes)
			continue
		case offset != contents.length:
			return fmt.Errorf("%w: the frame at offset %d is invalid", valuestore.ErrCorrupt, contents.length)
		case offset == 0:
			contents.salt = salt
			contents.header, err = decodeHeader(payload)
		default:
			var records []storedRecord
			records, err = decodeRecords(payload, contents.number, offset+frameHeaderBytes)
			contents.records = append(contents.records, records...)
		}
		if err != nil {
			return err
		}
		offset += int64(blockfile.RoundUp(frameHeaderBytes+len(payload), blockBytes))
		contents.length = offset
	}
	return nil
}
