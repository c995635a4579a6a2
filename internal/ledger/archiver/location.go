package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// operationTimeout bounds one operation of a location, including the listing of a large collection.
const operationTimeout = 2 * time.Minute

// location is one of the catalog's locations, as this node uses it.
type location struct {
	archive.Location
	id       uint64
	openTime time.Time
	// openErr is set instead of Store if this node cannot use the name.
	openErr       error
	hasCheckedKey atomic.Bool
	// These are of the latest search for temporary files. Only the maintenance uses them.
	sweepTime      time.Time
	temporaryNames []string
	calls          archive.CallTracker
	// probeCalls has the probes for peers, which must not delay this node's own writes.
	probeCalls archive.CallTracker

	// Archiver.mutex guards the fields below.
	state archive.LocationState
	// maintenanceErr is the result of the latest backfill or pruning.
	maintenanceErr error
	// awaitsComparison is set while the location's lag stands for other nodes' segments, which it may lack.
	awaitsComparison bool
	// hasLoggedFailure is set from a logged failure to the logged recovery.
	hasLoggedFailure bool
	// markerIDs are those of the latest check.
	markerIDs []uint64
}

// resolveName returns a location's URL or absolute path.
func (archiver *Archiver) resolveName(name string) string {
	if strings.Contains(name, "://") {
		return name
	}
	return config.ResolvePath(filepath.Dir(archiver.configuration.Path), name)
}

// isConfigured reports whether ledger.archive.locations has the location with this name.
func (archiver *Archiver) isConfigured(name string) bool {
	return slices.ContainsFunc(archiver.configuration.Ledger.Archive.Locations, func(configured string) bool {
		return filepath.Clean(archiver.resolveName(configured)) == filepath.Clean(archiver.resolveName(name))
	})
}

// openLocation performs no I/O.
func (archiver *Archiver) openLocation(listed *pomonav1.ArchiveLocation) *location {
	store, err := objectstore.OpenWithProxy(archiver.resolveName(listed.Name), archiver.configuration.ProxyURL)
	if err != nil {
		err = fmt.Errorf("archive location %s: %w", listed.Name, err)
	}
	return &location{
		Location: archive.Location{Name: listed.Name, Store: store}, id: listed.Id, openErr: err, state: archive.LocationState{Name: listed.Name},
		openTime: time.Now(),
	}
}

// adoptSettings opens the locations that settings has added, and forgets those that it has removed.
func (archiver *Archiver) adoptSettings(settings *pomonav1.ArchiveSettings) {
	archiver.mutex.Lock()
	defer archiver.mutex.Unlock()
	previous := archiver.locations
	archiver.locations, archiver.writer.Locations = nil, nil
	for _, listed := range settings.GetLocations() {
		var current *location
		if index := slices.IndexFunc(previous, func(other *location) bool { return other.id == listed.Id }); index >= 0 {
			current = previous[index]
		} else if current = archiver.openLocation(listed); len(previous) > 0 {
			current.state.RecordMiss(time.Now())
		}
		archiver.locations, archiver.writer.Locations = append(archiver.locations, current), append(archiver.writer.Locations, &current.state)
	}
}

// checkLocation returns nil if a write that has ended at location counts there.
func (archiver *Archiver) checkLocation(ctx context.Context, location *location, target archive.Location) error {
	if location.openErr != nil {
		return location.openErr
	}
	markers, err := target.CheckMarkers(ctx, archiver.epoch.Epoch, location.id)
	archiver.mutex.Lock()
	location.markerIDs = markers.LocationIDs
	archiver.mutex.Unlock()
	if err == nil {
		err = archiver.checkAlias(location)
	}
	if err == nil && !location.hasCheckedKey.Load() {
		err = archiver.checkPath(location.Name)
	}
	if err == nil && !location.hasCheckedKey.Load() {
		if err = archiver.epoch.SelectLocation(target).CheckKey(ctx, location.id); errors.Is(err, repository.ErrCorrupt) {
			err = fmt.Errorf("ledger.archive.key_file differs from the other nodes', or the marker is damaged: %w", err)
		}
		location.hasCheckedKey.Store(err == nil)
	}
	return archiver.stopIfFenced(err)
}

// checkLocations is checkLocation for a result of listWorkingLocations.
func (archiver *Archiver) checkLocations(ctx context.Context, locations []*location, working archive.Archive) (err error) {
	for index, location := range locations {
		err = errors.Join(err, archiver.checkLocation(ctx, location, working.Locations[index]))
	}
	return err
}

