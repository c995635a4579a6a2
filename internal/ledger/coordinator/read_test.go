package coordinator

import (
	"context"
	"testing"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// scriptedReads answers the shard's queries with balances, in order, and each hold with its resolution.
type scriptedReads struct {
	Environment
	balances              []*statev1.Balance
	resolutionsBySequence map[uint64]*statev1.HoldResolution
}

func (reads *scriptedReads) RunCalls(_ context.Context, calls []router.Call) {
	for _, call := range calls {
		switch result := call.Result.(type) {
		case *statev1.ShardResult:
			result.Balance, reads.balances = reads.balances[0], reads.balances[1:]
		case *statev1.DecisionResult:
			for _, sequence := range call.Request.(*statev1.DecisionQuery).GetResolveHolds().Sequences {
				result.Resolutions = append(result.Resolutions, reads.resolutionsBySequence[sequence])
			}
		}
	}
}

func TestReadCountsOnlyDecisionsThatPrecedeItsBalance(t *testing.T) {
	const heldUnits, released, charged, undecided, settled, releasedLater, releasedLast = 20, 1, 2, 3, 4, 5, 6
	resolutionsBySequence := map[uint64]*statev1.HoldResolution{
		released:      {State: statev1.HoldState_HOLD_STATE_DECIDED},
		charged:       {State: statev1.HoldState_HOLD_STATE_DECIDED, ChargedUnits: heldUnits},
		undecided:     {State: statev1.HoldState_HOLD_STATE_UNDECIDED},
		settled:       {State: statev1.HoldState_HOLD_STATE_SETTLED},
		releasedLater: {State: statev1.HoldState_HOLD_STATE_DECIDED},
		releasedLast:  {State: statev1.HoldState_HOLD_STATE_DECIDED},
	}
	for name, testCase := range map[string]struct {
		// sequencesByRead has the holds of each read that the shard must get.
		sequencesByRead [][]uint64
		expected        *pomonav1.GetBudgetResponse
	}{
		"undecided hold": {[][]uint64{{undecided}}, &pomonav1.GetBudgetResponse{ReservedUnits: 20, RemainingUnits: 80}},
		"settled hold":   {[][]uint64{{settled}, {}}, &pomonav1.GetBudgetResponse{RemainingUnits: 100}},
		"commit between the balance and a release": {
			[][]uint64{{released}, {released, charged}, {released, charged}},
			&pomonav1.GetBudgetResponse{CommittedUnits: 20, RemainingUnits: 80},
		},
		"release after every read": {
			[][]uint64{{released}, {released, releasedLater}, {released, releasedLater, releasedLast}},
			&pomonav1.GetBudgetResponse{ReservedUnits: 20, RemainingUnits: 80, Provisional: true},
		},
	} {
		reads, policy := &scriptedReads{resolutionsBySequence: resolutionsBySequence}, &pomonav1.Policy{CapacityUnits: 100}
		for _, sequences := range testCase.sequencesByRead {
			balance := &statev1.Balance{Policy: policy, RemainingUnits: policy.CapacityUnits - heldUnits*uint64(len(sequences))}
			for _, sequence := range sequences {
				balance.Holds = append(balance.Holds, &statev1.PatientHold{Id: &statev1.HoldID{Sequence: sequence}, HeldUnits: heldUnits})
			}
			reads.balances = append(reads.balances, balance)
		}
		protocol := NewProtocol(reads, sharding.Layout{ShardCount: 1, DecisionGroupCount: 1})
		budget := testutil.Must(protocol.ReadBalance(t.Context(), 0, &statev1.GetBalance{}))
		if testCase.expected.Policy = policy; !proto.Equal(budget, testCase.expected) || len(reads.balances) > 0 {
			t.Errorf("%s: budget is %v with %d balances unread, expected %v", name, budget, len(reads.balances), testCase.expected)
		}
	}
}
