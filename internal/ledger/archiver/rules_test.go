package archiver

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/net/protocodec"
	"github.com/pomona-consortium/pomona/internal/patient"
)

var testShard, testDecisionGroup = sharding.MakeShardID(0), sharding.MakeDecisionGroupID(0)

func makeReserve(study string, costUnits ...uint64) *statev1.ShardCommand {
	return &statev1.ShardCommand{Operation: &statev1.ShardCommand_Reserve{Reserve: &statev1.Reserve{Study: study, CostUnits: costUnits}}}
}

func TestRulesOfCommands(t *testing.T) {
	commit := &statev1.DecisionCommand{
		Operation: &statev1.DecisionCommand_Commit{Commit: &statev1.Commit{}}, AttachedChunks: []*statev1.StageChunk{{Data: []byte("data")}},
	}
	for _, testCase := range []struct {
		id                     sharding.GroupID
		command                proto.Message
		expected, whenSampled  Rule
		isExpectedToBeABarrier bool
	}{
		{testShard, &statev1.ShardCommand{Operation: &statev1.ShardCommand_Enroll{Enroll: &statev1.Enroll{}}}, RuleWait, RuleWait, true},
		{
			testShard, &statev1.ShardCommand{Operation: &statev1.ShardCommand_WithdrawConsent{WithdrawConsent: &statev1.WithdrawConsent{}}},
			RuleApplyAndWait, RuleApplyAndWait, false,
		},
		{testShard, &statev1.ShardCommand{Operation: &statev1.ShardCommand_Settle{Settle: &statev1.Settle{}}}, RuleNoWait, RuleNoWait, false},
		{testShard, makeReserve("", 1), RuleCountHold, RuleWait, false},
		{testShard, makeReserve("study", 1), RuleWait, RuleWait, false},
		{testShard, &statev1.VersionCommand{EnterVersion: 4}, RuleNoWait, RuleNoWait, false},
		{testDecisionGroup, commit, RuleNoWait, RuleApplyAndWait, false},
		{
			testDecisionGroup, &statev1.DecisionCommand{Operation: &statev1.DecisionCommand_OpenAttempt{OpenAttempt: &statev1.OpenAttempt{}}},
			RuleWait, RuleWait, false,
		},
		{
			sharding.Catalog, &statev1.CatalogCommand{Operation: &statev1.CatalogCommand_RecordMerge{RecordMerge: &statev1.RecordMerge{}}},
			RuleWait, RuleWait, true,
		},
	} {
		encoded, isBarrier := protocodec.MustMarshal(testCase.command), GetBarrierFunc(uint32(testCase.id))
		rule, whenSampled := FindRule(testCase.id, encoded, false), FindRule(testCase.id, encoded, true)
		if rule != testCase.expected || whenSampled != testCase.whenSampled || (isBarrier != nil && isBarrier(encoded)) != testCase.isExpectedToBeABarrier {
			t.Errorf("%v has rules %d and %d, expected %+v", testCase.command, rule, whenSampled, testCase)
		}
	}
}

func TestOnlyADirectTransactionsAdmittedSetIsCounted(t *testing.T) {
	transaction := &pomonav1.Outcome_Transaction{Transaction: &pomonav1.TransactionID{Key: "key"}}
	const reserved = pomonav1.OutcomeState_OUTCOME_STATE_RESERVED
	for outcome, isExpected := range map[*pomonav1.Outcome]bool{
		{Subject: transaction, State: reserved}:                                               true,
		{Subject: transaction, State: pomonav1.OutcomeState_OUTCOME_STATE_OPEN}:               false,
		{Subject: &pomonav1.Outcome_Attempt{Attempt: &pomonav1.AttemptID{}}, State: reserved}: false,
	} {
		outcome.CostUnits = []uint64{0, 1 << 60}
		costUnits, isCounted := AppendCosts(nil, testDecisionGroup, nil, protocodec.MustMarshal(&statev1.DecisionResult{Outcome: outcome}), nil)
		if isCounted != isExpected || isCounted && !slices.Equal(costUnits, outcome.CostUnits) {
			t.Errorf("%v has costs %v, and isCounted is %v", outcome, costUnits, isCounted)
		}
	}
}

func TestBatchWithoutValidSetsCountsEachHold(t *testing.T) {
	batch := &statev1.ReserveBatch{Terms: &statev1.Reserve{CostUnits: []uint64{7, 40, 101, 1 << 63, 5}}, TransactionDigests: make([]byte, 3*20)}
	encoded := protocodec.MustMarshal(&statev1.ShardCommand{Operation: &statev1.ShardCommand_ReserveBatch{ReserveBatch: batch}})
	policies := []*pomonav1.Policy{{CapacityUnits: 100}, {CapacityUnits: 100}, {CapacityUnits: 100}, {CapacityUnits: 1 << 63}}
	// The gate ignores a cost above the capacity, so only one that admits nobody may be above it.
	expected := []uint64{21, 100, 101, 1 << 63, 5}
	costUnits, isCounted := AppendCosts(nil, testShard, encoded, nil, policies)
	if rule := FindRule(testShard, encoded, false); rule != RuleCountHold || !isCounted || !slices.Equal(costUnits, expected) {
		t.Errorf("rule is %d, isCounted %v and costs %v, expected RuleCountHold and %v", rule, isCounted, costUnits, expected)
	}
}

