package backup

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgeridentity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// The restores of a repository form one chain: each starts from the previous one, or from a backup of its ledger.
// Otherwise two ledgers would assign the same indexes and version numbers.

// SelectBackup returns the index with this ID. For an empty ID, that is the newest backup or applied restore.
func SelectBackup(ctx context.Context, source repository.Repository, id string) (*statev1.BackupIndex, error) {
	if id != "" {
		return source.ReadIndex(ctx, id)
	}
	ids, listErr := source.ListIDs(ctx)
	witnessesByID, err := source.ListApplied(ctx)
	if err := errors.Join(listErr, err); err != nil {
		return nil, err
	}
	for _, id := range slices.Backward(ids) {
		index, err := source.ReadIndex(ctx, id)
		if errors.Is(err, repository.ErrCorrupt) && len(ids) > 1 {
			return nil, fmt.Errorf("%w; name an intact backup from 'pomona backup list'", err)
		}
		if err != nil || index.SourceId == "" || witnessesByID[id] != nil {
			return index, err
		}
	}
	return nil, errors.New("the repository has no backup")
}

// selectRestoreSource is [SelectBackup], but refuses an index that is older than an applied restore.
func selectRestoreSource(ctx context.Context, source repository.Repository, id string) (*statev1.BackupIndex, error) {
	index, err := SelectBackup(ctx, source, id)
	if err != nil {
		return nil, err
	}
	if id == "" {
		if err := checkUnrecordedRestores(ctx, source, index.Id); err != nil {
			return nil, err
		}
	}
	witnessesByID, err := source.ListApplied(ctx)
	newestID := index.Id
	for restoreID := range witnessesByID {
		newestID = max(newestID, restoreID)
	}
	if newestID != index.Id {
		return nil, fmt.Errorf("the ledger was restored after %s, and has since assigned indexes and versions: "+
			"start from backup %s or a later one", index.Id, newestID)
	}
	return index, err
}

// isSecondVersionRestore reports whether version 2 prepared index. That release did not record whether it was applied.
func isSecondVersionRestore(index *statev1.BackupIndex) bool {
	return index.GetSourceId() != "" && len(index.Manifest) == 0
}

// checkUnrecordedRestores fails if a restore that follows selectedID may have been applied without a record.
func checkUnrecordedRestores(ctx context.Context, source repository.Repository, selectedID string) error {
	ids, err := source.ListIDs(ctx)
	for _, id := range slices.Backward(ids[slices.Index(ids, selectedID)+1:]) {
		index, err := source.ReadIndex(ctx, id)
		if err != nil {
			return err
		}
		if isSecondVersionRestore(index) {
			return fmt.Errorf("version 2 prepared the restore %s after backup %s, and did not record whether it was applied: "+
				"pass the ledger.restore_id with which the lost nodes ran as the ID if it is newer than that backup, and otherwise the backup's ID",
				id, selectedID)
		}
	}
	return err
}

// formatWitness names a node and the set of its cluster's first nodes.
func formatWitness(settings *config.Ledger) string {
	var nodeIDs []uint64
	for _, node := range settings.ListInitialNodes() {
		nodeIDs = append(nodeIDs, node.ID)
	}
	slices.Sort(nodeIDs)
	return fmt.Sprintf("%08x-node-%d", crc32.ChecksumIEEE(fmt.Append(nil, nodeIDs)), settings.NodeID)
}

// listAppliedNodes returns the IDs of the nodes that have applied restoreID, and the first nodes of their cluster.
func listAppliedNodes(
	ctx context.Context, source repository.Repository, restoreID string,
) (nodeIDs []uint64, firstNodes []*pomonav1.LedgerNode, err error) {
	witnessesByID, err := source.ListApplied(ctx)
	for _, witness := range witnessesByID[restoreID] {
		var checksum, nodeID uint64
		if _, err := fmt.Sscanf(witness, "%x-node-%d", &checksum, &nodeID); err == nil {
			nodeIDs = append(nodeIDs, nodeID)
		}
		if len(firstNodes) == 0 && err == nil {
			firstNodes, err = source.ReadFirstNodes(ctx, restoreID, witness)
		}
	}
	return nodeIDs, firstNodes, err
}

// checkRestoreUnused refuses a prepared restore that is not the newest index, or that anyone but the other nodes of
// witness's cluster has applied. The node of configuration may apply it again while its peers show that nothing is committed.
func checkRestoreUnused(
	ctx context.Context, source repository.Repository, configuration *config.Config, restoreID, witness string,
) error {
	clusterName, _, _ := strings.Cut(witness, "-")
	isOtherCluster := func(other string) bool { return !strings.HasPrefix(other, clusterName) }
	const advice = "If the restored cluster is serving, start this node empty with 'pomona ledger run'. " +
		"If it cannot start, or after another loss, run 'pomona restore prepare', and set the restore_id that it prints"
	ids, listErr := source.ListIDs(ctx)
	witnessesByID, err := source.ListApplied(ctx)
	switch err = errors.Join(listErr, err); {
	case err != nil:
		return err
	case len(ids) > 0 && ids[len(ids)-1] != restoreID:
		return fmt.Errorf("ledger.restore_id is %q, but the repository has the newer %s, so it could roll the ledger back. %s",
			restoreID, ids[len(ids)-1], advice)
	case slices.Contains(witnessesByID[restoreID], witness) && !ledgeridentity.IsAwaitedByPeers(configuration):
		return fmt.Errorf("ledger.restore_id is %q, which this node has already applied, so it could roll the ledger back. "+
			"If the restored cluster has never served, start all its other first nodes, and repeat this command. %s", restoreID, advice)
	case slices.ContainsFunc(witnessesByID[restoreID], isOtherCluster):
		return fmt.Errorf("ledger.restore_id is %q, which a node with other first nodes in ledger.nodes has applied, so this would "+
			"be a second ledger: use that node's list, and add any further node afterwards with 'pomona node add'. %s", restoreID, advice)
	}
	return nil
}
