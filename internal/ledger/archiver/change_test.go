package archiver_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
	"github.com/pomona-consortium/pomona/internal/ledger/archiver"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func (f *fixture) updateArchive(ctx context.Context, request *pomonav1.UpdateArchiveRequest) error {
	_, err := f.operator.UpdateArchive(ctx, request)
	return err
}

func (f *fixture) getSettings() *pomonav1.ArchiveSettings {
	return testutil.Must(f.operator.UpdateArchive(f.ctx, &pomonav1.UpdateArchiveRequest{})).Settings
}

func (f *fixture) discoverRecord(start string) *statev1.ArchiveRecord {
	return archive.DiscoverLocations(f.ctx, f.key, "", f.openArchive(start).Locations, objectstore.Open).Record
}

func listNames(settings *pomonav1.ArchiveSettings) (names []string) {
	for _, listed := range settings.GetLocations() {
		names = append(names, listed.Name)
	}
	return slices.Sorted(slices.Values(names))
}

func TestOverlappingAndInterruptedChangesLeaveWorkingLocations(t *testing.T) {
	t.Parallel()
	first, second, third, fourth, fifth := t.TempDir(), t.TempDir(), newMount(t), newMount(t), t.TempDir()
	f := startFixture(t, localcluster.Options{ArchiveLocations: []string{first, second}})
	f.enrollPatients(0, 5)
	var removals sync.WaitGroup
	for removed, added := range map[string]string{first: third.path, second: fourth.path} {
		removals.Go(func() {
			if err := f.updateArchive(f.ctx, &pomonav1.UpdateArchiveRequest{RemovedLocation: removed, AddedLocation: added}); err != nil {
				t.Errorf("replace %s: %v", removed, err)
			}
		})
	}
	removals.Wait()
	f.enrollPatients(5, 10)

	// Both locations are lost, and one of them returns.
	third.setMounted(t, false)
	fourth.setMounted(t, false)
	lost := &pomonav1.UpdateArchiveRequest{RemovedLocation: third.path, IsLost: true, AddedLocation: fifth}
	testutil.RequireErrorText(t, f.updateArchive(f.ctx, lost), "the settings are unchanged")
	lost.FurtherRemovedLocations = []string{fourth.path}
	testutil.RequireNoError(t, f.updateArchive(f.ctx, lost))
	f.enrollPatients(10, 15)
	third.setMounted(t, true)
	testutil.WaitUntil(t, "the returned location leads to its replacement", func() bool {
		return slices.Equal(listNames(f.discoverRecord(third.path).GetSettings()), []string{fifth})
	})
	f.waitUntilCaughtUp()

	// A file in place of a collection fails the copy. The removal outlasts its command and every node.
	sixth := t.TempDir()
	blocker := filepath.Join(sixth, "pinned-0")
	testutil.RequireNoError(t, os.WriteFile(blocker, nil, 0o600))
	testutil.RequireErrorText(t, f.updateArchive(f.ctx, &pomonav1.UpdateArchiveRequest{RemovedLocation: fifth, AddedLocation: sixth}), "has not finished")
	if warnings := strings.Join(f.getReport().Warnings, "\n"); !strings.Contains(warnings, "The removal of archive location "+fifth) {
		t.Errorf("warnings are %q, expected the removal", warnings)
	}
	f.enrollPatients(15, 20)
	f.killLedger()
	testutil.RequireNoError(t, os.Remove(blocker))
	for _, node := range f.LedgerNodes {
		testutil.RequireNoError(t, node.Start())
	}
	testutil.WaitUntil(t, "the removal ends", func() bool { return slices.Equal(listNames(f.getSettings()), []string{sixth}) })
	f.killLedger()
	f.replayArchive(0, sixth).checkEnrolled(t, 20)
}

func TestLocationCountsOnceAndNeverInADataDirectory(t *testing.T) {
	t.Parallel()
	first, second := newMount(t), newMount(t)
	f := startFixture(t, localcluster.Options{ArchiveLocations: []string{first.path, second.path}})
	link := filepath.Join(t.TempDir(), "link")
	for _, node := range f.LedgerNodes {
		testutil.RequireNoError(t, os.Symlink(node.DataDirectory, link))
		err := f.updateArchive(f.ctx, &pomonav1.UpdateArchiveRequest{AddedLocation: filepath.Join(link, "new", "archive")})
		testutil.RequireErrorText(t, err, "is inside the data directory")
		testutil.RequireNoError(t, os.Remove(link))
	}
	configuration := clustertest.LoadConfig(t, f.Cluster, f.LedgerNodes[0].Name)
	configuration.Ledger.Archive.Locations = []string{filepath.Join(f.LedgerNodes[0].DataDirectory, "archive")}
	_, err := archiver.LoadKey(configuration)
	testutil.RequireErrorText(t, err, "is inside the data directory")

	// Version 4 accepted two names of one directory, which then has both markers.
	marker := testutil.Must(filepath.Glob(filepath.Join(second.target, "control", "marker.*")))[0]
	testutil.RequireNoError(t, os.Link(marker, filepath.Join(first.target, "control", filepath.Base(marker))))
	second.target = first.target
	second.setMounted(t, true)
	testutil.WaitUntil(t, "the second name does not count", func() bool {
		return strings.Contains(f.waitForFailures(1).Error, "is another name of "+first.path)
	})
	f.enrollPatients(0, 1)
	first.setMounted(t, false)
	testutil.WaitUntil(t, "the second name counts in place of the first", func() bool { return f.getReport().Archive.Locations[1].Error == "" })
	f.enrollPatients(1, 2)

	// It also accepted a location inside a data directory.
	f.killLedger()
	second.target = filepath.Join(f.LedgerNodes[0].DataDirectory, "archive")
	testutil.RequireNoError(t, os.CopyFS(filepath.Join(second.target, "control"), os.DirFS(filepath.Join(first.target, "control"))))
	second.setMounted(t, true)
	for _, node := range f.LedgerNodes {
		testutil.RequireNoError(t, node.Start())
	}
	if failure := f.waitForFailures(1).Error; !strings.Contains(failure, "is inside the data directory") {
		t.Errorf("the location's error is %q, expected the data directory", failure)
	}
}

func TestNewLeaderComparesTheLocationsAtOnce(t *testing.T) {
	t.Parallel()
	first, second := t.TempDir(), t.TempDir()
	// No periodic comparison is due during the test.
	f := startFixture(t, localcluster.Options{ArchiveLocations: []string{first, second}, SnapshotIntervalS: 24 * 3600})
	f.enrollPatients(0, 5)
	f.killLedger()
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(second, "log-0")))
	names := testutil.Must(filepath.Glob(filepath.Join(first, "log-0", "[0-9]*")))
	for _, node := range f.LedgerNodes {
		testutil.RequireNoError(t, node.Start())
	}
	testutil.WaitUntil(t, "the second location has the earlier log", func() bool {
		return !slices.ContainsFunc(names, func(name string) bool {
			_, err := os.Stat(filepath.Join(second, "log-0", filepath.Base(name)))
			return err != nil
		})
	})
}
