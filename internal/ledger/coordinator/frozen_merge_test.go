package coordinator

import (
	"math"
	"slices"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// These tests cover a cluster that has not reached version 4.

// mergeAtSecondVersion proposes the commands of that version's coordinator, which computed spendUnits and overlapUnits.
func (ledger *memoryLedger) mergeAtSecondVersion(kept, duplicate int, spendUnits, overlapUnits uint64) {
	state := &statev1.MergeState{TokenCount: 2, Finished: true, SpendUnits: spendUnits, OverlapUnits: overlapUnits}
	updates := budget.ListMergeSuspensions(ledger.recordMerge(kept, duplicate))
	for _, update := range append(updates, &statev1.UpdateMerge{TokenDigest: makeTokenDigest(kept), State: state}) {
		testutil.RequireNoError(ledger.t, ledger.proposeMergeUpdate(ledger.t.Context(), update))
	}
}

func TestRepeatedMergeRepairsAnOverlapOfSecondVersion(t *testing.T) {
	ledger := newEnrolledLedger(t, clusterversion.Third-1, 4)
	ledger.chargeTokens(10, false, 0)
	ledger.chargeTokens(10, false, 1)
	ledger.chargeTokens(10, true, 2, 3)
	// Both searches timed out, and the second assumed unsampled releases.
	ledger.mergeAtSecondVersion(0, 1, 10, math.MaxUint64)
	ledger.mergeAtSecondVersion(2, 3, 10, 20)
	ledger.enterVersion(clusterversion.Third)
	testutil.Must(ledger.finishMerge(ledger.makeMerge(0, 1)))
	ledger.expectCommitted(0, 20)
	testutil.Must(ledger.finishMerge(ledger.makeMerge(2, 3)))
	ledger.expectCommitted(2, highPolicy.CapacityUnits)
}

func TestDeclarationConvertsAMergeOfSecondVersion(t *testing.T) {
	ledger := newEnrolledLedger(t, clusterversion.Third-1, 4)
	ledger.chargeTokens(10, false, 1)
	testutil.Must(ledger.enrollToken("south", highPolicy, 1, 4))
	ledger.mergeAtSecondVersion(0, 1, 10+4, 0)
	testutil.Must(ledger.enrollToken("south", memoryPolicies[0], 3, 1))
	ledger.mergeAtSecondVersion(2, 3, math.MaxUint64, 0)
	ledger.enterVersion(clusterversion.Third)

	testutil.Must(ledger.enrollToken("south", highPolicy, 0, 4))
	ledger.expectCommitted(0, 10+4)
	testutil.Must(ledger.enrollToken("south", highPolicy, 3, 4))
	ledger.expectCommitted(2, 4)
}

func TestRepeatedValuesOfMergedTokensAreNoConflict(t *testing.T) {
	ledger := newEnrolledLedger(t, clusterversion.Third, 2)
	testutil.Must(ledger.enrollToken("north", highPolicy, 0, 3))
	testutil.Must(ledger.enrollToken("north", highPolicy, 1, 4))
	testutil.Must(ledger.finishMerge(ledger.makeMerge(0, 1)))
	for _, step := range []struct {
		number               int
		units, expectedUnits uint64
		isConflict           bool
	}{
		{0, 3, 7, false}, {1, 4, 7, false}, {0, 4, 7, true}, {0, 4, 7, true}, {0, 7, 7, true}, {0, 7, 7, false},
		{1, 5, 7, true}, {1, 8, 8, true}, {1, 8, 8, true}, {0, 8, 8, true}, {0, 8, 8, false},
	} {
		response := testutil.Must(ledger.enrollToken("north", highPolicy, step.number, step.units))
		if ledger.expectCommitted(0, step.expectedUnits); (len(response.ConflictPositions) > 0) != step.isConflict {
			t.Errorf("step %+v: response is %v", step, response)
		}
	}
}

func TestNewValueOfAMergedTokenIsAConflict(t *testing.T) {
	for earlierNumber := range 2 {
		ledger, tokens := newEnrolledLedger(t, clusterversion.Third, 2), []patient.Token{makeToken(0), makeToken(1)}
		testutil.Must(ledger.enrollToken("north", highPolicy, earlierNumber, 1))
		testutil.Must(ledger.finishMerge(ledger.makeMerge(0, 1)))
		newPosition := uint32(1 - earlierNumber)
		// The second call is a retry of the first, and the third a repeated import.
		for _, step := range []struct {
			requestID        uint64
			expectedPosition uint32
		}{{1 << 20, newPosition}, {1 << 20, newPosition}, {1 << 21, 1}} {
			response := ledger.importFile(step.requestID, tokens, []uint64{1, 1})
			// The duplicate's row is also a conflict if the kept token's new value is applied before it.
			if slices.Index(response.ConflictPositions, step.expectedPosition) != 0 || response.RaisedPriorSpendCount != 0 {
				t.Errorf("step %+v: response is %v", step, response)
			}
			ledger.restartShards()
		}
	}
}

func TestValuesForBothMergedTokensConflictUntilReplacedByTheirSum(t *testing.T) {
	ledger, tokens := newEnrolledLedger(t, clusterversion.Third, 2), []patient.Token{makeToken(0), makeToken(1)}
	testutil.Must(ledger.finishMerge(ledger.makeMerge(0, 1)))
	for index, step := range []struct {
		units      []uint64
		isConflict bool
	}{{[]uint64{5, 5}, true}, {[]uint64{5, 5}, true}, {[]uint64{10, 0}, true}, {[]uint64{10, 0}, false}} {
		response := ledger.importFile(uint64(index+1)<<20, tokens, step.units)
		if (len(response.ConflictPositions) > 0) != step.isConflict {
			t.Errorf("step %d, %+v: response is %v", index, step, response)
		}
	}
	// A hospital that has only the duplicate may state its total for that token.
	testutil.Must(ledger.enrollToken("south", highPolicy, 1, 2))
	if response := testutil.Must(ledger.enrollToken("south", highPolicy, 1, 2)); len(response.ConflictPositions) > 0 {
		t.Errorf("response is %v, expected no conflict", response)
	}
	ledger.expectCommitted(0, 12)
}

func TestHiddenValueOfThreeTokensStaysAConflict(t *testing.T) {
	tokens := []patient.Token{makeToken(0), makeToken(1), makeToken(2)}
	// Token 1 has 2 units and is merged into token 0. The file has units, and is imported twice after secondMerge.
	for name, testCase := range map[string]struct {
		units                   []uint64
		secondMerge             [2]int
		isImportedBetweenMerges bool
		isConflict              bool
	}{
		"equal values of two duplicates": {[]uint64{0, 2, 2}, [2]int{0, 2}, false, true},
		"another duplicate":              {[]uint64{2, 2, 0}, [2]int{0, 2}, true, true},
		"another kept token":             {[]uint64{2, 2, 0}, [2]int{2, 0}, true, true},
		"total and a later duplicate":    {[]uint64{7, 0, 3}, [2]int{0, 2}, true, false},
	} {
		ledger := newEnrolledLedger(t, clusterversion.Third, len(tokens))
		importFile := func() (isConflict bool) {
			requestID := uint64(len(ledger.commands)) << 20
			return len(ledger.importFile(requestID, tokens, testCase.units).ConflictPositions) > 0
		}
		testutil.Must(ledger.enrollToken("north", highPolicy, 1, 2))
		if testutil.Must(ledger.finishMerge(ledger.makeMerge(0, 1))); testCase.isImportedBetweenMerges {
			importFile()
		}
		testutil.Must(ledger.finishMerge(ledger.makeMerge(testCase.secondMerge[0], testCase.secondMerge[1])))
		if importFile(); importFile() != testCase.isConflict {
			t.Errorf("%s: the repeated import's conflict is %v, expected %v", name, !testCase.isConflict, testCase.isConflict)
		}
	}
}
