package coordinator

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// testImport is one row of a token file.
type testImport struct {
	hospital, spendID string
	number            int
	units             uint64
	policy            *pomonav1.Policy
}

func (ledger *memoryLedger) importRow(row testImport) (*pomonav1.EnrollPatientsResponse, error) {
	return ledger.EnrollTokens(ledger.t.Context(), Enrollment{
		RequestID: uint64(len(ledger.commands) + 1), Hospital: row.hospital, SpendID: row.spendID, Policy: cmp.Or(row.policy, highPolicy),
		Tokens: []patient.Token{makeToken(row.number)}, PriorSpendUnits: []uint64{row.units},
	})
}

func (ledger *memoryLedger) mustImport(hospital string, number int, units uint64) (isConflict bool) {
	return len(testutil.Must(ledger.importRow(testImport{hospital: hospital, number: number, units: units})).ConflictPositions) > 0
}

func (ledger *memoryLedger) getPriorSpend(number int) *pomonav1.PersonPriorSpend {
	return testutil.Must(ledger.GetPriorSpend(ledger.t.Context(), &statev1.ShardPatient{TokenDigest: makeTokenDigest(number)}))
}

// correctEntry corrects the entry that the token has under idPrefix.
func (ledger *memoryLedger) correctEntry(number int, idPrefix string, units uint64) error {
	_, err := ledger.CorrectPriorSpend(ledger.t.Context(), &statev1.CorrectPriorSpend{
		Patient: &statev1.ShardPatient{TokenDigest: makeTokenDigest(number)}, EntryId: fmt.Sprint(idPrefix, ledger.getIndex(number)),
		Units: units, RequestId: uint64(len(ledger.commands) + 1),
	})
	return err
}

// countReviews returns the sums of all shards' counts.
func (ledger *memoryLedger) countReviews() (unboundedCount, mayRepeatCount, unmigratedCount uint32) {
	listing := &statev1.ShardQuery_ListPriorSpendReviews{ListPriorSpendReviews: &pomonav1.ListPriorSpendReviewsRequest{}}
	for shard := range uint32(memoryShardCount) {
		page := ledger.callShard(shard, &statev1.ShardQuery{Operation: listing}).PriorSpendReviews
		unboundedCount, mayRepeatCount = unboundedCount+page.UnboundedCount, mayRepeatCount+page.MayRepeatCount
		unmigratedCount += page.UnmigratedCount
	}
	return unboundedCount, mayRepeatCount, unmigratedCount
}

// replayEarlierCommand applies a delayed copy of a shard command, which the shard may reject.
func (ledger *memoryLedger) replayEarlierCommand(random *rand.Rand) {
	if call := ledger.commands[random.IntN(len(ledger.commands))]; call.GroupID != sharding.Catalog {
		call.Result = &statev1.ShardResult{}
		_ = ledger.executeCall(call)
	}
}

// importHistory is a set of imports and merges, whose result must not depend on their order.
type importHistory struct {
	rows []testImport
	// keptNumbers has the kept token of each token's person.
	keptNumbers [modelTokenCount]int
}

func drawImportHistory(random *rand.Rand) (history importHistory) {
	for number := range history.keptNumbers {
		// Tokens 0 and 1 are the kept ones of two persons.
		if history.keptNumbers[number] = number; number > 1 {
			history.keptNumbers[number] = random.IntN(2)
		}
	}
	for range 4 + random.IntN(12) {
		row := testImport{
			hospital: modelHospitals[random.IntN(len(modelHospitals))], spendID: []string{"", "", "first", "second"}[random.IntN(4)],
			number: random.IntN(modelTokenCount), units: unitsPerPercent * (1 + random.Uint64N(4)) * (1 + 9*random.Uint64N(2)), policy: highPolicy,
		}
		if random.IntN(12) == 0 {
			row.policy = memoryPolicies[1]
		}
		history.rows = append(history.rows, row)
	}
	return history
}

