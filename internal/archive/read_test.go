package archive

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// failingStore lists an object, and answers each read of it with the result of getError.
type failingStore struct {
	objectstore.Store
	name     string
	getError func() error
}

func (store failingStore) GetObject(ctx context.Context, name string) ([]byte, error) {
	if name == store.name {
		return nil, store.getError()
	}
	return store.Store.GetObject(ctx, name)
}

func failReads(location *Location, name string, err error) {
	location.Store = failingStore{location.Store, name, func() error { return err }}
}

func newSingleArchive(t *testing.T) Archive {
	archive := newTestArchive(t)
	return archive.SelectLocation(archive.Locations[0])
}

func replayAll(t *testing.T, archive Archive) (LogEnd, error) {
	ends, err := archive.ReplayLog(t.Context(), map[uint32]uint64{testGroupID: 1}, func(uint32, Entry) error { return nil })
	return ends[testGroupID], err
}

func TestUnreadableSegmentIsNeitherOmittedNorDeleted(t *testing.T) {
	for _, readErr := range []error{fs.ErrNotExist, errors.New("input/output error")} {
		ctx, archive, writerID := t.Context(), newTestArchive(t), NewWriterID(1)
		source := archive.SelectLocation(archive.Locations[0])
		writeSnapshot(t, source, 1, nil, "value")
		name := writeRun(t, source, writerID, 1, makeRun(1, 4, 1))
		writeRun(t, source, NewWriterID(2), 2, makeRun(4, 4, 0))
		failReads(&source.Locations[0], name, readErr)
		_, replayErr := replayAll(t, source)
		damage := errors.Join(testutil.Must(source.FindDamage(ctx))...)
		backfillErr, pruneErr := source.Backfill(ctx, archive.Locations[1], nil), source.PruneLocation(ctx, source.Locations[0], []uint32{testGroupID})
		for operation, err := range map[string]error{"replay": replayErr, "verification": damage, "backfill": backfillErr, "pruning": pruneErr} {
			if !errors.Is(err, ErrUnreadable) || repository.IsDamage(err) || errors.Is(err, ErrIncomplete) || !strings.Contains(err.Error(), source.Locations[0].Name) {
				t.Errorf("read error %v: the %s has the error %v, expected only ErrUnreadable", readErr, operation, err)
			}
		}
		testutil.Must(os.Stat(filepath.Join(source.Locations[0].Name, name)))
	}
}

func TestCorruptCopyDoesNotHideAnUnreadableOne(t *testing.T) {
	archive := newTestArchive(t)
	name := writeRun(t, archive, NewWriterID(1), 1, makeRun(1, 4, 1))
	failReads(&archive.Locations[0], name, fs.ErrNotExist)
	if end, err := replayAll(t, archive); err != nil || end.Index != 4 {
		t.Errorf("the log ends at %d with error %v, expected the other copy's 4", end.Index, err)
	}
	damageFile(t, filepath.Join(archive.Locations[1].Name, name))
	if _, err := replayAll(t, archive); !errors.Is(err, ErrUnreadable) || repository.IsDamage(err) {
		t.Errorf("error is %v, expected only ErrUnreadable", err)
	}
}

func TestSupersededSegmentMayBeUnreadable(t *testing.T) {
	archive, writerID := newSingleArchive(t), NewWriterID(1)
	name := writeRun(t, archive, writerID, 1, makeRun(1, 4, 1))
	writeRun(t, archive, writerID, 2, makeRun(4, 8, 4))
	failReads(&archive.Locations[0], name, errors.New("input/output error"))
	if end, err := replayGroup(t, archive, 4); err != nil || end.Index != 8 {
		t.Errorf("the log ends at %d with error %v, expected 8", end.Index, err)
	}
	if _, err := replayAll(t, archive); !errors.Is(err, ErrUnreadable) {
		t.Errorf("error is %v for a replay that needs the segment, expected ErrUnreadable", err)
	}
}

func TestSegmentVanishesOnlyFromARunningLedger(t *testing.T) {
	for _, isFenced := range []bool{false, true} {
		archive := newSingleArchive(t)
		archive.IsFenced = isFenced
		location, name := archive.Locations[0], writeRun(t, archive, NewWriterID(1), 1, makeRun(1, 4, 1))
		archive.Locations[0].Store = failingStore{location.Store, name, func() error {
			return errors.Join(fs.ErrNotExist, location.Store.DeleteObject(t.Context(), name))
		}}
		if _, err := replayAll(t, archive); isFenced && !errors.Is(err, ErrUnreadable) || !isFenced && err != nil {
			t.Errorf("IsFenced %t: error is %v", isFenced, err)
		}
	}
}

