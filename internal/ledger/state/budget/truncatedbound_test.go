package budget

import (
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// newShardWithTruncatedBound has version 4's restore with a bound of half the allowance. Patient 0 had a tenth left, and patient 1 nine tenths.
func newShardWithTruncatedBound(t *testing.T, otherPolicies ...*pomonav1.Policy) *testShard {
	shard := newTestShard(t, 0)
	shard.enterFourthVersion()
	shard.importPatients("north", []int{0, 1}, []uint64{testPolicy.CapacityUnits * 9 / 10, testPolicy.CapacityUnits / 10}, "study")
	shard.mustApply(&statev1.ShardCommand{Operation: &statev1.ShardCommand_RestoreShard{RestoreShard: &statev1.RestoreShard{Bound: &statev1.StatedBound{
		Policies: append([]*pomonav1.Policy{testPolicy}, otherPolicies...), UnitsByOrder: make([]uint64, accounting.MaxOrder+1),
		ShareBillionths: accounting.ShareDenominator / 2, RetiredSlotCount: 1,
	}}}})
	return shard
}

// voidSpend corrects a patient's prior spend to zero, and returns the remaining units.
func (shard *testShard) voidSpend(number int) uint64 {
	correction := &statev1.CorrectPriorSpend{Patient: &statev1.ShardPatient{TokenDigest: makeDigests([]int{number})}, EntryId: "spend:study"}
	shard.mustApply(&statev1.ShardCommand{Operation: &statev1.ShardCommand_CorrectPriorSpend{CorrectPriorSpend: correction}})
	return shard.queryBalance("", number).Balance.RemainingUnits
}

func TestCorrectionReturnsNoBoundThatFourthVersionTruncated(t *testing.T) {
	shard := newShardWithTruncatedBound(t)
	shard.raiseVersion(clusterversion.Fifth)
	shard.restart()
	// Patient 0 bears the whole bound beside the tenth that version 4 charged.
	for number, expectedUnits := range []uint64{testPolicy.CapacityUnits * 4 / 10, testPolicy.CapacityUnits / 2} {
		if units := shard.voidSpend(number); units != expectedUnits {
			t.Errorf("patient %d has %d units after the correction, expected %d", number, units, expectedUnits)
		}
	}
}

func TestUpgradeChargesNoOtherPolicysBound(t *testing.T) {
	shard := newShardWithTruncatedBound(t, &pomonav1.Policy{Id: 1, Order: testPolicy.Order, CapacityUnits: 4 * testPolicy.CapacityUnits})
	shard.raiseVersion(clusterversion.Fifth)
	if units, expectedUnits := shard.voidSpend(0), testPolicy.CapacityUnits*4/10; units != expectedUnits {
		t.Errorf("the patient has %d units after the correction, expected %d", units, expectedUnits)
	}
}

func TestUpgradeChargesABoundThatFourthVersionReturned(t *testing.T) {
	shard := newShardWithTruncatedBound(t)
	shard.voidSpend(0)
	shard.raiseVersion(clusterversion.Fifth)
	units := shard.queryBalance("", 0).Balance.RemainingUnits
	testutil.ExpectFailure(t, units > testPolicy.CapacityUnits/2, "the patient has %d units, expected at most half the allowance", units)
}
