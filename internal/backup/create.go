// Package backup copies a running ledger to a repository, and builds a new ledger from such a copy.
//
// [Create] writes a backup, and [Verify] reads one. A backup lacks whatever happened between its start and the loss of
// the ledger, which is called the gap, and so no node accepts it. [Prepare] charges an upper bound of the gap, and
// stores the result as a prepared restore. [Apply] writes that to one node's data directory.
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger"
	"github.com/pomona-consortium/pomona/internal/ledger/keyspaceexport"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

const (
	// parallelExportCount bounds the load that a backup puts on the cluster.
	parallelExportCount = 4
	// A group is requested from every node up to maxPassCount times, which outlasts an election.
	maxPassCount = 20
	passDelay    = 500 * time.Millisecond
)

// Creation is the result of [Create].
type Creation struct {
	Index         *statev1.BackupIndex
	UploadedBytes int64
	// DeletedCount counts the deleted backups and prepared restores.
	DeletedCount int
}

// Create backs up the cluster of a ledger node's configuration. It uploads only the chunks of which the
// repository's newest backup has no intact copy. If keptCount is positive, it deletes what is older than that many
// complete backups.
func Create(
	ctx context.Context, target repository.Repository, configuration *config.Config, keptCount int,
) (Creation, error) {
	if err := configuration.CheckRole(identity.RoleLedger); err != nil {
		return Creation{}, err
	}
	// This ensures that one repository never has two keys or two deployments, before anything is written or deleted.
	if _, err := findParent(ctx, target, configuration); err != nil {
		return Creation{}, err
	}
	var creation Creation
	err := creation.writeBackup(ctx, target, configuration)
	if err != nil && ctx.Err() == nil {
		// The repository may be full. No new backup has read the kept ones back, so their content is checked.
		if pruneErr := creation.pruneRepository(ctx, target, keptCount, newContentChecker(ctx, target)); pruneErr != nil {
			return creation, errors.Join(err, pruneErr)
		}
		if creation.DeletedCount > 0 {
			err = creation.writeBackup(ctx, target, configuration)
		}
	}
	if err != nil || keptCount == 0 {
		return creation, err
	}
	checkLayout := func(index *statev1.BackupIndex) error { return snapshot{target, index}.checkLayout(ctx) }
	if err := creation.pruneRepository(ctx, target, keptCount, checkLayout); err != nil {
		return creation, fmt.Errorf("backup %s is complete, but older ones were not deleted: %w", creation.Index.Id, err)
	}
	return creation, nil
}

func (creation *Creation) pruneRepository(
	ctx context.Context, target repository.Repository, keptCount int, checkBackup func(*statev1.BackupIndex) error,
) error {
	if keptCount > 0 {
		deletedCount, err := target.PruneBackups(ctx, keptCount, checkBackup)
		if creation.DeletedCount += deletedCount; err != nil {
			return err
		}
	}
	return target.DeleteUnusedChunks(ctx)
}

func newContentChecker(ctx context.Context, source repository.Repository) func(*statev1.BackupIndex) error {
	return func(index *statev1.BackupIndex) error {
		_, err := Verify(ctx, source, index)
		return err
	}
}

// findParent returns the newest intact index, or nil.
func findParent(
	ctx context.Context, target repository.Repository, configuration *config.Config,
) (*statev1.BackupIndex, error) {
	ids, err := target.ListIDs(ctx)
	if err != nil {
		return nil, err
	}
	var corruptionErr error
	for _, id := range slices.Backward(ids) {
		switch index, err := target.ReadIndex(ctx, id); {
		case err == nil:
			return index, checkDeployment(index, configuration.Identity.GetManifest())
		case errors.Is(err, repository.ErrCorrupt):
			corruptionErr = err
		case !repository.IsDamage(err):
			return nil, err
		}
	}
	if corruptionErr == nil {
		return nil, nil
	}
	if canDecrypt, err := target.CanDecryptChunks(ctx); !canDecrypt {
		return nil, cmp.Or(err, corruptionErr)
	}
	return nil, nil
}

