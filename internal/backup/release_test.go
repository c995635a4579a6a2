package backup_test

import (
	"archive/zip"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/backup/frozen"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// lostLedger is lost-ledger.json: the truth about a released ledger when it was lost, some time after its backup.
type lostLedger struct {
	Budgets []struct {
		Token          string `json:"token"`
		RemainingUnits uint64 `json:"remaining_units"`
		IsWithdrawn    bool   `json:"withdrawn"`
	} `json:"budgets"`
	LatestVersion   uint64  `json:"latest_version"`
	LostAt          string  `json:"lost_at"`
	UnrecordedShare float64 `json:"unrecorded_share"`
}

// openReleasedBackup returns the deployment of a backup that a release wrote, with new certificates from its CA keys.
func openReleasedBackup(t *testing.T, version int) (cluster *fixture, truth lostLedger) {
	return openStoredBackup(t, fmt.Sprintf("testdata/release-%d-backup.zip", version))
}

func openStoredBackup(t *testing.T, path string) (cluster *fixture, truth lostLedger) {
	reader, directory := testutil.Must(zip.OpenReader(path)), t.TempDir()
	defer reader.Close()
	testutil.RequireNoError(t, os.CopyFS(directory, reader))
	testutil.RequireNoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error { return os.Chmod(path, 0o700) }))
	testutil.RequireNoError(t, json.Unmarshal(testutil.Must(os.ReadFile(filepath.Join(directory, "lost-ledger.json"))), &truth))
	cluster = openStopped(t, filepath.Join(directory, "cluster"))
	cluster.workDirectory = directory
	return cluster, truth
}

func (cluster *fixture) prepareReleasedBackup(truth lostLedger, arguments ...string) (report frozen.Report, err error) {
	output, err := cluster.runOnRepository("admin", append([]string{
		"restore", "prepare", "--receipts=cluster/receipts", "--no-receipts-from=hospital-1,hospital-2,hospital-3,hospital-4,hospital-5",
		"--lost-at=" + truth.LostAt, fmt.Sprint("--unrecorded-share=", truth.UnrecordedShare), "--unrecorded-patients=100",
	}, arguments...)...)
	if err != nil {
		return report, err
	}
	cluster.t.Logf("%s", output)
	return report, json.Unmarshal(output, &report)
}

// checkBudgets enrolls every patient again, as the hospitals do, and compares them with the truth.
func (cluster *fixture) checkBudgets(truth lostLedger) {
	for position, expected := range truth.Budgets {
		token := client.Token(testutil.Must(hex.DecodeString(expected.Token)))
		cluster.enrollTokens("standard", []client.Token{token})
		budget := cluster.getBudget(token)
		// A merge of the gap denies its person until it is repeated. Nothing else adds a large cost, but a hold of the backup.
		isOverstated := budget.RemainingUnits+2*largeCostUnits < expected.RemainingUnits && !budget.Merge.GetPending()
		if budget.RemainingUnits > expected.RemainingUnits || isOverstated || budget.ConsentWithdrawn != expected.IsWithdrawn {
			cluster.t.Errorf("budget at position %d is %v, and the truth is %+v", position, budget, expected)
		}
	}
}

// checkNobodyIsUnrestated is for a ledger that began after version 1.
func (cluster *fixture) checkNobodyIsUnrestated() {
	// A confirmation brings every shard to version 5, and this one names no hospital of the ledger.
	// Kept tokens are denied from then until the migration has run.
	testutil.WaitUntil(cluster.t, "the confirmation prints two counts of 0", func() bool {
		output := testutil.Must(cluster.runCommand("admin", "patients", "prior-spend", "confirm", "--hospital=absent"))
		var result map[string]int
		return json.Unmarshal(output, &result) == nil && len(result) == 2 && result["confirmed_count"]+result["unrestated_count"] == 0
	})
}

func TestBackupOfAnEarlierReleaseRestoresAndArchives(t *testing.T) {
	for _, version := range []int{2, 3} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			t.Parallel()
			cluster, truth := openReleasedBackup(t, version)
			repositoryFlags := []string{"--repository=repository", "--key=key"}
			testutil.Must(cluster.runOnRepository("admin", "backup", "verify"))
			_, err := cluster.runOnRepository("admin", "restore", "prepare")
			testutil.RequireErrorText(t, err, "are required for a backup of version 2 or 3")
			_, err = cluster.runOnRepository("admin", "restore", "prepare", "--unrecorded-share=1", "--unrecorded-patients=0")
			testutil.RequireErrorText(t, err, "the receipts of _operator,hospital-0,")
			_, err = cluster.prepareReleasedBackup(lostLedger{LostAt: "2020-01-01T00:00:00Z"})
			testutil.RequireErrorText(t, err, "but the ledger was running")
			testutil.RequireErrorText(t, cluster.applyRestore(cluster.LedgerNodes[0], repositoryFlags...), "is no prepared restore")

			report := testutil.Must(cluster.prepareReleasedBackup(truth))
			cluster.restoreNodes(cluster.LedgerNodes, repositoryFlags...)
			cluster.checkNobodyIsUnrestated()
			cluster.checkBudgets(truth)
			if study := cluster.getStudy(); study.State != pomonav1.StudyState_STUDY_STATE_PAUSED || study.CurrentRound <= truth.LatestVersion {
				t.Errorf("study is %v, expected it to be paused after version %d", study, truth.LatestVersion)
			}
			testutil.Must(cluster.runCommand("auditor", "audit", "verify"))

			// The next loss needs only the archive, and the backup is refused from now on.
			late := makeTokens("after the restore", 1)
			cluster.enrollTokens("standard", late)
			cluster.withdrawConsent(late[0])
			cluster.destroyLedger()
			_, err = cluster.prepareReleasedBackup(truth, report.BackupID)
			testutil.RequireErrorText(t, err, "start from backup "+report.RestoreID)
			testutil.RequireErrorText(t, cluster.applyRestore(cluster.LedgerNodes[0], repositoryFlags...), "has a later history of this ledger")
			cluster.restoreLedger()
			cluster.checkBudgets(truth)
			if !cluster.getBudget(late[0]).ConsentWithdrawn {
				t.Error("the second restore has undone a withdrawal")
			}
		})
	}
}

