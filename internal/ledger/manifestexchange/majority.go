package manifestexchange

import (
	"context"
	"fmt"
	"slices"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// IsNodeRevoked reports whether manifest revokes a node by name. Such a node cannot be certified again.
func IsNodeRevoked(manifest *identity.Manifest, nodeID uint64) bool {
	return slices.Contains(manifest.Revocations, identity.Revocation{Principal: identity.NewLedgerPrincipal(nodeID).String()})
}

func listNewlyRevokedVoters(group *statev1.GroupPlacement, current, offered *identity.Manifest) []uint64 {
	return placement.SelectHosts(group, func(voter uint64) bool { return IsNodeRevoked(offered, voter) && !IsNodeRevoked(current, voter) })
}

// CheckMajorities refuses the revocation, by name, of the nodes that a group needs for a majority, because replacing them takes
// that majority.
func CheckMajorities(groups []*statev1.GroupPlacement, current, offered *identity.Manifest) error {
	for _, group := range groups {
		isRevoked := func(voter uint64) bool { return IsNodeRevoked(offered, voter) }
		if !placement.KeepsMajority(group, isRevoked) && len(listNewlyRevokedVoters(group, current, offered)) > 0 {
			return fmt.Errorf("manifest %d revokes every certificate of nodes %v, which leaves %s no majority of its voters %v: "+
				"revoke their old .crt files instead, or replace the nodes first",
				offered.Sequence, placement.SelectHosts(group, isRevoked), sharding.GroupID(group.GroupId), placement.ListHosts(group))
		}
	}
	return nil
}

// checkAvailableMajorities is CheckMajorities for the revocation of an available voter. It counts a voter that is down or
// recovering as lost, because its disk may be.
func (exchange *Exchange) checkAvailableMajorities(ctx context.Context, current, offered *identity.Manifest) error {
	var descriptions map[uint64]*peerv1.ListReplicasResponse
	ctx, cancel := context.WithTimeout(ctx, pushTimeout)
	defer cancel()
	for _, group := range exchange.placements.GetPlacement().Groups {
		revoked := listNewlyRevokedVoters(group, current, offered)
		if len(revoked) > 0 && descriptions == nil {
			descriptions = exchange.router.SurveyNodes(ctx)
		}
		isAvailable := func(voter uint64) bool {
			return slices.ContainsFunc(descriptions[voter].GetReplicas(), func(replica *peerv1.Replica) bool {
				return replica.GroupId == group.GroupId && !replica.GetStatus().GetRecovering()
			})
		}
		isLost := func(voter uint64) bool { return !isAvailable(voter) || IsNodeRevoked(offered, voter) }
		if slices.ContainsFunc(revoked, isAvailable) && !placement.KeepsMajority(group, isLost) {
			return apierror.New(apierror.Conflict, "manifest %d revokes every certificate of nodes %v, which leaves %s only the available "+
				"voters %v of %v: start or replace the others first, or revoke the old .crt files instead",
				offered.Sequence, revoked, sharding.GroupID(group.GroupId), slices.DeleteFunc(placement.ListHosts(group), isLost), placement.ListHosts(group))
		}
	}
	return nil
}
