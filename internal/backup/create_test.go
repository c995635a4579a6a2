package backup_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/pomona-consortium/pomona/internal/backup"
	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func (cluster *fixture) openRepository() repository.Repository {
	return repository.Repository{
		Store: testutil.Must(objectstore.Open(filepath.Join(cluster.workDirectory, "repository"))),
		Key:   testutil.Must(repository.ParseKey(testutil.Must(os.ReadFile(filepath.Join(cluster.workDirectory, "key"))))),
	}
}

// fullStore refuses every write while it has more than maxIndexCount indexes.
type fullStore struct {
	objectstore.Store
	maxIndexCount int
}

func (store fullStore) PutObject(ctx context.Context, name string, data []byte) error {
	if len(testutil.Must(repository.Repository{Store: store}.ListIDs(ctx))) > store.maxIndexCount {
		return errors.New("the store is full")
	}
	return store.Store.PutObject(ctx, name, data)
}

func TestCreateLosesNoGoodBackup(t *testing.T) {
	ctx, cluster := t.Context(), startFixture(t, singleNodeTopology)
	target, configuration := cluster.openRepository(), clustertest.LoadConfig(t, cluster.Cluster, "ledger-1")
	cluster.enrollTokens("standard", makeTokens("patient", 20))
	createBackup := func(keptCount int) string {
		return testutil.Must(backup.Create(ctx, target, configuration, keptCount)).Index.Id
	}
	requireIDs := func(expected ...string) {
		t.Helper()
		if ids := testutil.Must(target.ListIDs(ctx)); !slices.Equal(ids, expected) {
			t.Fatalf("indexes are %v, expected %v", ids, expected)
		}
		testutil.Must(cluster.runOnRepository("admin", "backup", "verify"))
	}

	damagedID := createBackup(1)
	testutil.RequireNoError(t, target.Store.PutObject(ctx, "indexes/"+damagedID, []byte("damaged")))
	otherKey := testutil.Must(repository.ParseKey(testutil.Must(repository.GenerateKey())))
	_, err := backup.Create(ctx, repository.Repository{Store: target.Store, Key: otherKey}, configuration, 1)
	testutil.RequireErrorText(t, err, "another key")
	firstID := createBackup(2)
	requireIDs(damagedID, firstID)
	_, err = cluster.runOnRepository("admin", "backup", "list")
	testutil.RequireErrorText(t, err, damagedID)
	secondID := createBackup(2)
	requireIDs(firstID, secondID)

	configuration.Ledger.ShardCount--
	_, err = backup.Create(ctx, target, configuration, 2)
	testutil.RequireErrorText(t, err, "3 of the ledger's 4 groups")
	configuration.Ledger.ShardCount++
	requireIDs(firstID, secondID)
	truncated := testutil.Must(target.ReadIndex(ctx, secondID))
	truncated.Groups = slices.Delete(truncated.Groups, 2, 3)
	_, err = backup.Verify(ctx, target, truncated)
	testutil.RequireErrorText(t, err, "3 of the ledger's 4 groups")

	target.Store = fullStore{target.Store, 1}
	requireIDs(createBackup(1))
}
