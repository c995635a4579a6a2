package aggregator

import (
	"context"
	"log/slog"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// layoutInterval bounds how long the first study of an added decision group waits for an aggregator.
const layoutInterval = 2 * time.Second

// watchDecisionGroups calls startLease once for each of groupCount decision groups, and for each one that is added until ctx ends.
func (aggregator *aggregator) watchDecisionGroups(ctx context.Context, groupCount uint32, startLease func(decisionGroup uint32)) {
	for nextGroup := uint32(0); ; {
		for ; nextGroup < groupCount; nextGroup++ {
			startLease(nextGroup)
		}
		if transport.Sleep(ctx, layoutInterval) != nil {
			return
		}
		// The next iteration repeats a failed call.
		if layout, err := aggregator.ledger.GetLayout(ctx, &pomonav1.GetLayoutRequest{}); err == nil && layout.DecisionGroupCount > groupCount {
			groupCount = layout.DecisionGroupCount
			slog.Info("the ledger has added decision groups", "decision_group_count", groupCount)
		}
	}
}