func encodeBatch(indexesByHold [][]patient.Index) []byte {
	batch := &statev1.ReserveBatch{}
	for _, indexes := range indexesByHold {
		budget.AppendToBatch(batch, &statev1.Reserve{
			Id: &statev1.HoldID{}, CostUnits: []uint64{7}, TransactionDigest: make([]byte, budget.TransactionDigestSize),
			PatientSet: patient.EncodeSet(patient.NewSet(indexes...)),
		})
	}
	return protocodec.MustMarshal(&statev1.ShardCommand{Operation: &statev1.ShardCommand_ReserveBatch{ReserveBatch: batch}})
}

func TestBatchCountsTheHighestCostOfAnyPatient(t *testing.T) {
	policies := []*pomonav1.Policy{{CapacityUnits: 1 << 20}}
	rapid.Check(t, func(t *rapid.T) {
		index := rapid.OneOf(rapid.Uint32Range(0, 20), rapid.Uint32Range(0, 3*patient.BlockSlotCount))
		indexesByHold := rapid.SliceOfN(rapid.SliceOfNDistinct(index, 1, 8, rapid.ID), 1, 40).Draw(t, "indexesByHold")
		unitsByPatient, expectedUnits := map[patient.Index]uint64{}, uint64(0)
		for _, index := range slices.Concat(indexesByHold...) {
			unitsByPatient[index] += 7
			expectedUnits = max(expectedUnits, unitsByPatient[index])
		}
		if costUnits, _ := AppendCosts(nil, testShard, encodeBatch(indexesByHold), nil, policies); !slices.Equal(costUnits, []uint64{expectedUnits}) {
			t.Fatalf("costs are %v, expected %d", costUnits, expectedUnits)
		}
	})
}

func TestBatchAboveMaxComparedPatientCountCountsEachHold(t *testing.T) {
	for patientCount, expectedUnits := range map[int]uint64{maxComparedPatientCount: 7, maxComparedPatientCount + 1: 14} {
		indexes := make([]patient.Index, patientCount)
		for position := range indexes {
			indexes[position] = patient.Index(position)
		}
		encoded := encodeBatch([][]patient.Index{indexes[:1], indexes[1:]})
		costUnits, _ := AppendCosts(nil, testShard, encoded, nil, []*pomonav1.Policy{{CapacityUnits: 100}})
		if !slices.Equal(costUnits, []uint64{expectedUnits}) {
			t.Errorf("costs of %d patients are %v, expected %d", patientCount, costUnits, expectedUnits)
		}
	}
}

func TestClassifyingAReserveAllocatesNothing(t *testing.T) {
	encoded, costUnits := protocodec.MustMarshal(makeReserve("", 7, 0, 9)), make([]uint64, 0, 3)
	if allocationCount := testing.AllocsPerRun(10, func() {
		FindRule(testShard, encoded, false)
		costUnits, _ = AppendCosts(costUnits[:0], testShard, encoded, nil, nil)
	}); allocationCount != 0 || !slices.Equal(costUnits, []uint64{7, 0, 9}) {
		t.Errorf("costs are %v after %v allocations", costUnits, allocationCount)
	}
}

// FuzzFindRule compares the scan of a command with its decoder, for what the ledger's encoder produces.
func FuzzFindRule(f *testing.F) {
	f.Add(protocodec.MustMarshal(makeReserve("", 7, 0, 9)))
	f.Add(protocodec.MustMarshal(makeReserve("study", 1)))
	f.Add(encodeBatch([][]patient.Index{{1, 2}, {2, 3}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		for _, id := range []sharding.GroupID{sharding.Catalog, testShard, testDecisionGroup} {
			FindRule(id, encoded, false)
			IsGatedQuery(id, encoded)
			AppendCosts(nil, id, encoded, encoded, nil)
		}
		var command statev1.ShardCommand
		if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(encoded, &command) != nil || command.GetReserve() == nil {
			return
		}
		encoded = protocodec.MustMarshal(&command)
		costUnits, _ := AppendCosts(nil, testShard, encoded, nil, nil)
		isCounted := FindRule(testShard, encoded, false) == RuleCountHold
		if !slices.Equal(costUnits, command.GetReserve().CostUnits) || isCounted != (command.GetReserve().Study == "") {
			t.Errorf("%v has costs %v, and isCounted is %v", &command, costUnits, isCounted)
		}
	})
}
