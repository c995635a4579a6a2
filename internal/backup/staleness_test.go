package backup_test

import (
	"encoding/hex"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/ledger"
	"github.com/pomona-consortium/pomona/internal/ledger/keyspaceexport"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// These tests check that a restore takes no older state for the newest.

// shiftArchiveTimes rewrites the first epoch's snapshots and log, as if the ledger had run earlier by offset.
func (cluster *fixture) shiftArchiveTimes(offset time.Duration) {
	t, ctx := cluster.t, cluster.t.Context()
	key := testutil.Must(repository.ParseKey(testutil.Must(os.ReadFile(cluster.GetArchiveKeyPath()))))
	stored := archive.Archive{Key: key, Locations: testutil.Must(archive.OpenLocations(cluster.GetArchivePath()))}
	for _, path := range listMatches(t, cluster.GetArchivePath(), "log-0/[0-9]*") {
		name := archive.SegmentName(filepath.Base(path))
		segment := testutil.Must(stored.ReadSegment(ctx, name))
		segment.TimeUnixMs -= offset.Milliseconds()
		testutil.RequireErrorText(t, stored.Locations[0].WriteSegment(ctx, "", 0, testutil.Must(stored.SealSegment(name, segment))), "no marker")
	}
	oldPaths := listMatches(t, cluster.GetArchivePath(), "snapshots-0/[0-9]*")
	for _, names := range testutil.Must(stored.ListSnapshots(ctx)) {
		snapshot := testutil.Must(stored.ReadSnapshot(ctx, names[0]))
		space := stored.OpenKeySpace(ctx, snapshot)
		snapshot.TimeUnixMs -= offset.Milliseconds()
		testutil.Must(stored.WriteSnapshot(ctx, snapshot, nil, space.CopyPairs))
	}
	for _, path := range oldPaths {
		testutil.RequireNoError(t, os.Remove(path))
	}
}

func TestArchiveThatEndsLongAgoNeedsTheTimeOfTheLoss(t *testing.T) {
	t.Parallel()
	cluster := startFixture(t, singleNodeTopology)
	cluster.waitForCompleteArchive()
	cluster.enrollTokens("standard", makeTokens("patient", 1))
	cluster.destroyLedger()
	cluster.shiftArchiveTimes(24 * time.Hour)
	lateLoss := "--lost-at=" + time.Now().Format(time.RFC3339)
	_, err := cluster.runCommand("ledger-1", "backup", "verify")
	testutil.RequireErrorText(t, err, "pass it as --lost-at")
	_, err = cluster.prepareRestore()
	testutil.RequireErrorText(t, err, "pass it as --lost-at")
	_, err = cluster.prepareRestore(lateLoss)
	testutil.RequireErrorText(t, err, "every location lacks the newest log")
	report := testutil.Must(cluster.prepareRestore(append(zeroBound, lateLoss)...))
	if len(report.Missing) != 1 {
		t.Errorf("report is %+v, expected it to name the missing time", report)
	}
	matchingLoss := "--lost-at=" + report.GroupEndTimes["catalog"].Format(time.RFC3339)
	testutil.Must(cluster.runCommand("ledger-1", "backup", "verify", matchingLoss))
	if report := testutil.Must(cluster.prepareRestore(matchingLoss)); len(report.Missing) > 0 || report.PatientCount != 1 {
		t.Errorf("report is %+v, expected a complete restore", report)
	}
}

func TestNodesAndDisksRevealAReplacedLocation(t *testing.T) {
	t.Parallel()
	replaced, successor, oldCopy := filepath.Join(t.TempDir(), "archive"), t.TempDir(), filepath.Join(t.TempDir(), "copy")
	cluster, tokens := startFixture(t, singleNodeTopology, replaced), makeTokens("patient", 1)
	cluster.enrollTokens("standard", tokens)
	cluster.waitForCompleteArchive()
	testutil.RequireNoError(t, os.Rename(replaced, oldCopy))
	testutil.Must(cluster.runCommand("admin", "archive", "remove", replaced, "--lost", "--replacement", successor))
	cluster.withdrawConsent(tokens[0])
	cluster.waitForCompleteArchive()

	// The ledger cannot update the old location under another path.
	_, err := cluster.runCommand("ledger-1", "backup", "verify", "--repository", oldCopy)
	testutil.RequireErrorText(t, err, "archive location "+successor+": the running node 1 has it")
	testutil.RequireNoError(t, cluster.LedgerNodes[0].Stop())
	testutil.RequireNoError(t, os.RemoveAll(replaced))
	testutil.RequireNoError(t, os.Rename(oldCopy, replaced))
	_, err = cluster.prepareRestore()
	testutil.RequireErrorText(t, err, "archive location "+successor+": data_directory")
	testutil.Must(cluster.prepareRestore("--repository", successor))
}

// waitForShardMarks waits until each shard's leader has a mark for all its commands, and returns the marks by group ID.
func (cluster *fixture) waitForShardMarks() map[uint32]uint64 {
	configuration, archivedIndexes := clustertest.LoadConfig(cluster.t, cluster.Cluster, "ledger-1"), map[uint32]uint64{}
	exporter := keyspaceexport.Client{Dialer: configuration.NewDialer(), ReportNodeTime: func(time.Time) {}}
	for shard := range uint32(singleNodeTopology.ShardCount) {
		id := sharding.MakeShardID(shard)
		testutil.WaitUntil(cluster.t, "the shard's last entry is its mark", func() bool {
			return slices.ContainsFunc(ledger.ListKnownNodes(configuration), func(node *pomonav1.LedgerNode) bool {
				lastPage, err := exporter.FetchKeySpace(cluster.t.Context(), node, id, func(*statev1.KeyValuePair) error { return nil })
				archivedIndexes[uint32(id)] = lastPage.GetArchivedIndex()
				return err == nil && lastPage.ArchivedIndex+1 >= lastPage.LogIndex
			})
		})
	}
	return archivedIndexes
}

func TestDiskOrBackupRevealsARecentOlderCopy(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"data_directory": nil, "backup": {"--repository=repository", "--key=key"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			location, olderCopy := filepath.Join(t.TempDir(), "archive"), filepath.Join(t.TempDir(), "copy")
			cluster, tokens := startFixture(t, singleNodeTopology, location), makeTokens("patient", 2)
			cluster.enrollTokens("standard", tokens[:1])
			cluster.waitForCompleteArchive()
			testutil.RequireNoError(t, cluster.LedgerNodes[0].Stop())
			testutil.RequireNoError(t, exec.CommandContext(t.Context(), "cp", "-Rp", location, olderCopy).Run())
			cluster.startProcesses(cluster.LedgerNodes...)
			cluster.waitForRecovery()
			cluster.enrollTokens("standard", tokens[1:])
			cluster.waitForShardMarks()
			cluster.createBackup()
			cluster.withdrawConsent(tokens[0])
			if testutil.RequireNoError(t, cluster.LedgerNodes[0].Stop()); flags != nil {
				cluster.eraseDisks(cluster.LedgerNodes...)
			}
			testutil.RequireNoError(t, os.RemoveAll(location))
			testutil.RequireNoError(t, os.Rename(olderCopy, location))
			_, err := cluster.prepareRestore(flags...)
			testutil.RequireErrorText(t, err, "They are older copies")
			report := testutil.Must(cluster.prepareRestore(slices.Concat(flags, zeroBound)...))
			if len(report.Missing) != 1 || !strings.HasPrefix(report.Missing[0], name) {
				t.Errorf("missing is %q, expected the evidence of the %s", report.Missing, name)
			}
			if flags == nil {
				_, err := cluster.runCommand("ledger-1", "backup", "verify")
				testutil.RequireErrorText(t, err, "They are older copies")
			}
		})
	}
}

