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
	return nil, errors.New("the repository has no archive and no backup: check --repository, and that it is mounted")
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

// ListAppliedNodes returns the IDs of the nodes that have applied restoreID, and the first nodes of their cluster.
func ListAppliedNodes(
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

const repeatedApplyAdvice = "If the restored cluster is serving, start this node empty with 'pomona ledger run'. " +
	"If it cannot start, or after another loss, run 'pomona restore prepare' first"

// checkRestoreUnused refuses a prepared restore that anyone but the other nodes of witness's cluster has applied. The node
// of configuration may apply it again while its own data directory or its peers show that it has committed nothing.
func checkRestoreUnused(configuration *config.Config, witnesses []string, witness string) error {
	clusterName, _, _ := strings.Cut(witness, "-")
	switch restoreID := configuration.Ledger.RestoreID; {
	case slices.Contains(witnesses, witness) && !ledgeridentity.IsUnconfirmed(configuration) && !ledgeridentity.IsAwaitedByPeers(configuration):
		return fmt.Errorf("this node has already applied the restore %s, so it could roll the ledger back. If the restored cluster "+
			"has never served, start all its other first nodes, and repeat this command. %s", restoreID, repeatedApplyAdvice)
	case slices.ContainsFunc(witnesses, func(other string) bool { return !strings.HasPrefix(other, clusterName) }):
		return fmt.Errorf("a node with other first nodes in ledger.nodes has applied the restore %s, so this would be a second ledger: "+
			"use that node's list, and add any further node afterwards with 'pomona node add'. %s", restoreID, repeatedApplyAdvice)
	}
	return nil
}
