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

// snapshot is one backup or prepared restore in its repository.
type snapshot struct {
	source repository.Repository
	index  *statev1.BackupIndex
}

type visitGroupFunc func(context.Context, sharding.GroupID, *repository.KeySpace) error

// visitGroups calls visit concurrently for each group of one kind. It refuses a group of a later release.
func (snapshot snapshot) visitGroups(ctx context.Context, kind pomonav1.GroupKind, visit visitGroupFunc) error {
	visits, ctx := errgroup.WithContext(ctx)
	visits.SetLimit(runtime.GOMAXPROCS(0))
	for _, group := range snapshot.index.Groups {
		id := sharding.GroupID(group.GroupId)
		if id.GetKind() != kind {
			continue
		}
		visits.Go(func() (err error) {
			readErr := storage.CatchFailure(func() {
				space := snapshot.source.OpenKeySpace(ctx, group)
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
	reads.Go(func() error { return snapshot{source, index}.checkLayout(readCtx) })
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

// checkLayout fails unless the backup has every group that its catalog has placed. A prepared restore has no
// placement.
func (snapshot snapshot) checkLayout(ctx context.Context) error {
	check := func(_ context.Context, _ sharding.GroupID, space *repository.KeySpace) error {
		opened, err := catalog.Open(space)
		if err != nil {
			return err
		}
		placed, err := readPlacement(opened)
		if err != nil {
			return err
		}
		if placedCount := len(placed.GetGroups()); placedCount > len(snapshot.index.Groups) {
			return fmt.Errorf("the backup %w: it has %d of the ledger's %d groups, because ledger.shard_count or "+
				"ledger.decision_group_count in the configuration of 'backup create' is not the cluster's",
				repository.ErrCorrupt, len(snapshot.index.Groups), placedCount)
		}
		return nil
	}
	return snapshot.visitGroups(ctx, kindCatalog, check)
}

func (snapshot snapshot) openAllGroups(ctx context.Context) (uint64, error) {
	var patientCount atomic.Uint64
	for kind, open := range map[pomonav1.GroupKind]visitGroupFunc{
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
		if err := snapshot.visitGroups(ctx, kind, open); err != nil {
			return 0, err
		}
	}
	return patientCount.Load(), nil
}

// readPlacement returns nil for the catalog of a prepared restore.
func readPlacement(opened *catalog.Catalog) (*statev1.Placement, error) {
	query := &statev1.CatalogQuery{Operation: &statev1.CatalogQuery_GetPlacement{GetPlacement: &statev1.GetPlacement{}}}
	var result statev1.CatalogResult
	err := proto.Unmarshal(opened.Query(statestore.Marshal(query)), &result)
	return result.Placement, err
}
