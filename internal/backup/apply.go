package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/replication"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
)

// Apply creates a node's replicas from the prepared restore that its configuration names. It takes the place of
// [ledger.Init]. It may be repeated after an interruption. It refuses a restore that the node has applied before, unless
// the ledger has never served, or that is not the repository's newest index, because that would roll the ledger back.
func Apply(ctx context.Context, source repository.Repository, configuration *config.Config) error {
	if err := configuration.CheckRole(identity.RoleLedger); err != nil {
		return err
	}
	settings := configuration.Ledger
	if settings.RestoreID == "" {
		return errors.New("ledger.restore_id is not set, expected the ID that 'pomona restore prepare' printed")
	}
	index, err := source.ReadIndex(ctx, settings.RestoreID)
	if err == nil {
		err = checkDeployment(index, configuration.Identity.GetManifest())
	}
	switch {
	case err != nil:
		return err
	case index.SourceId == "":
		return fmt.Errorf("ledger.restore_id is %q, a backup whose gap is not covered: run 'pomona restore prepare'",
			index.Id)
	case int(index.ShardCount) != settings.ShardCount || int(index.DecisionGroupCount) != settings.DecisionGroupCount:
		return fmt.Errorf("ledger.shard_count is %d and ledger.decision_group_count is %d, expected the backup's %d and %d",
			settings.ShardCount, settings.DecisionGroupCount, index.ShardCount, index.DecisionGroupCount)
	}
	if settings, err = selectRestoredNodes(settings, index.LostNodes); err != nil {
		return err
	}
	configuration.Ledger = settings
	witness := formatWitness(settings)
	if err := checkRestoreUnused(ctx, source, configuration, index.Id, witness); err != nil {
		return err
	}
	// A restore that has a manifest was checked for a missing one when it was prepared.
	if err := (snapshot{source, index}).adoptManifest(ctx, configuration, len(index.Manifest) > 0); err != nil {
		return err
	}
	importGroup := func(id sharding.GroupID, writePairs func([]replication.Pair) error) error {
		position := slices.IndexFunc(index.Groups, func(group *statev1.GroupBackup) bool {
			return group.GroupId == uint32(id)
		})
		return importChunks(ctx, source, index.Groups[position].Chunks, writePairs)
	}
	// The data directory names its restore, so any replicas in it are from a call that was interrupted at its end.
	if err := ledger.ImportReplicas(configuration, importGroup); err != nil && !errors.Is(err, storage.ErrAlreadyInitialized) {
		return err
	}
	var firstNodes []*pomonav1.LedgerNode
	for _, node := range settings.ListInitialNodes() {
		firstNodes = append(firstNodes, &pomonav1.LedgerNode{Id: node.ID, Address: node.Address, Zone: node.Zone, State: placement.Active})
	}
	if err := source.MarkApplied(ctx, index.Id, witness, firstNodes...); err != nil {
		return fmt.Errorf("the restore was not recorded in the repository, which must be writable: repeat the command: %w", err)
	}
	return nil
}

// importChunks joins chunks into batches, because each call of writePairs syncs the disk.
func importChunks(
	ctx context.Context, source repository.Repository, chunks []*statev1.ChunkReference,
	writePairs func([]replication.Pair) error,
) error {
	const minBatchBytes = 16 << 20
	var batch []replication.Pair
	var batchBytes uint64
	for position, chunk := range chunks {
		pairs, err := source.ReadChunk(ctx, chunk)
		if err != nil {
			return err
		}
		for _, pair := range pairs {
			batch = append(batch, replication.Pair{Key: pair.Key, Value: pair.Value})
		}
		if batchBytes += chunk.SizeBytes; batchBytes >= minBatchBytes || position == len(chunks)-1 {
			if err := writePairs(batch); err != nil {
				return err
			}
			batch, batchBytes = nil, 0
		}
	}
	return nil
}
