package archiver_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// deleteFirstSegment returns the path of the segment that it has deleted from a directory.
func deleteFirstSegment(t *testing.T, directory string) string {
	path := testutil.Must(filepath.Glob(filepath.Join(directory, "log-0", "[0-9]*")))[0]
	testutil.RequireNoError(t, os.Remove(path))
	return path
}

func (f *fixture) waitUntilCopiedWithoutLag(path string, locationIndex int) {
	f.t.Helper()
	testutil.WaitUntil(f.t, "the location has the segment again, and no lag or error", func() bool {
		_, err := os.Stat(path)
		location := f.getReport().Archive.Locations[locationIndex]
		return err == nil && location.LagMs == 0 && location.Error == ""
	})
}

func TestWorkingLocationsCatchUpWhileAnotherIsDownOrBeingFilled(t *testing.T) {
	bucket, second, third := startFaultyBucket(t), newMount(t), t.TempDir()
	// No periodic comparison is due during the test.
	f := startFixture(t, localcluster.Options{ArchiveLocations: []string{bucket.location, second.path, third}, SnapshotIntervalS: 24 * 3600})
	f.enrollPatients(0, 2)
	f.waitUntilLeadersGather()
	f.waitUntilCaughtUp()
	// The leaders are lost together with a location.
	leader := f.LedgerNodes[f.getReport().Groups[0].LeaderNodeID-1]
	path := deleteFirstSegment(t, second.target)
	bucket.isHung.Store(true)
	testutil.RequireNoError(t, leader.Kill())
	f.enrollPatients(2, 4)
	f.waitUntilCopiedWithoutLag(path, 1)
	f.waitUntilLeadersGather()
	for range 2 * 4 {
		// More writes than a location may have pending, so that the bucket misses the last one.
		f.enrollPatients(4, 5)
	}

	// The bucket returns, but the copy of one segment to it never ends.
	names := testutil.Must(filepath.Glob(filepath.Join(third, "log-0", "[0-9]*")))
	bucket.blockedName.Store(new(filepath.Base(names[len(names)-1])))
	bucket.isHung.Store(false)
	testutil.WaitUntil(t, "the bucket's backfill is blocked", bucket.hasBlocked.Load)
	second.setMounted(t, false)
	testutil.WaitUntil(t, "both nodes report the unmounted location", func() bool { return len(f.getReport().Archive.Locations[1].FailedNodeIDs) == 2 })
	f.enrollPatients(5, 6)
	names = testutil.Must(filepath.Glob(filepath.Join(third, "log-0", "[0-9]*")))
	second.setMounted(t, true)
	f.waitUntilCopiedWithoutLag(strings.Replace(names[len(names)-1], third, second.target, 1), 1)
}

func TestRestartedLedgerShowsALagUntilItHasReadAnAbsentLocation(t *testing.T) {
	t.Parallel()
	first, second := newMount(t), t.TempDir()
	// No periodic comparison is due during the test.
	f := startFixture(t, localcluster.Options{ArchiveLocations: []string{first.path, second}, SnapshotIntervalS: 24 * 3600})
	f.enrollPatients(0, 2)
	f.waitUntilCaughtUp()
	f.killLedger()
	path := deleteFirstSegment(t, second)
	first.setMounted(t, false)
	for _, node := range f.LedgerNodes {
		testutil.RequireNoError(t, node.Start())
	}
	f.enrollPatients(2, 3)
	testutil.WaitUntil(t, "the second location's lag outlasts several passes", func() bool { return f.getReport().Archive.Locations[1].LagMs > 4000 })
	first.setMounted(t, true)
	f.waitUntilCopiedWithoutLag(path, 1)
}
