// Package raftlog stores the Raft logs of all of a node's groups in one sequence
// of preallocated segment files, so that one write and one sync serve them all.
// The data of a large entry goes to the value store, and the log holds a reference.
//
// Nothing is ever rewritten. Every record states its group's whole range of
// indexes, and the entry at an index is the one written last. So a segment is not
// needed once it holds no entry of any group's range, whatever the segments around
// it hold, and its file is reused. format.go has the layout.
package raftlog

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/pomona-consortium/pomona/internal/replication/blockfile"
	"github.com/pomona-consortium/pomona/internal/replication/valuestore"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// HardState is Raft's persistent state. CommitIndex may lag.
type HardState struct{ Term, Vote, CommitIndex uint64 }

// State describes a group's log. The zero State is that of an absent group.
type State struct {
	HardState
	// The log holds the entries after Previous, up to LastIndex.
	Previous  wire.Position
	LastIndex uint64
}

// Record changes one group atomically.
type Record struct {
	GroupID uint32
	State   State
	// Entries end at State.LastIndex. The log must already hold the rest of State's range.
	Entries []*raftpb.Entry
}

// checkContinuity returns an error if the record relies on entries that old lacks. Their segments may be reused.
func (record Record) checkContinuity(old State) error {
	previousIndex, keptLastIndex := record.State.Previous.Index, record.State.LastIndex-uint64(len(record.Entries))
	if keptLastIndex == previousIndex ||
		old.Previous.Index <= previousIndex && previousIndex < keptLastIndex && keptLastIndex <= old.LastIndex {
		return nil
	}
	return fmt.Errorf("group %d: state %+v with %d entries does not continue %+v",
		record.GroupID, record.State, len(record.Entries), old)
}

// Options sets the sizes of a [Log].
type Options struct {
	// SegmentBytes is a multiple of the block size. Only a segment with a single write is longer.
	SegmentBytes int
	// SeparateBytes is the size from which an entry's data goes to the value store.
	SeparateBytes int
	// SpareCount bounds the unused files that are kept for reuse.
	SpareCount int
	// DrawRandom returns values that the authors of commands cannot predict.
	DrawRandom func() uint64
}

// Log is safe for concurrent use, except that the writes of one group must not overlap.
//
// A writer adds its records to pending, and then takes writeMutex. Whoever holds
// that writes all pending records as one frame, so concurrent writers share a sync.
// The index in groups changes only after the sync, and so describes durable state.
// Lock writeMutex before mutex. mutex is never held during I/O.
type Log struct {
	directory blockfile.Directory
	values    *valuestore.Store
	options   Options

	// writeMutex guards the fields below.
	writeMutex sync.Mutex
	// spareNumbers names the files that the active segment's header does not list.
	spareNumbers []uint64
	// encoded holds the frame being written, and aligned its padded copy.
	encoded, aligned []byte
	// writtenBatch is the last value of pendingBatch whose records were written.
	writtenBatch uint64
	// err is the first failed write, after which the contents of the files are unknown.
	err error

	// mutex guards the fields below. Changing active also needs writeMutex.
	mutex        sync.Mutex
	pending      []storedRecord
	pendingBatch uint64
	active       *segment
	segments     map[uint64]*segment
	groups       map[uint32]*groupIndex
}

type groupIndex struct {
	state State
	// locations has one element for each index in the state's range.
	locations []location
	// replayedData has the data of each entry that was in a segment at the start. The group's first read
	// or write discards it. Without it, loading each group would read every segment again.
	replayedData [][]byte
}

// Close closes the files. No other call may be in progress.
func (log *Log) Close() (err error) {
	for _, segment := range log.segments {
		err = errors.Join(err, segment.file.Close())
	}
	return err
}

// ListGroups returns the groups that have a state, in ascending order.
func (log *Log) ListGroups() []uint32 {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return slices.Sorted(maps.Keys(log.groups))
}

// GetSegmentNumber returns the number of the segment being written, which counts those before it.
func (log *Log) GetSegmentNumber() uint64 {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.active.number
}

// IsSeparate reports whether the data of entry goes to the value store, which takes a further sync.
func (log *Log) IsSeparate(entry *raftpb.Entry) bool {
	return len(entry.GetData()) >= log.options.SeparateBytes
}

