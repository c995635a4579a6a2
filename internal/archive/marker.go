package archive

import (
	"context"
	"errors"
	"io/fs"
	"strconv"
	"strings"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
)

// Markers is what one listing of a location's control collection shows of an epoch.
type Markers struct {
	LocationIDs []uint64
	// HasRecord tells a location that has lost its marker from an absent mount.
	HasRecord bool
}

func parseMarkers(names []string, epoch string) (markers Markers) {
	for _, name := range names {
		if fields := strings.SplitN(name, ".", 3); fields[0] == "marker" && fields[2] == formatEpoch(epoch) {
			// The collection's pattern admits only 16 hexadecimal digits.
			id, _ := strconv.ParseUint(fields[1], 16, 64)
			markers.LocationIDs = append(markers.LocationIDs, id)
		} else if recordEpoch, _, isRecord := parseRecordName(name); isRecord && recordEpoch == epoch {
			markers.HasRecord = true
		}
	}
	return markers
}

// WriteOwnedMarker is [Archive.WriteMarker] with the ledger's ID as the content, which claims a location that has no record yet.
func (archive Archive) WriteOwnedMarker(ctx context.Context, locationID, ledgerID uint64) error {
	return archive.writeMessage(ctx, controlCollection.formatName(formatMarkerName(archive.Epoch, locationID)), &statev1.ArchiveRecord{LedgerId: ledgerID})
}

// ListMarkerOwners returns the ledger ID of each marker that has one, in any epoch.
func (location Location) ListMarkerOwners(ctx context.Context, key *repository.Key) (ledgerIDs []uint64, err error) {
	names, err := location.listNames(ctx, controlCollection)
	if err != nil {
		return nil, err
	}
	reader := Archive{Key: key}.SelectLocation(location).newReader(controlCollection)
	for _, name := range names {
		if !strings.HasPrefix(name, "marker.") {
			continue
		}
		content := &statev1.ArchiveRecord{}
		// A cancelled change deletes its marker.
		if err := reader.readMessage(ctx, name, content); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		} else if content.LedgerId != 0 {
			ledgerIDs = append(ledgerIDs, content.LedgerId)
		}
	}
	return ledgerIDs, nil
}
