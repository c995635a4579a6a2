package operator

import (
	"fmt"
	"path/filepath"
	"time"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/tools/provision"
)

// checkPin stands in for the checks of a publication, when offered replaces existing in the file at manifestPath.
func checkPin(manifestPath string, existing, offered *identity.Manifest) error {
	if offered.Sequence <= existing.Sequence {
		return nil
	}
	if err := offered.CheckDraftAges(existing.Sequence, time.Now()); err != nil {
		return err
	}
	servers := config.ListRoundServers(manifestPath)
	// pomona init copies its directory's manifest to every machine.
	directory := filepath.Dir(manifestPath)
	inventory, err := provision.LoadInventory(directory)
	isDistributed := err == nil && filepath.Base(manifestPath) == provision.ManifestFileName
	if isDistributed {
		for _, host := range inventory.ListHosts() {
			machineDirectory := provision.GetMachineDirectory(directory, host)
			servers = append(servers, config.ListRoundServers(filepath.Join(machineDirectory, provision.ManifestFileName))...)
		}
	}
	for _, server := range servers {
		if server.Ledger != nil {
			if err := ledger.CheckPinnedManifest(server, existing, offered); err != nil {
				return fmt.Errorf("%s: %w", server.Path, err)
			}
		}
	}
	if len(servers) == 0 && !isDistributed {
		return nil
	}
	return checkPinnedRemovals(existing, offered)
}

// checkPinnedRemovals stands in for the ledger's check of charged rounds. Offline, a round of any earlier committee may be
// pending, and it is sure to survive only the removal of f trustees.
func checkPinnedRemovals(existing, offered *identity.Manifest) error {
	if offered.CountRemovedTrustees(existing) == 0 {
		return nil
	}
	for earlier := range offered.IterateChain() {
		if count := offered.CountRemovedTrustees(earlier); count > earlier.GetMaxFaultyTrusteeCount() {
			return fmt.Errorf("manifest %d lacks %d trustees of manifest %d, which a charged round may need: publish it instead",
				offered.Sequence, count, earlier.Sequence)
		}
	}
	return nil
}
