package archive

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const requestLatency = 30 * time.Millisecond

type slowStore struct{ objectstore.Store }

func (store slowStore) GetObject(ctx context.Context, name string) ([]byte, error) {
	time.Sleep(requestLatency)
	return store.Store.GetObject(ctx, name)
}

func (store slowStore) DeleteObject(ctx context.Context, name string) error {
	time.Sleep(requestLatency)
	return store.Store.DeleteObject(ctx, name)
}

func TestPruningOutrunsItsWritersAndKeepsAllAfterANeededSegment(t *testing.T) {
	const writerCount, segmentCount, neededSequence = 3, 40, 35
	archive := newSingleArchive(t)
	writeSnapshot(t, archive, 10, nil, "value")
	for nodeID := range uint64(writerCount) {
		writerID := NewWriterID(nodeID)
		for sequence := range uint64(segmentCount) {
			run := makeRun(1, 2, 0)
			if sequence == neededSequence {
				run = makeRun(10, 11, 0)
			}
			writeRun(t, archive, writerID, sequence, run)
		}
	}
	synctest.Test(t, func(t *testing.T) {
		startTime, location := time.Now(), Location{archive.Locations[0].Name, slowStore{archive.Locations[0].Store}}
		testutil.RequireNoError(t, archive.PruneLocation(t.Context(), location, []uint32{testGroupID}))
		// A writer needs two requests for each segment.
		if duration, writeDuration := time.Since(startTime), 2*segmentCount*requestLatency; duration > writeDuration/4 {
			t.Errorf("pruning took %v on the fake clock, expected a quarter of the writers' %v", duration, writeDuration)
		}
	})
	names := testutil.Must(archive.listNames(t.Context(), archive.getSegments()))
	if len(names) != writerCount*(segmentCount-neededSequence) || slices.ContainsFunc(names, func(name string) bool {
		_, _, sequence := SegmentName(name).parse()
		return sequence < neededSequence
	}) {
		t.Errorf("the segments are %v, expected each writer's from sequence %d", names, neededSequence)
	}
}
