package coordinator

import (
	"fmt"
	"slices"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// The fixture's enrollments have no access record, like those of version 1.
func (ledger *memoryLedger) enterFifthVersion() {
	ledger.enterVersion(clusterversion.Fifth)
	for shard := range uint32(memoryShardCount) {
		ledger.machines[sharding.MakeShardID(shard)].(versioned.Upgrader).EnterVersion(clusterversion.Fourth, clusterversion.Fifth)
	}
}

func (ledger *memoryLedger) moveDuplicates() (isFinished bool) {
	isFinished = true
	for shard := range uint32(memoryShardCount) {
		isShardFinished, _ := ledger.MoveUnrestatedDuplicates(ledger.t.Context(), shard)
		isFinished = isFinished && isShardFinished
	}
	return isFinished
}

func (ledger *memoryLedger) expectUnrestated(isExpected bool, numbers ...int) {
	ledger.t.Helper()
	ledger.restartShards()
	for _, number := range numbers {
		if budget := ledger.readBudget(number); budget.PriorSpendUnrestated != isExpected || (budget.RemainingUnits == 0) != isExpected ||
			budget.CommittedUnits+budget.ReservedUnits+budget.RemainingUnits != highPolicy.CapacityUnits {
			ledger.t.Errorf("token %d has the budget {%v}, expected prior_spend_unrestated to be %t", number, budget, isExpected)
		}
	}
	if admitted := ledger.chargeTokens(1, false, numbers...); slices.Contains(admitted, numbers[0]) == isExpected {
		ledger.t.Errorf("the admitted tokens are %v, expected the admission of %d to be %t", admitted, numbers[0], !isExpected)
	}
}

func TestKeptTokenAwaitsItsDuplicatesRestatement(t *testing.T) {
	for _, mergesFirst := range []bool{true, false} {
		for callCount := range 24 {
			ledger := newEnrolledLedger(t, clusterversion.Fourth, 1)
			testutil.Must(ledger.enrollToken("south", highPolicy, 1, 0))
			if ledger.moveDuplicates() {
				t.Fatal("the migration has finished at version 4, expected it to wait")
			}
			if mergesFirst {
				testutil.Must(ledger.finishMerge(ledger.makeMerge(0, 1)))
			}
			ledger.enterFifthVersion()
			testutil.Must(ledger.enrollToken("north", highPolicy, 0, 0))
			runMove := func() { _, _ = ledger.finishMerge(ledger.makeMerge(0, 1)) }
			if mergesFirst {
				runMove = func() { ledger.moveDuplicates() }
			}
			ledger.interruptCalls(callCount, runMove)
			runMove()
			ledger.finishMoves()
			ledger.expectUnrestated(true, 0, 1)

			// The kept token's row lacks the duplicate's value.
			testutil.Must(ledger.enrollToken("south", highPolicy, 0, 0))
			ledger.expectUnrestated(true, 0, 1)
			// The confirmation for the kept token's hospital says nothing of the duplicate's.
			testutil.RequireNoError(t, ledger.ConfirmPriorSpend(t.Context(), &statev1.ConfirmPriorSpend{Hospital: "north"}))
			ledger.finishMoves()
			ledger.expectUnrestated(true, 0, 1)
			testutil.RequireNoError(t, ledger.ConfirmPriorSpend(t.Context(), &statev1.ConfirmPriorSpend{All: true}))
			if runMove(); !ledger.moveDuplicates() {
				t.Error("the migration is unfinished, expected no duplicate to move")
			}
			ledger.expectUnrestated(false, 0, 1)
		}
	}
}

// newLedgerWithDuplicates has north's token 0, and south's tokens 1 and 2 as its duplicates. Only north has restated.
func newLedgerWithDuplicates(t *testing.T, mergesFirst bool) *memoryLedger {
	ledger := newEnrolledLedger(t, clusterversion.Fourth, 1)
	testutil.Must(ledger.enrollToken("south", highPolicy, 1, 0))
	testutil.Must(ledger.enrollToken("south", highPolicy, 2, 0))
	if !mergesFirst {
		ledger.enterFifthVersion()
	}
	testutil.Must(ledger.finishMerge(ledger.makeMerge(1, 2)))
	testutil.Must(ledger.finishMerge(ledger.makeMerge(0, 1)))
	if mergesFirst {
		ledger.enterFifthVersion()
	}
	testutil.Must(ledger.enrollToken("north", highPolicy, 0, 0))
	return ledger
}

func (ledger *memoryLedger) finishMoves() {
	ledger.t.Helper()
	// A shard waits for the moves of those that follow it.
	if ledger.moveDuplicates(); !ledger.moveDuplicates() {
		ledger.t.Fatal("the migration is unfinished after two passes")
	}
}

func TestKeptTokenIsDeniedFromTheEntryIntoTheVersion(t *testing.T) {
	for callCount := range 40 {
		ledger := newLedgerWithDuplicates(t, true)
		ledger.expectUnrestated(true, 0)
		ledger.interruptCalls(callCount, func() {
			ledger.moveDuplicates()
			ledger.moveDuplicates()
		})
		ledger.expectUnrestated(true, 0)
	}
}

func TestRestatementOfADuplicateFreesItsKeptToken(t *testing.T) {
	for _, mergesFirst := range []bool{true, false} {
		for callCount := range 12 {
			ledger := newLedgerWithDuplicates(t, mergesFirst)
			if callCount%2 == 0 {
				ledger.finishMoves()
			}
			testutil.Must(ledger.enrollToken("south", highPolicy, 1, 0))
			testutil.Must(ledger.enrollToken("east", highPolicy, 2, 0))
			ledger.expectUnrestated(true, 0)

			ledger.interruptCalls(callCount/2, func() { _, _ = ledger.enrollToken("south", highPolicy, 2, 5) })
			ledger.finishMoves()
			if budget := ledger.readBudget(0); !budget.PriorSpendUnrestated && budget.CommittedUnits != 5 {
				t.Fatalf("the person is admitted with {%v} after %d calls, expected committed_units 5", budget, callCount/2)
			}
			testutil.Must(ledger.enrollToken("south", highPolicy, 2, 5))
			// A repeated merge must not deny the person again.
			testutil.Must(ledger.finishMerge(ledger.makeMerge(0, 1)))
			ledger.expectCommitted(0, 5)
			ledger.expectUnrestated(false, 0)
		}
	}
}

func TestWaitThatARestatementHasOvertakenDeniesNobody(t *testing.T) {
	ledger := newLedgerWithDuplicates(t, false)
	stale := testutil.Must(ledger.readToken(t.Context(), ledger.findShard(makeTokenDigest(1)), &statev1.GetBalance{TokenDigest: makeTokenDigest(1)}))
	testutil.Must(ledger.enrollToken("south", highPolicy, 1, 0))
	testutil.Must(ledger.enrollToken("south", highPolicy, 2, 0))
	testutil.RequireNoError(t, ledger.awaitDuplicate(t.Context(), makeTokenDigest(1), stale.balance))
	ledger.expectUnrestated(false, 0)
}

func TestPatientOfAnEarlierReleasesRestoreAwaitsNoRestatement(t *testing.T) {
	// Such a restore enrolls its patients like the operator at version 1: without a hospital or an access record.
	ledger := newMemoryLedger(t, clusterversion.Fourth)
	for _, policy := range memoryPolicies {
		created := &pomonav1.Policy{Name: fmt.Sprint("policy-", policy.Id)}
		if policy == highPolicy {
			created.InitialMaxAllowanceShare = 0.1
		}
		command := &statev1.CatalogCommand{Operation: &statev1.CatalogCommand_CreatePolicy{CreatePolicy: &statev1.CreatePolicy{Policy: created}}}
		testutil.RequireNoError(t, ledger.executeCall(router.Call{GroupID: sharding.Catalog, Request: command, Result: &statev1.CatalogResult{}}))
	}
	testutil.Must(ledger.enrollToken("", highPolicy, 0, 0))
	testutil.Must(ledger.enrollToken("", memoryPolicies[0], 1, 0))
	ledger.enterFifthVersion()
	ledger.finishMoves()
	ledger.expectUnrestated(false, 0)
	if !ledger.readBudget(1).PriorSpendUnrestated {
		t.Error("the patient under a policy of version 1 is admitted, expected a denial")
	}
}
