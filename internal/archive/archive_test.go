package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const (
	testGroupID    = 7
	testLocationID = 5
)

var testKey = testutil.Must(repository.ParseKey(testutil.Must(repository.GenerateKey())))

// newTestArchive returns two directories with markers.
func newTestArchive(t *testing.T) Archive {
	t.Helper()
	archive := Archive{Key: testKey, Locations: testutil.Must(OpenLocations(t.TempDir(), t.TempDir()))}
	testutil.RequireNoError(t, archive.WriteMarker(t.Context(), testLocationID))
	return archive
}

// makeRun returns the entries in (previousIndex, lastIndex], each with its index as its command.
func makeRun(previousIndex, lastIndex, restorableIndex uint64) Run {
	run := Run{GroupID: testGroupID, PreviousIndex: previousIndex, RestorableIndex: restorableIndex}
	for index := previousIndex + 1; index <= lastIndex; index++ {
		run.Entries = append(run.Entries, [][]byte{fmt.Append(nil, index)})
	}
	return run
}

// writeRun writes a segment to every location, and returns its path within them.
func writeRun(t *testing.T, archive Archive, writerID string, sequence uint64, run Run) string {
	t.Helper()
	segment := Segment{TimeUnixMs: int64(sequence), MaxUnarchivedBillionths: 100 - sequence, Runs: []Run{run}}
	sealed := testutil.Must(archive.SealSegment(FormatSegmentName(segment.TimeUnixMs, writerID, sequence), segment))
	for _, location := range archive.Locations {
		testutil.RequireNoError(t, location.WriteSegment(t.Context(), archive.Epoch, testLocationID, sealed))
	}
	return sealed.objectName
}

func damageFile(t *testing.T, path string) {
	t.Helper()
	content := testutil.Must(os.ReadFile(path))
	content[len(content)-1] ^= 1
	testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
}

// replayGroup checks that the entries after afterIndex arrive once and in order.
func replayGroup(t *testing.T, archive Archive, afterIndex uint64) (LogEnd, error) {
	t.Helper()
	expectedIndex := afterIndex
	ends, err := archive.ReplayLog(t.Context(), map[uint32]uint64{testGroupID: afterIndex}, func(_ uint32, entry Entry) error {
		if expectedIndex++; entry.Index != expectedIndex || string(entry.Commands[0]) != fmt.Sprint(expectedIndex) {
			t.Errorf("entry %d has %q, expected entry %d", entry.Index, entry.Commands, expectedIndex)
		}
		return nil
	})
	if ends[testGroupID].Index != expectedIndex {
		t.Errorf("the log ends at %d, expected %d; error: %v", ends[testGroupID].Index, expectedIndex, err)
	}
	return ends[testGroupID], err
}

func TestReplayOrdersOverlappingRunsOfAllLocations(t *testing.T) {
	archive := newTestArchive(t)
	writeRun(t, archive.SelectLocation(archive.Locations[0]), NewWriterID(1), 1, makeRun(8, 12, 8))
	writeRun(t, archive.SelectLocation(archive.Locations[1]), NewWriterID(2), 2, makeRun(1, 6, 1))
	writeRun(t, archive, NewWriterID(3), 3, makeRun(4, 9, 4))
	end, err := replayGroup(t, archive, 3)
	if expected := (LogEnd{Index: 12, KnownIndex: 12, TimeUnixMs: 1, MaxUnarchivedBillionths: 99}); err != nil || end != expected {
		t.Errorf("end is %+v with error %v, expected %+v", end, err, expected)
	}
}

