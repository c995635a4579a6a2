package backup_test

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var zeroBound = []string{"--unrecorded-share=0", "--unrecorded-patients=0", "--unrecorded-rounds=0"}

// listMatches returns the sorted paths of a location's objects that match pattern, of which there must be one.
func listMatches(t *testing.T, location, pattern string) []string {
	paths := testutil.Must(filepath.Glob(filepath.Join(location, pattern)))
	if len(paths) == 0 {
		t.Fatalf("%s has no %s", location, pattern)
	}
	return paths
}

func removeMatches(t *testing.T, location, pattern string) {
	for _, path := range listMatches(t, location, pattern) {
		testutil.RequireNoError(t, os.RemoveAll(path))
	}
}

// withdrawInOwnSegment returns the base name of the segment that first has the withdrawal. A later segment follows it.
func (cluster *fixture) withdrawInOwnSegment(location string, token client.Token) (baseNames []string) {
	before := listMatches(cluster.t, location, "log-0/*")
	cluster.withdrawConsent(token)
	for _, path := range listMatches(cluster.t, location, "log-0/*") {
		if !slices.Contains(before, path) {
			baseNames = append(baseNames, filepath.Base(path))
		}
	}
	cluster.createPolicy("later")
	return baseNames
}

func TestEitherLocationRepairsTheOthersDamage(t *testing.T) {
	t.Parallel()
	first, second := t.TempDir(), t.TempDir()
	cluster, tokens := startFixture(t, singleNodeTopology, first, second), makeTokens("patient", 2)
	cluster.enrollTokens("standard", tokens)
	segments := cluster.withdrawInOwnSegment(first, tokens[1])
	cluster.killProcesses(cluster.LedgerNodes...)
	testutil.AddForeignEntries(t, filepath.Join(first, "log-0"))
	testutil.AddForeignEntries(t, filepath.Join(first, "control"))
	testutil.Must(cluster.runCommand("ledger-1", "backup", "verify"))

	for _, name := range segments {
		removeMatches(t, first, "log-0/"+name)
	}
	chunks := listMatches(t, second, "chunks-*/*")
	for _, path := range chunks {
		testutil.RequireNoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
	}
	_, err := cluster.runCommand("ledger-1", "backup", "verify")
	for _, text := range []string{"a restore would lose nothing", filepath.Join(first, "log-0"), "archive location " + second, "failed verification"} {
		testutil.RequireErrorText(t, err, text)
	}
	cluster.restoreLedger("--repository", second)
	if !cluster.getBudget(tokens[1]).ConsentWithdrawn {
		t.Error("the restore has undone a withdrawal that one location had")
	}
}

func TestHoleInTheLogNeedsABound(t *testing.T) {
	t.Parallel()
	cluster, tokens := startFixture(t, singleNodeTopology), makeTokens("patient", 40)
	cluster.enrollTokens("standard", tokens[:2])
	testutil.Must(cluster.createStudy())
	segments := cluster.withdrawInOwnSegment(cluster.GetArchivePath(), tokens[1])
	lostIndexes := cluster.enrollTokens("standard", tokens[2:20])
	cluster.destroyLedger()
	for _, name := range segments {
		removeMatches(t, cluster.GetArchivePath(), "log-0/"+name)
	}
	_, err := cluster.runCommand("ledger-1", "backup", "verify")
	testutil.RequireErrorText(t, err, "no location has a readable entry")
	for _, flags := range [][]string{nil, zeroBound[:2]} {
		_, err = cluster.prepareRestore(flags...)
		testutil.RequireErrorText(t, err, "The readable log of each group ends at:\n  catalog: 20")
	}
	_, err = cluster.prepareRestore("--unrecorded-share=NaN")
	testutil.RequireErrorText(t, err, "expected 0 to 1")

	withdrawals := filepath.Join(t.TempDir(), "withdrawals.csv")
	testutil.RequireNoError(t, os.WriteFile(withdrawals, []byte("token\n"+hex.EncodeToString(tokens[1][:])+"\n"), 0o600))
	report := cluster.restoreLedger("--unrecorded-share=0.1", "--unrecorded-patients=18", "--unrecorded-rounds=8", "--withdrawals", withdrawals)
	// A round costs 0.25, and the share is 9.
	if budget := cluster.getBudget(tokens[1]); !budget.ConsentWithdrawn || budget.CommittedUnits/unitsPerRDP != 900+2+9 {
		t.Errorf("budget is %v, expected the withdrawal, the stated share and 8 rounds", budget)
	}
	if study := cluster.getStudy(); study.State != pomonav1.StudyState_STUDY_STATE_PAUSED || study.CurrentRound != 9 || report.SkippedRoundCount != 8 {
		t.Errorf("study is %v and report %+v, expected a pause after 8 skipped rounds", study, report)
	}
	for _, index := range cluster.enrollTokens("standard", tokens[20:]) {
		if slices.Contains(lostIndexes, index) {
			t.Errorf("index %d is assigned twice", index)
		}
	}
	cluster.enrollTokens("standard", tokens[2:20])
	for _, token := range tokens[2:20] {
		if units := cluster.getBudget(token).CommittedUnits; units/unitsPerRDP < 900+2 {
			t.Errorf("a patient of the missing part has %d committed units, expected the bound", units)
		}
	}
	testutil.Must(cluster.runCommand("auditor", "audit", "verify"))
}

