package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/identity"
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
	_, err := location.CheckMarkers(ctx, epoch, locationID)
	return err
}

// CheckMarkers is [Location.CheckWritable], and also returns what its listing shows, even with [ErrNoMarker].
func (location Location) CheckMarkers(ctx context.Context, epoch string, locationID uint64) (Markers, error) {
	names, err := location.listNames(ctx, controlCollection)
	switch {
	case err != nil:
		return Markers{}, err
	case slices.Contains(names, fencePrefix+formatEpoch(epoch)):
		err = ErrFenced
	case !slices.Contains(names, formatMarkerName(epoch, locationID)):
		err = ErrNoMarker
	}
	return parseMarkers(names, epoch), location.wrapError(err)
}

// WriteMarker lets the epoch's nodes write to the locations under locationID.
func (archive Archive) WriteMarker(ctx context.Context, locationID uint64) error {
	return archive.writeMessage(ctx, controlCollection.formatName(formatMarkerName(archive.Epoch, locationID)), &pomonav1.ArchiveLocation{})
}

// CheckKey fails unless the key opens the marker locationID, and so is the one that the other nodes use. If the marker is
// damaged, the epoch's oldest record proves the key.
func (archive Archive) CheckKey(ctx context.Context, locationID uint64) error {
	reader := archive.newReader(controlCollection)
	_, err := reader.readContent(ctx, formatMarkerName(archive.Epoch, locationID))
	if !errors.Is(err, repository.ErrCorrupt) && !errors.Is(err, ErrUnreadable) {
		return err
	}
	names, _ := archive.listNames(ctx, controlCollection)
	for _, name := range names {
		if epoch, _, isRecord := parseRecordName(name); isRecord && epoch == archive.Epoch {
			if _, recordErr := reader.readContent(ctx, name); recordErr == nil {
				return nil
			}
			break
		}
	}
	return err
}