func TestReplayDetectsHolesAndDamage(t *testing.T) {
	for _, testCase := range []struct {
		name                       string
		sequence, copyCount        int
		isDeleted, expectsComplete bool
		expectedIndex              uint64
	}{
		{"one damaged copy", 1, 1, false, true, 10},
		{"a damaged segment", 1, 2, false, false, 4},
		{"a deleted segment", 1, 2, true, false, 4},
		{"a damaged last segment", 2, 2, false, false, 7},
	} {
		archive, writerID := newTestArchive(t), NewWriterID(1)
		for sequence := range 3 {
			previousIndex := uint64(1 + 3*sequence)
			name := writeRun(t, archive, writerID, uint64(sequence), makeRun(previousIndex, previousIndex+3, previousIndex))
			for _, location := range archive.Locations[:testCase.copyCount] {
				if path := filepath.Join(location.Name, name); sequence == testCase.sequence && testCase.isDeleted {
					testutil.RequireNoError(t, os.Remove(path))
				} else if sequence == testCase.sequence {
					damageFile(t, path)
				}
			}
		}
		end, err := replayGroup(t, archive, 1)
		if end.Index != testCase.expectedIndex || errors.Is(err, ErrIncomplete) == testCase.expectsComplete {
			t.Errorf("%s: the log ends at %d with error %v, expected %d", testCase.name, end.Index, err, testCase.expectedIndex)
		}
	}
}

func TestEntriesThatAwaitASnapshotAreNoHoleUntilItExists(t *testing.T) {
	archive := newTestArchive(t)
	writeRun(t, archive, NewWriterID(1), 1, makeRun(1, 4, 1))
	writeRun(t, archive, NewWriterID(2), 2, makeRun(20, 25, 4))
	if end, err := replayGroup(t, archive, 1); err != nil || end.Index != 4 {
		t.Errorf("the log ends at %d with error %v, expected 4 and none", end.Index, err)
	}
	writeSnapshot(t, archive, 22, nil, "value")
	if _, err := replayGroup(t, archive, 1); !errors.Is(err, ErrIncomplete) {
		t.Errorf("error is %v, expected a hole before the snapshot", err)
	}
	if end, err := replayGroup(t, archive, 22); err != nil || end.Index != 25 {
		t.Errorf("the log ends at %d with error %v, expected 25 and none", end.Index, err)
	}
}

func TestWriteCountsOnlyWithMarkerAndWithoutFence(t *testing.T) {
	ctx, archive := t.Context(), newTestArchive(t)
	location, sealed := archive.Locations[0], testutil.Must(archive.SealSegment(FormatSegmentName(1, NewWriterID(1), 1), Segment{}))
	if err := location.WriteSegment(ctx, "", testLocationID+1, sealed); !errors.Is(err, ErrNoMarker) {
		t.Errorf("error is %v, expected ErrNoMarker", err)
	}
	testutil.RequireNoError(t, location.WriteFence(ctx, "another-epoch"))
	testutil.RequireNoError(t, location.WriteSegment(ctx, "", testLocationID, sealed))
	testutil.RequireNoError(t, location.WriteFence(ctx, ""))
	if err := location.WriteSegment(ctx, "", testLocationID, sealed); !errors.Is(err, ErrFenced) {
		t.Errorf("error is %v, expected ErrFenced", err)
	}
	if epochs := testutil.Must(location.ReadControl(ctx, testKey)).FencedEpochs; !slices.Equal(epochs, []string{"", "another-epoch"}) {
		t.Errorf("fenced epochs are %q", epochs)
	}
}

func TestDiscoveryFollowsTheNewestRecords(t *testing.T) {
	ctx, locations := t.Context(), testutil.Must(OpenLocations(t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()))
	writeRecord := func(version uint64, listed, targets []Location) {
		record := &statev1.ArchiveRecord{Settings: &pomonav1.ArchiveSettings{Version: version}}
		for _, location := range listed {
			record.Settings.Locations = append(record.Settings.Locations, &pomonav1.ArchiveLocation{Name: location.Name})
		}
		testutil.RequireNoError(t, Archive{Key: testKey, Locations: targets}.WriteRecord(ctx, record))
	}
	writeRecord(1, locations[:2], locations[:2])
	// The first location is removed, and the last is empty.
	writeRecord(2, locations[1:], locations[1:3])
	discovery := DiscoverLocations(ctx, testKey, "", locations[:1], objectstore.Open)
	if !reflect.DeepEqual(discovery.Locations, locations[1:3]) || len(discovery.Failures) != 1 ||
		!errors.Is(discovery.Failures[locations[3].Name], ErrNoMarker) {
		t.Errorf("discovery is %+v, expected locations 1 and 2, and a failure of location 3", discovery)
	}
}

