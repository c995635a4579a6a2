package budget

import (
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func (shard *testShard) replayDeclarations(declarations []Declaration) {
	versioned.WriteVersion(shard.store, clusterversion.Third)
	for _, declared := range declarations {
		shard.ReplayDeclaration(declared)
	}
}

func TestLostPatientsKeepTheirSlotsAndPolicies(t *testing.T) {
	shard := newTestShard(t, 0)
	first, second := &pomonav1.Policy{Name: "first", CapacityUnits: 100}, &pomonav1.Policy{Id: 2, Name: "second", CapacityUnits: 50}
	versioned.WriteVersion(shard.store, clusterversion.Third)
	shard.mustApply(makeEnroll("north", first, []int{0}, nil))
	testutil.RequireNoError(t, shard.CoverGap(Gap{
		FirstPolicy: first, UnitsByPolicy: []uint64{10, 0, 20}, EndSlot: 5, Record: &statev1.GapRecord{UnitsByPolicy: []uint64{40, 40}},
		Charges: []AttributedCharge{{patient.PackSet(patient.NewSet(1, 3, 9)), []uint64{1, 0, 2}}},
		LostPatients: []LostPatient{
			{Digest: patient.Digest(makeDigests([]int{1})), Slot: 2, Policy: first, ExtraUnits: 5},
			{Digest: patient.Digest(makeDigests([]int{2})), Slot: 3, Policy: second},
		},
	}))
	shard.restart()
	shard.mustApply(makeEnroll("north", first, []int{3, 2, 1}, nil))
	shard.expectRemaining(100-10, 0, 100-10-5, 50-20-2, 0, 100-40)
	page := shard.listBudgets(&pomonav1.ListBudgetsRequest{FirstSlot: 2}).Budgets
	if retired := testutil.Must(patient.DecodeSet(page.RetiredPatientSet)); !retired.Equals(patient.NewSet(patient.MakeIndex(testShardID, 4))) {
		t.Errorf("the retired indexes from slot 2 are %v, expected that of slot 4", retired)
	}
	if patientCount := shard.CountPatients(); patientCount != 4 {
		t.Errorf("the shard has %d patients, expected 4", patientCount)
	}
}

func TestRestatedPriorSpendDoesNotReturnTheGapCharge(t *testing.T) {
	shard, policy := newTestShard(t, 0), &pomonav1.Policy{Name: "first", Order: 4, CapacityUnits: 100}
	shard.mustApply(makeEnroll("north", policy, []int{0, 1}, nil))
	shard.replayDeclarations([]Declaration{
		{Digest: patient.Digest(makeDigests([]int{0})), Hospital: "north", Units: 5},
		{Digest: patient.Digest(makeDigests([]int{1})), Hospital: "north", Units: 80, Order: 4},
		{Digest: patient.Digest(makeDigests([]int{2})), Hospital: "north", Units: 7, Order: 4},
	})
	testutil.RequireNoError(t, shard.CoverGap(Gap{
		FirstPolicy: policy, UnitsByPolicy: []uint64{30},
		Record: &statev1.GapRecord{UnitsByPolicy: []uint64{40}}, EndSlot: 3,
	}))
	shard.restart()
	shard.expectRemaining(0, 0, 0)

	restatement := makeEnroll("north", policy, []int{0, 1, 2}, []uint64{5, 80, 7})
	restatement.GetEnroll().MergesPriorSpend = true
	shard.mustApply(restatement)
	shard.expectRemaining(100-30-5, 0, 0, 100-40-7)
}
