package backup_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/ops/health"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const sealedWindowCount = 64

func (cluster *fixture) getRecoveredReport() *health.Report {
	return health.NewReportWithoutTrustees(cluster.waitForRecovery())
}

// chargeTransactions commits one small transaction for each number, on a hot patient and two others.
func (cluster *fixture) chargeTransactions(tokens []client.Token, first, end int) {
	var running errgroup.Group
	running.SetLimit(16)
	for number := first; number < end; number++ {
		running.Go(func() error {
			key, patients := fmt.Sprint("key-", number), []client.Token{tokens[0], tokens[1+number%10], tokens[11+number%(len(tokens)-11)]}
			_, err := cluster.hospital.ReserveBudget(cluster.t.Context(), &pomonav1.ReserveBudgetRequest{
				Key: key, Patients: client.SelectTokens(patients), Mechanism: &pomonav1.Mechanism{NoiseMultiplier: 10},
			})
			if err == nil {
				_, err = cluster.hospital.CommitBudget(cluster.t.Context(), &pomonav1.CommitBudgetRequest{Key: key})
			}
			return err
		})
	}
	testutil.RequireNoError(cluster.t, running.Wait())
}

func (cluster *fixture) waitUntilDropped() {
	testutil.WaitUntil(cluster.t, "the nodes have only the window", func() bool {
		history := cluster.getRecoveredReport().History
		return history.DroppedCount > 0 && history.RecordCount-history.DroppedCount < sealedWindowCount*9/8
	})
}

// historyCopy is what callers have read of a ledger's history.
type historyCopy struct {
	token              client.Token
	access, rareAccess []byte
	firstTransaction   *pomonav1.GetTransactionResponse
}

func (cluster *fixture) readHistory(token client.Token) historyCopy {
	return historyCopy{
		token, testutil.Must(cluster.runCommand("auditor", "audit", "access")),
		testutil.Must(cluster.runCommand("auditor", "audit", "access", fmt.Sprintf("%x", token[:]))),
		testutil.Must(cluster.hospital.GetTransaction(cluster.t.Context(), &pomonav1.GetTransactionRequest{Key: "key-0"})),
	}
}

// checkHistory also compares the audit log with the file audit.jsonl.
func (cluster *fixture) checkHistory(expected historyCopy) {
	cluster.t.Helper()
	actual := cluster.readHistory(expected.token)
	if !bytes.Equal(actual.access, expected.access) || !bytes.Equal(actual.rareAccess, expected.rareAccess) ||
		!proto.Equal(actual.firstTransaction, expected.firstTransaction) {
		cluster.t.Errorf("the access logs have %d and %d bytes and the first transaction is %v, expected %d, %d and %v", len(actual.access),
			len(actual.rareAccess), actual.firstTransaction, len(expected.access), len(expected.rareAccess), expected.firstTransaction)
	}
	testutil.Must(cluster.runCommand("hospital-1", "audit", "verify", "audit.jsonl", "--live"))
}

func listHistoryObjects(location, kind string) []string {
	return testutil.Must(filepath.Glob(filepath.Join(location, "history-*", "decision-*."+kind+".*")))
}

