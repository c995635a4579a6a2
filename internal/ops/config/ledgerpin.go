package config

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"github.com/pomona-consortium/pomona/internal/identity"
)

const ledgerPinFormatVersion = 1

// ledgerPinFile is the TOML file beside a manifest file. The processes that share the manifest file share it too.
type ledgerPinFile struct {
	FormatVersion int    `toml:"format_version"`
	DeploymentID  string `toml:"deployment_id"`
	Ledger        string `toml:"ledger"`
}

// LoadLedgerPin gives manifests the pin that is stored beside manifestPath, and makes it store each change.
func LoadLedgerPin(manifests *identity.ManifestStore, manifestPath string) {
	pin := &manifests.LedgerPin
	path, deploymentID := manifestPath+identity.LedgerPinSuffix, manifests.GetManifest().DeploymentID.String()
	// The first answer of a ledger reports and replaces a file that cannot be read.
	stored, _ := readLedgerPin(path, deploymentID)
	pin.AdoptLedger(stored)
	pin.Save = func(offered identity.LedgerIdentity) identity.LedgerIdentity {
		stored, err := readLedgerPin(path, deploymentID)
		if err != nil {
			slog.Warn("replacing the ledger's stored identity", "error", err)
		}
		if offered.SelectPinned(stored) == stored {
			return stored
		}
		content := fmt.Appendf(nil, "format_version = %d\ndeployment_id = %q\nledger = %q\n", ledgerPinFormatVersion, deploymentID, offered)
		if err := WriteSyncedFile(path, content, 0o644); err != nil {
			slog.Warn("cannot save the ledger's identity, so a later start would accept a second ledger", "path", path, "error", err)
		}
		return offered
	}
}

// readLedgerPin returns the zero value if the file is absent, or belongs to another deployment.
func readLedgerPin(path, deploymentID string) (identity.LedgerIdentity, error) {
	stored, err := ParseFile(path, maxFileBytes, func(data []byte) (identity.LedgerIdentity, error) {
		var file ledgerPinFile
		if err := DecodeTOML(data, &file); err != nil {
			return identity.LedgerIdentity{}, err
		} else if file.FormatVersion != ledgerPinFormatVersion {
			return identity.LedgerIdentity{}, fmt.Errorf("format_version is %d, expected %d", file.FormatVersion, ledgerPinFormatVersion)
		} else if file.DeploymentID != deploymentID {
			return identity.LedgerIdentity{}, nil
		}
		return identity.ParseLedgerIdentity(file.Ledger)
	})
	if errors.Is(err, fs.ErrNotExist) {
		return identity.LedgerIdentity{}, nil
	}
	return stored, err
}
