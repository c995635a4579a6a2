package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/backup/replay"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgeridentity"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
)

// The epochs of a ledger form one chain: each restore starts from the latest epoch that can have served. Otherwise two
// ledgers would assign the same indexes and version numbers. An epoch can have served if its ledger has written a record
// of its own, or if a node has applied it. A restore that was only prepared is fenced and passed over.

// Origin is the directory or S3 prefix that the operator has named: a location of the archive, or a repository of
// backups that leads to it.
type Origin struct {
	repository.Repository
	location archive.Location
	// configDirectory is that of the configuration file, if there is one.
	configDirectory string
	// archiveKey is nil if the origin has nothing of version 4.
	archiveKey *repository.Key
	// backups are the intact ones of version 4, newest first.
	backups []*statev1.BackupIndex
	// hasRecords is set if the origin is a location of the archive, under its own key.
	hasRecords bool
	// storesByName has the results of [Origin.openStore].
	storesByName map[string]openedStore
}

// normalizeLocation makes the names of one directory equal, unless they pass through different symbolic links.
func normalizeLocation(name string) string {
	if path, err := filepath.Abs(name); err == nil && !strings.Contains(name, "://") {
		return path
	}
	return strings.TrimRight(name, "/")
}

// resolveLocation returns the normalized name of a location that a record lists. A relative one is relative to each
// node's configuration file, which the operator's own may not be beside.
func (origin *Origin) resolveLocation(name string) string {
	switch {
	case filepath.IsAbs(name) || strings.Contains(name, "://"):
		return normalizeLocation(name)
	case strings.HasSuffix(origin.location.Name, string(filepath.Separator)+filepath.Clean(name)) && origin.hasRecords:
		return origin.location.Name
	}
	return normalizeLocation(filepath.Join(cmp.Or(origin.configDirectory, filepath.Dir(origin.location.Name)), name))
}

// OpenOrigin reads what source, whose location is name, has. configPath may be empty.
func OpenOrigin(ctx context.Context, name string, source repository.Repository, configPath string) (*Origin, error) {
	origin := &Origin{
		Repository: source, location: archive.Location{Name: normalizeLocation(name), Store: source.Store},
		storesByName: map[string]openedStore{},
	}
	if configPath != "" {
		origin.configDirectory = filepath.Dir(configPath)
	}
	ids, err := source.ListIDs(ctx)
	if err != nil {
		return nil, err
	}
	for _, id := range slices.Backward(ids) {
		if index, err := source.ReadIndex(ctx, id); index.GetArchive() != nil {
			origin.backups = append(origin.backups, index)
		} else if err != nil && !repository.IsDamage(err) {
			return nil, err
		}
	}
	control, err := origin.location.ReadControl(ctx, source.Key)
	switch {
	case err == nil && len(control.Records) > 0:
		origin.archiveKey, origin.hasRecords = source.Key, true
	case len(origin.backups) > 0:
		origin.archiveKey, err = repository.ParseKey(origin.backups[0].Archive.KeyFile)
	}
	return origin, err
}

// HasArchive is false if the origin is empty, or has only backups of versions 2 and 3.
func (origin *Origin) HasArchive() bool { return origin.archiveKey != nil }

// IsArchiveLocation is false if the origin only has backups.
func (origin *Origin) IsArchiveLocation() bool { return origin.hasRecords }

// epochView is what the reachable locations show of one epoch and of the others.
type epochView struct {
	archive.Archive
	record *statev1.ArchiveRecord
	// failures has the error of each location of record that is not in Locations, by name.
	failures map[string]error

	// These are by epoch. witnesses has the nodes that have applied it.
	records   map[string]*statev1.ArchiveRecord
	isFenced  map[string]bool
	witnesses map[string][]string
}

func hasRun(record *statev1.ArchiveRecord) bool { return record.GetSettings().GetVersion() > 0 }

// getWitnessID returns the ID under which the nodes that apply epoch record that.
func getWitnessID(epoch string) string {
	return strings.TrimSuffix(epoch, ledgeridentity.RehearsalSuffix)
}

func (view *epochView) listEpochs() []string { return slices.Sorted(maps.Keys(view.records)) }

