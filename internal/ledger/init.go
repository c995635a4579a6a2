package ledger

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/archiver"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgeridentity"
	"github.com/pomona-consortium/pomona/internal/ledger/manifestexchange"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/replication"
)

// Init creates this node's replicas of a new cluster. It runs once on each node,
// before the cluster's first start. It refuses a node that has lost its disk:
// [Run] copies that node's replicas from its peers.
func Init(configuration *config.Config) error {
	if err := configuration.CheckRole(identity.RoleLedger); err != nil {
		return err
	}
	if err := ResolveRestoreID(context.Background(), configuration); err != nil {
		return err
	}
	if restoreID := configuration.Ledger.RestoreID; restoreID != "" {
		return fmt.Errorf("the restore %s has created this ledger, so the cluster is not new. A node that has lost its disk needs only "+
			"'pomona ledger run'; 'pomona restore apply' is for the restore itself", restoreID)
	}
	return ImportReplicas(configuration, nil)
}

// ImportReplicas is like [Init], but starts the node from restored, unless that is nil. configuration must be that of a
// ledger node, with the same RestoreID.
func ImportReplicas(configuration *config.Config, restored *RestoredState) (err error) {
	if _, err := archiver.LoadKey(configuration); err != nil {
		return err
	}
	nodeID := configuration.Ledger.NodeID
	if node, _ := configuration.Ledger.FindNode(nodeID); node.IsStandby {
		return fmt.Errorf(
			"node %d is a standby in ledger.nodes, which needs no init: start it with 'pomona ledger run', and then run 'pomona node add'",
			nodeID,
		)
	}
	if nodeCount := len(configuration.Ledger.ListInitialNodes()); nodeCount < configuration.Ledger.ReplicaCount {
		return fmt.Errorf("ledger.nodes has %d nodes that are not standbys, expected at least ledger.replica_count, which is %d",
			nodeCount, configuration.Ledger.ReplicaCount)
	}
	if err := config.RestrictDirectory(configuration.Server.DataDirectory); err != nil {
		return fmt.Errorf("data_directory: %w", err)
	}
	defer func() { err = errors.Join(err, config.InheritDirectoryOwner(configuration.Server.DataDirectory)) }()
	initial := newInitialPlacement(configuration.Ledger)
	if restored != nil {
		initial.LedgerId, initial.RequiresNaming = restored.LedgerID, restored.RequiresNaming
		initial.Archive.AddedGroupCount = uint32(restored.AddedGroupCount)
		initial.Groups = append(initial.Groups, placement.PlaceAddedGroups(initial, configuration.Ledger.DecisionGroupCount+restored.AddedGroupCount)...)
		if restored.MaxUnarchivedBillionths != nil {
			initial.Archive.MaxUnarchivedBillionths = *restored.MaxUnarchivedBillionths
		}
	}
	votersByGroup := map[uint32][]uint64{}
	for _, group := range initial.Groups {
		if slices.Contains(group.Voters, nodeID) {
			votersByGroup[group.GroupId] = group.Voters
		}
	}
	hasPlacement := openPlacementCache(configuration, slog.Default()).GetPlacement().Version > 0
	return ledgeridentity.Initialize(configuration, initial, hasPlacement, func(writeIdentity func() error) error {
		// The groups are committed last, so that an interrupted call can be repeated.
		return replication.InitGroups(getStorageConfig(configuration), votersByGroup,
			func(writePairs func(uint32, []replication.Pair) error) error {
				if err := writeIdentity(); err != nil {
					return err
				}
				if err := writeInitialFiles(configuration, initial); err != nil || restored == nil {
					return err
				}
				return restored.ImportGroup.bindGroups(votersByGroup)(writePairs)
			})
	})
}

// writeInitialFiles replaces the placement of an interrupted call.
func writeInitialFiles(configuration *config.Config, initial *statev1.Placement) error {
	if err := pinLayout(configuration); err != nil {
		return err
	}
	if err := manifestexchange.AdoptCopy(configuration, false, slog.Default()); err != nil {
		return err
	}
	if err := os.RemoveAll(filepath.Join(configuration.Server.DataDirectory, placementFileName)); err != nil {
		return err
	}
	placements := openPlacementCache(configuration, slog.Default())
	return errors.Join(placements.MergePlacement(initial), placements.Flush())
}
