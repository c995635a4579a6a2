package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/archiver"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ledger/placementcache"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

func getLayout(settings *config.Ledger) sharding.Layout {
	return sharding.Layout{ShardCount: settings.ShardCount, DecisionGroupCount: settings.DecisionGroupCount}
}

func openPlacementCache(configuration *config.Config, logger *slog.Logger) *placementcache.Cache {
	path := filepath.Join(configuration.Server.DataDirectory, placementFileName)
	return placementcache.Open(path, getLayout(configuration.Ledger), convertNodes(configuration.Ledger.Nodes), logger)
}

// convertNodes returns nodes in order of ID.
func convertNodes(nodes []config.LedgerNode) []*pomonav1.LedgerNode {
	var converted []*pomonav1.LedgerNode
	for _, node := range nodes {
		converted = append(converted, &pomonav1.LedgerNode{Id: node.ID, Address: node.Address, Zone: node.Zone, State: placement.Active})
	}
	slices.SortFunc(converted, func(a, b *pomonav1.LedgerNode) int { return cmp.Compare(a.Id, b.Id) })
	return converted
}

// newInitialPlacement returns version 1, which every first node derives alike.
func newInitialPlacement(settings *config.Ledger) *statev1.Placement {
	initial := settings.GetInitialPlacement()
	result := &statev1.Placement{
		Version:        1,
		ClusterVersion: clusterversion.Current,
		Archive:        &pomonav1.ArchiveSettings{IsRequired: true, MaxUnarchivedBillionths: archiver.DefaultUnarchivedBillionths},
		Nodes:          convertNodes(settings.ListInitialNodes()),
	}
	voters := slices.Concat([][]uint64{initial.Catalog}, initial.Shards, initial.DecisionGroups)
	for index, id := range getLayout(settings).ListGroups() {
		result.Groups = append(result.Groups, &statev1.GroupPlacement{GroupId: uint32(id), Voters: voters[index]})
	}
	return result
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
		return fmt.Errorf("ledger.shard_count is %d and ledger.decision_group_count is %d, but they cannot change, and %s has %.200q",
			configuration.Ledger.ShardCount, configuration.Ledger.DecisionGroupCount, path, stored)
	}
	return err
}
