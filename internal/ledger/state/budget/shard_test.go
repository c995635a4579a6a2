package budget

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/protocodec"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

const testShardID = 3

var testPolicy = &pomonav1.Policy{Id: 1, Name: "standard", CapacityUnits: 100}

type testShard struct {
	*Shard
	t     testing.TB
	store statestore.MemoryStore
}

// newTestShard enrolls patientCount patients at hospital "north", in slots that equal their numbers.
func newTestShard(t testing.TB, patientCount int) *testShard {
	shard := &testShard{t: t, store: statestore.MemoryStore{}}
	shard.open()
	shard.mustApply(makeEnroll("north", testPolicy, makeRange(patientCount), nil))
	return shard
}

func (shard *testShard) open() {
	var err error
	if shard.Shard, err = Open(testShardID, shard.store); err != nil {
		shard.t.Fatal(err)
	}
}

func (shard *testShard) restart() {
	shard.Flush()
	shard.open()
}

func (shard *testShard) decodeResult(encoded []byte) *statev1.ShardResult {
	result := new(statev1.ShardResult)
	if err := proto.Unmarshal(encoded, result); err != nil {
		shard.t.Fatal(err)
	}
	return result
}

func (shard *testShard) apply(command *statev1.ShardCommand) *statev1.ShardResult {
	return shard.decodeResult(shard.Apply(statestore.Marshal(command)))
}

func (shard *testShard) mustApply(command *statev1.ShardCommand) *statev1.ShardResult {
	shard.t.Helper()
	result := shard.apply(command)
	if result.Error != nil {
		shard.t.Fatalf("the command was rejected: %v", result.Error)
	}
	return result
}

func (shard *testShard) queryBalance(hospital string, number int) *statev1.ShardResult {
	query := &statev1.GetBalance{Hospital: hospital, TokenDigest: makeDigests([]int{number})}
	return shard.decodeResult(
		shard.Query(statestore.Marshal(&statev1.ShardQuery{Operation: &statev1.ShardQuery_GetBalance{GetBalance: query}})))
}

func (shard *testShard) expectRemaining(expectedUnits ...uint64) {
	shard.t.Helper()
	if balances := shard.readBalances(0, len(shard.remainingUnits)); !slices.Equal(balances, expectedUnits) {
		shard.t.Errorf("remaining units are %v, expected %v", balances, expectedUnits)
	}
}

func makeRange(count int) (numbers []int) {
	for number := range count {
		numbers = append(numbers, number)
	}
	return numbers
}

func makeDigests(numbers []int) (digests []byte) {
	for _, number := range numbers {
		digests = binary.LittleEndian.AppendUint64(append(digests, "patient:"...), uint64(number))
	}
	return digests
}

func makeSet(slots ...uint32) []byte {
	set := patient.NewSet()
	for _, slot := range slots {
		set.Add(patient.MakeIndex(testShardID, slot))
	}
	return patient.EncodeSet(set)
}

func makeEnroll(hospital string, policy *pomonav1.Policy, numbers []int, priorSpendUnits []uint64) *statev1.ShardCommand {
	return &statev1.ShardCommand{Operation: &statev1.ShardCommand_Enroll{Enroll: &statev1.Enroll{
		Hospital: hospital, Policy: policy, TokenDigests: makeDigests(numbers), PriorSpendUnits: priorSpendUnits,
	}}}
}

func makeReserve(sequence, costUnits uint64, patientSet []byte) *statev1.ShardCommand {
	return &statev1.ShardCommand{Operation: &statev1.ShardCommand_Reserve{Reserve: &statev1.Reserve{
		Id: &statev1.HoldID{Sequence: sequence}, CostUnits: []uint64{0, costUnits}, PatientSet: patientSet,
	}}}
}

func makeSettle(firstPosition, floorSequence uint64, decisions ...*statev1.ShardDecision) *statev1.ShardCommand {
	return &statev1.ShardCommand{Operation: &statev1.ShardCommand_Settle{Settle: &statev1.Settle{
		FirstPosition: firstPosition, FloorSequence: floorSequence, Decisions: decisions,
	}}}
}

func makeCharge(sequence, costUnits uint64, unchargedSet []byte) *statev1.ShardDecision {
	return &statev1.ShardDecision{Sequence: sequence, CostUnits: []uint64{0, costUnits}, UnchargedPatientSet: unchargedSet}
}

