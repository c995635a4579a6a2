package backup

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/archive/history"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
)

// A snapshot has only the roots of a decision group's sealed history. A repository of backups has the objects below them
// as a location of the archive does, under the archive's key. So it can become the location of a restored ledger.

// sealedRoots has the roots of each decision group that has any.
type sealedRoots map[uint32][]*statev1.HistoryObject

// readSealedRoots ignores the stores of other kinds of group.
func readSealedRoots(stores map[sharding.GroupID]statestore.Store) (roots sealedRoots, err error) {
	roots = sealedRoots{}
	readErr := storage.CatchFailure(func() {
		for id, store := range stores {
			if id.GetKind() != kindDecision {
				continue
			}
			sealed, decodeErr := decision.ReadSealedHistory(store)
			if err = errors.Join(err, decodeErr); len(sealed.GetRoots()) > 0 {
				roots[id.GetIndex()] = sealed.Roots
			}
		}
	})
	return roots, errors.Join(readErr, err)
}

// checkHistory runs check on each group's objects in the locations of stored. loss names the objects that have no intact copy.
func (roots sealedRoots) checkHistory(ctx context.Context, stored archive.Archive, check history.Check) (loss, err error) {
	var mutex sync.Mutex // guards loss, and the calls of ReportDamage
	if report := check.ReportDamage; report != nil {
		check.ReportDamage = func(err error) {
			mutex.Lock()
			defer mutex.Unlock()
			report(err)
		}
	}
	check.ReadsAhead = true
	checks, ctx := errgroup.WithContext(ctx)
	for decisionGroup, objects := range roots {
		checks.Go(func() error {
			err := history.Store{Key: stored.Key, DecisionGroup: decisionGroup, Locations: stored.Locations}.CheckTree(ctx, objects, check)
			if !errors.Is(err, history.ErrLost) {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			loss = errors.Join(loss, err)
			return nil
		})
	}
	err = checks.Wait()
	return loss, err
}

// openHistory returns the backup's roots, and its repository as their location.
func (snapshot Snapshot) openHistory(ctx context.Context) (roots sealedRoots, stored archive.Archive, err error) {
	stores := map[sharding.GroupID]statestore.Store{}
	for _, group := range snapshot.Index.Groups {
		stores[sharding.GroupID(group.GroupId)] = snapshot.Source.OpenKeySpace(ctx, group)
	}
	if roots, err = readSealedRoots(stores); err != nil || len(roots) == 0 {
		return nil, stored, err
	}
	stored.Locations = []archive.Location{{Name: "of the backup", Store: snapshot.Source.Store}}
	stored.Key, err = repository.ParseKey(snapshot.Index.GetArchive().GetKeyFile())
	return roots, stored, err
}

// newCopyCheck returns the check after which a target has an intact copy of every object that it or one of sources had.
// It reads the target's whole history, because an intact index says nothing about the segments below it.
func newCopyCheck(sources []archive.Location) history.Check {
	return history.Check{Sources: sources, ReadsAll: true, Repairs: true}
}

// copyHistory copies to a new backup's repository each object of the sealed history of which it has no intact copy.
func (snapshot Snapshot) copyHistory(ctx context.Context, configuration *config.Config) (loss, err error) {
	roots, stored, err := snapshot.openHistory(ctx)
	if err != nil || len(roots) == 0 {
		return nil, err
	}
	var sources []archive.Location
	var openErr error
	for _, name := range snapshot.Index.Archive.Locations {
		if !strings.Contains(name, "://") {
			name = config.ResolvePath(filepath.Dir(configuration.Path), name)
		}
		store, err := newOpener(configuration.ProxyURL).openStore(name)
		if openErr = errors.Join(openErr, err); err == nil {
			sources = append(sources, archive.Location{Name: name, Store: store})
		}
	}
	if loss, err = roots.checkHistory(ctx, stored, newCopyCheck(sources)); err != nil {
		return nil, fmt.Errorf("copy the sealed history from the archive: %w", err)
	} else if loss != nil {
		return errors.Join(loss, openErr), nil
	}
	return nil, nil
}

// verifyHistory reads all of the backup's sealed history.
func (snapshot Snapshot) verifyHistory(ctx context.Context) error {
	roots, stored, err := snapshot.openHistory(ctx)
	if err != nil {
		return err
	}
	loss, err := roots.checkHistory(ctx, stored, history.Check{ReadsAll: true})
	return errors.Join(loss, err)
}
