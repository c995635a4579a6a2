// Package backup builds a new ledger from the archive of a lost one, and copies a running ledger to a repository.
//
// [OpenOrigin] finds the archive from any of its locations, or from a backup. [Origin.Prepare] fences it, replays it
// with package replay, and stores the result as the first snapshots of a new epoch. [Origin.Apply] writes those to one
// node's data directory. [Origin.VerifyArchive] performs the same replay, and writes nothing.
//
// [Create] writes a backup: one more snapshot of every group, which may be kept away from the archive. [Verify] reads one.
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger"
	"github.com/pomona-consortium/pomona/internal/ledger/keyspaceexport"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgeridentity"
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
	// HistoryLoss names the sealed objects that the backup lacks, because no location has them. It is usually nil.
	HistoryLoss error

	// ownerID is the ledger that the repository belongs to, and ledgerID the one that is backed up. Each is zero if unknown.
	ownerID, ledgerID uint64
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
	if err := ledger.ResolveRestoreID(ctx, configuration); err != nil {
		return Creation{}, err
	}
	if ledgeridentity.IsRehearsal(configuration.Ledger.RestoreID) {
		return Creation{}, fmt.Errorf("%s is a node of a rehearsal, which is never backed up, expected one of the production ledger", configuration.Path)
	}
	// This ensures that one repository never has two keys, deployments or ledgers, before anything is written or deleted.
	if _, err := findParent(ctx, target, configuration); err != nil {
		return Creation{}, err
	}
	found, err := readContents(ctx, "--repository", target)
	if err != nil {
		return Creation{}, err
	}
	cached, _ := ledger.ReadKnownPlacement(configuration)
	creation := Creation{ownerID: found.ledgerID, ledgerID: cached.GetLedgerId()}
	if err := creation.checkOwner(); err != nil {
		return creation, err
	}
	err = creation.writeBackup(ctx, target, configuration)
	if err != nil && ctx.Err() == nil && creation.checkOwner() == nil {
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
	checkLayout := func(index *statev1.BackupIndex) error { return Snapshot{target, index}.CheckLayout(ctx) }
	if err := creation.pruneRepository(ctx, target, keptCount, checkLayout); err != nil {
		return creation, fmt.Errorf("backup %s is complete, but older ones were not deleted: %w", creation.Index.Id, err)
	}
	return creation, nil
}

func (creation *Creation) checkOwner() error {
	if err := checkOwner("--repository", creation.ownerID, creation.ledgerID); err != nil {
		return fmt.Errorf("%w: give each ledger its own repository", err)
	}
	return nil
}