// sumStatedUnits returns the total of the rows that match. If isUnbounded is set, it is a lower bound.
func sumStatedUnits(rows []testImport, matches func(testImport) bool) (totalUnits uint64, isUnbounded bool) {
	highest, highestBounded := map[string]uint64{}, map[string]uint64{}
	for _, row := range rows {
		if id := cmp.Or(row.spendID, fmt.Sprint(row.hospital, row.number)); matches(row) {
			if highest[id] = max(highest[id], row.units); row.policy == highPolicy {
				highestBounded[id] = max(highestBounded[id], row.units)
			}
		}
	}
	for id, units := range highest {
		totalUnits, isUnbounded = totalUnits+units, isUnbounded || highestBounded[id] < units
	}
	return totalUnits, isUnbounded
}

// runInRandomOrder starts the operations in any order, and interrupts and repeats them until each has succeeded. A merge
// may go through another duplicate. After every step, no token has more allowance than its acknowledged imports leave.
func (history importHistory) runInRandomOrder(ledger *memoryLedger, random *rand.Rand) {
	var acknowledged []testImport
	var operations []func() error
	for _, row := range history.rows {
		operations = append(operations, func() error {
			_, err := ledger.importRow(row)
			if err == nil {
				acknowledged = append(acknowledged, row)
			}
			return err
		})
	}
	for number, keptNumber := range history.keptNumbers {
		if number == keptNumber {
			continue
		}
		if other := random.IntN(number); history.keptNumbers[other] == keptNumber {
			keptNumber = other
		}
		operations = append(operations, func() error {
			person, err := ledger.getPerson(ledger.t.Context(), makeTokenDigest(keptNumber))
			if merge := ledger.makeMerge(keptNumber, number); err == nil {
				merge.KeptDigest = person.TokenDigests[0]
				_, err = ledger.finishMerge(merge)
			}
			return err
		})
	}
	for pending := slices.Concat(operations, operations); len(pending) > 0; {
		position := random.IntN(len(pending))
		var err error
		if ledger.interruptCalls(random.IntN(40)-20, func() { err = pending[position]() }); err == nil {
			pending = slices.Delete(pending, position, position+1)
		} else if !apierror.IsRetryable(err) {
			ledger.t.Fatal(err)
		}
		if ledger.replayEarlierCommand(random); random.IntN(8) == 0 {
			ledger.restartShards()
		}
		number := random.IntN(modelTokenCount)
		kept := ledger.getPriorSpend(number).PatientIndex
		statedUnits, _ := sumStatedUnits(acknowledged, func(row testImport) bool { return ledger.getPriorSpend(row.number).PatientIndex == kept })
		if budget := ledger.readBudget(number); budget.RemainingUnits > highPolicy.CapacityUnits-min(highPolicy.CapacityUnits, statedUnits) {
			ledger.t.Fatalf("token %d has %v, expected a spend of at least %d", number, budget, statedUnits)
		}
	}
}

func TestImportsAndMergesGiveTheStatedSpendInAnyOrder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		history := drawImportHistory(random)
		for order := range 4 {
			t.Run(fmt.Sprintf("seed %d order %d", seed, order), func(t *testing.T) {
				ledger := newEnrolledLedger(t, clusterversion.Current, modelTokenCount)
				history.runInRandomOrder(ledger, random)
				for number, keptNumber := range history.keptNumbers {
					units, isUnbounded := sumStatedUnits(history.rows, func(row testImport) bool { return history.keptNumbers[row.number] == keptNumber })
					expectedUnits := min(units, highPolicy.CapacityUnits)
					if isUnbounded {
						expectedUnits = highPolicy.CapacityUnits
					}
					if budget := ledger.readBudget(number); budget.CommittedUnits != expectedUnits || budget.PriorSpendUnbounded != isUnbounded ||
						budget.ExcessPriorSpendUnits != units-min(units, highPolicy.CapacityUnits) || ledger.getPriorSpend(number).TotalUnits != units {
						t.Errorf("token %d has %v, expected a spend of %d (unbounded: %t)", number, budget, units, isUnbounded)
					}
				}
			})
		}
	}
}

