package membership

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/callerversion"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

const (
	// peerTimeout bounds the wait for a node that may be down.
	peerTimeout = 2 * time.Second
	// maxAddedNodeCount bounds the connections that one call opens.
	maxAddedNodeCount = 1024
)

// UpdateNodes implements LedgerService.UpdateNodes.
func (manager *Manager) UpdateNodes(ctx context.Context, request *pomonav1.UpdateNodesRequest) (*pomonav1.UpdateNodesResponse, error) {
	if len(request.AddedNodes) > maxAddedNodeCount {
		return nil, apierror.New(apierror.InvalidArgument, "added_nodes has %d elements, expected at most %d",
			len(request.AddedNodes), maxAddedNodeCount)
	}
	for _, node := range request.AddedNodes {
		if err := (config.LedgerNode{ID: node.Id, Address: node.Address, Zone: node.Zone}).Validate("node"); err != nil {
			return nil, apierror.New(apierror.InvalidArgument, "%v", err)
		}
	}
	addedNodes, err := completeZones(manager.Placements.GetPlacement(), request)
	if err != nil {
		return nil, err
	}
	var checks errgroup.Group
	for _, node := range request.AddedNodes {
		checks.Go(func() error { return manager.checkNode(ctx, node) })
	}
	if err := checks.Wait(); err != nil {
		return nil, err
	}
	update := &statev1.UpdateNodes{
		AddedNodes:     addedNodes,
		DrainedNodeIds: request.DrainedNodeIds,
		RemovedNodeIds: request.RemovedNodeIds,
		BaseVersion:    request.BaseVersion,
	}
	// A change of the nodes must not wait for the cluster version, which cannot rise while a node is unreachable.
	update.RecordsFormerAddresses = manager.Placements.GetClusterVersion() >= clusterversion.Third
	updated, err := manager.proposeChange(ctx, &statev1.CatalogCommand{Operation: &statev1.CatalogCommand_UpdateNodes{UpdateNodes: update}})
	if err != nil {
		return nil, err
	}
	return &pomonav1.UpdateNodesResponse{PlacementVersion: updated.Version}, nil
}

// completeZones returns the added nodes, of which a known one keeps its zone by default. It refuses a new node
// that would have no zone beside nodes that have one, because the planner would count it as a further zone.
func completeZones(current *statev1.Placement, request *pomonav1.UpdateNodesRequest) (addedNodes []*pomonav1.LedgerNode, err error) {
	hasZones := slices.ContainsFunc(current.Nodes, func(node *pomonav1.LedgerNode) bool {
		return node.State == placement.Active && node.Zone != ""
	})
	isReplacement := len(request.AddedNodes) == 1 && len(request.RemovedNodeIds) == 1
	for _, added := range request.AddedNodes {
		known := placement.FindNode(current.Nodes, added.Id)
		if added.Zone == "" && hasZones && known == nil && !isReplacement {
			return nil, apierror.New(apierror.InvalidArgument,
				"node %d has no zone, but other nodes have one: add it as %d=%s@ZONE", added.Id, added.Id, added.Address)
		}
		addedNodes = append(addedNodes, &pomonav1.LedgerNode{Id: added.Id, Address: added.Address, Zone: cmp.Or(added.Zone, known.GetZone())})
	}
	return addedNodes, nil
}

// describeNode succeeds if node answers with its own certificate, whatever its version.
func (manager *Manager) describeNode(
	ctx context.Context, node *pomonav1.LedgerNode,
) (*peerv1.ListReplicasResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	peer := manager.Router.NewPeer(node)
	defer peer.Close()
	return peer.DescribeNode(ctx)
}

// checkNode returns nil if node answers with this cluster's layout and a version that it accepts.
func (manager *Manager) checkNode(ctx context.Context, node *pomonav1.LedgerNode) error {
	response, err := manager.describeNode(ctx, node)
	if err != nil {
		return apierror.New(apierror.Unavailable, "node %d does not answer at %s; start it with 'pomona ledger run' first: %v",
			node.Id, node.Address, err)
	}
	minVersion := callerversion.GetMinVersion(identity.RoleLedger, manager.Placements.GetClusterVersion())
	if response.Version == clusterversion.First && response.Version < minVersion {
		// A node of another restore denies the call's path, as one of version 1 does.
		return apierror.New(apierror.InvalidArgument, "node %d has version 1, expected at least version %d, or belongs to "+
			"a ledger that a restore has replaced: then empty its data directory", node.Id, minVersion)
	} else if response.Version < minVersion {
		return apierror.New(apierror.InvalidArgument, "node %d has version %d, expected at least version %d",
			node.Id, response.Version, minVersion)
	}
	if layout := manager.Router.GetLayout(); int(response.ShardCount) != layout.ShardCount || int(response.DecisionGroupCount) != layout.GetFirstGroupCount() {
		return apierror.New(apierror.InvalidArgument,
			"node %d has ledger.shard_count %d and ledger.decision_group_count %d, expected the layout of the other nodes' files: %d and %d",
			node.Id, response.ShardCount, response.DecisionGroupCount, layout.ShardCount, layout.GetFirstGroupCount())
	}
	return nil
}
