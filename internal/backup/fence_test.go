package backup_test

import (
	"context"
	"encoding/hex"
	"io/fs"
	"maps"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/ledger/archiver"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// runUnsupervised restarts the ledger nodes as processes that may exit by themselves.
func (cluster *fixture) runUnsupervised() (commands []*exec.Cmd) {
	cluster.killProcesses(cluster.LedgerNodes...)
	for _, node := range cluster.LedgerNodes {
		command := exec.CommandContext(cluster.t.Context(), node.GetBinaryPath(), "ledger", "run", "--config", node.ConfigPath)
		command.Stderr = &strings.Builder{}
		testutil.RequireNoError(cluster.t, command.Start())
		cluster.t.Cleanup(func() { _ = command.Wait() })
		commands = append(commands, command)
	}
	cluster.waitForRecovery()
	return commands
}

// exhaustPatients charges the spender's patients until they are denied, and fails if two ledgers together have charged
// more than allowanceUnits.
func (cluster *fixture) exhaustPatients(small *spender, allowanceUnits uint64) {
	t, oldCount := cluster.t, small.chargedCount
	// One transaction takes most of what remains, and small ones the rest.
	largeRDP := float64(cluster.getBudget(small.tokens[0]).RemainingUnits/unitsPerRDP) - 3
	large := &spender{tokens: small.tokens, noiseMultiplier: 1 / math.Sqrt(max(2, largeRDP))}
	large.chargeOnce(t.Context(), cluster.hospital)
	for small.chargeOnce(t.Context(), cluster.hospital) {
	}
	remainingUnits := cluster.getBudget(small.tokens[0]).RemainingUnits
	units := small.chargedCount*small.getCostUnits() + large.chargedCount*large.getCostUnits()
	t.Logf("the old ledger charged %d transactions, and both ledgers %d units", oldCount, units)
	if units > allowanceUnits || remainingUnits > 2*small.getCostUnits() || oldCount == 0 {
		t.Errorf("the ledgers have charged %d units and %d remain, expected both to charge, and all of at most %d", units, remainingUnits, allowanceUnits)
	}
}

func TestOldMajorityCannotOverspendThroughARestore(t *testing.T) {
	runOnEachStore(t, func(t *testing.T, location string) {
		topology := localcluster.Topology{ShardCount: 2, DecisionGroupCount: 1, AggregatorCount: localcluster.NoAggregators}
		old := startFixture(t, topology, location)
		const allowanceUnits = 600 * unitsPerRDP
		spender := &spender{tokens: makeTokens("patient", 1), noiseMultiplier: 1}
		old.enrollTokens("standard", spender.tokens, capacityUnits-allowanceUnits)
		oldNodes := old.runUnsupervised()

		// The new site reaches the archive, and none of the old nodes.
		restored := old.openOtherSite(location)
		stopSpender := old.startSpenders(spender)
		_, err := restored.prepareRestore()
		testutil.RequireErrorText(t, err, "the ledger is still writing to its archive")
		testutil.Must(restored.prepareRestore("--fence-running-ledger"))
		restored.restoreNodes(restored.LedgerNodes)
		for _, node := range oldNodes {
			if err := node.Wait(); err == nil || !strings.Contains(node.Stderr.(*strings.Builder).String(), "a restore has fenced this ledger") {
				t.Errorf("an old node ended with %v, expected it to name the fence:\n%s", err, node.Stderr)
			}
		}
		stopSpender()
		restored.exhaustPatients(spender, allowanceUnits)
	})
}

// The old ledger has lost its way to the archive, so it never sees the fence and runs for good.
func TestOldLedgerWithoutItsArchiveSpendsOnlyTheShare(t *testing.T) {
	t.Parallel()
	location, moved := filepath.Join(t.TempDir(), "archive"), filepath.Join(t.TempDir(), "archive")
	old := startFixture(t, singleNodeTopology, location)
	const allowanceUnits = 40 * unitsPerRDP
	spender := &spender{tokens: makeTokens("patient", 1), noiseMultiplier: 1}
	old.enrollTokens("standard", spender.tokens, capacityUnits-allowanceUnits)
	spender.chargeOnce(t.Context(), old.hospital)
	testutil.RequireNoError(t, os.Rename(location, moved))
	chargeAtOldLedger := func() {
		for isCharged := true; isCharged; {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			isCharged = spender.chargeOnce(ctx, old.hospital)
			cancel()
		}
	}
	if chargeAtOldLedger(); spender.chargedCount < 2 {
		t.Fatalf("the old ledger has charged %d transactions, expected some that it could not archive", spender.chargedCount)
	}

	restored := old.openOtherSite(moved)
	_, err := restored.prepareRestore()
	testutil.RequireErrorText(t, err, "pass --lost-location "+location)
	flags := []string{"--lost-location", location, "--unrecorded-share=0", "--unrecorded-patients=0", "--unrecorded-rounds=0"}
	_, err = restored.prepareRestore(flags...)
	testutil.RequireErrorText(t, err, "a ledger node is running at "+old.LedgerNodes[0].Address)
	testutil.RequireNoError(t, old.LedgerNodes[0].Pause())
	testutil.Must(restored.prepareRestore(flags...))
	testutil.RequireNoError(t, old.LedgerNodes[0].Signal(syscall.SIGCONT))
	restored.restoreNodes(restored.LedgerNodes)

	chargeAtOldLedger()
	restored.exhaustPatients(spender, allowanceUnits)
}

func TestRehearsalChangesNothingInProduction(t *testing.T) {
	runOnEachStore(t, func(t *testing.T, location string) {
		ctx, production, tokens := t.Context(), startFixture(t, singleNodeTopology, location), makeTokens("patient", 2)
		production.enrollTokens("standard", tokens, 5, 0)
		configuration := clustertest.LoadConfig(t, production.Cluster, "ledger-1")
		readControl := func() archive.Control {
			return testutil.Must(testutil.Must(archive.OpenLocations(location))[0].ReadControl(ctx, testutil.Must(archiver.LoadKey(configuration))))
		}
		_, err := production.prepareRestore("--rehearsal", location)
		testutil.RequireErrorText(t, err, "expected a new location")
		directory := t.TempDir()
		testutil.Must(production.prepareRestore("--rehearsal", directory))

		// The copied configuration still names production's archive.
		rehearsal := production.openOtherSite(location)
		rehearsal.restoreNodes(rehearsal.LedgerNodes, "--repository", directory)
		if units := rehearsal.getBudget(tokens[0]).CommittedUnits; units != 5+shareUnits {
			t.Errorf("committed_units is %d in the rehearsal, expected 5 and the share", units)
		}
		testutil.Must(rehearsal.runCommand("admin", "project", "list"))
		testutil.Must(rehearsal.runCommand("auditor", "patients", "prior-spend", "review"))
		testutil.Must(rehearsal.runCommand("auditor", "patients", "prior-spend", "show", hex.EncodeToString(tokens[0][:])))
		// These answers are the handlers', so the calls were not refused.
		_, projectErr := rehearsal.operator.GetProject(ctx, &pomonav1.GetProjectRequest{Name: "absent"})
		_, receiptErr := rehearsal.operator.GetReceipt(ctx, &pomonav1.GetReceiptRequest{Study: "absent", Version: 1})
		if apierror.GetReason(projectErr) != apierror.NotFound || apierror.GetReason(receiptErr) != apierror.NotFound {
			t.Errorf("the errors are %v and %v, expected that neither the project nor the study is found", projectErr, receiptErr)
		}
		shortCtx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if _, err := rehearsal.hospital.WithdrawConsent(shortCtx, &pomonav1.WithdrawConsentRequest{Token: tokens[1][:]}); err == nil {
			t.Error("the rehearsal acknowledged a withdrawal, expected a refusal")
		}
		rehearsed := rehearsal.waitForRecovery().Ledger
		if status := string(testutil.Must(rehearsal.runCommand("admin", "status", "--skip-trustees"))); !strings.Contains(status, `"rehearsal": true`) {
			t.Errorf("status is %s, expected it to mark the rehearsal", status)
		}
		if control := readControl(); len(control.FencedEpochs) > 0 || len(control.Records) != 1 || control.Records[""].LedgerId == rehearsed.Id {
			t.Errorf("production's archive has %v, expected no fence, and only its own record under another ID than %x", control, rehearsed.Id)
		}

		// Production serves on, and its own restore has nothing of the rehearsal.
		production.chargeLargeCost("after", tokens)
		production.restoreLedger()
		if budget := production.getBudget(tokens[1]); budget.ConsentWithdrawn || budget.CommittedUnits/unitsPerRDP != 400+9 {
			t.Errorf("budget is %v, expected production's charge and one share", budget)
		}
	})
}

func TestRehearsalAndVerificationWriteNoFile(t *testing.T) {
	t.Parallel()
	cluster := startFixture(t, singleNodeTopology)
	cluster.enrollTokens("standard", []client.Token{{1}})
	cluster.killProcesses(cluster.LedgerNodes...)
	listFiles := func() map[string]time.Time {
		timesByPath := map[string]time.Time{}
		testutil.RequireNoError(t, filepath.Walk(cluster.GetArchivePath(), func(path string, info fs.FileInfo, err error) error {
			timesByPath[path] = info.ModTime()
			return err
		}))
		return timesByPath
	}
	before := listFiles()
	testutil.Must(cluster.prepareRestore("--rehearsal", t.TempDir()))
	testutil.Must(cluster.runCommand("ledger-1", "backup", "verify"))
	if after := listFiles(); !maps.Equal(before, after) {
		t.Errorf("the archive has %v, expected %v, unchanged", slices.Sorted(maps.Keys(after)), slices.Sorted(maps.Keys(before)))
	}
}
