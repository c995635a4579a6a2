package membership

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ledger/policycache"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// The catalog's content flows from its replicas down a tree of long polls. Each
// node also polls one random node at a time, which repairs the tree around a
// failure. So a node makes two polls and serves about treeDegree + 1, whatever
// the cluster's size.
const (
	treeDegree   = 8
	pollDuration = 5 * time.Second
	pollTimeout  = 2 * pollDuration
	// pollInterval separates two polls, and lets changes accumulate.
	pollInterval = 100 * time.Millisecond
)

func (manager *Manager) mergeCatalog(candidate *statev1.Placement, policies []*pomonav1.Policy) {
	if len(policies) > 0 {
		manager.Policies.MergePolicies(policies)
	}
	if err := manager.Placements.MergePlacement(candidate); err != nil {
		manager.Logger.Error("cannot cache the placement", "error", err)
	}
}

// watchLocalCatalog caches what this node's replica of the catalog has applied.
func (manager *Manager) watchLocalCatalog(ctx context.Context) {
	listPolicies := &statev1.CatalogQuery{Operation: &statev1.CatalogQuery_ListPolicies{ListPolicies: &pomonav1.ListPoliciesRequest{}}}
	for ctx.Err() == nil {
		applied, err := manager.Host.WatchApplied(uint32(sharding.Catalog))
		if err != nil {
			return
		}
		// Both results are empty while the replica is recovering.
		placementResult, _ := manager.Router.QueryLocalCatalog(getPlacementQuery)
		policiesResult, _ := manager.Router.QueryLocalCatalog(listPolicies)
		manager.mergeCatalog(placementResult.GetPlacement(), policiesResult.GetPolicies())
		select {
		case <-applied:
		case <-ctx.Done():
		}
	}
}

// findParent returns the node that nodeID watches in the tree, or zero for a
// root or an unknown node. The catalog's voters are the roots.
func findParent(current *statev1.Placement, nodeID uint64) uint64 {
	roots := placement.FindGroup(current, uint32(sharding.Catalog)).GetVoters()
	order := slices.Clone(roots)
	for _, node := range current.Nodes {
		if node.State != placement.Removed && !slices.Contains(roots, node.Id) {
			order = append(order, node.Id)
		}
	}
	if rank := slices.Index(order, nodeID); len(roots) > 0 && rank >= len(roots) {
		return order[(rank-len(roots))/treeDegree]
	}
	return 0
}

func (manager *Manager) watchParent(ctx context.Context) {
	for transport.Sleep(ctx, pollInterval) == nil {
		current, changed := manager.Placements.WatchPlacement()
		if parent, found := manager.Router.FindPeer(findParent(current, manager.NodeID)); found {
			manager.pollPeer(ctx, parent)
			continue
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// watchRandomPeers includes the configured nodes, because every node of an old
// disk's placement may have left.
func (manager *Manager) watchRandomPeers(ctx context.Context) {
	for ctx.Err() == nil {
		nodes := slices.Concat(manager.Placements.ListNodes(), manager.Placements.ListConfiguredNodes())
		if nodes = slices.DeleteFunc(nodes, func(node *pomonav1.LedgerNode) bool { return node.Id == manager.NodeID }); len(nodes) > 0 {
			peer := manager.Router.NewPeer(nodes[rand.N(len(nodes))])
			manager.pollPeer(ctx, peer)
			peer.Close()
		}
		_ = transport.Sleep(ctx, pollInterval)
	}
}

// pollPeer ignores a failure, which the next poll repairs.
func (manager *Manager) pollPeer(ctx context.Context, peer *router.Peer) {
	request := &peerv1.WatchCatalogRequest{PlacementVersion: manager.Placements.GetPlacement().Version, ExcusedNodeIds: manager.listKnownExcuses()}
	policies, _ := manager.Policies.WatchPolicies()
	request.PolicyCount = uint32(len(policies))
	request.PolicyUpdateCount = policycache.ComputeVersion(policies) - uint64(len(policies))
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	response, err := peer.WatchCatalog(ctx, request)
	if response.GetNeedsPlacement() {
		// The peer may know no node that is still in the cluster, and so cannot poll one.
		request.Placement = manager.Placements.GetPlacement()
		response, err = peer.WatchCatalog(ctx, request)
	}
	if err == nil {
		manager.mergeCatalog(response.Placement, response.Policies)
		manager.adoptExcuses(ctx, response.ExcusedNodeIds)
	} else if connect.CodeOf(err) == connect.CodePermissionDenied {
		manager.CheckPeer(ctx, peer.NodeID)
	}
}

// WatchCatalog implements PeerService.WatchCatalog. A node that is behind the
// caller, or knows nothing, answers at once, so that the caller asks another.
func (manager *Manager) WatchCatalog(ctx context.Context, request *peerv1.WatchCatalogRequest) (*peerv1.WatchCatalogResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, pollDuration)
	defer cancel()
	if request.Placement != nil {
		manager.mergeCatalog(request.Placement, nil)
		return &peerv1.WatchCatalogResponse{}, nil
	}
	for {
		current, placementChanged := manager.Placements.WatchPlacement()
		policies, policiesChanged := manager.Policies.WatchPolicies()
		response := &peerv1.WatchCatalogResponse{NeedsPlacement: current.Version < request.PlacementVersion}
		if current.Version > request.PlacementVersion {
			response.Placement = current
		}
		if policycache.ComputeVersion(policies) > uint64(request.PolicyCount)+request.PolicyUpdateCount {
			response.Policies = policies
		}
		response.ExcusedNodeIds = manager.listExcusesBeyond(request.ExcusedNodeIds)
		if current.Version == 0 || current.Version != request.PlacementVersion || response.Policies != nil || len(response.ExcusedNodeIds) > 0 {
			return response, nil
		}
		select {
		case <-placementChanged:
		case <-policiesChanged:
		case <-ctx.Done():
			return response, nil
		case <-manager.Stopping:
			return nil, apierror.New(apierror.Unavailable, "node %d is shutting down", manager.NodeID)
		}
	}
}
