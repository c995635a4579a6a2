package coordinator

import (
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/catalog"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// newSecondVersionMerges upgrades personCount kept tokens of highPolicy. Each odd one has a duplicate of policy 0.
func newSecondVersionMerges(t *testing.T, personCount int) *memoryLedger {
	ledger := newEnrolledLedger(t, clusterversion.Third-1, personCount)
	for kept := range personCount {
		policy := highPolicy
		if kept%2 == 1 {
			policy = memoryPolicies[0]
		}
		testutil.Must(ledger.enrollToken("north", policy, personCount+kept, 0))
		ledger.mergeAtSecondVersion(kept, personCount+kept, 7, 2)
	}
	ledger.enterVersion(clusterversion.Third)
	return ledger
}

// expectBoundCeilings reserves one unit under every policy but 0, as a transaction above that policy's ceiling does.
func (ledger *memoryLedger) expectBoundCeilings(personCount int) {
	ledger.t.Helper()
	for kept := range personCount {
		ledger.expectCommitted(kept, 7+2)
		index, named := ledger.getIndex(kept), patient.NewSet()
		named.Add(index)
		reserve := &statev1.Reserve{Id: &statev1.HoldID{Sequence: uint64(kept)}, CostUnits: []uint64{0, 1, 1}, PatientSet: patient.EncodeSet(named)}
		result := ledger.callShard(patient.GetShard(index), &statev1.ShardCommand{Operation: &statev1.ShardCommand_Reserve{Reserve: reserve}})
		if isAdmitted := patient.OpenPackedSet(result.AdmittedPatientSet).Contains(index); isAdmitted != (kept%2 == 0) {
			ledger.t.Errorf("admission of token %d is %v, expected only even tokens to be admitted", kept, isAdmitted)
		}
	}
}

func TestMergesOfSecondVersionGetBothCeilings(t *testing.T) {
	// The persons fill several pages of the catalog.
	const personCount = 150
	ledger := newSecondVersionMerges(t, personCount)
	testutil.RequireNoError(t, ledger.BindMergedCeilings(t.Context()))
	ledger.restartShards()
	ledger.expectBoundCeilings(personCount)

	ledger.commands = nil
	if testutil.RequireNoError(t, ledger.BindMergedCeilings(t.Context())); len(ledger.commands) > 0 {
		t.Errorf("a second call proposed %d commands, expected none", len(ledger.commands))
	}
	ledger.machines[sharding.Catalog].(*catalog.Catalog).PrepareRestore()
	if testutil.RequireNoError(t, ledger.BindMergedCeilings(t.Context())); len(ledger.commands) < personCount/2 {
		t.Errorf("the call after a restore proposed %d commands, expected at least %d", len(ledger.commands), personCount/2)
	}
}

func TestBindingOfCeilingsResumesAfterAnyInterruption(t *testing.T) {
	const personCount = 4
	for callCount, isFinished := 0, false; !isFinished; callCount++ {
		ledger := newSecondVersionMerges(t, personCount)
		ledger.interruptCalls(callCount, func() { isFinished = ledger.BindMergedCeilings(t.Context()) == nil })
		testutil.RequireNoError(t, ledger.BindMergedCeilings(t.Context()))
		ledger.expectBoundCeilings(personCount)
	}
}