// writeSnapshot stores a constant table, and one with value.
func writeSnapshot(t *testing.T, archive Archive, index uint64, parent *statev1.ArchiveSnapshot, value string) *statev1.ArchiveSnapshot {
	t.Helper()
	snapshot := &statev1.ArchiveSnapshot{Group: &statev1.GroupBackup{GroupId: testGroupID}, Index: index}
	testutil.Must(archive.WriteSnapshot(t.Context(), snapshot, parent, func(addPair repository.AddPairFunc) error {
		return errors.Join(addPair(&statev1.KeyValuePair{Key: []byte("a"), Value: []byte("constant")}),
			addPair(&statev1.KeyValuePair{Key: []byte("b"), Value: []byte(value)}))
	}))
	return snapshot
}

func checkSnapshots(t *testing.T, archive Archive, expectedValues ...string) {
	t.Helper()
	var values []string
	for _, name := range testutil.Must(archive.ListSnapshots(t.Context()))[testGroupID] {
		space := archive.OpenKeySpace(t.Context(), testutil.Must(archive.ReadSnapshot(t.Context(), name)))
		constant, _ := space.Get([]byte("a"))
		value, _ := space.Get([]byte("b"))
		values = append(values, string(bytes.TrimPrefix(constant, []byte("constant")))+string(value))
	}
	if !slices.Equal(values, expectedValues) {
		t.Errorf("snapshots have %q, expected %q", values, expectedValues)
	}
}

func listChunkPaths(location Location) []string {
	return testutil.Must(filepath.Glob(filepath.Join(location.Name, "chunks-*", "0*")))
}

func TestSnapshotSharesOnlyChunksThatAreIntactEverywhere(t *testing.T) {
	archive := newTestArchive(t)
	second := writeSnapshot(t, archive, 20, writeSnapshot(t, archive, 10, nil, "first"), "second")
	paths := listChunkPaths(archive.Locations[1])
	if len(paths) != 3 {
		t.Fatalf("chunks are %v, expected 3", paths)
	}
	for _, path := range paths {
		damageFile(t, path)
	}
	slices.Reverse(archive.Locations)
	checkSnapshots(t, archive, "second", "first")
	slices.Reverse(archive.Locations)
	writeSnapshot(t, archive, 40, writeSnapshot(t, archive, 30, second, "second"), "fourth")
	testutil.RequireNoError(t, archive.PruneLocation(t.Context(), archive.Locations[1], []uint32{testGroupID}))
	checkSnapshots(t, archive.SelectLocation(archive.Locations[1]), "fourth", "second")
}

