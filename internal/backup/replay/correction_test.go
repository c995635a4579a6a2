package replay_test

import (
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/backup/replay"
)

// The lost ledger may have made the correction, and then have charged up to the bound.
func TestCorrectionAfterARestoreReturnsNoneOfTheBound(t *testing.T) {
	const priorUnits, boundUnits = capacityUnits * 9 / 10, capacityUnits * 3 / 4
	enroll := &statev1.Enroll{Policy: policy, TokenDigests: makeDigest(0, 0), PriorSpendUnits: []uint64{priorUnits}, SpendId: "study"}
	lost := newLedger(t)
	lost.applyToShard(0, enroll)
	for correctedUnits, expectedUsedUnits := range map[uint64]uint64{
		0: boundUnits + shareUnits, capacityUnits / 10: capacityUnits/10 + boundUnits + shareUnits, capacityUnits / 2: capacityUnits,
	} {
		restored, _ := lost.restoreWithBound(lost.getCut(), replay.Bound{AllowanceShare: 0.75})
		restored.applyToShard(0, enroll)
		if balance := restored.getBalance(0, 0); balance.RemainingUnits != 0 || balance.Statement.PriorSpendUnits+balance.ExcessPriorSpendUnits != priorUnits {
			t.Errorf("the restored balance is %v, expected no remainder and a prior spend of %d", balance, priorUnits)
		}
		restored.applyToShard(0, &statev1.CorrectPriorSpend{
			Patient: &statev1.ShardPatient{TokenDigest: enroll.TokenDigests}, EntryId: "spend:study", Units: correctedUnits,
		})
		if units := restored.getUsedUnits(0, 0); units != expectedUsedUnits {
			t.Errorf("the patient has used %d units after a correction to %d, expected %d", units, correctedUnits, expectedUsedUnits)
		}
	}
}

func TestRestoreWithoutAGapDisplacesNoSingleValue(t *testing.T) {
	lost := newLedger(t)
	lost.applyToShard(0, &statev1.Enroll{Policy: policy, TokenDigests: makeDigest(0, 0), PriorSpendUnits: []uint64{capacityUnits}})
	restored, _ := lost.restore(lost.getCut())
	if balance := restored.getBalance(0, 0); balance.ExcessPriorSpendUnits != 0 {
		t.Errorf("the restored balance is %v, expected no excess", balance)
	}
}
