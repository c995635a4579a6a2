package coordinator

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// migrateShards enters version 4, and runs each shard's migration to its end.
func (ledger *memoryLedger) migrateShards() {
	ledger.enterVersion(clusterversion.Fourth)
	for attemptCount, finishedCount := 0, 0; finishedCount < memoryShardCount; attemptCount++ {
		finishedCount = 0
		for shard := range uint32(memoryShardCount) {
			if isFinished, err := ledger.MigratePriorSpend(ledger.t.Context(), shard); isFinished {
				finishedCount++
			} else if err != nil && !apierror.IsRetryable(err) || attemptCount > 3 {
				ledger.t.Fatalf("the migration of shard %d is unfinished after %d attempts, with error %v", shard, attemptCount, err)
			}
		}
	}
}

func TestCorrectionVoidsAValueDoubledForADuplicate(t *testing.T) {
	ledger := newEnrolledLedger(t, clusterversion.Third-1, 2)
	ledger.mustImport("north", 1, 4)
	ledger.mergeAtSecondVersion(0, 1, 4, 0)
	ledger.mustImport("north", 0, 4)
	ledger.migrateShards()
	if _, mayRepeatCount, _ := ledger.countReviews(); ledger.mustImport("north", 0, 4) || mayRepeatCount != 1 {
		t.Errorf("the repeated import is a conflict, or %d persons are listed, expected 1", mayRepeatCount)
	}
	ledger.expectCommitted(0, 8)
	testutil.RequireNoError(t, ledger.correctEntry(1, "hospital:north:", 0))
	ledger.expectCommitted(0, 4)
}

func TestMigrationAddsTheValuesThatThirdVersionHid(t *testing.T) {
	ledger := newEnrolledLedger(t, clusterversion.Third, 2)
	testutil.Must(ledger.finishMerge(ledger.makeMerge(0, 1)))
	ledger.mustImport("north", 0, 6)
	ledger.mustImport("north", 1, 5)
	ledger.expectCommitted(0, 6)
	ledger.migrateShards()
	ledger.expectCommitted(0, 11)
}

func TestMigrationDeniesAKeptTokenUntilItHasItsDuplicatesEntries(t *testing.T) {
	ledger := newEnrolledLedger(t, clusterversion.Third, 20)
	duplicate := 1
	for ledger.findShard(makeTokenDigest(duplicate)) == ledger.findShard(makeTokenDigest(0)) {
		duplicate++
	}
	ledger.mustImport("north", duplicate, 5)
	testutil.Must(ledger.finishMerge(ledger.makeMerge(0, duplicate)))
	ledger.enterVersion(clusterversion.Fourth)
	// The duplicate's shard is not converted yet.
	isFinished, err := ledger.MigratePriorSpend(t.Context(), ledger.findShard(makeTokenDigest(0)))
	ledger.restartShards()
	if admitted := ledger.chargeTokens(1, false, 0); isFinished || !apierror.IsRetryable(err) || len(admitted) > 0 || !ledger.readBudget(0).Merge.Pending {
		t.Errorf("isFinished is %t, error is %v and tokens %v are admitted, expected a pending merge", isFinished, err, admitted)
	}
	ledger.migrateShards()
	ledger.expectCommitted(0, 5)
}

// oldHistory is what hospitals stated at versions 1 to 3. Each value is a separate spend of the hospital and the token.
type oldHistory struct {
	ledger *memoryLedger
	random *rand.Rand
	rows   []testImport
	// unfinished has the merges that were interrupted.
	unfinished []Merge
}

// enrollAtFirstVersion gives each token a policy, and some a value without a hospital.
func (history *oldHistory) enrollAtFirstVersion() {
	for number := range modelTokenCount {
		row := testImport{hospital: modelHospitals[history.random.IntN(len(modelHospitals))], number: number, policy: highPolicy}
		if history.random.IntN(2) == 0 {
			row.units = history.drawUnits()
			history.rows = append(history.rows, row)
		}
		enroll := &statev1.Enroll{Hospital: row.hospital, Policy: highPolicy, TokenDigests: makeTokenDigest(number), PriorSpendUnits: []uint64{row.units}}
		history.ledger.callShard(history.ledger.findShard(enroll.TokenDigests), &statev1.ShardCommand{Operation: &statev1.ShardCommand_Enroll{Enroll: enroll}})
	}
}

