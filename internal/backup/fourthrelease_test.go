package backup_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// Version 4's processes wrote this deployment, and were killed. It has three nodes' data directories, two archive locations with
// sealed history, a backup, an agent's approval and account, and the output of that release's commands.
const fourthReleasePath = "testdata/release-4-deployment.zip"

func (cluster *fixture) readWorkFile(name string) []byte {
	return testutil.Must(os.ReadFile(filepath.Join(cluster.workDirectory, name)))
}

// checkFourthReleaseState allows each patient to have lost restoreUnits.
func (cluster *fixture) checkFourthReleaseState(truth lostLedger, restoreUnits uint64) {
	t := cluster.t
	t.Helper()
	for position, expected := range truth.Budgets {
		budget := cluster.getBudget(client.Token(testutil.Must(hex.DecodeString(expected.Token))))
		if budget.RemainingUnits != expected.RemainingUnits-min(restoreUnits, expected.RemainingUnits) || budget.ConsentWithdrawn != expected.IsWithdrawn {
			t.Errorf("budget at position %d is %v, expected %+v less %d units", position, budget, expected, restoreUnits)
		}
	}
	testutil.Must(cluster.runCommand("admin", "model", "download", studyName, "--output", "downloaded.safetensors"))
	if !bytes.Equal(cluster.readWorkFile("downloaded.safetensors"), cluster.readWorkFile("model.safetensors")) {
		t.Errorf("the latest model differs from version %d of the release", truth.LatestVersion)
	}
	// The first transactions are only in the sealed history.
	testutil.Must(cluster.runCommand("hospital-1", "audit", "verify", "audit.jsonl", "--live"))
	accessLog := testutil.Must(cluster.runCommand("auditor", "audit", "access"))
	for line := range bytes.Lines(cluster.readWorkFile("access.jsonl")) {
		if !bytes.Contains(accessLog, line) {
			t.Errorf("the access log lacks %s", line)
		}
	}
	cluster.commitTransaction("late")
}

func TestDeploymentOfFourthReleaseOpens(t *testing.T) {
	t.Parallel()
	cluster, truth := openStoredBackup(t, fourthReleasePath)
	testutil.Must(cluster.runOnRepository("admin", "backup", "verify"))
	cluster.startProcesses(cluster.LedgerNodes...)
	testutil.WaitUntil(t, "the cluster has this release's version", func() bool {
		return cluster.waitForRecovery().ClusterVersion == clusterversion.Current
	})
	cluster.checkNobodyIsUnrestated()
	cluster.checkFourthReleaseState(truth, 0)
	// An approval is bound to its file, so a copy is suspended.
	approvals := bytes.Replace(testutil.Must(cluster.runCommand("agent-0", "agent", "approvals")), []byte(",\n      \"suspended\": true"), nil, 1)
	if !bytes.Equal(approvals, cluster.readWorkFile("approvals.json")) {
		t.Errorf("the approvals are %s, expected those of the release", approvals)
	}
	testutil.Must(cluster.runCommand("hospital-0", "patients", "reconcile", "cluster/data/agent-0/account", "--output", "reconciled.csv"))
	if balances := cluster.readWorkFile("reconciled.csv"); !bytes.Equal(balances, cluster.readWorkFile("balances.csv")) {
		t.Errorf("the account and the ledger give\n%s\nexpected the balances of the release", balances)
	}

	// With an archived call, the archive has both releases' log, and a recent end.
	cluster.createPolicy("after-upgrade")
	cluster.restoreLedger()
	testutil.RequireNoError(t, os.Remove(filepath.Join(cluster.workDirectory, "downloaded.safetensors")))
	cluster.checkFourthReleaseState(truth, shareUnits)
}

func TestArchiveAndBackupOfFourthReleaseRestore(t *testing.T) {
	for name, flags := range map[string][]string{"archive": nil, "backup": {"--repository=repository", "--key=key"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, truth := openStoredBackup(t, fourthReleasePath)
			cluster.eraseDisks(cluster.LedgerNodes...)
			testutil.Must(cluster.prepareRestore(append(flags, "--lost-at", truth.LostAt)...))
			cluster.restoreNodes(cluster.LedgerNodes, flags...)
			cluster.checkNobodyIsUnrestated()
			cluster.checkFourthReleaseState(truth, shareUnits)
			if study := cluster.getStudy(); study.State != pomonav1.StudyState_STUDY_STATE_PAUSED || study.LatestVersion != truth.LatestVersion {
				t.Errorf("study is %v, expected it to be paused at version %d", study, truth.LatestVersion)
			}
		})
	}
}

// appendDecisionCommand adds an entry with command to the archived log of decision group 0, in every location.
func (cluster *fixture) appendDecisionCommand(command *statev1.DecisionCommand) {
	t, ctx := cluster.t, cluster.t.Context()
	key := testutil.Must(repository.ParseKey(testutil.Must(os.ReadFile(cluster.GetArchiveKeyPath()))))
	stored := archive.Archive{Key: key, Locations: testutil.Must(archive.OpenLocations(listMatches(t, cluster.Directory, "archive*")...))}
	var lastName archive.SegmentName
	var lastSegment archive.Segment
	var lastRun *archive.Run
	for _, path := range listMatches(t, cluster.GetArchivePath(), "log-0/[0-9]*") {
		name := archive.SegmentName(filepath.Base(path))
		segment := testutil.Must(stored.ReadSegment(ctx, name))
		for index, run := range segment.Runs {
			if run.GroupID == uint32(sharding.MakeDecisionGroupID(0)) && (lastRun == nil || run.GetLastIndex() > lastRun.GetLastIndex()) {
				lastName, lastSegment, lastRun = name, segment, &segment.Runs[index]
			}
		}
	}
	lastRun.Entries = append(lastRun.Entries, [][]byte{statestore.Marshal(command)})
	for _, location := range stored.Locations {
		// The object is stored before the check of the marker, whose ID is not given here.
		testutil.RequireErrorText(t, location.WriteSegment(ctx, "", 0, testutil.Must(stored.SealSegment(lastName, lastSegment))), "no marker")
	}
}

// The first step of the upgrade verifies the archive of version 4, which has a pinned version only from its next snapshot on.
func TestVerifyAcceptsAPinThatAwaitsASnapshotOfFourthRelease(t *testing.T) {
	t.Parallel()
	cluster, truth := openStoredBackup(t, fourthReleasePath)
	// The decision group's older snapshot precedes the study.
	newestPath := slices.Max(listMatches(t, cluster.GetArchivePath(), fmt.Sprintf("snapshots-0/%d.*", uint32(sharding.MakeDecisionGroupID(0)))))
	removeMatches(t, cluster.Directory, "archive*/snapshots-0/"+filepath.Base(newestPath))
	pin := &statev1.PinModel{Study: studyName, Version: truth.LatestVersion - 1, Pinned: true}
	cluster.appendDecisionCommand(&statev1.DecisionCommand{Operation: &statev1.DecisionCommand_PinModel{PinModel: pin}})

	var verification struct {
		Versions map[string][]uint64 `json:"pinned_versions_awaiting_snapshot"`
	}
	output := testutil.Must(cluster.runCommand("ledger-1", "backup", "verify", "--lost-at", truth.LostAt))
	if testutil.RequireNoError(t, json.Unmarshal(output, &verification)); !slices.Equal(verification.Versions[studyName], []uint64{pin.Version}) {
		t.Errorf("the output is %s, expected version %d to await a snapshot", output, pin.Version)
	}
}
