package service

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/ops/health"
)

// surveyTimeout bounds a call that asks every node, and reports those that do not answer.
const surveyTimeout = 1500 * time.Millisecond

// groupSurveyTimeout bounds the status query to each group. It covers the router's search for a route around a cut link.
const groupSurveyTimeout = 2500 * time.Millisecond

// GetLayout implements LedgerService.
func (service *Service) GetLayout(context.Context, *pomonav1.GetLayoutRequest) (*pomonav1.GetLayoutResponse, error) {
	return &pomonav1.GetLayoutResponse{
		ShardCount:         uint32(service.shardCount),
		DecisionGroupCount: uint32(service.getLayout().DecisionGroupCount),
		ClusterVersion:     service.members.Placements.GetClusterVersion(),
	}, nil
}

// GetStatus implements LedgerService.
func (service *Service) GetStatus(ctx context.Context, request *pomonav1.GetStatusRequest) (*pomonav1.GetStatusResponse, error) {
	response, aggregators := service.describeLedger(ctx)
	if request.ProbeAggregators {
		response.Aggregators = service.probeAggregators(ctx, aggregators)
	}
	return response, nil
}

// describeLedger returns the status of the nodes and groups, and the holder of each lease.
func (service *Service) describeLedger(ctx context.Context) (*pomonav1.GetStatusResponse, []leaseHolder) {
	groupCtx, cancel := context.WithTimeout(ctx, groupSurveyTimeout)
	defer cancel()
	ids := service.router.ListGroups()
	response := &pomonav1.GetStatusResponse{Ready: true, Groups: make([]*pomonav1.GroupStatus, len(ids))}
	holdersByGroup := make([][]leaseHolder, len(ids))
	var running sync.WaitGroup
	for index, id := range ids {
		running.Go(func() { response.Groups[index], holdersByGroup[index] = service.describeGroup(groupCtx, id) })
	}
	nodeCtx, cancelNodeSurvey := context.WithTimeout(ctx, surveyTimeout)
	defer cancelNodeSurvey()
	descriptions := service.router.SurveyNodes(nodeCtx)
	running.Wait()

	current := service.members.Placements.GetPlacement()
	response.PlacementVersion, response.Rebalancing, response.Archive = current.Version, current.Rebalancing || current.IsGrowing, current.Archive
	response.ClusterVersion, response.ServerVersions = clusterversion.Normalize(current.ClusterVersion), mergeServerVersions(descriptions)
	response.Ledger = service.manifests.DescribeLedger()
	response.Ready = response.ClusterVersion >= clusterversion.MinCompatible && response.Ledger.Refusal == ""
	acknowledgementDelays := service.fetchAcknowledgementDelays(ctx, ids, response.Groups, descriptions)
	for _, node := range service.members.Placements.ListNodes() {
		description, isReachable := descriptions[node.Id]
		if principal := identity.NewLedgerPrincipal(node.Id).String(); isReachable {
			// The node's answer is newer than its last refused call.
			response.ServerVersions = slices.DeleteFunc(response.ServerVersions,
				func(server *pomonav1.ServerVersion) bool { return server.Principal == principal })
		}
		response.Nodes = append(response.Nodes, &pomonav1.NodeStatus{
			Id: node.Id, State: node.State, Address: node.Address, Zone: node.Zone, Excused: service.members.Host.IsExcused(node.Id),
			Reachable: isReachable, Version: description.GetVersion(), ShedWork: description.GetShedWork(), Archive: description.GetArchive(),
		})
		for _, replica := range description.GetReplicas() {
			if index, found := slices.BinarySearch(ids, sharding.GroupID(replica.GroupId)); found {
				response.Groups[index].Replicas = append(response.Groups[index].Replicas, replica.Status)
			}
		}
	}
	response.GroupAddition = placement.DescribeAddition(current, response.Nodes)
	for index, group := range response.Groups {
		placed := placement.FindGroup(current, uint32(ids[index]))
		for _, nodeID := range placement.ListHosts(placed) {
			if !slices.ContainsFunc(group.Replicas, func(replica *pomonav1.ReplicaStatus) bool { return replica.NodeId == nodeID }) {
				group.Replicas = append(group.Replicas, &pomonav1.ReplicaStatus{NodeId: nodeID})
			}
		}
		for _, replica := range group.Replicas {
			replica.Leaving = !slices.Contains(placed.GetVoters(), replica.NodeId)
		}
		slices.SortFunc(group.Replicas, func(a, b *pomonav1.ReplicaStatus) int { return cmp.Compare(a.NodeId, b.NodeId) })
		addWriteDelays(group, acknowledgementDelays[index])
		needsAggregator := group.Kind == pomonav1.GroupKind_GROUP_KIND_DECISION && !response.Ledger.IsRehearsal
		if group.LeaderNodeId == 0 || health.IsStalled(group.CommitDelayMs) || (needsAggregator && len(group.Aggregators) == 0) {
			response.Ready = false
		}
	}
	return response, slices.Concat(holdersByGroup...)
}

