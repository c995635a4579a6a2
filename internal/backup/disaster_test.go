package backup_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/backup/objectstore/s3test"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// runOnEachStore calls run with an archive location in a directory, and with one in S3.
func runOnEachStore(t *testing.T, run func(t *testing.T, location string)) {
	t.Run("directory", func(t *testing.T) { run(t, t.TempDir()) })
	t.Run("s3", func(t *testing.T) { run(t, s3test.StartServer(t)) })
}

// spender charges its patients in one transaction after another.
type spender struct {
	tokens          []client.Token
	noiseMultiplier float64
	// These count the reservations that it has sent, and the commits that charged every patient and were acknowledged.
	sentCount, chargedCount uint64
}

// getCostUnits returns a lower bound of one transaction's cost, which is rounded up by less than costMarginUnits.
func (spender *spender) getCostUnits() uint64 {
	return uint64(float64(unitsPerRDP)/(spender.noiseMultiplier*spender.noiseMultiplier)) - costMarginUnits/2
}

const costMarginUnits = 1_000_000

// chargeOnce reports whether the patients were charged.
func (spender *spender) chargeOnce(ctx context.Context, hospital *client.Ledger) bool {
	spender.sentCount++
	key := fmt.Sprintf("spend-%v-%d", spender.noiseMultiplier, spender.sentCount)
	reservation, err := hospital.ReserveBudget(ctx, &pomonav1.ReserveBudgetRequest{
		Key: key, Patients: client.SelectTokens(spender.tokens), Mechanism: &pomonav1.Mechanism{NoiseMultiplier: spender.noiseMultiplier},
	})
	if err != nil || len(reservation.DeniedPositions) > 0 {
		return false
	}
	if _, err = hospital.CommitBudget(ctx, &pomonav1.CommitBudgetRequest{Key: key}); err == nil {
		spender.chargedCount++
	}
	return err == nil
}

