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
