package ledger

import (
	"fmt"
	"log/slog"
	"slices"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/manifestexchange"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// CheckRevokedNodes refuses a manifest that revokes by name the configured node while it is a voter, or a majority of a group.
// It uses the placement that the node has cached, or else the first one. The node may be running.
func CheckRevokedNodes(configuration *config.Config, existing, offered *identity.Manifest) error {
	groups := openPlacementCache(configuration, slog.New(slog.DiscardHandler)).GetPlacement().Groups
	if settings := configuration.Ledger; len(groups) == 0 && len(settings.ListInitialNodes()) >= settings.ReplicaCount {
		groups = newInitialPlacement(settings).Groups
	}
	if err := manifestexchange.CheckMajorities(groups, existing, offered); err != nil {
		return err
	}
	// Offline, the other voters may be lost.
	nodeID := configuration.Ledger.NodeID
	for _, group := range groups {
		if slices.Contains(group.Voters, nodeID) &&
			manifestexchange.IsNodeRevoked(offered, nodeID) && !manifestexchange.IsNodeRevoked(existing, nodeID) {
			return fmt.Errorf("manifest %d revokes every certificate of the voter %d, which could never start again: "+
				"revoke its old .crt file instead, or publish the manifest", offered.Sequence, nodeID)
		}
	}
	return nil
}