// fetchAcknowledgementDelays returns the delays that the leader of each of groups reports. It asks a leader that descriptions
// lacks through other nodes, because that one has confirmed the group's query through a proxy.
func (service *Service) fetchAcknowledgementDelays(
	ctx context.Context, ids []sharding.GroupID, groups []*pomonav1.GroupStatus, descriptions map[uint64]*peerv1.ListReplicasResponse,
) []map[uint64]uint64 {
	var missingIDs []uint64
	for _, group := range groups {
		if group.LeaderNodeId != 0 && descriptions[group.LeaderNodeId] == nil {
			missingIDs = append(missingIDs, group.LeaderNodeId)
		}
	}
	reached, delays := service.router.SurveyThroughProxies(ctx, descriptions, missingIDs), make([]map[uint64]uint64, len(ids))
	maps.Copy(reached, descriptions)
	for nodeID, description := range reached {
		for _, replica := range description.Replicas {
			// The status names the leader that confirmed its query, which a deposed one cannot.
			if index, found := slices.BinarySearch(ids, sharding.GroupID(replica.GroupId)); found && nodeID == groups[index].LeaderNodeId {
				delays[index] = replica.AcknowledgementDelaysMs
			}
		}
	}
	return delays
}

// addWriteDelays adds the leader's delays, which are by voter, to those of group's replicas, and derives that of a commit.
func addWriteDelays(group *pomonav1.GroupStatus, acknowledgementDelaysMs map[uint64]uint64) {
	var voterDelaysMs []uint64
	for _, replica := range group.Replicas {
		if delayMs, isVoter := acknowledgementDelaysMs[replica.NodeId]; isVoter {
			replica.WriteDelayMs = max(replica.WriteDelayMs, delayMs)
			voterDelaysMs = append(voterDelaysMs, replica.WriteDelayMs)
		}
	}
	if slices.Sort(voterDelaysMs); len(voterDelaysMs) > 0 {
		group.CommitDelayMs = voterDelaysMs[len(voterDelaysMs)/2]
	}
}

// UpdateNodes implements LedgerService.
func (service *Service) UpdateNodes(ctx context.Context, request *pomonav1.UpdateNodesRequest) (*pomonav1.UpdateNodesResponse, error) {
	return service.members.UpdateNodes(ctx, request)
}

// UpdateArchive implements LedgerService.
func (service *Service) UpdateArchive(ctx context.Context, request *pomonav1.UpdateArchiveRequest) (*pomonav1.UpdateArchiveResponse, error) {
	return service.members.Archiver.UpdateArchive(ctx, request)
}

// ExcuseNode implements LedgerService.
func (service *Service) ExcuseNode(ctx context.Context, request *pomonav1.ExcuseNodeRequest) (*pomonav1.ExcuseNodeResponse, error) {
	return service.members.ExcuseNode(ctx, request)
}

// describeGroup returns all of a group's status but its replicas, and the holders of its leases.
func (service *Service) describeGroup(ctx context.Context, id sharding.GroupID) (*pomonav1.GroupStatus, []leaseHolder) {
	status := &pomonav1.GroupStatus{Kind: id.GetKind(), Index: id.GetIndex()}
	var holders []leaseHolder
	var err error
	switch status.Kind {
	case pomonav1.GroupKind_GROUP_KIND_BUDGET_SHARD:
		var result *statev1.ShardResult
		result, err = service.router.QueryShard(ctx, status.Index,
			&statev1.ShardQuery{Operation: &statev1.ShardQuery_GetStatistics{GetStatistics: &statev1.GetShardStatistics{}}})
		status.PatientCount, status.ReservationCount = result.Statistics.GetPatientCount(), result.Statistics.GetHoldCount()
		status.UnrestatedCount = result.Statistics.GetUnrestatedCount()
	case pomonav1.GroupKind_GROUP_KIND_DECISION:
		var result *statev1.DecisionResult
		result, err = service.router.QueryDecisions(ctx, id,
			&statev1.DecisionQuery{Operation: &statev1.DecisionQuery_GetStatistics{GetStatistics: &statev1.GetDecisionStatistics{}}})
		statistics := result.Statistics
		status.ReservationCount, status.OldestReservationAgeMs = statistics.GetUndecidedCount(), statistics.GetOldestUndecidedAgeMs()
		status.UnsettledDecisionCount, status.Aggregators = statistics.GetUnsettledDecisionCount(), statistics.GetAggregators()
		status.BlockedShards = statistics.GetBlockedShards()
		for index, address := range statistics.GetAggregatorAddresses() {
			holders = append(holders, leaseHolder{status.Aggregators[index], address})
		}
	default:
		_, err = service.policies.ListPolicies(ctx)
	}
	if leader, found := service.router.FindLeader(id); found && err == nil {
		status.LeaderNodeId = leader.Id
	}
	return status, holders
}