func (view *epochView) getLayout() sharding.Layout {
	layout := sharding.Layout{ShardCount: int(view.record.ShardCount), DecisionGroupCount: int(view.record.DecisionGroupCount)}
	return layout.AddGroups(int(view.record.Settings.GetAddedGroupCount()))
}

// selectNewest returns the newest record, or nil.
func (view *epochView) selectNewest() (selected *statev1.ArchiveRecord) {
	for _, epoch := range view.listEpochs() {
		selected = view.records[epoch]
	}
	return selected
}

// selectServed returns the record of the latest epoch that can have served, or nil.
func (view *epochView) selectServed() (selected *statev1.ArchiveRecord) {
	for _, epoch := range view.listEpochs() {
		record := view.records[epoch]
		if hasRun(record) || len(view.witnesses[epoch]) > 0 && (selected == nil || record.ParentEpoch == selected.Epoch) {
			selected = record
		}
	}
	return selected
}

// readLocation adds the records, fences and witnesses of location.
func (view *epochView) readLocation(ctx context.Context, location archive.Location) error {
	control, err := location.ReadControl(ctx, view.Key)
	if err != nil {
		return err
	}
	witnessesByID, err := repository.Repository{Store: location.Store, Key: view.Key}.ListApplied(ctx)
	for epoch, record := range control.Records {
		if record.GetSettings().GetVersion() >= view.records[epoch].GetSettings().GetVersion() {
			view.records[epoch] = record
		}
		view.witnesses[epoch] = append(view.witnesses[epoch], witnessesByID[getWitnessID(epoch)]...)
	}
	for _, epoch := range control.FencedEpochs {
		view.isFenced[epoch] = true
	}
	return err
}

// findEpoch follows the records from the origin to every location, and returns the epoch that selectEpoch chooses there.
// A location that was left behind thus leads to the epochs that have followed it elsewhere.
func (origin *Origin) findEpoch(ctx context.Context, selectEpoch func(*epochView) *statev1.ArchiveRecord) (*epochView, error) {
	view := &epochView{
		Archive: archive.Archive{Key: origin.archiveKey},
		records: map[string]*statev1.ArchiveRecord{}, isFenced: map[string]bool{}, witnesses: map[string][]string{},
	}
	if len(origin.backups) > 0 {
		record := describeBackupEpoch(origin.backups[0])
		view.records[record.Epoch] = record
	}
	var known []archive.Location
	for pending, isVisited := []archive.Location{origin.location}, map[string]bool{origin.location.Name: true}; len(pending) > 0; {
		for _, location := range pending {
			// The failure of a location that the selected epoch lists is reported below. Any other does not matter.
			if view.readLocation(ctx, location) == nil {
				known = append(known, location)
			}
		}
		if view.record, pending = selectEpoch(view), nil; view.record == nil {
			return nil, fmt.Errorf("%s has no ledger that has run or that a node has applied", origin.location.Name)
		}
		for _, listed := range view.record.GetSettings().GetLocations() {
			if store, err := origin.openStore(listed.Name); err == nil && !isVisited[listed.Name] {
				pending, isVisited[listed.Name] = append(pending, archive.Location{Name: listed.Name, Store: store}), true
			}
		}
	}
	view.Epoch = view.record.Epoch
	discovery := archive.DiscoverLocations(ctx, view.Key, view.Epoch, known, origin.openStore)
	view.record, view.Locations, view.failures = cmp.Or(discovery.Record, view.record), discovery.Locations, discovery.Failures
	for _, listed := range view.record.GetSettings().GetLocations() {
		store, err := origin.openStore(listed.Name)
		if discovery.Record == nil {
			view.failures[listed.Name] = fmt.Errorf("archive location %s: it is unreachable, or has no record of this ledger", listed.Name)
		} else if err == nil && errors.Is(view.failures[listed.Name], repository.ErrCorrupt) {
			// Only its copy of the record is damaged.
			view.Locations = append(view.Locations, archive.Location{Name: listed.Name, Store: store})
			delete(view.failures, listed.Name)
		}
	}
	// The origin may be a copy of a location that has failed, or that location under another path.
	if len(view.failures) > 0 && !slices.ContainsFunc(view.Locations, func(other archive.Location) bool {
		return origin.resolveLocation(other.Name) == origin.location.Name
	}) {
		if control, _ := origin.location.ReadControl(ctx, view.Key); control.Records[view.Epoch] != nil {
			view.Locations = append(view.Locations, origin.location)
		}
	}
	return view, ctx.Err()
}

