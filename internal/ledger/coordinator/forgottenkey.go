package coordinator

import (
	"context"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// CheckForgottenKey refuses a key that version 4 has dropped, and that its group cannot refuse yet. It searches the archive
// until the group has remembered every such key, and from then on makes no call. It fails if the key may be in a lost object.
func (protocol *Protocol) CheckForgottenKey(ctx context.Context, id *pomonav1.TransactionID) error {
	// Version 4 had no added groups.
	group := sharding.Layout{DecisionGroupCount: protocol.layout.GetFirstGroupCount()}.HashName(id.Key)
	remembersAll := &protocol.remembersAllKeys[group.GetIndex()]
	if remembersAll.Load() || protocol.isKeyCurrent(id.Key) {
		return nil
	}
	if page, err := protocol.readHistoryState(ctx, group); err != nil {
		return err
	} else if decision.CountForgottenRecords(page.Sealed) == 0 {
		remembersAll.Store(page.HasFifthVersion)
		return nil
	}
	operation := &statev1.DecisionQuery_GetOutcome{GetOutcome: decision.MakeTransactionSubject(id)}
	if _, err := protocol.queryDecisions(ctx, group, &statev1.DecisionQuery{Operation: operation}); err == nil {
		return nil
	}
	result, err := protocol.queryDecisions(ctx, group, &statev1.DecisionQuery{Operation: operation, FindsDroppedKey: true})
	if result.Reservation != nil || apierror.GetReason(err) == apierror.NotFound {
		return nil
	} else if err != nil {
		return err
	}
	return apierror.New(apierror.Stale, "%s, before the ledger's window of keys; reserve under a new key", decision.DescribeEnd(result.Outcome))
}

// CheckKeysRemembered must pass for each of the first groups, at version 5, before groups are added. A group takes a forgotten key back
// when it remembers it, and callers rely on a delegation never changing.
func (protocol *Protocol) CheckKeysRemembered(ctx context.Context, group sharding.GroupID) error {
	page, err := protocol.readHistoryState(ctx, group)
	if recordCount := decision.CountForgottenRecords(page.GetSealed()); recordCount > 0 {
		return apierror.New(apierror.Unavailable, "%s is reading the keys of version 4's history from the archive, with %d records left: "+
			"repeat the call afterwards", group, recordCount)
	}
	return err
}

func (protocol *Protocol) readHistoryState(ctx context.Context, group sharding.GroupID) (*statev1.HistoryPage, error) {
	state, err := protocol.queryDecisions(ctx, group, &statev1.DecisionQuery{Operation: &statev1.DecisionQuery_ReadHistory{ReadHistory: &statev1.ReadHistory{}}})
	return state.GetHistoryPage(), err
}

// isKeyCurrent reports whether key is a UUIDv7 of about this time, which spares frequent callers the search.
func (protocol *Protocol) isKeyCurrent(key string) bool {
	const tolerance = time.Minute
	now := protocol.environment.GetTime()
	return decision.IsKeyOlder(key, now.Add(tolerance).UnixMilli()) && !decision.IsKeyOlder(key, now.Add(-tolerance).UnixMilli())
}
