package router

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/net/protocodec"
)

// PeerPathPrefix precedes the path of the peer service. Version 1 checks no caller's version, but serves no
// such path, and so never executes a call of this binary.
const PeerPathPrefix = "/peer"

// surveyInterval is the timeout of a survey of the nodes' versions, and the time for which refusals share one.
const surveyInterval = time.Second

// awaitedNodeCache is the latest result of [Router.ListAwaitedNodes]. Its mutex guards the other fields, and
// is held during a survey, so that concurrent refusals cause one.
type awaitedNodeCache struct {
	mutex      sync.Mutex
	nodes      []string
	expiryTime time.Time
}

// getProposalVersion returns the version that a group must enter before it receives command. It is at least the
// cluster version, so that a caller that has seen a version gets that version's logic, even without a new field.
// Maintenance waits for no version, because confirming one costs a commit.
func getProposalVersion(command proto.Message, encoded []byte, clusterVersion uint32) (uint32, error) {
	version, err := versioned.GetRequiredVersion(command, encoded)
	if _, isEntry := command.(*statev1.VersionCommand); !isEntry && version > clusterversion.First {
		version = max(version, clusterVersion)
	}
	return version, err
}

// startProposal starts a call whose payload is command, once the group is known to be at the command's version.
func (pending *pendingCall) startProposal(command proto.Message) {
	switch version, err := getProposalVersion(command, pending.call.Payload, pending.router.options.Placements.GetClusterVersion()); {
	case err != nil:
		pending.rejectCall("the request is not valid in the ledger's version %d: %v", clusterversion.Current, err)
	case version <= clusterversion.Normalize(pending.group.enteredVersion.Load()):
		pending.startAttempt()
	default:
		go func() {
			if detail := pending.group.enterVersion(pending.ctx, version); detail != nil {
				pending.setResult(&peerv1.CallResult{Error: detail})
				return
			}
			pending.startAttempt()
		}()
	}
}

// PrepareProposal marshals a command that the caller proposes itself, once the group is at the command's version.
func (router *Router) PrepareProposal(ctx context.Context, id sharding.GroupID, command proto.Message) ([]byte, error) {
	encoded := protocodec.MustMarshal(command)
	version, err := getProposalVersion(command, encoded, router.options.Placements.GetClusterVersion())
	if err != nil {
		return nil, err
	}
	return encoded, apierror.FromDetail(router.groups[id].enterVersion(ctx, version))
}

// EnterClusterVersion brings a group to the cluster version, unless it is known to be there.
func (router *Router) EnterClusterVersion(ctx context.Context, id sharding.GroupID) error {
	return apierror.FromDetail(router.groups[id].enterVersion(ctx, router.options.Placements.GetClusterVersion()))
}

// enterVersion returns nil once the group has committed its entry into version, or a later one.
func (group *group) enterVersion(ctx context.Context, version uint32) *pomonav1.Error {
	router := group.router
	if version <= clusterversion.Normalize(group.enteredVersion.Load()) {
		return nil
	}
	clusterVersion := router.options.Placements.GetClusterVersion()
	if version > clusterVersion {
		return apierror.NewDetail(apierror.Unavailable, "the call needs cluster version %d, but node %d knows version %d%s",
			version, router.options.NodeID, clusterVersion, router.describeAwaitedNodes())
	}
	command, kind := &statev1.VersionCommand{EnterVersion: clusterVersion}, peerv1.CallKind_CALL_KIND_PROPOSE
	if _, err := callGroup(ctx, router, group.id, kind, command, &statev1.VersionResult{}); err != nil {
		if detail := apierror.GetDetail(err); detail != nil {
			return detail
		}
		return newUnavailableResult(err).Error
	}
	group.enteredVersion.Store(clusterVersion)
	return nil
}

func (router *Router) describeAwaitedNodes() string {
	cache := &router.awaitedNodes
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if time.Now().After(cache.expiryTime) {
		cache.nodes = router.ListAwaitedNodes(router.ctx)
		cache.expiryTime = time.Now().Add(surveyInterval)
	}
	if len(cache.nodes) == 0 {
		return ""
	}
	return "; upgrade, start or remove ledger nodes " + strings.Join(cache.nodes, ", ")
}

// ListAwaitedNodes asks every node of the placement for its version, and describes each one that is not
// known to support this binary's. A drained node that is down is not awaited: like a standby, it is refused until it is upgraded.
func (router *Router) ListAwaitedNodes(ctx context.Context) (descriptions []string) {
	ctx, cancel := context.WithTimeout(ctx, surveyInterval)
	defer cancel()
	responses, current := router.SurveyNodes(ctx), router.options.Placements.GetPlacement()
	for _, node := range router.options.Placements.ListNodes() {
		if response := responses[node.Id]; response == nil && placement.IsDrained(current, node) {
			continue
		} else if response == nil {
			descriptions = append(descriptions, fmt.Sprintf("%d (unreachable)", node.Id))
		} else if response.Version < clusterversion.Current {
			descriptions = append(descriptions, fmt.Sprintf("%d (version %d)", node.Id, response.Version))
		}
	}
	return descriptions
}

// DescribeNode calls ListReplicas. For a running node of version 1, which denies the call's path, the response
// has only the version.
func (peer *Peer) DescribeNode(ctx context.Context) (*peerv1.ListReplicasResponse, error) {
	response, err := peer.ListReplicas(ctx, &peerv1.ListReplicasRequest{})
	if connect.CodeOf(err) == connect.CodePermissionDenied {
		return &peerv1.ListReplicasResponse{Version: clusterversion.First}, nil
	}
	return response, err
}
