package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/catalog"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// AdoptManifest moves configuration forward to the newest of the manifests in the backup's catalog and its index, so that a
// restore from an earlier manifest file undoes no revocation. It fails if the catalog has the digest of a still later one,
// unless ignoresMissingManifest is true.
func (snapshot Snapshot) AdoptManifest(ctx context.Context, configuration *config.Config, ignoresMissingManifest bool) error {
	if err := checkDeploymentID(snapshot.Index.DeploymentId, configuration); err != nil {
		return err
	}
	return snapshot.VisitGroups(ctx, kindCatalog, func(_ context.Context, _ sharding.GroupID, space *repository.KeySpace) error {
		opened, err := catalog.Open(space)
		if err != nil {
			return err
		}
		return adoptRecordedManifests(configuration, snapshot.Index, opened.ReadManifest(0), opened.ListManifestDigests(), ignoresMissingManifest)
	})
}

// adoptRecordedManifests is AdoptManifest for a catalog that has storedFile, in gzip, and digests.
func adoptRecordedManifests(
	configuration *config.Config, index *statev1.BackupIndex, storedFile []byte, digests [][]byte, ignoresMissingManifest bool,
) error {
	err := AdoptGzipManifest(configuration, storedFile)
	if err == nil {
		err = AdoptGzipManifest(configuration, index.Manifest)
		// A backup's index has the file of the host that made it, where a manifest may have been pinned and later abandoned.
		if errors.Is(err, identity.ErrForkedChain) && index.SourceId == "" &&
			!contradictsDigests(configuration.Identity.GetManifest(), digests) {
			slog.Warn("ignoring a manifest that was pinned on the backup's host and never published", "error", err)
			err = nil
		}
	}
	if err != nil {
		return fmt.Errorf("the manifest of backup %s: %w", index.Id, err)
	}
	// Version 2 stored only the digests, and the last one may be of a publication that failed.
	if known := configuration.Identity.GetManifest().Sequence; uint64(len(digests)) > known && !ignoresMissingManifest {
		return fmt.Errorf("backup %s records manifest %d with digest %x and lacks its file, and %s has manifest %d: "+
			"copy it from a hospital and run 'pomona manifest pin --in-force', or if its publication failed, "+
			"run 'pomona restore prepare --ignore-missing-manifest'",
			index.Id, len(digests), digests[len(digests)-1], configuration.ManifestPath, known)
	}
	return nil
}

// contradictsDigests reports whether digests, which start at the first manifest, have another one for a link of manifest's chain.
func contradictsDigests(manifest *identity.Manifest, digests [][]byte) bool {
	for link := range manifest.IterateChain() {
		if digest := link.GetDigest(); link.Sequence <= uint64(len(digests)) && !bytes.Equal(digests[link.Sequence-1], digest[:]) {
			return true
		}
	}
	return false
}

// AdoptGzipManifest does nothing if compressed is empty.
func AdoptGzipManifest(configuration *config.Config, compressed []byte) error {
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
