package coordinator

import (
	"slices"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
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
			ledger.expectUnrestated(true, 0, 1)

			// The kept token's row lacks the duplicate's value.
			testutil.Must(ledger.enrollToken("south", highPolicy, 0, 0))
			ledger.expectUnrestated(true, 0, 1)
			testutil.RequireNoError(t, ledger.ConfirmPriorSpend(t.Context(), &statev1.ConfirmPriorSpend{All: true}))
			if runMove(); !ledger.moveDuplicates() {
				t.Error("the migration is unfinished, expected no duplicate to move")
			}
			ledger.expectUnrestated(false, 0, 1)
		}
	}
}

func TestRestatementOfADuplicateFreesItsKeptToken(t *testing.T) {
	ledger := newEnrolledLedger(t, clusterversion.Fourth, 1)
	testutil.Must(ledger.enrollToken("south", highPolicy, 1, 0))
	ledger.enterFifthVersion()
	testutil.Must(ledger.finishMerge(ledger.makeMerge(0, 1)))
	testutil.Must(ledger.enrollToken("north", highPolicy, 0, 0))
	testutil.Must(ledger.enrollToken("south", highPolicy, 1, 5))
	hospitals := ledger.getPriorSpend(0).UnrestatedHospitals
	testutil.ExpectFailure(t, len(hospitals) > 0, "the person awaits %v, expected nobody", hospitals)
}