func TestRunningNodeWithoutQuorumRevealsAnOlderCopy(t *testing.T) {
	t.Parallel()
	location, olderCopy, topology := filepath.Join(t.TempDir(), "archive"), filepath.Join(t.TempDir(), "copy"), singleNodeTopology
	topology.LedgerNodeCount = 3
	cluster := startFixture(t, topology, location)
	cluster.waitForCompleteArchive()
	cluster.killProcesses(cluster.LedgerNodes...)
	testutil.RequireNoError(t, exec.CommandContext(t.Context(), "cp", "-Rp", location, olderCopy).Run())
	cluster.startProcesses(cluster.LedgerNodes...)
	cluster.waitForRecovery()
	cluster.enrollTokens("standard", makeTokens("patient", 1))
	configuration := clustertest.LoadConfig(t, cluster.Cluster, "ledger-1")
	for groupID, archivedIndex := range cluster.waitForShardMarks() {
		testutil.WaitUntil(t, "the disk of node 1 has the shard's mark", func() bool {
			indexes, _ := ledger.ReadArchivedIndexes(configuration)
			return indexes[groupID] >= archivedIndex
		})
	}
	testutil.Must(cluster.runCommand("ledger-1", "backup", "verify"))
	cluster.killProcesses(cluster.LedgerNodes...)
	testutil.RequireNoError(t, os.RemoveAll(location))
	testutil.RequireNoError(t, os.Rename(olderCopy, location))
	cluster.startProcesses(cluster.LedgerNodes[0])
	testutil.WaitUntil(t, "node 1 answers", func() bool {
		nodes := []*pomonav1.LedgerNode{{Id: 1, Address: cluster.LedgerNodes[0].Address}}
		return keyspaceexport.Client{Dialer: configuration.NewDialer()}.FetchPlacements(t.Context(), nodes)[0] != nil
	})

	_, err := cluster.runCommand("ledger-1", "backup", "verify")
	testutil.RequireErrorText(t, err, "They are older copies")
	_, err = cluster.prepareRestore("--fence-running-ledger")
	testutil.RequireErrorText(t, err, "They are older copies")

	cluster.killProcesses(cluster.LedgerNodes[0])
	testutil.RequireNoError(t, os.Remove(filepath.Join(configuration.Server.DataDirectory, "placement.cache")))
	_, err = cluster.prepareRestore()
	testutil.RequireErrorText(t, err, "They are older copies")
}

