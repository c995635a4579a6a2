package frozen

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup"
	"github.com/pomona-consortium/pomona/internal/backup/frozen/receipt"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ledger/state/catalog"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// replayNodeUpdates changes LostNodes from the backup's nodes to those at the loss, and checks that those have stopped too.
// It follows the receipts.
func (state *preparation) replayNodeUpdates(ctx context.Context, configuration *config.Config, restored *catalog.Catalog) error {
	nodes := state.prepared.LostNodes
	slices.SortStableFunc(state.nodeReceipts, func(first, second receipt.Receipt) int { return first.Time.Compare(second.Time) })
	for _, stored := range state.nodeReceipts {
		// An earlier update is in the backup, or belongs to a ledger that a restore has replaced.
		if stored.Time.Before(state.getBackupTime()) {
			continue
		}
		var request pomonav1.UpdateNodesRequest
		if err := proto.Unmarshal(stored.Details.NodeAddition.AcceptedRequest, &request); err != nil {
			return fmt.Errorf("a receipt's accepted_request: %w", err)
		}
		nodes = applyNodeUpdate(nodes, &request)
	}
	if len(state.nodeReceipts) > 0 {
		if err := state.checkNodesStopped(ctx, configuration, nodes); err != nil {
			return err
		}
	}
	for _, node := range nodes {
		if node.State == placement.Removing {
			node.State = placement.Removed
		}
	}
	state.prepared.LostNodes = restored.InheritRemovedNodes(nodes)
	return nil
}

// checkReplacedNodesStopped probes each cluster that a restore has replaced since the last backup. Its nodes may have
// been only unreachable when that restore was prepared.
func (state *preparation) checkReplacedNodesStopped(ctx context.Context, configuration *config.Config) error {
	index := state.backup.Index
	for index.SourceId != "" {
		err := state.checkNodesStopped(ctx, configuration, index.LostNodes)
		if err != nil {
			return err
		}
		// The restore needs no earlier index, so a damaged one must not prevent it.
		if index, err = state.backup.Source.ReadIndex(ctx, index.SourceId); repository.IsDamage(err) {
			break
		} else if err != nil {
			return err
		}
	}
	return state.checkRecordedAddresses(ctx, configuration, index.GetLostNodes())
}

// checkRecordedAddresses probes nodes, which the last backup dialed, and the clusters that any applied restore
// replaced or started. Only an authenticated node is an error, because another service may have taken a former address.
func (state *preparation) checkRecordedAddresses(ctx context.Context, configuration *config.Config, nodes []*pomonav1.LedgerNode) error {
	source := state.backup.Source
	witnessesByID, err := source.ListApplied(ctx)
	if err != nil {
		return err
	}
	for restoreID := range witnessesByID {
		// The index may have been pruned.
		index, err := source.ReadIndex(ctx, restoreID)
		if err != nil && !repository.IsDamage(err) {
			return err
		}
		_, firstNodes, err := backup.ListAppliedNodes(ctx, source, restoreID)
		if err != nil {
			return err
		}
		nodes = slices.Concat(nodes, index.GetLostNodes(), firstNodes)
	}
	var addresses []string
	for _, node := range nodes {
		if node.State != placement.Removed && !slices.Contains(addresses, node.Address) {
			addresses = append(addresses, node.Address)
		}
	}
	_, err = backup.ProbeAddresses(ctx, configuration, addresses)
	return err
}

// applyNodeUpdate returns nodes with the additions and removals of request, which it may already have.
func applyNodeUpdate(nodes []*pomonav1.LedgerNode, request *pomonav1.UpdateNodesRequest) []*pomonav1.LedgerNode {
	var replacedZone string
	for _, nodeID := range request.RemovedNodeIds {
		if node := placement.FindNode(nodes, nodeID); node != nil {
			node.State, replacedZone = max(node.State, placement.Removing), node.Zone
		}
	}
	for _, added := range request.AddedNodes {
		node := placement.FindNode(nodes, added.Id)
		if node == nil {
			node = &pomonav1.LedgerNode{Id: added.Id, State: placement.Active}
			nodes = append(nodes, node)
		}
		node.Address, node.Zone = added.Address, cmp.Or(added.Zone, node.Zone, replacedZone)
	}
	return nodes
}
