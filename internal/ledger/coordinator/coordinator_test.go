package coordinator

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

func TestBatchAnswersBoundsEachCommand(t *testing.T) {
	const half = decision.ChunkSize / 2
	for _, testCase := range []struct{ sizes, expectedLengths []int }{
		{nil, []int{0}},
		{[]int{half, half, 0}, []int{3}},
		{[]int{half, half, 1}, []int{2, 1}},
		{[]int{4 * half, 4 * half, 1, 1}, []int{1, 1, 2}},
	} {
		var answers []*statev1.ShardPatients
		for _, size := range testCase.sizes {
			answers = append(answers, &statev1.ShardPatients{PatientSet: make([]byte, size)})
		}
		batches := batchAnswers(answers, decision.ChunkSize)
		var lengths []int
		for _, batch := range batches {
			lengths = append(lengths, len(batch))
		}
		if !slices.Equal(lengths, testCase.expectedLengths) || !slices.Equal(slices.Concat(batches...), answers) {
			t.Errorf("sizes %v: batch lengths are %v, expected %v with every answer in order",
				testCase.sizes, lengths, testCase.expectedLengths)
		}
	}
}

func TestCheckMajorityAcceptsHalfOfTheShards(t *testing.T) {
	cohort := &Cohort{UnavailableShards: []uint32{0, 1, 2, 3}}
	if err := cohort.CheckMajority(2); err != nil {
		t.Errorf("2 of 4 shards: error is %v, expected none", err)
	}
	if err := cohort.CheckMajority(1); !apierror.IsRetryable(err) {
		t.Errorf("1 of 4 shards: error is %v, expected a retryable one", err)
	}
}

func TestSummarizeBalanceReturnsOnlyDecidedRefunds(t *testing.T) {
	policy := &pomonav1.Policy{CapacityUnits: 100}
	balance := &statev1.Balance{Policy: policy, RemainingUnits: 60, Holds: []*statev1.PatientHold{{HeldUnits: 30}}}
	held := &pomonav1.GetBudgetResponse{Policy: policy, CommittedUnits: 10, ReservedUnits: 30, RemainingUnits: 60}
	provisional := proto.CloneOf(held)
	provisional.Provisional = true
	for _, testCase := range []struct {
		resolution *statev1.HoldResolution
		expected   *pomonav1.GetBudgetResponse
	}{
		{nil, provisional},
		{&statev1.HoldResolution{State: statev1.HoldState_HOLD_STATE_UNDECIDED}, held},
		{&statev1.HoldResolution{State: statev1.HoldState_HOLD_STATE_UNDECIDED, Unopened: true}, provisional},
		{&statev1.HoldResolution{State: statev1.HoldState_HOLD_STATE_SETTLED}, provisional},
		{&statev1.HoldResolution{State: statev1.HoldState_HOLD_STATE_DECIDED, ChargedUnits: 25}, &pomonav1.GetBudgetResponse{Policy: policy, CommittedUnits: 35, RemainingUnits: 65}},
	} {
		if budget := summarizeBalance(balance, []*statev1.HoldResolution{testCase.resolution}); !proto.Equal(budget, testCase.expected) {
			t.Errorf("resolution %v: budget is %v, expected %v", testCase.resolution, budget, testCase.expected)
		}
	}
}

func TestStatementOmitsTheUnchargedPartOfARestoresShare(t *testing.T) {
	balance := &statev1.Balance{
		Policy: &pomonav1.Policy{CapacityUnits: 1000}, Statement: &pomonav1.Statement{RestoreUnits: 10}, UnchargedRestoreUnits: 7,
	}
	if statement := summarizeBalance(balance, nil).Statement; statement.RestoreUnits != 3 || statement.DirectTransactionUnits != 1000 {
		t.Errorf("the statement is %v, expected 3 of 1000 direct units to be a restore's", statement)
	}
}