// Version 3 wrote this backup while the transaction "open" was reserved. The gap has its commit, a transaction "gap", a
// withdrawal through the API, and two enrollments with prior spend, of which one is in a transaction "late". Both logs were
// exported at the end.
func TestLogsOfAnEarlierReleaseAttributeItsTransactions(t *testing.T) {
	t.Parallel()
	cluster, truth := openStoredBackup(t, "testdata/release-3-logs-backup.zip")
	testutil.Must(cluster.prepareReleasedBackup(truth, "--no-receipts-from=_operator", "--audit-log=audit.jsonl", "--access-log=access.jsonl"))
	cluster.restoreNodes(cluster.LedgerNodes, "--repository=repository", "--key=key")
	cluster.checkNobodyIsUnrestated()
	for position, expected := range truth.Budgets {
		budget := cluster.getBudget(client.Token(testutil.Must(hex.DecodeString(expected.Token))))
		if position == 4 || position == 5 {
			// These bear the backup's hold as well as its recorded commit.
			expected.RemainingUnits -= 40_000_000_000_401
		}
		if budget.RemainingUnits != expected.RemainingUnits || budget.ConsentWithdrawn != expected.IsWithdrawn {
			t.Errorf("budget at position %d is %v, and the truth is %+v", position, budget, expected)
		}
	}
	if accessLog := string(testutil.Must(cluster.runCommand("auditor", "audit", "access"))); !strings.Contains(accessLog, `"open"`) {
		t.Errorf("access log is %s, expected the transaction that was open in the backup", accessLog)
	}
	for _, key := range []string{"open", "gap", "late"} {
		// A repeated commit is answered from the recorded outcome.
		cluster.commitTransaction(key)
	}
	testutil.Must(cluster.runCommand("auditor", "audit", "verify", "audit.jsonl", "--live"))
}

func TestPrepareAsksWhetherARestoreOfSecondVersionWasApplied(t *testing.T) {
	t.Parallel()
	cluster, truth := openReleasedBackup(t, 3)
	ctx, source, first := t.Context(), cluster.openRepository(), testutil.Must(cluster.prepareReleasedBackup(truth))
	index := testutil.Must(source.ReadIndex(ctx, first.RestoreID))
	// Version 2 wrote neither these fields nor a record of the nodes that applied a restore.
	index.Manifest, index.LostNodes = nil, nil
	testutil.Must(source.NewWriter(index, nil).Commit(ctx))
	for _, sourceID := range []string{index.Id, first.BackupID} {
		truth.LostAt = time.Now().Format(time.RFC3339Nano)
		_, err := cluster.prepareReleasedBackup(truth)
		testutil.RequireErrorText(t, err, "version 2 prepared the restore "+index.Id)
		if report := testutil.Must(cluster.prepareReleasedBackup(truth, sourceID)); report.BackupID != sourceID || report.PrecedesNodeReceipts != (sourceID == index.Id) {
			t.Errorf("report is %+v, expected source %s, and precedes_node_receipts only for the restore", report, sourceID)
		}
	}
}

// Version 3's 'backup create' writes no reference to the archive, even if the nodes are at version 4. Receipts do not
// cover such a ledger's gap, and their replay would miss a duplicate's prior spend.
func TestPrepareRefusesABackupOfFourthVersionWithoutItsArchive(t *testing.T) {
	t.Parallel()
	cluster := startFixture(t, singleNodeTopology)
	cluster.enrollTokens("standard", makeTokens("patient", 1), 5)
	id := cluster.createBackup()
	cluster.destroyLedger()
	source := cluster.openRepository()
	index := testutil.Must(source.ReadIndex(t.Context(), id))
	index.Archive = nil
	testutil.Must(source.NewWriter(index, nil).Commit(t.Context()))
	testutil.RequireNoError(t, os.MkdirAll(filepath.Join(cluster.workDirectory, "cluster", "receipts"), 0o700))
	_, err := cluster.prepareReleasedBackup(lostLedger{LostAt: time.Now().Format(time.RFC3339Nano)}, "--no-receipts-from=_operator,hospital-0")
	testutil.RequireErrorText(t, err, "has cluster version 4")
}

// The nodes of an earlier release have no fence, so a paused majority of them would be a second ledger.
func TestPrepareOfAnEarlierBackupRefusesPausedNodes(t *testing.T) {
	t.Parallel()
	cluster, truth := openReleasedBackup(t, 3)
	for _, node := range cluster.LedgerNodes[:2] {
		// The kernel completes connections to a socket whose process accepts none.
		defer testutil.Must(net.Listen("tcp", node.Address)).Close()
	}
	_, err := cluster.prepareReleasedBackup(truth)
	testutil.RequireErrorText(t, err, "accepted a connection but did not answer")
}