// During an outage of the archive, a withdrawal is committed, and not acknowledged.
func TestDiskAndBackupAheadOfTheArchiveBlockNoRestore(t *testing.T) {
	t.Parallel()
	location := filepath.Join(t.TempDir(), "archive")
	cluster, tokens := startFixture(t, singleNodeTopology, location), makeTokens("patient", 1)
	cluster.enrollTokens("standard", tokens)
	cluster.waitForCompleteArchive()
	cluster.waitForShardMarks()
	testutil.RequireNoError(t, os.Rename(location, location+".unmounted"))
	_, err := cluster.openAPICaller("hospital-0").WithdrawConsent(t.Context(), &pomonav1.WithdrawConsentRequest{Token: tokens[0][:]})
	testutil.RequireErrorText(t, err, "archive")
	cluster.createBackup()
	cluster.killProcesses(cluster.LedgerNodes...)
	testutil.RequireNoError(t, os.RemoveAll(location))
	testutil.RequireNoError(t, os.Rename(location+".unmounted", location))

	flags := []string{"--repository=repository", "--key=key"}
	if report := testutil.Must(cluster.prepareRestore(flags...)); len(report.Missing) > 0 {
		t.Errorf("missing is %q, expected none", report.Missing)
	}
	cluster.eraseDisks(cluster.LedgerNodes...)
	cluster.restoreNodes(cluster.LedgerNodes, flags...)
	if !cluster.getBudget(tokens[0]).ConsentWithdrawn {
		t.Error("the backup lacks the withdrawal, expected it to be ahead of the archive")
	}
}

func TestUnreadableOlderBackupBlocksNoRestore(t *testing.T) {
	t.Parallel()
	cluster := startFixture(t, singleNodeTopology)
	cluster.waitForCompleteArchive()
	olderPath := filepath.Join(cluster.workDirectory, "repository/indexes", cluster.createBackup())
	cluster.createBackup()
	cluster.destroyLedger()
	testutil.RequireNoError(t, os.Remove(olderPath))
	testutil.RequireNoError(t, os.Symlink(olderPath, olderPath))
	if report := testutil.Must(cluster.prepareRestore("--repository=repository", "--key=key")); len(report.Missing) > 0 {
		t.Errorf("missing is %q, expected none", report.Missing)
	}
}