func (creation *Creation) writeBackup(
	ctx context.Context, target repository.Repository, configuration *config.Config,
) error {
	return target.WriteLocked(ctx, func(id string) error {
		parent, err := findParent(ctx, target, configuration)
		if err != nil {
			return err
		}
		settings, clock := configuration.Ledger, &startClock{localStartTime: time.Now()}
		creation.Index = &statev1.BackupIndex{
			Id: id, DeploymentId: configuration.Identity.GetManifest().DeploymentID.String(),
			ShardCount: uint32(settings.ShardCount), DecisionGroupCount: uint32(settings.DecisionGroupCount),
			Manifest: configuration.Identity.GetManifest().EncodeGzip(), LostNodes: ledger.ListKnownNodes(configuration),
		}
		copier := groupCopier{
			writer: target.NewWriter(creation.Index, parent), nodes: creation.Index.LostNodes,
			client: keyspaceexport.Client{
				Dialer: configuration.NewDialer(), RestoreID: settings.RestoreID, ReportNodeTime: clock.recordNodeTime,
			},
		}
		if err := copier.copyLedger(ctx, getLayout(creation.Index)); err != nil {
			return err
		}
		if err := (snapshot{target, creation.Index}).checkLayout(ctx); err != nil {
			return err
		}
		// An earlier release, or a node with its own copy of the repository, has not recorded its restore here.
		if settings.RestoreID != "" {
			if err := target.MarkApplied(ctx, settings.RestoreID, "backup"); err != nil {
				return err
			}
		}
		creation.Index.StartTimeUnixMs = clock.getStartTime().UnixMilli()
		creation.UploadedBytes, err = copier.writer.Commit(ctx)
		return err
	})
}

type groupCopier struct {
	writer *repository.Writer
	client keyspaceexport.Client
	nodes  []*pomonav1.LedgerNode
}

func (copier groupCopier) copyLedger(ctx context.Context, layout sharding.Layout) error {
	// The order replaces a consistent cut. A commit follows its holds, so the shards have every charge in the backup's
	// audit log, and any charge that they lack is later in that log. The catalog has every policy that the others name.
	for _, kind := range []pomonav1.GroupKind{kindDecision, kindShard, kindCatalog} {
		copies, ctx := errgroup.WithContext(ctx)
		copies.SetLimit(parallelExportCount)
		for _, id := range layout.ListGroups() {
			if id.GetKind() == kind {
				copies.Go(func() error { return copier.copyGroup(ctx, id) })
			}
		}
		if err := copies.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// copyGroup asks each node in turn, because only the group's leader answers.
func (copier groupCopier) copyGroup(ctx context.Context, id sharding.GroupID) error {
	nodes := copier.nodes
	for passCount := 1; ; passCount++ {
		var nodeErrors []error
		for _, node := range nodes {
			var fetchErr error
			err := copier.writer.WriteGroup(ctx, uint32(id), func(addPair repository.AddPairFunc) error {
				fetchErr = copier.client.FetchKeySpace(ctx, node, id, addPair)
				return fetchErr
			})
			if fetchErr == nil || !errors.Is(err, fetchErr) {
				return err
			}
			nodeErrors = append(nodeErrors, fmt.Errorf("node %d: %w", node.Id, err))
		}
		if passCount == maxPassCount {
			return fmt.Errorf("no node exported %s:\n%w", id, errors.Join(nodeErrors...))
		}
		if err := transport.Sleep(ctx, passDelay); err != nil {
			return err
		}
		// The local placement may be absent or outdated.
		nodes = copier.client.DiscoverNodes(ctx, nodes)
	}
}

func getLayout(index *statev1.BackupIndex) sharding.Layout {
	return sharding.Layout{ShardCount: int(index.ShardCount), DecisionGroupCount: int(index.DecisionGroupCount)}
}

func checkDeployment(index *statev1.BackupIndex, manifest *identity.Manifest) error {
	if index.DeploymentId != manifest.DeploymentID.String() {
		return fmt.Errorf("backup %s is of deployment %s, expected %s", index.Id, index.DeploymentId, manifest.DeploymentID)
	}
	return nil
}
