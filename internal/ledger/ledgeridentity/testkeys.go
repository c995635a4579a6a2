package ledgeridentity

import (
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// With test keys, one process has every trustee's key, and signs a random ledger ID into the first manifest. It permits each
// first node one "ledger init" with that ID. A later one draws its own ID, and so needs a signature like any other.

// permitSuffix follows the path of a node's configuration file in that of its permit, which is an empty file.
const permitSuffix = ".first-init"

// PermitFirstInit lets the next "ledger init" with the configuration at configPath create the ledger that the first manifest
// names. It has no effect in a real consortium, whose first manifest names none.
func PermitFirstInit(configPath string) error {
	return config.WriteSyncedFile(configPath+permitSuffix, nil, 0o644)
}

// getPermittedLedgerID returns zero unless the node has a permit, and the first manifest names a ledger.
func getPermittedLedgerID(configuration *config.Config) identity.LedgerID {
	if config.IsMissingFile(configuration.Path + permitSuffix) {
		return 0
	}
	return configuration.Identity.GetManifest().GetFirstLedgerID()
}
