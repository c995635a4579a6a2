package manifestexchange

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// copyFileName is the manifest file in a node's data directory. The configuration's file may be read-only, or be overwritten
// with an earlier one, and a node must not serve a revoked principal while it waits for its replicas or its peers.
const copyFileName = "manifest.cache"

func getCopyPath(configuration *config.Config) string {
	return filepath.Join(configuration.Server.DataDirectory, copyFileName)
}

// AdoptCopy adopts the manifest in a node's data directory if that is the newer, and otherwise updates the copy.
// Unless the ledger is new, hasServed is true: a directory without a copy is then empty or from an earlier release, and gets
// one only after the verification.
func AdoptCopy(configuration *config.Config, hasServed bool, logger *slog.Logger) error {
	path := getCopyPath(configuration)
	copied, err := config.ReadManifest(path)
	if err == nil {
		if err := configuration.Identity.AdoptManifest(copied); err != nil {
			return fmt.Errorf("%s and %s: %w: remove the one that the consortium does not use", configuration.ManifestPath, path, err)
		}
		if configuration.Identity.GetManifest().Sequence == copied.Sequence {
			return nil
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("replacing the copy of the manifest", "error", err)
	} else if hasServed {
		return nil
	}
	return writeCopy(configuration, configuration.Identity.GetManifest())
}

func writeCopy(configuration *config.Config, manifest *identity.Manifest) error {
	return config.WriteSyncedFile(getCopyPath(configuration), manifest.EncodeJSON(), 0o600)
}

// saveCopy writes the node's manifest to its data directory, unless it has done so or the manifest is unverified.
func (exchange *Exchange) saveCopy() error {
	exchange.copyMutex.Lock()
	defer exchange.copyMutex.Unlock()
	manifest := exchange.getManifest()
	if manifest == exchange.copiedManifest || !exchange.isVerified() {
		return nil
	}
	if err := writeCopy(exchange.follower.Files, manifest); err != nil {
		return err
	}
	exchange.copiedManifest = manifest
	return nil
}
