package frozen

import (
	"fmt"
	"time"

	"github.com/pomona-consortium/pomona/internal/backup"
	"github.com/pomona-consortium/pomona/internal/backup/frozen/receipt"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// adoptPublishedManifests moves configuration forward to the newest manifest that a receipt of the gap has.
func adoptPublishedManifests(snapshot backup.Snapshot, configuration *config.Config, receiptDirectories []string) error {
	earliestTime := time.UnixMilli(snapshot.Index.StartTimeUnixMs).Add(-maxReceiptAge)
	adoptReceipt := func(_ string, stored receipt.Receipt) error {
		if stored.Details.Publication == nil || stored.Time.Before(earliestTime) {
			return nil
		}
		return backup.AdoptGzipManifest(configuration, stored.Details.Publication.GzipManifest)
	}
	for _, directory := range receiptDirectories {
		if err := receipt.ReadPublications(directory, configuration.Identity.GetManifest().DeploymentID.String(), adoptReceipt); err != nil {
			return fmt.Errorf("read receipts: %w", err)
		}
	}
	return nil
}