func makeWithdrawal(hospital string, number int) *statev1.ShardCommand {
	return &statev1.ShardCommand{Operation: &statev1.ShardCommand_WithdrawConsent{WithdrawConsent: &statev1.WithdrawConsent{
		Hospital: hospital, TokenDigest: makeDigests([]int{number}),
	}}}
}

func TestReserveAdmitsOnlyPositiveCostWithinAllowance(t *testing.T) {
	for costUnits, expectedRemainingUnits := range map[uint64]uint64{1: 99, 100: 0, 101: 100, math.MaxUint64: 100, 0: 100} {
		shard := newTestShard(t, 1)
		admitted := shard.mustApply(makeReserve(0, costUnits, makeSet(0))).AdmittedPatientSet
		shard.expectRemaining(expectedRemainingUnits)
		if isAdmitted := len(admitted) > 0; isAdmitted != (expectedRemainingUnits < 100) {
			t.Errorf("cost %d: admitted is %t", costUnits, isAdmitted)
		}
	}
}

func TestRepeatedReserveReturnsFirstAnswer(t *testing.T) {
	shard := newTestShard(t, 2)
	shard.mustApply(makeReserve(0, 60, makeSet(0)))
	first := shard.mustApply(makeReserve(1, 60, makeSet(0, 1)))
	shard.mustApply(makeSettle(0, 1, &statev1.ShardDecision{Sequence: 0}))
	shard.restart()
	// Patient 0 has enough budget by now.
	if repeated := shard.mustApply(makeReserve(1, 60, makeSet(0, 1))); !proto.Equal(repeated, first) ||
		!slices.Equal(first.AdmittedPatientSet, makeSet(1)) {
		t.Errorf("the answers are %v and %v, expected slot 1 in both", first, repeated)
	}
	shard.expectRemaining(100, 40)
}

func TestSettleChargesActualCostOnce(t *testing.T) {
	shard := newTestShard(t, 3)
	shard.mustApply(makeReserve(0, 30, makeSet(0, 1)))
	shard.mustApply(makeReserve(1, 7, makeSet(0, 2)))
	first, second := makeCharge(0, 20, makeSet(1)), makeCharge(1, 7, nil)
	for _, step := range []struct {
		command        *statev1.ShardCommand
		expectedCursor uint64
	}{{makeSettle(1, 0, second), 0}, {makeSettle(0, 1, first), 1}, {makeSettle(0, 2, first, second), 2}, {makeSettle(0, 1, first), 2}} {
		if cursor := shard.mustApply(step.command).Cursor; cursor != step.expectedCursor {
			t.Errorf("cursor is %d after %v, expected %d", cursor, step.command, step.expectedCursor)
		}
		shard.restart()
	}
	shard.expectRemaining(73, 100, 93)
}

func TestDenseSetsAreChargedLikeSparseOnes(t *testing.T) {
	// In each block: 1 in namedInterval patients is named, and 1 in budgetInterval has enough budget.
	blocks := []struct{ namedInterval, budgetInterval int }{{2, 2}, {2, 50}, {2, math.MaxInt}, {100, 2}, {1, 1}}
	patientCount := len(blocks)*blockSlotCount - 1001
	random := rand.New(rand.NewPCG(1, 2))
	var named, admitted, uncharged []uint32
	var priorSpendUnits, expectedUnits []uint64
	for slot := range uint32(patientCount) {
		block, units := blocks[slot/blockSlotCount], uint64(29)
		if random.IntN(block.budgetInterval) == 0 {
			units = 30
		}
		priorSpendUnits = append(priorSpendUnits, 100-units)
		if random.IntN(block.namedInterval) == 0 {
			if named = append(named, slot); units == 30 {
				if admitted = append(admitted, slot); random.IntN(3) == 0 {
					uncharged = append(uncharged, slot)
				} else {
					units -= 20
				}
			}
		}
		expectedUnits = append(expectedUnits, units)
	}
	shard := newTestShard(t, 0)
	shard.mustApply(makeEnroll("", testPolicy, makeRange(patientCount), priorSpendUnits))
	shard.restart()
	reserve := makeReserve(0, 30, makeSet(named...))
	reserve.GetReserve().Study = "sepsis"
	if !slices.Equal(shard.mustApply(reserve).AdmittedPatientSet, makeSet(admitted...)) {
		t.Error("the admitted set differs from the named patients with enough budget")
	}
	shard.restart()
	shard.mustApply(makeSettle(0, 1, makeCharge(0, 20, makeSet(uncharged...))))
	if shard.restart(); !slices.Equal(shard.remainingUnits, expectedUnits) {
		t.Error("the remaining units differ from the expected ones")
	}
	study := shard.studies.Get("sepsis")
	for block := range blocks {
		shard.foldBlock(study, uint32(block))
	}
	var totals [segmentSlotCount]studyTotal
	for slot, remainingUnits := range expectedUnits {
		if slot%segmentSlotCount == 0 {
			clear(totals[:])
			shard.addStoredTotals(study, uint32(slot/segmentSlotCount), &totals)
		}
		if units := 100 - priorSpendUnits[slot] - remainingUnits; totals[slot%segmentSlotCount] != (studyTotal{units, units / 20}) {
			t.Fatalf("slot %d has the folded total %v, expected %d units", slot, totals[slot%segmentSlotCount], units)
		}
	}
}