func TestPruningKeepsTwoCompleteSnapshotsWithTheirLog(t *testing.T) {
	ctx, archive, writerID := t.Context(), newTestArchive(t), NewWriterID(1)
	archive = archive.SelectLocation(archive.Locations[0])
	var parent *statev1.ArchiveSnapshot
	for step := range uint64(4) {
		writeRun(t, archive, writerID, step, makeRun(10*step+5, 10*step+15, 0))
		parent = writeSnapshot(t, archive, 10*step+10, parent, fmt.Sprint(step))
		testutil.RequireNoError(t, archive.NewModelWriter(false).WritePart(ctx, &statev1.ArchivedModel{Study: "a", Metadata: &pomonav1.ModelVersion{Version: step}}, true))
	}
	testutil.RequireNoError(t, archive.NewModelWriter(false).WritePart(ctx, &statev1.ArchivedModel{Study: "b"}, true))
	// The newest snapshot is incomplete, so the kept ones are at 20 and 30.
	testutil.RequireNoError(t, os.Remove(slices.Max(listChunkPaths(archive.Locations[0]))))
	foreignPaths := testutil.AddForeignEntries(t, filepath.Join(archive.Locations[0].Name, "log-0"))
	testutil.RequireNoError(t, archive.PruneLocation(ctx, archive.Locations[0], []uint32{testGroupID}))
	names := testutil.Must(archive.ListSnapshots(ctx))[testGroupID]
	segmentCount, chunkCount := len(testutil.Must(archive.listNames(ctx, archive.getSegments()))), len(listChunkPaths(archive.Locations[0]))
	if len(names) != 3 || segmentCount != 3 || chunkCount != 3 {
		t.Errorf("%d snapshots, %d segments and %d chunks remain, expected 3 of each", len(names), segmentCount, chunkCount)
	}
	if end, err := replayGroup(t, archive, 20); err != nil || end.Index != 45 {
		t.Errorf("the log ends at %d with error %v, expected 45", end.Index, err)
	}
	versions := [][]uint64{testutil.Must(archive.ListModelVersions(ctx, "a")), testutil.Must(archive.ListModelVersions(ctx, "b"))}
	if !reflect.DeepEqual(versions, [][]uint64{{3, 2}, {0}}) {
		t.Errorf("model versions are %v, expected the newest two of each study", versions)
	}
	for _, path := range foreignPaths {
		testutil.Must(os.Lstat(path))
	}
}

func TestPinnedModelIsKeptUntilBothSnapshotsCoverIt(t *testing.T) {
	ctx, archive := t.Context(), newTestArchive(t)
	if _, err := archive.ReadPinnedModels(ctx, testGroupID); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("error is %v without a snapshot, expected ErrNotExist", err)
	}
	for version := uint64(1); version <= 5; version++ {
		model := &statev1.ArchivedModel{Study: "a", Metadata: &pomonav1.ModelVersion{Version: version}}
		testutil.RequireNoError(t, archive.SelectLocation(archive.Locations[1]).NewModelWriter(true).WritePart(ctx, model, true))
	}
	testutil.RequireNoError(t, archive.SelectLocation(archive.Locations[1]).Backfill(ctx, archive.Locations[0], nil))
	archive = archive.SelectLocation(archive.Locations[0])
	for index, step := range []struct{ coveredVersion, expectedFirstVersion uint64 }{{0, 1}, {2, 1}, {7, 3}, {7, 6}} {
		snapshot := &statev1.ArchiveSnapshot{
			Group: &statev1.GroupBackup{GroupId: testGroupID}, Index: uint64(index + 1),
			CoveredVersions: map[string]uint64{"a": step.coveredVersion, "b": 9},
		}
		testutil.Must(archive.WriteSnapshot(ctx, snapshot, nil, func(repository.AddPairFunc) error { return nil }))
		testutil.RequireNoError(t, archive.PruneLocation(ctx, archive.Locations[0], []uint32{testGroupID}))
		pinned := testutil.Must(archive.ReadPinnedModels(ctx, testGroupID))
		for version := uint64(1); version <= 6; version++ {
			_, err := archive.ReadModel(ctx, "a", version)
			// Version 6 has no object, so only the last two snapshots together have it.
			isStored, isRestorable := version >= step.expectedFirstVersion && version <= 5, version <= 5 || index == 3
			if (err == nil) != isStored || pinned.HasVersion("a", version) != isRestorable {
				t.Errorf("snapshot %d, version %d: error %v and HasVersion %t; expected an object: %t, and %t",
					index, version, err, pinned.HasVersion("a", version), isStored, isRestorable)
			}
		}
	}
}

