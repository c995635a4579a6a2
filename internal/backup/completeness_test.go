package backup_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/ledger/cachefile"
	"github.com/pomona-consortium/pomona/internal/ops/health"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// These tests check that a restore needs no bound if the archive has every acknowledged call, and refuses otherwise.

func (cluster *fixture) getReport() *health.Report {
	return health.NewReportWithoutTrustees(testutil.Must(cluster.operator.GetStatus(cluster.t.Context(), &pomonav1.GetStatusRequest{})))
}

func (cluster *fixture) waitForCompleteArchive() {
	testutil.WaitUntil(cluster.t, "the archive is complete", func() bool { return cluster.getReport().Archive.IsComplete })
}

// listSnapshotPaths returns the paths of each group's snapshots in the first epoch, oldest first.
func (cluster *fixture) listSnapshotPaths() map[string][]string {
	pathsByGroup := map[string][]string{}
	for _, path := range listMatches(cluster.t, cluster.GetArchivePath(), "snapshots-0/[0-9]*") {
		group, _, _ := strings.Cut(filepath.Base(path), ".")
		pathsByGroup[group] = append(pathsByGroup[group], path)
	}
	return pathsByGroup
}

// startUpgradedFixture starts a ledger whose first placement has no settings of the archive, like one of version 3.
func startUpgradedFixture(t *testing.T) *fixture {
	options := localcluster.Options{Directory: t.TempDir(), Topology: singleNodeTopology}
	options.Topology.HospitalCount = hospitalCount
	cluster, record := openStoppedWith(t, options), &statev1.PlacementCacheRecord{}
	testutil.Must(cluster.runCommand("ledger-1", "ledger", "init"))
	cachePath := filepath.Join(cluster.getDataDirectory(cluster.LedgerNodes[0]), "placement.cache")
	testutil.RequireNoError(t, cachefile.Read(cachePath, 1, record))
	record.Placement.Archive = nil
	testutil.RequireNoError(t, cachefile.Write(cachePath, record))
	cluster.startProcesses(cluster.LedgerNodes...)
	cluster.waitForRecovery()
	cluster.createPolicy("standard")
	return cluster
}

func TestUpgradedLedgerRestoresWithoutABoundOnceItsArchiveIsComplete(t *testing.T) {
	t.Parallel()
	cluster, tokens := startUpgradedFixture(t), makeTokens("patient", 1)
	cluster.enrollTokens("standard", tokens)
	cluster.waitForCompleteArchive()
	cluster.withdrawConsent(tokens[0])
	testutil.Must(cluster.runCommand("ledger-1", "backup", "verify"))
	cluster.killProcesses(cluster.LedgerNodes...)

	// Each group's first snapshot precedes its waits.
	for _, paths := range cluster.listSnapshotPaths() {
		newestPath := paths[len(paths)-1]
		testutil.RequireNoError(t, os.Rename(newestPath, newestPath+".absent"))
		_, err := cluster.runCommand("ledger-1", "backup", "verify")
		testutil.RequireErrorText(t, err, "before its calls waited for the archive")
		testutil.RequireNoError(t, os.Rename(newestPath+".absent", newestPath))
	}
	cluster.restoreLedger()
	if !cluster.getBudget(tokens[0]).ConsentWithdrawn {
		t.Error("the restore has undone a withdrawal")
	}
}

func TestDamageOfEveryNewestSnapshotLosesNothing(t *testing.T) {
	t.Parallel()
	cluster, tokens := startFixtureWith(t, localcluster.Options{Topology: singleNodeTopology, SnapshotIntervalS: 2}), makeTokens("patient", 1)
	cluster.enrollTokens("standard", tokens)
	key := testutil.Must(repository.ParseKey(testutil.Must(os.ReadFile(cluster.GetArchiveKeyPath()))))
	stored := archive.Archive{Key: key, Locations: testutil.Must(archive.OpenLocations(cluster.GetArchivePath()))}
	// The reads are logged, and do not wait for the archive, so a snapshot can have entries that no segment has yet.
	testutil.WaitUntil(t, "every group has two snapshots", func() bool {
		token := tokens[0]
		testutil.Must(cluster.operator.GetBudget(t.Context(), &pomonav1.GetBudgetRequest{Token: token[:], IncludeStatement: true}))
		groupCount := 0
		for _, names := range testutil.Must(stored.ListSnapshots(t.Context())) {
			groupCount += min(len(names)-1, 1)
		}
		return groupCount == 4
	})
	cluster.withdrawConsent(tokens[0])
	cluster.destroyLedger()
	for _, paths := range cluster.listSnapshotPaths() {
		testutil.RequireNoError(t, os.Truncate(paths[len(paths)-1], 100))
	}
	cluster.restoreLedger()
	if !cluster.getBudget(tokens[0]).ConsentWithdrawn {
		t.Error("the restore has undone a withdrawal")
	}
}

func TestIdleLedgerArchivesALowerShare(t *testing.T) {
	t.Parallel()
	cluster := startFixture(t, singleNodeTopology)
	cluster.waitForCompleteArchive()
	// Each group's last marks precede the change.
	time.Sleep(3 * archive.FlushInterval)
	testutil.Must(cluster.runCommand("admin", "archive", "set-share", "0"))
	testutil.WaitUntil(t, "a restore would charge nothing", func() bool {
		return testutil.Must(cluster.prepareRestore("--rehearsal", t.TempDir())).ChargedShares["standard"] == 0
	})
}

func TestArchiveWithoutItsLogNeedsABound(t *testing.T) {
	t.Parallel()
	cluster := startFixture(t, singleNodeTopology)
	cluster.waitForCompleteArchive()
	cluster.enrollTokens("standard", makeTokens("patient", 1))
	cluster.destroyLedger()
	removeMatches(t, cluster.GetArchivePath(), "log-0")
	_, err := cluster.prepareRestore()
	testutil.RequireErrorText(t, err, "no location has any of its log")
}

func TestLocationThatWasRemovedAsLostDoesNotHideItsSuccessor(t *testing.T) {
	t.Parallel()
	lost, successor := filepath.Join(t.TempDir(), "archive"), t.TempDir()
	cluster, tokens := startFixture(t, singleNodeTopology, lost), makeTokens("patient", 1)
	cluster.enrollTokens("standard", tokens)
	testutil.RequireNoError(t, os.Rename(lost, lost+".unmounted"))
	testutil.Must(cluster.runCommand("admin", "archive", "remove", lost, "--lost", "--replacement", successor))
	cluster.withdrawConsent(tokens[0])
	cluster.waitForCompleteArchive()
	if warnings := strings.Join(cluster.getReport().Warnings, "\n"); !strings.Contains(warnings, "[1] have none of these locations") {
		t.Errorf("warnings are %q, expected the node's outdated configuration", warnings)
	}
	cluster.destroyLedger()

	testutil.RequireNoError(t, os.RemoveAll(lost))
	testutil.RequireNoError(t, os.Rename(lost+".unmounted", lost))
	restored := cluster.openOtherSite(lost, successor)
	testutil.Must(restored.prepareRestore())
	restored.restoreNodes(restored.LedgerNodes)
	if !restored.getBudget(tokens[0]).ConsentWithdrawn {
		t.Error("the restore has undone a withdrawal that followed the replacement")
	}
}