func TestDamagedNewestBackupIsNotPassedOverSilently(t *testing.T) {
	t.Parallel()
	cluster, tokens := startFixture(t, singleNodeTopology), makeTokens("patient", 20)
	cluster.enrollTokens("standard", tokens[:10])
	source := cluster.openRepository()
	older := testutil.Must(source.ReadIndex(t.Context(), cluster.createBackup()))
	cluster.enrollTokens("standard", tokens[10:])
	newer := testutil.Must(source.ReadIndex(t.Context(), cluster.createBackup()))
	cluster.destroyLedger()
	testutil.RequireNoError(t, os.RemoveAll(cluster.GetArchivePath()))
	for _, group := range newer.Groups {
		for _, chunk := range group.Chunks {
			if group.GroupId == uint32(sharding.MakeShardID(0)) && chunk.BackupId == newer.Id {
				removeMatches(t, cluster.workDirectory, "repository/chunks/"+newer.Id+"."+hex.EncodeToString(chunk.Digest))
			}
		}
	}
	flags := slices.Concat(zeroBound, []string{"--repository=repository", "--key=key", "--lost-location", cluster.GetArchivePath()})
	_, err := cluster.prepareRestore(flags...)
	testutil.RequireErrorText(t, err, "pass --damaged-backup "+newer.Id)
	report := testutil.Must(cluster.prepareRestore(append(flags, "--damaged-backup", newer.Id)...))
	if report.EndTime.UnixMilli() != older.StartTimeUnixMs || report.GroupEndTimes["shard 1"].UnixMilli() != newer.StartTimeUnixMs ||
		!strings.Contains(strings.Join(report.Damage, ""), "the snapshot of shard 0") {
		t.Errorf("report is %+v, expected the older backup's time for shard 0, and its damage", report)
	}
	testutil.RequireNoError(t, source.Store.PutObject(t.Context(), "indexes/"+newer.Id, []byte("damaged")))
	_, err = cluster.prepareRestore(flags...)
	testutil.RequireErrorText(t, err, "pass --damaged-backup "+newer.Id)
}

// The ledger gives a returned volume its newest record and deletes its marker, also at the path of the volume's replacement.
func TestLocationWithoutItsMarkerNeedsABound(t *testing.T) {
	t.Parallel()
	cluster := startFixture(t, singleNodeTopology)
	cluster.waitForCompleteArchive()
	cluster.destroyLedger()
	removeMatches(t, cluster.GetArchivePath(), "control/marker.*")
	_, err := cluster.runCommand("ledger-1", "backup", "verify")
	testutil.RequireErrorText(t, err, "may be an earlier volume")
	_, err = cluster.prepareRestore()
	testutil.RequireErrorText(t, err, "may be an earlier volume")
	testutil.Must(cluster.prepareRestore(zeroBound...))
}

func TestDamagedRecordMattersOnlyIfNoCopyOrEpochReplacesIt(t *testing.T) {
	t.Parallel()
	first, second := t.TempDir(), t.TempDir()
	cluster, tokens := startFixture(t, singleNodeTopology, first, second), makeTokens("patient", 1)
	damageRecords := func(location, epoch string) {
		for _, path := range listMatches(t, location, "control/record.*."+epoch) {
			testutil.RequireNoError(t, os.Truncate(path, 100))
		}
	}
	cluster.enrollTokens("standard", tokens)
	cluster.destroyLedger()
	damageRecords(second, "0")
	_, err := cluster.runCommand("ledger-1", "backup", "verify")
	testutil.RequireErrorText(t, err, "would lose nothing, but these copies are missing or damaged:")
	testutil.RequireErrorText(t, err, "control/record.")
	epoch := cluster.restoreLedger().RestoreID
	cluster.withdrawConsent(tokens[0])
	cluster.destroyLedger()

	path := slices.Max(listMatches(t, second, "control/record.*."+epoch))
	intact := testutil.Must(os.ReadFile(path))
	damageRecords(first, epoch)
	damageRecords(second, epoch)
	_, err = cluster.prepareRestore("--repository", first)
	testutil.RequireErrorText(t, err, "no location has an intact copy of the ledger's newest record")

	testutil.RequireNoError(t, os.WriteFile(path, intact, 0o600))
	cluster.restoreLedger()
	if !cluster.getBudget(tokens[0]).ConsentWithdrawn {
		t.Error("the restore has undone a withdrawal of the second epoch")
	}
}
