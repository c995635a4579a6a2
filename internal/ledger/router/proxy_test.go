package router

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	"github.com/pomona-consortium/pomona/api/pomona/peer/v1/peerv1connect"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/placementcache"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

type recordingPeer struct {
	peerv1connect.PeerServiceClient

	call   *peerv1.Call
	result *peerv1.CallResult
}

func (peer *recordingPeer) ExecuteCall(_ context.Context, request *peerv1.ExecuteCallRequest) (*peerv1.ExecuteCallResponse, error) {
	peer.call = request.Call
	return &peerv1.ExecuteCallResponse{Result: peer.result}, nil
}

func TestProxyKeepsEveryFieldOfACallAndItsResult(t *testing.T) {
	const nextProxyID, leaderID = 2, 3
	call := &peerv1.Call{Kind: peerv1.CallKind_CALL_KIND_PROPOSE, Payload: []byte("command"), IsSampled: true, IsPaced: true}
	nextProxy := &recordingPeer{result: &peerv1.CallResult{
		Payload: []byte("result"), Error: apierror.NewDetail(apierror.Unavailable, "no location"), LeaderNodeId: leaderID, IsUnarchived: true,
	}}
	placements := placementcache.Open(filepath.Join(t.TempDir(), "placement"), sharding.Layout{}, []*pomonav1.LedgerNode{{Id: nextProxyID}}, slog.Default())
	proxied := &group{router: &Router{options: Options{Placements: placements}, peers: map[uint64]*Peer{nextProxyID: {PeerServiceClient: nextProxy}}}}
	proxied.view.Store(&view{leaderID: leaderID, proxyID: nextProxyID, ctx: t.Context()})

	result := proxied.serveAsProxy(t.Context(), &peerv1.ExecuteCallRequest{Call: call, HopCount: 1})
	if !proto.Equal(nextProxy.call, call) || !proto.Equal(result, nextProxy.result) {
		t.Errorf("the proxy sent %v and returned %v, expected %v and %v", nextProxy.call, result, call, nextProxy.result)
	}
}