// drawUnits returns a value that no other row has, because the repetition of a value without an ID is known by its amount.
func (history *oldHistory) drawUnits() uint64 {
	return 1000*(1+history.random.Uint64N(9)) + uint64(len(history.rows))
}

func (history *oldHistory) importRows(rowCount int) {
	for range rowCount {
		row := testImport{
			hospital: modelHospitals[history.random.IntN(len(modelHospitals))], number: history.random.IntN(modelTokenCount),
			units: history.drawUnits(), policy: highPolicy,
		}
		if history.random.IntN(25) == 0 {
			row.policy = memoryPolicies[1]
		} else if len(history.rows) > 0 && history.random.IntN(3) == 0 {
			row = history.rows[history.random.IntN(len(history.rows))]
		}
		// At version 2 a value for a duplicate is stored, and the call then waits for the upgrade.
		_, _ = history.ledger.importRow(row)
		history.rows = append(history.rows, row)
	}
}

func (history *oldHistory) mergeAtThirdVersion() {
	ledger, numbers := history.ledger, history.random.Perm(modelTokenCount)
	merge := ledger.makeMerge(numbers[0], numbers[1])
	merge.KeptDigest = testutil.Must(ledger.getPerson(ledger.t.Context(), merge.KeptDigest)).TokenDigests[0]
	merge.DuplicateDigest = testutil.Must(ledger.getPerson(ledger.t.Context(), merge.DuplicateDigest)).TokenDigests[0]
	if !bytes.Equal(merge.KeptDigest, merge.DuplicateDigest) {
		ledger.interruptCalls(history.random.IntN(30)-15, func() { _, _ = ledger.finishMerge(merge) })
		testutil.RequireNoError(ledger.t, ledger.SuspendUnconfirmedMerges(ledger.t.Context()))
		history.unfinished = append(history.unfinished, merge)
	}
}

// checkTotals requires at least the stated spend, and exactly that unless the person is listed for a review.
func (history *oldHistory) checkTotals(requiresExactTotal bool) (totals []uint64) {
	ledger := history.ledger
	for number := range modelTokenCount {
		person, budget := ledger.getPriorSpend(number), ledger.readBudget(number)
		units, isUnbounded := sumStatedUnits(history.rows, func(row testImport) bool {
			return ledger.getPriorSpend(row.number).PatientIndex == person.PatientIndex
		})
		isListed := slices.ContainsFunc(person.Entries, func(entry *pomonav1.PriorSpendEntry) bool { return entry.Unbounded || entry.MayRepeat })
		isExact := person.TotalUnits == units && budget.PriorSpendUnbounded == isUnbounded
		if budget.CommittedUnits < units || isUnbounded && budget.RemainingUnits > 0 || !isExact && (requiresExactTotal || !isListed) {
			ledger.t.Fatalf("token %d has %v and %v, expected %d units (unbounded: %t) of %+v", number, person, budget, units, isUnbounded, history.rows)
		}
		totals = append(totals, person.TotalUnits)
	}
	return totals
}

// voidDoubledValues corrects what no import can: a value of version 1 whose repetition version 2 counted separately.
func (history *oldHistory) voidDoubledValues() {
	for number := range modelTokenCount {
		entries, id := history.ledger.getPriorSpend(number).Entries, fmt.Sprint("version-1:", history.ledger.getIndex(number))
		for _, entry := range entries {
			if entry.Id == id && slices.ContainsFunc(entries, func(other *pomonav1.PriorSpendEntry) bool { return other != entry && other.Units == entry.Units }) {
				testutil.RequireNoError(history.ledger.t, history.ledger.correctEntry(number, "version-1:", 0))
			}
		}
	}
}