// Write makes records durable. Without records, it still writes and syncs one block.
func (log *Log) Write(records ...Record) error {
	if err := log.checkRecords(records); err != nil {
		return err
	}
	stored, err := log.storeSeparateData(records)
	if err != nil {
		return err
	}
	log.mutex.Lock()
	log.pending = append(log.pending, stored...)
	batch := log.pendingBatch
	log.mutex.Unlock()

	log.writeMutex.Lock()
	defer log.writeMutex.Unlock()
	if log.err == nil && log.writtenBatch < batch {
		log.err = log.writePending()
	}
	return log.err
}

// checkRecords checks that each record continues the preceding state of its group.
func (log *Log) checkRecords(records []Record) error {
	for position, record := range records {
		old := log.GetState(record.GroupID)
		for index := range position {
			if records[index].GroupID == record.GroupID {
				old = records[index].State
			}
		}
		if err := record.checkContinuity(old); err != nil {
			return err
		}
	}
	return nil
}

// storeSeparateData makes the large entries' data durable before any record refers to it.
func (log *Log) storeSeparateData(records []Record) ([]storedRecord, error) {
	stored := make([]storedRecord, len(records))
	var values [][]byte
	var valueLocations []*location
	for recordIndex, record := range records {
		locations := make([]location, len(record.Entries))
		for index, entry := range record.Entries {
			locations[index] = location{term: entry.GetTerm(), entryType: entry.GetType(), isSeparate: log.IsSeparate(entry)}
			if locations[index].isSeparate {
				values, valueLocations = append(values, entry.GetData()), append(valueLocations, &locations[index])
			}
		}
		stored[recordIndex] = storedRecord{record, locations}
	}
	references, err := log.values.Write(values)
	for index, reference := range references {
		valueLocations[index].data = reference
	}
	return stored, err
}

func (log *Log) writePending() error {
	log.mutex.Lock()
	records := log.pending
	log.pending, log.writtenBatch = nil, log.pendingBatch
	log.pendingBatch++
	log.mutex.Unlock()

	log.encoded = appendRecords(append(log.encoded[:0], make([]byte, frameHeaderBytes)...), records)
	if log.active.length+int64(len(log.encoded)) > int64(log.options.SegmentBytes) ||
		log.active.isUnwritten && len(log.spareNumbers) > 0 {
		if err := log.startSegment(); err != nil {
			return err
		}
	}
	frameOffset := log.active.length
	if err := log.writeFrame(log.active, log.encoded); err != nil {
		return err
	}
	if len(log.encoded) > log.options.SegmentBytes {
		log.encoded, log.aligned = nil, nil
	}

	log.mutex.Lock()
	defer log.mutex.Unlock()
	for _, record := range records {
		for index := range record.locations {
			location := &record.locations[index]
			if location.segmentNumber = log.active.number; !location.isSeparate {
				location.data.Offset += frameOffset
			}
		}
		log.active.referenceCount += len(record.locations)
		log.indexRecord(record)
	}
	return nil
}

// indexRecord applies a durable record to the index, and releases the entries that it removed.
func (log *Log) indexRecord(record storedRecord) {
	group := log.groups[record.GroupID]
	if group == nil {
		group = &groupIndex{}
		log.groups[record.GroupID] = group
	}
	old, state := group.state, record.State
	// The old entries at the positions in [start, end) remain.
	var start, end uint64
	if keptLastIndex := state.LastIndex - uint64(len(record.locations)); keptLastIndex != state.Previous.Index {
		if err := record.checkContinuity(old); err != nil {
			panic(fmt.Sprintf("two writes overlapped: %v", err))
		}
		start, end = state.Previous.Index-old.Previous.Index, keptLastIndex-old.Previous.Index
	}
	log.releaseLocations(group.locations[:start])
	log.releaseLocations(group.locations[end:])
	*group = groupIndex{state: state, locations: append(group.locations[start:end], record.locations...)}
	if state == (State{}) {
		delete(log.groups, record.GroupID)
	}
}

func (log *Log) releaseLocations(locations []location) {
	for _, location := range locations {
		if log.segments[location.segmentNumber].referenceCount--; location.isSeparate {
			log.values.Release(location.data)
		}
	}
}
