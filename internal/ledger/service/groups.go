package service

import (
	"context"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// This file has what the service does because the count of decision groups can rise.

// AddDecisionGroups implements LedgerService.
func (service *Service) AddDecisionGroups(
	ctx context.Context, request *pomonav1.AddDecisionGroupsRequest,
) (*pomonav1.AddDecisionGroupsResponse, error) {
	return service.members.AddDecisionGroups(ctx, request)
}

// checkGroupIndex asks decision group 0 before it refuses an index for good, because the node's placement may be stale.
func (service *Service) checkGroupIndex(ctx context.Context, field string, index uint32) error {
	groupCount := service.members.Placements.GetListedLayout().DecisionGroupCount
	if int(index) < groupCount {
		return nil
	}
	if currentCount, err := service.coordinator.FetchGroupCount(ctx); err == nil && int(index) < currentCount {
		return apierror.New(apierror.Unavailable, "%s is %d, and this node has not learned of that group yet", field, index)
	}
	return checkIndex(field, index, groupCount)
}

// getHintLayout returns a layout in which the study of request, if it has one, hashes to its owner.
func (service *Service) getHintLayout(request any) sharding.Layout {
	layout := service.getLayout()
	if layout.AddedGroupCount == 0 {
		return layout
	}
	name := sharding.FindStudyName(request)
	if cached, found := service.definitionsByStudy.Load(name); found {
		return layout.RewindTo(name, cached.(*studyDefinition).group)
	}
	return layout
}

// proposeToDecisionGroups also reaches the groups that a result names, and that the node's placement may lack.
func (service *Service) proposeToDecisionGroups(ctx context.Context, command *statev1.DecisionCommand) error {
	for firstIndex, groupCount := 0, service.getLayout().DecisionGroupCount; firstIndex < groupCount; {
		proposals, ctx := errgroup.WithContext(ctx)
		results := make([]*statev1.DecisionResult, groupCount-firstIndex)
		for offset := range results {
			id := sharding.MakeDecisionGroupID(uint32(firstIndex + offset))
			proposals.Go(func() (err error) {
				results[offset], err = service.router.ProposeDecision(ctx, id, proto.CloneOf(command))
				return err
			})
		}
		if err := proposals.Wait(); err != nil {
			return err
		}
		firstIndex, groupCount = groupCount, raiseGroupCount(groupCount, results)
	}
	return nil
}

// raiseGroupCount returns the highest among groupCount and the counts of results.
func raiseGroupCount(groupCount int, results []*statev1.DecisionResult) int {
	for _, result := range results {
		groupCount = max(groupCount, int(result.GetDecisionGroupCount()))
	}
	return groupCount
}
