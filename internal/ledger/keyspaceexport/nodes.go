package keyspaceexport

import (
	"context"
	"slices"
	"time"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	"github.com/pomona-consortium/pomona/api/pomona/peer/v1/peerv1connect"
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
		for _, listed := range client.fetchNodes(ctx, node) {
			isKnown := slices.ContainsFunc(nodes, func(other *pomonav1.LedgerNode) bool { return other.Id == listed.Id && other.Address == listed.Address })
			if listed.State != placement.Removed && !isKnown {
				nodes = append(nodes, listed)
			}
		}
	}
	return nodes
}

func (client Client) fetchNodes(ctx context.Context, node *pomonav1.LedgerNode) []*pomonav1.LedgerNode {
	ctx, cancel := context.WithTimeout(ctx, placementTimeout)
	defer cancel()
	httpClient := client.Dialer.NewControlClient(transport.ExpectLedgerNode(node.Id))
	defer httpClient.CloseIdleConnections()
	url := transport.FormatURL(node.Address) + router.GetPeerPathPrefix(client.RestoreID)
	response, _ := peerv1connect.NewPeerServiceClient(httpClient, url, transport.NewClientOptions()).WatchCatalog(ctx, &peerv1.WatchCatalogRequest{})
	return response.GetPlacement().GetNodes()
}
