package raftlog

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"github.com/pomona-consortium/pomona/internal/replication/blockfile"
	"github.com/pomona-consortium/pomona/internal/replication/blockfile/blockfiletest"
	"github.com/pomona-consortium/pomona/internal/replication/valuestore"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const testGroupCount = 3

var testOptions = Options{
	SegmentBytes: 6 * blockfiletest.BlockBytes, SeparateBytes: 200, SpareCount: 2, DrawRandom: rand.Uint64,
}

func openLog(directory *blockfiletest.Directory) (*Log, error) {
	return Open(directory, testutil.Must(valuestore.Open(directory)), testOptions)
}

// logModel has each group's state, with all of its entries.
type logModel map[uint32]Record

func readModel(log *Log) (logModel, error) {
	model := logModel{}
	for groupID := range uint32(testGroupCount) {
		state := log.GetState(groupID)
		entries, err := log.ReadEntries(groupID, state.Previous.Index, state.LastIndex, math.MaxUint64)
		if err != nil {
			return nil, err
		}
		model[groupID] = Record{State: state, Entries: entries}
	}
	return model, nil
}

func (model logModel) isEqual(other logModel) bool {
	isSameEntry := func(left, right *raftpb.Entry) bool {
		return wire.GetPosition(left) == wire.GetPosition(right) && bytes.Equal(left.Data, right.Data)
	}
	for groupID := range uint32(testGroupCount) {
		left, right := model[groupID], other[groupID]
		if left.State != right.State || !slices.EqualFunc(left.Entries, right.Entries, isSameEntry) {
			return false
		}
	}
	return true
}

// drawRecord applies a random change to model, and returns its record.
func (model logModel) drawRecord(random *rand.Rand) Record {
	groupID := random.Uint32N(testGroupCount)
	state, kept := model[groupID].State, model[groupID].Entries
	switch count := random.IntN(len(kept) + 1); random.IntN(12) {
	case 0:
		delete(model, groupID)
		return Record{GroupID: groupID}
	case 1:
		state.Previous, kept = wire.Position{Index: state.Previous.Index + random.Uint64N(9), Term: state.Term}, nil
	case 2, 3:
		kept = kept[:count]
	case 4, 5:
		if count > 0 {
			state.Previous, kept = wire.GetPosition(kept[count-1]), kept[count:]
		}
	}
	state.Term, state.LastIndex = state.Term+1, state.Previous.Index+uint64(len(kept))
	var added []*raftpb.Entry
	for range random.IntN(4) {
		state.LastIndex++
		data := bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(300))
		added = append(added, &raftpb.Entry{Index: new(state.LastIndex), Term: new(state.Term), Data: data})
	}
	model[groupID] = Record{State: state, Entries: slices.Concat(kept, added)}
	return Record{GroupID: groupID, State: state, Entries: added}
}

func TestCrashKeepsOrLosesOnlyTheWholeLastWrite(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random, directory := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), blockfiletest.NewDirectory()
		log, model := testutil.Must(openLog(directory)), logModel{}
		for range 60 {
			previous := maps.Clone(model)
			var images []*blockfiletest.Directory
			directory.BeforeSync = func() {
				image, _ := directory.DrawCrashImage(random)
				images = append(images, image)
			}
			err := log.Write(model.drawRecord(random), model.drawRecord(random))
			if err != nil || !testutil.Must(readModel(log)).isEqual(model) {
				t.Fatalf("the log differs from what was written, with error %v", err)
			}
			for _, image := range images {
				reopened := testutil.Must(openLog(image))
				recovered := testutil.Must(readModel(reopened))
				if !recovered.isEqual(model) && !recovered.isEqual(previous) {
					t.Fatalf("recovered %v, expected %v or %v", recovered, model, previous)
				}
				if random.IntN(8) == 0 {
					directory, log, model = image, reopened, recovered
					break
				}
			}
		}
	})
}

func TestRecordAfterGapIsRejectedBeforeItIsWritten(t *testing.T) {
	directory := blockfiletest.NewDirectory()
	if err := testutil.Must(openLog(directory)).Write(Record{State: State{LastIndex: 1}}); err == nil {
		t.Error("Write accepted LastIndex 1 for an empty log without entries")
	}
	_, err := openLog(directory)
	testutil.RequireNoError(t, err)
}

func TestQuietGroupKeepsOnlyItsOwnSegment(t *testing.T) {
	directory := blockfiletest.NewDirectory()
	log := testutil.Must(openLog(directory))
	writeEntry := func(groupID uint32, index uint64) {
		entry := &raftpb.Entry{Index: &index, Term: new(uint64(1)), Data: make([]byte, 2*blockfiletest.BlockBytes)}
		state := State{Previous: wire.Position{Index: index - 1}, LastIndex: index}
		testutil.RequireNoError(t, log.Write(Record{groupID, state, []*raftpb.Entry{entry}}))
	}
	writeEntry(0, 1)
	for index := range uint64(500) {
		writeEntry(1, index+1)
	}
	// These are the value store, the quiet group's segment, the busy group's two, and the spares.
	if names := testutil.Must(directory.ListFiles()); len(names) > 4+testOptions.SpareCount {
		t.Errorf("the files are %v", names)
	}
	values := testutil.Must(directory.OpenFile(valuestore.FileName))
	if size := testutil.Must(values.GetSize()); size > 8*blockfiletest.BlockBytes {
		t.Errorf("the value store has %d bytes for two values", size)
	}
}