func TestLostLocationMustBeNamedAndLeadsToTheRestoreIfItReturns(t *testing.T) {
	t.Parallel()
	first, second := filepath.Join(t.TempDir(), "archive"), t.TempDir()
	cluster, tokens := startFixture(t, singleNodeTopology, first, second), makeTokens("patient", 2)
	cluster.enrollTokens("standard", tokens)
	cluster.destroyLedger()
	testutil.RequireNoError(t, os.Rename(first, first+".unmounted"))
	_, err := cluster.prepareRestore(zeroBound...)
	testutil.RequireErrorText(t, err, "pass --lost-location "+first)
	_, err = cluster.prepareRestore("--lost-location", first)
	testutil.RequireErrorText(t, err, "The readable log of each group ends at")
	testutil.Must(cluster.prepareRestore(append(zeroBound, "--lost-location", first)...))
	restored := cluster.openOtherSite(second)
	restored.restoreNodes(restored.LedgerNodes)
	restored.withdrawConsent(tokens[1])

	// The first location still has only the first epoch, without a fence.
	testutil.RequireNoError(t, os.Rename(first+".unmounted", first))
	restored.restoreLedger("--repository", first)
	if budget := restored.getBudget(tokens[1]); !budget.ConsentWithdrawn || budget.CommittedUnits != 2*shareUnits {
		t.Errorf("budget is %v, expected the withdrawal at the restored ledger, and two shares", budget)
	}
}

func TestLocationThatNeverAnswersDoesNotBlockARestore(t *testing.T) {
	t.Parallel()
	hung, second := t.TempDir(), t.TempDir()
	cluster := startFixture(t, singleNodeTopology, hung, second)
	cluster.waitForCompleteArchive()
	cluster.destroyLedger()
	// Opening a FIFO blocks, like any read of a hung mount.
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(hung, "control")))
	testutil.RequireNoError(t, syscall.Mkfifo(filepath.Join(hung, "control"), 0o600))
	if report := testutil.Must(cluster.prepareRestore(append(zeroBound, "--lost-location", hung)...)); !slices.Equal(report.Locations, []string{second}) {
		t.Errorf("the restore is in %q, expected only %s", report.Locations, second)
	}
}

func TestBackupLeadsToTheArchiveOrReplacesIt(t *testing.T) {
	t.Parallel()
	cluster, tokens := startFixture(t, singleNodeTopology), makeTokens("patient", 3)
	repositoryFlags := []string{"--repository=repository", "--key=key"}
	cluster.enrollTokens("standard", tokens)
	backupID := cluster.createBackup()
	cluster.withdrawConsent(tokens[0])
	cluster.destroyLedger()
	testutil.AddForeignEntries(t, filepath.Join(cluster.workDirectory, "repository", "indexes"))
	testutil.Must(cluster.runOnRepository("admin", "restore", "prepare", backupID))
	cluster.restoreNodes(cluster.LedgerNodes, repositoryFlags...)
	if !cluster.getBudget(tokens[0]).ConsentWithdrawn {
		t.Error("the restore has undone a withdrawal that followed the backup")
	}

	// Every location is lost, and only a backup is left.
	cluster.withdrawConsent(tokens[1])
	cluster.createBackup()
	cluster.destroyLedger()
	testutil.RequireNoError(t, os.RemoveAll(cluster.GetArchivePath()))
	_, err := cluster.prepareRestore()
	testutil.RequireErrorText(t, err, "has no archive and no backup")
	_, err = cluster.prepareRestore(slices.Concat(repositoryFlags, zeroBound)...)
	testutil.RequireErrorText(t, err, "pass --lost-location")
	report := testutil.Must(cluster.prepareRestore(append(repositoryFlags, "--lost-location", cluster.GetArchivePath(),
		"--unrecorded-share=0.5", "--unrecorded-patients=0", "--unrecorded-rounds=0")...))
	testutil.RequireErrorText(t, cluster.applyRestore(cluster.LedgerNodes[0], repositoryFlags...), "expected it to include a location that has the restore")
	restored := cluster.openOtherSite(report.Locations...)
	restored.restoreNodes(restored.LedgerNodes)
	restored.withdrawConsent(tokens[2])
	restored.restoreLedger()
	for _, token := range tokens {
		if budget := restored.getBudget(token); !budget.ConsentWithdrawn || budget.CommittedUnits != capacityUnits/2+2*shareUnits {
			t.Errorf("budget is %v, expected the withdrawal, the stated half and two shares", budget)
		}
	}
}
