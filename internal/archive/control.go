package archive

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
)

// The control collection is small and holds all that a writer checks, so that a check is one listing. A listing, unlike
// the lookup of a name, is never answered from an NFS client's cache: opening a directory revalidates it.
var controlCollection = collection{
	"control", regexp.MustCompile(`^(record\.\d{20}\.[0-9a-f]{16}|marker\.[0-9a-f]{16}|fence)\.[a-z0-9][a-z0-9._-]*$`),
}

const fencePrefix = "fence."

var (
	// ErrFenced reports that a restore has ended the epoch. The node must stop.
	ErrFenced = errors.New("a restore has fenced this ledger")
	// ErrNoMarker reports a location that is not the one that was added to the ledger.
	ErrNoMarker = errors.New("it has no marker of this ledger, so it is not mounted, not shared by all nodes, emptied or removed")
)

func formatMarkerName(epoch string, locationID uint64) string {
	return fmt.Sprintf("marker.%016x.%s", locationID, formatEpoch(epoch))
}

// WriteFence makes every later [Location.CheckWritable] of epoch fail.
func (location Location) WriteFence(ctx context.Context, epoch string) error {
	// Only the name matters. Some S3 servers mishandle an empty object.
	return location.wrapError(location.Store.PutObject(ctx, controlCollection.formatName(fencePrefix+formatEpoch(epoch)), []byte{'\n'}))
}

// CheckWritable returns [ErrFenced] or [ErrNoMarker] unless the location has the marker locationID of epoch, and no fence.
func (location Location) CheckWritable(ctx context.Context, epoch string, locationID uint64) error {
	names, err := location.listNames(ctx, controlCollection)
	switch {
	case err != nil:
		return err
	case slices.Contains(names, fencePrefix+formatEpoch(epoch)):
		return location.wrapError(ErrFenced)
	case !slices.Contains(names, formatMarkerName(epoch, locationID)):
		return location.wrapError(ErrNoMarker)
	}
	return nil
}

// WriteMarker lets the epoch's nodes write to the locations under locationID.
func (archive Archive) WriteMarker(ctx context.Context, locationID uint64) error {
	return archive.writeMessage(ctx, controlCollection.formatName(formatMarkerName(archive.Epoch, locationID)), &pomonav1.ArchiveLocation{})
}

// CheckKey fails unless the key opens the marker locationID, and so is the one that the other nodes use.
func (archive Archive) CheckKey(ctx context.Context, locationID uint64) error {
	_, err := archive.readContent(ctx, controlCollection.formatName(formatMarkerName(archive.Epoch, locationID)))
	return err
}

// DeleteMarker makes every later [Location.CheckWritable] of locationID fail.
func (location Location) DeleteMarker(ctx context.Context, epoch string, locationID uint64) error {
	return location.wrapError(location.Store.DeleteObject(ctx, controlCollection.formatName(formatMarkerName(epoch, locationID))))
}

// WriteRecord writes record to every location. It supersedes the records of its epoch whose settings have a lower version.
func (archive Archive) WriteRecord(ctx context.Context, record *statev1.ArchiveRecord) error {
	baseName := fmt.Sprintf("record.%020d.%s.%s", record.Settings.GetVersion(), newNonce(), formatEpoch(record.Epoch))
	return archive.writeMessage(ctx, controlCollection.formatName(baseName), record)
}

// RepairRecord writes record to location unless that has an intact one of its version, and deletes the damaged ones. Unlike
// a segment or a snapshot, a record is not replaced in the course of time.
func (archive Archive) RepairRecord(ctx context.Context, location Location, record *statev1.ArchiveRecord) error {
	archive = archive.SelectLocation(location)
	names, err := location.listNames(ctx, controlCollection)
	if err != nil {
		return err
	}
	isIntact, prefix := false, fmt.Sprintf("record.%020d.", record.Settings.GetVersion())
	var damagedNames []string
	for _, name := range names {
		if !strings.HasPrefix(name, prefix) || strings.SplitN(name, ".", 4)[3] != formatEpoch(record.Epoch) {
			continue
		}
		switch err := archive.readMessage(ctx, controlCollection.formatName(name), &statev1.ArchiveRecord{}); {
		case err == nil:
			isIntact = true
		case errors.Is(err, repository.ErrCorrupt):
			damagedNames = append(damagedNames, name)
		default:
			return err
		}
	}
	if !isIntact {
		if err := archive.WriteRecord(ctx, record); err != nil {
			return err
		}
	}
	return archive.deleteObjects(ctx, controlCollection, damagedNames)
}