func TestFlippedByteIsReportedOrLosesOnlyTheLastWrite(t *testing.T) {
	random, directory := rand.New(rand.NewPCG(1, 0)), blockfiletest.NewDirectory()
	log, model, previous := testutil.Must(openLog(directory)), logModel{}, logModel{}
	for range 20 {
		previous = maps.Clone(model)
		testutil.RequireNoError(t, log.Write(model.drawRecord(random)))
	}
	reportedCount := 0
	for _, name := range testutil.Must(directory.ListFiles()) {
		size := testutil.Must(testutil.Must(directory.OpenFile(name)).GetSize())
		for offset := range size {
			image, _ := directory.DrawCrashImage(random)
			file, data := testutil.Must(image.OpenFile(name)), make([]byte, size)
			testutil.Must(file.ReadAt(data, 0))
			data[offset] ^= 0x10
			testutil.Must(file.WriteAt(data, 0))
			var recovered logModel
			reopened, err := openLog(image)
			if err == nil {
				recovered, err = readModel(reopened)
			}
			if errors.Is(err, valuestore.ErrCorrupt) {
				reportedCount++
			} else if err != nil || !recovered.isEqual(model) && !recovered.isEqual(previous) {
				t.Fatalf("after a flip at offset %d of %s the log is %v, with error %v", offset, name, recovered, err)
			}
		}
	}
	if reportedCount == 0 {
		t.Error("no flip was reported")
	}
}

func FuzzDecodeSegment(f *testing.F) {
	f.Add(appendHeader(nil, segmentHeader{statesByGroup: map[uint32]State{1: {LastIndex: 1}}}),
		appendRecords(nil, []storedRecord{{Record{1, State{LastIndex: 1}, []*raftpb.Entry{{Data: []byte("x")}}}, make([]location, 1)}}))
	f.Fuzz(func(t *testing.T, header, records []byte) {
		directory := blockfiletest.NewDirectory()
		written := &segment{frameTag: frameTag{number: 1}, file: testutil.Must(directory.OpenFile(formatFileName(1)))}
		for _, payload := range [][]byte{header, records} {
			frame := append(make([]byte, frameHeaderBytes), payload...)
			testutil.RequireNoError(t, (&Log{directory: directory}).writeFrame(written, frame))
		}
		log, err := openLog(directory)
		if err != nil {
			return
		}
		for _, groupID := range log.ListGroups() {
			state := log.GetState(groupID)
			entries, err := log.ReadEntries(groupID, state.Previous.Index, state.LastIndex, math.MaxUint64)
			if err == nil && uint64(len(entries)) != state.LastIndex-state.Previous.Index {
				t.Errorf("read %d entries of %+v", len(entries), state)
			}
		}
	})
}

// countingFile counts the bytes that are read.
type countingFile struct {
	blockfile.File
	readBytes *int
}

func (file countingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	*file.readBytes += len(buffer)
	return file.File.ReadAt(buffer, offset)
}

func TestReadSkipsLongRunsOfOtherGroupsEntries(t *testing.T) {
	const entryCount, otherWriteCount = 5, 2 * maxGapBlocks
	directory, options := blockfiletest.NewDirectory(), testOptions
	options.SegmentBytes = 1000 * blockfiletest.BlockBytes
	log := testutil.Must(Open(directory, testutil.Must(valuestore.Open(directory)), options))
	appendEntry := func(groupID uint32) {
		index := log.GetState(groupID).LastIndex + 1
		testutil.RequireNoError(t, log.Write(Record{
			GroupID: groupID, State: State{LastIndex: index}, Entries: []*raftpb.Entry{{Index: &index, Data: []byte{byte(index)}}},
		}))
	}
	for range entryCount {
		appendEntry(0)
		for range otherWriteCount {
			appendEntry(1)
		}
	}
	var readBytes int
	log.active.file = countingFile{log.active.file, &readBytes}
	for groupID, expectedCount := range []int{entryCount, entryCount * otherWriteCount} {
		readBytes = 0
		entries := testutil.Must(log.ReadEntries(uint32(groupID), 0, math.MaxUint64, math.MaxUint64))
		if maxBytes := (expectedCount + entryCount) * blockfiletest.BlockBytes; len(entries) != expectedCount || readBytes > maxBytes {
			t.Errorf("group %d: read %d bytes for %d entries, expected at most %d for %d", groupID, readBytes, len(entries), maxBytes, expectedCount)
		}
	}
}
