package backup_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgeridentity"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestRehearsalWritesNoBackupAndNoAuditCheckpoint(t *testing.T) {
	t.Parallel()
	production, directory, cacheDirectory := startFixture(t, singleNodeTopology), t.TempDir(), t.TempDir()
	production.enrollTokens("standard", makeTokens("patient", 1))
	testutil.Must(production.runCommand("ledger-1", "backup", "create"))
	testutil.Must(production.prepareRestore("--rehearsal", directory))
	rehearsal := production.openOtherSite(production.GetArchivePath())
	rehearsal.restoreNodes(rehearsal.LedgerNodes, "--repository", directory)

	indexes := listMatches(t, production.GetArchivePath(), "indexes/*")
	_, err := rehearsal.runCommand("ledger-1", "backup", "create", "--keep=1")
	testutil.RequireErrorText(t, err, "a node of a rehearsal")
	if after := listMatches(t, production.GetArchivePath(), "indexes/*"); !slices.Equal(after, indexes) {
		t.Errorf("production has the backups %v, expected %v", after, indexes)
	}

	// The error of a command includes its warnings. On a slow machine, the command may not wait for this one.
	testutil.WaitUntil(t, "a command says that it reads a rehearsal", func() bool {
		_, err := rehearsal.runCommand("admin", "budget", "show", strings.Repeat("ab", 32))
		return err != nil && strings.Contains(err.Error(), "its answers are not production's")
	})

	// A short log has a checkpoint only if its file exists.
	deploymentID := clustertest.LoadConfig(t, production.Cluster, "auditor").Identity.GetManifest().DeploymentID
	path := filepath.Join(cacheDirectory, "pomona", "audit-"+deploymentID.String()+"-auditor.json")
	testutil.RequireNoError(t, os.Mkdir(filepath.Dir(path), 0o700))
	testutil.RequireNoError(t, os.WriteFile(path, nil, 0o600))
	production.environment = []string{"XDG_CACHE_HOME=" + cacheDirectory}
	rehearsal.environment = production.environment
	testutil.Must(production.runCommand("auditor", "audit", "verify"))
	checkpoint := testutil.Must(os.ReadFile(path))
	testutil.Must(rehearsal.runCommand("auditor", "audit", "verify"))
	if after := testutil.Must(os.ReadFile(path)); len(checkpoint) == 0 || !bytes.Equal(after, checkpoint) {
		t.Errorf("the checkpoint is %s, expected production's %s", after, checkpoint)
	}
}

func TestBackupsOfAnotherLedgerAreNeitherAdoptedNorDeleted(t *testing.T) {
	t.Parallel()
	ctx, cluster, tokens := t.Context(), startFixture(t, singleNodeTopology), makeTokens("patient", 1)
	cluster.enrollTokens("standard", tokens)
	target := cluster.openRepository()
	own := testutil.Must(target.ReadIndex(ctx, cluster.createBackup()))
	addForeignBackup := func(epoch string, startTime time.Time) string {
		index := proto.CloneOf(own)
		index.Id, index.Archive = repository.NewID(startTime), &statev1.ArchiveReference{Epoch: epoch, LedgerId: own.Archive.LedgerId + 1, KeyFile: own.Archive.KeyFile}
		testutil.Must(target.NewWriter(index, nil).Commit(ctx))
		return index.Id
	}
	// Version 4 backed up a rehearsal.
	rehearsalID := addForeignBackup(own.Id+ledgeridentity.RehearsalSuffix, time.Now())
	testutil.Must(cluster.prepareRestore("--repository=repository", "--key=key", "--rehearsal", t.TempDir()))
	testutil.Must(cluster.runOnRepository("ledger-1", "backup", "create", "--keep=1"))
	ids := testutil.Must(target.ListIDs(ctx))
	if len(ids) != 2 || !slices.Contains(ids, rehearsalID) || slices.Contains(ids, own.Id) {
		t.Errorf("the backups are %v, expected %s and a new one", ids, rehearsalID)
	}

	ids = append(ids, addForeignBackup("", time.Now().Add(time.Hour)))
	_, err := cluster.runOnRepository("ledger-1", "backup", "create", "--keep=1")
	testutil.RequireErrorText(t, err, "give each ledger its own repository")
	if after := testutil.Must(target.ListIDs(ctx)); !slices.Equal(after, ids) {
		t.Errorf("the backups are %v, expected %v", after, ids)
	}
}

func TestBackupAndItsKeyRestoreWithoutTheArchivesKey(t *testing.T) {
	t.Parallel()
	cluster, tokens := startFixture(t, singleNodeTopology), makeTokens("patient", 1)
	cluster.enrollTokens("standard", tokens, 5)
	cluster.createBackup()
	cluster.destroyLedger()
	testutil.RequireNoError(t, os.RemoveAll(cluster.GetArchivePath()))
	flags := []string{"--repository", filepath.Join(cluster.workDirectory, "repository"), "--key", filepath.Join(cluster.workDirectory, "key")}
	report := testutil.Must(cluster.prepareRestore(slices.Concat(flags, zeroBound, []string{"--lost-location", cluster.GetArchivePath()})...))

	restored := cluster.openOtherSite(report.Locations...)
	testutil.RequireNoError(t, os.WriteFile(restored.GetArchiveKeyPath(), testutil.Must(os.ReadFile(flags[3])), 0o600))
	testutil.RequireErrorText(t, restored.applyRestore(restored.LedgerNodes[0], flags...), "is not the archive's key")
	testutil.RequireNoError(t, os.Remove(restored.GetArchiveKeyPath()))
	restored.restoreNodes(restored.LedgerNodes, flags...)
	restored.withdrawConsent(tokens[0])
	if units := restored.getBudget(tokens[0]).CommittedUnits; units < 5 {
		t.Errorf("committed_units is %d, expected at least the prior spend of 5", units)
	}

	// The repository is now a location, whose key does not open its backups. They precede its log, so bounds need no further flag.
	restored.waitForCompleteArchive()
	restored.destroyLedger()
	testutil.Must(restored.prepareRestore(append(zeroBound, "--lost-at", time.Now().Add(time.Hour).Format(time.RFC3339))...))
}
