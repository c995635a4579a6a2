package ledger

import (
	"fmt"
	"log/slog"
	"slices"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgeridentity"
	"github.com/pomona-consortium/pomona/internal/ledger/manifestexchange"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// CheckPinnedManifest refuses a manifest that would stop the configured node or its ledger: one that newly names another
// ledger, or that revokes by name the node while it is a voter, or a majority of a group.
// It uses the placement that the node has cached, or else the first one. The node may be running.
func CheckPinnedManifest(configuration *config.Config, existing, offered *identity.Manifest) error {
	cached := openPlacementCache(configuration, slog.New(slog.DiscardHandler)).GetPlacement()
	if cached.LedgerId != 0 && offered.GetLedgerID() != existing.GetLedgerID() {
		if err := ledgeridentity.CheckManifest(cached, offered); err != nil {
			return err
		}
	}
	groups := cached.Groups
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
