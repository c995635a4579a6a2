package backup_test

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/internal/backup"
	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
	"github.com/pomona-consortium/pomona/internal/ledger/archiver"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// pausedStore calls pause before each read of a snapshot.
type pausedStore struct {
	objectstore.Store
	pause func()
}

func (store pausedStore) GetObject(ctx context.Context, name string) ([]byte, error) {
	if strings.HasPrefix(name, "snapshots-") {
		store.pause()
	}
	return store.Store.GetObject(ctx, name)
}

func TestVerificationStartsAgainIfTheLedgerPrunesItsSnapshots(t *testing.T) {
	t.Parallel()
	location := t.TempDir()
	cluster := startFixtureWith(t, localcluster.Options{Topology: singleNodeTopology, ArchiveLocations: []string{location}, SnapshotIntervalS: 1})
	cluster.enrollTokens("standard", makeTokens("patient", 7))
	configuration := clustertest.LoadConfig(t, cluster.Cluster, "ledger-1")
	isPaused, isResumed := make(chan struct{}), make(chan struct{})
	pause := sync.OnceFunc(func() {
		close(isPaused)
		<-isResumed
	})
	origin := testutil.Must(backup.OpenOriginWith(t.Context(), []string{location}, testutil.Must(archiver.LoadKey(configuration)),
		func(name string) (objectstore.Store, error) {
			return pausedStore{testutil.Must(objectstore.Open(name)), pause}, nil
		}, func(time.Duration) <-chan time.Time { return nil }))
	results := make(chan error, 1)
	go func() {
		_, err := origin.VerifyArchive(t.Context(), nil, lossTime)
		results <- err
	}()
	select {
	case <-isPaused:
	case err := <-results:
		t.Fatalf("the verification has read no snapshot: %v", err)
	}
	listSnapshots := func() []string { return testutil.Must(filepath.Glob(filepath.Join(location, "snapshots-0", "[0-9]*"))) }
	listedPaths, patientCount := listSnapshots(), 0
	testutil.WaitUntil(t, "the listed snapshots are pruned", func() bool {
		patientCount++
		cluster.enrollTokens("standard", makeTokens("later", patientCount))
		return !slices.ContainsFunc(listSnapshots(), func(path string) bool { return slices.Contains(listedPaths, path) })
	})
	// The second read must not depend on the machine's speed.
	cluster.killProcesses(cluster.LedgerNodes...)
	close(isResumed)
	testutil.RequireNoError(t, <-results)
}
