// Package backup copies a running ledger to a repository, and builds a new ledger from such a copy.
//
// [Create] writes a backup, and [Verify] reads one. A backup lacks whatever happened between its start and the loss of
// the ledger, which is called the gap, and so no node accepts it. [Prepare] charges an upper bound of the gap, and
// stores the result as a prepared restore. [Apply] writes that to one node's data directory.
package backup

import (
	"context"
	"errors"
	"fmt"
	"runtime"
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

// Create backs up the cluster of a ledger node's configuration. It uploads only the chunks of which the
// repository's newest backup has no intact copy.
func Create(
	ctx context.Context, target repository.Repository, configuration *config.Config,
) (index *statev1.BackupIndex, uploadedBytes int64, err error) {
	if err := configuration.CheckRole(identity.RoleLedger); err != nil {
		return nil, 0, err
	}
	manifest := configuration.Identity.GetManifest()
	// Reading the parent also ensures that one repository never has two keys or two deployments.
	parent, err := FindNewest(ctx, target, func(*statev1.BackupIndex) bool { return true })
	if err == nil {
		err = checkDeployment(parent, manifest)
	}
	if err != nil && !errors.Is(err, ErrNoBackup) {
		return nil, 0, err
	}
	startTime, settings := time.Now(), configuration.Ledger
	index = &statev1.BackupIndex{
		Id: repository.NewID(startTime), DeploymentId: manifest.DeploymentID.String(), StartTimeUnixMs: startTime.UnixMilli(),
		ShardCount: uint32(settings.ShardCount), DecisionGroupCount: uint32(settings.DecisionGroupCount),
	}
	copier := groupCopier{
		writer: target.NewWriter(index, parent), nodes: ledger.ListKnownNodes(configuration),
		client: keyspaceexport.Client{Dialer: configuration.NewDialer(), RestoreID: settings.RestoreID},
	}
	// The order replaces a consistent cut. A commit follows its holds, so the shards have every charge in the backup's
	// audit log, and any charge that they lack is later in that log. The catalog has every policy that the others name.
	for _, kind := range []pomonav1.GroupKind{kindDecision, kindShard, kindCatalog} {
		copies, ctx := errgroup.WithContext(ctx)
		copies.SetLimit(parallelExportCount)
		for _, id := range getLayout(index).ListGroups() {
			if id.GetKind() == kind {
				copies.Go(func() error { return copier.copyGroup(ctx, id) })
			}
		}
		if err := copies.Wait(); err != nil {
			return nil, 0, err
		}
	}
	uploadedBytes, err = copier.writer.Commit(ctx)
	return index, uploadedBytes, err
}

type groupCopier struct {
	writer *repository.Writer
	client keyspaceexport.Client
	nodes  []*pomonav1.LedgerNode
}

// copyGroup asks each node in turn, because only the group's leader answers.
func (copier groupCopier) copyGroup(ctx context.Context, id sharding.GroupID) error {
	for passCount := 1; ; passCount++ {
		var nodeErrors []error
		for _, node := range copier.nodes {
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
	}
}

// ErrNoBackup reports that [FindNewest] found nothing.
var ErrNoBackup = errors.New("the repository has no backup")

// FindNewest returns the newest index that matches.
func FindNewest(
	ctx context.Context, source repository.Repository, matches func(*statev1.BackupIndex) bool,
) (*statev1.BackupIndex, error) {
	ids, err := source.ListIDs(ctx)
	if err != nil {
		return nil, err
	}
	for position := len(ids) - 1; position >= 0; position-- {
		if index, err := source.ReadIndex(ctx, ids[position]); err != nil || matches(index) {
			return index, err
		}
	}
	return nil, ErrNoBackup
}

// Verify reads and authenticates every chunk of a backup, and opens each group's state machine. It returns the number
// of patients.
func Verify(ctx context.Context, source repository.Repository, index *statev1.BackupIndex) (uint64, error) {
	reads, readCtx := errgroup.WithContext(ctx)
	reads.SetLimit(runtime.GOMAXPROCS(0))
	for _, chunk := range repository.ListChunks(index) {
		reads.Go(func() error {
			_, err := source.ReadChunk(readCtx, chunk)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return 0, err
	}
	return snapshot{source, index}.openAllGroups(ctx)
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
