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
	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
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
	contents
	opener storeOpener
	// storesByName has the results of [Origin.openStore].
	storesByName map[string]openedStore
	// selectionFailures and knownPlacements show locations to which no record leads.
	selectionFailures map[string]error
	knownPlacements   []knownPlacement
}

type openedStore struct {
	store objectstore.Store
	err   error
}

// openStore opens a location that a record lists, and remembers the result.
func (origin *Origin) openStore(name string) (objectstore.Store, error) {
	name = origin.resolveLocation(name)
	opened, found := origin.storesByName[name]
	if !found {
		opened.store, opened.err = origin.opener.openStore(name)
		origin.storesByName[name] = opened
	}
	return opened.store, opened.err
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

// OpenOrigin reads what the selected location has. configPath may be empty.
func OpenOrigin(ctx context.Context, selected Selection, configPath string) (origin *Origin, err error) {
	name := normalizeLocation(selected.name)
	origin = &Origin{
		Repository: selected.Repository, location: archive.Location{Name: name, Store: selected.Store},
		opener: selected.opener, storesByName: map[string]openedStore{name: {store: selected.Store}}, selectionFailures: selected.failures,
	}
	if configPath != "" {
		origin.configDirectory = filepath.Dir(configPath)
	}
	switch origin.contents, err = readContents(ctx, name, selected.Repository); {
	case err != nil:
	case origin.hasRecords:
		origin.archiveKey = selected.Key
	case len(origin.backups) > 0:
		origin.archiveKey, err = repository.ParseKey(origin.backups[0].Archive.KeyFile)
	default:
		err = origin.controlErr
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
	// missing describes further evidence that the locations lack acknowledged calls.
	missing []error
	// damagedRecords is by location.
	damagedRecords map[string][]archive.DamagedRecord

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

// readLocation adds the records, fences and witnesses of location, unless it belongs to a ledger other than ledgerID.
func (view *epochView) readLocation(ctx context.Context, location archive.Location, ledgerID uint64) error {
	control, err := location.ReadControl(ctx, view.Key)
	if err != nil && len(control.DamagedRecords) == 0 {
		return err
	}
	for _, record := range control.Records {
		if err := checkOwner("archive location "+location.Name, record.LedgerId, ledgerID); err != nil {
			return err
		}
	}
	witnessesByID, err := repository.Repository{Store: location.Store, Key: view.Key}.ListApplied(ctx)
	if err != nil {
		return fmt.Errorf("archive location %s: %w", location.Name, err)
	}
	for epoch, record := range control.Records {
		if record.GetSettings().GetVersion() >= view.records[epoch].GetSettings().GetVersion() {
			view.records[epoch] = record
		}
		view.witnesses[epoch] = append(view.witnesses[epoch], witnessesByID[getWitnessID(epoch)]...)
	}
	for _, damaged := range control.DamagedRecords {
		view.witnesses[damaged.Epoch] = append(view.witnesses[damaged.Epoch], witnessesByID[getWitnessID(damaged.Epoch)]...)
	}
	view.damagedRecords[location.Name] = control.DamagedRecords
	for _, epoch := range control.FencedEpochs {
		view.isFenced[epoch] = true
	}
	return nil
}

// checkRecords fails if one of locations has a damaged record that no intact one replaces, and that may be of a later epoch
// or list a further location. An epoch that was only prepared does not matter.
func (view *epochView) checkRecords(locations []archive.Location) error {
	for _, location := range locations {
		for _, damaged := range view.damagedRecords[location.Name] {
			intact := view.records[damaged.Epoch]
			canHaveServed := damaged.Version > 0 || len(view.witnesses[damaged.Epoch]) > 0
			if damaged.Epoch >= view.Epoch && canHaveServed && (intact == nil || intact.Settings.GetVersion() < damaged.Version) {
				return fmt.Errorf("no location has an intact copy of the ledger's newest record: %w", damaged.Err)
			}
		}
	}
	return nil
}

// findEpoch follows the records from the origin to every location, and returns the epoch that selectEpoch chooses there.
// A location that was left behind thus leads to the epochs that have followed it elsewhere.
func (origin *Origin) findEpoch(ctx context.Context, selectEpoch func(*epochView) *statev1.ArchiveRecord) (*epochView, error) {
	view := &epochView{
		Archive: archive.Archive{Key: origin.archiveKey},
		records: map[string]*statev1.ArchiveRecord{}, isFenced: map[string]bool{}, witnesses: map[string][]string{},
		damagedRecords: map[string][]archive.DamagedRecord{},
	}
	if len(origin.backups) > 0 {
		record := describeBackupEpoch(origin.backups[0])
		view.records[record.Epoch] = record
	}
	var known []archive.Location
	readErrs := map[string]error{}
	for pending, isVisited := []archive.Location{origin.location}, map[string]bool{origin.location.Name: true}; len(pending) > 0; {
		for _, location := range pending {
			// The failure of a location that the selected epoch lists is reported below. Any other does not matter.
			if readErrs[location.Name] = view.readLocation(ctx, location, origin.ledgerID); readErrs[location.Name] == nil {
				known = append(known, location)
			}
		}
		if err := readErrs[origin.location.Name]; err != nil {
			return nil, err
		} else if view.record, pending = selectEpoch(view), nil; view.record == nil {
			return nil, cmp.Or(view.checkRecords(known), fmt.Errorf("%s has no ledger that has run or that a node has applied", origin.location.Name))
		}
		for _, listed := range view.record.GetSettings().GetLocations() {
			if store, err := origin.openStore(listed.Name); err == nil && !isVisited[listed.Name] {
				pending, isVisited[listed.Name] = append(pending, archive.Location{Name: listed.Name, Store: store}), true
			}
		}
	}
	view.Epoch, view.IsFenced = view.record.Epoch, view.isFenced[view.record.Epoch]
	discovery := archive.DiscoverLocations(ctx, view.Key, view.Epoch, known, origin.openStore)
	view.record, view.failures = cmp.Or(discovery.Record, view.record), discovery.Failures
	for _, location := range discovery.Locations {
		// It may have a later epoch, which the first read has missed.
		if err := readErrs[location.Name]; err != nil {
			view.failures[location.Name] = err
		} else {
			view.Locations = append(view.Locations, location)
		}
	}
	for _, name := range discovery.Unmarked {
		view.missing = append(view.missing, fmt.Errorf("archive location %s lacks its marker, so it may be an earlier volume "+
			"that hides the one with the newest log: check what is mounted there", name))
	}
	if discovery.Record == nil {
		for _, listed := range view.record.GetSettings().GetLocations() {
			view.failures[listed.Name] = cmp.Or(readErrs[listed.Name],
				fmt.Errorf("archive location %s: it is unreachable, or has no record of this ledger", listed.Name))
		}
	}
	// The origin may be a copy of a location that has failed, or that location under another path.
	if len(view.failures) > 0 && !slices.ContainsFunc(view.Locations, func(other archive.Location) bool {
		return origin.resolveLocation(other.Name) == origin.location.Name
	}) {
		if control, err := origin.location.ReadControl(ctx, view.Key); control.Records[view.Epoch] != nil {
			view.Locations = append(view.Locations, origin.location)
		} else if err != nil && !errors.Is(err, repository.ErrCorrupt) {
			return nil, err
		}
	}
	for name, err := range origin.selectionFailures {
		if !origin.isListed(view.record, normalizeLocation(name)) {
			view.failures[name] = fmt.Errorf("%w\nIt is in ledger.archive.locations, and may have replaced the others", err)
		}
	}
	for _, known := range origin.knownPlacements {
		view.comparePlacement(known)
	}
	return view, cmp.Or(ctx.Err(), view.checkRecords(slices.Concat(view.Locations, []archive.Location{origin.location})))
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

// isListed reports whether record lists the location with this normalized name.
func (origin *Origin) isListed(record *statev1.ArchiveRecord, name string) bool {
	return slices.ContainsFunc(record.GetSettings().GetLocations(), func(listed *pomonav1.ArchiveLocation) bool {
		return origin.resolveLocation(listed.Name) == name
	})
}
