package budget

import (
	"slices"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// importPatients has an access record, like every enrollment since version 2.
func (shard *testShard) importPatients(hospital string, numbers []int, priorSpendUnits []uint64, spendID string) {
	command := makeEnroll(hospital, testPolicy, numbers, priorSpendUnits)
	enroll := command.GetEnroll()
	enroll.MergesPriorSpend, enroll.SpendId, enroll.Caller = true, spendID, &statev1.Caller{Actor: "operator/admin"}
	shard.mustApply(command)
}

// raiseVersion applies a VersionCommand, and converts the prior spend.
func (shard *testShard) raiseVersion(version uint32) {
	machine := testutil.Must(versioned.Open(shard.store, func(statestore.Store) (statestore.StateMachine, error) { return shard.Shard, nil },
		&statev1.ShardCommand{}, func(err error) { panic(err) }))
	machine.Apply(statestore.Marshal(&statev1.VersionCommand{EnterVersion: version}))
	shard.mustApply(migrateCommand)
}

// expectDenied checks, after a restart, that a reservation and every read agree on the denied patients.
func (shard *testShard) expectDenied(expectedSlots ...uint32) {
	shard.t.Helper()
	shard.restart()
	all, sequence := slices.Collect(shard.iteratePatientSlots), uint64(shard.holds.Len())
	budgets := shard.listBudgets(&pomonav1.ListBudgetsRequest{}).Budgets
	admitted := patient.OpenPackedSet(shard.mustApply(makeReserve(sequence, 1, makeSet(all...))).AdmittedPatientSet)
	for _, slot := range all {
		isDenied, hospitals := !admitted.Contains(patient.MakeIndex(testShardID, slot)), shard.queryBalance("", int(slot)).Balance.UnrestatedHospitals
		if isDenied != slices.Contains(expectedSlots, slot) || isDenied != (len(hospitals) > 0) || isDenied != (budgets.RemainingUnits[slot] == 0) {
			shard.t.Errorf("patient %d awaits %q and has %d units (denied: %t), expected only %v to be denied",
				slot, hospitals, budgets.RemainingUnits[slot], isDenied, expectedSlots)
		}
	}
	if count := shard.listReviews().UnrestatedCount; int(count) != len(expectedSlots) {
		shard.t.Errorf("unrestated_count is %d, expected %d", count, len(expectedSlots))
	}
}

func TestFirstVersionPatientIsDeniedUntilEachHospitalHasRestated(t *testing.T) {
	// At version 1, north enrolls patients 0 to 2, south's 70 for patient 0 is dropped, and the operator enrolls patient 3.
	shard := newTestShard(t, 3)
	shard.mustApply(makeEnroll("south", testPolicy, []int{0}, []uint64{70}))
	shard.mustApply(makeEnroll("", testPolicy, []int{3}, nil))
	// At version 4, north repeats patient 2, and patients 4 and 5 are new.
	shard.raiseVersion(clusterversion.Fourth)
	shard.importPatients("north", []int{2, 4}, nil, "")
	shard.importPatients("", []int{5}, nil, "")
	shard.expectDenied()

	shard.raiseVersion(clusterversion.Fifth)
	shard.expectDenied(0, 1, 3)
	shard.importPatients("north", []int{0, 1}, nil, "")
	shard.importPatients("north", []int{0, 1}, []uint64{0, 0}, "study")
	shard.importPatients("west", []int{0, 1}, []uint64{0, 0}, "")
	shard.expectDenied(0, 1, 3)
	shard.importPatients("north", []int{0, 1}, []uint64{0, 0}, "")
	shard.expectDenied(0, 3)
	shard.importPatients("south", []int{0}, []uint64{70}, "")
	shard.importPatients("", []int{3}, []uint64{0}, "")
	shard.expectDenied()
	if units := shard.priorSpendUnits[0]; units != 70 || shard.unrestated.Len() > 0 {
		t.Errorf("patient 0 has the prior spend %d and the shard %d rows, expected 70 and none", units, shard.unrestated.Len())
	}
}

func TestConfirmationCoversOnlyItsHospital(t *testing.T) {
	shard := newTestShard(t, 2)
	shard.mustApply(makeEnroll("south", testPolicy, []int{1}, nil))
	shard.mustApply(makeEnroll("", testPolicy, []int{2}, nil))
	shard.raiseVersion(clusterversion.Fifth)
	confirm := func(confirmation *statev1.ConfirmPriorSpend) {
		confirmation.Caller = &statev1.Caller{Actor: "operator/admin"}
		shard.mustApply(&statev1.ShardCommand{Operation: &statev1.ShardCommand_ConfirmPriorSpend{ConfirmPriorSpend: confirmation}})
	}
	confirm(&statev1.ConfirmPriorSpend{Hospital: "north"})
	shard.expectDenied(1, 2)
	for range 2 {
		confirm(&statev1.ConfirmPriorSpend{All: true})
	}
	shard.expectDenied()
	if records := shard.listAccessRecords(&statev1.ListAccessRecords{}).AccessRecords.Records; len(records) != 3 {
		t.Errorf("the access records are %v, expected one for each hospital and the operator", records)
	}
}

func TestUnrestatedPatientsCountAsExhausted(t *testing.T) {
	shard := newTestShard(t, 3)
	shard.raiseVersion(clusterversion.Fifth)
	shard.importPatients("north", []int{0}, []uint64{0}, "")
	shard.mustApply(makeWithdrawal("", 1))
	command := makeReserve(0, 1, makeSet(0, 1, 2))
	command.GetReserve().CountsExhausted = true
	if result := shard.mustApply(command); result.ExhaustedCount != 1 || result.HeldCount != 0 {
		t.Errorf("the result is {%v}, expected only patient 2 to count as exhausted", result)
	}
}

// Patient 0 is a duplicate, and patient 1 has spent the whole allowance.
func TestDuplicateCountsAsExhaustedOnlyBeforeFifthVersion(t *testing.T) {
	for version, expectedCount := range map[uint32]uint64{clusterversion.Fourth: 2, clusterversion.Fifth: 1} {
		shard := newTestShard(t, 0)
		shard.raiseVersion(version)
		shard.mustApply(makeEnroll("north", testPolicy, []int{0, 1, 2}, []uint64{0, testPolicy.CapacityUnits, 0}))
		person := &statev1.PersonRecord{TokenDigests: [][]byte{makeDigests([]int{9}), makeDigests([]int{0})}}
		shard.mustApply(&statev1.ShardCommand{Operation: &statev1.ShardCommand_UpdateMerge{UpdateMerge: ListMergeSuspensions(person)[1]}})
		command := makeReserve(0, 1, makeSet(0, 1, 2))
		command.GetReserve().CountsExhausted = true
		if result := shard.mustApply(command); result.ExhaustedCount != expectedCount || result.HeldCount != 0 {
			t.Errorf("the result at version %d is {%v}, expected %d exhausted patients and no held one", version, result, expectedCount)
		}
		shard.expectRemaining(0, 0, testPolicy.CapacityUnits-1)
	}
}

func TestPatientOfARestoredGapAwaitsNoRestatement(t *testing.T) {
	// Patient 0 is north's and patient 1 the operator's, at version 1. A restore of a backup of version 3 enrolls patient 2.
	shard := newTestShard(t, 1)
	shard.mustApply(makeEnroll("", testPolicy, []int{1}, nil))
	testutil.RequireNoError(t, shard.CoverGap(Gap{
		FirstPolicy: &pomonav1.Policy{}, Record: &statev1.GapRecord{}, EndSlot: 3,
		LostPatients: []LostPatient{{Digest: patient.Digest(makeDigests([]int{2})), Slot: 2, Policy: testPolicy}},
	}))
	shard.raiseVersion(clusterversion.Fifth)
	shard.expectDenied(0, 1)
}

// Version 1 stored north's 30, and dropped south's own 30.
func TestConfirmationOfAHospitalOmitsAValueThatAnotherMayReplace(t *testing.T) {
	shard := newTestShard(t, 0)
	shard.mustApply(makeEnroll("north", testPolicy, []int{0, 1}, []uint64{30, 30}))
	shard.mustApply(makeEnroll("south", testPolicy, []int{0}, []uint64{30}))
	shard.raiseVersion(clusterversion.Fifth)
	confirmation := &statev1.ConfirmPriorSpend{Hospital: "north"}
	for range 2 {
		shard.mustApply(&statev1.ShardCommand{Operation: &statev1.ShardCommand_ConfirmPriorSpend{ConfirmPriorSpend: confirmation}})
		shard.importPatients("south", []int{0}, []uint64{30}, "")
		shard.expectDenied(0)
	}
	shard.importPatients("north", []int{0}, []uint64{30}, "")
	if shard.expectDenied(); shard.priorSpendUnits[0] != 60 {
		t.Errorf("patient 0 has the prior spend %d, expected 60", shard.priorSpendUnits[0])
	}
}

func TestRestoredPatientUnderAFirstVersionPolicyAwaitsNoRestatement(t *testing.T) {
	shard := newTestShard(t, 0)
	testutil.RequireNoError(t, shard.CoverGap(Gap{
		FirstPolicy: &pomonav1.Policy{}, Record: &statev1.GapRecord{}, EndSlot: 1,
		LostPatients: []LostPatient{{Digest: patient.Digest(makeDigests([]int{0})), Policy: testPolicy}},
	}))
	// Versions 3 and 4 did not write this key.
	shard.store.Delete([]byte(restoredPatientsKey))
	shard.raiseVersion(clusterversion.Fifth)
	count := shard.listReviews().UnrestatedCount
	testutil.ExpectFailure(t, count > 0, "unrestated_count is %d, expected 0", count)
}