// racingStore omits a segment from its first listing, as if that had begun before the segment was written.
type racingStore struct {
	objectstore.Store
	name      string
	hasListed *atomic.Bool
}

func (store racingStore) ListObjects(ctx context.Context, collection string, namePattern *regexp.Regexp) ([]string, error) {
	names, err := store.Store.ListObjects(ctx, collection, namePattern)
	if collection == filepath.Dir(store.name) && !store.hasListed.Swap(true) {
		names = slices.DeleteFunc(names, func(name string) bool { return name == filepath.Base(store.name) })
	}
	return names, err
}

func TestSegmentThatAListingMissesIsNoHole(t *testing.T) {
	archive, writerID := newSingleArchive(t), NewWriterID(1)
	name := writeRun(t, archive, writerID, 1, makeRun(1, 4, 1))
	writeRun(t, archive, writerID, 2, makeRun(4, 8, 4))
	archive.Locations[0].Store = racingStore{archive.Locations[0].Store, name, &atomic.Bool{}}
	if end, err := replayAll(t, archive); err != nil || end.Index != 8 {
		t.Errorf("the log ends at %d with error %v, expected 8", end.Index, err)
	}
}

func TestDamagedMarkerIsNamedAndRepairedOnlyWithTheRightKey(t *testing.T) {
	ctx, archive := t.Context(), newSingleArchive(t)
	location := archive.Locations[0]
	testutil.RequireNoError(t, archive.WriteRecord(ctx, &statev1.ArchiveRecord{Settings: &pomonav1.ArchiveSettings{Version: 1}}))
	path := filepath.Join(location.Name, "control", formatMarkerName("", testLocationID))
	damageFile(t, path)
	testutil.RequireErrorText(t, errors.Join(testutil.Must(archive.FindDamage(ctx))...), filepath.Base(path))
	testutil.RequireNoError(t, archive.CheckKey(ctx, testLocationID))

	other := Archive{Key: testutil.Must(repository.ParseKey(testutil.Must(repository.GenerateKey()))), Locations: archive.Locations}
	if err := other.RepairMarker(ctx, location, testLocationID); !errors.Is(err, repository.ErrCorrupt) {
		t.Errorf("error is %v with another key, expected ErrCorrupt", err)
	}
	testutil.RequireNoError(t, archive.RepairMarker(ctx, location, testLocationID))
	testutil.RequireNoError(t, errors.Join(testutil.Must(archive.FindDamage(ctx))...))

	testutil.RequireNoError(t, os.Remove(path))
	_ = archive.RepairMarker(ctx, location, testLocationID)
	if err := location.CheckWritable(ctx, "", testLocationID); !errors.Is(err, ErrNoMarker) {
		t.Errorf("error is %v after the repair of a missing marker, expected ErrNoMarker", err)
	}
}

func TestDiscoveryAdoptsNoLocationOfAnotherLedger(t *testing.T) {
	ctx, locations := t.Context(), testutil.Must(OpenLocations(t.TempDir(), t.TempDir(), t.TempDir()))
	record := &statev1.ArchiveRecord{LedgerId: 1, Settings: &pomonav1.ArchiveSettings{Version: 1}}
	for _, location := range locations {
		record.Settings.Locations = append(record.Settings.Locations, &pomonav1.ArchiveLocation{Name: location.Name})
	}
	otherKey := testutil.Must(repository.ParseKey(testutil.Must(repository.GenerateKey())))
	otherRecord := &statev1.ArchiveRecord{LedgerId: 2, Settings: &pomonav1.ArchiveSettings{Version: 9}}
	testutil.RequireNoError(t, errors.Join(Archive{Key: testKey, Locations: locations[:1]}.WriteRecord(ctx, record),
		Archive{Key: testKey, Locations: locations[1:2]}.WriteRecord(ctx, otherRecord), Archive{Key: otherKey, Locations: locations[2:]}.WriteRecord(ctx, otherRecord)))
	discovery := DiscoverLocations(ctx, testKey, "", locations[:1], objectstore.Open)
	if discovery.Record.LedgerId != 1 || len(discovery.Locations) != 1 || len(discovery.Failures) != 2 {
		t.Errorf("discovery is %+v, expected only the first location of ledger 1", discovery)
	}
}