// describeBackupEpoch returns a record that stands for the archive's own, in case every location is lost.
func describeBackupEpoch(index *statev1.BackupIndex) *statev1.ArchiveRecord {
	return &statev1.ArchiveRecord{
		Epoch: index.Archive.Epoch, DeploymentId: index.DeploymentId, LedgerId: index.Archive.LedgerId,
		ShardCount: index.ShardCount, DecisionGroupCount: index.DecisionGroupCount,
		Settings: makeSettings(1, GetLayout(index), index.Archive.Locations),
	}
}

func makeSettings(version uint64, layout sharding.Layout, locationNames []string) *pomonav1.ArchiveSettings {
	settings := &pomonav1.ArchiveSettings{Version: version, AddedGroupCount: uint32(layout.AddedGroupCount)}
	for _, name := range locationNames {
		settings.Locations = append(settings.Locations, &pomonav1.ArchiveLocation{Name: name})
	}
	return settings
}

func listLocationNames(locations []archive.Location) (names []string) {
	for _, location := range locations {
		names = append(names, location.Name)
	}
	return names
}

// listFailures returns the failures in order of name.
func (view *epochView) listFailures() (errs []error) {
	for _, name := range slices.Sorted(maps.Keys(view.failures)) {
		errs = append(errs, view.failures[name])
	}
	return errs
}

// listBackupSnapshots returns the groups of the origin's backups of record's epoch.
func (origin *Origin) listBackupSnapshots(ctx context.Context, record *statev1.ArchiveRecord) (snapshots []replay.Snapshot) {
	readChunk := func(chunk *statev1.ChunkReference) ([]*statev1.KeyValuePair, error) {
		return origin.ReadChunk(ctx, chunk)
	}
	for _, index := range origin.backups {
		if index.Archive.Epoch != record.Epoch || index.Archive.LedgerId != record.LedgerId {
			continue
		}
		for _, group := range index.Groups {
			snapshots = append(snapshots, replay.Snapshot{ReadChunk: readChunk, ArchiveSnapshot: &statev1.ArchiveSnapshot{
				Group: group, Index: index.Archive.LogIndexes[group.GroupId], TimeUnixMs: index.StartTimeUnixMs,
			}})
		}
	}
	return snapshots
}

// SelectLocation returns the first of names that has the ledger's newest record, or else the first that can be opened. A
// location that was removed as lost has only older records, which need not lead to its successor.
func SelectLocation(ctx context.Context, names []string, key *repository.Key) (selected archive.Location, err error) {
	var newest *statev1.ArchiveRecord
	for _, name := range names {
		store, openErr := openAnsweringStore(name, key)
		if err = cmp.Or(err, openErr); openErr != nil {
			continue
		}
		location := archive.Location{Name: name, Store: store}
		if len(names) > 1 {
			control, err := location.ReadControl(ctx, key)
			for _, record := range control.Records {
				if err == nil && (newest == nil || isLaterRecord(record, newest)) {
					selected, newest = location, record
				}
			}
		}
		if selected.Store == nil {
			selected = location
		}
	}
	if selected.Store != nil {
		return selected, nil
	}
	return selected, err
}

// isLaterRecord reports whether record follows other in one ledger's history. A restore that has not run is earlier than
// any epoch that has, because the next restore passes over it.
func isLaterRecord(record, other *statev1.ArchiveRecord) bool {
	if hasRun(record) != hasRun(other) {
		return hasRun(record)
	}
	order := cmp.Or(cmp.Compare(record.Epoch, other.Epoch), cmp.Compare(record.Settings.GetVersion(), other.Settings.GetVersion()))
	return record.LedgerId == other.LedgerId && order > 0
}

// isListed reports whether record lists the location with this normalized name.
func (origin *Origin) isListed(record *statev1.ArchiveRecord, name string) bool {
	return slices.ContainsFunc(record.GetSettings().GetLocations(), func(listed *pomonav1.ArchiveLocation) bool {
		return origin.resolveLocation(listed.Name) == name
	})
}