// Control is the content of a location's control collection.
type Control struct {
	// Records has the newest record of each epoch. If several changes have competed for one version, it lists the
	// locations of all, because any of them can have been committed.
	Records map[string]*statev1.ArchiveRecord
	// FencedEpochs is sorted.
	FencedEpochs []string
}

// ReadControl fails if the newest record of an epoch cannot be read.
func (location Location) ReadControl(ctx context.Context, key *repository.Key) (Control, error) {
	control := Control{Records: map[string]*statev1.ArchiveRecord{}}
	names, err := location.listNames(ctx, controlCollection)
	if err != nil {
		return control, err
	}
	newestVersions := map[string]string{}
	for _, name := range slices.Backward(names) {
		if epochName, isFence := strings.CutPrefix(name, fencePrefix); isFence {
			control.FencedEpochs = append(control.FencedEpochs, parseEpoch(epochName))
		}
		fields := strings.SplitN(name, ".", 4)
		if fields[0] != "record" || fields[1] < newestVersions[fields[3]] {
			continue
		}
		newestVersions[fields[3]] = fields[1]
		record := &statev1.ArchiveRecord{}
		if err := (Archive{Key: key}).SelectLocation(location).readMessage(ctx, controlCollection.formatName(name), record); err != nil {
			return control, err
		}
		control.Records[record.Epoch] = mergeRecords(control.Records[record.Epoch], record)
	}
	slices.Sort(control.FencedEpochs)
	return control, nil
}

// mergeRecords returns the newer of two records of one epoch, and may modify it. Either may be nil.
func mergeRecords(first, second *statev1.ArchiveRecord) *statev1.ArchiveRecord {
	switch firstVersion, secondVersion := first.GetSettings().GetVersion(), second.GetSettings().GetVersion(); {
	case first == nil || firstVersion < secondVersion:
		return second
	case firstVersion == secondVersion && first.Settings != nil:
		for _, added := range second.GetSettings().GetLocations() {
			if FindLocation(first.Settings, added.Name) == nil {
				first.Settings.Locations = append(first.Settings.Locations, added)
			}
		}
	}
	return first
}

// FindLocation returns the location of settings with this name, or nil.
func FindLocation(settings *pomonav1.ArchiveSettings, name string) *pomonav1.ArchiveLocation {
	for _, location := range settings.GetLocations() {
		if location.Name == name {
			return location
		}
	}
	return nil
}

// Discovery is the result of [DiscoverLocations].
type Discovery struct {
	// Record is the epoch's newest record, or nil if no location has one.
	Record *statev1.ArchiveRecord
	// Locations are those of Record that have a record of the epoch.
	Locations []Location
	// Failures has the error of each other location of Record, by name.
	Failures map[string]error
}

// DiscoverLocations follows the records of epoch from the known locations to all others, which it opens with openStore.
// A restore must fence the result and then discover again, until nothing changes: a ledger adds no location once one
// of its own is fenced.
func DiscoverLocations(
	ctx context.Context, key *repository.Key, epoch string, known []Location, openStore func(name string) (objectstore.Store, error),
) Discovery {
	discovery, stores, errs := Discovery{Failures: map[string]error{}}, map[string]objectstore.Store{}, map[string]error{}
	for pending := slices.Clone(known); len(pending) > 0; pending = pending[1:] {
		location := pending[0]
		control, err := location.ReadControl(ctx, key)
		if err == nil && control.Records[epoch] == nil {
			err = location.wrapError(ErrNoMarker)
		}
		stores[location.Name], errs[location.Name] = location.Store, err
		discovery.Record = mergeRecords(discovery.Record, control.Records[epoch])
		for _, listed := range discovery.Record.GetSettings().GetLocations() {
			if _, isVisited := errs[listed.Name]; isVisited || slices.ContainsFunc(pending, func(other Location) bool { return other.Name == listed.Name }) {
				continue
			}
			store, err := openStore(listed.Name)
			if errs[listed.Name] = err; err == nil {
				pending = append(pending, Location{listed.Name, store})
			}
		}
	}
	for _, listed := range discovery.Record.GetSettings().GetLocations() {
		if err := errs[listed.Name]; err != nil {
			discovery.Failures[listed.Name] = err
		} else {
			discovery.Locations = append(discovery.Locations, Location{listed.Name, stores[listed.Name]})
		}
	}
	return discovery
}
