package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/catalog"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// adoptManifest moves configuration forward to the newest of the manifests in the backup's index and its catalog, so that a
// restore from an earlier manifest file undoes no revocation.
func (snapshot snapshot) adoptManifest(ctx context.Context, configuration *config.Config) error {
	if err := checkDeployment(snapshot.index, configuration.Identity.GetManifest()); err != nil {
		return err
	}
	return snapshot.visitGroups(ctx, kindCatalog, func(_ context.Context, _ sharding.GroupID, space *repository.KeySpace) error {
		opened, err := catalog.Open(space)
		if err != nil {
			return err
		}
		for _, compressed := range [][]byte{snapshot.index.Manifest, opened.ReadManifest(0)} {
			if err := adoptGzipManifest(configuration, compressed); err != nil {
				return fmt.Errorf("the manifest of backup %s: %w", snapshot.index.Id, err)
			}
		}
		// A backup of version 2 has only the digests, and its last one may be of a publication that failed.
		if recorded, known := uint64(len(opened.ListManifestDigests())), configuration.Identity.GetManifest().Sequence; recorded > known {
			slog.Warn("the backup records a later manifest and lacks its file; if the hospitals have it, pin it and prepare the restore again",
				"recorded_sequence", recorded, "sequence", known)
		}
		return nil
	})
}

// adoptGzipManifest does nothing if compressed is empty.
func adoptGzipManifest(configuration *config.Config, compressed []byte) error {
	if len(compressed) == 0 {
		return nil
	}
	manifest, err := identity.ParseGzipManifest(compressed)
	if err != nil {
		return err
	}
	if err = configuration.AdoptManifest(manifest); err == nil || errors.Is(err, identity.ErrForkedChain) {
		return err
	}
	// The process has adopted the manifest, and a node also keeps it in its data directory.
	slog.Warn("cannot update the manifest file", "error", err)
	return nil
}
