package budget

import (
	"math/rand/v2"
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

// Token 0 is in the backup, and token 1 is enrolled after the restore.
func TestLoweredPriorSpendDoesNotReturnTheGapCharge(t *testing.T) {
	shard, policy := newTestShard(t, 0), &pomonav1.Policy{Name: "first", Order: 4, CapacityUnits: 100}
	shard.mustApply(makeEnroll("north", policy, []int{0}, nil))
	for number := range 2 {
		digest := patient.Digest(makeDigests([]int{number}))
		shard.replayDeclarations([]Declaration{
			{Digest: digest, Hospital: "north", Units: 40, Order: 4},
			{Digest: digest, Hospital: "south", Units: 50, Order: 4, IsShared: true},
		})
	}
	testutil.RequireNoError(t, shard.CoverGap(Gap{
		FirstPolicy: policy, UnitsByPolicy: []uint64{30}, Record: &statev1.GapRecord{UnitsByPolicy: []uint64{45}}, EndSlot: 1,
		Charges: []AttributedCharge{{patient.PackSet(patient.NewSet(0)), []uint64{7}}},
	}))
	shard.mustApply(makeEnroll("north", policy, []int{1}, nil))
	shard.restart()
	shard.expectRemaining(0, 0)
	for number := range 2 {
		shard.mustApply(makeDeclaration("north", policy, number, 50))
	}
	shard.expectRemaining(100-50-30-7, 100-50-45)
}

func TestLostTotalOfSecondVersionIsALowerBound(t *testing.T) {
	for seed := range uint64(20) {
		shard, random := newSecondVersionRestore(t, 30), rand.New(rand.NewPCG(seed, 0))
		versioned.WriteVersion(shard.store, clusterversion.Third)
		if units := shard.applyShuffled(random, []testValue{{"west", 0, 8, false}, {"south", 10, 8, false}}); units != 30 {
			t.Fatalf("seed %d: prior spend is %d before north's import, expected 30", seed, units)
		}
		if units := shard.applyShuffled(random, []testValue{{"north", 20, 8, false}, {"west", 5, 8, false}}); units != 35 {
			t.Fatalf("seed %d: prior spend is %d, expected 35", seed, units)
		}
	}
}

func TestMergeAddsALostTotalToTheOtherTokensValues(t *testing.T) {
	tokens := []*statev1.TokenPriorSpend{{Values: []*statev1.PriorSpendValue{{Hospital: "north", Units: 7}}}, {MinTotalUnits: 30}}
	if units := sumPersonPriorSpend(tokens, 0).units; units != 37 {
		t.Errorf("prior spend is %d, expected 37", units)
	}
}

func TestReplayAddsASeparateValueToAMergeOfSecondVersion(t *testing.T) {
	for isSeparate, expectedUnits := range map[bool]uint64{true: 3, false: 2} {
		shard := newTestShard(t, 1)
		shard.mustApply(makeMergeUpdate(0, &statev1.MergeState{TokenCount: 2, Finished: true, SpendUnits: 2}))
		versioned.WriteVersion(shard.store, clusterversion.Third)
		shard.RestoreDeclaration(Declaration{
			Digest: patient.Digest(makeDigests([]int{0})), Hospital: "north", Units: 1, Order: 8, IsSeparate: isSeparate,
		})
		// The conversion of the merge supplies the duplicate's values.
		duplicate := &statev1.TokenPriorSpend{Values: []*statev1.PriorSpendValue{{Hospital: "north", Units: 2, Order: 8}}}
		kept := shard.readConvertedPriorSpend(patient.MakeIndex(shard.id, 0)).PriorSpend
		if units := sumPersonPriorSpend([]*statev1.TokenPriorSpend{kept, duplicate}, 8).units; units != expectedUnits {
			t.Errorf("with IsSeparate %v, prior spend is %d, expected %d", isSeparate, units, expectedUnits)
		}
	}
}

// Token 0 is kept. Its shard's backup has mergedUnits of token 1, whose own backup has storedUnits.
func TestRestoreChargesADuplicatesSeparateValueToTheKeptToken(t *testing.T) {
	for _, test := range []struct{ mergedUnits, storedUnits, declaredUnits, expectedUnits uint64 }{
		{0, 0, 4, 4}, {3, 3, 4, 4}, {4, 4, 4, 4}, {4, 4, 3, 4},
		// The kept token's shard was captured before the call, or the duplicate's shard before a charge of 10.
		{0, 4, 4, 4}, {10, 0, 4, 14},
	} {
		shard, policy := newTestShard(t, 0), &pomonav1.Policy{Name: "first", Order: 8, CapacityUnits: 100}
		kept, duplicate := patient.Digest(makeDigests([]int{0})), patient.Digest(makeDigests([]int{1}))
		versioned.WriteVersion(shard.store, clusterversion.First+1)
		shard.mustApply(makeDeclaration("north", policy, 0, 5))
		shard.mustApply(makeDeclaration("north", policy, 1, test.storedUnits))
		shard.mustApply(makeMergeUpdate(0, &statev1.MergeState{TokenCount: 2, Finished: true, SpendUnits: test.mergedUnits}))
		shard.mustApply(makeMergeUpdate(1, &statev1.MergeState{TokenCount: 2, KeptDigest: kept[:]}))
		versioned.WriteVersion(shard.store, clusterversion.Third)
		declarations := []Declaration{{Digest: duplicate, Hospital: "north", Units: test.declaredUnits, Order: 8, IsSeparate: true}}
		shard.RaiseMergedSpend(kept, []DuplicateSpend{shard.RestoreDuplicate(duplicate, declarations)})
		shard.expectRemaining(100-5-test.expectedUnits, 0)

		// A conversion or a further merge reads the duplicate's own values.
		own := shard.readConvertedPriorSpend(patient.MakeIndex(shard.id, 1)).PriorSpend
		if units := sumPersonPriorSpend([]*statev1.TokenPriorSpend{own}, 8).units; units != max(test.storedUnits, test.declaredUnits) {
			t.Errorf("%+v: the duplicate has %d units, expected the higher of storedUnits and declaredUnits", test, units)
		}
	}
}

// Enroll calls chargeGap, and an entry of version 2 must replay as it did.
func TestGapChargeDisplacesItemizedSpendOnlyFromThirdVersion(t *testing.T) {
	for version, expectedUnits := range map[uint32]uint64{clusterversion.Third - 1: 90, clusterversion.Third: 70} {
		shard, policy := newTestShard(t, 0), &pomonav1.Policy{Name: "first", Order: 4, CapacityUnits: 100}
		versioned.WriteVersion(shard.store, version)
		shard.mustApply(makeDeclaration("north", policy, 0, 40))
		shard.mustApply(makeDeclaration("south", policy, 0, 50))
		if shard.chargeGap(0, 30); shard.priorSpendUnits[0] != expectedUnits {
			t.Errorf("at version %d, the charged prior spend is %d, expected %d", version, shard.priorSpendUnits[0], expectedUnits)
		}
	}
}
