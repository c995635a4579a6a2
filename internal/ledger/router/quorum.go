package router

import (
	"context"
	"sync/atomic"
	"time"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/flight"
)

// quorumLifetime is how long one group's answer shows that the node's ledger is running.
const quorumLifetime = time.Second

// QuorumChecker tells whether the node's ledger is running, for the calls that the node answers from its own copies.
// A surviving minority of a lost ledger has such copies, and they are wrong after a restore. It is safe for concurrent use.
type QuorumChecker struct {
	Router *Router

	latest atomic.Pointer[quorumProof]
	probes flight.Flight[*quorumProof]
}

// quorumProof says that a group's leader had a quorum after startTime.
type quorumProof struct {
	id        sharding.GroupID
	startTime time.Time
}

// CheckQuorum fails unless the leader of some group has recently confirmed its quorum to this node.
func (checker *QuorumChecker) CheckQuorum(ctx context.Context) error {
	if proof := checker.latest.Load(); proof != nil && time.Since(proof.startTime) < quorumLifetime {
		return nil
	}
	proof, err := checker.probes.JoinCall(ctx, checker.probeGroups)
	if err != nil {
		return apierror.New(apierror.Unavailable, "no group has a leader that node %d can reach", checker.Router.options.NodeID)
	}
	checker.latest.Store(proof)
	return nil
}

// CheckCatalogQuorum fails unless the catalog's leader confirms its quorum to this node.
func (checker *QuorumChecker) CheckCatalogQuorum(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	proofs := make(chan *quorumProof, 1)
	if checker.probeGroup(ctx, sharding.Catalog, proofs); <-proofs == nil {
		return apierror.New(apierror.Unavailable, "the catalog has no leader that node %d can reach", checker.Router.options.NodeID)
	}
	return nil
}

// probeGroups asks the group that answered last, and all others if that one fails or takes probeDelay.
func (checker *QuorumChecker) probeGroups(ctx context.Context) (*quorumProof, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	firstID, ids := sharding.Catalog, checker.Router.ListGroups()
	if proof := checker.latest.Load(); proof != nil {
		firstID = proof.id
	}
	// Each probe sends its proof, or nil.
	proofs := make(chan *quorumProof, len(ids))
	go checker.probeGroup(ctx, firstID, proofs)
	pendingCount := len(ids)
	select {
	case proof := <-proofs:
		if pendingCount--; proof != nil {
			return proof, nil
		}
	case <-time.After(probeDelay):
	}
	for _, id := range ids {
		if id != firstID {
			go checker.probeGroup(ctx, id, proofs)
		}
	}
	for range pendingCount {
		if proof := <-proofs; proof != nil {
			return proof, nil
		}
	}
	return nil, context.DeadlineExceeded
}

func (checker *QuorumChecker) probeGroup(ctx context.Context, id sharding.GroupID, proofs chan<- *quorumProof) {
	proof := &quorumProof{id, time.Now()}
	request := &peerv1.ExecuteCallRequest{Call: &peerv1.Call{Kind: peerv1.CallKind_CALL_KIND_PROBE}}
	// With a hop count of zero, this is a call of the node's own.
	if checker.Router.groups[id].serveAsProxy(ctx, request).Error != nil {
		proof = nil
	}
	proofs <- proof
}