// stopIfFenced returns err.
func (archiver *Archiver) stopIfFenced(err error) error {
	if errors.Is(err, archive.ErrFenced) {
		select {
		case archiver.fatalErrors <- fmt.Errorf("ledger node %d stopped, and must not be started again with this data directory: %w",
			archiver.configuration.Ledger.NodeID, err):
		default:
		}
	}
	return err
}

// findOutageLocked returns why no location can be written, or nil.
func (archiver *Archiver) findOutageLocked(now time.Time) error {
	if len(archiver.locations) == 0 {
		return archiver.setupErr
	}
	return flattenError(archiver.writer.GetFailure(now))
}

// flattenError puts joined errors on one line.
func flattenError(err error) error {
	if err == nil {
		return nil
	}
	return errors.New(strings.ReplaceAll(err.Error(), "\n", "; "))
}

func (location *location) getStatus(now time.Time) *pomonav1.ArchiveLocationStatus {
	status := &pomonav1.ArchiveLocationStatus{Name: location.Name, LagMs: uint64(location.state.GetLag(now).Milliseconds())}
	if err := flattenError(cmp.Or(location.state.GetFailure(now), location.maintenanceErr)); err != nil {
		status.Error = err.Error()
	}
	return status
}

// listWorkingLocations returns the locations that work, and the epoch in them. Its operations end when their location
// stops working.
func (archiver *Archiver) listWorkingLocations() (locations []*location, working archive.Archive) {
	archiver.mutex.Lock()
	defer archiver.mutex.Unlock()
	working = archiver.epoch
	for _, location := range archiver.locations {
		if location.openErr == nil && location.hasCheckedKey.Load() && location.state.GetFailure(time.Now()) == nil {
			locations, working.Locations = append(locations, location), append(working.Locations, archiver.guardLocation(location))
		}
	}
	return locations, working
}

// awaitsFirstCheck reports whether a location has neither passed its first check nor failed.
func (archiver *Archiver) awaitsFirstCheck() bool {
	archiver.mutex.Lock()
	defer archiver.mutex.Unlock()
	return slices.ContainsFunc(archiver.locations, func(location *location) bool {
		return location.openErr == nil && !location.hasCheckedKey.Load() && location.state.GetFailure(time.Now()) == nil
	})
}

func (archiver *Archiver) guardLocation(location *location) archive.Location {
	return archive.Location{Name: location.Name, Store: guardedStore{location.Store, func() error {
		archiver.mutex.Lock()
		defer archiver.mutex.Unlock()
		return location.state.GetFailure(time.Now())
	}}}
}

// guardedStore stops waiting for an operation that its context cannot cancel, as on a hung NFS mount.
type guardedStore struct {
	store      objectstore.Store
	getFailure func() error
}

func runGuarded[Value any](ctx context.Context, store guardedStore, run func(context.Context) (Value, error)) (value Value, err error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	type answer struct {
		value Value
		err   error
	}
	answers := make(chan answer, 1)
	go func() {
		value, err := run(ctx)
		answers <- answer{value, err}
	}()
	for err == nil {
		select {
		case answer := <-answers:
			return answer.value, answer.err
		case <-time.After(archive.FlushInterval):
			// A cancellation is noticed late, so that an operation that is about to end leaves no file after a stop.
			err = cmp.Or(ctx.Err(), store.getFailure())
		}
	}
	return value, err
}

func (store guardedStore) PutObject(ctx context.Context, name string, data []byte) error {
	_, err := runGuarded(ctx, store, func(ctx context.Context) (any, error) { return nil, store.store.PutObject(ctx, name, data) })
	return err
}

func (store guardedStore) GetObject(ctx context.Context, name string) ([]byte, error) {
	return runGuarded(ctx, store, func(ctx context.Context) ([]byte, error) { return store.store.GetObject(ctx, name) })
}

func (store guardedStore) ListObjects(ctx context.Context, collection string, namePattern *regexp.Regexp) ([]string, error) {
	return runGuarded(ctx, store, func(ctx context.Context) ([]string, error) {
		return store.store.ListObjects(ctx, collection, namePattern)
	})
}

func (store guardedStore) DeleteObject(ctx context.Context, name string) error {
	_, err := runGuarded(ctx, store, func(ctx context.Context) (any, error) { return nil, store.store.DeleteObject(ctx, name) })
	return err
}
