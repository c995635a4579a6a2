package locationchange

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// maxFormerLocationCount bounds the dropped locations that the settings remember.
const maxFormerLocationCount = 2 * config.MaxArchiveLocationCount

// IsPending reports whether settings have a change that is neither completed nor cancelled.
func IsPending(settings *pomonav1.ArchiveSettings) bool {
	return settings.GetChange() != nil && settings.Change.Error == ""
}

// ListRemainingLocations returns the locations of settings that are not being removed.
func ListRemainingLocations(settings *pomonav1.ArchiveSettings) []*pomonav1.ArchiveLocation {
	return slices.DeleteFunc(slices.Clone(settings.GetLocations()), func(listed *pomonav1.ArchiveLocation) bool { return listed.Removal != nil })
}

// ListRemovedNames returns the names of all locations that request removes.
func ListRemovedNames(request *pomonav1.UpdateArchiveRequest) []string {
	return slices.DeleteFunc(append([]string{request.RemovedLocation}, request.FurtherRemovedLocations...), func(name string) bool { return name == "" })
}

func findLocationByID(locations []*pomonav1.ArchiveLocation, id uint64) *pomonav1.ArchiveLocation {
	if index := slices.IndexFunc(locations, func(listed *pomonav1.ArchiveLocation) bool { return listed.Id == id }); index >= 0 {
		return locations[index]
	}
	return nil
}

// planChange returns the change that gives settings the locations that request asks for, or nil if they have them.
func planChange(settings *pomonav1.ArchiveSettings, request *pomonav1.UpdateArchiveRequest) (*pomonav1.ArchiveChange, error) {
	change, removedNames := &pomonav1.ArchiveChange{IsLost: request.IsLost}, ListRemovedNames(request)
	for _, listed := range settings.Locations {
		if slices.Contains(removedNames, listed.Name) && (request.IsLost || listed.Removal == nil) {
			change.RemovedLocationIds = append(change.RemovedLocationIds, listed.Id)
		}
	}
	next := applyChange(settings, change)
	switch present := archive.FindLocation(next, request.AddedLocation); {
	case present == nil && request.AddedLocation != "":
		change.AddedLocations = newLocations(request.AddedLocation)
	case present.GetRemoval() != nil:
		return nil, apierror.New(apierror.InvalidArgument,
			"added_location %s is being removed, expected another location, or that it is declared lost or its removal has ended", present.Name)
	case len(change.RemovedLocationIds) == 0:
		return nil, nil
	}
	var names []string
	for _, listed := range ListRemainingLocations(applyChange(settings, change)) {
		names = append(names, listed.Name)
	}
	if err := config.ValidateArchiveLocations("the list of locations", names); err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "%v", err)
	}
	return change, nil
}

// applyChange returns the settings that complete change. The caller sets their version.
func applyChange(settings *pomonav1.ArchiveSettings, change *pomonav1.ArchiveChange) *pomonav1.ArchiveSettings {
	next := proto.CloneOf(settings)
	next.Change, next.AddedGroupCount = nil, max(next.AddedGroupCount, change.AddedGroupCount)
	for _, id := range change.RemovedLocationIds {
		if listed := findLocationByID(next.Locations, id); change.IsLost {
			listed.Removal = nil
			dropLocation(next, listed)
		} else {
			listed.Removal = &pomonav1.ArchiveRemoval{}
		}
	}
	for _, listed := range next.Locations {
		// A copy that continued would give an added location an index without the objects below it.
		if listed.Removal != nil && len(change.AddedLocations) > 0 {
			listed.Removal.CheckedPositions = nil
		}
	}
	next.Locations = append(next.Locations, proto.CloneOf(change).AddedLocations...)
	return next
}

// dropLocation moves listed to the former locations of next, which has the version of its predecessor.
func dropLocation(next *pomonav1.ArchiveSettings, listed *pomonav1.ArchiveLocation) {
	next.Locations = slices.DeleteFunc(next.Locations, func(other *pomonav1.ArchiveLocation) bool { return other == listed })
	next.FormerLocations = append(next.FormerLocations[max(0, len(next.FormerLocations)+1-maxFormerLocationCount):], listed)
	next.RemovalVersion = next.Version + 1
}

// isApplied reports whether settings show every effect of change.
func isApplied(settings *pomonav1.ArchiveSettings, change *pomonav1.ArchiveChange) bool {
	isAbsent := func(added *pomonav1.ArchiveLocation) bool {
		return findLocationByID(settings.Locations, added.Id) == nil
	}
	isKept := func(id uint64) bool {
		listed := findLocationByID(settings.Locations, id)
		return listed != nil && (change.IsLost || listed.Removal == nil)
	}
	return !slices.ContainsFunc(change.AddedLocations, isAbsent) && !slices.ContainsFunc(change.RemovedLocationIds, isKept) &&
		settings.AddedGroupCount >= change.AddedGroupCount
}

// getRecordSettings returns settings as a record has them. The completion of a pending change can be committed at any time
// after its record, so the record lists the added locations and groups too. An added location replaces a lost one of its name.
func getRecordSettings(settings *pomonav1.ArchiveSettings) *pomonav1.ArchiveSettings {
	if !IsPending(settings) {
		return settings
	}
	recorded := proto.CloneOf(settings)
	recorded.AddedGroupCount = max(recorded.AddedGroupCount, recorded.Change.AddedGroupCount)
	for _, added := range recorded.Change.AddedLocations {
		recorded.Locations = append(slices.DeleteFunc(recorded.Locations,
			func(listed *pomonav1.ArchiveLocation) bool { return listed.Name == added.Name }), added)
	}
	return recorded
}