// The ledger starts with one location, and so drops nothing. What it answers then must hold through the migration, kills,
// damage, the loss of a location, and restores.
func TestSealedHistorySurvivesKillsDamageAndRestores(t *testing.T) {
	t.Parallel()
	const transactionCount = 300
	first, second, third := t.TempDir(), t.TempDir(), t.TempDir()
	topology := singleNodeTopology
	topology.LedgerNodeCount = 3
	cluster := startFixtureWith(t, localcluster.Options{
		Topology: topology, ArchiveLocations: []string{first}, SnapshotIntervalS: 2, WindowRecords: sealedWindowCount, WindowMinAgeS: 1,
	})
	tokens := makeTokens("patient", 200)
	cluster.enrollTokens("standard", tokens)
	cluster.chargeTransactions(tokens, 0, transactionCount)
	// A merge searches the access log. Tokens 1 to 10 have equal charges, and no transaction has two of them.
	expectedMergedUnits := cluster.mergeTokens(tokens[1], tokens[2]).CommittedUnits
	cluster.saveOutput("audit.jsonl", "hospital-1", "audit", "export")
	expected := cluster.readHistory(tokens[11])
	if history := cluster.getRecoveredReport().History; history.DroppedCount > 0 || bytes.Count(expected.rareAccess, []byte("\n")) != 1+2 {
		t.Fatalf("the history is %+v and the patient's records are\n%s\nexpected nothing dropped, an enrollment and 2 transactions", history, expected.rareAccess)
	}

	testutil.Must(cluster.runCommand("admin", "archive", "add", second))
	for killCount := 0; killCount < 2; killCount++ {
		droppedCount := cluster.getRecoveredReport().History.DroppedCount
		testutil.WaitUntil(t, "more records are dropped, or all that can be", func() bool {
			current := cluster.getRecoveredReport().History.DroppedCount
			return current > droppedCount || current > transactionCount-2*sealedWindowCount
		})
		cluster.killProcesses(cluster.LedgerNodes...)
		cluster.startProcesses(cluster.LedgerNodes...)
	}
	cluster.waitUntilDropped()
	cluster.checkHistory(expected)
	_, err := cluster.hospital.CommitBudget(t.Context(), &pomonav1.CommitBudgetRequest{Key: "key-0"})
	testutil.RequireErrorText(t, err, "has ended: committed, before the ledger's window of keys")
	if units := cluster.mergeTokens(tokens[3], tokens[4]).CommittedUnits; units != expectedMergedUnits {
		t.Errorf("a merge over dropped records has charged %d units, expected %d", units, expectedMergedUnits)
	}
	expected = cluster.readHistory(tokens[11])

	segments := listHistoryObjects(second, "segment")
	intact := testutil.Must(os.ReadFile(segments[0]))
	testutil.RequireNoError(t, os.WriteFile(segments[0], intact[1:], 0o600))
	testutil.RequireNoError(t, os.Remove(segments[1]))
	testutil.WaitUntil(t, "both copies are repaired, and status names one", func() bool {
		repaired, _ := os.ReadFile(segments[0])
		_, err := os.Stat(segments[1])
		return err == nil && len(repaired) == len(intact) && slices.ContainsFunc(cluster.getRecoveredReport().Warnings, func(warning string) bool {
			return strings.Contains(warning, filepath.Base(segments[0])) || strings.Contains(warning, filepath.Base(segments[1]))
		})
	})

	testutil.Must(cluster.runCommand("admin", "archive", "add", third))
	testutil.Must(cluster.runCommand("admin", "archive", "remove", second))
	// A snapshot that began before the removal may still write there, without counting, so a recursive deletion could fail.
	testutil.RequireNoError(t, os.Rename(second, second+".unmounted"))
	cluster.createBackup()
	cluster.destroyLedger()
	// Only the location that was added last has this segment.
	lost := listHistoryObjects(third, "segment")[0]
	testutil.RequireNoError(t, os.Remove(strings.Replace(lost, third, first, 1)))
	_, err = cluster.runCommand("ledger-1", "backup", "verify")
	testutil.RequireErrorText(t, err, filepath.Base(lost)+" is missing")
	// The restored ledger has the one location of its configuration. Adding the other again brings the segment back.
	cluster.restoreLedger()
	testutil.Must(cluster.runCommand("admin", "archive", "add", third))
	cluster.checkHistory(expected)

	cluster.destroyLedger()
	testutil.RequireNoError(t, os.RemoveAll(first))
	testutil.RequireNoError(t, os.RemoveAll(third))
	testutil.Must(cluster.runOnRepository("ledger-1", "backup", "verify"))
	report := testutil.Must(cluster.prepareRestore(slices.Concat([]string{"--repository=repository", "--key=key", "--lost-location", first, "--lost-location", third}, zeroBound)...))
	restored := cluster.openOtherSite(report.Locations...)
	restored.workDirectory = cluster.workDirectory
	restored.restoreNodes(restored.LedgerNodes)
	restored.checkHistory(expected)
}

func startWithDroppedHistory(t *testing.T, locations ...string) *fixture {
	cluster := startFixtureWith(t, localcluster.Options{
		Topology: singleNodeTopology, ArchiveLocations: locations, WindowRecords: sealedWindowCount, WindowMinAgeS: 1,
	})
	tokens := makeTokens("patient", 200)
	cluster.enrollTokens("standard", tokens)
	cluster.chargeTransactions(tokens, 0, 3*sealedWindowCount)
	cluster.waitUntilDropped()
	return cluster
}

