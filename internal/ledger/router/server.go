package router

import (
	"context"
	"errors"
	"time"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/archiver"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/replication"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// checkLayout refuses a sender with another layout, which could give a patient a second allowance.
func checkLayout(request *peerv1.ExecuteCallRequest, expected sharding.Layout) *pomonav1.Error {
	layout := sharding.Layout{ShardCount: int(request.ShardCount), DecisionGroupCount: int(request.DecisionGroupCount)}
	if layout != expected {
		return apierror.NewDetail(apierror.InvalidArgument, "layout is %+v, expected %+v", layout, expected)
	}
	return nil
}

// ExecuteCall implements PeerService.ExecuteCall.
func (router *Router) ExecuteCall(
	ctx context.Context, request *peerv1.ExecuteCallRequest,
) (*peerv1.ExecuteCallResponse, error) {
	if err := apierror.FromDetail(checkLayout(request, router.options.Layout)); err != nil {
		router.options.Logger.Error("refused a ledger node with another layout",
			"peer", transport.GetPrincipal(ctx), "error", err)
		return nil, err
	}
	id := sharding.GroupID(request.GroupId)
	if router.groups[id] == nil {
		return nil, apierror.New(apierror.InvalidArgument, "%s does not exist", id)
	}
	if request.HopCount > 0 {
		return &peerv1.ExecuteCallResponse{Result: router.groups[id].serveAsProxy(ctx, request)}, nil
	}
	return &peerv1.ExecuteCallResponse{Result: router.executeCall(ctx, id, request.Call)}, nil
}

// executeCall runs call on this node's replica.
func (router *Router) executeCall(ctx context.Context, id sharding.GroupID, call *peerv1.Call) *peerv1.CallResult {
	if call.GetKind() == peerv1.CallKind_CALL_KIND_PROPOSE && (len(call.Payload) > maxSmallCallBytes || ctx.Value(largeResultKey{}) != nil) {
		propose := func() *peerv1.CallResult { return router.proposeLargeCommand(ctx, id, call) }
		return router.groups[id].largeProposals.joinProposal(ctx, call.Payload, propose)
	}
	return router.callReplica(ctx, id, call, nil)
}

// proposeLargeCommand returns nil if ctx ends before the command is proposed, and otherwise does not depend on ctx. The node's
// window is for the sake of small transactions, so it delays neither their own commands, nor any while there are none.
// Nor does it apply between sites, where a command's time is distance, and small transactions gain nothing.
func (router *Router) proposeLargeCommand(ctx context.Context, id sharding.GroupID, call *peerv1.Call) *peerv1.CallResult {
	if call.IsPaced || !router.GetPacer().HasRecentArrival() || router.options.Admission.IsQuorumDistant() {
		return router.callReplica(router.ctx, id, call, nil)
	}
	release, err := router.window.acquireSpace(ctx, len(call.Payload))
	if err != nil {
		return nil
	}
	defer release()
	return router.callReplica(router.ctx, id, call, release)
}

// callReplica passes onApplied to [archiver.Archiver.Propose].
func (router *Router) callReplica(ctx context.Context, id sharding.GroupID, call *peerv1.Call, onApplied func()) *peerv1.CallResult {
	var payload []byte
	var err error
	switch kind := call.GetKind(); kind {
	case peerv1.CallKind_CALL_KIND_PROPOSE:
		payload, err = router.options.Archiver.Propose(ctx, uint32(id), call.Payload, call.IsSampled, onApplied)
	case peerv1.CallKind_CALL_KIND_QUERY:
		payload, err = router.options.Archiver.Query(ctx, uint32(id), call.Payload)
	case peerv1.CallKind_CALL_KIND_PROBE:
		err = router.options.Host.Read(ctx, uint32(id), func(statestore.StateMachine) {})
	default:
		return &peerv1.CallResult{Error: apierror.NewDetail(apierror.InvalidArgument, "kind is %v, which is not defined", kind)}
	}
	return newCallResult(id, payload, err)
}

func newCallResult(id sharding.GroupID, payload []byte, err error) *peerv1.CallResult {
	if err == nil {
		return &peerv1.CallResult{Payload: payload}
	}
	if errors.Is(err, replication.ErrOverloaded) {
		refusal := apierror.NewOverloadDetail(pomonav1.Resource_RESOURCE_DISK, fullQueueRetryDelay, "%s: %v", id, err)
		return &peerv1.CallResult{Error: refusal}
	}
	result := newUnavailableResult(err)
	if errors.Is(err, archiver.ErrUnavailable) {
		result.IsUnarchived, result.Payload = true, payload
	}
	if notLeader, found := errors.AsType[*replication.NotLeaderError](err); found {
		result.LeaderNodeId = notLeader.LeaderID
	}
	return result
}

// ListReplicas implements PeerService.ListReplicas.
func (router *Router) ListReplicas(ctx context.Context, request *peerv1.ListReplicasRequest) (*peerv1.ListReplicasResponse, error) {
	if nodeIDs := request.GetProxiedNodeIds(); len(nodeIDs) > 0 {
		return router.describeProxiedNodes(ctx, nodeIDs), nil
	}
	response := &peerv1.ListReplicasResponse{
		ShardCount:         uint32(router.options.Layout.ShardCount),
		DecisionGroupCount: uint32(router.options.Layout.DecisionGroupCount),
		TimeUnixNs:         time.Now().UnixNano(),
	}
	response.Version, response.Callers = clusterversion.Current, router.options.Callers.ListServers()
	response.ShedWork, response.Archive = router.options.Admission.ListShedWork(), router.options.Archiver.GetStatus()
	syncLatencyMs := uint64(router.options.Host.GetSyncLatency().Milliseconds())
	for _, status := range router.options.Host.ListStatuses() {
		if status.Role == replication.RoleRemoved {
			continue
		}
		replica := &peerv1.Replica{GroupId: status.GroupID, AcknowledgementDelaysMs: map[uint64]uint64{}, Status: &pomonav1.ReplicaStatus{
			NodeId:         router.options.NodeID,
			Reachable:      true,
			Learner:        status.Role == replication.RoleLearner,
			Recovering:     status.Role == replication.RoleRecovering || status.Role == replication.RoleDiverged,
			Diverged:       status.Role == replication.RoleDiverged,
			AppliedIndex:   status.AppliedIndex,
			AwaitedNodeIds: status.AwaitedPeers,
			AbsentNodeIds:  status.Absent,
			WriteDelayMs:   syncLatencyMs,
		}}
		if status.LeaderID == 0 {
			// No leader will commit an unfinished change, which may be why there is none.
			replica.Status.AbsentNodeIds = status.Uncounted
		}
		for nodeID, delay := range status.AcknowledgementDelays {
			replica.AcknowledgementDelaysMs[nodeID] = uint64(delay.Milliseconds())
		}
		response.Replicas = append(response.Replicas, replica)
	}
	return response, nil
}

// SurveyNodes returns the description of each node that answers before ctx ends.
func (router *Router) SurveyNodes(ctx context.Context) map[uint64]*peerv1.ListReplicasResponse {
	local, _ := router.ListReplicas(ctx, nil)
	descriptions := router.describePeers(ctx, router.listNodeIDs())
	descriptions[router.options.NodeID] = local
	return descriptions
}