// RepairMarker replaces a damaged marker in location. It never writes a missing one, whose absence reveals an unmounted
// directory. It must not run beside [Location.DeleteMarker].
func (archive Archive) RepairMarker(ctx context.Context, location Location, locationID uint64) error {
	archive = archive.SelectLocation(location)
	_, err := archive.newReader(controlCollection).readContent(ctx, formatMarkerName(archive.Epoch, locationID))
	if !errors.Is(err, repository.ErrCorrupt) && !errors.Is(err, ErrUnreadable) {
		return err
	} else if err := cmp.Or(archive.CheckKey(ctx, locationID), location.CheckWritable(ctx, archive.Epoch, locationID)); err != nil {
		return err
	}
	return archive.WriteMarker(ctx, locationID)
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
		switch err := archive.newReader(controlCollection).readMessage(ctx, name, &statev1.ArchiveRecord{}); {
		case err == nil:
			isIntact = true
		case errors.Is(err, repository.ErrCorrupt):
			damagedNames = append(damagedNames, name)
		case errors.Is(err, ErrUnreadable):
			if err := archive.writeMessage(ctx, controlCollection.formatName(name), record); err != nil {
				return err
			}
			isIntact = true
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
	// DamagedRecords are the records of an epoch's highest version that are damaged or unreadable. Unless another one
	// has that version, Records lacks the epoch.
	DamagedRecords []DamagedRecord
	// FencedEpochs is sorted.
	FencedEpochs []string

	names []string
}

// DamagedRecord has what the name of a record shows.
type DamagedRecord struct {
	Epoch   string
	Version uint64
	Err     error
}

// parseRecordName takes a base name of controlCollection.
func parseRecordName(name string) (epoch string, version uint64, isRecord bool) {
	fields := strings.SplitN(name, ".", 4)
	if fields[0] != "record" {
		return "", 0, false
	}
	version, _ = strconv.ParseUint(fields[1], 10, 64)
	return parseEpoch(fields[3]), version, true
}

// ReadControl reads the newest record of each epoch. If there are some, and key opens none, it fails with a valid result.
func (location Location) ReadControl(ctx context.Context, key *repository.Key) (control Control, err error) {
	control.Records = map[string]*statev1.ArchiveRecord{}
	if control.names, err = location.listNames(ctx, controlCollection); err != nil {
		return control, err
	}
	reader, newestVersions := Archive{Key: key}.SelectLocation(location).newReader(controlCollection), map[string]uint64{}
	for _, name := range slices.Backward(control.names) {
		if epochName, isFence := strings.CutPrefix(name, fencePrefix); isFence {
			control.FencedEpochs = append(control.FencedEpochs, parseEpoch(epochName))
		}
		epoch, version, isRecord := parseRecordName(name)
		if !isRecord || version < newestVersions[epoch] {
			continue
		}
		newestVersions[epoch] = version
		record := &statev1.ArchiveRecord{}
		switch err := reader.readMessage(ctx, name, record); {
		case err == nil:
			control.Records[epoch] = mergeRecords(control.Records[epoch], record)
		case ctx.Err() == nil && (repository.IsDamage(err) || errors.Is(err, ErrUnreadable)):
			control.DamagedRecords = append(control.DamagedRecords, DamagedRecord{epoch, version, err})
		default:
			return Control{}, err
		}
	}
	slices.Sort(control.FencedEpochs)
	if len(control.Records) == 0 && len(control.DamagedRecords) > 0 {
		return control, control.DamagedRecords[0].Err
	}
	return control, nil
}

// checkMember returns nil if the location of control is listed, which is a location of record. err is that of
// [Location.ReadControl].
func (control Control) checkMember(record *statev1.ArchiveRecord, listed *pomonav1.ArchiveLocation, err error) error {
	hasDamagedCopy := slices.ContainsFunc(control.DamagedRecords, func(damaged DamagedRecord) bool { return damaged.Epoch == record.Epoch })
	// Without an intact record, only a random part of a name tells this ledger's location from another's.
	hasUniqueName := record.Epoch != "" || slices.Contains(control.names, formatMarkerName(record.Epoch, listed.Id))
	for _, own := range control.Records {
		if own.LedgerId != record.LedgerId {
			return fmt.Errorf("archive location %s belongs to ledger %s, expected ledger %s", listed.Name,
				identity.LedgerID(own.LedgerId), identity.LedgerID(record.LedgerId))
		}
	}
	if control.Records[record.Epoch] != nil || hasDamagedCopy && (err == nil || hasUniqueName) {
		return nil
	}
	return cmp.Or(err, Location{Name: listed.Name}.wrapError(ErrNoMarker))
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
	// Locations are those of Record that have a record of the epoch, which may be damaged.
	Locations []Location
	// Failures has the error of each other location of Record, by name.
	Failures map[string]error
	// Unmarked names the Locations that lack their marker, although Record explains no such absence. Each may be another
	// volume than the one that the ledger wrote under its name.
	Unmarked []string
}

// DiscoverLocations follows the records of epoch from the known locations to all others, which it opens with openStore.
// The first record that it reads selects the ledger.
// A restore must fence the result and then discover again, until nothing changes: a ledger adds no location once one
// of its own is fenced.
func DiscoverLocations(
	ctx context.Context, key *repository.Key, epoch string, known []Location, openStore func(name string) (objectstore.Store, error),
) Discovery {
	discovery, stores, errs := Discovery{Failures: map[string]error{}}, map[string]objectstore.Store{}, map[string]error{}
	controls := map[string]Control{}
	for pending := slices.Clone(known); len(pending) > 0; pending = pending[1:] {
		location := pending[0]
		control, err := location.ReadControl(ctx, key)
		stores[location.Name], controls[location.Name], errs[location.Name] = location.Store, control, err
		if record := control.Records[epoch]; discovery.Record == nil || discovery.Record.LedgerId == record.GetLedgerId() {
			discovery.Record = mergeRecords(discovery.Record, record)
		}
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
		if err := controls[listed.Name].checkMember(discovery.Record, listed, errs[listed.Name]); err != nil {
			discovery.Failures[listed.Name] = err
		} else {
			discovery.Locations = append(discovery.Locations, Location{listed.Name, stores[listed.Name]})
			// A restore's record has no IDs, and a change writes and deletes markers.
			change := discovery.Record.Settings.Change
			needsMarker := listed.Id != 0 && listed.Removal == nil && (change == nil || change.Error != "")
			if needsMarker && !slices.Contains(controls[listed.Name].names, formatMarkerName(epoch, listed.Id)) {
				discovery.Unmarked = append(discovery.Unmarked, listed.Name)
			}
		}
	}
	return discovery
}
