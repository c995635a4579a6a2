package locationchange

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
)

// PublishRecord gives location, which has the marker of listed, an intact record of the committed settings of current.
//
// Version 4 wrote a record before its commit, and so does [Protocol.AddFirstLocations]. If location has one that was never
// committed, PublishRecord commits the same settings under the next version, whose record supersedes it.
func (protocol Protocol) PublishRecord(ctx context.Context, current *statev1.Placement, listed *pomonav1.ArchiveLocation, location archive.Location) error {
	// A pending change can name a location of another ledger. The record of a removal's request leads to the remaining locations.
	if IsPending(current.Archive) || listed.Removal != nil {
		return nil
	}
	if err := location.CheckWritable(ctx, protocol.Epoch.Epoch, listed.Id); err != nil {
		return err
	}
	if err := protocol.Epoch.RepairRecord(ctx, location, protocol.Ledger.NewRecord(current.LedgerId, current.Archive)); err != nil {
		return err
	}
	control, err := location.ReadControl(ctx, protocol.Epoch.Key)
	// A mount that has disappeared meanwhile accepts the record.
	if err := cmp.Or(err, location.CheckWritable(ctx, protocol.Epoch.Epoch, listed.Id)); err != nil {
		return err
	}
	stored, version := control.Records[protocol.Epoch.Epoch].GetSettings(), current.Archive.Version
	isUncommitted := stored.GetVersion() == version+1 || stored.GetVersion() == version && !proto.Equal(stored, current.Archive)
	if !isUncommitted || current.ClusterVersion < clusterversion.Fifth {
		return nil
	}
	// The commit is stale if the record is newer because current is old.
	if err := protocol.commitSuccessor(ctx, proto.CloneOf(current.Archive)); !isStale(err) {
		return err
	}
	return nil
}

// RedirectLostLocation writes the record of current to a location that was dropped as lost, if it has returned, and then
// deletes its marker. Otherwise a restore that starts there would not find the present locations.
func (protocol Protocol) RedirectLostLocation(ctx context.Context, current *statev1.Placement, lost *pomonav1.ArchiveLocation) (isRedirected bool, err error) {
	if IsPending(current.Archive) {
		return false, nil
	}
	target, err := protocol.openLocations(lost)
	if err != nil {
		return false, err
	}
	location := target.Locations[0]
	// Without the marker, the location and any fence in it may be another ledger's.
	if markers, err := location.CheckMarkers(ctx, target.Epoch, lost.Id); !slices.Contains(markers.LocationIDs, lost.Id) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if err := target.WriteRecord(ctx, protocol.Ledger.NewRecord(current.LedgerId, current.Archive)); err != nil {
		return false, err
	}
	err = location.DeleteMarker(ctx, target.Epoch, lost.Id)
	return err == nil, err
}
