package router

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
)

const (
	// A proxy has proxiedSurveyTimeout to reach the nodes, and its caller waits proxySurveyTimeout for the proxy.
	proxiedSurveyTimeout = 1500 * time.Millisecond
	proxySurveyTimeout   = 2 * time.Second
	// maxSurveyProxyCount bounds the calls of one survey.
	maxSurveyProxyCount = 8
)

// SurveyThroughProxies returns the description of each of nodeIDs that some other node reaches. Those nodes
// are drawn from descriptions, a result of [Router.SurveyNodes]. One of version 4 reaches none.
func (router *Router) SurveyThroughProxies(
	ctx context.Context, descriptions map[uint64]*peerv1.ListReplicasResponse, nodeIDs []uint64,
) map[uint64]*peerv1.ListReplicasResponse {
	ctx, cancel := context.WithTimeout(ctx, proxySurveyTimeout)
	defer cancel()
	proxied, request := map[uint64]*peerv1.ListReplicasResponse{}, &peerv1.ListReplicasRequest{}
	if request.ProxiedNodeIds = slices.Compact(slices.Sorted(slices.Values(nodeIDs))); len(nodeIDs) == 0 {
		return proxied
	}
	proxyIDs := slices.DeleteFunc(slices.Collect(maps.Keys(descriptions)), func(nodeID uint64) bool { return nodeID == router.options.NodeID })
	rand.Shuffle(len(proxyIDs), func(i, j int) { proxyIDs[i], proxyIDs[j] = proxyIDs[j], proxyIDs[i] })
	var mutex sync.Mutex
	router.callPeers(proxyIDs[:min(len(proxyIDs), maxSurveyProxyCount)], func(proxy *Peer) {
		// A proxy that fails has reached no node.
		response, _ := proxy.ListReplicas(ctx, request)
		mutex.Lock()
		defer mutex.Unlock()
		if maps.Copy(proxied, response.GetProxiedNodes()); len(proxied) == len(request.ProxiedNodeIds) {
			cancel()
		}
	})
	return proxied
}

// describeProxiedNodes serves another node's SurveyThroughProxies.
func (router *Router) describeProxiedNodes(ctx context.Context, nodeIDs []uint64) *peerv1.ListReplicasResponse {
	ctx, cancel := context.WithTimeout(ctx, proxiedSurveyTimeout)
	defer cancel()
	return &peerv1.ListReplicasResponse{ProxiedNodes: router.describePeers(ctx, nodeIDs)}
}

// describePeers returns the description of each other node of nodeIDs that answers before ctx ends.
func (router *Router) describePeers(ctx context.Context, nodeIDs []uint64) map[uint64]*peerv1.ListReplicasResponse {
	descriptions := map[uint64]*peerv1.ListReplicasResponse{}
	var mutex sync.Mutex
	router.callPeers(nodeIDs, func(peer *Peer) {
		if response, err := peer.DescribeNode(ctx); err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			descriptions[peer.NodeID] = response
		}
	})
	return descriptions
}