// Without its denied patients, the run container is a bitmap.
func TestRunWithDeniedPatientsIsDebitedOnce(t *testing.T) {
	const patientCount = blockSlotCount / 2
	shard := newTestShard(t, 0)
	// The patients have budget for no debit, one and two.
	shard.mustApply(makeEnroll("", testPolicy, makeRange(patientCount), slices.Repeat([]uint64{90, 60, 90, 0}, patientCount/4)))
	named, firstIndex := patient.NewSet(), uint64(patient.MakeIndex(testShardID, 0))
	named.AddRange(firstIndex, firstIndex+patientCount)
	named.RunOptimize()
	admitted := shard.mustApply(makeReserve(0, 30, patient.EncodeSet(named))).AdmittedPatientSet
	if admittedCount := patient.OpenPackedSet(admitted).CountMembers(); admittedCount != patientCount/2 {
		t.Errorf("%d patients are admitted, expected %d", admittedCount, patientCount/2)
	}
	shard.mustApply(makeSettle(0, 1, makeCharge(0, 20, nil)))
	shard.restart()
	if expectedUnits := []uint64{10, 20, 10, 80}; !slices.Equal(shard.remainingUnits, slices.Repeat(expectedUnits, patientCount/4)) {
		t.Errorf("the remaining units start with %v, expected repetitions of %v", shard.remainingUnits[:4], expectedUnits)
	}
}

func TestLateReserveIsRefused(t *testing.T) {
	shard := newTestShard(t, 1)
	// Transaction 1 is undecided, so 2 is remembered individually and 0 by the floor.
	shard.mustApply(makeSettle(0, 1, &statev1.ShardDecision{Sequence: 2}))
	shard.restart()
	for sequence, isRefused := range []bool{true, false, true, false} {
		if result := shard.apply(makeReserve(uint64(sequence), 1, makeSet(0))); (result.Error.GetReason() == apierror.Stale) != isRefused {
			t.Errorf("sequence %d: error is %v, expected refusal to be %t", sequence, result.Error, isRefused)
		}
	}
	shard.expectRemaining(98)
}

func TestLaterEnrollmentAddsOnlyTheHospital(t *testing.T) {
	shard := newTestShard(t, 0)
	generous := &pomonav1.Policy{Id: 2, Name: "generous", CapacityUnits: 1000}
	shard.mustApply(makeEnroll("north", testPolicy, []int{0, 1, 2}, []uint64{10, 20, 30}))
	shard.restart()
	for _, testCase := range []struct {
		command           *statev1.ShardCommand
		expectedConflicts []uint32
	}{
		{makeEnroll("south", testPolicy, []int{0, 1}, []uint64{10, 0}), []uint32{1}},
		{makeEnroll("south", testPolicy, []int{0, 1}, nil), nil},
		{makeEnroll("south", generous, []int{1}, nil), []uint32{0}},
	} {
		if response := shard.mustApply(testCase.command).Enrollment; response.EnrolledCount != 0 ||
			!slices.Equal(response.ConflictPositions, testCase.expectedConflicts) {
			t.Errorf("response is %v, expected no new patients and conflicts %v", response, testCase.expectedConflicts)
		}
	}
	shard.expectRemaining(90, 80, 70)
	if own := shard.queryBalance("south", 1); own.Balance.GetRemainingUnits() != 80 || own.Balance.Policy.Name != "standard" {
		t.Errorf("the hospital's own patient reads %v", own)
	}
	if foreign, unknown := shard.queryBalance("south", 2), shard.queryBalance(
		"south", 9); foreign.Error.GetReason() != apierror.UnknownPatient ||
		!proto.Equal(foreign, unknown) {
		t.Errorf("another hospital's patient reads %v and an unknown one %v, expected the same error", foreign, unknown)
	}
}