// damageFirstSegment truncates location's copy of a segment that has left the node. isRepaired compares it with the original.
func damageFirstSegment(t *testing.T, location string) (isRepaired func() bool) {
	path := slices.MinFunc(listHistoryObjects(location, "segment"), func(left, right string) int {
		return strings.Compare(filepath.Base(left), filepath.Base(right))
	})
	intact := testutil.Must(os.ReadFile(path))
	testutil.RequireNoError(t, os.WriteFile(path, intact[1:], 0o600))
	return func() bool { return bytes.Equal(testutil.Must(os.ReadFile(path)), intact) }
}

func TestRemovalOfALocationSavesItsOnlyIntactSegment(t *testing.T) {
	t.Parallel()
	kept, removed := t.TempDir(), t.TempDir()
	cluster := startWithDroppedHistory(t, kept, removed)
	isRepaired := damageFirstSegment(t, kept)
	testutil.Must(cluster.runCommand("admin", "archive", "remove", removed))
	if !isRepaired() {
		t.Errorf("the first segment in %s is damaged after the other location's removal, expected a repair", kept)
	}
}

func TestNewLocationShowsALagUntilItHasTheHistory(t *testing.T) {
	t.Parallel()
	first, added := t.TempDir(), t.TempDir()
	cluster := startWithDroppedHistory(t, first, t.TempDir())
	testutil.Must(cluster.runCommand("admin", "archive", "add", added))
	testutil.WaitUntil(t, "the new location has snapshots, and no lag", func() bool {
		return len(testutil.Must(filepath.Glob(filepath.Join(added, "snapshots-*", "[0-9]*")))) > 0 &&
			!slices.ContainsFunc(cluster.getRecoveredReport().Archive.Locations, func(location health.ArchiveLocation) bool { return location.LagMs > 0 })
	})
	if len(listHistoryObjects(added, "index")) == 0 {
		t.Errorf("%s has no lag and no index of the history, expected those of %s", added, first)
	}
}

func TestBackupAndRestoreRepairADamagedSegmentInTheirTarget(t *testing.T) {
	t.Parallel()
	first := t.TempDir()
	cluster := startWithDroppedHistory(t, first, t.TempDir())
	cluster.createBackup()
	isBackupRepaired := damageFirstSegment(t, filepath.Join(cluster.workDirectory, "repository"))
	cluster.createBackup()
	if !isBackupRepaired() {
		t.Error("the repository's first segment is damaged after a second backup, expected a repair")
	}
	cluster.destroyLedger()
	isLocationRepaired := damageFirstSegment(t, first)
	testutil.Must(cluster.prepareRestore())
	if !isLocationRepaired() {
		t.Errorf("the first segment in %s is damaged after the restore's preparation, expected a repair", first)
	}
}

// No scrub runs in this test, because the first one waits for the default snapshot interval.
func TestStatusReportsALossThatAReadFindsUntilACopyReturns(t *testing.T) {
	t.Parallel()
	first, second := t.TempDir(), t.TempDir()
	cluster := startWithDroppedHistory(t, first, second)
	path := testutil.Must(filepath.Glob(filepath.Join(first, "history-*", "decision-0.segment.000000000000.*")))[0]
	intact := testutil.Must(os.ReadFile(path))
	testutil.RequireNoError(t, os.Remove(path))
	isSecondRepaired := damageFirstSegment(t, second)
	hasLoss := func() bool {
		return slices.ContainsFunc(cluster.getRecoveredReport().Problems, func(problem string) bool {
			return strings.Contains(problem, filepath.Base(path))
		})
	}
	testutil.WaitUntil(t, "a problem of the status names the lost segment", func() bool {
		// The client repeats a read of a lost segment until its context ends.
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, _ = cluster.hospital.ListAuditRecords(ctx, &pomonav1.ListAuditRecordsRequest{})
		return hasLoss()
	})

	testutil.RequireNoError(t, os.WriteFile(path, intact, 0o600))
	testutil.WaitUntil(t, "the status has no loss, and the other copy is repaired", func() bool { return !hasLoss() && isSecondRepaired() })
}
