package router

import (
	"context"
	"errors"
	"slices"
	"sync"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/batching"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/replication"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// ExecuteCalls implements PeerService.ExecuteCalls.
func (router *Router) ExecuteCalls(ctx context.Context, request *peerv1.ExecuteCallsRequest) (*peerv1.ExecuteCallsResponse, error) {
	// With another shard count, the sender would give a patient a second allowance.
	if layout := (sharding.Layout{ShardCount: int(request.ShardCount), DecisionGroupCount: int(request.DecisionGroupCount)}); layout != router.options.Layout {
		router.options.Logger.Error("refused a ledger node with another layout", "peer", transport.GetPrincipal(ctx), "layout", layout, "expected", router.options.Layout)
		return nil, apierror.New(apierror.InvalidArgument, "layout is %+v, expected %+v", layout, router.options.Layout)
	}
	if len(request.Calls) < 1 || len(request.Calls) > batching.MaxBatchLength {
		return nil, apierror.New(apierror.InvalidArgument, "calls has %d elements, expected 1 to %d", len(request.Calls), batching.MaxBatchLength)
	}
	group, found := router.groups[sharding.GroupID(request.GroupId)]
	if !found {
		return nil, apierror.New(apierror.InvalidArgument, "%s does not exist", sharding.GroupID(request.GroupId))
	}
	results := make([]*peerv1.CallResult, len(request.Calls))
	var running sync.WaitGroup
	view := group.view.Load()
	for index, call := range request.Calls {
		if queue := view.findQueue(ctx, call); queue != nil && view.leaderID == router.options.NodeID {
			// The call joins this node's own, and those of other nodes.
			running.Add(1)
			queue.addCall(queuedCall{ctx, call, func(result *peerv1.CallResult) {
				results[index] = result
				running.Done()
			}})
		} else {
			running.Go(func() { results[index] = router.executeBatch(ctx, group.id, request.Calls[index:index+1])[0] })
		}
	}
	running.Wait()
	return &peerv1.ExecuteCallsResponse{Results: results}, nil
}

// executeBatch runs calls, which are of one kind, on this node's replica.
func (router *Router) executeBatch(ctx context.Context, id sharding.GroupID, calls []*peerv1.Call) []*peerv1.CallResult {
	// A large call is alone in its batch.
	if first := calls[0]; first.GetKind() == peerv1.CallKind_CALL_KIND_PROPOSE && len(first.Payload) > maxBatchedPayloadBytes {
		propose := func() *peerv1.CallResult { return router.callReplica(router.ctx, id, calls)[0] }
		return []*peerv1.CallResult{router.groups[id].largeProposals.joinProposal(ctx, first.Payload, propose)}
	}
	return router.callReplica(ctx, id, calls)
}

func (router *Router) callReplica(ctx context.Context, id sharding.GroupID, calls []*peerv1.Call) []*peerv1.CallResult {
	results := make([]*peerv1.CallResult, len(calls))
	var err error
	switch host, kind := router.options.Host, calls[0].GetKind(); kind {
	case peerv1.CallKind_CALL_KIND_PROPOSE:
		commands := make([][]byte, len(calls))
		for index, call := range calls {
			commands[index] = call.Payload
		}
		var outcomes []replication.Outcome
		outcomes, err = host.ProposeBatch(ctx, uint32(id), commands)
		for index, outcome := range outcomes {
			results[index] = newCallResult(id, outcome.Result, outcome.Err)
		}
	case peerv1.CallKind_CALL_KIND_QUERY:
		err = host.Read(ctx, uint32(id), func(machine statestore.StateMachine) {
			for index, call := range calls {
				results[index] = &peerv1.CallResult{Payload: machine.Query(call.Payload)}
			}
		})
	case peerv1.CallKind_CALL_KIND_PROBE:
		err = host.Read(ctx, uint32(id), func(statestore.StateMachine) {})
		results[0] = &peerv1.CallResult{}
	default:
		results[0] = &peerv1.CallResult{Error: apierror.NewDetail(apierror.InvalidArgument, "kind is %v, which is not defined", kind)}
	}
	if err != nil {
		return slices.Repeat([]*peerv1.CallResult{newCallResult(id, nil, err)}, len(calls))
	}
	return results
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
	if notLeader, found := errors.AsType[*replication.NotLeaderError](err); found {
		result.LeaderNodeId = notLeader.LeaderID
	}
	return result
}

// ListReplicas implements PeerService.ListReplicas.
func (router *Router) ListReplicas(context.Context, *peerv1.ListReplicasRequest) (*peerv1.ListReplicasResponse, error) {
	response := &peerv1.ListReplicasResponse{ShardCount: uint32(router.options.Layout.ShardCount), DecisionGroupCount: uint32(router.options.Layout.DecisionGroupCount)}
	response.Version, response.Callers = clusterversion.Current, router.options.Callers.ListServers()
	response.ShedWork = router.options.Admission.ListShedWork()
	for _, status := range router.options.Host.ListStatuses() {
		if status.Role == replication.RoleRemoved {
			continue
		}
		response.Replicas = append(response.Replicas, &peerv1.Replica{GroupId: status.GroupID, Status: &pomonav1.ReplicaStatus{
			NodeId:         router.options.NodeID,
			Reachable:      true,
			Learner:        status.Role == replication.RoleLearner,
			Recovering:     status.Role == replication.RoleRecovering || status.Role == replication.RoleDiverged,
			Diverged:       status.Role == replication.RoleDiverged,
			AppliedIndex:   status.AppliedIndex,
			AwaitedNodeIds: status.AwaitedPeers,
		}})
	}
	return response, nil
}

// SurveyNodes returns the description of each node that answers before ctx ends.
func (router *Router) SurveyNodes(ctx context.Context) map[uint64]*peerv1.ListReplicasResponse {
	local, _ := router.ListReplicas(ctx, nil)
	descriptions := map[uint64]*peerv1.ListReplicasResponse{router.options.NodeID: local}
	var mutex sync.Mutex
	router.CallEachPeer(func(peer *Peer) {
		if response, err := peer.DescribeNode(ctx); err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			descriptions[peer.NodeID] = response
		}
	})
	return descriptions
}