func TestSeparateValuesAfterAMergeAreAdded(t *testing.T) {
	ledger := newEnrolledLedger(t, clusterversion.Current, 2)
	testutil.Must(ledger.finishMerge(ledger.makeMerge(0, 1)))
	for _, isExpectedConflict := range []bool{true, false} {
		for number, units := range []uint64{6, 5} {
			if isConflict := ledger.mustImport("north", number, units); isConflict != isExpectedConflict {
				t.Errorf("token %d: isConflict is %t, expected it only for the first import", number, isConflict)
			}
		}
		ledger.expectCommitted(0, 11)
	}
}

func TestValueRestatedForTheKeptTokenIsListedAndCorrected(t *testing.T) {
	ledger := newEnrolledLedger(t, clusterversion.Current, 3)
	ledger.mustImport("north", 1, 4)
	testutil.Must(ledger.finishMerge(ledger.makeMerge(0, 1)))
	isConflict := ledger.mustImport("north", 0, 4)
	if _, mayRepeatCount, _ := ledger.countReviews(); !isConflict || mayRepeatCount != 1 {
		t.Errorf("isConflict is %t and %d persons are listed, expected true and 1", isConflict, mayRepeatCount)
	}
	ledger.expectCommitted(0, 8)
	testutil.RequireNoError(t, ledger.correctEntry(1, "hospital:north:", 0))
	// No repetition of the import or the merge, and no further merge, undoes the correction.
	for _, repeat := range []func(){
		func() { ledger.mustImport("north", 1, 4) },
		func() { testutil.Must(ledger.finishMerge(ledger.makeMerge(0, 1))) },
		func() { testutil.Must(ledger.finishMerge(ledger.makeMerge(2, 0))) },
		func() { ledger.mustImport("north", 1, 4) },
	} {
		repeat()
		ledger.restartShards()
		ledger.expectCommitted(0, 4)
	}
	if _, mayRepeatCount, _ := ledger.countReviews(); mayRepeatCount != 0 {
		t.Errorf("%d persons are listed after the correction, expected none", mayRepeatCount)
	}
	ledger.mustImport("north", 1, 3)
	ledger.expectCommitted(0, 7)
}

func TestRetryOfACorrectionHasNoEffectAfterMerges(t *testing.T) {
	// A correction to a higher value leaves an entry that would fit the column.
	for _, units := range []uint64{10, 40} {
		for kept := 2; kept < 6; kept++ {
			ledger := newEnrolledLedger(t, clusterversion.Current, 6)
			ledger.mustImport("north", 0, 30)
			correction := &statev1.CorrectPriorSpend{
				Patient: &statev1.ShardPatient{TokenDigest: makeTokenDigest(0)}, EntryId: ledger.getPriorSpend(0).Entries[0].Id, Units: units, RequestId: 7,
			}
			testutil.Must(ledger.CorrectPriorSpend(t.Context(), correction))
			ledger.mustImport("north", 0, 90)
			for _, merge := range []Merge{ledger.makeMerge(1, 0), ledger.makeMerge(kept, 1)} {
				testutil.Must(ledger.finishMerge(merge))
				ledger.restartShards()
				testutil.Must(ledger.CorrectPriorSpend(t.Context(), correction))
				ledger.expectCommitted(0, 90)
			}
		}
	}
}

func TestCorrectionWaitsForAPendingMerge(t *testing.T) {
	ledger := newEnrolledLedger(t, clusterversion.Current, 2)
	ledger.mustImport("north", 0, 4)
	merge := ledger.makeMerge(0, 1)
	merge.IsCanceled = func() bool { return true }
	testutil.Must(ledger.MergePatients(t.Context(), merge))
	if err := ledger.correctEntry(0, "hospital:north:", 1); apierror.GetReason(err) != apierror.Conflict || !ledger.getPriorSpend(1).MergePending {
		t.Errorf("error is %v, expected a conflict and merge_pending", err)
	}
}