func TestModelInPartsIsReadAndPrunedAsAWhole(t *testing.T) {
	ctx, archive := t.Context(), newTestArchive(t)
	archive = archive.SelectLocation(archive.Locations[0])
	// Version 4 was abandoned, and version 5 is in progress.
	for version := uint64(1); version <= 5; version++ {
		writer, metadata := archive.NewModelWriter(false), &pomonav1.ModelVersion{Version: version}
		for index, part := range []struct{ state, weights string }{{"st", ""}, {"ate", "we"}, {"", "ights"}} {
			if isLast := index == 2; !isLast || version <= 3 {
				model := &statev1.ArchivedModel{Study: "a", Metadata: metadata, OptimizerState: []byte(part.state), Weights: []byte(part.weights)}
				testutil.RequireNoError(t, writer.WritePart(ctx, model, isLast))
			}
		}
	}
	testutil.RequireNoError(t, archive.PruneLocation(ctx, archive.Locations[0], nil))
	names, versions := testutil.Must(archive.listNames(ctx, archive.getModels())), testutil.Must(archive.ListModelVersions(ctx, "a"))
	if len(names) != 3+3+2 || !slices.Equal(versions, []uint64{3, 2}) {
		t.Errorf("objects %v of versions %v remain, expected those of versions 2, 3 and 5", names, versions)
	}
	if model := testutil.Must(archive.ReadModel(ctx, "a", 2)); string(model.Weights) != "weights" || string(model.OptimizerState) != "state" {
		t.Errorf("weights are %q and the state is %q", model.Weights, model.OptimizerState)
	}
	testutil.RequireNoError(t, archive.deleteObjects(ctx, archive.getModels(), names[1:2]))
	if _, err := archive.ReadModel(ctx, "a", 2); !repository.IsDamage(err) {
		t.Errorf("error is %v without a part, expected damage", err)
	}
}

func TestBackfillMakesALocationSufficient(t *testing.T) {
	ctx, archive := t.Context(), newTestArchive(t)
	source, target := archive.SelectLocation(archive.Locations[0]), archive.SelectLocation(archive.Locations[1])
	writeSnapshot(t, source, 10, nil, "value")
	writeRun(t, source, NewWriterID(1), 1, makeRun(5, 15, 5))
	damageFile(t, filepath.Join(source.Locations[0].Name, writeRun(t, source, NewWriterID(1), 2, makeRun(5, 6, 5))))
	testutil.RequireNoError(t, source.NewModelWriter(false).WritePart(ctx, &statev1.ArchivedModel{Study: "a", Weights: []byte("weights")}, true))
	if err := source.Backfill(ctx, target.Locations[0], []uint32{testGroupID}); !errors.Is(err, repository.ErrCorrupt) {
		t.Errorf("error is %v, expected the damaged segment's", err)
	}
	checkSnapshots(t, target, "value")
	if end, err := replayGroup(t, target, 10); err != nil || end.Index != 15 {
		t.Errorf("the log ends at %d with error %v, expected 15", end.Index, err)
	}
	if weights := testutil.Must(target.ReadModel(ctx, "a", 0)).Weights; string(weights) != "weights" {
		t.Errorf("weights are %q", weights)
	}
}

func TestRenamedObjectIsCorrupt(t *testing.T) {
	archive := newTestArchive(t)
	archive = archive.SelectLocation(archive.Locations[0])
	path := filepath.Join(archive.Locations[0].Name, writeRun(t, archive, NewWriterID(1), 1, makeRun(1, 2, 1)))
	otherName := FormatSegmentName(9, NewWriterID(2), 9)
	testutil.RequireNoError(t, os.Rename(path, filepath.Join(filepath.Dir(path), string(otherName))))
	if _, err := archive.ReadSegment(t.Context(), otherName); !errors.Is(err, repository.ErrCorrupt) {
		t.Errorf("error is %v, expected ErrCorrupt", err)
	}
}

func FuzzDecodeSegment(f *testing.F) {
	f.Add(appendSegment(nil, Segment{TimeUnixMs: 1, Runs: []Run{makeRun(1, 3, 1), {GroupID: 2}}}))
	f.Fuzz(func(t *testing.T, content []byte) {
		segment, err := decodeSegment(content)
		if err != nil {
			return
		}
		if decoded, err := decodeSegment(appendSegment(nil, segment)); err != nil || !reflect.DeepEqual(decoded, segment) {
			t.Errorf("segment %+v is decoded as %+v with error %v", segment, decoded, err)
		}
	})
}
