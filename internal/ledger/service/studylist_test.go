package service

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

func TestStudyPageWaitsForASlowLinkButNotForAStalledGroup(t *testing.T) {
	const bytesPerSecond = 1 << 20
	synctest.Test(t, func(t *testing.T) {
		queryGroup := func(ctx context.Context, id sharding.GroupID, query *statev1.DecisionQuery) (*statev1.DecisionResult, error) {
			duration := time.Duration(query.StudyPage.MaxBytes) * time.Second / bytesPerSecond
			if id.GetIndex() == 1 {
				duration = callTimeout
			}
			return &statev1.DecisionResult{}, transport.Sleep(ctx, duration)
		}
		_, errs := queryStudyPages(t.Context(), queryGroup, []*pomonav1.StudyCursor{{DecisionGroup: 0}, {DecisionGroup: 1}})
		if errs[0] != nil || errs[1] == nil {
			t.Errorf("errors are %v, expected one only for the stalled group 1", errs)
		}
	})
}
