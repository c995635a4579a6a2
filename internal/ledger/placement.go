package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/archiver"
	"github.com/pomona-consortium/pomona/internal/ledger/placementcache"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

func openPlacementCache(configuration *config.Config, logger *slog.Logger) *placementcache.Cache {
	path := filepath.Join(configuration.Server.DataDirectory, placementFileName)
	return placementcache.Open(path, configuration.Ledger.GetLayout(), config.ConvertNodes(configuration.Ledger.Nodes), logger)
}

// newInitialPlacement returns version 1, which every first node derives alike.
func newInitialPlacement(settings *config.Ledger) *statev1.Placement {
	initial := settings.DescribePlacement(settings.GetInitialPlacement())
	initial.Version, initial.ClusterVersion = 1, clusterversion.Current
	initial.Archive = &pomonav1.ArchiveSettings{IsRequired: true, MaxUnarchivedBillionths: archiver.DefaultUnarchivedBillionths}
	return initial
}

// pinLayout records the layout in the data directory, and refuses a different one
// from then on. With another shard count, a token would map to another shard and
// could be enrolled there with a second allowance.
//
// It first records the restore's ID, because the layout marks the directory as used.
func pinLayout(configuration *config.Config) error {
	if err := pinRestoreID(configuration); err != nil {
		return err
	}
	path := filepath.Join(configuration.Server.DataDirectory, layoutFileName)
	expected := fmt.Appendf(nil, "format_version = 1\nshard_count = %d\ndecision_group_count = %d\n",
		configuration.Ledger.ShardCount, configuration.Ledger.DecisionGroupCount)
	stored, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return config.WriteSyncedFile(path, expected, 0o600)
	}
	if err == nil && !bytes.Equal(stored, expected) {
		return fmt.Errorf("ledger.shard_count is %d and ledger.decision_group_count is %d, but they cannot change, and %s has %.200q. "+
			"To add decision groups, restore the values and run 'pomona node add-groups'",
			configuration.Ledger.ShardCount, configuration.Ledger.DecisionGroupCount, path, stored)
	}
	return err
}
