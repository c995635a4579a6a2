package history_test

import (
	"context"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive/history"
	"github.com/pomona-consortium/pomona/internal/ledger/coordinator"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
)

// queryEnvironment is a [coordinator.Environment] that only queries one decision group.
type queryEnvironment history.QueryFunc

func (queryEnvironment) GetTime() time.Time { return time.Time{} }

func (runQuery queryEnvironment) RunCalls(ctx context.Context, calls []router.Call) {
	for index, call := range calls {
		result, err := runQuery(ctx, call.Request.(*statev1.DecisionQuery))
		proto.Merge(call.Result, result)
		calls[index].Err = err
	}
}

func TestForgottenKeyIsSearchedInTheArchive(t *testing.T) {
	t.Parallel()
	history.CheckForgottenKeys(t, func(runQuery history.QueryFunc) func(context.Context, *pomonav1.TransactionID) error {
		return coordinator.NewProtocol(queryEnvironment(runQuery), sharding.Layout{ShardCount: 1, DecisionGroupCount: 1}).CheckForgottenKey
	})
}

func TestGroupsAreAddedOnlyOnceEveryKeyIsRemembered(t *testing.T) {
	for rememberedCount, isAllowed := range map[uint64]bool{0: false, 99: false, 100: true} {
		runQuery := func(context.Context, *statev1.DecisionQuery) (*statev1.DecisionResult, error) {
			sealed := &statev1.SealedHistory{DroppedPosition: 100, RememberedCount: rememberedCount}
			return &statev1.DecisionResult{HistoryPage: &statev1.HistoryPage{Sealed: sealed}}, nil
		}
		protocol := coordinator.NewProtocol(queryEnvironment(runQuery), sharding.Layout{ShardCount: 1, DecisionGroupCount: 1})
		if err := protocol.CheckKeysRemembered(t.Context(), sharding.MakeDecisionGroupID(0)); (err == nil) != isAllowed {
			t.Errorf("with %d of 100 records remembered, the error is %v", rememberedCount, err)
		}
	}
}