func TestMigrationNeverLowersASpendAndRepeatedImportsMakeItExact(t *testing.T) {
	t.Parallel()
	for seed := range uint64(340) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			ledger, random := newMemoryLedger(t, clusterversion.Third-1), rand.New(rand.NewPCG(seed, 0))
			history := &oldHistory{ledger: ledger, random: random}
			history.enrollAtFirstVersion()
			if history.importRows(random.IntN(5)); random.IntN(2) == 0 {
				// The SpendUnits of version 2 include the duplicate's values, which the migration must not count again.
				ledger.mergeAtSecondVersion(0, 1, ledger.readBudget(1).CommittedUnits, 0)
			}
			ledger.enterVersion(clusterversion.Third)
			for range random.IntN(4) {
				history.importRows(random.IntN(4))
				history.mergeAtThirdVersion()
			}
			history.importRows(random.IntN(4))

			ledger.enterVersion(clusterversion.Fourth)
			for range 6 {
				ledger.interruptCalls(random.IntN(4), func() { _, _ = ledger.MigratePriorSpend(t.Context(), random.Uint32N(memoryShardCount)) })
				ledger.restartShards()
			}
			ledger.migrateShards()
			for _, merge := range history.unfinished {
				if person := testutil.Must(ledger.getPerson(t.Context(), merge.DuplicateDigest)); len(person.TokenDigests) > 1 {
					merge.KeptDigest, merge.DuplicateDigest = person.TokenDigests[0], person.TokenDigests[1]
					testutil.Must(ledger.finishMerge(merge))
				}
			}
			migratedTotals := history.checkTotals(false)
			for _, position := range random.Perm(len(history.rows)) {
				testutil.Must(ledger.importRow(history.rows[position]))
				for number, units := range history.checkTotals(false) {
					if units > migratedTotals[number] {
						t.Fatalf("repeating %+v raised token %d from %d to %d", history.rows[position], number, migratedTotals[number], units)
					}
				}
			}
			history.voidDoubledValues()
			history.checkTotals(true)
		})
	}
}

func TestMigrationListsATotalThatWasStatedForAMergedPerson(t *testing.T) {
	ledger := newEnrolledLedger(t, clusterversion.Third, 2)
	ledger.mustImport("north", 0, 3)
	ledger.mustImport("north", 1, 4)
	testutil.Must(ledger.finishMerge(ledger.makeMerge(0, 1)))
	ledger.mustImport("north", 0, 8)
	ledger.migrateShards()
	if _, mayRepeatCount, _ := ledger.countReviews(); mayRepeatCount != 1 {
		t.Errorf("%d persons are listed, expected 1", mayRepeatCount)
	}
	ledger.expectCommitted(0, 8+4)
	testutil.RequireNoError(t, ledger.correctEntry(1, "hospital:north:", 0))
	ledger.expectCommitted(0, 8)
}

func (ledger *memoryLedger) getShard(number int) *budget.Shard {
	return ledger.machines[sharding.MakeShardID(ledger.findShard(makeTokenDigest(number)))].(*budget.Shard)
}

// makeReceipt returns what the restore of a backup of version 2 or 3 replays for one of north's values.
func makeReceipt(number int, units uint64, isSeparate bool) budget.Declaration {
	return budget.Declaration{Digest: makeToken(number).GetDigest(), Hospital: "north", Units: units, Order: highPolicy.Order, IsSeparate: isSeparate}
}

func TestMigrationKeepsADuplicatesValueThatARestoreReplayed(t *testing.T) {
	ledger := newEnrolledLedger(t, clusterversion.Third-1, 2)
	ledger.mustImport("north", 0, 5)
	ledger.mergeAtSecondVersion(0, 1, 0, 0)
	ledger.enterVersion(clusterversion.Third)
	duplicate := ledger.getShard(1).RestoreDuplicate(makeToken(1).GetDigest(), []budget.Declaration{makeReceipt(1, 4, true)})
	ledger.getShard(0).RaiseMergedSpend(makeToken(0).GetDigest(), []budget.DuplicateSpend{duplicate})
	ledger.migrateShards()
	ledger.expectCommitted(0, 5+4)
	ledger.mustImport("north", 1, 4)
	ledger.expectCommitted(0, 5+4)
}

// A restore of version 3 adds the total that a hospital restated between two merges, or keeps it without its token.
func TestCorrectionRemovesATotalThatARestoreReplayedBetweenTwoMerges(t *testing.T) {
	for _, isSeparate := range []bool{true, false} {
		ledger := newEnrolledLedger(t, clusterversion.Third, 3)
		ledger.mustImport("north", 1, 30)
		testutil.Must(ledger.finishMerge(ledger.makeMerge(0, 1)))
		ledger.getShard(0).RestoreDeclaration(makeReceipt(0, 35, isSeparate))
		testutil.Must(ledger.finishMerge(ledger.makeMerge(0, 2)))
		ledger.migrateShards()
		ledger.expectCommitted(0, 30+35)
		ledger.mustImport("north", 0, 35)
		ledger.expectCommitted(0, 30+35)
		testutil.RequireNoError(t, ledger.correctEntry(1, "hospital:north:", 0))
		ledger.expectCommitted(0, 35)
	}
}