func (creation *Creation) pruneRepository(
	ctx context.Context, target repository.Repository, keptCount int, checkBackup func(*statev1.BackupIndex) error,
) error {
	if keptCount > 0 {
		deletedCount, err := target.PruneBackups(ctx, creation.ledgerID, keptCount, checkBackup)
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
			return index, checkDeploymentID(index.DeploymentId, configuration)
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

// addedGroupsError reports that a copied catalog has more decision groups than were copied before it.
type addedGroupsError struct{ addedCount int }

func (err addedGroupsError) Error() string {
	return fmt.Sprintf("the ledger has %d added decision groups, of which the backup lacks some", err.addedCount)
}

// writeBackup starts again if the ledger has groups that this machine did not know of. They must be copied before the shards.
func (creation *Creation) writeBackup(ctx context.Context, target repository.Repository, configuration *config.Config) error {
	for layout := ledger.GetKnownLayout(configuration); ; {
		err := creation.writeGroups(ctx, target, configuration, layout)
		added, isOutdated := errors.AsType[addedGroupsError](err)
		if !isOutdated {
			return err
		}
		layout = layout.AddGroups(added.addedCount - layout.AddedGroupCount)
	}
}

func (creation *Creation) writeGroups(
	ctx context.Context, target repository.Repository, configuration *config.Config, layout sharding.Layout,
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
		copier := &groupCopier{
			logIndexes: map[uint32]uint64{}, archivedIndexes: map[uint32]uint64{},
			writer: target.NewWriter(creation.Index, parent), nodes: creation.Index.LostNodes,
			client: keyspaceexport.Client{
				Dialer: configuration.NewDialer(), RestoreID: settings.RestoreID, ReportNodeTime: clock.recordNodeTime,
			},
		}
		if err := copier.copyLedger(ctx, layout); err != nil {
			return err
		}
		placed, err := (Snapshot{target, creation.Index}).readPlacement(ctx)
		if addedCount := int(placed.GetArchive().GetAddedGroupCount()); err == nil && addedCount > layout.AddedGroupCount {
			return addedGroupsError{addedCount}
		}
		if err := (Snapshot{target, creation.Index}).CheckLayout(ctx); err != nil {
			return err
		}
		if creation.Index.Archive, err = describeArchive(ctx, Snapshot{target, creation.Index}, settings, copier); err != nil {
			return err
		}
		creation.ledgerID = cmp.Or(placed.GetLedgerId(), creation.ledgerID)
		if err := creation.checkOwner(); err != nil {
			return err
		}
		if creation.HistoryLoss, err = (Snapshot{target, creation.Index}).copyHistory(ctx, configuration); err != nil {
			return err
		}
		// Version 2, or a node with its own copy of the repository, has not recorded its restore here.
		if settings.RestoreID != "" && creation.Index.Archive == nil {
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

	mutex sync.Mutex // guards the fields below
	// logIndexes has the index of each copied group, and archivedIndexes that of its archive mark.
	logIndexes, archivedIndexes map[uint32]uint64
}

func (copier *groupCopier) copyLedger(ctx context.Context, layout sharding.Layout) error {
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
func (copier *groupCopier) copyGroup(ctx context.Context, id sharding.GroupID) error {
	nodes := copier.nodes
	for passCount := 1; ; passCount++ {
		var nodeErrors []error
		for _, node := range nodes {
			var fetchErr error
			err := copier.writer.WriteGroup(ctx, uint32(id), func(addPair repository.AddPairFunc) error {
				var lastPage *statev1.KeySpacePage
				lastPage, fetchErr = copier.client.FetchKeySpace(ctx, node, id, addPair)
				copier.mutex.Lock()
				defer copier.mutex.Unlock()
				copier.logIndexes[uint32(id)], copier.archivedIndexes[uint32(id)] = lastPage.GetLogIndex(), lastPage.GetArchivedIndex()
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

// GetLayout returns the layout of the groups in a backup.
func GetLayout(index *statev1.BackupIndex) sharding.Layout {
	layout := sharding.Layout{ShardCount: int(index.ShardCount), DecisionGroupCount: int(index.DecisionGroupCount)}
	return layout.AddGroups(max(0, len(index.Groups)-len(layout.ListGroups())))
}

func checkDeploymentID(deploymentID string, configuration *config.Config) error {
	if expected := configuration.Identity.GetManifest().DeploymentID.String(); deploymentID != expected {
		return fmt.Errorf("--repository has a ledger of deployment %s, expected %s", deploymentID, expected)
	}
	return nil
}

// describeArchive returns the reference from a backup to its archive. It returns nil if a node of version 3, which reports
// no log index, has exported a group: the cluster then has no archive.
func describeArchive(
	ctx context.Context, backup Snapshot, settings *config.Ledger, copier *groupCopier,
) (*statev1.ArchiveReference, error) {
	if slices.Contains(slices.Collect(maps.Values(copier.logIndexes)), 0) {
		return nil, nil
	} else if settings.Archive == nil {
		return nil, errors.New("the configuration has no ledger.archive, expected that of a running node")
	}
	keyFile, err := config.ReadBoundedFile(settings.Archive.KeyPath, repository.MaxKeyBytes)
	if err != nil {
		return nil, fmt.Errorf("ledger.archive.key_file: %w", err)
	}
	placed, err := backup.readPlacement(ctx)
	reference := &statev1.ArchiveReference{
		Epoch: settings.RestoreID, LedgerId: placed.GetLedgerId(), KeyFile: keyFile,
		LogIndexes: copier.logIndexes, ArchivedIndexes: copier.archivedIndexes,
	}
	for _, location := range placed.GetArchive().GetLocations() {
		reference.Locations = append(reference.Locations, location.Name)
	}
	if len(reference.Locations) == 0 {
		// The ledger is about to add these.
		reference.Locations = settings.Archive.Locations
	}
	return reference, err
}
