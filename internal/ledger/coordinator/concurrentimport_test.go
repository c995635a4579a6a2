package coordinator

import (
	"context"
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

func TestRestatementAtEachStepOfAMergeGivesOneTotal(t *testing.T) {
	// Token 1 has a value of 2 from version 1, and is north's.
	for _, testCase := range []struct {
		row           testImport
		expectedUnits uint64
	}{
		{testImport{hospital: "north", number: 1, units: 2}, 2},
		{testImport{hospital: "north", number: 1, units: 3}, 5},
		{testImport{hospital: "south", number: 1, units: 2}, 4},
		{testImport{hospital: "north", number: 0, units: 2}, 4},
	} {
		for callNumber, hasImported := int32(1), true; hasImported; callNumber++ {
			ledger := newEnrolledLedger(t, clusterversion.Third-1, 1)
			enroll := &statev1.Enroll{Hospital: "north", Policy: highPolicy, TokenDigests: makeTokenDigest(1), PriorSpendUnits: []uint64{2}}
			ledger.callShard(ledger.findShard(enroll.TokenDigests), &statev1.ShardCommand{Operation: &statev1.ShardCommand_Enroll{Enroll: enroll}})
			ledger.migrateShards()
			ledger.enterFifthVersion()
			hasImported = false
			environment := &interleavingEnvironment{memoryLedger: ledger, operation: func() {
				testutil.Must(ledger.importRow(testCase.row))
				hasImported = true
			}}
			environment.remainingCallCount.Store(callNumber)
			for protocol, isFinished := NewProtocol(environment, ledger.layout), false; !isFinished; {
				isFinished = testutil.Must(protocol.MergePatients(t.Context(), ledger.makeMerge(0, 1)))
			}
			if !hasImported {
				testutil.Must(ledger.importRow(testCase.row))
			}
			if units := ledger.readBudget(0).CommittedUnits; units != testCase.expectedUnits {
				t.Errorf("committed_units is %d with %+v before call %d, expected %d", units, testCase.row, callNumber, testCase.expectedUnits)
			}
		}
	}
}
