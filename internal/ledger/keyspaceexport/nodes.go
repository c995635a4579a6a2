package keyspaceexport

import (
	"context"
	"slices"
	"sync"
	"time"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	"github.com/pomona-consortium/pomona/api/pomona/peer/v1/peerv1connect"
	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

const placementTimeout = 2 * time.Second

// DiscoverNodes returns known, and then the other members and addresses that those nodes list. It skips a node that does not answer.
func (client Client) DiscoverNodes(ctx context.Context, known []*pomonav1.LedgerNode) []*pomonav1.LedgerNode {
	nodes := slices.Clone(known)
	for _, node := range known {
		for _, listed := range client.fetchPlacement(ctx, node).GetNodes() {
			isKnown := slices.ContainsFunc(nodes, func(other *pomonav1.LedgerNode) bool { return other.Id == listed.Id && other.Address == listed.Address })
			if listed.State != placement.Removed && !isKnown {
				nodes = append(nodes, listed)
			}
		}
	}
	return nodes
}

// FetchPlacements returns the placement that each of nodes has, or nil if it does not answer.
func (client Client) FetchPlacements(ctx context.Context, nodes []*pomonav1.LedgerNode) []*statev1.Placement {
	placements := make([]*statev1.Placement, len(nodes))
	var running sync.WaitGroup
	for index, node := range nodes {
		running.Go(func() { placements[index] = client.fetchPlacement(ctx, node) })
	}
	running.Wait()
	return placements
}

func (client Client) fetchPlacement(ctx context.Context, node *pomonav1.LedgerNode) *statev1.Placement {
	ctx, cancel := context.WithTimeout(ctx, placementTimeout)
	defer cancel()
	httpClient := client.Dialer.NewControlClient(transport.ExpectLedgerNode(node.Id))
	defer httpClient.CloseIdleConnections()
	url := transport.FormatURL(node.Address) + router.GetPeerPathPrefix(client.RestoreID)
	response, _ := peerv1connect.NewPeerServiceClient(httpClient, url, transport.NewClientOptions()).WatchCatalog(ctx, &peerv1.WatchCatalogRequest{})
	return response.GetPlacement()
}
