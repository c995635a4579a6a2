package coordinator

import (
	"slices"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const erasedUnits = 100

// newLedgerWithErasedHolds has a commit of tokens 0 to 7 but 3, for which no shard has a hold. It returns each shard's settlement.
func newLedgerWithErasedHolds(t *testing.T) (*memoryLedger, map[uint32]*statev1.Settle) {
	ledger, admitted, costUnits := newEnrolledLedger(t, clusterversion.Current, 9), patient.NewSet(), slices.Repeat([]uint64{erasedUnits}, len(memoryPolicies))
	// These merges and this spend follow the erasure.
	testutil.Must(ledger.finishMerge(ledger.makeMerge(0, 1)))
	testutil.Must(ledger.finishMerge(ledger.makeMerge(8, 2)))
	ledger.mustImport("north", 4, highPolicy.CapacityUnits-30)
	settlements := map[uint32]*statev1.Settle{}
	for number := range 8 {
		index := ledger.getIndex(number)
		admitted.Add(index)
		if settlements[patient.GetShard(index)] == nil {
			settlements[patient.GetShard(index)] = &statev1.Settle{Decisions: []*statev1.ShardDecision{{CostUnits: costUnits}}}
		}
		if number == 3 {
			settlements[patient.GetShard(index)].Decisions[0].UnchargedPatientSet = patient.EncodeSet(patient.NewSet(index))
		}
	}
	ledger.accessLogs[0] = []*pomonav1.AccessRecord{{
		PatientSet: patient.EncodeSet(admitted), Transaction: &pomonav1.Outcome{State: pomonav1.OutcomeState_OUTCOME_STATE_COMMITTED, CostUnits: costUnits},
	}}
	return ledger, settlements
}

func (ledger *memoryLedger) proposeSettlement(shard uint32, settle *statev1.Settle) error {
	command := &statev1.ShardCommand{Operation: &statev1.ShardCommand_Settle{Settle: settle}}
	return ledger.executeCall(router.Call{GroupID: sharding.MakeShardID(shard), Request: command, Result: &statev1.ShardResult{}})
}

func TestErasedHoldIsChargedOnceFromItsAccessRecord(t *testing.T) {
	for callCount := range 8 {
		ledger, settlements := newLedgerWithErasedHolds(t)
		for shard, settle := range settlements {
			testutil.RequireErrorText(t, ledger.proposeSettlement(shard, settle), "has no hold to charge")
			ledger.interruptCalls(callCount, func() { _, _ = ledger.ChargeErasedHolds(t.Context(), shard, settle) })
			testutil.RequireNoError(t, ledger.proposeSettlement(shard, testutil.Must(ledger.ChargeErasedHolds(t.Context(), shard, settle))))
			if repaired := testutil.Must(ledger.ChargeErasedHolds(t.Context(), shard, settle)); repaired != nil {
				t.Errorf("an applied settlement is repaired as {%v}, expected nil", repaired)
			}
		}
		for number, expectedUnits := range map[int]uint64{0: 2 * erasedUnits, 8: erasedUnits, 3: 0, 4: highPolicy.CapacityUnits, 5: erasedUnits} {
			ledger.expectCommitted(number, expectedUnits)
		}
		if excessUnits := ledger.readBudget(4).ExcessPriorSpendUnits; excessUnits != erasedUnits-30 {
			t.Errorf("the excess of the overspent patient is %d, expected %d", excessUnits, erasedUnits-30)
		}
	}
}

func TestErasedHoldWithoutItsAccessRecordIsNotSkipped(t *testing.T) {
	ledger, settlements := newLedgerWithErasedHolds(t)
	// The pages of sequences 0 and 1 then start with the same record, as if it were that of a later transaction.
	ledger.accessLogs[0] = append(ledger.accessLogs[0], ledger.accessLogs[0][0])
	for shard, settle := range settlements {
		_, err := ledger.ChargeErasedHolds(t.Context(), shard, settle)
		testutil.RequireErrorText(t, err, "no access record of that commit")
	}
}
