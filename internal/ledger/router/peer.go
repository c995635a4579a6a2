package router

import (
	"context"
	"fmt"
	"net/http"
	"path"
	"slices"
	"sync"

	"connectrpc.com/connect"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	"github.com/pomona-consortium/pomona/api/pomona/peer/v1/peerv1connect"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/placementcache"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// Peer is another ledger node.
type Peer struct {
	peerv1connect.PeerServiceClient

	NodeID     uint64
	address    string
	httpClient *http.Client
	layout     sharding.Layout
}

// GetPeerPathPrefix returns the prefix of the paths that ledger nodes serve to each other. It contains restoreID, so
// that a restored cluster exchanges no call, policy or placement with a surviving node of the cluster that it replaces.
func GetPeerPathPrefix(restoreID string) string { return path.Join(PeerPathPrefix, restoreID) }

// NewPeer returns a peer with a connection of its own, which the caller must
// close. node need not be in the placement.
func (router *Router) NewPeer(node *pomonav1.LedgerNode) *Peer {
	httpClient := router.options.Dialer.NewControlClient(transport.ExpectLedgerNode(node.Id))
	baseURL := transport.FormatURL(node.Address) + GetPeerPathPrefix(router.options.RestoreID)
	return &Peer{
		PeerServiceClient: peerv1connect.NewPeerServiceClient(peerClient{httpClient, router.options.Placements}, baseURL, transport.NewClientOptions()),
		NodeID:            node.Id,
		address:           node.Address,
		httpClient:        httpClient,
		layout:            router.options.Layout,
	}
}

// peerClient names this node's ledger in each request, so that a node of another ledger refuses it.
type peerClient struct {
	*http.Client
	placements *placementcache.Cache
}

func (client peerClient) Do(request *http.Request) (*http.Response, error) {
	client.placements.SetLedgerHeader(request.Header)
	return client.Client.Do(request)
}

// Close closes the connection, unless a call is using it.
func (peer *Peer) Close() { peer.httpClient.CloseIdleConnections() }

// FindPeer returns the shared peer for a node's current address.
func (router *Router) FindPeer(nodeID uint64) (*Peer, bool) {
	node, found := router.options.Placements.FindNode(nodeID)
	if !found {
		return nil, false
	}
	router.peersMutex.RLock()
	peer := router.peers[nodeID]
	router.peersMutex.RUnlock()
	if peer != nil && peer.address == node.Address {
		return peer, true
	}
	router.peersMutex.Lock()
	defer router.peersMutex.Unlock()
	if peer = router.peers[nodeID]; peer == nil || peer.address != node.Address {
		peer = router.NewPeer(node)
		context.AfterFunc(router.ctx, peer.Close)
		router.peers[nodeID] = peer
	}
	return peer, true
}

// CallEachPeer calls every other node in parallel, and waits for all calls. The
// connections are closed afterwards, so that a node stays connected only to
// those that it works with.
func (router *Router) CallEachPeer(call func(*Peer)) { router.callPeers(router.listNodeIDs(), call) }

func (router *Router) listNodeIDs() (nodeIDs []uint64) {
	for _, node := range router.options.Placements.ListNodes() {
		nodeIDs = append(nodeIDs, node.Id)
	}
	return nodeIDs
}

// callPeers is CallEachPeer for those of nodeIDs that are in the placement.
func (router *Router) callPeers(nodeIDs []uint64, call func(*Peer)) {
	var running sync.WaitGroup
	for _, node := range router.options.Placements.ListNodes() {
		if node.Id == router.options.NodeID || !slices.Contains(nodeIDs, node.Id) {
			continue
		}
		running.Go(func() {
			router.peersMutex.RLock()
			peer := router.peers[node.Id]
			router.peersMutex.RUnlock()
			if peer == nil || peer.address != node.Address {
				peer = router.NewPeer(node)
				defer peer.Close()
			}
			call(peer)
		})
	}
	running.Wait()
}

func newCallRequest(layout sharding.Layout, id sharding.GroupID, call *peerv1.Call) *peerv1.ExecuteCallRequest {
	return &peerv1.ExecuteCallRequest{
		GroupId: uint32(id), Call: call,
		ShardCount: uint32(layout.ShardCount), DecisionGroupCount: uint32(layout.DecisionGroupCount),
	}
}

func (peer *Peer) sendCall(ctx context.Context, request *peerv1.ExecuteCallRequest) *peerv1.CallResult {
	response, err := peer.ExecuteCall(ctx, request)
	if err == nil && response.Result == nil {
		err = fmt.Errorf("node %d returned no result", peer.NodeID)
	}
	if err == nil {
		return response.Result
	}
	result := newUnavailableResult(err)
	if connect.CodeOf(err) == connect.CodeResourceExhausted {
		result.Error.Reason = apierror.Overloaded
	}
	return result
}