func TestRetriedEnrollmentReportsTheFirstCount(t *testing.T) {
	shard := newTestShard(t, 1)
	for _, step := range []struct {
		requestID     uint64
		expectedCount uint32
	}{{7, 2}, {8, 0}, {7, 2}} {
		command := makeEnroll("north", testPolicy, []int{0, 1, 2}, nil)
		command.GetEnroll().RequestId = step.requestID
		if count := shard.mustApply(command).Enrollment.EnrolledCount; count != step.expectedCount {
			t.Errorf("request %d enrolled %d patients, expected %d", step.requestID, count, step.expectedCount)
		}
		shard.restart()
	}
}

func TestWithdrawalDeniesLaterReservationsAndKeepsHolds(t *testing.T) {
	shard := newTestShard(t, 2)
	shard.mustApply(makeReserve(0, 10, makeSet(0, 1)))
	shard.mustApply(makeWithdrawal("north", 0))
	shard.restart()
	shard.mustApply(makeReserve(1, 5, makeSet(0, 1)))
	shard.mustApply(makeSettle(0, 1, makeCharge(0, 10, nil)))
	shard.expectRemaining(90, 85)
}

func TestRejectedCommandChangesNothing(t *testing.T) {
	for expectedText, command := range map[string]*statev1.ShardCommand{
		"prior_spend_units 101":     makeEnroll("north", testPolicy, []int{5, 6}, []uint64{0, 101}),
		"has 1 values for 2 tokens": makeEnroll("north", testPolicy, []int{5, 6}, []uint64{0}),
		"a different policy":        makeEnroll("north", &pomonav1.Policy{Id: 1, CapacityUnits: 999}, []int{5}, nil),
		"its id 256":                makeEnroll("north", &pomonav1.Policy{Id: 256}, []int{5}, nil),
		`by hospital "south"`:       makeWithdrawal("south", 0),
		"index 50331650":            makeReserve(1, 1, makeSet(0, 2)),
		"index 1, which is not":     makeReserve(1, 1, patient.EncodeSet(patient.NewSet(1))),
		"not a valid Roaring":       makeReserve(1, 1, []byte{1, 2, 3}),
		"is 11, above the reserved": makeSettle(0, 9, &statev1.ShardDecision{Sequence: 5}, makeCharge(0, 11, nil)),
		"which is not held":         makeSettle(0, 9, makeCharge(0, 10, makeSet(1))),
		"no hold to charge":         makeSettle(0, 9, makeCharge(0, 10, nil), makeCharge(4, 1, nil)),
		"no known operation":        {},
	} {
		shard := newTestShard(t, 2)
		shard.mustApply(makeReserve(0, 10, makeSet(0)))
		shard.Flush()
		before := shard.store.Clone()
		if message := shard.apply(command).Error.GetMessage(); !strings.Contains(message, expectedText) {
			t.Errorf("error is %q, expected it to contain %q", message, expectedText)
		}
		if shard.Flush(); !reflect.DeepEqual(shard.store, before) {
			t.Errorf("the command rejected with %q changed the state", expectedText)
		}
	}
}

func TestRestartPreservesColumnsAroundPageBoundaries(t *testing.T) {
	shard := newTestShard(t, 0)
	for sequence, patientCount := range []int{pageSlotCount - 1, pageSlotCount, pageSlotCount + 1, 2*pageSlotCount + 7} {
		shard.mustApply(makeEnroll("north", testPolicy, makeRange(patientCount), nil))
		shard.Flush()
		shard.mustApply(makeReserve(uint64(sequence), 3, makeSet(0, uint32(patientCount-1))))
		expectedUnits := slices.Clone(shard.remainingUnits)
		shard.restart()
		shard.expectRemaining(expectedUnits...)
		if balance := shard.queryBalance("north", patientCount-1).Balance; balance.GetRemainingUnits() != 97 || len(balance.Holds) != 1 {
			t.Errorf("the last of %d patients reads %v, expected 97 units and one hold", patientCount, balance)
		}
	}
}

