package archiver

import (
	"log/slog"
	"path/filepath"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/placementcache"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/protocodec"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestOnlyTheDelegationsOfAFinishedGrowthAreKnownToBeArchived(t *testing.T) {
	layout := sharding.Layout{ShardCount: 1, DecisionGroupCount: 1}
	for _, testCase := range []struct {
		isGrowing, isExpected bool
		delegatedCount        uint32
	}{{false, true, 0}, {false, true, 4}, {false, false, 8}, {true, true, 2}, {true, false, 4}} {
		current := &statev1.Placement{Version: 1, IsGrowing: testCase.isGrowing, PreviousGroupCount: 2}
		for _, id := range layout.AddGroups(3).ListGroups() {
			current.Groups = append(current.Groups, &statev1.GroupPlacement{GroupId: uint32(id)})
		}
		placements := placementcache.Open(filepath.Join(t.TempDir(), "placement.cache"), layout, nil, slog.Default())
		testutil.RequireNoError(t, placements.MergePlacement(current))
		testutil.RequireNoError(t, placements.Flush())
		result := protocodec.MustMarshal(&statev1.DecisionResult{DecisionGroupCount: testCase.delegatedCount})
		if isArchived := (&Archiver{placements: placements}).isArchivedResult(&group{id: sharding.MakeDecisionGroupID(0)}, result); isArchived != testCase.isExpected {
			t.Errorf("isArchivedResult is %t for %+v", isArchived, testCase)
		}
	}
}
