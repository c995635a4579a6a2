package backup

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/ledger/state/catalog"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
)

// Short names of the kinds of group.
const (
	kindCatalog  = pomonav1.GroupKind_GROUP_KIND_CATALOG
	kindShard    = pomonav1.GroupKind_GROUP_KIND_BUDGET_SHARD
	kindDecision = pomonav1.GroupKind_GROUP_KIND_DECISION
)

// Snapshot is one backup, or a prepared restore of version 2 or 3, in its repository.
type Snapshot struct {
	Source repository.Repository
	Index  *statev1.BackupIndex
}

// VisitGroupFunc receives one group of a backup. Its writes stay in memory.
type VisitGroupFunc func(context.Context, sharding.GroupID, *repository.KeySpace) error

// VisitGroups calls visit concurrently for each group of one kind. It refuses a group of a later release.
func (snapshot Snapshot) VisitGroups(ctx context.Context, kind pomonav1.GroupKind, visit VisitGroupFunc) error {
	visits, ctx := errgroup.WithContext(ctx)
	visits.SetLimit(runtime.GOMAXPROCS(0))
	for _, group := range snapshot.Index.Groups {
		id := sharding.GroupID(group.GroupId)
		if id.GetKind() != kind {
			continue
		}
		visits.Go(func() (err error) {
			readErr := storage.CatchFailure(func() {
				space := snapshot.Source.OpenKeySpace(ctx, group)
				if _, err = versioned.ReadVersion(space); err == nil {
					err = visit(ctx, id, space)
				}
			})
			if err := cmp.Or(readErr, err); err != nil {
				return fmt.Errorf("%s: %w", id, err)
			}
			return nil
		})
	}
	return visits.Wait()
}

// Verify reads and authenticates every chunk of a backup, and opens each group's state machine. It returns the number
// of patients.
func Verify(ctx context.Context, source repository.Repository, index *statev1.BackupIndex) (uint64, error) {
	reads, readCtx := errgroup.WithContext(ctx)
	reads.SetLimit(runtime.GOMAXPROCS(0))
	reads.Go(func() error { return Snapshot{source, index}.CheckLayout(readCtx) })
	reads.Go(func() error { return Snapshot{source, index}.verifyHistory(readCtx) })
	for _, chunk := range repository.ListChunks(index) {
		reads.Go(func() error {
			_, err := source.ReadChunk(readCtx, chunk)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return 0, err
	}
	return Snapshot{source, index}.openAllGroups(ctx)
}

// CheckLayout fails unless the backup has every group that its catalog has placed. A prepared restore has no
// placement.
func (snapshot Snapshot) CheckLayout(ctx context.Context) error {
	placed, err := snapshot.readPlacement(ctx)
	placedCount := len(placed.GetGroups())
	if placed.GetIsGrowing() && GetLayout(snapshot.Index).AddedGroupCount == int(placed.Archive.GetAddedGroupCount()) {
		// The further groups own no name yet.
		placedCount -= placement.CountDecisionGroups(placed) - GetLayout(snapshot.Index).DecisionGroupCount
	}
	if placedCount > len(snapshot.Index.Groups) {
		return fmt.Errorf("the backup %w: it has %d of the ledger's %d groups, because ledger.shard_count or "+
			"ledger.decision_group_count in the configuration of 'backup create' is not the cluster's",
			repository.ErrCorrupt, len(snapshot.Index.Groups), placedCount)
	}
	return err
}

func (snapshot Snapshot) readPlacement(ctx context.Context) (placed *statev1.Placement, err error) {
	err = snapshot.VisitGroups(ctx, kindCatalog, func(_ context.Context, _ sharding.GroupID, space *repository.KeySpace) error {
		opened, err := catalog.Open(space)
		if err == nil {
			placed, err = ReadPlacement(opened)
		}
		return err
	})
	return placed, err
}

func (snapshot Snapshot) openAllGroups(ctx context.Context) (uint64, error) {
	var patientCount atomic.Uint64
	for kind, open := range map[pomonav1.GroupKind]VisitGroupFunc{
		kindCatalog: func(_ context.Context, _ sharding.GroupID, space *repository.KeySpace) error {
			_, err := catalog.Open(space)
			return err
		},
		kindDecision: func(_ context.Context, id sharding.GroupID, space *repository.KeySpace) error {
			_, err := decision.Open(id.GetIndex(), space)
			return err
		},
		kindShard: func(_ context.Context, id sharding.GroupID, space *repository.KeySpace) error {
			shard, err := budget.Open(id.GetIndex(), space)
			if err == nil {
				patientCount.Add(shard.CountPatients())
			}
			return err
		},
	} {
		if err := snapshot.VisitGroups(ctx, kind, open); err != nil {
			return 0, err
		}
	}
	return patientCount.Load(), nil
}

// ReadPlacement returns nil for the catalog of a prepared restore.
func ReadPlacement(opened *catalog.Catalog) (*statev1.Placement, error) {
	query := &statev1.CatalogQuery{Operation: &statev1.CatalogQuery_GetPlacement{GetPlacement: &statev1.GetPlacement{}}}
	var result statev1.CatalogResult
	err := proto.Unmarshal(opened.Query(statestore.Marshal(query)), &result)
	return result.Placement, err
}