// lazyStore encodes its lazy values only when the test asks for it.
type lazyStore struct {
	statestore.MemoryStore
	encoders map[string]func() []byte
}

func (store *lazyStore) SetLazily(key []byte, _ int, encode func() []byte) {
	store.encoders[string(key)] = encode
}

func TestLaterCommandsDoNotChangeFlushedPages(t *testing.T) {
	const patientCount = 2*pageSlotCount + 7
	patients := makeSet(0, pageSlotCount+1, patientCount-1)
	newDirtyShard := func() *testShard {
		shard := newTestShard(t, patientCount)
		shard.MinDeferredCount = 2
		shard.mustApply(makeReserve(0, 3, patients))
		return shard
	}
	expected := newDirtyShard()
	expected.Flush()
	priorSpend := makeEnroll("north", testPolicy, []int{0, patientCount - 1, patientCount}, []uint64{5, 5, 5})
	priorSpend.GetEnroll().MergesPriorSpend = true
	for name, command := range map[string]*statev1.ShardCommand{
		"debit": makeReserve(1, 2, patients), "refund": makeSettle(0, 0, makeCharge(0, 1, makeSet(0))), "prior spend": priorSpend,
	} {
		shard := newDirtyShard()
		store := &lazyStore{shard.store, map[string]func() []byte{}}
		shard.Shard.store = store
		shard.Flush()
		shard.mustApply(command)
		for firstSlot := 0; firstSlot < patientCount; firstSlot += pageSlotCount {
			for _, prefix := range []byte{patientPagePrefix, balancePagePrefix} {
				key := makePageKey(prefix, firstSlot)
				if page, _ := expected.store.Get(key); !slices.Equal(store.encoders[string(key)](), page) {
					t.Errorf("a later %s changed the page at key %q", name, key)
				}
			}
		}
	}
}

func TestOpenRejectsUnknownFormatAndMissingPage(t *testing.T) {
	shard := newTestShard(t, 2)
	shard.Flush()
	shard.store.Delete(makePageKey(balancePagePrefix, 0))
	if _, err := Open(testShardID, shard.store); err == nil || !strings.Contains(err.Error(), "pages at slot 0") {
		t.Errorf("error is %v, expected one about the missing page", err)
	}
	shard.store.Set([]byte(headerKey), statestore.Marshal(&statev1.ShardRecord{FormatVersion: 2}))
	if _, err := Open(testShardID, shard.store); err == nil || !strings.Contains(err.Error(), "format version is 2") {
		t.Errorf("error is %v, expected one about format version 2", err)
	}
}

func FuzzApply(f *testing.F) {
	f.Add(statestore.Marshal(makeReserve(1, 95, makeSet(0, 1))))
	f.Add(statestore.Marshal(makeSettle(0, 1, makeCharge(0, 4, makeSet(1)))))
	f.Add(statestore.Marshal(makeEnroll("south", testPolicy, []int{1, 9}, []uint64{1, 2})))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		shard := newTestShard(t, 3)
		shard.mustApply(makeReserve(0, 10, makeSet(0, 1)))
		shard.Query(encoded)
		shard.Apply(encoded)
		shard.restart()
		budgets := shard.listBudgets(&pomonav1.ListBudgetsRequest{}).Budgets
		for slot, remainingUnits := range budgets.RemainingUnits {
			if capacityUnits := shard.policies[budgets.PolicyIds[slot]].CapacityUnits; remainingUnits > capacityUnits ||
				budgets.HeldUnits[slot] > capacityUnits-remainingUnits {
				t.Errorf("slot %d has %d units remaining and %d held, of %d", slot, remainingUnits, budgets.HeldUnits[slot], capacityUnits)
			}
		}
	})
}

func TestCommandWithInvalidUTF8IsMalformed(t *testing.T) {
	command := makeReserve(0, 10, makeSet(0))
	command.GetReserve().Study = "\xff"
	if result := newTestShard(t, 1).Apply(protocodec.MustMarshal(command)); !bytes.Contains(result, []byte("malformed")) {
		t.Errorf("result is %q, expected a rejection as malformed", result)
	}
}
