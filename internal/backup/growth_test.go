package backup_test

import (
	"flag"
	"fmt"
	"os"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestRestoreKeepsAddedDecisionGroups(t *testing.T) {
	t.Parallel()
	const keysPerStep = 5
	if studyspec.GetDecisionGroup(studyName, 3) == 0 {
		t.Fatalf("study %q hashes to group 0, expected an added group", studyName)
	}
	ctx, tokens := t.Context(), makeTokens("patient", 1)
	cluster := startFixture(t, localcluster.Topology{LedgerNodeCount: 1, ShardCount: 2, DecisionGroupCount: 1, AggregatorCount: 1})
	testutil.Must(cluster.operator.UpdateArchive(ctx, &pomonav1.UpdateArchiveRequest{MaxUnarchivedShare: new(0.0)}))
	cluster.enrollTokens("standard", tokens)
	keyCount := 0
	// chargeKeys charges new keys, and repeats the commits of all earlier ones.
	chargeKeys := func(cluster *fixture) {
		t.Helper()
		for range keysPerStep {
			cluster.chargeLargeCost(fmt.Sprint("key-", keyCount), tokens)
			keyCount++
		}
		for number := range keyCount {
			_, err := cluster.reserveLargeCost(fmt.Sprint("key-", number), tokens)
			testutil.RequireErrorText(t, err, "reserve under a new key")
		}
		if budget := cluster.getBudget(tokens[0]); budget.CommittedUnits/largeCostUnits != uint64(keyCount) {
			t.Errorf("budget is %v, expected %d charges", budget, keyCount)
		}
	}
	chargeKeys(cluster)
	cluster.saveOutput("audit.jsonl", "hospital-1", "audit", "export")
	testutil.Must(cluster.runCommand("admin", "node", "add-groups", "--total=3"))
	chargeKeys(cluster)
	// The running aggregator must learn of the study's group.
	cluster.startTraining()

	cluster.restoreLedger()
	cluster.waitForNextModel()
	testutil.Must(cluster.runCommand("admin", "node", "add-groups", "--total=6"))
	chargeKeys(cluster)
	testutil.Must(cluster.runCommand("hospital-1", "audit", "verify", "audit.jsonl", "--live"))

	// Every location is lost, and the machine that made the backup knew of no added group.
	testutil.RequireNoError(t, os.Remove(cluster.getDataDirectory(cluster.LedgerNodes[0])+"/placement.cache"))
	cluster.createBackup()
	cluster.destroyLedger()
	testutil.RequireNoError(t, os.RemoveAll(cluster.GetArchivePath()))
	report := testutil.Must(cluster.prepareRestore(append([]string{"--repository=repository", "--key=key", "--lost-location", cluster.GetArchivePath()},
		zeroBound...)...))
	restored := cluster.openOtherSite(report.Locations...)
	restored.restoreNodes(restored.LedgerNodes)
	chargeKeys(restored)
	if layout := testutil.Must(restored.operator.GetLayout(ctx, &pomonav1.GetLayoutRequest{})); layout.DecisionGroupCount != 6 {
		t.Errorf("layout is %v, expected 6 decision groups", layout)
	}
}

var growthDelayCount = flag.Int("growth-delays", 1, "interrupt the addition of groups at this many moments, 100 ms apart")

// Wherever the loss or the crash interrupts the addition, repeating the command completes it.
func TestInterruptedAdditionOfGroupsKeepsEveryKey(t *testing.T) {
	t.Parallel()
	for step := range 2 * *growthDelayCount {
		delay, isRestored := time.Duration(1+step/2)*100*time.Millisecond, step%2 == 0
		t.Run(fmt.Sprint("after ", delay, ", restored ", isRestored), func(t *testing.T) {
			t.Parallel()
			cluster, tokens := startFixture(t, singleNodeTopology), makeTokens("patient", 1)
			cluster.enrollTokens("standard", tokens)
			testutil.Must(cluster.operator.UpdateArchive(t.Context(), &pomonav1.UpdateArchiveRequest{MaxUnarchivedShare: new(0.0)}))
			for number := range 4 {
				cluster.chargeLargeCost(fmt.Sprint("old-", number), tokens)
			}
			testutil.Must(cluster.operator.AddDecisionGroups(t.Context(), &pomonav1.AddDecisionGroupsRequest{DecisionGroupCount: 4}))
			if time.Sleep(delay); isRestored {
				cluster.restoreLedger()
			} else {
				cluster.killProcesses(cluster.LedgerNodes...)
				cluster.startProcesses(cluster.LedgerNodes...)
			}
			testutil.Must(cluster.runCommand("admin", "node", "add-groups", "--total=4"))
			for number := range 4 {
				_, err := cluster.reserveLargeCost(fmt.Sprint("old-", number), tokens)
				testutil.RequireErrorText(t, err, "reserve under a new key")
				cluster.chargeLargeCost(fmt.Sprint("new-", number), tokens)
			}
			cluster.restoreLedger()
			if budget := cluster.getBudget(tokens[0]); budget.CommittedUnits/largeCostUnits != 8 {
				t.Errorf("budget is %v, expected 8 charges", budget)
			}
		})
	}
}
