package coordinator

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// interleavingEnvironment runs operation once, before the RunCalls that makes remainingCallCount zero.
type interleavingEnvironment struct {
	*memoryLedger
	remainingCallCount atomic.Int32
	operation          func()
}

func (environment *interleavingEnvironment) RunCalls(ctx context.Context, calls []router.Call) {
	if environment.remainingCallCount.Add(-1) == 0 {
		environment.operation()
	}
	environment.memoryLedger.RunCalls(ctx, calls)
}

// importAtEachMergeStep merges token 1 into token 0 of a new ledger, and imports row before one of the merge's calls, or after the
// last. It returns the person's committed units for each of those orders.
func importAtEachMergeStep(newLedger func() *memoryLedger, row testImport) (totals []uint64) {
	for callNumber, hasImported := int32(1), true; hasImported; callNumber++ {
		ledger := newLedger()
		ledger.migrateShards()
		ledger.enterFifthVersion()
		hasImported = false
		environment := &interleavingEnvironment{memoryLedger: ledger, operation: func() {
			testutil.Must(ledger.importRow(row))
			hasImported = true
		}}
		environment.remainingCallCount.Store(callNumber)
		for protocol, isFinished := NewProtocol(environment, ledger.layout), false; !isFinished; {
			isFinished = testutil.Must(protocol.MergePatients(ledger.t.Context(), ledger.makeMerge(0, 1)))
		}
		if !hasImported {
			testutil.Must(ledger.importRow(row))
		}
		totals = append(totals, ledger.readBudget(0).CommittedUnits)
	}
	return totals
}

func TestRestatementAtEachStepOfAMergeGivesOneTotal(t *testing.T) {
	// Token 1 is north's, and has a value of 2 from version 1.
	newLedger := func() *memoryLedger {
		ledger := newEnrolledLedger(t, clusterversion.Third-1, 1)
		enroll := &statev1.Enroll{Hospital: "north", Policy: highPolicy, TokenDigests: makeTokenDigest(1), PriorSpendUnits: []uint64{2}}
		ledger.callShard(ledger.findShard(enroll.TokenDigests), &statev1.ShardCommand{Operation: &statev1.ShardCommand_Enroll{Enroll: enroll}})
		return ledger
	}
	for row, expectedUnits := range map[testImport]uint64{
		{hospital: "north", number: 1, units: 2}: 2,
		{hospital: "north", number: 1, units: 3}: 5,
		{hospital: "south", number: 1, units: 2}: 4,
		{hospital: "north", number: 0, units: 2}: 4,
	} {
		if totals := importAtEachMergeStep(newLedger, row); slices.Min(totals) != expectedUnits || slices.Max(totals) != expectedUnits {
			t.Errorf("the totals are %v with %+v, expected %d for each order", totals, row, expectedUnits)
		}
	}
}

// This test shows an open bug, and is expected to fail: the kept token learns of a duplicate's corrections only at the merge's end.
func TestImportDuringAMergeUndoesNoCorrection(t *testing.T) {
	row := testImport{hospital: "north", number: 1, units: 5}
	totals := importAtEachMergeStep(func() *memoryLedger {
		ledger := newEnrolledLedger(t, clusterversion.Fourth, 2)
		ledger.migrateShards()
		testutil.Must(ledger.importRow(row))
		testutil.RequireNoError(t, ledger.correctEntry(1, "hospital:north:", 2))
		return ledger
	}, row)
	if slices.Min(totals) != 2 || totals[0] != 2 || totals[len(totals)-1] != 2 {
		t.Fatalf("the totals are %v, expected none below 2, and 2 for an import before or after the merge", totals)
	}
	testutil.ExpectFailure(t, slices.Max(totals) == row.units, "the totals are %v, expected 2 for each order", totals)
}
