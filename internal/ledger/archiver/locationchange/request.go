package locationchange

import (
	"context"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
)

// RequestChange commits the change of locations in request, and waits until the catalog's leader has completed or
// cancelled it. The change continues if ctx ends.
func (protocol Protocol) RequestChange(ctx context.Context, request *pomonav1.UpdateArchiveRequest) error {
	err := protocol.runChange(ctx, func(settings *pomonav1.ArchiveSettings) (*pomonav1.ArchiveChange, error) {
		return planChange(settings, request)
	})
	if err != nil {
		return err
	}
	return protocol.waitForRemovals(ctx, ListRemovedNames(request))
}

// RequestAddedGroups returns once every location has a record with at least addedCount added decision groups.
func (protocol Protocol) RequestAddedGroups(ctx context.Context, addedCount uint32) error {
	return protocol.runChange(ctx, func(settings *pomonav1.ArchiveSettings) (*pomonav1.ArchiveChange, error) {
		if settings.AddedGroupCount >= addedCount {
			return nil, nil
		}
		// The caller retries for as long as a location fails, and each cancelled change would leave two records.
		return &pomonav1.ArchiveChange{AddedGroupCount: addedCount}, protocol.ProbeLocations(ctx, settings)
	})
}

// runChange commits the result of plan once no other change is pending, and waits for its outcome. plan may return nil.
func (protocol Protocol) runChange(ctx context.Context, plan func(*pomonav1.ArchiveSettings) (*pomonav1.ArchiveChange, error)) error {
	var change *pomonav1.ArchiveChange
	for {
		current, err := protocol.Ledger.FetchPlacement(ctx)
		if err != nil {
			return err
		}
		settings := current.Archive
		switch {
		case change != nil && isApplied(settings, change):
			return nil
		case IsPending(settings):
			protocol.Ledger.WaitForSettings(ctx, settings.Version)
			continue
		case change != nil && settings.Change.GetId() == change.Id:
			return apierror.New(apierror.InvalidArgument,
				"the settings are unchanged, because a change needs every location that is not lost: %s", settings.Change.Error)
		}
		if change, err = plan(settings); change == nil || err != nil {
			return err
		} else if current.ClusterVersion < clusterversion.Fifth {
			return apierror.New(apierror.Conflict, "the cluster version is %d, expected %d for a change of the archive: "+
				"upgrade, start or remove the remaining ledger nodes", current.ClusterVersion, clusterversion.Fifth)
		}
		next := proto.CloneOf(settings)
		next.Change, change.Id = change, rand.Uint64()
		if err := protocol.commitSuccessor(ctx, next); isStale(err) {
			change = nil
		} else if err != nil {
			return err
		}
	}
}

// waitForRemovals returns once none of names is being removed, or at the next failure of such a removal.
func (protocol Protocol) waitForRemovals(ctx context.Context, names []string) error {
	settings, err := protocol.UpdateSettings(ctx, func(next *pomonav1.ArchiveSettings) {
		for _, name := range names {
			if removal := archive.FindLocation(next, name).GetRemoval(); removal != nil {
				removal.Error = ""
			}
		}
	})
	for err == nil {
		removing := slices.DeleteFunc(slices.Clone(settings.Locations), func(listed *pomonav1.ArchiveLocation) bool {
			return listed.Removal == nil || !slices.Contains(names, listed.Name)
		})
		if len(removing) == 0 {
			return nil
		}
		for _, listed := range removing {
			if listed.Removal.Error != "" {
				return apierror.New(apierror.Conflict, "the removal of %s has not finished, so keep its objects. The ledger retries it, and "+
					"'pomona status' lists the location until it succeeds: %s", listed.Name, listed.Removal.Error)
			}
		}
		protocol.Ledger.WaitForSettings(ctx, settings.Version)
		current, fetchErr := protocol.Ledger.FetchPlacement(ctx)
		settings, err = current.GetArchive(), fetchErr
	}
	return err
}