// startSpenders runs spenders until the returned function is called.
func (cluster *fixture) startSpenders(spenders ...*spender) (stop func()) {
	ctx, cancel := context.WithCancel(cluster.t.Context())
	var running sync.WaitGroup
	for _, spender := range spenders {
		running.Go(func() {
			for ctx.Err() == nil {
				spender.chargeOnce(ctx, cluster.hospital)
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	stop = func() {
		cancel()
		running.Wait()
	}
	cluster.t.Cleanup(stop)
	return stop
}

func TestRestoreAfterLossUnderLoad(t *testing.T) { runOnEachStore(t, testRestoreAfterLossUnderLoad) }

func testRestoreAfterLossUnderLoad(t *testing.T, location string) {
	ctx, cluster := t.Context(), startFixtureWith(t, localcluster.Options{
		Topology: localcluster.Topology{ShardCount: 2, AggregatorCount: 1}, ArchiveLocations: []string{location}, SnapshotIntervalS: 3,
	})
	// One spender's cost of 1 is within the unarchived share of 9, and the other's of 16 waits for the archive.
	spenders := []*spender{{tokens: makeTokens("small", 8), noiseMultiplier: 1}, {tokens: makeTokens("large", 8), noiseMultiplier: 0.25}}
	held, idle := makeTokens("held", 4), makeTokens("idle", 4)
	cluster.enrollTokens("standard", slices.Concat(spenders[0].tokens, spenders[1].tokens, held, idle))
	cohort := cluster.startTraining()
	cluster.waitForNextModel()
	stopSpenders := cluster.startSpenders(spenders...)
	cluster.waitForNextModel()

	// Each of these is acknowledged just before the loss, to a caller of the API that keeps nothing.
	caller, late := cluster.openAPICaller("hospital-0"), makeTokens("late", 6)
	cluster.createPolicy("late")
	lostIndexes := testutil.Must(caller.EnrollPatients(ctx, &pomonav1.EnrollPatientsRequest{
		Policy: "late", Tokens: patient.JoinTokens(late), PriorSpendUnits: []uint64{0, 0, 5, 7, 11, 0},
	})).PatientIndexes
	cluster.chargeLargeCost("committed", late[5:])
	cluster.mergeTokens(late[2], late[3])
	testutil.Must(cluster.reserveLargeCost("held", held))
	cluster.saveOutput("audit.jsonl", "hospital-1", "audit", "export")
	lostStudy, trainedUnits := cluster.getStudy(), cluster.getBudget(cohort[0]).CommittedUnits
	testutil.Must(caller.WithdrawConsent(ctx, &pomonav1.WithdrawConsentRequest{Token: late[0][:]}))
	cluster.destroyLedger()
	stopSpenders()

	// The aggregator and the agents keep running.
	startTime := time.Now()
	report := testutil.Must(cluster.prepareRestore())
	cluster.restoreNodes(cluster.LedgerNodes)
	t.Logf("restored in %v, after %d and %d transactions", time.Since(startTime), spenders[0].chargedCount, spenders[1].chargedCount)
	if report.ChargedHoldCount == 0 || report.ChargedShares["standard"] != 0.001 {
		t.Errorf("report is %+v, expected a charged hold and a share of 0.001", report)
	}
	for _, spender := range spenders {
		minUnits, maxUnits := spender.chargedCount*spender.getCostUnits(), spender.sentCount*(spender.getCostUnits()+costMarginUnits)+shareUnits
		for _, token := range spender.tokens {
			if units := cluster.getBudget(token).CommittedUnits; units < minUnits || units > maxUnits || spender.chargedCount == 0 {
				t.Errorf("committed_units is %d after %d transactions, expected %d to %d", units, spender.chargedCount, minUnits, maxUnits)
			}
		}
	}
	for name, expected := range map[string]struct {
		token client.Token
		units uint64
	}{"idle": {idle[0], 0}, "held": {held[0], largeCostUnits}, "declared": {late[4], 11}, "merged": {late[2], 5 + 7}, "charged": {late[5], largeCostUnits}} {
		if units := cluster.getBudget(expected.token).CommittedUnits - shareUnits; units < expected.units || units > expected.units+expected.units/1e9 {
			t.Errorf("the %s patient has %d committed units besides the share, expected %d", name, units, expected.units)
		}
	}
	if indexes := cluster.enrollTokens("standard", late); !slices.Equal(indexes, lostIndexes) || cluster.getBudget(late[1]).Policy.Name != "late" {
		t.Errorf("the last patients have indexes %v and budget %v, expected %v and their first policy", indexes, cluster.getBudget(late[1]), lostIndexes)
	}
	if denied := testutil.Must(cluster.reserveLargeCost("new", late)).DeniedPositions; !slices.Equal(denied, []uint32{0, 3}) {
		t.Errorf("denied positions are %v, expected the withdrawn patient and the duplicate", denied)
	}
	cluster.commitTransaction("new")
	_, err := cluster.hospital.CommitBudget(ctx, &pomonav1.CommitBudgetRequest{Key: "held"})
	testutil.RequireErrorText(t, err, "a restore lost its outcome")

	study := cluster.getStudy()
	if study.State != pomonav1.StudyState_STUDY_STATE_RUNNING || study.CurrentRound < lostStudy.CurrentRound || study.SpentUnits[0] < lostStudy.SpentUnits[0] {
		t.Errorf("study is %v, expected it to run, and not to be behind the lost %v", study, lostStudy)
	}
	if units := cluster.getBudget(cohort[0]).CommittedUnits; units < shareUnits+trainedUnits || trainedUnits == 0 {
		t.Errorf("a trained patient has %d committed units, expected the share and at least the lost %d", units, trainedUnits)
	}
	testutil.WaitUntil(t, "a later model is released", func() bool { return cluster.getStudy().LatestVersion > study.CurrentRound })
	testutil.Must(cluster.runCommand("auditor", "audit", "verify"))
	if _, err := cluster.runCommand("hospital-1", "audit", "verify", "audit.jsonl", "--live"); err != nil &&
		!strings.Contains(err.Error(), "a restore has lost the last records of the copy") {
		t.Error(err)
	}
	testutil.Must(cluster.runCommand("ledger-1", "backup", "verify"))
}

func TestRestoreOfARestore(t *testing.T) { runOnEachStore(t, testRestoreOfARestore) }

func testRestoreOfARestore(t *testing.T, location string) {
	cluster, tokens := startFixture(t, singleNodeTopology, location), makeTokens("patient", 3)
	node := cluster.LedgerNodes[0]
	firstIndexes := cluster.enrollTokens("standard", tokens[:1])
	testutil.RequireErrorText(t, cluster.applyRestore(node), "has no prepared restore")
	_, err := cluster.prepareRestore()
	testutil.RequireErrorText(t, err, "stop every node")
	cluster.chargeLargeCost("first", tokens[:1])
	cluster.killProcesses(node)

	// A restore that no node has applied is replaced, and charges nothing.
	unused := testutil.Must(cluster.prepareRestore("--unrecorded-share=1"))
	first := testutil.Must(cluster.prepareRestore())
	testutil.RequireErrorText(t, cluster.applyRestore(node), "move the directory aside")
	reinstallDisk := cluster.removeDisk(node)
	cluster.restoreNodes(cluster.LedgerNodes)
	laterIndexes := cluster.enrollTokens("standard", tokens[1:2])
	cluster.chargeLargeCost("second", tokens[:2])
	cluster.withdrawConsent(tokens[1])

	cluster.destroyLedger()
	testutil.RequireErrorText(t, cluster.applyRestore(node), "would roll the ledger back")
	second := testutil.Must(cluster.prepareRestore())
	if unused.RestoreID >= first.RestoreID || first.RestoreID >= second.RestoreID {
		t.Errorf("restore IDs are %s, %s and %s, expected ascending ones", unused.RestoreID, first.RestoreID, second.RestoreID)
	}
	cluster.restoreNodes(cluster.LedgerNodes)
	indexes := cluster.enrollTokens("standard", tokens)
	if !slices.Equal(indexes[:2], append(firstIndexes, laterIndexes...)) || slices.Contains(indexes[:2], indexes[2]) {
		t.Errorf("indexes are %v, expected %v, %v and a new one", indexes, firstIndexes, laterIndexes)
	}
	for position, expectedRDP := range []uint64{2*400 + 2*9, 400 + 9, 0} {
		if budget := cluster.getBudget(tokens[position]); budget.CommittedUnits/unitsPerRDP != expectedRDP || budget.ConsentWithdrawn != (position == 1) {
			t.Errorf("budget at position %d is %v, expected a spend of %d", position, budget, expectedRDP)
		}
	}
	listing := string(testutil.Must(cluster.runCommand("ledger-1", "backup", "list")))
	if strings.Count(listing, `"fenced"`) != 3 || strings.Count(listing, `"current"`) != 1 {
		t.Errorf("backup list printed %s, expected three fenced epochs and the current one", listing)
	}

	// The first ledger's disk never serves again.
	cluster.killProcesses(node)
	reinstallDisk()
	_, err = cluster.runCommand(node.Name, "ledger", "run")
	testutil.RequireErrorText(t, err, "a restore has fenced this ledger")
}

func TestInterruptedRestoreCanBeRepeated(t *testing.T) {
	t.Parallel()
	cluster, tokens := startFixture(t, singleNodeTopology), makeTokens("patient", 1)
	cluster.enrollTokens("standard", tokens)
	cluster.destroyLedger()
	// Prepare writes its record last, and apply its witness.
	interrupted := testutil.Must(cluster.prepareRestore("--unrecorded-share=1"))
	removeMatches(t, cluster.GetArchivePath(), "control/record.*."+interrupted.RestoreID)
	testutil.RequireErrorText(t, cluster.applyRestore(cluster.LedgerNodes[0]), "has no prepared restore")
	testutil.Must(cluster.prepareRestore())
	testutil.RequireNoError(t, cluster.applyRestore(cluster.LedgerNodes[0]))
	removeMatches(t, cluster.GetArchivePath(), "applied/*")
	cluster.restoreNodes(cluster.LedgerNodes)
	if units := cluster.getBudget(tokens[0]).CommittedUnits; units != shareUnits {
		t.Errorf("committed_units is %d, expected one share of %d", units, shareUnits)
	}
}
