package membership

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/cachefile"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
)

const excusesFormatVersion = 1

// excuses are a node's copy of the operator's. They are needed when the catalog has no quorum, so each node
// stores them in a file, and one that was down or has lost its disk learns them from its polls (watch.go).
type excuses struct {
	path string
	// mutex guards the fields below, and serializes the writers of the file.
	mutex sync.Mutex
	// refusedIDs are the excuses of peers that this process has not accepted.
	storedIDs, refusedIDs []uint64
}

// LoadExcuses reads the file at path, and stores later excuses there. Without a valid file, recoveries only wait longer.
func (manager *Manager) LoadExcuses(path string) {
	var record statev1.ExcusesRecord
	err := cachefile.Read(path, excusesFormatVersion, &record)
	for _, nodeID := range record.NodeIds {
		err = errors.Join(err, manager.Host.ExcusePeer(nodeID))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		manager.Logger.Warn("cannot use the stored excuses, which a peer will replace", "path", path, "error", err)
	}
	manager.excuses.path, manager.excuses.storedIDs = path, record.NodeIds
}

// ExcuseNode implements LedgerService.ExcuseNode.
func (manager *Manager) ExcuseNode(ctx context.Context, request *pomonav1.ExcuseNodeRequest) (*pomonav1.ExcuseNodeResponse, error) {
	nodeIDs := slices.Compact(slices.Sorted(slices.Values(append([]uint64{request.NodeId}, request.NextNodeIds...))))
	if err := manager.checkNodesLost(ctx, nodeIDs); err != nil {
		return nil, err
	}
	if err := manager.checkMajorities(nodeIDs); err != nil {
		return nil, err
	}
	if err := manager.excuseLocally(ctx, request.NodeId); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	response := &pomonav1.ExcuseNodeResponse{InformedNodeIds: []uint64{manager.NodeID}}
	var mutex sync.Mutex
	manager.Router.CallEachPeer(func(peer *router.Peer) {
		if peer.NodeID == request.NodeId {
			return
		}
		_, err := peer.ExcusePeer(ctx, &peerv1.ExcusePeerRequest{NodeId: request.NodeId})
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil {
			response.InformedNodeIds = append(response.InformedNodeIds, peer.NodeID)
		} else {
			response.UnreachableNodeIds = append(response.UnreachableNodeIds, peer.NodeID)
		}
	})
	slices.Sort(response.InformedNodeIds)
	slices.Sort(response.UnreachableNodeIds)
	return response, nil
}

// ExcusePeer implements PeerService.ExcusePeer.
func (manager *Manager) ExcusePeer(ctx context.Context, request *peerv1.ExcusePeerRequest) (*peerv1.ExcusePeerResponse, error) {
	return &peerv1.ExcusePeerResponse{}, manager.excuseLocally(ctx, request.NodeId)
}

// checkNodesLost fails if one of nodeIDs is unknown, or answers.
func (manager *Manager) checkNodesLost(ctx context.Context, nodeIDs []uint64) error {
	var checks errgroup.Group
	for _, nodeID := range nodeIDs {
		lost, found := manager.Placements.FindNode(nodeID)
		if !found {
			return apierror.New(apierror.NotFound, "node %d is not in the cluster", nodeID)
		}
		checks.Go(func() error {
			if _, err := manager.describeNode(ctx, lost); err == nil || lost.Id == manager.NodeID {
				return apierror.New(apierror.InvalidArgument, "node %d answers at %s, expected a node that will never run again",
					lost.Id, lost.Address)
			}
			return nil
		})
	}
	return checks.Wait()
}

// checkMajorities fails if the excuse of nodeIDs would leave a group of this node's placement without a majority.
func (manager *Manager) checkMajorities(nodeIDs []uint64) error {
	isNamed := func(nodeID uint64) bool { return slices.Contains(nodeIDs, nodeID) }
	isExcused := func(nodeID uint64) bool { return isNamed(nodeID) || manager.Host.IsExcused(nodeID) }
	for _, group := range manager.Placements.GetPlacement().Groups {
		if slices.ContainsFunc(placement.ListHosts(group), isNamed) && !placement.KeepsMajority(group, isExcused) {
			return apierror.New(apierror.InvalidArgument,
				"%s has %d voters among the nodes %v at node %d, and those that remain without the excused nodes %v are no majority, "+
					"so they may lack committed charges: start the other nodes with their disks, or restore the ledger from its archive",
				sharding.GroupID(group.GroupId), len(group.Voters), placement.ListHosts(group), manager.NodeID,
				placement.SelectHosts(group, isExcused))
		}
	}
	return nil
}

// excuseLocally stores an excuse that passes checkMajorities.
func (manager *Manager) excuseLocally(ctx context.Context, nodeID uint64) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	excuses := &manager.excuses
	excuses.mutex.Lock()
	defer excuses.mutex.Unlock()
	if err := manager.checkMajorities([]uint64{nodeID}); err != nil {
		return err
	}
	if slices.Contains(excuses.storedIDs, nodeID) {
		return nil
	}
	if err := manager.Host.ExcusePeer(nodeID); err != nil {
		return apierror.New(apierror.InvalidArgument, "%v", err)
	}
	nodeIDs := append(slices.Clone(excuses.storedIDs), nodeID)
	if err := cachefile.Write(excuses.path, &statev1.ExcusesRecord{FormatVersion: excusesFormatVersion, NodeIds: nodeIDs}); err != nil {
		return apierror.New(apierror.Unavailable, "node %d cannot store the excuse: %v", manager.NodeID, err)
	}
	excuses.storedIDs = nodeIDs
	return nil
}

// listKnownExcuses returns the excuses that no peer needs to send to this node.
func (manager *Manager) listKnownExcuses() []uint64 {
	manager.excuses.mutex.Lock()
	defer manager.excuses.mutex.Unlock()
	return slices.Concat(manager.excuses.storedIDs, manager.excuses.refusedIDs)
}

// listExcusesBeyond returns this node's excuses that knownIDs lacks.
func (manager *Manager) listExcusesBeyond(knownIDs []uint64) []uint64 {
	// A node of version 3 lists none, and so would get an immediate answer to every poll.
	if manager.Placements.GetClusterVersion() < clusterversion.Fourth {
		return nil
	}
	manager.excuses.mutex.Lock()
	defer manager.excuses.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(manager.excuses.storedIDs), func(nodeID uint64) bool { return slices.Contains(knownIDs, nodeID) })
}

// adoptExcuses accepts the excuses of a peer, under the same condition as the operator's.
func (manager *Manager) adoptExcuses(ctx context.Context, nodeIDs []uint64) {
	for _, nodeID := range nodeIDs {
		if nodeID == manager.NodeID {
			manager.Logger.Error("the operator has excused this node, so its peers ignore it: stop it, and run 'pomona node replace'")
		} else if err := manager.excuseLocally(ctx, nodeID); err == nil || ctx.Err() != nil {
			continue
		} else {
			manager.Logger.Warn("refusing a peer's excuse", "excused", nodeID, "error", err)
		}
		manager.excuses.mutex.Lock()
		manager.excuses.refusedIDs = append(manager.excuses.refusedIDs, nodeID)
		manager.excuses.mutex.Unlock()
	}
}
